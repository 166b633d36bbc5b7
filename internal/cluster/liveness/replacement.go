package liveness

import (
	"time"

	"evac/internal/base/ids"
)

// noticeWindow is a part of a notice, in fractions of its length.
type noticeWindow struct{ start, end float64 }

// The replacement of a leaving host's replicas would take processors and disks from running migrations, and from the guests of a busy
// host. The replacements are therefore spread over one of these windows. See journal/disks/start-of-replacements.md.
var (
	// evacuatingWindow applies while the leaving host itself migrates VMs. It leaves most of the notice for the replacement.
	evacuatingWindow = noticeWindow{0.25, 0.4}
	// evacuatedWindow applies once it waits only for the replacements.
	evacuatedWindow = noticeWindow{0.06, 0.16}
	// contendedWindow replaces evacuatedWindow while other hosts migrate and the local one is short of CPU time.
	contendedWindow = noticeWindow{0.12, 0.22}
	// shortNoticeWindow applies to copies of data while a host migrates under a deadline before the end of this window.
	shortNoticeWindow = noticeWindow{0.5, 0.65}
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
	return m.hasMigratingHost(func(Status) bool { return true })
}

func (m *Monitor) hasMigratingHost(isIncluded func(Status) bool) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, p := range m.peers {
		if p.latest.flags&flagMigrating != 0 && p.watchCount > 0 && !p.status.Suspect && isIncluded(p.status) {
			return true
		}
	}
	return m.isMigrating && isIncluded(m.local)
}

func (m *Monitor) isHostMigrating(host ids.HostID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := m.peers[host]
	return host == m.host && m.isMigrating || p != nil && p.latest.flags&flagMigrating != 0
}

// GetReplacementDelay returns when to ask again about replacing host's replica of a resource that has no other
// problem. key identifies the resource and is random, which spreads the replacements. The result is not
// positive if the replacement is due.
func (m *Monitor) GetReplacementDelay(host ids.HostID, key uint64) time.Duration {
	s := m.GetStatus(host)
	if !s.Leaving || s.Deadline.IsZero() || s.Suspect {
		return 0
	}
	window := evacuatedWindow
	switch isAnyMigrating, isShortOfCPU := m.IsAnyHostMigrating(), m.isShortOfCPU(); {
	case m.isHostMigrating(host):
		window = evacuatingWindow
	case isAnyMigrating && isShortOfCPU:
		window = contendedWindow
	case !isAnyMigrating && (s.HasDrainTimeout || !isShortOfCPU):
		return 0
	}
	return window.computeDelay(s, key)
}

// GetCopyDelay is GetReplacementDelay for a replacement that copies data. That also yields to the migrations of a much shorter notice.
func (m *Monitor) GetCopyDelay(host ids.HostID, key uint64) time.Duration {
	s, delay := m.GetStatus(host), m.GetReplacementDelay(host, key)
	if !s.Leaving || s.Deadline.IsZero() || s.Suspect {
		return delay
	}
	windowEnd := s.noticeTime.Add(time.Duration(shortNoticeWindow.end * float64(s.Deadline.Sub(s.noticeTime))))
	if m.hasMigratingHost(func(other Status) bool { return !other.Deadline.IsZero() && other.Deadline.Before(windowEnd) }) {
		delay = max(delay, shortNoticeWindow.computeDelay(s, key))
	}
	return delay
}

// computeDelay returns the time until the point of key in the window of the notice of s, or until the next check if that is sooner.
func (w noticeWindow) computeDelay(s Status, key uint64) time.Duration {
	const stepCount = 1000
	position := float64(key%stepCount) / stepCount
	yieldTime := (w.start + position*(w.end-w.start)) * float64(s.Deadline.Sub(s.noticeTime))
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
