package directory

import (
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"evac/internal/cluster/catalog"
	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/cluster/ownership/vmrecord"
)

// newDirectory returns 6,000 VMs in groups of three, of which vm-0 is stopped.
func newDirectory() *Directory {
	var listings [catalog.ShardCount]catalog.Listing
	for index, address := 0, netip.MustParseAddr("10.9.0.16"); index < 6000; index, address = index+1, address.Next() {
		name := fmt.Sprint("VM-", index)
		listing := &listings[catalog.GetShard(name)]
		labels := map[string]string{"group": fmt.Sprint("g", index/3), "half": fmt.Sprint(index % 2)}
		listing.Digest, listing.VMs = 1, append(listing.VMs, catalog.ListedVM{Name: name, Address: address, Labels: labels, IsRunning: index > 0})
	}
	d := &Directory{}
	for shard, listing := range listings {
		storeCurrentListing(d, catalog.Shard(shard), listing)
	}
	return d
}

// storeCurrentListing stores a listing that stays current however long the test takes.
func storeCurrentListing(d *Directory, shard catalog.Shard, listing catalog.Listing) {
	d.storeListing(shard, listing)
	d.leaderTimes[shard].Store(new(time.Now().Add(time.Hour)))
}

func TestOutdatedListingsAnswerOnlyForTheVMsThatTheyHave(t *testing.T) {
	d := newDirectory()
	for shard := range d.leaderTimes {
		d.leaderTimes[shard].Store(new(time.Now().Add(-maxListingAge)))
	}
	for name, expected := range map[string]int{"vm-1.vm.": dns.RcodeSuccess, "later.vm.": dns.RcodeServerFailure, "g1.group.label.": dns.RcodeServerFailure} {
		var reply dns.Msg
		if d.answerQuestion(dns.Question{Name: name + Zone, Qtype: dns.TypeA}, &reply); reply.Rcode != expected || (len(reply.Answer) > 0) != (expected == dns.RcodeSuccess) {
			t.Errorf("%s: the reply is %v, expected code %d", name, &reply, expected)
		}
	}
}

// startServer returns an exchange function for a server on a loopback address of its own.
func startServer(t testing.TB, address string, server *Server) func(protocol, name string, recordType uint16) *dns.Msg {
	listener, err := net.Listen("tcp4", address+":0")
	if err != nil {
		t.Fatal(err)
	}
	listener.Close()
	local := netip.MustParseAddrPort(listener.Addr().String())
	go func() { _ = server.Serve(t.Context(), local) }() // The exchanges fail without it.
	return func(protocol, name string, recordType uint16) *dns.Msg {
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
			if reply, _, err := (&dns.Client{Net: protocol}).Exchange(new(dns.Msg).SetQuestion(name, recordType), local.String()); err == nil {
				return reply
			} else if time.Now().After(deadline) {
				t.Fatal(err)
			}
		}
	}
}

