package gateway

import (
	"fmt"
	"hash/maphash"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/time/rate"

	"evac/internal/cluster/catalog"
	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/route/firewall/nat"
)

const (
	// DefaultPublicPacketRate is a fraction of what one shard forwards.
	DefaultPublicPacketRate = 100_000
	// publicBurstDivisor lets a VM receive a tenth of a second's packets at once.
	publicBurstDivisor = 10
	// A VM's burst has a reserve of half its size for the clients that send less than its rate divided by heavyClientDivisor.
	heavyClientDivisor = 32
)

// publicPool is a pool with the rate limits of its VMs, by their offset.
type publicPool struct {
	addresspool.Pool
	limiters [addresspool.AddressCount]*rate.Limiter
}

// publicTable is immutable, apart from its limiters.
type publicTable struct {
	catalog.PoolCopy
	// byGatewayAddress holds the pools with a public address.
	byGatewayAddress map[netip.Addr]*publicPool
}

// publicAddresses maps packets of public addresses to VMs, and changes none. It is safe for concurrent use.
type publicAddresses struct {
	// packetRate limits the packets per second that one VM gets from public networks.
	packetRate   int
	table        atomic.Pointer[publicTable]
	limitedCount atomic.Int64
	clients      clientCounts
}

func newPublicAddresses(packetRate int) *publicAddresses {
	p := &publicAddresses{packetRate: packetRate, clients: clientCounts{seed: maphash.MakeSeed(), origin: time.Now()}}
	p.table.Store(&publicTable{})
	return p
}

// getReserve returns the tokens of a VM's limiter that a heavy client cannot take.
func (p *publicAddresses) getReserve() int { return p.packetRate / publicBurstDivisor / 2 }

func (p *publicAddresses) setPools(pools catalog.PoolCopy) {
	table := &publicTable{pools, map[netip.Addr]*publicPool{}}
	for _, pool := range pools.Pools.SelectPublic() {
		added := &publicPool{Pool: pool}
		for offset := range added.limiters {
			added.limiters[offset] = rate.NewLimiter(rate.Limit(p.packetRate), 1+p.packetRate/publicBurstDivisor+p.getReserve())
		}
		table.byGatewayAddress[pool.GatewayAddress] = added
	}
	p.table.Store(table)
}

// admitInput returns the private address of the VM for a packet to a public address. A VM's replies to a private
// network are not translated, so a flow from there is refused. The router that sends an ICMP error may be private.
func (p *publicAddresses) admitInput(data []byte, destination netip.Addr, now time.Time) (vmAddress netip.Addr, isAdmitted bool) {
	table := p.table.Load()
	pool := table.byGatewayAddress[destination]
	if pool == nil {
		return vmAddress, false
	}
	packet, ok := nat.ParsePacket(data, nat.Destination)
	vmAddress = pool.GetPortOwner(packet.Local.Port())
	if block, _ := table.Pools.GetPortBlock(vmAddress); !ok || !packet.BelongsTo(block) || table.PrivateNetworks.Contains(packet.Remote.Addr()) {
		return vmAddress, false
	}
	limiter := pool.limiters[vmAddress.As4()[3]%addresspool.AddressCount]
	isHeavy := p.clients.countPacket(packet.Remote.Addr(), vmAddress, now) > 1+p.packetRate/publicBurstDivisor/heavyClientDivisor
	if isHeavy && limiter.TokensAt(now) < float64(1+p.getReserve()) || !limiter.AllowN(now, 1) {
		p.limitedCount.Add(1)
		return vmAddress, false
	}
	return vmAddress, true
}

// isOutputOf reports whether a packet to a public network has a source in the port block of the VM at vmAddress.
func (p *publicAddresses) isOutputOf(vmAddress netip.Addr, data []byte, destination netip.Addr) bool {
	table := p.table.Load()
	block, _ := table.Pools.GetPortBlock(vmAddress)
	packet, ok := nat.ParsePacket(data, nat.Source)
	return ok && packet.BelongsTo(block) && !table.PrivateNetworks.Contains(destination)
}

// routeToDevice makes the public addresses the only host routes of the device.
func (p *publicAddresses) routeToDevice(link netlink.Link) error {
	pools := p.table.Load().byGatewayAddress
	if pools == nil {
		return nil
	}
	routes, err := netlink.RouteList(link, netlink.FAMILY_V4)
	isRouted := map[netip.Addr]bool{}
	for index := 0; index < len(routes) && err == nil; index++ {
		route := &routes[index]
		address, _ := netip.AddrFromSlice(route.Dst.IP.To4())
		if prefixLength, _ := route.Dst.Mask.Size(); prefixLength != address.BitLen() {
			continue
		}
		if isRouted[address] = true; pools[address] == nil {
			err = netlink.RouteDel(route)
		}
	}
	for address := range pools {
		if !isRouted[address] && err == nil {
			err = netlink.RouteReplace(&netlink.Route{LinkIndex: link.Attrs().Index, Dst: netlink.NewIPNet(address.AsSlice()), Scope: netlink.SCOPE_LINK})
		}
	}
	if err != nil {
		return fmt.Errorf("route the public addresses to %s: %w", link.Attrs().Name, err)
	}
	return nil
}
