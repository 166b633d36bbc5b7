package tcp

import "encoding/binary"

// transmitSegments sends what the windows allow and any ACK that is due, and sets the timer.
func (s *Stack) transmitSegments(id ConnectionID) {
	c := &s.connections[id]
	if c.state == stateSynReceived {
		s.sendSynAck(c)
	} else {
		for s.sendNextSegment(c) {
		}
		if c.needsAck || s.needsWindowUpdate(c) {
			s.sendAck(c, c.sendMaximum)
		}
	}
	if c.timerIndex == 0 && (c.sendUnacknowledged != c.sendMaximum || c.sendQueue.GetLength() > 0) {
		s.setTimer(id, c.getRetransmissionTimeout())
	}
}

func (s *Stack) sendNextSegment(c *connection) bool {
	inFlightBytes := int(c.sendNext - c.sendUnacknowledged)
	unsentBytes := c.sendQueue.GetLength() - inFlightBytes
	if unsentBytes < 0 || unsentBytes == 0 && !c.hasUnacknowledgedFIN() {
		return false
	}
	size := min(unsentBytes, int(c.segmentSize), max(c.getSendLimit()-inFlightBytes, 0))
	// Silly window avoidance: a segment that a window truncates waits for the next ACK.
	if size < min(unsentBytes, int(c.segmentSize)) && (size == 0 || inFlightBytes > 0) {
		return false
	}
	isNewData := c.sendNext == c.sendMaximum
	c.sendNext += s.sendData(c, inFlightBytes, size)
	if isBefore(c.sendMaximum, c.sendNext) {
		c.sendMaximum = c.sendNext
	}
	if isNewData && !c.isTiming {
		s.startRTTMeasurement(c, c.sendNext)
	}
	return true
}

// retransmitFirstSegment repeats the segment at sendUnacknowledged, if there is one.
func (s *Stack) retransmitFirstSegment(c *connection) {
	sentCount := int(c.sendMaximum - c.sendUnacknowledged)
	size := min(sentCount, c.sendQueue.GetLength(), int(c.segmentSize))
	c.isTiming = false
	if sentCount == 0 {
		return
	}
	if end := c.sendUnacknowledged + s.sendData(c, 0, size); isBefore(c.sendMaximum, end) {
		c.sendMaximum, c.sendNext = end, end // The segment carried the FIN for the first time.
	}
}

// sendData sends size bytes from offset of sendQueue, with the FIN if it follows them, and returns
// the number of sequence numbers used.
func (s *Stack) sendData(c *connection, offset, size int) uint32 {
	outgoing := s.createSegment(c, c.sendUnacknowledged+uint32(offset))
	outgoing.payload = s.getPayloadBuffer(size)
	s.sendPool.ReadAt(&c.sendQueue, offset, outgoing.payload)
	if offset+size == c.sendQueue.GetLength() {
		outgoing.flags |= flagPSH
		if c.hasUnacknowledgedFIN() {
			outgoing.flags |= flagFIN
		}
	}
	s.sendSegment(&outgoing)
	return outgoing.getSequenceLength()
}

// createSegment returns a header that acknowledges receiveNext and advertises the window.
func (s *Stack) createSegment(c *connection, sequence uint32) segment {
	window := s.getReceiveWindow(c)
	if isBefore(c.advertisedEdge, c.receiveNext+window) {
		c.advertisedEdge = c.receiveNext + window
	}
	c.needsAck = false
	return segment{
		remote: c.remote, localPort: s.config.Port, sequence: sequence, acknowledgment: c.receiveNext,
		flags: flagACK, window: uint16(window >> c.receiveScale),
	}
}

func (s *Stack) sendAck(c *connection, sequence uint32) {
	outgoing := s.createSegment(c, sequence)
	if c.allowsSACK && c.rangeCount > 0 {
		options := append(s.getPayloadBuffer(0), optionNoOperation, optionNoOperation, optionSACK, 2+8*c.rangeCount)
		for _, stored := range c.ranges[:c.rangeCount] {
			options = binary.BigEndian.AppendUint32(options, stored.start)
			options = binary.BigEndian.AppendUint32(options, stored.end)
		}
		outgoing.options = options
	}
	s.sendSegment(&outgoing)
}

func (s *Stack) sendSynAck(c *connection) {
	if !c.needsAck {
		return
	}
	c.needsAck = false
	options := binary.BigEndian.AppendUint16(append(s.getPayloadBuffer(0), optionSegmentSize, 4), s.getLocalSegmentSize())
	if c.receiveScale != 0 {
		options = append(options, optionNoOperation, optionWindowScale, 3, c.receiveScale)
	}
	if c.allowsSACK {
		options = append(options, optionNoOperation, optionNoOperation, optionSACKPermitted, 2)
	}
	s.sendSegment(&segment{
		remote: c.remote, localPort: s.config.Port, sequence: c.sendUnacknowledged, acknowledgment: c.receiveNext,
		flags: flagSYN | flagACK, window: minimumReceiveShare, options: options,
	})
}

// sendResetFor answers a segment that belongs to no connection.
func (s *Stack) sendResetFor(received *segment) {
	if received.flags&flagRST != 0 {
		return
	}
	reset := segment{remote: received.remote, localPort: received.localPort, flags: flagRST}
	if received.flags&flagACK != 0 {
		reset.sequence = received.acknowledgment
	} else {
		reset.flags |= flagACK
		reset.acknowledgment = received.sequence + received.getSequenceLength()
	}
	s.sendSegment(&reset)
}
