package nat

import (
	"encoding/binary"
	"net/netip"
	"sync/atomic"
)

const (
	// MaxFlowCount is the number of outbound flows of one VM.
	MaxFlowCount = 8192
	// WordCount is the size of the memory of a table.
	WordCount = 2 * MaxFlowCount

	// The lifetimes, in seconds, follow the last packet. They are those of RFC 4787 and RFC 5382.
	udpLifetime         = 5 * 60
	transitoryLifetime  = 4 * 60
	establishedLifetime = 124 * 60
	// A flow that has never been answered gives up its port or slot after unansweredTimeout seconds without a packet.
	unansweredTimeout = 5
	// One that only one end has closed does so after halfClosedTimeout seconds, for which Linux keeps an orphan in FIN-WAIT-2.
	halfClosedTimeout = 60

	tcpFlagFIN, tcpFlagSYN, tcpFlagRST, tcpFlagACK = 0x01, 0x02, 0x04, 0x10
)

type flowFlags uint8

// The values are part of the table's format.
const (
	flagUDP flowFlags = 1 << iota
	// flagEstablished follows the guest's first ACK, or the first datagram from the remote end.
	flagEstablished
	flagGuestClosed
	flagRemoteClosed
	// flagReset lasts until both ends have shown with a later packet that the RST was ignored (RFC 7857, section 2). One is no
	// proof, because it may have crossed the RST.
	flagReset
	flagGuestContinued
	flagRemoteContinued

	flagsClosed    = flagGuestClosed | flagRemoteClosed
	flagsContinued = flagGuestContinued | flagRemoteContinued
)

// flowKey is a remote address and port with either the guest's or the public port.
type flowKey struct {
	remoteAddress         uint32
	remotePort, localPort uint16
	isUDP                 bool
}

func newFlowKey(remote netip.AddrPort, localPort uint16, isUDP bool) flowKey {
	octets := remote.Addr().As4()
	return flowKey{binary.BigEndian.Uint32(octets[:]), remote.Port(), localPort, isUDP}
}

func (k flowKey) withLocalPort(port uint16) flowKey {
	k.localPort = port
	return k
}

// flow is stored in two words. The second is zero in a free slot, and is written last.
//
//	remote address (32) | remote port (16) | guest's port (16)
//	expiry in Unix seconds (40) | flags (8) | public port (16)
type flow struct {
	// key has the guest's port.
	key        flowKey
	publicPort uint16
	flags      flowFlags
	expiry     int64
}

func (f flow) encodeWords() (first, second uint64) {
	if f.key.isUDP {
		f.flags |= flagUDP
	}
	return uint64(f.key.remoteAddress)<<32 | uint64(f.key.remotePort)<<16 | uint64(f.key.localPort), uint64(f.expiry)<<24 | uint64(f.flags)<<16 | uint64(f.publicPort)
}

func decodeFlow(first, second uint64) flow {
	flags := flowFlags(second >> 16)
	return flow{flowKey{uint32(first >> 32), uint16(first >> 16), uint16(first), flags&flagUDP != 0}, uint16(second), flags &^ flagUDP, int64(second >> 24)}
}

func (f flow) isClosed() bool { return f.flags&flagReset != 0 || f.flags&flagsClosed == flagsClosed }

func (f flow) getLifetime() int64 {
	switch {
	case f.key.isUDP:
		return udpLifetime
	case f.flags&flagEstablished != 0 && !f.isClosed():
		return establishedLifetime
	}
	return transitoryLifetime
}

// isLive is false for a flow whose port and slot a new one may take.
func (f flow) isLive(now int64) bool {
	idleSeconds := now - (f.expiry - f.getLifetime())
	switch {
	case f.expiry <= now || f.isClosed():
		return false
	case f.flags&flagEstablished == 0:
		return idleSeconds < unansweredTimeout
	default:
		return f.flags&flagsClosed == 0 || idleSeconds < halfClosedTimeout
	}
}

// recordPacket returns the flow after a packet with tcpFlags. closedFlag is that of its sender.
func (f flow) recordPacket(tcpFlags byte, closedFlag flowFlags, now int64) flow {
	switch isInput := closedFlag == flagRemoteClosed; {
	case f.key.isUDP && isInput:
		f.flags |= flagEstablished
	case tcpFlags&tcpFlagRST != 0:
		f.flags = f.flags&^flagsContinued | flagReset
	case isInput:
		f.flags |= flagRemoteContinued
	case tcpFlags&(tcpFlagSYN|tcpFlagACK) == tcpFlagSYN:
		f.flags = 0
	case tcpFlags&tcpFlagACK != 0:
		f.flags |= flagEstablished | flagGuestContinued
	}
	if f.flags&flagReset == 0 || f.flags&flagsContinued == flagsContinued {
		f.flags &^= flagReset | flagsContinued
	}
	if tcpFlags&tcpFlagFIN != 0 {
		f.flags |= closedFlag
	}
	f.expiry = now + f.getLifetime()
	return f
}

