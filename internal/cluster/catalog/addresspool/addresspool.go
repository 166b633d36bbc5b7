// Package addresspool defines the address pools of a cluster.
//
// A pool is a /26 of the VM network with a home zone. The network routes it to one gateway of that zone, and the VMs
// with its addresses prefer the hosts there, so their packets cross no zone. Pools affect cost and latency, never
// safety: any gateway may carry any VM, and any host may run it.
//
// A pool may have a public address, whose ports are divided among its VMs by their offsets (public.go). A pool of one
// address, a /32, gives its VM all ports.
//
// # Addresses and ports
//
// A VM that names a zone gets an address from a pool of that zone, and its creation fails if those pools are full. A VM
// that names neither a zone nor an address gets one from a pool of its first host's zone, or else outside the pools, or
// else from any pool.
//
// In a /26 the VM at offset n has the 1,024 public ports from 1,024n on: 64 for published ports, and 960 for outbound
// flows. A VM at offset 0 has none. A replacement that keeps the zone keeps the endpoints.
package addresspool

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"evac/internal/format/wire"
)

const (
	// PrefixLength is that of every pool with more than one address.
	PrefixLength = 26
	// AddressCount is the size of a pool. Its first address goes to no new VM.
	AddressCount = 1 << (32 - PrefixLength)
	// MaxPoolCount covers a /16.
	MaxPoolCount = 1024
)

// The classes of the errors of a change.
var (
	ErrInvalid  = wire.NewError("address_pool.invalid", "invalid address pool")
	ErrOverlap  = wire.NewError("address_pool.overlap", "address pools cannot overlap")
	ErrNotFound = wire.NewError("address_pool.not_found", "no such address pool")
)

// Pool is part of the disk format.
type Pool struct {
	Prefix netip.Prefix `cbor:"1,keyasint"`
	Zone   string       `cbor:"2,keyasint"`
	// PublicAddress is what clients see, and GatewayAddress what their packets have at a gateway. The two differ
	// behind a cloud's one-to-one NAT. Both are zero in a pool without a public address.
	PublicAddress  netip.Addr `cbor:"3,keyasint,omitzero"`
	GatewayAddress netip.Addr `cbor:"4,keyasint,omitzero"`
	// IsClosing is set while a deletion checks that no VM uses the public address. A VM that starts to use it reads the pools
	// again once its catalog entry shows that. So either the deletion finds the VM, or the VM finds this mark.
	IsClosing bool `cbor:"5,keyasint,omitempty"`
}

// Set holds disjoint pools in order of address. No method modifies it.
type Set []Pool

// ParsePrefix returns the prefix of one or more whole pools inside network.
func ParsePrefix(text string, network netip.Prefix) (netip.Prefix, error) {
	prefix, err := netip.ParsePrefix(strings.TrimSpace(text))
	switch {
	case err != nil || !prefix.Addr().Is4():
		return prefix, fmt.Errorf("%w: prefix %.60q is not an IPv4 prefix such as %s", ErrInvalid, text, netip.PrefixFrom(network.Addr(), PrefixLength))
	case prefix != prefix.Masked():
		return prefix, fmt.Errorf("%w: prefix %s has host bits; the prefix is %s", ErrInvalid, prefix, prefix.Masked())
	case prefix.Bits() > PrefixLength && !prefix.IsSingleIP():
		return prefix, fmt.Errorf("%w: prefix %s is smaller than one pool, which is a /%d, or a /32 for one VM", ErrInvalid, prefix, PrefixLength)
	case prefix.Bits() < network.Bits() || !network.Contains(prefix.Addr()):
		return prefix, fmt.Errorf("%w: prefix %s is not inside the VM network %s", ErrInvalid, prefix, network)
	}
	return prefix, nil
}

// SplitPrefix returns the pools of zone that make up a result of ParsePrefix.
func SplitPrefix(prefix netip.Prefix, zone string) (Set, error) {
	if prefix.IsSingleIP() {
		return Set{{Prefix: prefix, Zone: zone}}, nil
	}
	poolCount := 1 << (PrefixLength - prefix.Bits())
	if poolCount > MaxPoolCount {
		return nil, fmt.Errorf("%w: prefix %s has %d pools, but a cluster has at most %d", ErrInvalid, prefix, poolCount, MaxPoolCount)
	}
	pools := make(Set, poolCount)
	for index := range pools {
		pools[index] = Pool{Prefix: netip.PrefixFrom(AddOffset(prefix.Addr(), index*AddressCount), PrefixLength), Zone: zone}
	}
	return pools, nil
}

// AddOffset returns the IPv4 address that follows address at a distance of offset.
func AddOffset(address netip.Addr, offset int) netip.Addr {
	octets := address.As4()
	binary.BigEndian.PutUint32(octets[:], binary.BigEndian.Uint32(octets[:])+uint32(offset))
	return netip.AddrFrom4(octets)
}

// ListPossiblePrefixes returns the prefixes that a pool with the IPv4 address can have.
func ListPossiblePrefixes(address netip.Addr) [2]netip.Prefix {
	return [...]netip.Prefix{netip.PrefixFrom(address, PrefixLength).Masked(), netip.PrefixFrom(address, address.BitLen())}
}

