package tcp

import "time"

const (
	duplicateAckThreshold   = 3
	maximumCongestionWindow = 4 << 20

	initialRetransmissionTimeout = time.Second
	// minimumTimeoutMargin exceeds the 200 ms by which a Linux peer may delay an ACK.
	minimumTimeoutMargin         = 210 * time.Millisecond
	maximumRetransmissionTimeout = 15 * time.Second
	maximumBackoffExponent       = 7
)

// getSendLimit returns how many bytes may be in flight.
func (c *connection) getSendLimit() int {
	limit := c.congestionWindow
	if !c.isRecovering {
		limit += uint32(c.duplicateAckCount) * uint32(c.segmentSize) // Limited transmit.
	}
	return int(min(limit, c.sendWindow))
}

func (s *Stack) handleDuplicateAck(c *connection) {
	switch {
	case c.isRecovering:
		c.congestionWindow = min(c.congestionWindow+uint32(c.segmentSize), maximumCongestionWindow)
	case c.duplicateAckCount < duplicateAckThreshold-1:
		c.duplicateAckCount++
	case !isBefore(c.sendUnacknowledged, c.recoverySequence):
		c.recordLoss()
		c.isRecovering = true
		c.congestionWindow = c.slowStartThreshold + duplicateAckThreshold*uint32(c.segmentSize)
		s.retransmitFirstSegment(c)
	}
}

// handleNewAck runs after sendUnacknowledged has advanced by acknowledgedCount.
func (s *Stack) handleNewAck(c *connection, acknowledgedCount uint32) {
	segmentSize := uint32(c.segmentSize)
	c.duplicateAckCount = 0
	isRecovered := !isBefore(c.sendUnacknowledged, c.recoverySequence)
	if isRecovered {
		c.recoverySequence = c.sendUnacknowledged // Stays comparable when sequence numbers wrap.
	}
	switch {
	case c.isRecovering && isRecovered:
		c.isRecovering, c.congestionWindow = false, c.slowStartThreshold
	case c.isRecovering:
		c.congestionWindow = c.congestionWindow - min(acknowledgedCount, c.congestionWindow) + segmentSize
		s.retransmitFirstSegment(c)
	case c.congestionWindow < c.slowStartThreshold:
		c.congestionWindow += min(acknowledgedCount, 2*segmentSize)
	default:
		c.congestionWindow += max(min(acknowledgedCount, 2*segmentSize)*segmentSize/c.congestionWindow, 1)
	}
	c.congestionWindow = min(c.congestionWindow, maximumCongestionWindow)
}

func (c *connection) recordLoss() {
	c.slowStartThreshold = max((c.sendMaximum-c.sendUnacknowledged)/2, 2*uint32(c.segmentSize))
	c.recoverySequence = c.sendMaximum
}

func (s *Stack) startRTTMeasurement(c *connection, sequence uint32) {
	c.isTiming, c.timedSequence, c.timedAtMicroseconds = true, sequence, uint32(s.now.Microseconds())
}

// recordProgress completes the RTT measurement and cancels the timer, which Flush sets again.
func (s *Stack) recordProgress(id ConnectionID) {
	c := &s.connections[id]
	c.timeoutCount, c.backoffExponent = 0, 0
	s.cancelTimer(id)
	if !c.isTiming || isBefore(c.sendUnacknowledged, c.timedSequence) {
		return
	}
	c.isTiming = false
	sample := uint32(s.now.Microseconds()) - c.timedAtMicroseconds
	sample = min(max(sample, 1), uint32(maximumRetransmissionTimeout/time.Microsecond))
	if c.rttMicroseconds == 0 {
		c.rttMicroseconds, c.varianceMicroseconds = sample, sample/2
		return
	}
	deviation := max(sample, c.rttMicroseconds) - min(sample, c.rttMicroseconds)
	c.varianceMicroseconds = (3*c.varianceMicroseconds + deviation) / 4
	c.rttMicroseconds = (7*c.rttMicroseconds + sample) / 8
}

func (c *connection) getRetransmissionTimeout() time.Duration {
	timeout := initialRetransmissionTimeout
	if c.rttMicroseconds != 0 {
		margin := max(4*time.Duration(c.varianceMicroseconds)*time.Microsecond, minimumTimeoutMargin)
		timeout = time.Duration(c.rttMicroseconds)*time.Microsecond + margin
	}
	return min(timeout<<c.backoffExponent, maximumRetransmissionTimeout)
}
