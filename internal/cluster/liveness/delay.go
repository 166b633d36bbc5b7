package liveness

import (
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/network/transport"
)

// See journal/hosts/recovery-from-delay.md.
const (
	// roundTripPerFactor is the round trip that adds one to a delay factor.
	roundTripPerFactor = 250 * time.Millisecond
	// allowancePerFactor is the silence that each step of a delay factor excuses.
	allowancePerFactor = 4 * roundTripPerFactor
	// factorDecayInterval is the time in which a delay factor falls by one. It rises at once.
	factorDecayInterval = time.Second
	// minSparseFactor is the delay factor whose allowance outlasts a skipped heartbeat, also while the factor decays.
	minSparseFactor = 4
	// Delay is common from minDelayedPeerCount peers, and one in commonDelayDivisor. Fewer become suspect and lose their
	// leaderships, which is cheap. The elections for more would delay further hosts.
	minDelayedPeerCount, commonDelayDivisor = 3, 8
)

// delayEstimate follows a round trip. The zero value is healthy.
type delayEstimate struct {
	// excessFactor is the delay factor less one.
	excessFactor int
	// decayTime is on the activeClock.
	decayTime time.Duration
}

func (e *delayEstimate) recordRoundTrip(roundTrip, now time.Duration) {
	if measured := min(int(roundTrip/roundTripPerFactor), MaxTimeoutFactor-1); measured >= e.excessFactor {
		e.excessFactor, e.decayTime = measured, now+factorDecayInterval
	} else if now >= e.decayTime {
		e.excessFactor, e.decayTime = e.excessFactor-1, now+factorDecayInterval
	}
}

func (e delayEstimate) getFactor() int { return 1 + e.excessFactor }

func (e delayEstimate) getAllowance() time.Duration {
	return time.Duration(e.excessFactor) * allowancePerFactor
}

func (e delayEstimate) acceptsSparseHeartbeats() bool { return e.getFactor() >= minSparseFactor }

// pathTiming describes the round trips with one peer.
type pathTiming struct {
	// roundTrip is the latest one. It counts until roundTripExpiry, on the activeClock.
	roundTrip, roundTripExpiry time.Duration
	estimate                   delayEstimate
	hasSkippedTick             bool
}

func (d *pathTiming) recordEcho(received heartbeat, now time.Duration) {
	d.roundTrip, d.roundTripExpiry = max(now-received.echoTime-received.echoDelay, 0), now+FailureTimeout
}

// findMajorityRoundTrip returns the longest round trip that most of roundTrips reach. It sorts them.
func findMajorityRoundTrip(roundTrips []time.Duration) time.Duration {
	if len(roundTrips) < minImpairedPeerCount {
		return 0
	}
	slices.Sort(roundTrips)
	return roundTrips[(len(roundTrips)-1)/2]
}

// skipTick reports whether p gets no heartbeat in this tick. Two hosts that both have long round trips skip every second one.
func (p *peer) skipTick(local delayEstimate) bool {
	p.hasSkippedTick = !p.hasSkippedTick && local.acceptsSparseHeartbeats() && p.latest.flags&flagAcceptsSparse != 0
	return p.hasSkippedTick
}

// estimateCongestionLocked updates the delay estimates and the allowances of all peers.
func (m *Monitor) estimateCongestionLocked() transport.Congestion {
	now, roundTrips, delayedCount := m.clock.elapsed, make([]time.Duration, 0, len(m.peers)), 0
	for _, p := range m.peers {
		if now < p.roundTripExpiry {
			roundTrips = append(roundTrips, p.roundTrip)
		} else {
			p.roundTrip = 0
		}
		if p.estimate.recordRoundTrip(p.roundTrip, now); p.estimate.excessFactor > 0 {
			delayedCount++
		}
	}
	m.delay.recordRoundTrip(findMajorityRoundTrip(roundTrips), now)
	isDelayCommon := delayedCount >= minDelayedPeerCount && delayedCount*commonDelayDivisor >= len(roundTrips)
	congestion := transport.Congestion{
		DelayFactor: m.delay.getFactor(), PeerDelayFactors: map[ids.HostID]int{}, IsLossy: m.slowness.isLossy(), IsStalled: m.isStalledLocked(),
	}
	for host, p := range m.peers {
		excused := m.delay
		if p.estimate.excessFactor > m.delay.excessFactor {
			if congestion.PeerDelayFactors[host] = p.estimate.getFactor(); isDelayCommon {
				excused = p.estimate
			}
		}
		p.setAllowance(excused.getAllowance(), now)
	}
	return congestion
}

// setAllowance does not raise that of a suspect host that sends nothing, so the load after a crash does not hide the crash.
func (p *peer) setAllowance(allowance, now time.Duration) {
	if isSilent := p.status.Suspect && now-p.latestTime >= SuspectTimeout; !isSilent || allowance < p.allowance {
		p.allowance = allowance
	}
}

func (m *Monitor) isStalledLocked() bool {
	watchedCount, silentCount := 0, 0
	for _, p := range m.peers {
		if p.watchCount > 0 {
			if watchedCount++; m.clock.elapsed-p.lastContact > maxEchoAge {
				silentCount++
			}
		}
	}
	return silentCount >= minDelayedPeerCount && (watchedCount-silentCount)*commonDelayDivisor < watchedCount
}
