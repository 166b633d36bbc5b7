// Package workqueue runs a level-triggered handler for keys.
//
// At most one call runs per key. A key that is added during its call is handled again afterwards,
// and a call that fails is repeated with exponential backoff. An idle queue has no goroutines.
//
// The package also has the waiting primitives that other event loops share.
package workqueue

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"evac/internal/base/retry"
)

const (
	minBackoff = 50 * time.Millisecond
	maxBackoff = 2 * time.Second
)

// Queue is safe for concurrent use.
type Queue[Key comparable] struct {
	handle func(context.Context, Key) error
	logger *slog.Logger
	ctx    context.Context
	cancel context.CancelFunc
	group  sync.WaitGroup

	mu sync.Mutex
	// signals has an entry for each key that has a goroutine. A buffered value requests a call.
	signals map[Key]chan struct{}
}

// New returns a queue that calls handle and logs its errors at debug level.
func New[Key comparable](logger *slog.Logger, handle func(context.Context, Key) error) *Queue[Key] {
	ctx, cancel := context.WithCancel(context.Background())
	return &Queue[Key]{handle: handle, logger: logger, ctx: ctx, cancel: cancel, signals: map[Key]chan struct{}{}}
}

// Add requests a call for key and ends its backoff. It does not block.
func (q *Queue[Key]) Add(key Key) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.ctx.Err() != nil {
		return
	}
	if signal, ok := q.signals[key]; ok {
		Notify(signal)
		return
	}
	signal := make(chan struct{}, 1)
	q.signals[key] = signal
	q.group.Go(func() { q.processKey(key, signal) })
}

// GetRequests returns the channel on which Add requests the next call for key. Only the running call for key may use it. If that
// receives from it, it must read its input afterwards.
func (q *Queue[Key]) GetRequests(key Key) <-chan struct{} {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.signals[key]
}

// Close cancels the running calls and waits for them.
func (q *Queue[Key]) Close() {
	q.mu.Lock()
	q.cancel()
	q.mu.Unlock()
	q.group.Wait()
}

func (q *Queue[Key]) processKey(key Key, signal chan struct{}) {
	for failureCount := 0; q.ctx.Err() == nil; {
		err := q.handle(q.ctx, key)
		if err == nil {
			if q.removeIfIdle(key, signal) {
				return
			}
			failureCount = 0
			continue
		}
		failureCount++
		q.logger.Debug("retrying", "key", key, "error", err)
		// The minimum delay keeps a handler that triggers itself and fails from spinning.
		if Sleep(q.ctx, minBackoff) != nil {
			return
		}
		select {
		case <-signal:
		case <-time.After(retry.Backoff{Min: minBackoff, Max: maxBackoff}.DrawDelay(failureCount) - minBackoff):
		case <-q.ctx.Done():
		}
	}
}

func (q *Queue[Key]) removeIfIdle(key Key, signal chan struct{}) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	select {
	case <-signal:
		return false
	default:
		delete(q.signals, key)
		return true
	}
}
