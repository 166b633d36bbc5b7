package liveness

import (
	"slices"
	"time"

	"evac/internal/base/ids"
)

// GetWitnessedSilence returns the part of the effective silence of host throughout which the local host has had
// contact with a majority of witnesses, itself included if it is one. The rest of the silence says
// nothing about host, because the local host was cut off or starved. All hosts must be watched.
func (m *Monitor) GetWitnessedSilence(host ids.HostID, witnesses []ids.HostID) time.Duration {
	silence := m.GetStatus(host).EffectiveSilence
	if len(witnesses) == 0 {
		return 0
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	contacts := make([]time.Duration, len(witnesses))
	for index, witness := range witnesses {
		if witness == m.host {
			contacts[index] = silence
		} else if p := m.peers[witness]; p != nil && p.hasContact && m.clock.elapsed-p.lastContact < SuspectTimeout {
			contacts[index] = m.clock.elapsed - p.contactStart
		}
	}
	slices.Sort(contacts)
	return min(silence, contacts[(len(contacts)-1)/2])
}
