package firewall

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	tcpFlagFIN = 0x01
	tcpFlagRST = 0x04
	// maxConnectionCount bounds the memory. Beyond it the count is unknown.
	maxConnectionCount = 1 << 16
	// handshakeSeconds is how long an accepted connection may await its client's first acknowledgement.
	handshakeSeconds = 30
	// datagramIdleSeconds is how long a UDP client counts after its last datagram.
	datagramIdleSeconds = 15
	datagramSlotBits    = 9
)

// infrastructurePorts are those of DNS, DHCP and NTP servers, whose replies come from no client.
var infrastructurePorts = []uint16{53, 67, 123}

// ClientTable counts the clients of one guest: the TCP connections that it has accepted and not closed, and the UDP peers
// that have sent to it within datagramIdleSeconds. A client that vanishes counts until the guest closes its connection. It is safe
// for concurrent use. The zero value is that of a guest with unknown clients.
type ClientTable struct {
	// datagramSeconds has the time of the last datagram for each hash of a flow, so many peers are undercounted, but never as none.
	datagramSeconds [1 << datagramSlotBits]atomic.Uint32
	// handshakeEndSecond is when the last handshake expires, or zero without any. It spares most packets the mutex.
	handshakeEndSecond atomic.Uint64

	mu sync.Mutex
	// completeSecond is when the table has every client, or zero if it never will.
	completeSecond uint64
	hasOverflowed  bool
	handshakes     map[Flow]uint64
	connections    map[Flow]struct{}
}

// Clients is the state of a complete ClientTable.
type Clients struct {
	Connections []Flow `cbor:"1,keyasint,omitempty"`
	// HasDatagramPeers makes the next table wait for their datagrams.
	HasDatagramPeers bool `cbor:"2,keyasint,omitempty"`
}

// ImportClients completes the table with the clients that the guest had before the first recorded packet.
func (t *ClientTable) ImportClients(clients Clients) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, flow := range clients.Connections {
		t.addConnectionLocked(flow)
	}
	if t.completeSecond = getCurrentSecond(); clients.HasDatagramPeers {
		t.completeSecond += datagramIdleSeconds
	}
}

// ExportClients returns nil if the table does not have every connection.
func (t *ClientTable) ExportClients() *Clients {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.completeSecond == 0 || t.hasOverflowed {
		return nil
	}
	now := getCurrentSecond()
	return &Clients{
		Connections:      slices.AppendSeq(slices.Collect(maps.Keys(t.connections)), maps.Keys(t.handshakes)),
		HasDatagramPeers: now < t.completeSecond || t.countDatagramPeers(now) > 0,
	}
}

// CountClients returns a lower bound unless isKnown.
func (t *ClientTable) CountClients() (count int, isKnown bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := getCurrentSecond()
	t.expireHandshakesLocked(now)
	return len(t.connections) + len(t.handshakes) + t.countDatagramPeers(now), t.completeSecond != 0 && now >= t.completeSecond && !t.hasOverflowed
}

func (t *ClientTable) countDatagramPeers(now uint64) (count int) {
	for index := range t.datagramSeconds {
		if uint64(t.datagramSeconds[index].Load())+datagramIdleSeconds > now {
			count++
		}
	}
	return count
}

// RecordInput takes the packets that the guest receives.
func (t *ClientTable) RecordInput(packets [][]byte) {
	var now uint64
	getSecond := func() uint64 {
		if now == 0 {
			now = getCurrentSecond()
		}
		return now
	}
	for _, packet := range packets {
		payload, offset, ok := parsePacket(packet)
		if !ok || offset != 0 || len(payload) < udpHeaderSize {
			continue
		}
		remotePort := binary.BigEndian.Uint16(payload)
		flow := newFlow(binary.BigEndian.Uint32(packet[12:]), remotePort, binary.BigEndian.Uint16(payload[2:]))
		if packet[9] == unix.IPPROTO_UDP && !slices.Contains(infrastructurePorts, remotePort) {
			t.datagramSeconds[flow*fibonacciMultiplier>>(64-datagramSlotBits)].Store(uint32(getSecond()))
		} else if packet[9] == unix.IPPROTO_TCP && len(payload) >= tcpMinHeaderSize {
			switch flags, endSecond := payload[tcpFlagsOffset], t.handshakeEndSecond.Load(); {
			case flags&tcpFlagRST != 0:
				t.removeConnection(flow)
			case flags&(tcpFlagSYN|tcpFlagACK) == tcpFlagACK && endSecond != 0 && getSecond() < endSecond:
				t.completeHandshake(flow)
			}
		}
	}
}

// RecordOutput takes the packets that the guest sends.
func (t *ClientTable) RecordOutput(packets [][]byte) {
	for _, packet := range packets {
		payload, offset, ok := parsePacket(packet)
		if !ok || offset != 0 || packet[9] != unix.IPPROTO_TCP || len(payload) < tcpMinHeaderSize {
			continue
		}
		flow := newFlow(binary.BigEndian.Uint32(packet[16:]), binary.BigEndian.Uint16(payload[2:]), binary.BigEndian.Uint16(payload))
		switch flags := payload[tcpFlagsOffset]; {
		case flags&(tcpFlagFIN|tcpFlagRST) != 0:
			t.removeConnection(flow)
		case flags&(tcpFlagSYN|tcpFlagACK) == tcpFlagSYN|tcpFlagACK:
			t.beginHandshake(flow)
		}
	}
}

func (t *ClientTable) beginHandshake(flow Flow) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.handshakes) >= maxConnectionCount {
		t.handshakes, t.hasOverflowed = nil, true
	}
	if t.handshakes == nil {
		t.handshakes = map[Flow]uint64{}
	}
	now := getCurrentSecond()
	// Each insertion examines two arbitrary entries, which keeps the expired ones a minority.
	remainingCount := 2
	for other, second := range t.handshakes {
		if second+handshakeSeconds <= now {
			delete(t.handshakes, other)
		}
		if remainingCount--; remainingCount == 0 {
			break
		}
	}
	t.handshakes[flow] = now
	t.handshakeEndSecond.Store(now + handshakeSeconds)
}

func (t *ClientTable) completeHandshake(flow Flow) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, isPending := t.handshakes[flow]; isPending {
		delete(t.handshakes, flow)
		t.addConnectionLocked(flow)
	}
	if len(t.handshakes) == 0 {
		t.handshakeEndSecond.Store(0)
	}
}

func (t *ClientTable) expireHandshakesLocked(now uint64) {
	maps.DeleteFunc(t.handshakes, func(_ Flow, second uint64) bool { return second+handshakeSeconds <= now })
}

func (t *ClientTable) addConnectionLocked(flow Flow) {
	if t.connections == nil {
		t.connections = map[Flow]struct{}{}
	}
	if t.hasOverflowed = t.hasOverflowed || len(t.connections) >= maxConnectionCount; !t.hasOverflowed {
		t.connections[flow] = struct{}{}
	}
}

func (t *ClientTable) removeConnection(flow Flow) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.handshakes, flow)
	delete(t.connections, flow)
}
