package tcp

import (
	"encoding/binary"
	"math"
	"time"
)

const (
	defaultSegmentSize = 536
	minimumSegmentSize = 64
	maximumWindowScale = 14
	// localWindowScale allows a window of 2 MiB, which covers the largest message.
	localWindowScale        = 5
	initialWindowInSegments = 10
	sequenceClockPeriod     = 4 * time.Microsecond
)

// handleSegment follows RFC 9293, section 3.10.7.
func (s *Stack) handleSegment(received *segment) {
	if received.localPort != s.config.Port {
		s.sendResetFor(received)
		return
	}
	isOpenRequest := received.flags&(flagSYN|flagACK|flagRST|flagFIN) == flagSYN
	id := *s.findLink(received.remote)
	c := &s.connections[id]
	isReplaceable := c.state == stateTimeWait || c.state == stateSynReceived
	if id != 0 && isOpenRequest && isReplaceable && isBefore(c.receiveNext, received.sequence) {
		s.terminateConnection(id)
		id = 0
	}
	switch {
	case id == 0 && isOpenRequest:
		s.openConnection(received)
	case id == 0:
		s.sendResetFor(received)
	case received.flags&flagRST != 0:
		s.handleReset(id, received)
	case received.flags&flagSYN != 0 || !isAcceptable(c, received):
		s.requestAck(id)
	case received.flags&flagACK != 0:
		s.handleSynchronizedSegment(id, received)
	}
}

// isAcceptable also admits a segment that starts at the right window edge or repeats old data up
// to receiveNext, so that its acknowledgment is processed when the window is zero.
func isAcceptable(c *connection, received *segment) bool {
	return !isBefore(received.sequence+received.getSequenceLength(), c.receiveNext) &&
		!isBefore(c.receiveNext+c.getAdvertisedWindow(), received.sequence)
}

func (s *Stack) requestAck(id ConnectionID) {
	s.connections[id].needsAck = true
	s.markPending(id)
}

func (s *Stack) openConnection(received *segment) {
	id := s.allocateConnection(received.remote)
	if id == 0 {
		s.sendResetFor(received)
		return
	}
	c := &s.connections[id]
	c.state = stateSynReceived
	c.segmentSize = defaultSegmentSize
	if value, ok := findOption(received.options, optionSegmentSize, 2); ok {
		c.segmentSize = min(max(binary.BigEndian.Uint16(value), minimumSegmentSize), s.getLocalSegmentSize())
	}
	if value, ok := findOption(received.options, optionWindowScale, 1); ok {
		c.sendScale, c.receiveScale = min(value[0], maximumWindowScale), localWindowScale
	}
	_, c.allowsSACK = findOption(received.options, optionSACKPermitted, 0)

	initialSequence := uint32(s.hashEndpoint(received.remote)>>32) + uint32(s.now/sequenceClockPeriod)
	c.sendUnacknowledged, c.recoverySequence = initialSequence, initialSequence
	c.sendNext, c.sendMaximum = initialSequence+1, initialSequence+1
	c.congestionWindow, c.slowStartThreshold = initialWindowInSegments*uint32(c.segmentSize), math.MaxInt32
	c.receiveNext, c.windowSequence = received.sequence+1, received.sequence
	c.advertisedEdge = c.receiveNext + minimumReceiveShare
	s.startRTTMeasurement(c, c.sendNext)
	s.requestAck(id)
}

func (s *Stack) getLocalSegmentSize() uint16 {
	return uint16(s.config.MTU - ipHeaderSize - tcpHeaderSize)
}

func (s *Stack) handleReset(id ConnectionID, received *segment) {
	c := &s.connections[id]
	switch {
	case c.state == stateTimeWait: // RFC 1337.
	case received.sequence == c.receiveNext:
		s.terminateConnection(id)
	case received.sequence-c.receiveNext <= c.getAdvertisedWindow():
		s.requestAck(id)
	}
}

func (s *Stack) handleSynchronizedSegment(id ConnectionID, received *segment) {
	c := &s.connections[id]
	if c.state == stateSynReceived {
		if received.acknowledgment != c.sendMaximum {
			s.sendResetFor(received)
			return
		}
		c.state, c.isOwned, c.sendUnacknowledged = stateEstablished, true, c.sendMaximum
		s.state.openCount++
		s.recordProgress(id)
	}
	// RFC 5961, section 5.2: a segment of this connection trails by at most what can be in flight.
	if isBefore(c.sendMaximum, received.acknowledgment) || isBefore(received.acknowledgment, c.sendUnacknowledged-maximumCongestionWindow) {
		s.requestAck(id)
		return
	}
	s.markPending(id)
	s.handleAcknowledgment(id, received)
	if c.state != stateClosed && received.getSequenceLength() > 0 {
		c.needsAck = true
		if c.acceptsData() {
			s.receivePayload(id, received)
			s.handleFIN(id, received)
		} else if c.state == stateTimeWait && received.flags&flagFIN != 0 {
			s.enterWaitState(id, stateTimeWait) // The peer has not received the last ACK.
		}
	}
	s.notifyApplication(id)
}

func (s *Stack) handleAcknowledgment(id ConnectionID, received *segment) {
	c := &s.connections[id]
	if isBefore(received.acknowledgment, c.sendUnacknowledged) {
		return
	}
	acknowledgedCount := received.acknowledgment - c.sendUnacknowledged
	window := uint32(received.window) << c.sendScale
	isDuplicate := acknowledgedCount == 0 && c.sendUnacknowledged != c.sendMaximum &&
		received.getSequenceLength() == 0 && window != 0 && (window == c.sendWindow || len(received.options) > 0)
	if acknowledgedCount > 0 || !isBefore(received.sequence, c.windowSequence) {
		if c.sendWindow == 0 && c.sendQueue.GetLength() > 0 {
			c.timeoutCount = 0 // The peer answers window probes.
			if window != 0 {
				s.recordProgress(id)
			}
		}
		c.sendWindow, c.windowSequence = window, received.sequence
	}
	if isDuplicate {
		s.handleDuplicateAck(c)
	}
	if acknowledgedCount == 0 {
		return
	}
	isFINAcknowledged := int(acknowledgedCount) > c.sendQueue.GetLength()
	s.sendPool.Discard(&c.sendQueue, min(int(acknowledgedCount), c.sendQueue.GetLength()))
	c.sendUnacknowledged = received.acknowledgment
	if isBefore(c.sendNext, c.sendUnacknowledged) {
		c.sendNext = c.sendUnacknowledged
	}
	s.recordProgress(id)
	s.handleNewAck(c, acknowledgedCount)
	if isFINAcknowledged {
		switch c.state {
		case stateFinWait1:
			s.enterWaitState(id, stateFinWait2)
		case stateClosing:
			s.enterWaitState(id, stateTimeWait)
		case stateLastAck:
			s.terminateConnection(id)
		}
	}
}

// handleFIN ignores a FIN that arrives out of order; the peer retransmits it.
func (s *Stack) handleFIN(id ConnectionID, received *segment) {
	c := &s.connections[id]
	if received.flags&flagFIN == 0 || received.sequence+uint32(len(received.payload)) != c.receiveNext {
		return
	}
	c.receiveNext++
	s.discardRanges(c)
	switch c.state {
	case stateEstablished:
		c.state = stateCloseWait
	case stateFinWait1:
		c.state = stateClosing
	case stateFinWait2:
		s.enterWaitState(id, stateTimeWait)
	}
}

func (s *Stack) enterWaitState(id ConnectionID, state connectionState) {
	s.connections[id].state = state
	s.setTimer(id, closeTimeout)
}
