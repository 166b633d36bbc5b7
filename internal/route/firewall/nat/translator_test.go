package nat

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/vm/guest/tcp"
)

// isUDP stands for the TCP flags of a UDP datagram.
const isUDP = 0xff

var (
	guestAddress, publicAddress = netip.MustParseAddr("10.200.0.69"), netip.MustParseAddr("203.0.113.7")
	player                      = netip.MustParseAddrPort("198.51.100.2:4000")
	sharedBlock                 = addresspool.PortBlock{PublicAddress: publicAddress, GatewayAddress: publicAddress, FirstPort: 5120, LastPort: 6143}
)

func getGuest(port uint16) netip.AddrPort  { return netip.AddrPortFrom(guestAddress, port) }
func getPublic(port uint16) netip.AddrPort { return netip.AddrPortFrom(publicAddress, port) }

func newTranslator(block addresspool.PortBlock, hasOutbound bool) *Translator {
	t := &Translator{}
	t.SetConfig(Config{
		GuestAddress: guestAddress, Block: block, HasOutbound: hasOutbound, PrivateNetworks: addresspool.DefaultPrivateNetworks,
		Published: []vmrecord.PublishedPort{{Port: 443}, {IsUDP: true, Port: 7777, Slot: 1}},
	})
	return t
}

func buildIPv4(source, destination netip.Addr, protocol byte, payload []byte) []byte {
	packet := slices.Concat([]byte{0x45, 0, 0, 0, 0, 0, 0, 0, 64, protocol, 0, 0}, source.AsSlice(), destination.AsSlice(), payload)
	binary.BigEndian.PutUint16(packet[2:], uint16(len(packet)))
	binary.BigEndian.PutUint16(packet[10:], tcp.ComputeChecksum(packet[:20], 0))
	return packet
}

// buildPacket computes its checksums from scratch, and so is the reference for the incremental ones.
func buildPacket(source, destination netip.AddrPort, tcpFlags byte) []byte {
	segment, protocol, checksumOffset := append(make([]byte, 20), "odd"...), byte(unix.IPPROTO_TCP), tcpChecksumOffset
	binary.BigEndian.PutUint16(segment, source.Port())
	binary.BigEndian.PutUint16(segment[2:], destination.Port())
	if segment[tcpFlagsOffset] = tcpFlags; tcpFlags == isUDP {
		protocol, checksumOffset = unix.IPPROTO_UDP, udpChecksumOffset
	}
	checksum := tcp.ComputeChecksum(slices.Concat(source.Addr().AsSlice(), destination.Addr().AsSlice(), []byte{0, protocol, 0, byte(len(segment))}, segment), 0)
	if checksum == 0 && tcpFlags == isUDP {
		checksum = 0xffff
	}
	binary.BigEndian.PutUint16(segment[checksumOffset:], checksum)
	return buildIPv4(source.Addr(), destination.Addr(), protocol, segment)
}

func buildError(source, destination netip.Addr, code byte, quoted []byte) []byte {
	message := append([]byte{icmpUnreachable, code, 0, 0, 0, 0, 0, 0}, quoted...)
	binary.BigEndian.PutUint16(message[2:], tcp.ComputeChecksum(message, 0))
	return buildIPv4(source, destination, unix.IPPROTO_ICMP, message)
}

func setFragment(packet []byte, flagsAndOffset uint16) []byte {
	binary.BigEndian.PutUint32(packet[6:], uint32(flagsAndOffset)<<16|uint32(binary.BigEndian.Uint16(packet[8:])))
	clear(packet[10:12])
	binary.BigEndian.PutUint16(packet[10:], tcp.ComputeChecksum(packet[:20], 0))
	return packet
}

func translateInput(t *Translator, packet []byte) []byte {
	return slices.Concat(t.TranslateInput([][]byte{packet})...)
}

// sendFrom returns the public port of a packet to remote, or zero.
func sendFrom(t *Translator, guestPort uint16, remote netip.AddrPort, tcpFlags byte) uint16 {
	for _, packet := range t.TranslateOutput([][]byte{buildPacket(getGuest(guestPort), remote, tcpFlags)}).Public {
		return binary.BigEndian.Uint16(packet[20:])
	}
	return 0
}

