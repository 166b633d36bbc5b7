package gateway

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/google/nftables"
	"github.com/prometheus/procfs"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/route/directory"
	"evac/internal/route/routelease"
	"evac/internal/vm/driver"
)

func TestGracefulStopsLoseNoPacketBetweenGuests(t *testing.T) {
	c := startCluster(t)
	c.startGateway(0)
	config, drain := buildGatewayConfig(1, c.authority), make(chan struct{})
	config.Drain = drain
	running, reportExit := context.WithCancelCause(t.Context())
	go func() { reportExit(Run(t.Context(), config)) }()
	c.waitUntilGatewayIsKnown(1)
	sender := c.agents[0].openPort(1, 1)
	var sentCount, receivedCount atomic.Int64
	c.agents[1].openPort(2, 1).Deliver(func(packets [][]byte) { receivedCount.Add(int64(len(packets))) })
	c.createAddress(1)
	c.createAddress(2)
	sendFlows := func() {
		for port := range byte(64) {
			packet := buildPacket(getVMAddress(1), getVMAddress(2), 0)
			packet[9], packet[20] = unix.IPPROTO_UDP, port
			sender.SendPackets([][]byte{packet})
			sentCount.Add(1)
		}
	}
	sendFlows()
	c.waitUntilStats("the second gateway carries a flow", 1, func(stats Stats) bool { return stats.ForwardedPackets > 0 })
	close(drain)
	c.waitUntil("the gateway exits", func() bool {
		sendFlows()
		return running.Err() != nil
	})
	if err := context.Cause(running); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	sendFlows()
	c.waitUntil("every packet has arrived", func() bool { return receivedCount.Load() == sentCount.Load() })
}

// startEchoCluster returns a connection to an echo guest through gateway 0, and that gateway's device.
func startEchoCluster(t *testing.T) (*testCluster, *net.UDPConn, netlink.Link) {
	c := startCluster(t)
	c.startGateway(0)
	startEchoGuest(c.agents[0].openPort(1, 1))
	c.createAddress(1)
	link, err := netlink.LinkByName("evac0")
	c.requireSuccess(err)
	return c, c.dialGuest(1), link
}

func TestChangedNetworkConfigurationIsRestored(t *testing.T) {
	c, connection, link := startEchoCluster(t)
	const globalPath, devicePath = "/proc/sys/net/ipv4/ip_forward", "/proc/sys/net/ipv4/conf/evac0/forwarding"
	_, network, _ := net.ParseCIDR("10.200.0.0/16")
	for description, applyChange := range map[string]func() error{
		"link down":         func() error { return netlink.LinkSetDown(link) },
		"small MTU":         func() error { return netlink.LinkSetMTU(link, 576) },
		"deleted route":     func() error { return netlink.RouteDel(&netlink.Route{Dst: network, Scope: netlink.SCOPE_LINK}) },
		"replaced route":    func() error { return netlink.RouteReplace(&netlink.Route{Dst: network, LinkIndex: 1}) },
		"global forwarding": func() error { return os.WriteFile(globalPath, []byte("0"), 0) },
		"device forwarding": func() error { return os.WriteFile(devicePath, []byte("0"), 0) },
	} {
		before, err := c.getStats(0)
		c.requireSuccess(errors.Join(err, applyChange()))
		c.waitUntilStats(description+" is repaired", 0, func(stats Stats) bool { return stats.RepairCount > before.RepairCount && stats.ForwardingFailure == "" })
		c.requireSuccess(exchangePackets(connection, 0, 1, maxUDPPayloadSize, testTimeout))
		device, err := net.InterfaceByName("evac0")
		c.requireSuccess(err)
		if value, err := os.ReadFile(devicePath); string(value) != "1\n" || device.MTU != driver.MTU {
			t.Errorf("after %s, forwarding is %q (error %v) and the MTU is %d", description, value, err, device.MTU)
		}
	}
}