func TestServerAnswersNamesAndLabels(t *testing.T) {
	d := newDirectory()
	exchange := startServer(t, "127.53.0.1", &Server{Directory: d})
	for _, test := range []struct {
		protocol, name     string
		recordType         uint16
		rcode, answerCount int
	}{
		{"udp", "vm-0.VM." + Zone, dns.TypeA, dns.RcodeSuccess, 1},
		{"udp", "vm-0.vm." + Zone, dns.TypeAAAA, dns.RcodeSuccess, 0},
		{"udp", "g0.group.label." + Zone, dns.TypeA, dns.RcodeSuccess, 2},
		{"udp", "group.label." + Zone, dns.TypeA, dns.RcodeSuccess, 0},
		{"udp", "absent.vm." + Zone, dns.TypeA, dns.RcodeNameError, 0},
		{"udp", Zone, dns.TypeSOA, dns.RcodeSuccess, 1},
		{"udp", "example.org.", dns.TypeA, dns.RcodeRefused, 0},
		{"tcp", "1.half.label." + Zone, dns.TypeA, dns.RcodeSuccess, 3000},
	} {
		if reply := exchange(test.protocol, test.name, test.recordType); reply.Rcode != test.rcode || len(reply.Answer) != test.answerCount {
			t.Errorf("%v gives code %d and %d answers", test, reply.Rcode, len(reply.Answer))
		}
	}
	if reply := exchange("udp", "1.half.label."+Zone, dns.TypeA); !reply.Truncated || len(reply.Answer) == 0 {
		t.Errorf("a large group gives %v, expected a truncated answer", reply)
	}
	if addresses := d.FindAddresses([]vmrecord.Label{{Key: "group", Value: "g0"}, {Key: "half", Value: "1"}}); fmt.Sprint(addresses) != "[10.9.0.17]" {
		t.Errorf("two labels select %v, expected 10.9.0.17", addresses)
	}
	storeCurrentListing(d, 3, catalog.Listing{Digest: 1, IsPartial: true})
	if reply := exchange("udp", "absent.vm."+Zone, dns.TypeA); reply.Rcode != dns.RcodeServerFailure {
		t.Errorf("a partial listing gives %v, expected a failure", reply)
	}
	d.shards[3].Store(nil)
	if reply := exchange("udp", "absent.vm."+Zone, dns.TypeA); reply.Rcode != dns.RcodeServerFailure {
		t.Errorf("an incomplete directory gives %v, expected a failure", reply)
	}
}

// serveVMs starts a server for running VMs with the label city=value, at the addresses from 10.9.0.1 on.
func serveVMs(t *testing.T, value string, names ...string) func(protocol, name string, recordType uint16) *dns.Msg {
	d := &Directory{}
	for shard := range catalog.Shard(catalog.ShardCount) {
		listing := catalog.Listing{Digest: 1}
		for index, name := range names {
			if address := netip.AddrFrom4([4]byte{10, 9, 0, byte(index + 1)}); catalog.GetShard(name) == shard {
				listing.VMs = append(listing.VMs, catalog.ListedVM{Name: name, Address: address, Labels: map[string]string{"city": value}, IsRunning: true})
			}
		}
		storeCurrentListing(d, shard, listing)
	}
	return startServer(t, "127.53.0.5", &Server{Directory: d})
}

func TestNamesThatDifferInCaseLeadToOneVMEach(t *testing.T) {
	exchange := serveVMs(t, "bern", "eu.lobby", "eu.Lobby")
	for name, expected := range map[string]string{"eu.lobby.vm.": "10.9.0.1", "eu.Lobby.VM.": "10.9.0.2"} {
		answer := exchange("udp", name+Zone, dns.TypeA).Answer
		if len(answer) != 1 || answer[0].(*dns.A).A.String() != expected || answer[0].Header().Ttl != 0 {
			t.Errorf("%s gives %v, expected only %s with a TTL of 0", name, answer, expected)
		}
	}
	if reply := exchange("udp", "EU.LOBBY.vm."+Zone, dns.TypeA); reply.Rcode != dns.RcodeServerFailure || len(reply.Answer) > 0 {
		t.Errorf("an ambiguous name gives %v, expected a failure", reply)
	}
}

func TestLabelWithEscapedBytesResolves(t *testing.T) {
	if reply := serveVMs(t, "Zürich @1", "lobby")("udp", `z\195\188rich\ \@1.city.label.`+Zone, dns.TypeA); len(reply.Answer) != 1 {
		t.Errorf("the reply is %v, expected one address", reply)
	}
}

func FuzzDecodeLabels(f *testing.F) {
	f.Add([]byte("\x03a.\xff\x02vm\x00"))
	f.Fuzz(func(t *testing.T, packed []byte) {
		if name, _, err := dns.UnpackDomainName(packed, 0); err == nil && len(decodeLabels(name)) != dns.CountLabel(name) {
			t.Errorf("%q has the labels %q, expected %d", name, decodeLabels(name), dns.CountLabel(name))
		}
	})
}