func TestPacketsOfPublishedPortsAreTranslatedAndOthersAreNot(t *testing.T) {
	router, private := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddrPort("10.1.2.3:4000")
	wholeBlock := addresspool.PortBlock{PublicAddress: publicAddress, GatewayAddress: publicAddress, LastPort: 65535}
	for name, test := range map[string]struct {
		block           addresspool.PortBlock
		input, expected []byte
	}{
		"TCP":                {sharedBlock, buildPacket(player, getPublic(5120), tcpFlagSYN), buildPacket(player, getGuest(443), tcpFlagSYN)},
		"UDP":                {sharedBlock, buildPacket(player, getPublic(5121), isUDP), buildPacket(player, getGuest(7777), isUDP)},
		"the other protocol": {sharedBlock, buildPacket(player, getPublic(5120), isUDP), nil},
		"a free slot":        {sharedBlock, buildPacket(player, getPublic(5122), tcpFlagSYN), nil},
		"the guest's port":   {sharedBlock, buildPacket(player, getPublic(443), tcpFlagSYN), nil},
		"an unknown pool":    {addresspool.PortBlock{}, buildPacket(player, getPublic(5120), tcpFlagSYN), nil},
		"a private packet":   {sharedBlock, buildPacket(private, getGuest(22), tcpFlagSYN), buildPacket(private, getGuest(22), tcpFlagSYN)},
		"a first fragment":   {sharedBlock, setFragment(buildPacket(player, getPublic(5121), isUDP), moreFragmentsFlag), nil},
		"a router's error": {sharedBlock, buildError(router, publicAddress, 4, buildPacket(getPublic(5120), player, tcpFlagACK)),
			buildError(router, guestAddress, 4, buildPacket(getGuest(443), player, tcpFlagACK))},
		"a short quotation": {sharedBlock, buildError(router, publicAddress, 4, buildPacket(getPublic(5120), player, tcpFlagACK)[:28]),
			buildError(router, guestAddress, 4, buildPacket(getGuest(443), player, tcpFlagACK)[:28])},
		"a whole address": {wholeBlock, buildPacket(player, getPublic(443), tcpFlagSYN), buildPacket(player, getGuest(443), tcpFlagSYN)},
		"its later fragment": {wholeBlock, setFragment(buildIPv4(player.Addr(), publicAddress, unix.IPPROTO_UDP, []byte("rest")), 100),
			setFragment(buildIPv4(player.Addr(), guestAddress, unix.IPPROTO_UDP, []byte("rest")), 100)},
	} {
		if translated := translateInput(newTranslator(test.block, false), test.input); !bytes.Equal(translated, test.expected) {
			t.Errorf("%s: the input becomes %x, expected %x", name, translated, test.expected)
		}
	}
	for name, test := range map[string]struct{ output, expectedPublic []byte }{
		"a reply":               {buildPacket(getGuest(443), player, tcpFlagACK), buildPacket(getPublic(5120), player, tcpFlagACK)},
		"to a private client":   {buildPacket(getGuest(443), private, tcpFlagACK), nil},
		"to a link-local one":   {buildPacket(getGuest(443), netip.MustParseAddrPort("169.254.1.1:1"), tcpFlagACK), nil},
		"from another port":     {buildPacket(getGuest(444), player, tcpFlagSYN), nil},
		"with a forged address": {buildPacket(getPublic(443), player, tcpFlagSYN), nil},
		"a closed port's error": {buildError(guestAddress, player.Addr(), 3, buildPacket(player, getGuest(7777), isUDP)),
			buildError(publicAddress, player.Addr(), 3, buildPacket(player, getPublic(5121), isUDP))},
	} {
		original := slices.Clone(test.output)
		output := newTranslator(sharedBlock, false).TranslateOutput([][]byte{test.output})
		if !bytes.Equal(slices.Concat(output.Public...), test.expectedPublic) || bytes.Equal(slices.Concat(output.Private...), original) != (test.expectedPublic == nil) {
			t.Errorf("%s: the output becomes %x, expected the public packet %x", name, output, test.expectedPublic)
		}
	}
}

