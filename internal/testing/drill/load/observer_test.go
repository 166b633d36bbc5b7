package load

import (
	"bytes"
	"encoding/binary"
	"regexp"
	"sync"
)

const (
	ipHeaderBytes  = 20
	tcpFlagsOffset = ipHeaderBytes + 13
	tcpSYNFlag     = 0x02
	tcpResetFlag   = 0x04
	// probePayloadBytes is also the payload size of the check that a connection gets after a move.
	probePayloadBytes = 8
)

// sequenceReplyPattern matches the part of a reply to VM.SEQ that precedes the payload.
var sequenceReplyPattern = regexp.MustCompile(`^\$\d+\r\n\d+ [0-9a-f]{16} \d+ `)

func getTCPPayload(packet []byte) []byte {
	return packet[ipHeaderBytes+int(packet[ipHeaderBytes+12]>>4)*4:]
}

// trafficObserver derives the progress of the load from its packets, because the history is readable
// only after a run. Its maps are keyed by the client's port.
type trafficObserver struct {
	mu               sync.Mutex
	nextSequences    map[uint16]uint32
	probeReplyCounts map[uint16]int
	verifyingPort    uint16
	isVerified       bool
}

func newTrafficObserver() *trafficObserver {
	return &trafficObserver{nextSequences: map[uint16]uint32{}, probeReplyCounts: map[uint16]int{}}
}

func (o *trafficObserver) observeInput(packet []byte) {
	if bytes.Contains(packet, []byte("VM.VERIFY")) {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.verifyingPort = binary.BigEndian.Uint16(packet[ipHeaderBytes:])
	}
}

// observeOutput reports whether a TCP packet of the guest repeats data, which the client discards.
func (o *trafficObserver) observeOutput(packet []byte) (isRetransmission bool) {
	port, sequence := binary.BigEndian.Uint16(packet[ipHeaderBytes+2:]), binary.BigEndian.Uint32(packet[ipHeaderBytes+4:])
	payload := getTCPPayload(packet)
	o.mu.Lock()
	defer o.mu.Unlock()
	if packet[tcpFlagsOffset]&tcpSYNFlag != 0 {
		o.nextSequences[port] = sequence + 1
	}
	if len(payload) == 0 {
		return false
	}
	isRetransmission = int32(sequence-o.nextSequences[port]) < 0
	if end := sequence + uint32(len(payload)); int32(end-o.nextSequences[port]) > 0 {
		o.nextSequences[port] = end
	}
	if prefix := sequenceReplyPattern.Find(payload); prefix != nil && bytes.HasPrefix(payload[min(len(prefix)+probePayloadBytes, len(payload)):], []byte("\r\n")) {
		o.probeReplyCounts[port]++
	}
	if port == o.verifyingPort && bytes.Contains(payload, []byte("+OK\r\n")) {
		o.isVerified = true
	}
	return isRetransmission
}

func (o *trafficObserver) clearProbeReplies() {
	o.mu.Lock()
	defer o.mu.Unlock()
	clear(o.probeReplyCounts)
}

// hasProbeReplies reports whether one connection has had more such replies than checks can explain.
func (o *trafficObserver) hasProbeReplies() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, count := range o.probeReplyCounts {
		if count >= 5 {
			return true
		}
	}
	return false
}

func (o *trafficObserver) hasVerification() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.isVerified
}
