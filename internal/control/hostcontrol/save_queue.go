package hostcontrol

import (
	"context"
	"sync/atomic"
)

// saveQueue runs one write of the state file at a time. The callers that have waited for the same write share the next one, so
// slow storage builds up no backlog.
type saveQueue struct {
	write      func() error
	startCount atomic.Uint64
	// turn is held during a write, and guards lastErr.
	turn    chan struct{}
	lastErr error
}

func newSaveQueue(write func() error) *saveQueue {
	return &saveQueue{write: write, turn: make(chan struct{}, 1)}
}

// waitForSave returns the result of a write that has started after the call. ctx ends only the wait for another caller's write.
func (q *saveQueue) waitForSave(ctx context.Context) error {
	earlierCount := q.startCount.Load()
	select {
	case q.turn <- struct{}{}:
		defer func() { <-q.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if q.startCount.CompareAndSwap(earlierCount, earlierCount+1) {
		q.lastErr = q.write()
	}
	return q.lastErr
}
