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
	// The delay of a full queue or of a new route varies by less than maxDelayVariation.
	maxDelayVariation = 1.5
	// A delay that ends in a pause and returns within returnTimeout is that of a full queue, which does not grow with the windows.
	returnTimeout = 4 * roundsPerInterval * probeInterval
)

// latencyDetector tells a queue of the local host's traffic from a rise in the latency to all peers,
// which would otherwise drive the rate to minRateFraction on an idle link. A constant delay proves
// nothing, because a full queue has one too. See journal/migration/link-scheduler.md.
type latencyDetector struct {
	// intervalCount counts the consecutive intervals with a standing delay, whose range is from minDelay to maxDelay.
	intervalCount      int
	minDelay, maxDelay time.Duration
	// delayedThroughput is the moving average of those intervals before the pause.
	delayedThroughput float64
	// drainedDelay has ended in the last pause, and drainedThroughput has caused it if it returns before drainedExpiry.
	drainedDelay      time.Duration
	drainedThroughput float64
	drainedExpiry     time.Time
	// initialRate is the estimate at the last interval without a standing delay.
	initialRate float64
	// pausedThroughput is that at the end of the last pause, and averageThroughput covers the intervals after it.
	pausedThroughput       float64
	averageThroughput      float64
	remainingIntervalCount int
}

// recordInterval returns the latency that the caller must add to the baselines. It lowers the rate of e if the delay proves a full queue.
func (d *latencyDetector) recordInterval(now time.Time, observed observation, e *estimator) (addedLatency time.Duration) {
	if observed.hasDelay && observed.standingDelay <= e.getNoiseDelay(d.initialRate) {
		if d.isPausing() {
			d.drainedDelay, d.drainedThroughput, d.drainedExpiry = d.minDelay, d.delayedThroughput, now.Add(returnTimeout)
		}
		d.intervalCount, d.initialRate = 0, e.rate
		return 0
	}
	if now.Before(d.drainedExpiry) && observed.hasDelay && areDelaysSimilar(observed.standingDelay, d.drainedDelay) {
		e.allowance, d.drainedExpiry = delayAllowance{}, now
		e.lowerRate(now, d.drainedThroughput)
	}
	// Without waiters, the flows may be blocked behind a backlog that is still draining.
	isInconclusive := d.isPausing() && (!observed.hasWaiters || e.getThroughput(now) > maxPausedUtilization*d.initialRate)
	if !observed.hasDelay || isInconclusive {
		d.intervalCount = 0
		return 0
	}
	d.minDelay, d.maxDelay = min(d.minDelay, observed.standingDelay), max(d.maxDelay, observed.standingDelay)
	// The windows cover a short delay that varies, so a pause would only cost its time.
	isJitter := !d.isPausing() && d.minDelay <= maxDelayAllowance && !areDelaysSimilar(d.minDelay, d.maxDelay)
	if d.intervalCount == 0 || isJitter {
		d.intervalCount, d.minDelay, d.maxDelay = 0, observed.standingDelay, observed.standingDelay
	}
	if !d.isPausing() {
		d.delayedThroughput += (e.getThroughput(now) - d.delayedThroughput) / float64(min(d.intervalCount+1, persistentIntervalCount/2))
	}
	if d.intervalCount++; d.intervalCount < persistentIntervalCount+pauseIntervalCount {
		return 0
	}
	d.intervalCount, d.remainingIntervalCount = 0, confirmationIntervalCount
	d.pausedThroughput, d.averageThroughput = e.getThroughput(now), 0
	return d.minDelay
}

func areDelaysSimilar(a, b time.Duration) bool {
	return float64(max(a, b)) <= maxDelayVariation*float64(min(a, b))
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
