package liveness

import (
	"time"

	"evac/internal/base/ids"
)

// Each tick adds points to the local host's score if it was late or lossy, and otherwise takes one away. The host is
// slow from slowScore until the score is zero again. One freeze together with one outage stays below that.
// See journal/hosts/slow-hosts.md.
const (
	lateTickPoints  = 3
	lossyTickPoints = 1
	slowScore       = 9
	maxScore        = 16

	// minTickLateness makes a tick late. It is far above the delays of a machine that is merely busy.
	minTickLateness = 300 * time.Millisecond
	// pathMemory is how long a heartbeat counts for the quality of its path.
	pathMemory = 4 * heartbeatInterval
	// minImpairedPeerCount paths are needed to tell the local host's fault from that of a peer.
	minImpairedPeerCount = 2
	// minLossyTickCount lossy ticks outlast the pathMemory of one outage, such as that before a relay is found.
	minLossyTickCount, maxLossyTickCount = 6, 10
	// MaxTimeoutFactor bounds GetTimeoutFactor.
	MaxTimeoutFactor = 8
)

// pathQuality holds until when, on the activeClock, the heartbeats of one peer show each property.
type pathQuality struct {
	heardExpiry, lossExpiry, staleEchoExpiry time.Duration
	// hasUnreportedLoss is set from a gap in the peer's heartbeats until the next heartbeat to it.
	hasUnreportedLoss bool
}

// recordHeartbeat counts a gap of any length as one loss, so that an outage does not look like lasting loss. A gap
// within one interval does not count: probes follow each other so closely that a queue reorders them.
func (q *pathQuality) recordHeartbeat(received, previous heartbeat, now time.Duration) {
	q.heardExpiry = now + pathMemory
	hasGap := received.sequence > previous.sequence+1 && received.sendTime-previous.sendTime >= heartbeatInterval
	if q.hasUnreportedLoss = q.hasUnreportedLoss || hasGap; hasGap || received.flags&flagLoss != 0 {
		q.lossExpiry = now + pathMemory
	}
	if now-received.echoTime > SuspectTimeout {
		q.staleEchoExpiry = now + pathMemory
	}
}

// tickSample is what one tick shows about the local host. Silent peers are in no count, because they may have crashed.
type tickSample struct {
	lateness                               time.Duration
	heardCount, lossyCount, staleEchoCount int
}

func (s tickSample) isMajority(peerCount int) bool {
	return peerCount >= minImpairedPeerCount && 2*peerCount > s.heardCount
}

// isTied reports whether exactly half of the paths are lossy, which shows neither a faulty host nor a healthy one.
func (s tickSample) isTied() bool {
	return s.lossyCount >= minImpairedPeerCount && 2*s.lossyCount == s.heardCount
}

// slowness is the local host's judgment of itself, after the local health multiplier of Lifeguard.
type slowness struct {
	score  int
	isSlow bool
	// isLate describes the latest tick.
	isLate bool
	// lossyTickCount rises with each tick that has losses on most paths, and falls with each other one.
	lossyTickCount int
	// cause describes the latest tick that raised the score.
	cause string
	// slowReplicaExpiry is when, on the activeClock, the latest flagSlowReplica from a peer stops to count.
	slowReplicaExpiry time.Duration
}

func (s *slowness) recordTick(sample tickSample) {
	if sample.isMajority(sample.lossyCount) {
		s.lossyTickCount = min(s.lossyTickCount+1, maxLossyTickCount)
	} else {
		s.lossyTickCount = max(s.lossyTickCount-1, 0)
	}
	switch s.isLate = sample.lateness >= minTickLateness; {
	case s.isLate:
		s.score, s.cause = s.score+lateTickPoints, "its timers fire late, for lack of CPU time"
	case sample.isMajority(sample.lossyCount):
		s.score, s.cause = s.score+lossyTickPoints, "it loses packets with most of its peers"
	case sample.isTied() && !s.isSlow:
	default:
		s.score--
	}
	s.score = min(max(s.score, 0), maxScore)
	s.isSlow = s.score >= slowScore || s.isSlow && s.score > 0
}

