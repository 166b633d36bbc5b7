package linksched

import "time"

// A standing delay that outlasts persistentIntervalCount intervals stops the paced classes. If it also
// outlasts pauseIntervalCount more, it is latency of the path.
const (
	persistentIntervalCount = 8
	pauseIntervalCount      = 5
)

// latencyDetector tells a queue of the local host's traffic from a rise in the latency to all peers,
// which would otherwise drive the rate to minRateFraction on an idle link. A constant delay proves
// nothing, because a full queue has one too. See journal/link-scheduler.md.
type latencyDetector struct {
	// intervalCount counts the consecutive intervals with a standing delay, and minDelay is their lowest.
	intervalCount int
	minDelay      time.Duration
}

// recordInterval returns the latency that the caller must add to the baselines.
func (d *latencyDetector) recordInterval(observed observation, noiseDelay time.Duration) (addedLatency time.Duration) {
	if !observed.hasDelay || observed.standingDelay <= noiseDelay {
		d.intervalCount = 0
		return 0
	}
	if d.intervalCount == 0 || observed.standingDelay < d.minDelay {
		d.minDelay = observed.standingDelay
	}
	if d.intervalCount++; d.intervalCount < persistentIntervalCount+pauseIntervalCount {
		return 0
	}
	d.intervalCount = 0
	return d.minDelay
}

func (d *latencyDetector) isPausing() bool { return d.intervalCount >= persistentIntervalCount }
