package gateway

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"evac/internal/base/ids"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/addressrecord"
	"evac/internal/format/version"
	"evac/internal/network/linksched"
	"evac/internal/network/pki"
	"evac/internal/network/transport"
	"evac/internal/route/firewall"
	"evac/internal/route/overlay"
)

const (
	// namespaceVariable marks the copy of the test binary that runs in a new network namespace.
	namespaceVariable = "EVAC_GATEWAY_TEST_NAMESPACE"
	// requiresFilterVariable selects the default of Config.AllowsMissingExpiryFilter.
	requiresFilterVariable = "EVAC_GATEWAY_TEST_REQUIRES_FILTER"
	testTimeout            = 30 * time.Second
)

var clientAddress = netip.MustParseAddr("10.99.0.1")

func TestMain(m *testing.M) {
	if directory := os.Getenv(authorityVariable); directory != "" {
		runGatewayProcess(directory)
	}
	if peerIndex := os.Getenv(echoPeerVariable); peerIndex != "" {
		runEchoPeer(peerIndex)
	}
	if os.Getenv(namespaceVariable) != "" || os.Geteuid() != 0 || unix.Access(tunControlPath, unix.W_OK) != nil {
		os.Exit(m.Run())
	}
	child := exec.Command("/proc/self/exe", os.Args[1:]...)
	child.Env = append(os.Environ(), namespaceVariable+"=1")
	child.Stdout, child.Stderr = os.Stdout, os.Stderr
	child.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	if err := child.Run(); errors.Is(err, syscall.EPERM) {
		os.Exit(m.Run())
	} else if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

type testAgent struct {
	id        ids.HostID
	members   *membership.Gossip
	transport *transport.Transport
	groups    *multiraft.Node
	endpoint  *overlay.Endpoint
}

// testCluster is three agents on loopback addresses of the test's namespace.
type testCluster struct {
	testing.TB
	authority *pki.Authority
	agents    []*testAgent
	// linkRate is that of each agent. Zero is unlimited.
	linkRate int64
}

func (c *testCluster) requireSuccess(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatalf("timeout waiting until %s", description)
		}
	}
}

func getNodeAddress(index int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, byte(index / 250), byte(1 + index%250)}), 7400)
}

func getVMAddress(vm ids.VMID) netip.Addr {
	offset := vm + 16 // The catalog gives the first 16 addresses to no VM.
	return netip.AddrFrom4([4]byte{10, 200, byte(offset >> 8), byte(offset)})
}

func startCluster(t testing.TB) *testCluster { return startPacedCluster(t, 0) }

func startPacedCluster(t testing.TB, linkRate int64) *testCluster {
	if os.Getenv(namespaceVariable) == "" {
		t.Skip("needs root, a network namespace and " + tunControlPath)
	}
	c := &testCluster{TB: t, linkRate: linkRate}
	loopback, err := netlink.LinkByName("lo")
	c.requireSuccess(err)
	c.requireSuccess(netlink.LinkSetUp(loopback))
	c.requireSuccess(netlink.AddrReplace(loopback, &netlink.Addr{IPNet: netlink.NewIPNet(clientAddress.AsSlice())}))
	for _, name := range []string{"all", "default"} {
		c.requireSuccess(os.WriteFile("/proc/sys/net/ipv4/conf/"+name+"/rp_filter", []byte("0"), 0))
	}
	c.authority, err = pki.CreateAuthority(pki.Settings{VMNetwork: netip.MustParsePrefix("10.200.0.0/16"), GroupSize: 3})
	c.requireSuccess(err)
	for index := range 3 {
		c.agents = append(c.agents, c.startAgent(getNodeAddress(index)))
	}
	c.waitUntilMemberCount(3)
	return c
}

func (c *testCluster) waitUntilMemberCount(count int) {
	for _, agent := range c.agents {
		c.waitUntil("gossip converges", func() bool { return len(agent.members.ListMembers()) == count })
	}
}

func (c *testCluster) startAgent(address netip.AddrPort) *testAgent {
	fs, logger, scheduler := vfs.NewMem(), slog.New(slog.DiscardHandler), linksched.New(c.linkRate)
	c.Cleanup(func() { scheduler.Close() })
	id, err := multiraft.LoadHostID(fs, "raft")
	c.requireSuccess(err)
	a := &testAgent{id: id}
	a.members, err = membership.Start(membership.Config{
		Local: membership.Member{ID: id, Address: address, ClusterVersion: version.Supported.Max}, Seeds: []string{getNodeAddress(0).String()}, Authority: c.authority, Scheduler: scheduler,
	})
	c.requireSuccess(err)
	c.Cleanup(a.members.Close)
	a.transport, err = transport.New(transport.Config{
		Host: id, Address: address, Network: transport.SystemNetwork{}, Authority: c.authority,
		Scheduler: scheduler, Resolve: a.members.Resolve, Logger: logger,
	})
	c.requireSuccess(err)
	c.Cleanup(func() { a.transport.Close() })
	monitor := liveness.New(a.transport, 1)
	c.Cleanup(monitor.Close)
	a.groups, err = multiraft.Open(multiraft.Config{
		FS: fs, Directory: "raft", Transport: a.transport, Liveness: monitor, Logger: logger,
		Machines: map[ids.GroupKind]multiraft.Machine{ids.KindAddress: addressrecord.Type.GetMachine()},
	})
	c.requireSuccess(err)
	c.Cleanup(func() { _ = a.groups.Close() })
	a.endpoint, err = overlay.Start(overlay.Config{Address: address, Authority: c.authority, Transport: a.transport, Groups: a.groups, Members: a.members})
	c.requireSuccess(err)
	c.Cleanup(func() { _ = a.endpoint.Close() })
	return a
}

