package backup

import (
	"sync/atomic"
	"time"
)

// Failure is a background task whose runs have failed without a success between them.
type Failure struct {
	// Since is the end of the first of those runs, and Err the result of the last.
	Since time.Time
	Err   error
}

// taskResult is written by one task. The zero value has no failure.
type taskResult struct{ failure atomic.Pointer[Failure] }

// recordResult returns err.
func (t *taskResult) recordResult(err error) error {
	switch previous := t.failure.Load(); {
	case err == nil:
		t.failure.Store(nil)
	case previous == nil:
		t.failure.Store(&Failure{time.Now(), err})
	default:
		t.failure.Store(&Failure{previous.Since, err})
	}
	return err
}

// GetFailure returns the oldest failure that keeps something which this host is responsible for from being restored.
// Its Err is nil if there is none.
func (s *Service) GetFailure() (oldest Failure) {
	results := []*taskResult{&s.metadata.result, &s.imageScrub.result, &s.deletionResult}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, state := range s.leaderStates {
		results = append(results, &state.document.result, &state.minVersion.result, &state.scheduleResult, &state.scrub.result)
	}
	for _, result := range results {
		if failure := result.failure.Load(); failure != nil && (oldest.Err == nil || failure.Since.Before(oldest.Since)) {
			oldest = *failure
		}
	}
	return oldest
}
