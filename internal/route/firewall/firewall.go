// Package firewall applies the ingress rules of one VM to the IPv4 packets for its guest.
//
// TCP needs no state: only a segment that opens a connection must match a rule. So no move or restart can break a
// connection, and a changed rule affects only new ones. A UDP datagram must match a rule or answer one of
// the guest's; see FlowTable. ICMP passes, except for redirects. Other protocols are dropped.
//
// Flows survive moves and restarts of the agent. A UDP exchange that needed no flow under earlier rules gets one with the
// guest's next datagram. While the catalog is unavailable, rules use the last known labels, also after a migration.
//
// A VM has about 8,000 UDP flows, each until it has been idle for 5 minutes. A changed label takes effect within about 2 s.
package firewall

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	ipv4MinHeaderSize  = 20
	fragmentOffsetMask = 0x1fff
	udpHeaderSize      = 8
	tcpMinHeaderSize   = 20
	tcpFlagsOffset     = 13
	tcpFlagSYN         = 0x02
	tcpFlagACK         = 0x10
	icmpRedirect       = 5
)

// Firewall is safe for concurrent use. The zero value admits everything.
type Firewall struct {
	// Flows must be set before the first call of SetRules.
	Flows FlowTable
	rules atomic.Pointer[RuleSet]
}

// SetRules replaces the rules. Nil admits everything.
func (f *Firewall) SetRules(rules *RuleSet) { f.rules.Store(rules) }

// FilterInput returns the admitted packets. It does not change packets.
func (f *Firewall) FilterInput(packets [][]byte) [][]byte {
	rules := f.rules.Load()
	if rules == nil {
		return packets
	}
	now := getCurrentSecond()
	isRefused := func(packet []byte) bool { return !f.admitsPacket(rules, packet, now) }
	if !slices.ContainsFunc(packets, isRefused) {
		return packets
	}
	return slices.DeleteFunc(slices.Clone(packets), isRefused)
}

// RecordOutput notes the guest's UDP datagrams to which no rule would admit an answer.
func (f *Firewall) RecordOutput(packets [][]byte) {
	rules := f.rules.Load()
	if rules == nil {
		return
	}
	now := getCurrentSecond()
	for _, packet := range packets {
		if payload, offset, ok := parsePacket(packet); ok && packet[9] == unix.IPPROTO_UDP && offset == 0 && len(payload) >= udpHeaderSize {
			remote, localPort := binary.BigEndian.Uint32(packet[16:]), binary.BigEndian.Uint16(payload)
			if !rules.admitsSource(true, localPort, remote) {
				f.Flows.recordFlow(newFlow(remote, binary.BigEndian.Uint16(payload[2:]), localPort), now+flowLifetimeSeconds)
			}
		}
	}
}

// parsePacket returns the fragment offset in units of 8 bytes.
func parsePacket(packet []byte) (payload []byte, fragmentOffset uint16, ok bool) {
	if len(packet) < ipv4MinHeaderSize {
		return nil, 0, false
	}
	// The guest ignores the bytes after the total length, so they must not pass for a header.
	headerSize, totalSize := int(packet[0]&0x0f)*4, int(binary.BigEndian.Uint16(packet[2:]))
	if headerSize < ipv4MinHeaderSize || totalSize <= headerSize || totalSize > len(packet) {
		return nil, 0, false
	}
	return packet[headerSize:totalSize], binary.BigEndian.Uint16(packet[6:]) & fragmentOffsetMask, true
}

// admitsPacket passes later fragments, which are useless without the first, unless they could overwrite
// the TCP flags (RFC 1858, RFC 3128).
func (f *Firewall) admitsPacket(rules *RuleSet, packet []byte, now uint64) bool {
	payload, fragmentOffset, ok := parsePacket(packet)
	if !ok {
		return false
	}
	source := binary.BigEndian.Uint32(packet[12:])
	switch packet[9] {
	case unix.IPPROTO_TCP:
		if fragmentOffset > 0 {
			return fragmentOffset > 1
		}
		return len(payload) >= tcpMinHeaderSize &&
			(payload[tcpFlagsOffset]&(tcpFlagSYN|tcpFlagACK) != tcpFlagSYN || rules.admitsSource(false, binary.BigEndian.Uint16(payload[2:]), source))
	case unix.IPPROTO_UDP:
		if fragmentOffset > 0 || len(payload) < udpHeaderSize {
			return fragmentOffset > 0
		}
		localPort := binary.BigEndian.Uint16(payload[2:])
		return rules.admitsSource(true, localPort, source) || f.Flows.renewFlow(newFlow(source, binary.BigEndian.Uint16(payload), localPort), now)
	case unix.IPPROTO_ICMP:
		return fragmentOffset > 0 || payload[0] != icmpRedirect
	}
	return false
}
