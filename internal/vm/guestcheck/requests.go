package guestcheck

import (
	"sync"
	"sync/atomic"
	"time"
)

// stallThreshold is the duration from which a request counts as stalled.
const stallThreshold = 250 * time.Millisecond

// RequestTracker finds out whether the agent keeps a guest waiting for disk requests or sends. Its zero
// value is ready, and it is safe for concurrent use. A request that does not stall takes no lock.
type RequestTracker struct {
	// A request counts in pendingCounts[generation] as of its start. The generation changes only while
	// the other count is zero, so that count covers exactly the requests from before generationTime.
	generation    atomic.Uint32
	pendingCounts [2]atomic.Int32

	mu                        sync.Mutex
	generationTime, stallTime time.Time
}

// Request is one pending request.
type Request struct {
	generation uint32
	startTime  time.Time
}

// BeginRequest must be followed by EndRequest.
func (t *RequestTracker) BeginRequest() Request {
	request := Request{t.generation.Load(), time.Now()}
	t.pendingCounts[request.generation].Add(1)
	return request
}

// EndRequest records the completion of request.
func (t *RequestTracker) EndRequest(request Request) {
	if time.Since(request.startTime) >= stallThreshold {
		t.mu.Lock()
		t.stallTime = time.Now()
		t.mu.Unlock()
	}
	t.pendingCounts[request.generation].Add(-1)
}

// hasStalledSince notices a request that is still pending at the second call after its start.
func (t *RequestTracker) hasStalledSince(startTime time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if previous := 1 - t.generation.Load(); t.pendingCounts[previous].Load() == 0 {
		t.generation.Store(previous)
		t.generationTime = time.Now()
	}
	return time.Since(t.generationTime) >= stallThreshold || !t.stallTime.Before(startTime)
}
