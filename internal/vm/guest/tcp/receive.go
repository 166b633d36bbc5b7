package tcp

// receivePayload stores the part of the payload that is inside the advertised window.
func (s *Stack) receivePayload(id ConnectionID, received *segment) {
	c := &s.connections[id]
	payload, gap := received.payload, int(int32(received.sequence-c.receiveNext))
	if gap < 0 {
		payload, gap = payload[min(-gap, len(payload)):], 0
	}
	payload = payload[:min(len(payload), max(int(c.getAdvertisedWindow())-gap, 0))]
	switch {
	case len(payload) == 0:
	case !c.isOwned:
		if gap == 0 {
			c.receiveNext += uint32(len(payload))
		}
	default:
		start := c.receiveNext + uint32(gap)
		if s.storePayload(id, gap, payload) {
			c.addRange(sequenceRange{start: start, end: start + uint32(len(payload))})
		}
		if gap > 0 {
			s.sendAck(c, c.sendMaximum) // Each duplicate ACK counts toward fast retransmit.
		}
	}
}

// storePayload writes payload gap bytes after receiveNext, if the memory limits allow it.
func (s *Stack) storePayload(id ConnectionID, gap int, payload []byte) bool {
	c := &s.connections[id]
	if gap > 0 && c.rangeCount == maximumRangeCount && !c.adjoinsRange(c.receiveNext+uint32(gap), len(payload)) {
		return false
	}
	offset := int(c.readableBytes) + gap
	growth := offset + len(payload) - c.receiveQueue.GetLength()
	if growth > 0 && !s.fitsReceiveQuota(growth) {
		if gap == 0 {
			c.hasDroppedInput = true
			if c.grant == grantWaiting {
				s.releaseGrant(id)
			}
			// Otherwise the application can free memory by consuming what it has.
			if c.readableBytes < max(c.requiredBytes, 1) {
				s.requestGrant(id, true)
			}
		}
		if c.grant != grantHeld || offset+len(payload) > int(c.requiredBytes)+minimumReceiveShare {
			return false
		}
	}
	c.hasDroppedInput = c.hasDroppedInput && gap > 0
	return s.receivePool.WriteAt(&c.receiveQueue, offset, payload)
}

// fitsReceiveQuota reports whether the connections without a grant may hold byteCount more bytes.
func (s *Stack) fitsReceiveQuota(byteCount int) bool {
	excess := s.receivePool.GetUsedBytes() + byteCount - s.receiveQuotaBytes
	for id := s.state.grantHolders.Head; id != 0 && excess > 0; id = s.grantLinks.GetNext(id) {
		excess -= s.connections[id].receiveQueue.GetLength()
	}
	return excess <= 0
}

func (r sequenceRange) adjoinsRange(other sequenceRange) bool {
	return !isBefore(r.end, other.start) && !isBefore(other.end, r.start)
}

func (c *connection) adjoinsRange(start uint32, length int) bool {
	for _, stored := range c.ranges[:c.rangeCount] {
		if stored.adjoinsRange(sequenceRange{start: start, end: start + uint32(length)}) {
			return true
		}
	}
	return false
}

// addRange merges added with the stored ranges, and makes it readable if it starts at receiveNext.
func (c *connection) addRange(added sequenceRange) {
	remaining := c.ranges[:0]
	for _, stored := range c.ranges[:c.rangeCount] {
		if !stored.adjoinsRange(added) {
			remaining = append(remaining, stored)
			continue
		}
		if isBefore(stored.start, added.start) {
			added.start = stored.start
		}
		if isBefore(added.end, stored.end) {
			added.end = stored.end
		}
	}
	c.rangeCount = uint8(len(remaining))
	if added.start == c.receiveNext {
		c.readableBytes += added.end - added.start
		c.receiveNext = added.end
		return
	}
	copy(c.ranges[1:], remaining)
	c.ranges[0] = added
	c.rangeCount++
}

// discardRanges frees the data that follows receiveNext.
func (s *Stack) discardRanges(c *connection) {
	c.rangeCount = 0
	s.receivePool.Truncate(&c.receiveQueue, int(c.readableBytes))
}

func (s *Stack) getReceiveShare() int {
	share := s.receiveQuotaBytes / int(max(s.state.connectionCount, minimumShareCount))
	return min(max(share, minimumReceiveShare), maximumReceiveShare)
}

// getReceiveWindow returns the window to advertise. It never retracts the right edge, except by
// the rounding of the window scale.
func (s *Stack) getReceiveWindow(c *connection) uint32 {
	freeShare := (s.receiveQuotaBytes - s.receivePool.GetUsedBytes()) / minimumShareCount
	limit := max(s.getReceiveShare(), min(freeShare, maximumReceiveWindow))
	if c.grant == grantHeld {
		limit = max(limit, int(c.requiredBytes)+minimumReceiveShare)
	}
	window := max(uint32(max(limit-int(c.readableBytes), 0)), c.getAdvertisedWindow())
	return min(window>>c.receiveScale, 0xffff) << c.receiveScale
}

// needsWindowUpdate reports whether the window can grow by a segment and at least double.
func (s *Stack) needsWindowUpdate(c *connection) bool {
	advertised := c.getAdvertisedWindow()
	return c.acceptsData() && s.getReceiveWindow(c) >= max(2*advertised, advertised+uint32(s.getLocalSegmentSize()))
}

// requestGrant takes a free grant or waits for one. A connection that has dropped input does neither
// unless isSegmentPresent: it could use a grant only after the peer's retransmission timeout, and all other waiters
// would back off meanwhile. It asks again when the retransmission arrives.
func (s *Stack) requestGrant(id ConnectionID, isSegmentPresent bool) {
	c := &s.connections[id]
	switch {
	case c.grant != grantNone:
	case s.state.grantHolders.Length < s.grantLimit && (isSegmentPresent || !c.hasDroppedInput):
		s.grantLinks.PushBack(&s.state.grantHolders, id)
		c.grant = grantHeld
	case !c.hasDroppedInput:
		s.grantLinks.PushBack(&s.state.grantWaiters, id)
		c.grant = grantWaiting
	}
}

// releaseGrant passes a held grant to the first waiter, or cancels a request.
func (s *Stack) releaseGrant(id ConnectionID) {
	c := &s.connections[id]
	switch c.grant {
	case grantWaiting:
		s.grantLinks.Remove(&s.state.grantWaiters, id)
	case grantHeld:
		s.grantLinks.Remove(&s.state.grantHolders, id)
		if nextID := s.state.grantWaiters.Head; nextID != 0 {
			s.releaseGrant(nextID)
			s.requestGrant(nextID, false)
			s.markPending(nextID)
		}
	}
	c.grant = grantNone
}
