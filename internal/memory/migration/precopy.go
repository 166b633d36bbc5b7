package migration

import (
	"context"
	"errors"
	"math"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/memory"
)

const (
	// The interval between scans during a round is scanIntervalFactor times the duration of a
	// scan, within these bounds.
	minScanInterval    = 25 * time.Millisecond
	maxScanInterval    = 250 * time.Millisecond
	scanIntervalFactor = 25
	// maxColdScanInterval replaces maxScanInterval while a round sends pages of at most maxColdScore, which were not
	// written for two minutes. A scan interrupts the guest once for each page table with a written page.
	maxColdScanInterval = time.Second
	maxColdScore        = 63
	// rateTimeConstant is the averaging period of the dirty rate and the invalidation rate.
	rateTimeConstant = 50 * time.Millisecond
	// sendRateTimeConstant is the averaging period of the achieved send rate.
	sendRateTimeConstant = 500 * time.Millisecond
	// minSendRateFraction keeps a sender that yields to a lower rank from planning for a slow link.
	minSendRateFraction = 0.25
	// throttleInterval lets the rates settle after a change of the throttle.
	throttleInterval = 4 * rateTimeConstant
	// endingDuration is the remaining transfer time at which the target is told of the pause.
	endingDuration = 200 * time.Millisecond
)

// precopyState is accessed only by Precopy and Finalize.
type precopyState struct {
	observation
	// dirty is scratch space for a scan, until the handoff takes it.
	dirty *memory.Bitmap
	// recent holds the pages of the last scan, and those of the scan before if that was brief.
	recent           *memory.Bitmap
	lastScanTime     time.Time
	lastThrottleTime time.Time
	lateness         latenessTimer
	// sendRateDeficit is the share of the link rate that the sender did not achieve while it had
	// pages queued, for example because the target is short of CPU time.
	sendRateDeficit       float64
	lastAcknowledgedBytes int64
	isFinalized           bool
}

// Precopy sends pages while the guest runs. It returns nil when the guest should be paused,
// because the remainder is small or because post-copy was chosen. The sender is then connected.
// Link breaks do not end the call. After ctx ends, a further call continues the transfer.
func (s *Sender) Precopy(ctx context.Context) (err error) {
	if s.precopy.isFinalized {
		return errors.New("migration was already finalized")
	}
	s.setPrecopying(true)
	defer s.setPrecopying(false)
	defer func() {
		if err != nil {
			s.setThrottle(0)
		}
	}()
	// The writes since an earlier call do not show that the rounds have stopped shrinking.
	s.precopy.lastScanTime, s.precopy.roundCount = time.Time{}, int(s.region.GetPageCount())
	timer := time.NewTimer(maxScanInterval)
	defer timer.Stop()
	for {
		if err := errors.Join(context.Cause(ctx), context.Cause(s.ctx)); err != nil {
			return err
		}
		start := time.Now()
		if err := s.measureRates(); err != nil {
			return err
		}
		interval := max(minScanInterval, time.Since(start)*scanIntervalFactor)
		s.updateWindows()
		switch next := s.advanceRounds(); next {
		case actionPause, actionPostcopy:
			state := s.precopy.observation
			s.logger.Debug("pre-copy ended", "postcopy", next == actionPostcopy, "rounds", state.roundIndex,
				"non_zero_pages", state.nonZeroCount, "remaining_pages", state.remainingCount, "wasted_pages", state.wastedCount,
				"dirty_pages_per_second", int(state.dirtyRate), "throttle", state.throttle)
			return nil
		case actionThrottle:
			if time.Since(s.precopy.lastThrottleTime) >= throttleInterval {
				s.precopy.lastThrottleTime = time.Now()
				s.setThrottle(computeThrottle(s.precopy.observation))
			}
		case actionContinue:
		}
		timer.Reset(min(interval, s.getMaxScanInterval()))
		select {
		case <-timer.C:
		case <-s.changed:
		case <-s.ctx.Done():
		case <-ctx.Done():
		}
	}
}

func (s *Sender) getMaxScanInterval() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pages.bulk.isInColdPass() {
		return maxColdScanInterval
	}
	return maxScanInterval
}

func (s *Sender) setPrecopying(isPrecopying bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isPrecopying = isPrecopying
	if isPrecopying {
		s.wakeSessionLocked()
	}
}

func (s *Sender) setThrottle(fraction float64) {
	s.throttleMu.Lock()
	defer s.throttleMu.Unlock()
	if s.throttle != fraction && (fraction == 0 || s.ctx.Err() == nil) {
		s.throttle = fraction
		s.options.Throttle(fraction)
	}
}

// collectDirty scans the region and defers the dirty pages. An error is permanent.
func (s *Sender) collectDirty(isFinal bool) (dirtyCount, invalidatedCount int, err error) {
	scan := s.region.Scan
	if isFinal {
		scan = s.region.ScanPaused
	}
	if err := scan(); err != nil {
		s.cancel(err)
		return 0, 0, err
	}
	state := &s.precopy
	state.dirty.Clear()
	s.tracker.Collect(state.dirty)
	dirtyCount = state.dirty.GetCount()
	if !isFinal && time.Since(state.lastScanTime) >= minScanInterval/2 {
		state.recent.Clear()
	}
	state.recent.AddAll(state.dirty)
	s.mu.Lock()
	defer s.mu.Unlock()
	return dirtyCount, s.pages.addDirty(state.dirty), nil
}

