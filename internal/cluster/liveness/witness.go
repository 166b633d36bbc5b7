package liveness

import (
	"slices"
	"time"

	"evac/internal/base/ids"
)

// SetFirstContactTimeout makes GetWitnessedSilence return zero, for timeout from now, for each host that was never heard.
// Its VMs then do not fail over, and its disks are not reported lost.
func (m *Monitor) SetFirstContactTimeout(timeout time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.firstContactDeadline = time.Now().Add(timeout)
}

// GetWitnessedSilence returns the part of the effective silence of host throughout which the local host has had
// contact with a majority of witnesses, itself included if it is one. The rest of the silence says
// nothing about host, because the local host was cut off or starved. All hosts must be watched.
func (m *Monitor) GetWitnessedSilence(host ids.HostID, witnesses []ids.HostID) time.Duration {
	status := m.GetStatus(host)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.advanceClockLocked()
	isAwaited := status.Incarnation == 0 && time.Now().Before(m.firstContactDeadline)
	if len(witnesses) == 0 || isAwaited {
		return 0
	}
	silence := status.EffectiveSilence
	contacts := make([]time.Duration, len(witnesses))
	for index, witness := range witnesses {
		if witness == m.host {
			contacts[index] = silence
		} else if p := m.peers[witness]; p != nil && p.hasContact && m.clock.elapsed-p.lastContact < SuspectTimeout+p.allowance {
			contacts[index] = m.clock.elapsed - p.contactStart
		}
	}
	slices.Sort(contacts)
	return min(silence, contacts[(len(contacts)-1)/2])
}
