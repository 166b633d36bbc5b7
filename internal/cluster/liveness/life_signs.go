package liveness

import (
	"time"

	"evac/internal/base/ids"
)

// MaxLifeExtension is the most by which signs of life postpone a timeout of the effective silence.
//
// A sign of life shows that the agent of a suspect host runs, and that it is starved or hears the local host: a
// late echo, a heartbeat of a late tick, or the answer to a call. Earlier traffic does not count, so a crash
// is detected no later. Neither do the heartbeats of a host that runs on time but receives nothing, because it cannot serve.
const MaxLifeExtension = 15 * time.Second

// HasLifeSign reports whether only a sign of life keeps the effective silence below FailureTimeout.
func (s Status) HasLifeSign() bool {
	return s.Suspect && s.EffectiveSilence < min(s.Silence, FailureTimeout)
}

// IsSendingHeartbeats is false before Start, after Close and while the heartbeats are suspended. The host must then
// give no answer that counts as a sign of life.
func (m *Monitor) IsSendingHeartbeats() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return !m.closed && !m.isSuspended
}

// RecordAnswer records that host has just answered a call, and that IsSendingHeartbeats was true there.
func (m *Monitor) RecordAnswer(host ids.HostID) {
	var pending effects
	m.mu.Lock()
	m.clock.advance(time.Now())
	if p := m.peers[host]; p != nil && p.watchCount > 0 && p.recordLifeSign(m.clock) {
		pending.changed = append(pending.changed, host)
	}
	m.mu.Unlock()
	m.applyEffects(pending)
}

// recordLifeSign reports whether the sign takes the effective silence below SuspectTimeout.
func (p *peer) recordLifeSign(clock activeClock) bool {
	if !p.status.Suspect {
		return false
	}
	wasSilent := p.getEffectiveSilence(clock) >= SuspectTimeout
	p.lifeSignTime = clock.elapsed
	return wasSilent && p.getEffectiveSilence(clock) < SuspectTimeout
}

// getEffectiveSilence ignores the signs of a host that is past its deadline, and may end at any moment.
func (p *peer) getEffectiveSilence(clock activeClock) time.Duration {
	silence := clock.elapsed - p.lastContact
	if !p.status.Deadline.IsZero() && clock.lastReading.After(p.status.Deadline) {
		return silence
	}
	return min(silence, max(clock.elapsed-p.lifeSignTime, silence-MaxLifeExtension))
}
