package liveness

import (
	"time"

	"evac/internal/base/ids"
)

// MaxLifeExtension is the most by which signs of life postpone a timeout of the effective silence. A common delay
// multiplies it by the host's delay factor, because a restart would then only load another late host.
//
// A sign of life shows that the agent of a suspect host runs, and that it is starved or hears the local host: a
// late echo, a heartbeat of a late tick, or the answer to a call. Earlier traffic does not count, so a crash
// is detected no later. Neither do the heartbeats of a host that runs on time but receives nothing, because it cannot serve.
//
// TCP acknowledgments count only for a host that is known to be starved: it has said so, or its agent has run since it became
// suspect. The heartbeats of a starved agent can be on time while its receivers wait for seconds. Any other host that sends
// only acknowledgments is frozen, and its VMs are better restarted.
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
	m.advanceClockLocked()
	if p := m.peers[host]; p != nil && p.watchCount > 0 {
		if p.recordLifeSign(m.clock) {
			pending.changed = append(pending.changed, host)
		}
		m.publishPeerLocked(host, p)
	}
	m.mu.Unlock()
	m.applyEffects(pending)
}

// checkAcknowledgmentsLocked records the latest TCP acknowledgment of a suspect, starved host as a sign of life.
func (m *Monitor) checkAcknowledgmentsLocked(host ids.HostID, p *peer) {
	hasRun := max(p.latestTime, p.lifeSignTime) >= p.lastContact+SuspectTimeout
	if isStarved := p.status.Slow || p.latest.flags&flagLate != 0 || hasRun; !isStarved || !p.status.Suspect {
		return
	}
	if age, isKnown := m.transport.GetAckAge(host); isKnown && m.clock.elapsed-age >= p.lastContact+SuspectTimeout {
		p.lifeSignTime = max(p.lifeSignTime, m.clock.elapsed-age)
	}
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

// getEffectiveSilence ignores the signs and the allowance of a host that is past its deadline, and may end at any moment.
func (p *peerContact) getEffectiveSilence(clock activeClock) time.Duration {
	silence := clock.elapsed - p.lastContact
	if !p.status.Deadline.IsZero() && clock.lastReading.After(p.status.Deadline) {
		return silence
	}
	maxExtension := MaxLifeExtension * (1 + p.allowance/allowancePerFactor)
	return max(min(silence, max(clock.elapsed-p.lifeSignTime, silence-maxExtension))-p.allowance, 0)
}
