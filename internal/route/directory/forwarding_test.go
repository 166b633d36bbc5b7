package directory

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"evac/internal/cluster/catalog"
)

var testNetwork = netip.MustParsePrefix("10.9.0.0/16")

func TestGuestGetsOneServerUnlessItsResolverIsAVM(t *testing.T) {
	for servers, expected := range map[string]string{
		"":                      "10.9.0.2",
		"192.0.2.53 192.0.2.54": "10.9.0.2",
		"10.9.0.2 192.0.2.53":   "10.9.0.2",
		"10.9.0.53 192.0.2.53":  "10.9.0.2 10.9.0.53 192.0.2.53",
	} {
		if actual := ListAnnouncedServers(testNetwork, strings.Fields(servers)); !slices.Equal(actual, strings.Fields(expected)) {
			t.Errorf("dns_servers %q are announced as %q, expected %q", servers, actual, expected)
		}
	}
}

func TestResolversAreThoseThatTheGuestMayQuery(t *testing.T) {
	const guest, openVM, restrictedVM, node, upstream = "10.9.0.16", "10.9.0.53", "10.9.0.54", "192.0.2.10", "udp/192.0.2.1:5353"
	for name, test := range map[string]struct {
		client            string
		servers, expected []string
	}{
		"no servers":            {guest, nil, []string{upstream}},
		"order of preference":   {guest, []string{"192.0.2.54", "192.0.2.53"}, []string{"udp/192.0.2.54:53", "udp/192.0.2.53:53", upstream}},
		"denied destination":    {guest, []string{node, "192.0.2.53"}, []string{"udp/192.0.2.53:53", upstream}},
		"VM":                    {guest, []string{openVM}, []string{"tcp/10.9.0.53:53", upstream}},
		"VM with ingress rules": {guest, []string{"192.0.2.53", restrictedVM, "192.0.2.54"}, []string{"udp/192.0.2.53:53"}},
		"loops and absent VM":   {guest, []string{guest, "10.9.0.2", "10.9.0.99"}, []string{upstream}},
		"another guest":         {openVM, []string{"192.0.2.53"}, []string{upstream}},
		"client outside":        {"192.0.2.77", []string{"192.0.2.53"}, nil},
	} {
		server := &Server{
			Directory: &Directory{}, Network: testNetwork, Upstream: netip.MustParseAddrPort("192.0.2.1:5353"),
			AllowsResolver: func(address netip.Addr) bool { return address.String() != node },
		}
		server.Directory.storeListing(0, catalog.Listing{Digest: 1, VMs: []catalog.ListedVM{
			{Name: "guest", Address: netip.MustParseAddr(guest), DNSServers: test.servers},
			{Name: "open", Address: netip.MustParseAddr(openVM)},
			{Name: "restricted", Address: netip.MustParseAddr(restrictedVM), HasIngressRules: true},
		}})
		var actual []string
		for _, found := range server.listResolvers(netip.MustParseAddr(test.client), "udp") {
			actual = append(actual, fmt.Sprintf("%s/%s", found.protocol, found.address))
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the resolvers are %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestUpstreamThatIsAVMIsTreatedLikeADNSServer(t *testing.T) {
	guest, openVM, restrictedVM := netip.MustParseAddr("10.9.0.16"), netip.MustParseAddr("10.9.0.53"), netip.MustParseAddr("10.9.0.54")
	for upstream, expected := range map[netip.Addr][]resolver{openVM: {{netip.AddrPortFrom(openVM, 5353), "tcp"}}, restrictedVM: nil, guest: nil} {
		server := &Server{Directory: &Directory{}, Network: testNetwork, Upstream: netip.AddrPortFrom(upstream, 5353)}
		server.Directory.storeListing(0, catalog.Listing{Digest: 1, VMs: []catalog.ListedVM{
			{Name: "guest", Address: guest}, {Name: "open", Address: openVM}, {Name: "restricted", Address: restrictedVM, HasIngressRules: true},
		}})
		if actual := server.listResolvers(guest, "udp"); !slices.Equal(actual, expected) {
			t.Errorf("the resolvers with the upstream %s are %v, expected %v", upstream, actual, expected)
		}
	}
}

// noReply is the rcode of a resolver that is silent.
const noReply = -1

// startResolver returns a resolver on loopback that answers every query with rcode.
func startResolver(t *testing.T, rcode int) resolver {
	connection, err := net.ListenPacket("udp4", "127.53.0.2:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close() })
	if rcode != noReply {
		server := &dns.Server{PacketConn: connection, Handler: dns.HandlerFunc(func(writer dns.ResponseWriter, query *dns.Msg) {
			_ = writer.WriteMsg(new(dns.Msg).SetRcode(query, rcode))
		})}
		go func() { _ = server.ActivateAndServe() }() // It ends with the connection.
	}
	return resolver{netip.MustParseAddrPort(connection.LocalAddr().String()), "udp"}
}

func TestForwardingSkipsResolversThatFail(t *testing.T) {
	for _, test := range []struct {
		rcodes   []int
		expected int
	}{
		{[]int{dns.RcodeNameError, noReply}, dns.RcodeNameError},
		{[]int{dns.RcodeRefused, dns.RcodeServerFailure, dns.RcodeSuccess}, dns.RcodeSuccess},
		{[]int{noReply, dns.RcodeSuccess}, dns.RcodeSuccess},
		{[]int{dns.RcodeRefused}, dns.RcodeRefused},
		{[]int{noReply}, dns.RcodeServerFailure},
	} {
		t.Run(fmt.Sprint(test.rcodes), func(t *testing.T) {
			t.Parallel()
			var resolvers []resolver
			for _, rcode := range test.rcodes {
				resolvers = append(resolvers, startResolver(t, rcode))
			}
			query := new(dns.Msg).SetQuestion("example.org.", dns.TypeA)
			if reply := new(Server).forwardQuery(testNetwork.Addr(), query, resolvers); reply.Rcode != test.expected || reply.Id != query.Id {
				t.Errorf("the reply is %v, expected code %d and ID %d", reply, test.expected, query.Id)
			}
		})
	}
}

func TestOneGuestCannotUseAllForwards(t *testing.T) {
	var limiter clientLimiter
	client := testNetwork.Addr()
	totalCount := 0
	for guestIndex := 0; totalCount < maxSlotCount; guestIndex++ {
		client = client.Next()
		count := 0
		for limiter.tryAcquire(client) {
			count++
		}
		if totalCount += count; count == 0 || count > 128 || totalCount >= maxSlotCount && guestIndex < 16 {
			t.Fatalf("guest %d with silent resolvers has %d of %d queries in progress", guestIndex, count, totalCount)
		}
	}
	if limiter.tryAcquire(client.Next()) {
		t.Errorf("over %d queries are in progress", maxSlotCount)
	}
	if limiter.release(client); !limiter.tryAcquire(client.Next()) {
		t.Error("a completed query still counts")
	}
}