func (s *slowness) isLossy() bool { return s.lossyTickCount >= minLossyTickCount }

// getTimeoutFactor is also high while most peers hear the host late or not at all. That alone is a partition, and no slowness.
// Losses with a third of the peers count at once, because the first suspicion can precede the first point.
func (s *slowness) getTimeoutFactor(current tickSample) int {
	if current.isMajority(current.staleEchoCount) {
		return MaxTimeoutFactor
	}
	if s.score == 0 && current.lossyCount >= minImpairedPeerCount && 3*current.lossyCount >= current.heardCount {
		return 1 + lossyTickPoints
	}
	return min(1+s.score, MaxTimeoutFactor)
}

func (m *Monitor) samplePathsLocked() (sample tickSample) {
	countUntil := func(count *int, expiry time.Duration) {
		if m.clock.elapsed < expiry {
			*count++
		}
	}
	for _, p := range m.peers {
		countUntil(&sample.heardCount, p.path.heardExpiry)
		countUntil(&sample.lossyCount, p.path.lossExpiry)
		countUntil(&sample.staleEchoCount, p.path.staleEchoExpiry)
	}
	return sample
}

func (m *Monitor) judgeTickLocked(pending *effects, lateness time.Duration) {
	sample := m.samplePathsLocked()
	sample.lateness = lateness
	if m.slowness.recordTick(sample); m.local.Slow != m.slowness.isSlow {
		m.local.Slow = m.slowness.isSlow
		m.publishLocalLocked()
		pending.changed = append(pending.changed, m.host)
	}
}

// takeSlownessFlagsLocked returns the flags about slowness for the next heartbeat to p.
func (m *Monitor) takeSlownessFlagsLocked(p *peer) uint16 {
	selectFlag := func(flag uint16, isSet bool) uint16 {
		if isSet {
			return flag
		}
		return 0
	}
	flags := selectFlag(flagSlow, m.local.Slow) | selectFlag(flagLate, m.slowness.isLate) |
		selectFlag(flagLoss, p.path.hasUnreportedLoss) | selectFlag(flagSlowReplica, m.clock.elapsed < p.slowReplicaExpiry)
	p.path.hasUnreportedLoss = false
	return flags
}

// GetTimeoutFactor returns the factor, from 1 to MaxTimeoutFactor, for a timeout after which the local host alone
// blames a peer. It grows with the evidence that the local host causes the delay.
func (m *Monitor) GetTimeoutFactor() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return max(m.slowness.getTimeoutFactor(m.samplePathsLocked()), m.delay.getFactor())
}

// IsSilent reports whether the watched host has been suspect for longer than the local host's own slowness explains. It can
// turn true without a call of the subscribers.
func (m *Monitor) IsSilent(host ids.HostID) bool {
	status := m.GetStatus(host)
	return status.Suspect && status.Silence >= SuspectTimeout*time.Duration(m.GetTimeoutFactor())
}

// ReportSlowReplica tells the watched host, for duration, that its disk replicas delay the local host's writes.
// A slow host reports nobody, because any of its connections may stall.
func (m *Monitor) ReportSlowReplica(host ids.HostID, duration time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.slowness.isSlow {
		return
	}
	if now := m.advanceClockLocked(); host == m.host {
		m.slowness.slowReplicaExpiry = now + duration
	} else if p := m.peers[host]; p != nil {
		p.slowReplicaExpiry = now + duration
	}
}

// DescribeSlowness returns why the local host is slow by its own score or by ReportSlowReplica, or "".
func (m *Monitor) DescribeSlowness() string {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case m.slowness.isSlow:
		return m.slowness.cause
	case m.clock.elapsed < m.slowness.slowReplicaExpiry:
		return "its disk replicas confirm writes much later than the others; check its storage and its link"
	}
	return ""
}

// SetTimerDelay makes the monitor's timer wait for delayTimer(delay) instead of delay. A simulation has no other way to starve it.
func (m *Monitor) SetTimerDelay(delayTimer func(delay time.Duration) time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.delayTimer = delayTimer
}

// OmitSlowness returns the status that the host would have if it were not slow.
func (s Status) OmitSlowness() Status {
	s.Slow = false
	return s
}