func TestServerForwardsOnlyForGuests(t *testing.T) {
	connection, err := net.ListenPacket("udp4", "127.53.0.2:0")
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	upstream := &dns.Server{PacketConn: connection, Handler: dns.HandlerFunc(func(writer dns.ResponseWriter, query *dns.Msg) {
		_ = writer.WriteMsg(new(dns.Msg).SetRcode(query, dns.RcodeNameError))
	})}
	go func() { _ = upstream.ActivateAndServe() }()
	for network, expected := range map[string]int{"127.0.0.0/16": dns.RcodeNameError, "10.9.0.0/16": dns.RcodeRefused} {
		exchange := startServer(t, "127.53.0.3", &Server{
			Directory: &Directory{}, Upstream: netip.MustParseAddrPort(connection.LocalAddr().String()), Network: netip.MustParsePrefix(network),
		})
		if reply := exchange("udp", "example.org.", dns.TypeA); reply.Rcode != expected {
			t.Errorf("VM network %s gives %v, expected code %d", network, reply, expected)
		}
	}
}

func BenchmarkLookup(b *testing.B) {
	exchange := startServer(b, "127.53.0.4", &Server{Directory: newDirectory()})
	for b.Loop() {
		exchange("udp", "g7.group.label."+Zone, dns.TypeA)
	}
}

func TestPublishedPortsHaveServiceRecords(t *testing.T) {
	pools, _ := addresspool.SplitPrefix(netip.MustParsePrefix("10.9.0.64/26"), "a")
	pools[0].PublicAddress = netip.MustParseAddr("203.0.113.7")
	var listings [catalog.ShardCount]catalog.Listing
	for index, name := range []string{"lobby", "stopped", "db", "DB"} {
		listing := &listings[catalog.GetShard(name)]
		listing.VMs = append(listing.VMs, catalog.ListedVM{
			Name: name, Address: addresspool.AddOffset(pools[0].Prefix.Addr(), 1+index), Labels: map[string]string{"app": "game"},
			IsRunning: index == 0, Published: []vmrecord.PublishedPort{{Port: 443, Slot: 2}},
		})
	}
	d := &Directory{}
	for shard, listing := range listings {
		listing.Digest = 1
		storeCurrentListing(d, catalog.Shard(shard), listing)
	}
	d.SetPools(pools)
	const target = " 203-0-113-7.public." + Zone
	for _, test := range []struct {
		name       string
		recordType uint16
		expected   string
	}{
		{"_443._TCP.lobby.vm", dns.TypeSRV, "NOERROR 0 0 1026" + target},
		{"_443._tcp.stopped.vm", dns.TypeSRV, "NOERROR 0 0 2050" + target},
		{"_443._tcp.game.app.label", dns.TypeSRV, "NOERROR 0 0 1026" + target},
		{"_443._tcp.DB.vm", dns.TypeSRV, "NOERROR 0 0 4098" + target},
		{"_443._tcp.Db.vm", dns.TypeSRV, "SERVFAIL"},
		{"_443._udp.lobby.vm", dns.TypeSRV, "NXDOMAIN"},
		{"_443._tcp.lobby.vm", dns.TypeA, "NOERROR"},
		{"203-0-113-7.public", dns.TypeA, "NOERROR 203.0.113.7"},
		{"203-0-113-8.public", dns.TypeA, "NXDOMAIN"},
	} {
		reply := &dns.Msg{}
		d.answerQuestion(dns.Question{Name: test.name + "." + Zone, Qtype: test.recordType}, reply)
		answer := dns.RcodeToString[reply.Rcode]
		for _, record := range reply.Answer {
			answer += " " + strings.TrimPrefix(record.String(), record.Header().String())
		}
		if answer != test.expected {
			t.Errorf("%s has the answer %q, expected %q", test.name, answer, test.expected)
		}
	}
}
