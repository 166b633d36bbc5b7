package gateway

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"evac/internal/base/workqueue"
	"evac/internal/route/directory"
	"evac/internal/route/routelease"
	"evac/internal/vm/driver"
	"evac/internal/vm/guest/tcp"
)

const (
	pathCheckInterval = 500 * time.Millisecond
	// maxLostTestCount is how many test packets in a row may be lost.
	maxLostTestCount = 4
	// linkAlias marks the devices of gateways. Those in one network namespace share one route.
	linkAlias = "evac gateway"
	// protocolExperimental is reserved for tests by RFC 3692.
	protocolExperimental = 253

	unprovenPathDefect = "its kernel has forwarded no test packet and no client's packet; the firewall's forward chain must accept packets from its TUN device to that device"
)

// kernelPath keeps the kernel forwarding between the TUN device and the clients.
//
// It restores the settings that it owns. The firewall is the operator's, so it is only tested: a packet from
// and to the VM network's first address, which no VM has, is written to the device and must come back.
// A firewall may forbid just that, so a loss is a failure only if a test has passed before and no client's packet
// arrives. Until either kind of packet has arrived, the gateway stays ready for clients, but agents and pools prefer the others.
type kernelPath struct {
	queue      *tunQueue
	linkIndex  int
	queueCount int
	network    netip.Prefix
	dnsAddress netip.Addr
	public     *publicAddresses

	clients clientRoutes

	// isUnproven is set while test packets are lost and no packet has passed yet.
	isUnproven atomic.Bool
	// isAvoided makes the agents prefer other gateways.
	isAvoided atomic.Bool

	hasTestPassed, hasInput atomic.Bool
	repairCount             atomic.Int64
	failure                 atomic.Value // string
	// lostTestCount and hasForwarded belong to the caller of checkPath.
	lostTestCount int
	hasForwarded  bool
}

// configureKernelPath brings the device up and routes network to it.
func configureKernelPath(device tunDevice, network netip.Prefix, public *publicAddresses) (*kernelPath, error) {
	path := &kernelPath{queue: device[0], queueCount: len(device), network: network.Masked(), dnsAddress: directory.GetServerAddress(network), public: public}
	link, err := netlink.LinkByName(path.queue.name)
	if err == nil {
		path.linkIndex, err = link.Attrs().Index, path.configureLink(link)
	}
	if err != nil {
		return nil, fmt.Errorf("configure TUN %s: %w", path.queue.name, err)
	}
	_, _ = enableForwarding(link) // checkPath reports a failure.
	return path, nil
}

func (p *kernelPath) configureLink(link netlink.Link) error {
	if err := netlink.LinkSetAlias(link, linkAlias); err != nil {
		return fmt.Errorf("set alias: %w", err)
	}
	if err := netlink.LinkSetMTU(link, driver.MTU); err != nil {
		return fmt.Errorf("set MTU %d: %w", driver.MTU, err)
	}
	if err := netlink.LinkSetTxQLen(link, tunQueueLength/p.queueCount); err != nil {
		return fmt.Errorf("set queue length %d: %w", tunQueueLength/p.queueCount, err)
	}
	if err := netlink.LinkSetUp(link); err != nil {
		return fmt.Errorf("bring up: %w", err)
	}
	destination := &net.IPNet{IP: p.network.Addr().AsSlice(), Mask: net.CIDRMask(p.network.Bits(), 32)}
	if err := netlink.RouteReplace(&netlink.Route{LinkIndex: link.Attrs().Index, Dst: destination, Scope: netlink.SCOPE_LINK}); err != nil {
		return fmt.Errorf("add route to %s: %w", p.network, err)
	}
	// With this scope, the kernel never selects the address as the source of another packet to a VM.
	if err := netlink.AddrReplace(link, &netlink.Addr{IPNet: netlink.NewIPNet(p.dnsAddress.AsSlice()), Scope: int(netlink.SCOPE_HOST)}); err != nil {
		return fmt.Errorf("add the DNS address %s: %w", p.dnsAddress, err)
	}
	return nil
}

// isDNSAddressLocal reports whether the kernel delivers packets for dnsAddress to a local socket.
func (p *kernelPath) isDNSAddressLocal() bool {
	routes, err := netlink.RouteGet(p.dnsAddress.AsSlice())
	return err == nil && len(routes) > 0 && routes[0].Type == unix.RTN_LOCAL
}

// enableForwarding writes only settings that are off, because /proc/sys is read-only in many containers.
func enableForwarding(link netlink.Link) (hasChanged bool, err error) {
	for _, path := range []string{"/proc/sys/net/ipv4/ip_forward", "/proc/sys/net/ipv4/conf/" + link.Attrs().Name + "/forwarding"} {
		if value, err := os.ReadFile(path); err == nil && bytes.HasPrefix(value, []byte("0")) {
			if err := os.WriteFile(path, []byte("1"), 0); err != nil {
				return hasChanged, fmt.Errorf("IP forwarding is disabled: %w", err)
			}
			hasChanged = true
		}
	}
	return hasChanged, nil
}

