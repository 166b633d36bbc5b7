package firewall

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"evac/internal/cluster/ownership/vmrecord"
)

var guest, labeledVM = netip.MustParseAddrPort("10.9.0.16:5000"), netip.MustParseAddr("10.9.0.17")

func findAddresses([]vmrecord.Label) []netip.Addr { return []netip.Addr{labeledVM} }

func newFirewall(t testing.TB, texts ...string) *Firewall {
	rules, err := vmrecord.ParseIngress(texts)
	if err != nil {
		t.Fatal(err)
	}
	f := &Firewall{Flows: make(FlowTable, FlowTableWordCount)}
	f.SetRules(CompileRules(rules, findAddresses))
	return f
}

func buildPacket(protocol byte, source, destination netip.AddrPort, tcpFlags byte) []byte {
	packet := slices.Concat([]byte{0x45, 0, 0, 40, 0, 0, 0, 0, 64, protocol, 0, 0}, source.Addr().AsSlice(), destination.Addr().AsSlice(), make([]byte, 20))
	binary.BigEndian.PutUint16(packet[20:], source.Port())
	binary.BigEndian.PutUint16(packet[22:], destination.Port())
	packet[20+tcpFlagsOffset] = tcpFlags
	return packet
}

func isAdmitted(f *Firewall, packet []byte) bool { return len(f.FilterInput([][]byte{packet})) == 1 }

func TestCompiledRulesEqualLinearSearch(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		ports, addresses := []uint16{1, 2, 80, 81, 82, 9000, 65534, 65535}, []netip.Addr{labeledVM, labeledVM.Next(), labeledVM.Prev(), netip.IPv4Unspecified(), netip.MustParseAddr("255.255.255.255")}
		texts := []string{vmrecord.IngressNone}
		for range random.IntN(1 << (seed % 9)) {
			first, prefix := random.IntN(len(ports)), netip.PrefixFrom(addresses[random.IntN(len(addresses))], 32-random.IntN(1+random.IntN(33)))
			source := []string{" from a=b", " from " + prefix.Masked().String(), " FROM 10.9.0.16, 10.9.0.18", ""}[random.IntN(3+random.IntN(8)/7)]
			texts = append(texts, fmt.Sprintf("%s/%d-%d%s", []string{"tcp", "UDP"}[random.IntN(2)], ports[first], ports[min(first+random.IntN(2), len(ports)-1)], source))
		}
		f := newFirewall(t, texts...)
		rules, _ := vmrecord.ParseIngress(texts)
		for index := range 2 * len(ports) * len(addresses) {
			protocol, port, source := []byte{unix.IPPROTO_TCP, unix.IPPROTO_UDP}[index%2], ports[index/2%len(ports)], addresses[index/2/len(ports)]
			expected := slices.ContainsFunc(rules, func(rule vmrecord.IngressRule) bool {
				hasSource := len(rule.Labels) > 0 && source == labeledVM || len(rule.Labels)+len(rule.Ranges) == 0 ||
					slices.ContainsFunc(rule.Ranges, func(prefix netip.Prefix) bool { return prefix.Contains(source) })
				return hasSource && rule.IsUDP == (protocol == unix.IPPROTO_UDP) && rule.FirstPort <= port && port <= rule.LastPort
			})
			if isAdmitted(f, buildPacket(protocol, netip.AddrPortFrom(source, 7), netip.AddrPortFrom(guest.Addr(), port), tcpFlagSYN)) != expected {
				t.Fatalf("seed %d: protocol %d from %s to port %d: expected admission %t by %q", seed, protocol, source, port, expected, texts)
			}
		}
	}
}

func TestOnlyAnswersPassWithoutRule(t *testing.T) {
	f, moved, remote := newFirewall(t, vmrecord.IngressNone), newFirewall(t, vmrecord.IngressNone), netip.MustParseAddrPort("192.0.2.1:53")
	f.RecordOutput([][]byte{buildPacket(unix.IPPROTO_UDP, guest, remote, 0)})
	moved.Flows.ImportFlows(f.Flows.ExportFlows())
	changeByte := func(index int, value byte) []byte {
		packet := buildPacket(unix.IPPROTO_TCP, remote, guest, tcpFlagACK)
		packet[index] = value
		return packet
	}
	answer := buildPacket(unix.IPPROTO_UDP, remote, guest, 0)
	for name, test := range map[string]struct {
		packet   []byte
		expected bool
	}{
		"UDP answer":              {answer, true},
		"UDP from another port":   {buildPacket(unix.IPPROTO_UDP, netip.AddrPortFrom(remote.Addr(), 54), guest, 0), false},
		"SYN-ACK":                 {changeByte(33, tcpFlagSYN|tcpFlagACK), true},
		"SYN-FIN":                 {changeByte(33, tcpFlagSYN|1), false},
		"flags after the length":  {changeByte(3, 28), false},
		"fragment over the flags": {changeByte(7, 1), false},
		"later fragment":          {changeByte(7, 100), true},
		"ICMP":                    {changeByte(9, unix.IPPROTO_ICMP), true},
		"SCTP":                    {changeByte(9, unix.IPPROTO_SCTP), false},
	} {
		if isAdmitted(f, test.packet) != test.expected || isAdmitted(moved, test.packet) != test.expected {
			t.Errorf("%s: expected admission %t", name, test.expected)
		}
	}
	if f.admitsPacket(f.rules.Load(), answer, getCurrentSecond()+flowLifetimeSeconds) {
		t.Error("an expired flow admits its answer")
	}
}

func FuzzFilter(f *testing.F) {
	f.Add("tcp/80-90 from 10.0.0.0/8,192.0.2.1", buildPacket(unix.IPPROTO_TCP, guest, guest, tcpFlagSYN))
	f.Add("udp/5000 from a=b, c=", buildPacket(unix.IPPROTO_UDP, guest, guest, 0))
	f.Fuzz(func(t *testing.T, text string, packet []byte) {
		if _, err := vmrecord.ParseIngress([]string{text}); err != nil {
			return
		}
		with, without := newFirewall(t, text), newFirewall(t, vmrecord.IngressNone)
		if with.RecordOutput([][]byte{packet}); isAdmitted(without, packet) && !isAdmitted(with, packet) {
			t.Fatalf("rule %q refuses a packet that needs none", text)
		}
	})
}

func BenchmarkHundredRules(b *testing.B) {
	var texts []string
	for index := range 100 {
		texts = append(texts, fmt.Sprintf("udp/%d-6000 from 10.%d.0.0/24", 4000+index, index))
	}
	f, remote := newFirewall(b, texts...), netip.MustParseAddrPort("10.99.0.1:7")
	for name, protocol := range map[string]byte{"tcp": unix.IPPROTO_TCP, "udp": unix.IPPROTO_UDP} {
		input, output := [][]byte{buildPacket(protocol, remote, guest, tcpFlagACK)}, [][]byte{buildPacket(protocol, guest, remote, tcpFlagACK)}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if f.RecordOutput(output); len(f.FilterInput(input)) != 1 {
					b.Fatal("the packet was refused")
				}
			}
		})
	}
}
