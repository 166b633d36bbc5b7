package migration

import (
	"slices"
	"sync"
	"time"

	"evac/internal/memory"
)

// Fault replies bypass the link scheduler, so they have their own limits. A thread that stays
// within its own token bucket is served at once. Other threads share one bucket per host, in
// round-robin order.
const (
	threadLinkShare  = 0.1
	threadBurstPages = 32
	sharedLinkShare  = 0.5
	sharedBurstPages = 8

	maxPendingFaults = 1 << 16
	maxFaultThreads  = 1 << 12
)

// tokenBucket is a token bucket in virtual time. Its debt is limited to one page.
type tokenBucket struct{ fullTime time.Time }

// getDelay returns the time until the bucket has a token.
func (b *tokenBucket) getDelay(now time.Time, pageTime time.Duration, burstPages int) time.Duration {
	if b.fullTime.Before(now) {
		return 0
	}
	return max(0, b.fullTime.Sub(now)-pageTime*time.Duration(burstPages-1))
}

func (b *tokenBucket) takeToken(now time.Time, pageTime time.Duration, burstPages int) {
	deficit := min(max(0, b.fullTime.Sub(now))+pageTime, pageTime*time.Duration(burstPages+1))
	b.fullTime = now.Add(deficit)
}

type sharedBucket struct {
	mu     sync.Mutex
	bucket tokenBucket
}

func computePageTime(linkRate int64, share float64) time.Duration {
	return time.Duration(memory.PageSize / (float64(linkRate) * share) * float64(time.Second))
}

// faultQueue orders the fault requests of one session.
type faultQueue struct {
	// shared is nil if fairness is disabled.
	shared  *sharedBucket
	pending []memory.Fault
	threads map[uint32]tokenBucket
}

// takeFault removes the next fault to serve. If ok is false, delay is the time until one may be
// served, or zero if none is pending.
func (q *faultQueue) takeFault(now time.Time, linkRate int64) (fault memory.Fault, delay time.Duration, ok bool) {
	if len(q.pending) == 0 {
		return fault, 0, false
	}
	selectedIndex := 0
	if q.shared != nil {
		for index, candidate := range q.pending {
			if q.threads[candidate.Thread].fullTime.Before(q.threads[q.pending[selectedIndex].Thread].fullTime) {
				selectedIndex = index
			}
		}
		if delay := q.takeTokens(q.pending[selectedIndex].Thread, now, linkRate); delay > 0 {
			return fault, delay, false
		}
	}
	fault = q.pending[selectedIndex]
	q.pending = slices.Delete(q.pending, selectedIndex, selectedIndex+1)
	return fault, 0, true
}

// takeTokens charges one page to thread, or returns the time until that is possible.
func (q *faultQueue) takeTokens(thread uint32, now time.Time, linkRate int64) time.Duration {
	threadPageTime, sharedPageTime := computePageTime(linkRate, threadLinkShare), computePageTime(linkRate, sharedLinkShare)
	own := q.threads[thread]
	q.shared.mu.Lock()
	defer q.shared.mu.Unlock()
	delay := min(own.getDelay(now, threadPageTime, threadBurstPages), q.shared.bucket.getDelay(now, sharedPageTime, sharedBurstPages))
	if delay > 0 {
		return delay
	}
	q.shared.bucket.takeToken(now, sharedPageTime, sharedBurstPages)
	own.takeToken(now, threadPageTime, threadBurstPages)
	if q.threads == nil || len(q.threads) >= maxFaultThreads {
		q.threads = map[uint32]tokenBucket{}
	}
	q.threads[thread] = own
	return 0
}
