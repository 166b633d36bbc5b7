package replicastore

import (
	"sync"
	"time"
)

// syncLatencyLifetime is how long a finished sync describes the disk.
const syncLatencyLifetime = time.Second

// syncTimer measures the group commits of one journal at a time. It is safe for concurrent use.
type syncTimer struct {
	mu sync.Mutex
	// startTime is zero between syncs.
	startTime    time.Time
	endTime      time.Time
	lastDuration time.Duration
}

func (t *syncTimer) measureSync(syncFile func() error) error {
	t.mu.Lock()
	t.startTime = time.Now()
	t.mu.Unlock()
	err := syncFile()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.startTime, t.endTime, t.lastDuration = time.Time{}, time.Now(), time.Since(t.startTime)
	return err
}

// GetSyncLatency returns the duration of the journal's last sync, or the age of the sync in progress
// if that is greater. It returns zero for an idle journal.
func (e *Engine) GetSyncLatency() (latency time.Duration) {
	t := &e.syncs
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.endTime) < syncLatencyLifetime {
		latency = t.lastDuration
	}
	if !t.startTime.IsZero() {
		latency = max(latency, time.Since(t.startTime))
	}
	return latency
}
