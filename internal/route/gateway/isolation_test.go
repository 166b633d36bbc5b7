package gateway

import (
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"evac/internal/route/directory"
)

// buildUDPPacket returns a packet that the kernel accepts. Its UDP checksum is absent.
func buildUDPPacket(source netip.Addr, destination netip.AddrPort) []byte {
	packet := buildPacket(source, destination.Addr(), 0)
	packet[3], packet[8], packet[9], packet[21], packet[25] = byte(len(packet)), 64, unix.IPPROTO_UDP, 7, 8
	binary.BigEndian.PutUint16(packet[22:], destination.Port())
	sum := 0
	for offset := 0; offset < 20; offset += 2 {
		sum += int(binary.BigEndian.Uint16(packet[offset:]))
	}
	binary.BigEndian.PutUint16(packet[10:], ^uint16(sum%0xffff))
	return packet
}

// The servers are stand-ins on addresses that exist only in the test's network namespace.
func TestGuestReachesNoNodeAndNoLinkLocalAddress(t *testing.T) {
	c := startCluster(t)
	addresses := map[string]netip.Addr{
		"link-local": netip.MustParseAddr("169.254.77.7"), "agent": netip.MustParseAddr("10.97.0.1"), "other": netip.MustParseAddr("10.97.0.2"),
		"gateway's interface": clientAddress,
	}
	loopback, err := netlink.LinkByName("lo")
	c.requireSuccess(err)
	servers := map[string]*net.UDPConn{}
	for name, address := range addresses {
		// A local route makes an address usable without adding it to an interface of the gateway.
		if route := (&netlink.Route{LinkIndex: loopback.Attrs().Index, Dst: netlink.NewIPNet(address.AsSlice()), Table: unix.RT_TABLE_LOCAL, Type: unix.RTN_LOCAL, Scope: unix.RT_SCOPE_HOST}); address != clientAddress {
			c.requireSuccess(netlink.RouteAdd(route))
			t.Cleanup(func() { c.requireSuccess(netlink.RouteDel(route)) })
		}
		servers[name], err = net.ListenUDP("udp", &net.UDPAddr{IP: address.AsSlice()})
		c.requireSuccess(err)
		defer servers[name].Close()
	}
	c.agents = append(c.agents, c.startAgent(netip.AddrPortFrom(addresses["agent"], 7400)))
	c.waitUntilMemberCount(4)
	c.createAddress(1)
	port := c.agents[0].openPort(1, 1)

	for _, allowed := range [][]netip.Prefix{nil, {netip.MustParsePrefix("0.0.0.0/0")}} {
		ctx, cancel := context.WithCancel(t.Context())
		config := buildGatewayConfig(0, c.authority)
		config.GuestAllowed = allowed
		var gateway sync.WaitGroup
		gateway.Go(func() {
			if err := Run(ctx, config); err != nil {
				t.Error(err)
			}
		})
		c.waitUntilGatewayIsKnown(0)
		for _, server := range servers {
			port.SendPackets([][]byte{buildUDPPacket(getVMAddress(1), server.LocalAddr().(*net.UDPAddr).AddrPort())})
		}
		c.waitUntilStats("every packet is judged", 0, func(stats Stats) bool { return int(stats.InvalidPackets+stats.ForwardedPackets) >= len(servers) })
		for name, server := range servers {
			isExpected, timeout := name == "other" || allowed != nil, 100*time.Millisecond
			if isExpected {
				timeout = testTimeout
			}
			c.requireSuccess(server.SetReadDeadline(time.Now().Add(timeout)))
			if _, err := server.Read(make([]byte, 16)); (err == nil) != isExpected {
				t.Errorf("with GuestAllowed %v, the %s server's read has error %v, expected a packet: %t", allowed, name, err, isExpected)
			}
		}
		cancel()
		gateway.Wait()
		c.waitUntilMemberCount(4)
	}
}

func TestGuestReachesOnlyDNSOnItsAddressAndClientCannotPassForVM(t *testing.T) {
	c := startCluster(t)
	c.startGateway(0)
	c.createAddress(1)
	port, received := c.agents[0].openPort(1, 1), make(chan []byte, 64)
	port.Deliver(func(packets [][]byte) {
		for _, packet := range packets {
			received <- bytes.Clone(packet)
		}
	})
	dnsAddress := directory.GetServerAddress(c.authority.GetSettings().VMNetwork)
	c.waitUntil("a client gets an answer by TCP", func() bool {
		_, _, err := (&dns.Client{Net: "tcp"}).Exchange(new(dns.Msg).SetQuestion(directory.Zone, dns.TypeSOA), dnsAddress.String()+":53")
		return err == nil
	})
	port.SendPackets([][]byte{buildUDPPacket(getVMAddress(1), netip.AddrPortFrom(dnsAddress, 54))})
	c.waitUntilStats("the packet for another port is dropped", 0, func(stats Stats) bool { return stats.InvalidPackets == 1 })

	raw, err := unix.Socket(unix.AF_INET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.IPPROTO_RAW)
	c.requireSuccess(err)
	defer unix.Close(raw)
	for _, source := range []netip.Addr{getVMAddress(2), clientAddress} {
		c.requireSuccess(unix.Sendto(raw, buildUDPPacket(source, netip.AddrPortFrom(getVMAddress(1), 7)), 0, &unix.SockaddrInet4{Addr: getVMAddress(1).As4()}))
		time.Sleep(100 * time.Millisecond) // The two packets can take different queues.
	}
	c.waitUntil("a packet arrives", func() bool { return len(received) > 0 })
	if source := netip.AddrFrom4([4]byte((<-received)[12:])); source != clientAddress {
		t.Fatalf("the guest has received a packet from %s, expected only one from %s", source, clientAddress)
	}
}