// flowTable indexes the flows in words, which has no pointers so that it can outlive the agent.
type flowTable struct {
	words []uint64
	// The indexes hold the slot of every flow, also of an expired one.
	byGuestPort, byPublicPort map[flowKey]int
	freeSlots                 []int
	// sweepTime is when a full table last searched for flows that are not live.
	sweepTime int64
}

func newFlowTable(words []uint64) *flowTable {
	t := &flowTable{words: words, byGuestPort: map[flowKey]int{}, byPublicPort: map[flowKey]int{}}
	for slot := range MaxFlowCount {
		if stored := t.getFlow(slot); stored.expiry == 0 {
			t.freeSlots = append(t.freeSlots, slot)
		} else {
			t.indexFlow(slot, stored)
		}
	}
	return t
}

func (t *flowTable) getFlow(slot int) flow { return decodeFlow(t.words[2*slot], t.words[2*slot+1]) }

func (t *flowTable) storeFlow(slot int, stored flow) {
	first, second := stored.encodeWords()
	atomic.StoreUint64(&t.words[2*slot], first)
	atomic.StoreUint64(&t.words[2*slot+1], second)
}

func (t *flowTable) indexFlow(slot int, indexed flow) {
	t.byGuestPort[indexed.key], t.byPublicPort[indexed.key.withLocalPort(indexed.publicPort)] = slot, slot
}

func (t *flowTable) removeFlow(slot int) {
	removed := t.getFlow(slot)
	delete(t.byGuestPort, removed.key)
	delete(t.byPublicPort, removed.key.withLocalPort(removed.publicPort))
	atomic.StoreUint64(&t.words[2*slot+1], 0)
	t.freeSlots = append(t.freeSlots, slot)
}

// addFlow replaces the flows that have a key of added. It returns false if all slots have live flows.
func (t *flowTable) addFlow(added flow, now int64) (slot int, isAdded bool) {
	if slot, exists := t.byGuestPort[added.key]; exists {
		t.removeFlow(slot)
	}
	if slot, exists := t.byPublicPort[added.key.withLocalPort(added.publicPort)]; exists {
		t.removeFlow(slot)
	}
	if len(t.freeSlots) == 0 && t.sweepTime != now {
		for slot := range MaxFlowCount {
			if !t.getFlow(slot).isLive(now) {
				t.removeFlow(slot)
			}
		}
		if len(t.freeSlots) < MaxFlowCount/64 {
			t.sweepTime = now
		}
	}
	if len(t.freeSlots) == 0 {
		return 0, false
	}
	slot, t.freeSlots = t.freeSlots[len(t.freeSlots)-1], t.freeSlots[:len(t.freeSlots)-1]
	t.storeFlow(slot, added)
	t.indexFlow(slot, added)
	return slot, true
}

// findFlow returns the unexpired flow of key in one of the indexes.
func (t *flowTable) findFlow(index map[flowKey]int, key flowKey, now int64) (slot int, isFound bool) {
	slot, isFound = index[key]
	return slot, isFound && t.getFlow(slot).expiry > now
}

// selectPort returns a public port that no live flow to the remote end of key has, preferably none at all. The first
// choice depends only on the guest's port, so all peers of a socket normally see one port (RFC 4787).
func (t *flowTable) selectPort(key flowKey, config *Config, now int64) (port uint16, isFound bool) {
	firstPort, lastPort := config.Block.GetOutboundPorts()
	portCount := int(lastPort-firstPort) + 1
	for offset := range portCount {
		candidate := firstPort + uint16((int(key.localPort)+offset)%portCount)
		if _, isPublished := config.findGuestPort(candidate, key.isUDP); isPublished {
			continue
		}
		slot, isUsed := t.findFlow(t.byPublicPort, key.withLocalPort(candidate), now)
		if !isUsed {
			return candidate, true
		}
		if !isFound && !t.getFlow(slot).isLive(now) {
			port, isFound = candidate, true
		}
	}
	return port, isFound
}

// exportFlows returns the words of the unexpired flows, with the seconds that they have left in place of their expiries.
func (t *flowTable) exportFlows(now int64) (words []uint64) {
	for _, slot := range t.byGuestPort {
		if exported := t.getFlow(slot); exported.expiry > now {
			exported.expiry -= now
			first, second := exported.encodeWords()
			words = append(words, first, second)
		}
	}
	return words
}

func (t *flowTable) importFlows(words []uint64, now int64) {
	for ; len(words) >= 2; words = words[2:] {
		imported := decodeFlow(words[0], words[1])
		imported.expiry += now
		t.addFlow(imported, now)
	}
}
