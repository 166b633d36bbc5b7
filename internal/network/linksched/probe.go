package linksched

import (
	"slices"
	"time"

	"evac/internal/base/ids"
)

const (
	probeInterval     = 25 * time.Millisecond
	probesPerRound    = 2
	roundsPerInterval = 4
	// minProbedFraction is the share of the link that paced traffic must use for probing to continue.
	// Less traffic says nothing about the link rate.
	minProbedFraction = 0.01
)

// GetProbeRequests returns the peers to which the caller should measure the round-trip time, for
// RecordRoundTrip. Without a reader, the scheduler keeps its configured rate.
func (s *Scheduler) GetProbeRequests() <-chan ids.HostID { return s.probeRequests }

// RecordRoundTrip reports the result of a probe, excluding the delays in both processes.
func (s *Scheduler) RecordRoundTrip(peer ids.HostID, roundTrip time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isPacing && roundTrip > 0 {
		s.paths.recordRoundTrip(time.Now(), peer, roundTrip, s.probeTimer == nil)
	}
}

// GetSchedulingDelay returns the mean lateness of the probe timer, which grows when the host is
// short of processor time. It returns zero while too little paced traffic flows for probing.
func (s *Scheduler) GetSchedulingDelay() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.probeTimer == nil {
		return 0
	}
	return s.estimator.schedulingDelay
}

func (s *Scheduler) requestProbe(peer ids.HostID) {
	select {
	case s.probeRequests <- peer:
	default:
	}
}

func (s *Scheduler) hasMeasurableTrafficLocked() bool {
	return float64(s.estimator.pacedByteCount) >= s.estimator.rate*minProbedFraction*(roundsPerInterval*probeInterval).Seconds()
}

// startProbingLocked starts the probe timer once an interval has measurable paced traffic, a guest waits, or the link is critical.
func (s *Scheduler) startProbingLocked(now time.Time) {
	switch {
	case s.probeTimer != nil:
	case s.hasMeasurableTrafficLocked(), s.burst.waitTime.Equal(now), s.isCriticalLocked(now):
		s.estimator.startInterval(now)
		s.probeRound, s.probeDueTime, s.probeTimer = 0, now, time.AfterFunc(0, s.runProbeRound)
	case now.Sub(s.estimator.intervalStart) > roundsPerInterval*probeInterval:
		s.estimator.startInterval(now)
	}
}

func (s *Scheduler) runProbeRound() {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	s.estimator.recordTimerLateness(now.Sub(s.probeDueTime))
	s.applyStallAllowanceLocked(now)
	if !s.isPacing || s.probeRound == roundsPerInterval && !s.finishIntervalLocked(now) {
		s.probeTimer = nil
		return
	}
	s.probeRound++
	for range probesPerRound {
		if peer, ok := s.paths.claimNextProbe(now); ok {
			s.requestProbe(peer)
		}
	}
	s.probeDueTime = now.Add(probeInterval)
	s.probeTimer.Reset(probeInterval)
}

// finishIntervalLocked reports whether probing continues.
func (s *Scheduler) finishIntervalLocked(now time.Time) bool {
	observed, isMeasurable := s.paths.takeObservation(now), s.hasMeasurableTrafficLocked()
	for direction := range s.buckets {
		b := &s.buckets[direction]
		observed.wasExhausted = observed.wasExhausted || b.wasExhausted
		observed.wasSuspended = observed.wasSuspended || b.wasSuspended
		observed.hasWaiters = observed.hasWaiters || len(b.waiters) > 0
		b.wasExhausted, b.wasSuspended = false, slices.ContainsFunc(b.waiters, (*Flow).isSuspendedLocked)
	}
	// Paced traffic that a too low estimate starves must still be able to raise it.
	isMeasurable = isMeasurable || observed.wasExhausted
	s.recordStandingDelayLocked(now, observed)
	if s.isCriticalLocked(now) {
		s.latencyDetector.intervalCount = 0 // Its pause would stop the copy.
		s.estimator.raiseRate(now, s.estimator.getThroughput(now)/targetUtilization)
	}
	observed.wasSuspended = observed.wasSuspended || s.latencyDetector.isPausing()
	if s.latencyDetector.recordThroughput(s.estimator.getThroughput(now)) {
		s.paths.restoreBaselines()
	}
	if addedLatency := s.latencyDetector.recordInterval(now, observed, &s.estimator); addedLatency > 0 {
		s.paths.raiseBaselines(addedLatency)
		s.provenQueueExpiry = now // The delay has outlasted a pause, so it was no queue of the paced classes.
	}
	if s.latencyDetector.isPausing() {
		s.applyRateLocked(now, (roundsPerInterval+1)*probeInterval)
	} else if isMeasurable {
		s.applyRateLocked(now, s.estimator.updateRate(now, observed))
	}
	hasGuestWaited := s.burst.updateRate(now, observed, &s.estimator)
	s.paths.expirePaths(now)
	s.estimator.startInterval(now)
	s.probeRound = 0
	return isMeasurable || hasGuestWaited || s.isCriticalLocked(now) || s.latencyDetector.intervalCount > 0 || now.Before(s.estimator.drainedTime)
}

func (s *Scheduler) expireEstimateLocked(now time.Time) {
	if s.estimator.expireRate(now) {
		s.applyRateLocked(now, 0)
	}
}

func (s *Scheduler) applyRateLocked(now time.Time, drainDuration time.Duration) {
	rate := s.estimator.rate
	if s.isCriticalLocked(now) {
		rate, drainDuration = s.estimator.configuredRate, 0
	}
	for direction := range s.buckets {
		s.buckets[direction].setRate(now, rate*targetUtilization, drainDuration)
	}
	s.applyStallAllowanceLocked(now)
}

func (s *Scheduler) applyStallAllowanceLocked(now time.Time) {
	for direction := range s.buckets {
		s.buckets[direction].stallAllowance = s.getStallAllowanceLocked(now)
	}
}