// closeFirewall drops all forwarded packets in the test's namespace.
func (c *testCluster) closeFirewall() (open func()) {
	var firewall nftables.Conn
	table := firewall.AddTable(&nftables.Table{Name: "test", Family: nftables.TableFamilyIPv4})
	firewall.AddChain(&nftables.Chain{
		Name: "forward", Table: table, Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookForward,
		Priority: nftables.ChainPriorityFilter, Policy: new(nftables.ChainPolicyDrop),
	})
	c.requireSuccess(firewall.Flush())
	open = sync.OnceFunc(func() {
		firewall.DelTable(table)
		c.requireSuccess(firewall.Flush())
	})
	c.Cleanup(open)
	return open
}

func TestAgentsAvoidGatewayWhoseFirewallWasClosedAtItsStart(t *testing.T) {
	c := startCluster(t)
	var state atomic.Int64
	agent := c.agents[0]
	// This voucher replaces the endpoint's as the receiver of heartbeats.
	voucher := routelease.StartVoucher(agent.transport, agent.groups, func(_ ids.HostID, reported routelease.GatewayState, _ addresspool.Ranges) {
		state.Store(int64(reported))
	})
	defer voucher.Close()
	openFirewall := c.closeFirewall()
	c.startGateway(0)
	c.waitUntil("the gateway reports the loss", func() bool { return state.Load() == int64(routelease.GatewayFailed) })
	// The firewall might admit clients, which a load balancer sends only to a ready gateway.
	if stats, err := c.getStats(0); err != nil || stats.ForwardingFailure != "" {
		t.Errorf("the stats are %+v and the error is %v, expected no forwarding failure", stats, err)
	}
	openFirewall()
	c.waitUntil("the gateway is ready", func() bool { return state.Load() == int64(routelease.GatewayReady) })
}

func TestDNSAnswerDoesNotShowThatTheKernelForwards(t *testing.T) {
	network := netip.MustParsePrefix("10.200.0.0/16")
	path := kernelPath{network: network, dnsAddress: directory.GetServerAddress(network)}
	if isForVM := path.recordInput(path.dnsAddress, getVMAddress(1)); !isForVM || path.hasInput.Load() {
		t.Errorf("isForVM is %t and hasInput is %t, expected true and false", isForVM, path.hasInput.Load())
	}
}

func TestOverridingRouteAndFirewallAreReportedUntilRemoved(t *testing.T) {
	c, _, _ := startEchoCluster(t)
	waitForFailure := func(text string) {
		c.waitUntilStats("the failure is "+text, 0, func(stats Stats) bool {
			return strings.Contains(stats.ForwardingFailure, text) && (text == "") == (stats.ForwardingFailure == "")
		})
	}
	_, network, _ := net.ParseCIDR("10.200.0.0/17")
	blackhole := &netlink.Route{Dst: network, Type: unix.RTN_BLACKHOLE}
	c.requireSuccess(netlink.RouteAdd(blackhole))
	waitForFailure("route")
	c.requireSuccess(netlink.RouteDel(blackhole))
	waitForFailure("")

	openFirewall := c.closeFirewall()
	waitForFailure("firewall")
	openFirewall()
	waitForFailure("")
}

func TestFullSizePacketsAreFragmentedOnlyBelowMTU1460(t *testing.T) {
	c, connection, _ := startEchoCluster(t)
	loopback, err := netlink.LinkByName("lo")
	c.requireSuccess(err)
	defer func() { c.requireSuccess(netlink.LinkSetMTU(loopback, loopback.Attrs().MTU)) }()
	process, err := procfs.Self()
	c.requireSuccess(err)
	countFragments := func() float64 {
		counters, err := process.Snmp()
		c.requireSuccess(err)
		return *counters.FragCreates
	}
	for _, mtu := range []int{1460, 1280} {
		c.requireSuccess(netlink.LinkSetMTU(loopback, mtu))
		initialCount := countFragments()
		c.requireSuccess(exchangePackets(connection, 0, 10, maxUDPPayloadSize, testTimeout))
		if count := countFragments() - initialCount; (count > 0) != (mtu < 1460) {
			t.Errorf("the kernel created %v fragments at MTU %d", count, mtu)
		}
	}
}
