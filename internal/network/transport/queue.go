package transport

import (
	"context"
	"slices"
	"sync"

	"evac/internal/base/workqueue"
)

// maxQueuedBytes is the queue size at which calls wait and messages are dropped. One frame may
// exceed it.
const maxQueuedBytes = 8 << 20

// frameQueue passes frames from many producers to one consumer, which takes them in batches.
type frameQueue struct {
	nonEmpty workqueue.Signal

	mu        sync.Mutex
	frames    []frame
	byteCount int
	drained   chan struct{} // non-nil while a producer waits; closed by takeFrames
}

func newFrameQueue() *frameQueue { return &frameQueue{nonEmpty: workqueue.NewSignal()} }

// tryPush queues f and returns nil, or returns a channel that is closed when the queue has drained.
// It always accepts frameCancel, whose number is bounded by the requests sent before.
func (q *frameQueue) tryPush(f frame) <-chan struct{} {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.byteCount >= maxQueuedBytes && f.kind != frameCancel {
		if q.drained == nil {
			q.drained = make(chan struct{})
		}
		return q.drained
	}
	q.frames = append(q.frames, f)
	q.byteCount += f.getSize()
	q.nonEmpty.Notify()
	return nil
}

// pushFrame waits for space. It returns false if ctx ends or closed is closed first.
func (q *frameQueue) pushFrame(ctx context.Context, closed <-chan struct{}, f frame) bool {
	for {
		drained := q.tryPush(f)
		if drained == nil {
			return true
		}
		select {
		case <-drained:
		case <-ctx.Done():
			return false
		case <-closed:
			return false
		}
	}
}

// removeRequest reports whether the request was still queued.
func (q *frameQueue) removeRequest(callID uint64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	index := slices.IndexFunc(q.frames, func(f frame) bool { return f.kind == frameRequest && f.value == callID })
	if index >= 0 {
		q.byteCount -= q.frames[index].getSize()
		q.frames = slices.Delete(q.frames, index, index+1)
	}
	return index >= 0
}

// takeFrames returns all queued frames and reuses the previous batch as storage.
func (q *frameQueue) takeFrames(previous []frame) []frame {
	clear(previous)
	q.mu.Lock()
	defer q.mu.Unlock()
	frames := q.frames
	q.frames, q.byteCount = previous[:0], 0
	if q.drained != nil {
		close(q.drained)
		q.drained = nil
	}
	return frames
}
