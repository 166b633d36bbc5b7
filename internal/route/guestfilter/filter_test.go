package guestfilter

import (
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

var nodeAddress = netip.MustParseAddr("192.0.2.10")

func newTestFilter() *Filter {
	f := &Filter{allowed: []netip.Prefix{netip.MustParsePrefix("169.254.7.7/32")}}
	f.nodes.Store(&map[[4]byte]time.Time{nodeAddress.As4(): {}})
	return f
}

// buildPacket sets each byte of the payload to fill, which thus is the TCP flags or the ICMP type.
func buildPacket(destination string, protocol, fill byte) []byte {
	packet := make([]byte, 40)
	packet[0], packet[9] = 0x45, protocol
	copy(packet[16:], netip.MustParseAddr(destination).AsSlice())
	for index := ipv4MinHeaderSize; index < len(packet); index++ {
		packet[index] = fill
	}
	return packet
}

func TestOnlyRepliesReachNodes(t *testing.T) {
	node := nodeAddress.String()
	fragment := buildPacket(node, unix.IPPROTO_TCP, tcpFlagACK)
	fragment[6] = 0x20
	for name, test := range map[string]struct {
		packet    []byte
		isAllowed bool
	}{
		"SYN to a client":   {buildPacket("192.0.2.11", unix.IPPROTO_TCP, tcpFlagSYN), true},
		"SYN to a node":     {buildPacket(node, unix.IPPROTO_TCP, tcpFlagSYN), false},
		"SYN with ECN":      {buildPacket(node, unix.IPPROTO_TCP, tcpFlagSYN|0xc0), false},
		"SYN-ACK to a node": {buildPacket(node, unix.IPPROTO_TCP, tcpFlagSYN|tcpFlagACK), true},
		"ACK to a node":     {buildPacket(node, unix.IPPROTO_TCP, tcpFlagACK), true},
		"fragment":          {fragment, false},
		"truncated segment": {buildPacket(node, unix.IPPROTO_TCP, tcpFlagACK)[:33], false},
		"UDP to a node":     {buildPacket(node, unix.IPPROTO_UDP, 0), false},
		"echo request":      {buildPacket(node, unix.IPPROTO_ICMP, 8), false},
		"echo reply":        {buildPacket(node, unix.IPPROTO_ICMP, icmpEchoReply), true},
		"ACK to link-local": {buildPacket("169.254.7.8", unix.IPPROTO_TCP, tcpFlagACK), false},
		"allowed prefix":    {buildPacket("169.254.7.7", unix.IPPROTO_UDP, 0), true},
		"loopback":          {buildPacket("127.0.0.1", unix.IPPROTO_UDP, 0), false},
		"broadcast":         {buildPacket("255.255.255.255", unix.IPPROTO_UDP, 0), false},
		"multicast":         {buildPacket("224.0.0.1", unix.IPPROTO_UDP, 0), false},
	} {
		if actual := newTestFilter().AllowsPacket(test.packet); actual != test.isAllowed {
			t.Errorf("%s: AllowsPacket is %t, expected %t", name, actual, test.isAllowed)
		}
	}
}

func TestAzurePlatformServesGuestsOnlyDNS(t *testing.T) {
	platform := azurePlatformAddress.String()
	query := buildPacket(platform, unix.IPPROTO_UDP, 0)
	query[ipv4MinHeaderSize+3] = DNSPort
	filter := newTestFilter()
	if filter.AllowsPacket(buildPacket(platform, unix.IPPROTO_TCP, tcpFlagSYN)) {
		t.Error("a guest may open a connection to the platform")
	}
	if !filter.AllowsPacket(query) || !filter.AllowsPacket(buildPacket(platform, unix.IPPROTO_TCP, tcpFlagSYN|tcpFlagACK)) {
		t.Error("a DNS query or the answer to a health probe is dropped")
	}
}

func TestResolversAreAllowedExactlyIfQueriesAre(t *testing.T) {
	filter := newTestFilter()
	for _, address := range []string{"192.0.2.11", nodeAddress.String(), azurePlatformAddress.String(), "169.254.7.7", "169.254.7.8", "127.0.0.53", "0.0.0.0", "224.0.0.251"} {
		query := buildPacket(address, unix.IPPROTO_UDP, 0)
		query[ipv4MinHeaderSize+3] = DNSPort
		if actual, expected := filter.AllowsResolver(netip.MustParseAddr(address)), filter.AllowsPacket(query); actual != expected {
			t.Errorf("AllowsResolver(%s) is %t, expected %t", address, actual, expected)
		}
	}
}

func FuzzNoUDPReachesNode(f *testing.F) {
	f.Add(buildPacket(nodeAddress.String(), unix.IPPROTO_UDP, 0))
	f.Add(buildPacket(nodeAddress.String(), unix.IPPROTO_TCP, tcpFlagACK))
	f.Fuzz(func(t *testing.T, packet []byte) {
		if newTestFilter().AllowsPacket(packet) && [4]byte(packet[16:]) == nodeAddress.As4() && packet[9] == unix.IPPROTO_UDP {
			t.Errorf("packet %x was allowed", packet)
		}
	})
}

func BenchmarkAllowsPacket(b *testing.B) {
	filter, packet := newTestFilter(), buildPacket("192.0.2.11", unix.IPPROTO_TCP, tcpFlagACK)
	for b.Loop() {
		filter.AllowsPacket(packet)
	}
}
