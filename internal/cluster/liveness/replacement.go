package liveness

import (
	"time"

	"evac/internal/base/ids"
)

// The replacement of a leaving host's replicas would take processors and disks from running migrations, and from the
// guests of a busy host. It yields to both until a point of the notice between these fractions. The rest is left for the replacement.
const (
	minYieldFraction = 0.25
	maxYieldFraction = 0.4
)

// SetMigrating tells the watchers, with the next heartbeat, whether the local host is evacuating VMs.
func (m *Monitor) SetMigrating(isMigrating bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.isMigrating = isMigrating
}

// SetDrainTimeout tells the watchers, with the next heartbeat, whether the local Deadline is only the drain timeout of
// an exiting agent. Replacements then do not yield to a CPU shortage, which would delay the exit by minutes.
func (m *Monitor) SetDrainTimeout(hasDrainTimeout bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.local.HasDrainTimeout = hasDrainTimeout
	m.publishLocalLocked()
}

// IsAnyHostMigrating reports whether the local host, or a watched one that is not suspect, is evacuating VMs.
func (m *Monitor) IsAnyHostMigrating() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, p := range m.peers {
		if p.latest.flags&flagMigrating != 0 && p.watchCount > 0 && !p.status.Suspect {
			return true
		}
	}
	return m.isMigrating
}

// GetReplacementDelay returns when to ask again about replacing host's replica of a resource that has no other
// problem. key identifies the resource and is random, which spreads the replacements. The result is not
// positive if the replacement is due.
func (m *Monitor) GetReplacementDelay(host ids.HostID, key uint64) time.Duration {
	s := m.GetStatus(host)
	if !s.Leaving || s.Deadline.IsZero() || s.Suspect || !m.IsAnyHostMigrating() && (s.HasDrainTimeout || !m.isShortOfCPU()) {
		return 0
	}
	const stepCount = 1000
	position := float64(key%stepCount) / stepCount
	yieldTime := (minYieldFraction + position*(maxYieldFraction-minYieldFraction)) * float64(s.Deadline.Sub(s.noticeTime))
	return min(time.Duration(yieldTime)-time.Since(s.noticeTime), heartbeatInterval+time.Duration(position*float64(SuspectTimeout)))
}

// setDeadline keeps the time of the first notice when a later one moves the deadline.
func (s *Status) setDeadline(deadline, now time.Time) {
	if deadline.IsZero() {
		s.noticeTime = time.Time{}
	} else if s.Deadline.IsZero() {
		s.noticeTime = now
	}
	s.Deadline = deadline
}
