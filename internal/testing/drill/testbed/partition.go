package testbed

import (
	"fmt"
	"net/netip"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
)

// Offsets in the IPv4 header.
const (
	sourceAddressOffset      = 12
	destinationAddressOffset = 16
)

// installPartition makes the fabric drop packets from other nodes to addresses and, unless oneWay,
// the reverse. Each partition is a table of its own, so partitions can overlap. The returned
// function removes the table.
func installPartition(fabric *namespace, tableName string, addresses []netip.Addr, oneWay bool) (func() error, error) {
	table := &nftables.Table{Family: nftables.TableFamilyIPv4, Name: tableName}
	commitChange := func(change func(*nftables.Conn) error) error {
		return fabric.runInside(func() error {
			connection := &nftables.Conn{}
			if err := change(connection); err != nil {
				return err
			}
			if err := connection.Flush(); err != nil {
				return fmt.Errorf("change nftables table %s (kernel option NF_TABLES_IPV4): %w", tableName, err)
			}
			return nil
		})
	}
	err := commitChange(func(connection *nftables.Conn) error {
		connection.AddTable(table)
		chain := connection.AddChain(&nftables.Chain{
			Table: table, Name: "forward", Type: nftables.ChainTypeFilter,
			Hooknum: nftables.ChainHookForward, Priority: nftables.ChainPriorityFilter,
		})
		set := &nftables.Set{Table: table, Name: "isolated", KeyType: nftables.TypeIPAddr}
		elements := make([]nftables.SetElement, len(addresses))
		for index, address := range addresses {
			elements[index].Key = address.AsSlice()
		}
		if err := connection.AddSet(set, elements); err != nil {
			return err
		}
		addDropRule := func(insideOffset, outsideOffset uint32) {
			connection.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: []expr.Any{
				&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: insideOffset, Len: 4},
				&expr.Lookup{SourceRegister: 1, SetName: set.Name, SetID: set.ID},
				&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: outsideOffset, Len: 4},
				&expr.Lookup{SourceRegister: 1, SetName: set.Name, SetID: set.ID, Invert: true},
				&expr.Verdict{Kind: expr.VerdictDrop},
			}})
		}
		addDropRule(destinationAddressOffset, sourceAddressOffset)
		if !oneWay {
			addDropRule(sourceAddressOffset, destinationAddressOffset)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return func() error {
		return commitChange(func(connection *nftables.Conn) error {
			connection.DelTable(table)
			return nil
		})
	}, nil
}
