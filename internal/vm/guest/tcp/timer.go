package tcp

import "time"

const (
	// closeTimeout limits FIN-WAIT-2 and TIME-WAIT.
	closeTimeout = time.Minute
	// maximumTimeoutCount gives an unreachable peer about 15 minutes.
	maximumTimeoutCount    = 64
	maximumSynTimeoutCount = 5
	// maximumTimersPerCall bounds the time for which RunTimers delays input.
	maximumTimersPerCall = 128
)

// timer is an element of the binary min-heap Stack.timers[1:timerCount+1]. A connection has at
// most one timer, whose meaning follows from the connection's state.
type timer struct {
	deadline time.Duration
	id       ConnectionID
}

// GetNextDeadline returns the time at which RunTimers has work, or false if no timer is set.
func (s *Stack) GetNextDeadline() (time.Duration, bool) {
	return s.timers[1].deadline, s.state.timerCount > 0
}

// RunTimers handles a bounded number of expired timers. The caller then calls Flush.
func (s *Stack) RunTimers() {
	for range maximumTimersPerCall {
		if deadline, ok := s.GetNextDeadline(); !ok || deadline > s.now {
			return
		}
		id := s.timers[1].id
		s.cancelTimer(id)
		s.handleTimeout(id)
	}
}

func (s *Stack) handleTimeout(id ConnectionID) {
	c := &s.connections[id]
	c.timeoutCount++
	c.backoffExponent = min(c.backoffExponent+1, maximumBackoffExponent)
	c.isTiming = false
	s.markPending(id)
	switch {
	case c.state == stateFinWait2 || c.state == stateTimeWait,
		c.state == stateSynReceived && c.timeoutCount > maximumSynTimeoutCount:
		s.terminateConnection(id)
	case c.timeoutCount > maximumTimeoutCount:
		s.sendSegment(&segment{remote: c.remote, localPort: s.config.Port, sequence: c.sendMaximum, flags: flagRST})
		s.terminateConnection(id)
	case c.state == stateSynReceived:
		c.needsAck = true
	case c.sendWindow == 0 && c.sendQueue.GetLength() > 0:
		c.sendNext = c.sendUnacknowledged
		s.sendAck(c, c.sendUnacknowledged-1) // An old sequence number elicits the peer's window.
	default:
		c.recordLoss()
		c.isRecovering, c.duplicateAckCount = false, 0
		c.congestionWindow, c.sendNext = uint32(c.segmentSize), c.sendUnacknowledged
	}
}

func (s *Stack) setTimer(id ConnectionID, timeout time.Duration) {
	s.cancelTimer(id)
	s.state.timerCount++
	s.insertTimer(s.state.timerCount, timer{deadline: s.now + timeout, id: id})
}

func (s *Stack) cancelTimer(id ConnectionID) {
	index := s.connections[id].timerIndex
	if index == 0 {
		return
	}
	s.connections[id].timerIndex = 0
	last := s.timers[s.state.timerCount]
	s.state.timerCount--
	if last.id != id {
		s.insertTimer(index, last)
	}
}

// insertTimer sifts entry up or down from the vacant index.
func (s *Stack) insertTimer(index uint32, entry timer) {
	for ; index > 1 && entry.deadline < s.timers[index/2].deadline; index /= 2 {
		s.storeTimer(index, s.timers[index/2])
	}
	for child := 2 * index; child <= s.state.timerCount; index, child = child, 2*child {
		if child < s.state.timerCount && s.timers[child+1].deadline < s.timers[child].deadline {
			child++
		}
		if entry.deadline <= s.timers[child].deadline {
			break
		}
		s.storeTimer(index, s.timers[child])
	}
	s.storeTimer(index, entry)
}

func (s *Stack) storeTimer(index uint32, entry timer) {
	s.timers[index] = entry
	s.connections[entry.id].timerIndex = index
}
