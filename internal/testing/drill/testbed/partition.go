package testbed

import (
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
)

// Offsets in the IPv4 header.
const (
	totalLengthOffset        = 2
	sourceAddressOffset      = 12
	destinationAddressOffset = 16
)

// packetFilter describes the packets between two sets of nodes that the fabric drops.
type packetFilter struct {
	// peers is nil for all nodes but those of addresses.
	addresses, peers []netip.Addr
	// isOneWay lets the packets from addresses pass.
	isOneWay bool
	// maxPassingBytes is the size of the largest packet that passes.
	maxPassingBytes int
	// passingFraction of the other packets, drawn at random, pass too.
	passingFraction float64
}

func listAddresses(nodes []*localNode) (addresses []netip.Addr) {
	for _, node := range nodes {
		addresses = append(addresses, node.Address)
	}
	return addresses
}

// installFilter gives each filter a table of its own, so filters can overlap. The returned function
// removes the table.
func (l *Local) installFilter(filter packetFilter) (func() error, error) {
	l.mu.Lock()
	l.filterCount++
	table := &nftables.Table{Family: nftables.TableFamilyIPv4, Name: fmt.Sprintf("filter%d", l.filterCount)}
	l.mu.Unlock()
	commitChange := func(change func(*nftables.Conn) error) error {
		return l.fabric.runInside(func() error {
			connection := &nftables.Conn{}
			if err := change(connection); err != nil {
				return err
			}
			if err := connection.Flush(); err != nil {
				return fmt.Errorf("change nftables table %s (kernel option NF_TABLES_IPV4): %w", table.Name, err)
			}
			return nil
		})
	}
	if err := commitChange(func(connection *nftables.Conn) error { return filter.addRules(connection, table) }); err != nil {
		return nil, err
	}
	return func() error {
		return commitChange(func(connection *nftables.Conn) error {
			connection.DelTable(table)
			return nil
		})
	}, nil
}

func addAddressSet(connection *nftables.Conn, table *nftables.Table, name string, addresses []netip.Addr) (*expr.Lookup, error) {
	set := &nftables.Set{Table: table, Name: name, KeyType: nftables.TypeIPAddr}
	elements := make([]nftables.SetElement, len(addresses))
	for index, address := range addresses {
		elements[index].Key = address.AsSlice()
	}
	err := connection.AddSet(set, elements)
	return &expr.Lookup{SourceRegister: 1, SetName: set.Name, SetID: set.ID}, err
}

func (f packetFilter) addRules(connection *nftables.Conn, table *nftables.Table) error {
	connection.AddTable(table)
	chain := connection.AddChain(&nftables.Chain{
		Table: table, Name: "forward", Type: nftables.ChainTypeFilter,
		Hooknum: nftables.ChainHookForward, Priority: nftables.ChainPriorityFilter,
	})
	isNode, err := addAddressSet(connection, table, "nodes", f.addresses)
	isPeer := &expr.Lookup{SourceRegister: 1, SetName: isNode.SetName, SetID: isNode.SetID, Invert: true}
	if err == nil && f.peers != nil {
		isPeer, err = addAddressSet(connection, table, "peers", f.peers)
	}
	addDropRule := func(nodeOffset, peerOffset uint32) {
		connection.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: []expr.Any{
			&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: nodeOffset, Len: 4}, isNode,
			&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: peerOffset, Len: 4}, isPeer,
			&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: totalLengthOffset, Len: 2},
			&expr.Cmp{Register: 1, Op: expr.CmpOpGt, Data: binary.BigEndian.AppendUint16(nil, uint16(f.maxPassingBytes))},
			&expr.Meta{Register: 1, Key: expr.MetaKeyPRANDOM},
			&expr.Cmp{Register: 1, Op: expr.CmpOpGte, Data: binary.BigEndian.AppendUint32(nil, uint32(f.passingFraction*math.MaxUint32))},
			&expr.Verdict{Kind: expr.VerdictDrop},
		}})
	}
	addDropRule(destinationAddressOffset, sourceAddressOffset)
	if !f.isOneWay {
		addDropRule(sourceAddressOffset, destinationAddressOffset)
	}
	return err
}
