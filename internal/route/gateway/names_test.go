package gateway

import (
	"net"
	"testing"

	"github.com/miekg/dns"
	"github.com/vishvananda/netlink"

	"evac/internal/route/directory"
)

func TestDNSReturnsAfterPortConflictAndLossOfAddress(t *testing.T) {
	c := startCluster(t)
	waitUntilAnswered := func(description string) {
		c.waitUntil(description, func() bool {
			_, err := dns.Exchange(new(dns.Msg).SetQuestion(directory.Zone, dns.TypeSOA), "10.200.0.2:53")
			return err == nil
		})
	}
	conflicting, err := net.ListenPacket("udp4", ":53")
	c.requireSuccess(err)
	c.startGateway(0)
	startEchoGuest(c.agents[0].openPort(1, 1))
	c.createAddress(1)
	c.requireSuccess(exchangePackets(c.dialGuest(1), 0, 1, maxUDPPayloadSize, testTimeout))
	c.requireSuccess(conflicting.Close())
	waitUntilAnswered("DNS answers after the port has become free")

	link, err := netlink.LinkByName("evac0")
	c.requireSuccess(err)
	// The deletion of the last address would also delete the route, and so cause a repair by itself.
	c.requireSuccess(netlink.AddrAdd(link, &netlink.Addr{IPNet: netlink.NewIPNet(net.IPv4(192, 0, 2, 77))}))
	c.requireSuccess(netlink.AddrDel(link, &netlink.Addr{IPNet: netlink.NewIPNet(net.IPv4(10, 200, 0, 2))}))
	waitUntilAnswered("DNS answers after the deletion of its address")
}
