package liveness

import (
	"slices"
	"time"
)

// The common delay serves the timeouts that are shorter than one step of a delay factor, and so starts earlier and lasts longer.
// See journal/disks/many-slow-hosts.md.
const (
	// minCommonDelay is the shortest round trip that counts. maxCommonDelay bounds the effect of peers that wake from a freeze.
	minCommonDelay, maxCommonDelay = 100 * time.Millisecond, FailureTimeout
	// peakMemory is how long a round trip counts. It spans the fluctuations of a queue.
	peakMemory = 10 * time.Second
)

// peakRoundTrip is the longest recent round trip with one peer, which counts until expiry on the activeClock.
type peakRoundTrip struct{ value, expiry time.Duration }

// recordRoundTrip reports whether roundTrip is the new peak.
func (p *peakRoundTrip) recordRoundTrip(roundTrip, now time.Duration) (isPeak bool) {
	roundTrip = min(roundTrip, maxCommonDelay)
	if isPeak = roundTrip >= minCommonDelay && (roundTrip >= p.value || now >= p.expiry); isPeak {
		*p = peakRoundTrip{value: roundTrip, expiry: now + peakMemory}
	}
	return isPeak
}

// selectCommonDelay takes the peaks of some of peerCount peers, which it sorts.
func selectCommonDelay(peaks []time.Duration, peerCount int) time.Duration {
	rank := max(minImpairedPeerCount, peerCount/commonDelayDivisor)
	if len(peaks) < rank {
		return 0
	}
	slices.Sort(peaks)
	return peaks[len(peaks)-rank]
}

func (m *Monitor) updateCommonDelayLocked() {
	var peaks []time.Duration
	for _, p := range m.peers {
		if m.clock.elapsed < p.peak.expiry {
			peaks = append(peaks, p.peak.value)
		}
	}
	m.snapshots.commonDelay.Store(int64(selectCommonDelay(peaks, len(m.peers))))
}

// GetCommonDelay returns the round trip that the heartbeats with many peers have lately reached, or zero in a healthy network. A
// crashed, partitioned or single slow peer does not raise it. It never blocks.
func (m *Monitor) GetCommonDelay() time.Duration {
	return time.Duration(m.snapshots.commonDelay.Load())
}