func buildGatewayConfig(index int, authority *pki.Authority) Config {
	return Config{
		Name: fmt.Sprint("gateway-", index), Address: getNodeAddress(10 + index), TUNName: fmt.Sprint("evac", index),
		Seeds: []string{getNodeAddress(0).String()}, Authority: authority, AllowsMissingExpiryFilter: os.Getenv(requiresFilterVariable) == "",
		GuestAllowed: []netip.Prefix{netip.PrefixFrom(clientAddress, 32)},
	}
}

// startGateway starts gateway number index, from 0. The latest gateway gets the clients' route.
func (c *testCluster) startGateway(index int) (stop func()) {
	return c.runGateway(index, buildGatewayConfig(index, c.authority))
}

func (c *testCluster) runGateway(index int, config Config) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- Run(ctx, config) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			c.Errorf("gateway %d: %v", index, err)
		}
	})
	c.Cleanup(stop)
	c.waitUntilGatewayIsKnown(index)
	return stop
}

func (c *testCluster) waitUntilGatewayIsKnown(index int) {
	c.waitUntilMemberCount(len(c.agents) + index + 1)
	c.waitUntil("the gateway answers", func() bool {
		_, err := c.getStats(index)
		return err == nil
	})
	time.Sleep(time.Second) // Every agent receives a heartbeat after it has learned the gateway's address.
}

func (c *testCluster) getStats(gatewayIndex int) (Stats, error) {
	members := c.agents[0].members.ListMembers()
	index := slices.IndexFunc(members, func(m membership.Member) bool { return m.Address == getNodeAddress(10+gatewayIndex) })
	if index < 0 {
		return Stats{}, fmt.Errorf("gateway %d is not alive", gatewayIndex)
	}
	return StatsMethod.Call(c.Context(), c.agents[0].transport, members[index].ID, struct{}{})
}

func (c *testCluster) waitUntilStats(description string, gatewayIndex int, condition func(Stats) bool) {
	c.Helper()
	c.waitUntil(description, func() bool {
		stats, err := c.getStats(gatewayIndex)
		return err == nil && condition(stats)
	})
}

// createAddress creates the address group of vm with the first agent as the owner at epoch 1.
func (c *testCluster) createAddress(vm ids.VMID) {
	hosts := []ids.HostID{c.agents[0].id, c.agents[1].id, c.agents[2].id}
	record := addressrecord.Record{Address: getVMAddress(vm), Owner: hosts[0], Epoch: 1}
	c.requireSuccess(addressrecord.Type.Create(c.Context(), c.agents[0].groups, vm, hosts, record))
}

func (c *testCluster) setOwner(vm ids.VMID, owner *testAgent, epoch ids.Epoch) {
	_, err := addressrecord.Type.Propose(c.Context(), owner.groups, vm, addressrecord.SetOwner(owner.id, epoch))
	c.requireSuccess(err)
}

func (a *testAgent) openPort(vm ids.VMID, epoch ids.Epoch) *overlay.Port {
	return a.endpoint.OpenPort(vm, getVMAddress(vm), epoch)
}

// startEchoGuest answers UDP packets by swapping addresses and ports, which preserves the checksums.
func startEchoGuest(port *overlay.Port) { startGuardedEchoGuest(port, &firewall.Firewall{}) }

// startGuardedEchoGuest calls guard as an agent does.
func startGuardedEchoGuest(port *overlay.Port, guard *firewall.Firewall) {
	port.Deliver(func(packets [][]byte) {
		packets = guard.FilterInput(packets)
		for _, packet := range packets {
			addresses, ports := [8]byte(packet[12:]), [4]byte(packet[20:])
			copy(packet[12:], addresses[4:])
			copy(packet[16:], addresses[:4])
			copy(packet[20:], ports[2:])
			copy(packet[22:], ports[:2])
		}
		guard.RecordOutput(packets)
		port.SendPackets(packets)
	})
}

func (c *testCluster) dialGuest(vm ids.VMID) *net.UDPConn {
	connection, err := net.DialUDP("udp", &net.UDPAddr{IP: clientAddress.AsSlice()}, net.UDPAddrFromAddrPort(netip.AddrPortFrom(getVMAddress(vm), 7)))
	c.requireSuccess(err)
	c.Cleanup(func() { _ = connection.Close() })
	return connection
}

// exchangePackets sends a window of numbered packets, without retransmission, and expects each
// echo exactly once.
func exchangePackets(connection *net.UDPConn, first uint64, count, size int, timeout time.Duration) error {
	buffer := make([]byte, size)
	for number := range uint64(count) {
		binary.LittleEndian.PutUint64(buffer, first+number)
		if _, err := connection.Write(buffer); err != nil {
			return err
		}
	}
	if err := connection.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	isEchoed := make([]bool, count)
	for echoCount := range count {
		length, err := connection.Read(buffer)
		if err != nil {
			return fmt.Errorf("window at %d has %d of %d echoes: %w", first, echoCount, count, err)
		}
		index := binary.LittleEndian.Uint64(buffer) - first
		if length != size || index >= uint64(count) || isEchoed[index] {
			return fmt.Errorf("window at %d: unexpected echo %d of %d bytes", first, first+index, length)
		}
		isEchoed[index] = true
	}
	return nil
}
