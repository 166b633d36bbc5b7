package objectstore

import (
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"evac/internal/network/linksched"
)

const (
	// Background requests pause after a throttled response, for a time between these limits.
	minBackoff = 200 * time.Millisecond
	maxBackoff = 10 * time.Second
)

// Operation is a kind of request, as stores bill them.
type Operation uint8

// OperationGet includes the requests for an object's size.
const (
	OperationPut Operation = iota
	OperationGet
	OperationDelete
	OperationList
	OperationCount = iota
)

func (o Operation) String() string { return [OperationCount]string{"put", "get", "delete", "list"}[o] }

// Statistics describes the requests of a Store since its creation.
type Statistics struct {
	RequestCounts                                  [OperationCount]int64
	WireBytes                                      linksched.Counters
	ThrottledCount, UnavailableCount, DamagedCount int64
	// FailingSince is the start of the current series of ErrUnavailable and ErrThrottled, or zero.
	FailingSince time.Time
	LastError    error
}

type requestTracker struct {
	mu         sync.Mutex
	statistics Statistics
	backoff    time.Duration
	backoffEnd time.Time
}

// GetStatistics returns a copy of the counters.
func (s *Store) GetStatistics() Statistics {
	s.tracker.mu.Lock()
	defer s.tracker.mu.Unlock()
	return s.tracker.statistics
}

func (t *requestTracker) recordRequest(operation Operation) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.statistics.RequestCounts[operation]++
}

func (t *requestTracker) recordBytes(direction linksched.Direction, class linksched.Class, wireBytes int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.statistics.WireBytes[direction][class] += int64(wireBytes)
}

func (t *requestTracker) recordResult(err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	switch {
	case errors.Is(err, ErrThrottled):
		t.statistics.ThrottledCount++
		if now.After(t.backoffEnd) { // Concurrent requests count as one.
			t.backoff = min(max(2*t.backoff, minBackoff), maxBackoff)
			t.backoffEnd = now.Add(t.backoff/2 + rand.N(t.backoff/2))
		}
	case errors.Is(err, ErrUnavailable):
		t.statistics.UnavailableCount++
	default:
		if errors.Is(err, ErrDamaged) {
			t.statistics.DamagedCount++
		}
		t.backoff -= t.backoff / 8
		t.statistics.FailingSince, t.statistics.LastError = time.Time{}, nil
		return
	}
	if t.statistics.LastError = err; t.statistics.FailingSince.IsZero() {
		t.statistics.FailingSince = now
		if errors.Is(err, errStalled) {
			t.statistics.FailingSince = now.Add(-stallTimeout)
		}
	}
}

func (t *requestTracker) isBackingOff() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Now().Before(t.backoffEnd)
}

// GetStatistics returns those of the cluster's store, which are zero without one.
func (f *Follower) GetStatistics() Statistics { return f.store.GetStatistics() }

// SumWireBytes returns the totals of all classes, indexed by linksched.Direction.
func (s Statistics) SumWireBytes() (totals [2]int64) {
	for direction, byteCounts := range s.WireBytes {
		for _, byteCount := range byteCounts {
			totals[direction] += byteCount
		}
	}
	return totals
}