// findRoutedLink returns the index of the gateway device to which the kernel routes the VM network.
func (p *kernelPath) findRoutedLink() (int, error) {
	routes, err := netlink.RouteGet(p.network.Addr().AsSlice())
	if err != nil {
		return 0, fmt.Errorf("the kernel has no usable route to %s: %w", p.network, err)
	}
	for _, route := range routes {
		if link, err := netlink.LinkByIndex(route.LinkIndex); err == nil && link.Attrs().Alias == linkAlias {
			return route.LinkIndex, nil
		}
	}
	return 0, fmt.Errorf("another route or rule overrides the route of %s to %s", p.network, p.queue.name)
}

// checkPath repairs what it can, and returns the reason why the kernel still does not forward.
func (p *kernelPath) checkPath() (hasRepaired bool, err error) {
	link, err := netlink.LinkByIndex(p.linkIndex)
	if err != nil {
		return false, fmt.Errorf("find TUN %s: %w", p.queue.name, err)
	}
	if hasRepaired, err = enableForwarding(link); err != nil {
		return false, err
	}
	routedIndex, err := p.findRoutedLink()
	if attributes := link.Attrs(); err != nil || attributes.Flags&net.FlagUp == 0 || attributes.MTU != driver.MTU || !p.isDNSAddressLocal() {
		if hasRepaired, err = true, p.configureLink(link); err == nil {
			routedIndex, err = p.findRoutedLink()
		}
	}
	if err == nil && routedIndex == p.linkIndex {
		err = p.public.routeToDevice(link)
	}
	if err != nil {
		return false, err
	}
	hasInput := p.hasInput.Swap(false)
	p.hasForwarded = p.hasForwarded || hasInput
	if hasInput || hasRepaired || routedIndex != p.linkIndex {
		p.lostTestCount = 0
	} else if p.lostTestCount++; p.lostTestCount > maxLostTestCount && p.hasTestPassed.Load() {
		err = fmt.Errorf("the kernel has stopped forwarding test packets from %s to %[1]s; check the firewall's forward chain", link.Attrs().Name)
	}
	p.isUnproven.Store(!p.hasForwarded && p.lostTestCount > 0)
	p.queue.writeWithTrailer(nil, buildTestPacket(p.network.Addr()), noExpiry)
	return hasRepaired, err
}

func buildTestPacket(address netip.Addr) []byte {
	packet := slices.Concat([]byte{0x45, 0, 0, 20, 0, 0, 0, 0, 2, protocolExperimental, 0, 0}, address.AsSlice(), address.AsSlice())
	binary.BigEndian.PutUint16(packet[10:], tcp.ComputeChecksum(packet, 0))
	return packet
}

// recordInput takes note of a packet from the device, and reports whether it is for a VM. Packets between
// VMs do not enter the kernel, so one with a VM's source address is forged, and would pass rules with labels.
func (p *kernelPath) recordInput(source, destination netip.Addr) bool {
	isForVM := destination != p.network.Addr() && p.network.Contains(destination) && (source == p.dnsAddress || !p.network.Contains(source))
	isTest := destination == p.network.Addr() && source == destination
	if isTest {
		p.hasTestPassed.Store(true)
	}
	// An answer of the DNS server is local output, which passes no forward chain.
	isFromClient := isForVM && source != p.dnsAddress
	if isFromClient {
		p.clients.recordClient(source)
	}
	if (isFromClient || isTest) && !p.hasInput.Load() {
		p.hasInput.Store(true)
	}
	return isForVM
}

func (p *kernelPath) getFailure() string {
	failure, _ := p.failure.Load().(string)
	return failure
}

// runChecks reports the state of the path to the agents until ctx ends.
func (p *kernelPath) runChecks(ctx context.Context, leases *routelease.Client, logger *slog.Logger) {
	for delay := time.Duration(0); workqueue.Sleep(ctx, delay) == nil; delay = pathCheckInterval {
		state, failure := routelease.GatewayReady, ""
		if hasRepaired, err := p.checkPath(); err != nil {
			if state, failure = routelease.GatewayFailed, err.Error(); failure != p.getFailure() {
				logger.Error("the gateway cannot forward", "error", err)
			}
		} else if hasRepaired {
			p.repairCount.Add(1)
			logger.Warn("another program changed the TUN device, its route or IP forwarding; the gateway has restored them")
		} else if !p.hasForwarded && p.lostTestCount > maxLostTestCount {
			if state = routelease.GatewayFailed; p.lostTestCount == maxLostTestCount+1 {
				logger.Warn("the kernel has forwarded no test packet and no client's packet, so agents prefer other gateways; check the firewall's forward chain")
			}
		}
		if p.isAvoided.Load() {
			state = routelease.GatewayFailed
		}
		leases.SetState(state)
		p.failure.Store(failure)
	}
}
