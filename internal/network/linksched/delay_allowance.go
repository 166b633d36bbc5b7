package linksched

import (
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/slidingwindow"
)

// A window that covers only the lowest round trip limits the throughput whenever the latency rises, and the estimator would
// take that throughput for the link rate. The windows therefore also cover the recent delays. That tests their cause: a
// queue grows with the windows, and a latency does not. See journal/migration/windows-under-jitter.md.
const (
	// maxDelayAllowance bounds that test. A longer delay to all peers counts as a queue.
	maxDelayAllowance = 100 * time.Millisecond
	// delayAllowanceFactor is the ratio of the allowance to a delay of the probes, which is the lowest of several.
	delayAllowanceFactor = 2
	// Below underusedFraction of a rate that the link has carried, a delay is more likely a latency than a queue.
	underusedFraction = 0.85
	// A delay counts for one to two delayAllowancePeriod.
	delayAllowancePeriod = 2 * time.Second
)

// delayAllowance is the highest recent delay, up to maxDelayAllowance. The zero value is zero.
type delayAllowance struct{ peak slidingwindow.Peak }

func (a *delayAllowance) recordDelay(delay time.Duration) {
	a.peak.AdvancePeriod(delayAllowancePeriod)
	a.peak.Current = max(a.peak.Current, int(min(delay, maxDelayAllowance)))
}

func (a *delayAllowance) getDuration() time.Duration {
	a.peak.AdvancePeriod(delayAllowancePeriod)
	return time.Duration(a.peak.GetMax())
}

// updateAllowance returns the standing delay up to which the interval is no evidence of a queue.
func (e *estimator) updateAllowance(now time.Time, observed observation, throughput float64) (toleratedDelay time.Duration) {
	isRepeated := e.previousDelay > maxDelayAllowance/delayAllowanceFactor
	// An interval of a slow link has few quanta.
	isUnderused := throughput+minWindowQuantumCount*minQuantumBytes/(roundsPerInterval*probeInterval).Seconds() < underusedFraction*min(e.provenRate, e.rate)
	// On a link that has collapsed, the backlog of the sockets can outlast a drain too.
	hasOutlastedDrain := e.drainedDelay > 0 && e.rate > e.configuredRate/2
	switch e.previousDelay, e.drainedDelay = observed.standingDelay, 0; {
	case observed.standingDelay > maxDelayAllowance && (isRepeated || !isUnderused):
		e.allowance = delayAllowance{}
	case !isUnderused && hasOutlastedDrain: // A queue of the paced classes would be gone.
		e.allowance.recordDelay(delayAllowanceFactor * observed.latestDelay)
	case !isUnderused:
	case observed.standingDelay > maxDelayAllowance: // One interval may be a stall of the machine.
		return observed.standingDelay
	default:
		// If throughput is the link rate, a step adds at most half of maxDelayAllowance to the queue of one flow.
		limit := e.allowance.getDuration() + time.Duration(float64(maxDelayAllowance/2)*throughput/e.rate)
		e.allowance.recordDelay(min(delayAllowanceFactor*observed.latestDelay, limit))
		e.underusedThroughput, e.underusedTime = throughput, now
		return max(observed.standingDelay, e.allowance.getDuration())
	}
	return e.allowance.getDuration()
}

// RecordCallTime reports the duration of a short call between this host and peer. Unlike a probe, it includes the
// scheduling delays of both processes, as the credit and the acknowledgments of a stream do.
func (s *Scheduler) RecordCallTime(peer ids.HostID, duration time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p := s.paths.byPeer[peer]; p != nil {
		p.callAllowance.recordDelay(duration - p.baseline)
	}
}

// GetDelayAllowance returns the time beyond the lowest round trip to peer that a window should cover. It is at most the
// link time of defaultWindowBytes.
func (s *Scheduler) GetDelayAllowance(peer ids.HostID) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.isPacing {
		return 0
	}
	return min(s.getDelayAllowanceLocked(peer), convertToDuration(defaultWindowBytes, s.estimator.rate))
}

func (s *Scheduler) getDelayAllowanceLocked(peer ids.HostID) time.Duration {
	allowance := s.estimator.allowance.getDuration()
	if p := s.paths.byPeer[peer]; p != nil {
		return max(allowance, p.callAllowance.getDuration())
	}
	return allowance
}
