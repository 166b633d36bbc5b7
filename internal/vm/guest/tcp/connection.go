package tcp

import (
	"unsafe"

	"evac/internal/vm/guest/arena"
)

type connectionState uint8

const (
	stateClosed connectionState = iota
	stateSynReceived
	stateEstablished
	stateCloseWait
	stateLastAck
	stateFinWait1
	stateFinWait2
	stateClosing
	stateTimeWait
)

type grantState uint8

const (
	grantNone grantState = iota
	grantWaiting
	grantHeld
)

type endpoint struct {
	address uint32
	port    uint16
}

// sequenceRange is the half-open interval [start, end) of sequence numbers.
type sequenceRange struct{ start, end uint32 }

const (
	maximumRangeCount = 4
	connectionSize    = int(unsafe.Sizeof(connection{}))
)

// connection is a transmission control block.
type connection struct {
	remote     endpoint
	next       ConnectionID // Hash chain, or free list.
	timerIndex uint32       // Index in Stack.timers; 0 if no timer is set.

	// sendQueue starts at sendUnacknowledged. sendNext is below sendMaximum only after a timeout.
	sendQueue          arena.Queue
	sendUnacknowledged uint32
	sendNext           uint32
	sendMaximum        uint32
	sendWindow         uint32
	windowSequence     uint32 // Sequence number of the segment that last set sendWindow.
	congestionWindow   uint32
	slowStartThreshold uint32
	recoverySequence   uint32 // sendMaximum at the last loss detection.

	timedSequence        uint32 // The acknowledgment number that ends the RTT measurement.
	timedAtMicroseconds  uint32
	rttMicroseconds      uint32
	varianceMicroseconds uint32

	// receiveQueue holds readableBytes bytes that end at receiveNext, followed by the data of
	// ranges and the gaps between them. ranges are disjoint, most recently changed first.
	receiveQueue   arena.Queue
	readableBytes  uint32
	requiredBytes  uint32
	receiveNext    uint32
	advertisedEdge uint32 // Highest right window edge that was sent.
	ranges         [maximumRangeCount]sequenceRange

	segmentSize       uint16
	state             connectionState
	grant             grantState
	rangeCount        uint8
	sendScale         uint8
	receiveScale      uint8
	duplicateAckCount uint8
	backoffExponent   uint8
	timeoutCount      uint8 // Timeouts since the peer last made progress or answered a probe.
	isOwned           bool  // The application has the ID.
	isPending         bool  // The ID is in Stack.pendingIDs.
	isTiming          bool
	isRecovering      bool
	needsAck          bool
	hasDroppedInput   bool // The last in-order segment was dropped for lack of memory.
	allowsSACK        bool
}

// hasUnacknowledgedFIN reports whether a FIN follows sendQueue.
func (c *connection) hasUnacknowledgedFIN() bool {
	return c.state == stateFinWait1 || c.state == stateClosing || c.state == stateLastAck
}

func (c *connection) acceptsData() bool {
	return c.state == stateEstablished || c.state == stateFinWait1 || c.state == stateFinWait2
}

func (c *connection) getAdvertisedWindow() uint32 {
	return uint32(max(int32(c.advertisedEdge-c.receiveNext), 0))
}

// isBefore compares sequence numbers modulo 2^32.
func isBefore(left, right uint32) bool { return int32(left-right) < 0 }

// GetReadableBytes returns the number of received bytes that have not been consumed.
func (s *Stack) GetReadableBytes(id ConnectionID) int { return int(s.connections[id].readableBytes) }

// PeekBytes fills data with readable bytes from offset on.
func (s *Stack) PeekBytes(id ConnectionID, offset int, data []byte) {
	s.receivePool.ReadAt(&s.connections[id].receiveQueue, offset, data)
}

// ConsumeBytes removes the first byteCount readable bytes and cancels RequireBytes.
func (s *Stack) ConsumeBytes(id ConnectionID, byteCount int) {
	c := &s.connections[id]
	s.receivePool.Discard(&c.receiveQueue, byteCount)
	c.readableBytes -= uint32(byteCount)
	c.requiredBytes = 0
	s.releaseGrant(id)
	s.markPending(id)
}

// RequireBytes declares that the application consumes nothing until byteCount bytes are readable.
// The application repeats the call on each event until then.
func (s *Stack) RequireBytes(id ConnectionID, byteCount int) {
	s.connections[id].requiredBytes = uint32(byteCount)
	if byteCount+2*s.config.MTU > s.getReceiveShare() {
		s.requestGrant(id, false)
	}
	s.markPending(id)
}

// GetRequiredBytes returns the value of the RequireBytes call in effect, or 0.
func (s *Stack) GetRequiredBytes(id ConnectionID) int { return int(s.connections[id].requiredBytes) }

// HasReceivedFIN reports whether the readable bytes are the last of the stream.
func (s *Stack) HasReceivedFIN(id ConnectionID) bool {
	return s.connections[id].state == stateCloseWait
}

// IsAborted reports whether the connection was reset or timed out.
func (s *Stack) IsAborted(id ConnectionID) bool { return s.connections[id].state == stateClosed }

// GetUnacknowledgedBytes returns the number of written bytes that the peer has not acknowledged.
func (s *Stack) GetUnacknowledgedBytes(id ConnectionID) int {
	return s.connections[id].sendQueue.GetLength()
}

// GetFreeSendBytes returns how many bytes Write accepts for any one connection.
func (s *Stack) GetFreeSendBytes() int { return s.sendPool.GetFreeBytes() }

// Write queues all of data, or returns false if the send pool is exhausted. The connection must
// not be aborted.
func (s *Stack) Write(id ConnectionID, data []byte) bool {
	s.markPending(id)
	return s.sendPool.Append(&s.connections[id].sendQueue, data)
}

// Close sends a FIN after the written data, discards all further input and releases id.
func (s *Stack) Close(id ConnectionID) {
	c := &s.connections[id]
	c.isOwned = false
	s.state.openCount--
	s.receivePool.Clear(&c.receiveQueue)
	c.readableBytes, c.requiredBytes, c.rangeCount = 0, 0, 0
	s.releaseGrant(id)
	switch c.state {
	case stateEstablished:
		c.state = stateFinWait1
	case stateCloseWait:
		c.state = stateLastAck
	}
	s.markPending(id)
}