func TestExhaustedPortsRefuseNewFlowsAndEvictNoLiveOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		translator, getRemote := newTranslator(sharedBlock, true), func(index int) netip.AddrPort { return netip.AddrPortFrom(player.Addr(), uint16(1+index)) }
		const portCount = 960
		for index := range MaxFlowCount {
			if index == portCount {
				refused := buildPacket(getGuest(9), getRemote(0), tcpFlagSYN)
				expected := buildError(player.Addr(), guestAddress, icmpCodeProhibited, refused[:28])
				if output := translator.TranslateOutput([][]byte{refused}); len(output.Public) > 0 || !bytes.Equal(slices.Concat(output.Refusals...), expected) {
					t.Fatalf("flow %d to one port gives %x, expected the refusal %x", index+1, output, expected)
				}
			}
			if port := sendFrom(translator, uint16(30000+index), getRemote(index/portCount), tcpFlagACK); port < 5184 || port > 6143 {
				t.Fatalf("flow %d has the public port %d", index, port)
			}
		}
		time.Sleep(time.Hour)
		if port := sendFrom(translator, 9, getRemote(100), tcpFlagSYN); port != 0 {
			t.Fatalf("a full table has given out port %d", port)
		}
		closedPort := sendFrom(translator, 30005, getRemote(0), tcpFlagFIN|tcpFlagACK)
		translateInput(translator, buildPacket(getRemote(0), getPublic(closedPort), tcpFlagFIN|tcpFlagACK))
		if port := sendFrom(translator, 9, getRemote(0), tcpFlagSYN); port != closedPort {
			t.Errorf("a new flow has port %d, expected %d of the closed one", port, closedPort)
		}
		time.Sleep(establishedLifetime * time.Second)
		if sendFrom(translator, 9, getRemote(100), isUDP) == 0 {
			t.Error("expired flows still fill the table")
		}
	})
}

func TestFlowsKeepTheirPortsThroughMovesAndAgentRestarts(t *testing.T) {
	const seed = 1
	type modelKey struct {
		guestPort uint16
		remote    netip.AddrPort
		tcpFlags  byte
	}
	random, model := rand.New(rand.NewPCG(seed, 0)), map[modelKey]uint16{}
	translator, words := newTranslator(sharedBlock, true), make([]uint64, WordCount)
	translator.SetMemory(words)
	for step := range 20000 {
		if step%1000 == 999 {
			next, exported := newTranslator(sharedBlock, true), []uint64(nil)
			if random.IntN(2) == 0 {
				words, exported = make([]uint64, WordCount), translator.ExportFlows()
			}
			next.SetMemory(words)
			next.ImportFlows(exported)
			translator = next
		}
		// The guest's ports collide in their first choices.
		key := modelKey{uint16(30000 + 320*random.IntN(100)), netip.AddrPortFrom(player.Addr(), uint16(1+random.IntN(8))), []byte{tcpFlagACK, isUDP}[random.IntN(2)]}
		port := sendFrom(translator, key.guestPort, key.remote, key.tcpFlags)
		if expected, exists := model[key]; port == 0 || exists && port != expected {
			t.Fatalf("seed %d, step %d: flow %v has port %d, expected %d", seed, step, key, port, expected)
		}
		model[key] = port
		if reply := translateInput(translator, buildPacket(key.remote, getPublic(port), key.tcpFlags)); !bytes.Equal(reply, buildPacket(key.remote, getGuest(key.guestPort), key.tcpFlags)) {
			t.Fatalf("seed %d, step %d: the reply of flow %v becomes %x", seed, step, key, reply)
		}
		if other := translateInput(translator, buildPacket(player, getPublic(port), key.tcpFlags)); other != nil {
			t.Fatalf("seed %d, step %d: another peer reaches port %d", seed, step, port)
		}
	}
}

func FuzzTranslator(f *testing.F) {
	f.Add(buildPacket(getGuest(1), player, isUDP))
	f.Add(buildError(player.Addr(), publicAddress, 3, buildPacket(getPublic(5121), player, isUDP)))
	f.Fuzz(func(t *testing.T, packet []byte) {
		translator := newTranslator(sharedBlock, true)
		translateInput(translator, slices.Clone(packet))
		for _, translated := range translator.TranslateOutput([][]byte{packet}).Public {
			if parsed, ok := ParsePacket(translated, Source); !ok || !parsed.BelongsTo(sharedBlock) {
				t.Errorf("the output %x is outside the VM's block", translated)
			}
		}
	})
}
