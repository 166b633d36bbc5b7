package linksched

import (
	"math"
	"time"
)

const (
	// congestionDelay is the standing queue delay above which the link counts as congested.
	congestionDelay = 3 * time.Millisecond
	// A host that is short of processor time delays the probes to every peer, as a queue does, but
	// sending less does not help it. A delay below schedulingDelayFactor times the mean lateness of
	// the probe timer, over about schedulingDelaySampleCount rounds, is therefore no congestion. The same
	// holds for the mean jitter.
	schedulingDelayFactor      = 8
	schedulingDelaySampleCount = 16
	peakDelaySampleCount       = 128
	// A policer drops instead of queueing. It shows as a loss of policedLossFraction of the probes, over
	// about averageTimeConstant, which is far more than a working network loses at random.
	policedLossFraction = 0.08
	// decreaseMargin offsets the bytes that a sender counts while they fill the queue.
	decreaseMargin = 0.96
	// deliveredFraction is the part of the admitted rate that counts as all of it.
	deliveredFraction = 0.97
	// maxDrainDuration limits the pause of the paced classes after a decrease.
	maxDrainDuration = time.Second
	// One decrease divides the rate by at most maxDecreaseFactor, down to minRateFraction of the
	// configured rate.
	maxDecreaseFactor = 16
	minRateFraction   = 0.005
	// The relative increase per interval starts at minGrowth and is multiplied by growthFactor while
	// no queue appears. A tenfold recovery takes 11 intervals.
	minGrowth    = 0.02
	growthFactor = 1.5
	maxGrowth    = 0.5
	// increaseHoldoff follows each decrease.
	increaseHoldoff = 300 * time.Millisecond
	// maxSuspendedIntervalCount spans one preemption. Later intervals may lower the rate again.
	maxSuspendedIntervalCount = int(maxPreemptionDuration/(roundsPerInterval*probeInterval)) + 1
	// estimateLifetime is how long a reduced rate is kept when no traffic is limited by it.
	estimateLifetime = 10 * time.Second
	// averageTimeConstant spans several cycles of decrease and increase.
	averageTimeConstant = time.Second
)

// observation summarizes one interval.
type observation struct {
	// hasDelay is false if too few peers answered.
	hasDelay bool
	// standingDelay is the lowest queue delay to any peer; latestDelay covers only the last probes.
	standingDelay, latestDelay time.Duration
	// jitter is the gap between the two lowest delays. Without a queue, standingDelay has about the same mean.
	jitter time.Duration
	// lossFraction is the part of the probes that was lost, apart from those to the peer that has lost most.
	lossFraction float64
	// wasExhausted reports whether a request had to wait for tokens.
	wasExhausted bool
	// wasSuspended reports whether grants were withheld, so that the throughput is not the link rate.
	wasSuspended bool
	// hasWaiters reports whether a request is pending at the end of the interval.
	hasWaiters bool
}

// estimator derives the link rate from the fact that a link with a standing queue is fully used:
// its rate is the throughput of its busier direction.
type estimator struct {
	configuredRate float64
	rate           float64
	growth         float64
	// provenRate is the highest throughput without a delay since the last decrease, and at least the rate after that decrease.
	provenRate float64
	// allowance and previousDelay belong to updateAllowance.
	allowance     delayAllowance
	previousDelay time.Duration
	// underusedThroughput is that of the last interval that has widened the windows, which ended at underusedTime.
	underusedThroughput float64
	underusedTime       time.Time
	// averageRate is the exponential moving average of rate as of averageTime.
	averageRate float64
	averageTime time.Time

	// schedulingDelay is the exponential moving average of the lateness of the probe timer.
	schedulingDelay time.Duration
	// peakSchedulingDelay is its maximum, which decays over peakDelaySampleCount rounds.
	peakSchedulingDelay time.Duration
	// jitter and lossFraction are the moving averages of the observations.
	jitter       time.Duration
	lossFraction float64
	background   backgroundLoss

	intervalStart  time.Time
	byteCounts     [2]int // per direction, since intervalStart
	pacedByteCount int

	// suspendedIntervalCount counts the consecutive intervals with observation.wasSuspended.
	suspendedIntervalCount int
	// drainedTime is when the queue that caused the last decrease is gone from the probes.
	drainedTime time.Time
	// drainedDelay is that of the last drain, until half of it is gone or updateAllowance has seen it.
	drainedDelay time.Duration
	// confirmedTime is the last time at which the link or the rate limited the traffic.
	confirmedTime time.Time
}

func newEstimator(configuredRate float64) estimator {
	return estimator{configuredRate: configuredRate, rate: configuredRate, provenRate: configuredRate, averageRate: configuredRate, growth: minGrowth}
}

// updateAverage must precede every change of rate.
func (e *estimator) updateAverage(now time.Time) {
	e.averageRate = e.rate + (e.averageRate-e.rate)*math.Exp(-now.Sub(e.averageTime).Seconds()/averageTimeConstant.Seconds())
	e.averageTime = now
}

func (e *estimator) recordTimerLateness(lateness time.Duration) {
	e.schedulingDelay += (lateness - e.schedulingDelay) / schedulingDelaySampleCount
	e.peakSchedulingDelay = max(lateness, e.peakSchedulingDelay-e.peakSchedulingDelay/peakDelaySampleCount)
}

// getStallAllowance returns the queue that bridges most waits for a processor. It stays below getNoiseDelay.
func (e *estimator) getStallAllowance() time.Duration {
	return min(schedulingDelayFactor/2*e.schedulingDelay, windowDuration)
}