func comparePool(pool Pool, prefix netip.Prefix) int { return pool.Prefix.Compare(prefix) }

// FindPool returns the pool that contains address.
func (s Set) FindPool(address netip.Addr) (pool Pool, isFound bool) {
	for _, prefix := range ListPossiblePrefixes(address) {
		if index, isFound := slices.BinarySearchFunc(s, prefix, comparePool); isFound {
			return s[index], true
		}
	}
	return Pool{}, false
}

// GetHomeZone returns the zone of the pool that contains address, or "".
func (s Set) GetHomeZone(address netip.Addr) string {
	pool, _ := s.FindPool(address)
	return pool.Zone
}

// SelectZone returns the pools whose home is zone.
func (s Set) SelectZone(zone string) Set {
	return slices.DeleteFunc(slices.Clone(s), func(pool Pool) bool { return pool.Zone != zone })
}

// SelectShared returns the pools of more than one address. A VM gets the others only by requesting their address.
func (s Set) SelectShared() Set {
	return slices.DeleteFunc(slices.Clone(s), func(pool Pool) bool { return pool.Prefix.IsSingleIP() })
}

// SelectOpen returns the pools without IsClosing.
func (s Set) SelectOpen() Set {
	return slices.DeleteFunc(slices.Clone(s), func(pool Pool) bool { return pool.IsClosing })
}

// WithClosingMark returns s with that value of IsClosing in the pools that overlap prefix and have a public address.
func (s Set) WithClosingMark(prefix netip.Prefix, isClosing bool) Set {
	marked := slices.Clone(s)
	for index, pool := range marked {
		if pool.PublicAddress.IsValid() && prefix.Overlaps(pool.Prefix) {
			marked[index].IsClosing = isClosing
		}
	}
	return marked
}

// ListZones returns the home zones in order.
func (s Set) ListZones() (zones []string) {
	for _, pool := range s {
		if index, isListed := slices.BinarySearch(zones, pool.Zone); !isListed {
			zones = slices.Insert(zones, index, pool.Zone)
		}
	}
	return zones
}

// ListPrefixes returns the prefixes in order.
func (s Set) ListPrefixes() []netip.Prefix {
	prefixes := make([]netip.Prefix, len(s))
	for index, pool := range s {
		prefixes[index] = pool.Prefix
	}
	return prefixes
}

// AddPools returns the union of s and added. A pool that is in both must be equal in both, but may gain a public address.
func (s Set) AddPools(added Set) (Set, error) {
	union := slices.Clone(s)
	for _, pool := range added {
		index := slices.IndexFunc(union, func(other Pool) bool { return other.Prefix.Overlaps(pool.Prefix) })
		switch {
		case index < 0:
			index, _ = slices.BinarySearchFunc(union, pool.Prefix, comparePool)
			union = slices.Insert(union, index, pool)
		case union[index] == pool, union[index] == Pool{Prefix: pool.Prefix, Zone: pool.Zone}:
			union[index] = pool
		case union[index].PublicAddress.IsValid():
			return nil, fmt.Errorf("%w: %s is already a pool of zone %s with the public address %s; delete it first", ErrOverlap, union[index].Prefix, union[index].Zone, union[index].PublicAddress)
		default:
			return nil, fmt.Errorf("%w: %s is already a pool of zone %s; delete it first", ErrOverlap, union[index].Prefix, union[index].Zone)
		}
	}
	if err := union.validateUniquePublicAddresses(); err != nil {
		return nil, err
	}
	if len(union) > MaxPoolCount {
		return nil, fmt.Errorf("%w: the cluster would have %d pools, but it has at most %d", ErrInvalid, len(union), MaxPoolCount)
	}
	return union, nil
}

// RemovePools returns the pools outside and inside a result of ParsePrefix, which must contain one.
func (s Set) RemovePools(prefix netip.Prefix) (remaining, removed Set, err error) {
	for _, pool := range s {
		if prefix.Contains(pool.Prefix.Addr()) && prefix.Bits() <= pool.Prefix.Bits() {
			removed = append(removed, pool)
		} else {
			remaining = append(remaining, pool)
		}
	}
	if len(removed) == 0 {
		return nil, nil, fmt.Errorf("%w inside %s", ErrNotFound, prefix)
	}
	return remaining, removed, nil
}

// Range is the IPv4 addresses from First to Last.
type Range struct {
	First netip.Addr `cbor:"1,keyasint"`
	Last  netip.Addr `cbor:"2,keyasint"`
}

// Ranges is a compact form of a Set's addresses.
type Ranges []Range

// MergeRanges returns one range for each run of adjacent pools.
func (s Set) MergeRanges() (ranges Ranges) {
	for _, pool := range s {
		first := pool.Prefix.Addr()
		if len(ranges) == 0 || ranges[len(ranges)-1].Last.Next() != first {
			ranges = append(ranges, Range{First: first})
		}
		ranges[len(ranges)-1].Last = AddOffset(first, 1<<(first.BitLen()-pool.Prefix.Bits())-1)
	}
	return ranges
}

// Contains reports whether a range has address.
func (r Ranges) Contains(address netip.Addr) bool {
	return slices.ContainsFunc(r, func(listed Range) bool { return !address.Less(listed.First) && !listed.Last.Less(address) })
}
