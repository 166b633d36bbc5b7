package replicastore

import (
	"sync/atomic"
	"time"
)

const (
	// maxCopyWriteCount bounds the copied extents that a guest's write waits behind in the device.
	// journal/disks/replica-format.md has the latencies and rates of other values.
	maxCopyWriteCount = 3
	// guestActivityTime is how long after a guest's write that bound applies.
	guestActivityTime = 5 * time.Second
)

// copyWriteLimiter shares the storage device between copies and guests. It is safe for concurrent use.
type copyWriteLimiter struct {
	running chan struct{}
	// guestWriteTime is in Unix nanoseconds.
	guestWriteTime atomic.Int64
}

func (l *copyWriteLimiter) recordGuestWrite() { l.guestWriteTime.Store(time.Now().UnixNano()) }

// acquireTurn returns when a copy may write a slot.
func (l *copyWriteLimiter) acquireTurn() (release func()) {
	if time.Since(time.Unix(0, l.guestWriteTime.Load())).Abs() >= guestActivityTime {
		return func() {}
	}
	l.running <- struct{}{}
	return func() { <-l.running }
}