func (e *estimator) startInterval(now time.Time) {
	e.intervalStart, e.byteCounts, e.pacedByteCount = now, [2]int{}, 0
}

// getNoiseDelay returns the highest delay that is no evidence of a queue at rate. On a very slow link,
// that is the transmission time of the smallest window, which a single sender may send at once.
func (e *estimator) getNoiseDelay(rate float64) time.Duration {
	return max(congestionDelay, schedulingDelayFactor*max(e.schedulingDelay, e.jitter), time.Duration(minWindowQuantumCount*minQuantumBytes/rate*float64(time.Second)))
}

func (e *estimator) getThroughput(now time.Time) float64 {
	return float64(max(e.byteCounts[Egress], e.byteCounts[Ingress])) / now.Sub(e.intervalStart).Seconds()
}

// updateRate evaluates the interval. It returns the time for which grants must stop to drain the queue.
func (e *estimator) updateRate(now time.Time, observed observation) (drainDuration time.Duration) {
	e.updateAverage(now)
	if observed.wasExhausted {
		e.confirmedTime = now
	}
	if e.suspendedIntervalCount++; !observed.wasSuspended {
		e.suspendedIntervalCount = 0
	}
	if observed.hasDelay && observed.standingDelay < e.drainedDelay/2 {
		e.drainedDelay = 0
	}
	if !observed.hasDelay || e.intervalStart.Before(e.drainedTime) {
		return 0
	}
	throughput, threshold := e.getThroughput(now), e.getNoiseDelay(e.rate)
	isThroughputValid := !observed.wasSuspended || e.suspendedIntervalCount > maxSuspendedIntervalCount
	if observed.standingDelay <= threshold {
		// The limit keeps the one interval in which a queue appears from counting as jitter.
		e.jitter += (min(observed.jitter, threshold) - e.jitter) / schedulingDelaySampleCount
		e.provenRate = max(e.provenRate, throughput)
	}
	threshold = max(threshold, e.updateAllowance(now, observed, throughput))
	e.lossFraction += (observed.lossFraction - e.lossFraction) * float64(roundsPerInterval*probeInterval) / float64(averageTimeConstant)
	e.background.recordInterval(now, observed.lossFraction, e.rate <= e.configuredRate*minRateFraction)
	backgroundFraction := e.background.getFraction(now)
	isPoliced := e.lossFraction > backgroundFraction+policedLossFraction
	switch {
	case observed.standingDelay > threshold && !isPoliced && e.isRateDelivered(throughput, observed):
		// This is latency, or a queue that no longer grows. Draining it costs less than a lower rate would.
		return e.drainQueue(now, observed)
	case (observed.standingDelay > threshold || isPoliced) && isThroughputValid:
		if e.lossFraction = 0; observed.standingDelay <= threshold {
			// An interval of a slow link counts one or two whole quanta, and losses outlast their cause.
			throughput += minQuantumBytes / 2 / now.Sub(e.intervalStart).Seconds()
		}
		if observed.standingDelay > maxDelayAllowance && now.Sub(e.underusedTime) < returnTimeout {
			throughput = min(throughput, e.underusedThroughput) // The rest has filled the queue.
		}
		e.lowerRate(now, throughput)
		return e.drainQueue(now, observed)
	case observed.wasExhausted && observed.latestDelay < threshold && observed.lossFraction <= backgroundFraction && now.Sub(e.drainedTime) > increaseHoldoff:
		e.rate = min(e.rate*(1+e.growth), e.configuredRate)
		e.growth = min(e.growth*growthFactor, maxGrowth)
	}
	return 0
}

// lowerRate takes the throughput of a link that was full.
func (e *estimator) lowerRate(now time.Time, throughput float64) {
	e.updateAverage(now)
	e.rate = min(e.rate, max(throughput*decreaseMargin, e.rate/maxDecreaseFactor, e.configuredRate*minRateFraction))
	e.provenRate, e.growth, e.confirmedTime = e.rate, minGrowth, now
}

// isRateDelivered reports whether the link has carried all that the rate admits. A link that is slower than that either
// holds the senders back, or has a queue that grows during the interval.
func (e *estimator) isRateDelivered(throughput float64, observed observation) bool {
	growthFraction := float64(observed.latestDelay-observed.standingDelay) / float64(roundsPerInterval*probeInterval/2)
	return observed.wasExhausted && throughput*(1-growthFraction) >= deliveredFraction*e.rate*targetUtilization
}

// drainQueue returns the time for which grants must stop.
func (e *estimator) drainQueue(now time.Time, observed observation) time.Duration {
	drainDuration := min(observed.latestDelay, maxDrainDuration)
	e.drainedTime, e.drainedDelay = now.Add(2*drainDuration), drainDuration
	return drainDuration
}

// raiseRate takes a rate that the link has carried.
func (e *estimator) raiseRate(now time.Time, deliveredRate float64) {
	e.updateAverage(now)
	e.rate = max(e.rate, min(deliveredRate, e.configuredRate))
}

// expireRate reports whether it restored the configured rate.
func (e *estimator) expireRate(now time.Time) bool {
	if e.rate == e.configuredRate || now.Sub(e.confirmedTime) < estimateLifetime {
		return false
	}
	e.updateAverage(now)
	e.rate, e.provenRate = e.configuredRate, e.configuredRate
	return true
}
