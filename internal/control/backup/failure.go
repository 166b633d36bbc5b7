package backup

import (
	"cmp"
	"sync/atomic"
	"time"

	"evac/internal/disk/objectstore"
)

// Failure is a background task whose runs have failed without a success between them.
type Failure struct {
	// Since is the end of the first of those runs, or its start if it is a publication, and Err the result of the last.
	Since time.Time
	Err   error
}

// taskResult is written by one task. The zero value has no failure.
type taskResult struct {
	failure atomic.Pointer[Failure]
	// startTime is set during runTask.
	startTime atomic.Pointer[time.Time]
}

// runTask records the result of run. GetFailure also counts its failed requests, which a silent store prolongs by their retries.
func (t *taskResult) runTask(run func() error) error {
	t.startTime.Store(new(time.Now()))
	defer t.startTime.Store(nil)
	return t.recordResult(run())
}

// recordResult returns err.
func (t *taskResult) recordResult(err error) error {
	switch previous := t.failure.Load(); {
	case err == nil:
		t.failure.Store(nil)
	case previous == nil:
		t.failure.Store(&Failure{*cmp.Or(t.startTime.Load(), new(time.Now())), err})
	default:
		t.failure.Store(&Failure{previous.Since, err})
	}
	return err
}

// getFailure returns nil without one. statistics is that of the cluster's store.
func (t *taskResult) getFailure(statistics objectstore.Statistics) *Failure {
	startTime, failure := t.startTime.Load(), t.failure.Load()
	switch {
	case failure != nil || startTime == nil || statistics.LastError == nil:
		return failure
	case statistics.FailingSince.After(*startTime):
		return &Failure{statistics.FailingSince, statistics.LastError}
	}
	return &Failure{*startTime, statistics.LastError}
}

// GetFailure returns the oldest failure that keeps something which this host is responsible for from being restored.
// Its Err is nil if there is none.
func (s *Service) GetFailure() (oldest Failure) {
	results := []*taskResult{&s.metadata.result, &s.imageScrub.result, &s.deletionResult, &s.conditionResult}
	statistics := s.Objects.GetStatistics()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, state := range s.leaderStates {
		results = append(results, &state.head.result, &state.verification.result, &state.scheduleResult, &state.pruneResult, &state.scrub.result)
	}
	for _, result := range results {
		if failure := result.getFailure(statistics); failure != nil && (oldest.Err == nil || failure.Since.Before(oldest.Since)) {
			oldest = *failure
		}
	}
	return oldest
}
