package catalog

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// AddressPools is the cluster's setting of its pools.
var AddressPools = Setting[addresspool.Set]{Name: "address-pools"}

// PrivateNetworks is the cluster's setting of the networks whose packets are not translated. Zero selects the default.
var PrivateNetworks = Setting[addresspool.Networks]{Name: "private-networks"}

// GetAddressPools does not block. It returns none until the host has learned the cluster's settings.
func (c *Client) GetAddressPools() addresspool.Set {
	return c.GetPoolCopy().Pools
}

// RefreshMissingPools reads the address pools if the cached ones lack the public address of one of entries, as on a host
// that has missed their announcement. It ignores a failure.
func (c *Client) RefreshMissingPools(ctx context.Context, entries ...Entry) {
	pools := c.GetAddressPools()
	if slices.ContainsFunc(entries, func(entry Entry) bool { return LacksPublicAddress(pools, &entry.Record) }) {
		_, _ = AddressPools.Read(ctx, c)
	}
}

// LacksPublicAddress reports whether the spec of record needs a public address that pools do not give it.
func LacksPublicAddress(pools addresspool.Set, record *vmrecord.Record) bool {
	if !record.Spec.UsesPublicAddress() || !record.Address.IsValid() {
		return false
	}
	_, hasBlock := pools.GetPortBlock(record.Address)
	return !hasBlock
}

// PoolCopy is one state of AddressPools and PrivateNetworks.
type PoolCopy struct {
	// Revision is the sum of those of the two settings.
	Revision uint64          `cbor:"1,keyasint,omitempty"`
	Pools    addresspool.Set `cbor:"2,keyasint,omitempty"`
	// PrivateNetworks includes the VM network.
	PrivateNetworks addresspool.Networks `cbor:"3,keyasint,omitempty"`
}

// GetPoolCopy is GetAddressPools with the private networks. It decodes each revision once.
func (c *Client) GetPoolCopy() PoolCopy {
	values := c.settings.getValues()
	revision := values[AddressPools.Name].Revision + values[PrivateNetworks.Name].Revision
	if decoded := c.pools.Load(); decoded != nil && decoded.Revision == revision {
		return *decoded
	}
	pools, _ := AddressPools.decodeValue(values) // Without pools every VM still runs and is reachable.
	networks, _ := PrivateNetworks.decodeValue(values)
	// A mark changes nothing for the VMs that have their endpoints, or for the gateways.
	decoded := PoolCopy{revision, pools.WithClosingMark(c.Network, false), append(slices.Clip(networks.OrDefault()), c.Network)}
	c.pools.Store(&decoded)
	return decoded
}

// poolsMethod returns the zero value unless the agent has a later revision than the request.
var poolsMethod = transport.Method[uint64, PoolCopy]{Name: "catalog.address-pools", Class: linksched.ClassControl}

func (c *Client) servePools() {
	poolsMethod.Handle(c.Transport, func(_ context.Context, _ ids.HostID, knownRevision uint64) (PoolCopy, error) {
		if current := c.GetPoolCopy(); current.Revision > knownRevision {
			return current, nil
		}
		return PoolCopy{}, nil
	})
}

// FetchAddressPools returns the later of known and the copy of agent. It works while the catalog is unavailable.
func FetchAddressPools(ctx context.Context, t *transport.Transport, agent ids.HostID, known PoolCopy) (_ PoolCopy, hasAnswer bool) {
	fetched, err := poolsMethod.Call(ctx, t, agent, known.Revision)
	if err == nil && fetched.Revision > known.Revision {
		return fetched, true
	}
	return known, err == nil
}

// AddressScope limits an allocation. The zero value is the whole VM network.
type AddressScope struct {
	// Pools, unless it is empty, holds the prefixes of the only eligible pools, in order of preference.
	Pools []netip.Prefix `cbor:"1,keyasint,omitempty"`
	// ExcludedPools is sorted, and applies without Pools.
	ExcludedPools []netip.Prefix `cbor:"2,keyasint,omitempty"`
}

func (s AddressScope) isExcluded(address netip.Addr) bool {
	prefixes := addresspool.ListPossiblePrefixes(address)
	return slices.ContainsFunc(prefixes[:], func(prefix netip.Prefix) bool {
		_, isExcluded := slices.BinarySearchFunc(s.ExcludedPools, prefix, netip.Prefix.Compare)
		return isExcluded
	})
}

// ClaimFreeAddress gives entry an address of the first of scopes that has one, and returns the updated entry. It
// needs other shards only if that of entry has no address left in a scope.
func (c *Client) ClaimFreeAddress(ctx context.Context, entry Entry, scopes ...AddressScope) (updated Entry, err error) {
	for _, scope := range scopes {
		updated, err = c.claimAddress(ctx, entry, claimCommand{Shard: entry.getShard(), Scope: scope})
		if errors.Is(err, ErrNoAddresses) {
			updated, err = c.borrowAddress(ctx, entry, scope)
		}
		if !errors.Is(err, ErrNoAddresses) {
			break
		}
	}
	return updated, err
}

// addressCursor is where the round-robin search of a part of the VM network continues.
type addressCursor struct {
	key   string
	index uint64
}

// findFreeAddress searches round-robin, so that a freed address is reused as late as possible.
func (s shardState) findFreeAddress(shard Shard, network netip.Prefix, scope AddressScope) (address netip.Addr, next addressCursor, isFound bool) {
	search := func(key string, addressCount uint64, getAddress func(index uint64) netip.Addr, isEligible func(netip.Addr) bool) bool {
		firstIndex := s.getCounter(key)
		for offset := range addressCount {
			index := (firstIndex + offset) % addressCount
			if address, next = getAddress(index), (addressCursor{key, index + 1}); isEligible(address) && s.isFree(address) {
				return true
			}
		}
		return false
	}
	if len(scope.Pools) == 0 {
		isFound = search(nextAddressKey, shard.countAddresses(network),
			func(index uint64) netip.Addr { return shard.getAddress(network, index) },
			func(address netip.Addr) bool { return !scope.isExcluded(address) })
		return address, next, isFound
	}
	isFound = slices.ContainsFunc(scope.Pools, func(pool netip.Prefix) bool {
		return search(nextPoolAddressPrefix+pool.String(), addresspool.AddressCount/ShardCount,
			func(index uint64) netip.Addr {
				return addresspool.AddOffset(pool.Addr(), int(index)*ShardCount+int(shard))
			},
			func(address netip.Addr) bool { return address != pool.Addr() && isAllocatable(address, network) })
	})
	return address, next, isFound
}

func (s shardState) allocateAddress(shard Shard, network netip.Prefix, scope AddressScope, vm ids.VMID) (netip.Addr, error) {
	address, next, isFound := s.findFreeAddress(shard, network, scope)
	if !isFound {
		return netip.Addr{}, fmt.Errorf("%w %s (catalog shard %d)", ErrNoAddresses, network, shard)
	}
	s.putClaim(address, vm)
	s.Put(next.key, wire.Encode(next.index))
	return address, nil
}
