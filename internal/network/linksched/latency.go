package linksched

import "time"

// A standing delay that outlasts persistentIntervalCount intervals stops the paced classes. If it also
// outlasts pauseIntervalCount more, it is latency of the path.
const (
	persistentIntervalCount = 8
	pauseIntervalCount      = 5
	// A pause is inconclusive if the throughput stays above maxPausedUtilization of initialRate.
	maxPausedUtilization = 0.7
	// An added latency is revoked unless the throughput averages confirmationFactor times that of the
	// pause over confirmationIntervalCount intervals, because unpaced traffic may have filled the link.
	confirmationFactor        = 1.25
	confirmationIntervalCount = 50
)

// latencyDetector tells a queue of the local host's traffic from a rise in the latency to all peers,
// which would otherwise drive the rate to minRateFraction on an idle link. A constant delay proves
// nothing, because a full queue has one too. See journal/migration/link-scheduler.md.
type latencyDetector struct {
	// intervalCount counts the consecutive intervals with a standing delay, and minDelay is their lowest.
	intervalCount int
	minDelay      time.Duration
	// initialRate is the estimate at the last interval without a standing delay.
	initialRate float64
	// pausedThroughput is that at the end of the last pause, and averageThroughput covers the intervals after it.
	pausedThroughput       float64
	averageThroughput      float64
	remainingIntervalCount int
}

// recordInterval returns the latency that the caller must add to the baselines.
func (d *latencyDetector) recordInterval(now time.Time, observed observation, e *estimator) (addedLatency time.Duration) {
	if observed.hasDelay && observed.standingDelay <= e.getNoiseDelay(d.initialRate) {
		d.intervalCount, d.initialRate = 0, e.rate
		return 0
	}
	// Without waiters, the flows may be blocked behind a backlog that is still draining.
	isInconclusive := d.isPausing() && (!observed.hasWaiters || e.getThroughput(now) > maxPausedUtilization*d.initialRate)
	if !observed.hasDelay || isInconclusive {
		d.intervalCount = 0
		return 0
	}
	if d.intervalCount == 0 || observed.standingDelay < d.minDelay {
		d.minDelay = observed.standingDelay
	}
	if d.intervalCount++; d.intervalCount < persistentIntervalCount+pauseIntervalCount {
		return 0
	}
	d.intervalCount, d.remainingIntervalCount = 0, confirmationIntervalCount
	d.pausedThroughput, d.averageThroughput = e.getThroughput(now), 0
	return d.minDelay
}

// recordThroughput reports whether the caller must revoke the last added latency.
func (d *latencyDetector) recordThroughput(throughput float64) (mustRevoke bool) {
	if d.remainingIntervalCount == 0 {
		return false
	}
	d.remainingIntervalCount--
	d.averageThroughput += throughput / confirmationIntervalCount
	return d.remainingIntervalCount == 0 && d.averageThroughput < confirmationFactor*d.pausedThroughput
}

func (d *latencyDetector) isPausing() bool { return d.intervalCount >= persistentIntervalCount }
