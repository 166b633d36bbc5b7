package replicastore

import (
	"slices"
	"sync"
	"time"
)

// writeTimer has the start of each unfinished write, allocation and sync of one file. It is safe for concurrent use.
type writeTimer struct {
	mu sync.Mutex
	// startTimes is in ascending order.
	startTimes []time.Time
}

// beginWrite returns the argument of endWrite.
func (t *writeTimer) beginWrite() time.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.startTimes = append(t.startTimes, time.Now())
	return t.startTimes[len(t.startTimes)-1]
}

func (t *writeTimer) endWrite(startTime time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	index := slices.Index(t.startTimes, startTime)
	t.startTimes = slices.Delete(t.startTimes, index, index+1)
}

func (t *writeTimer) getOldestAge() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.startTimes) == 0 {
		return 0
	}
	return time.Since(t.startTimes[0])
}

// GetWriteDelay returns for how long the oldest unfinished write or sync of the copy's own files has run. It waits for no I/O.
func (c *Copy) GetWriteDelay() (delay time.Duration) {
	for _, file := range c.replica.files.listFiles() {
		delay = max(delay, file.writes.getOldestAge())
	}
	return delay
}
