package addresspool

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"

	"evac/internal/cluster/ownership/vmrecord"
)

const (
	// blockPortCount divides the ports among the offsets of a pool, as in deterministic NAT (RFC 7422).
	blockPortCount = (math.MaxUint16 + 1) / AddressCount
	// MaxNetworkCount limits Networks, which every translated packet is compared with.
	MaxNetworkCount = 64
)

// PortBlock is the part of a pool's public address that belongs to one VM. The zero value has no port.
type PortBlock struct {
	PublicAddress, GatewayAddress netip.Addr
	FirstPort, LastPort           uint16
}

// IsWholeAddress reports whether the VM is alone in its pool.
func (b PortBlock) IsWholeAddress() bool { return b.FirstPort == 0 && b.LastPort != 0 }

// ContainsPort requires a block that is not zero.
func (b PortBlock) ContainsPort(port uint16) bool { return b.FirstPort <= port && port <= b.LastPort }

// GetPublicPort returns the port at which clients reach published.
func (b PortBlock) GetPublicPort(published vmrecord.PublishedPort) uint16 {
	if b.IsWholeAddress() {
		return published.Port
	}
	return b.FirstPort + uint16(published.Slot)
}

// GetOutboundPorts returns the range for outbound flows. Only that of a whole address can include published ports.
func (b PortBlock) GetOutboundPorts() (firstPort, lastPort uint16) {
	if b.IsWholeAddress() {
		return blockPortCount, b.LastPort
	}
	return b.FirstPort + vmrecord.PublishedSlotCount, b.LastPort
}

// GetPortBlock returns false unless address is in a pool with a public address, and is not the first of a /26.
func (s Set) GetPortBlock(address netip.Addr) (block PortBlock, hasBlock bool) {
	pool, _ := s.FindPool(address)
	if !pool.PublicAddress.IsValid() {
		return block, false
	}
	if pool.Prefix.IsSingleIP() {
		return PortBlock{pool.PublicAddress, pool.GatewayAddress, 0, math.MaxUint16}, true
	}
	firstPort := uint16(address.As4()[3]%AddressCount) * blockPortCount
	if firstPort == 0 {
		return block, false
	}
	return PortBlock{pool.PublicAddress, pool.GatewayAddress, firstPort, firstPort + (blockPortCount - 1)}, true
}

// GetPortOwner returns the only address of the pool whose block can contain port.
func (p Pool) GetPortOwner(port uint16) netip.Addr {
	if p.Prefix.IsSingleIP() {
		return p.Prefix.Addr()
	}
	return AddOffset(p.Prefix.Addr(), int(port/blockPortCount))
}

// SelectPublic returns the pools that have a public address.
func (s Set) SelectPublic() Set {
	return slices.DeleteFunc(slices.Clone(s), func(pool Pool) bool { return !pool.PublicAddress.IsValid() })
}

// WithPublicAddresses returns the pools with one of texts each, in order, or unchanged without any. A text has the
// form PUBLIC[=ADDRESS_AT_THE_GATEWAY].
func (s Set) WithPublicAddresses(texts []string, network netip.Prefix) (Set, error) {
	if len(texts) != 0 && len(texts) != len(s) {
		return nil, fmt.Errorf("%w: the prefix has %d pools, so it needs as many public addresses, not %d", ErrInvalid, len(s), len(texts))
	}
	pools := slices.Clone(s)
	for index, text := range texts {
		publicText, gatewayText, hasGatewayText := strings.Cut(text, "=")
		if !hasGatewayText {
			gatewayText = publicText
		}
		pool := &pools[index]
		pool.PublicAddress, _ = netip.ParseAddr(strings.TrimSpace(publicText)) // An invalid address is not IPv4.
		pool.GatewayAddress, _ = netip.ParseAddr(strings.TrimSpace(gatewayText))
		for _, address := range []netip.Addr{pool.PublicAddress, pool.GatewayAddress} {
			if !address.Is4() || !address.IsGlobalUnicast() || network.Contains(address) {
				return nil, fmt.Errorf("%w: public address %.60q must be PUBLIC or PUBLIC=ADDRESS_AT_THE_GATEWAY, with unicast IPv4 addresses outside the VM network %s", ErrInvalid, text, network)
			}
		}
	}
	return pools, nil
}

func (s Set) validateUniquePublicAddresses() error {
	owners := map[netip.Addr]netip.Prefix{}
	for _, pool := range s.SelectPublic() {
		for _, address := range []netip.Addr{pool.PublicAddress, pool.GatewayAddress} {
			if owner, isTaken := owners[address]; isTaken && owner != pool.Prefix {
				return fmt.Errorf("%w: %s and %s would both have the public address %s", ErrOverlap, owner, pool.Prefix, address)
			}
			owners[address] = pool.Prefix
		}
	}
	return nil
}

// Networks holds the IPv4 prefixes that route to the VM network, and therefore need no translation.
type Networks []netip.Prefix

// DefaultPrivateNetworks are those of RFC 1918 and RFC 6598.
var DefaultPrivateNetworks = Networks{
	netip.MustParsePrefix("10.0.0.0/8"), netip.MustParsePrefix("100.64.0.0/10"), netip.MustParsePrefix("172.16.0.0/12"), netip.MustParsePrefix("192.168.0.0/16"),
}

// ParseNetworks returns the prefixes of texts in order.
func ParseNetworks(texts []string) (networks Networks, err error) {
	if len(texts) == 0 || len(texts) > MaxNetworkCount {
		return nil, fmt.Errorf("there are %d private networks, expected 1 to %d", len(texts), MaxNetworkCount)
	}
	for _, text := range texts {
		prefix, err := netip.ParsePrefix(strings.TrimSpace(text))
		if err != nil || !prefix.Addr().Is4() || prefix != prefix.Masked() {
			return nil, fmt.Errorf("private network %.60q is not an IPv4 prefix without host bits, such as 10.0.0.0/8", text)
		}
		networks = append(networks, prefix)
	}
	slices.SortFunc(networks, netip.Prefix.Compare)
	return slices.Compact(networks), nil
}

// OrDefault returns DefaultPrivateNetworks for the zero value.
func (n Networks) OrDefault() Networks {
	if len(n) == 0 {
		return DefaultPrivateNetworks
	}
	return n
}

// Contains reports whether a prefix has address.
func (n Networks) Contains(address netip.Addr) bool {
	return slices.ContainsFunc(n, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}
