package poolclaim

import (
	"sync"
	"time"
)

// sharedClock orders the hooks of all gateways. It starts at the wall clock, never steps back, and advances to any later
// reading of a peer. All gateways that answer each other thus agree within a one-way delay. It is safe for concurrent use.
type sharedClock struct {
	// startTime has a monotonic reading.
	startTime time.Time

	mu     sync.Mutex
	offset time.Duration
}

func newSharedClock() *sharedClock { return &sharedClock{startTime: time.Now()} }

func (c *sharedClock) readTime() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.readTimeLocked()
}

func (c *sharedClock) readTimeLocked() time.Time {
	return c.startTime.Round(0).Add(time.Since(c.startTime) + c.offset)
}

func (c *sharedClock) observeTime(peerTime time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.offset += max(peerTime.Sub(c.readTimeLocked()), 0)
}