func (s *Sender) measureRates() error {
	dirtyCount, invalidatedCount, err := s.collectDirty(false)
	if err != nil {
		return err
	}
	state, now := &s.precopy, time.Now()
	state.wastedCount += invalidatedCount
	s.mu.Lock()
	acknowledgedBytes, isBacklogged := s.acknowledgedBytes, s.session != nil && s.pages.bulk.pages.GetCount() > 0 && !s.options.IsAwaitingGrant
	s.mu.Unlock()
	if elapsed := now.Sub(state.lastScanTime).Seconds(); !state.lastScanTime.IsZero() && elapsed > 0 {
		weight := -math.Expm1(-elapsed / rateTimeConstant.Seconds())
		state.dirtyRate += weight * (float64(dirtyCount)/elapsed - state.dirtyRate)
		state.invalidationRate += weight * (float64(invalidatedCount)/elapsed - state.invalidationRate)
		if isBacklogged {
			sendRate := float64(acknowledgedBytes-state.lastAcknowledgedBytes) / elapsed
			deficit := 1 - sendRate/float64(s.engine.getLinkRate())
			state.sendRateDeficit -= math.Expm1(-elapsed/sendRateTimeConstant.Seconds()) * (deficit - state.sendRateDeficit)
		}
	}
	state.lastScanTime, state.lastAcknowledgedBytes = now, acknowledgedBytes
	return nil
}

// getAchievableRate returns the bytes of pages per second that this migration can expect.
func (s *Sender) getAchievableRate() int64 {
	return int64(float64(s.engine.getLinkRate()) * max(min(1-s.precopy.sendRateDeficit, 1)*s.updatePatchGain(), minSendRateFraction))
}

// advanceRounds decides the next action, and starts a round if pre-copy continues.
func (s *Sender) advanceRounds() action {
	state := &s.precopy.observation
	state.linkRate = s.getAchievableRate()
	s.throttleMu.Lock()
	state.throttle = s.throttle
	s.throttleMu.Unlock()
	profile := s.region.GetProfile()
	state.nonZeroCount, state.busyWorkingSetCount = int(profile.NonZeroBytes/memory.PageSize), countBusyWorkingSet(profile, s.engine.getLinkRate())
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.session == nil {
		return actionContinue
	}
	// Waste is judged against the pages that have to cross the link.
	state.nonZeroCount = max(state.nonZeroCount-s.pages.delegatedCount, state.nonZeroCount/maxDelegationGain)
	isRoundSent := s.pages.countQueued() == 0
	state.remainingCount = s.pages.countRemaining()
	state.isDrained = isRoundSent && s.pages.inFlight.GetCount() == 0
	if s.pages.delegated.GetCount()+s.pages.unverified.GetCount() > 0 {
		// Further rounds would be invalidated while the target is still loading. What is invalidated
		// meanwhile had the link to itself, and says nothing about convergence.
		state.wastedCount = 0
		if state.roundIndex == 0 {
			s.startRoundLocked(false)
		}
		return actionContinue
	}
	if state.strategy, state.timeLeft = s.options.Strategy, 0; s.options.IsAwaitingGrant {
		// Neither a throttle nor a post-copy would gain link time.
		state.strategy = StrategyPrecopy
	}
	if !s.options.Deadline.IsZero() {
		state.timeLeft = max(1, time.Until(s.options.Deadline))
		if state.remainingCount > countPages(state.linkRate, state.timeLeft/2) {
			s.isNearDeadline.Store(true)
		}
	}
	state.lateDuration = s.precopy.lateness.updateDuration(state.isLate(), s.options.Rank, time.Now())
	next := decideAction(*state)
	if next != actionPause && state.shouldFinishRound(s.pages.deferred.GetCount()) {
		next = actionContinue
	}
	isLast := next == actionPause || next == actionPostcopy
	if !s.isEnding && (isLast || state.remainingCount <= countPages(state.linkRate, endingDuration)) {
		s.isEnding = true
		workqueue.Notify(s.session.flows[controlIndex].wake)
	}
	if isLast {
		s.isPrecopying = false
		return next
	}
	// A large round follows its predecessor at once. A small one waits for the acknowledgements,
	// so that its size shows whether the transfer still converges.
	isSmall := s.pages.deferred.GetCount() <= 2*computePausePages(state.linkRate)
	if state.roundIndex == 0 || state.isDrained || isRoundSent && !isSmall && s.pages.deferred.GetCount() > 4*s.pages.inFlight.GetCount() {
		s.startRoundLocked(isSmall)
	}
	return next
}

func (s *Sender) startRoundLocked(isSmall bool) {
	state := &s.precopy.observation
	queue, order := &s.pages.bulk, stableFirstOrder
	if isSmall {
		// This also opens the congestion windows of the urgent flows before the pause.
		queue = &s.pages.urgent
	}
	if isSmall || s.engine.options.DisableStableFirst {
		order = addressOrder
	}
	s.pages.startRound(queue, order)
	state.roundIndex, state.roundCount = state.roundIndex+1, queue.pages.GetCount()
	s.wakeSessionLocked()
}
