package tcp

import (
	"bytes"
	"encoding/binary"
	"math"
	"testing"
	"time"

	"pgregory.net/rapid"

	"evac/internal/vm/guest/arena"
)

const (
	testPort = 6379
	// peerInitialSequence makes the peer's sequence numbers wrap.
	peerInitialSequence uint32 = math.MaxUint32 - 1000
)

var guestAddress, peerAddress = [4]byte{10, 0, 0, 2}, [4]byte{10, 0, 0, 1}

type testingT interface{ Fatalf(string, ...any) }

// testPeer scripts one connection to a stack whose application stores all input. Each step uses a
// new Stack over the same memory, so any state outside of guest memory is lost.
type testPeer struct {
	t        testingT
	memory   []byte
	stack    *Stack
	encoder  *Stack
	now      time.Duration
	id       ConnectionID
	base     uint32 // The guest's initial sequence number plus 1.
	window   uint16
	output   []segment
	received []byte
}

func newTestPeer(t testingT, secret uint64) *testPeer {
	p := &testPeer{t: t, memory: make([]byte, 512<<10), window: 60000}
	p.encoder = &Stack{packet: make([]byte, 1<<16), config: Config{Address: peerAddress, SendPacket: func(packet []byte) { p.stack.HandlePacket(packet) }}}
	p.runStep(func() { p.stack.Boot(secret) })
	p.sendSegment(flagSYN, -1, 0, nil)
	p.base = p.output[0].sequence + 1
	p.sendSegment(flagACK, 0, 0, nil)
	return p
}

func (p *testPeer) runStep(step func()) {
	p.output = nil
	p.stack = New(arena.NewLayout(p.memory), Config{Address: guestAddress, Port: testPort, MTU: 1380, SendPacket: p.recordPacket, HandleEvent: p.handleEvent})
	p.stack.SetTime(p.now)
	step()
	p.stack.Flush()
}

func (p *testPeer) recordPacket(packet []byte) {
	if ComputeChecksum(packet[:ipHeaderSize], 0) != 0 {
		p.t.Fatalf("packet %x has a wrong header checksum", packet)
	}
	if packet[9] == protocolTCP {
		sent, ok := p.stack.parseSegment(binary.BigEndian.Uint32(packet[16:]), bytes.Clone(packet[ipHeaderSize:]))
		if !ok {
			p.t.Fatalf("packet %x has an invalid segment", packet)
		}
		p.output = append(p.output, sent)
	}
}

func (p *testPeer) handleEvent(id ConnectionID) {
	data := make([]byte, p.stack.GetReadableBytes(id))
	p.stack.PeekBytes(id, 0, data)
	p.stack.ConsumeBytes(id, len(data))
	p.id, p.received = id, append(p.received, data...)
}

// sendSegment takes offsets into the two byte streams in place of sequence numbers.
func (p *testPeer) sendSegment(flags uint8, offset, acknowledgedOffset int, payload []byte) {
	p.runStep(func() {
		p.encoder.sendSegment(&segment{
			remote: endpoint{address: binary.BigEndian.Uint32(guestAddress[:]), port: testPort}, localPort: 40000,
			sequence: uint32(offset) + peerInitialSequence + 1, acknowledgment: p.base + uint32(acknowledgedOffset),
			flags: flags, window: p.window, payload: append(p.encoder.getPayloadBuffer(0), payload...),
		})
	})
}

func (p *testPeer) runNextTimer() bool {
	deadline, ok := p.stack.GetNextDeadline()
	if ok {
		p.now = deadline
		p.runStep(func() { p.stack.RunTimers() })
	}
	return ok
}

func (p *testPeer) expectState(expected connectionState) {
	if actual := p.stack.connections[p.id].state; actual != expected {
		p.t.Fatalf("state is %d, expected %d", actual, expected)
	}
}

func (p *testPeer) expectOneSegment(offset, size int) {
	if len(p.output) != 1 || p.output[0].sequence != p.base+uint32(offset) || len(p.output[0].payload) != size {
		p.t.Fatalf("sent %+v, expected one segment of %d bytes at offset %d", p.output, size, offset)
	}
}

func (p *testPeer) expectNoResources() {
	if s := p.stack; s.state.connectionCount != 0 || s.state.timerCount != 0 || s.sendPool.GetUsedBytes()+s.receivePool.GetUsedBytes() != 0 {
		p.t.Fatalf("state %+v holds %d send and %d receive bytes", *s.state, s.sendPool.GetUsedBytes(), s.receivePool.GetUsedBytes())
	}
}

func TestInitialSequenceDiffersPerBoot(t *testing.T) {
	if first, second := newTestPeer(t, 1).base, newTestPeer(t, 2).base; first == second {
		t.Errorf("both boots use sequence number %d", first)
	}
}

func TestOverlappingSegmentsReassembleInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, stream := newTestPeer(t, 1), make([]byte, 6000)
		for index := range stream {
			stream[index] = byte(index * index >> 3)
		}
		for len(p.received) < len(stream) {
			start := len(p.received)
			if rapid.IntRange(0, 4).Draw(t, "order") < 4 {
				start = rapid.IntRange(0, len(stream)-1).Draw(t, "start")
			}
			end := min(start+rapid.IntRange(100, 700).Draw(t, "size"), len(stream))
			p.sendSegment(flagACK, start, 0, stream[start:end])
			if !bytes.HasPrefix(stream, p.received) || p.output[0].acknowledgment != peerInitialSequence+1+uint32(len(p.received)) {
				t.Fatalf("received %d bytes that differ from the stream or from ACK %+v", len(p.received), p.output)
			}
		}
	})
}

func TestThirdDuplicateAckRetransmits(t *testing.T) {
	p := newTestPeer(t, 1)
	p.runStep(func() { p.stack.Write(p.id, make([]byte, 20*defaultSegmentSize)) })
	if len(p.output) != initialWindowInSegments {
		t.Fatalf("sent %d segments, expected the initial window", len(p.output))
	}
	for _, segmentIndex := range []int{10, 11, 0} {
		p.sendSegment(flagACK, 0, 0, nil)
		p.expectOneSegment(segmentIndex*defaultSegmentSize, defaultSegmentSize)
	}
}

func TestSilentPeerTimesOut(t *testing.T) {
	p := newTestPeer(t, 1)
	p.runStep(func() { p.stack.Write(p.id, make([]byte, 3*defaultSegmentSize)) })
	for range maximumTimeoutCount {
		p.runNextTimer()
		p.expectOneSegment(0, defaultSegmentSize)
	}
	p.runNextTimer()
	p.expectState(stateClosed)
	p.runStep(func() { p.stack.Close(p.id) })
	p.expectNoResources()
}

func TestAnsweredWindowProbesKeepConnection(t *testing.T) {
	p := newTestPeer(t, 1)
	p.window = 0
	p.sendSegment(flagACK, 0, 0, nil)
	p.runStep(func() { p.stack.Write(p.id, []byte("data")) })
	for range 2 * maximumTimeoutCount {
		p.runNextTimer()
		p.expectOneSegment(-1, 0)
		p.sendSegment(flagACK, 0, 0, nil)
	}
	p.window = 100
	p.sendSegment(flagACK, 0, 0, nil)
	p.expectOneSegment(0, 4)
}

func TestSimultaneousCloseEndsInTimeWait(t *testing.T) {
	p := newTestPeer(t, 1)
	p.runStep(func() { p.stack.Close(p.id) })
	p.expectState(stateFinWait1)
	p.sendSegment(flagACK|flagFIN, 0, 0, nil)
	p.expectState(stateClosing)
	p.sendSegment(flagACK, 1, 1, nil)
	p.expectState(stateTimeWait)
	p.now += closeTimeout / 2
	p.sendSegment(flagACK|flagFIN, 0, 1, nil)
	p.expectOneSegment(1, 0)
	if deadline, _ := p.stack.GetNextDeadline(); deadline != p.now+closeTimeout {
		t.Errorf("TIME-WAIT ends at %v after a repeated FIN at %v, expected %v later", deadline, p.now, closeTimeout)
	}
	p.runNextTimer()
	p.expectNoResources()
}

func TestNewSYNReplacesHalfOpenConnection(t *testing.T) {
	p := newTestPeer(t, 1)
	p.sendSegment(flagRST, 0, 0, nil)
	p.runStep(func() { p.stack.Close(p.id) })
	for _, step := range []struct{ offset, acknowledgedOffset int }{{100, 101}, {100, 101}, {200, 201}, {100, 201}} {
		p.sendSegment(flagSYN, step.offset, 0, nil)
		if expected := peerInitialSequence + 1 + uint32(step.acknowledgedOffset); len(p.output) != 1 || p.output[0].acknowledgment != expected {
			t.Fatalf("SYN at offset %d was answered by %+v, expected acknowledgment %d", step.offset, p.output, expected)
		}
	}
	p.sendSegment(flagRST, 201, 0, nil)
	p.expectNoResources()
}

func TestInexactResetGetsChallengeAck(t *testing.T) {
	p := newTestPeer(t, 1)
	p.sendSegment(flagRST, 5, 0, nil)
	p.expectOneSegment(0, 0)
	p.expectState(stateEstablished)
	p.sendSegment(flagRST, 0, 0, nil)
	p.expectState(stateClosed)
}

func TestDataWithImpossiblyOldAcknowledgmentGetsChallengeAck(t *testing.T) {
	p := newTestPeer(t, 1)
	p.sendSegment(flagACK, 0, -maximumCongestionWindow-1, []byte("stale"))
	p.expectOneSegment(0, 0)
	p.sendSegment(flagACK, 0, -1000, []byte("valid"))
	if string(p.received) != "valid" {
		t.Fatalf("received %q, expected \"valid\"", p.received)
	}
}

func TestTimersExpireInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := New(arena.NewLayout(make([]byte, 512<<10)), Config{})
		deadlines := map[ConnectionID]time.Duration{}
		for range 200 {
			id := rapid.Uint32Range(1, 40).Draw(t, "id")
			if timeout := time.Duration(rapid.IntRange(0, 50).Draw(t, "timeout")); timeout%4 == 0 {
				s.cancelTimer(id)
				delete(deadlines, id)
			} else {
				s.setTimer(id, timeout)
				deadlines[id] = timeout
			}
			next, ok := s.GetNextDeadline()
			for _, deadline := range deadlines {
				if !ok || deadline < next || deadlines[s.timers[1].id] != next {
					t.Fatalf("next deadline is %v (%t) with timers %v", next, ok, deadlines)
				}
			}
		}
	})
}

// FuzzHandlePacket gives the stack arbitrary bytes as an IP packet, and as the body of one with
// valid checksums.
func FuzzHandlePacket(f *testing.F) {
	f.Add([]byte("\x9c\x41\x18\xeb\x00\x00\x00\x01\x00\x00\x00\x00\x70\x02\xff\xff\x00\x00\x00\x00\x02\x04\x05\xb4\x01\x03\x03\x07"))
	f.Add([]byte("\x45\x00\x00\x1c\x00\x00\x00\x00\x40\x01\x66\xdf\x0a\x00\x00\x01\x0a\x00\x00\x02\x08\x00\xf7\xff\x00\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		p := newTestPeer(t, 1)
		p.runStep(func() {
			p.stack.HandlePacket(data)
			destination := binary.BigEndian.Uint32(guestAddress[:])
			if body := p.encoder.packet[ipHeaderSize:][:copy(p.encoder.packet[ipHeaderSize:2000], data)]; len(body) >= tcpHeaderSize {
				clear(body[16:18])
				binary.BigEndian.PutUint16(body[16:], p.encoder.computeSegmentChecksum(destination, body))
				p.encoder.sendPacket(destination, protocolTCP, len(body))
			}
		})
	})
}

// FuzzConnection runs arbitrary segments near the window, writes, closes and timeouts, and checks
// that all resources are released in the end.
func FuzzConnection(f *testing.F) {
	f.Add([]byte{0, flagACK, 1, 0, 9, 9, 1, 0, 0, 0, 200, 0, 0, flagACK | flagFIN, 0, 3, 4, 0, 2, 0, 0, 0, 0, 0, 3, 0, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, script []byte) {
		p := newTestPeer(t, 1)
		c := &p.stack.connections[p.id]
		for ; len(script) >= 6; script = script[6:] {
			switch operation := script[0] % 4; {
			case operation == 0:
				p.window = uint16(script[5]) * 16
				offset := int(c.receiveNext-peerInitialSequence-1) + int(int8(script[2]))*int(script[0]/4)
				acknowledged := int(c.sendUnacknowledged-p.base) + int(int8(script[3]))*int(1+script[1]>>5)
				p.sendSegment(script[1]&0x1f, offset, acknowledged, make([]byte, 5*int(script[4])))
			case operation == 1 && c.isOwned && c.state != stateClosed:
				p.runStep(func() { p.stack.Write(p.id, make([]byte, 20*int(script[4]))) })
			case operation == 2 && c.isOwned:
				p.runStep(func() { p.stack.Close(p.id) })
			default:
				p.runNextTimer()
			}
			if c.state != stateClosed && (isBefore(c.sendNext, c.sendUnacknowledged) || isBefore(c.sendMaximum, c.sendNext)) {
				t.Fatalf("send sequence numbers are out of order: %+v", *c)
			}
		}
		for id := range p.stack.state.highestID + 1 {
			if p.stack.connections[id].isOwned {
				p.runStep(func() { p.stack.Close(id) })
			}
		}
		for p.runNextTimer() {
		}
		p.expectNoResources()
	})
}

func TestWindowFollowsFreeMemoryInsteadOfIdleConnections(t *testing.T) {
	stack := New(arena.NewLayout(make([]byte, 64<<20)), Config{MTU: 1380})
	stack.state.connectionCount = 4000
	if window, expected := stack.getReceiveWindow(&connection{}), stack.receiveQuotaBytes/minimumShareCount; int(window) != expected {
		t.Errorf("window beside idle connections is %d, expected %d", window, expected)
	}
	stack.receivePool.Append(new(arena.Queue), make([]byte, stack.receiveQuotaBytes))
	if window := stack.getReceiveWindow(&connection{}); window != minimumReceiveShare {
		t.Errorf("window with an exhausted quota is %d, expected %d", window, minimumReceiveShare)
	}
}
