package diskclient

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
)

// queuedWrite is a discard, or a write that crosses no multiple of minWindowBlockCount.
type queuedWrite struct {
	first, count int64
	// data is the caller's buffer, or nil for a discard. It is valid until canceled or done is closed.
	data     []byte
	canceled <-chan struct{}
	done     chan struct{}
}

// getWeight returns the number of blocks of the window that w takes.
func (w queuedWrite) getWeight() int { return max(len(w.data)/blockSize, 1) }

func (w queuedWrite) isCanceled() bool {
	select {
	case <-w.canceled:
		return true
	default:
		return false
	}
}

func splitWrite(data []byte, first int64) (writes []queuedWrite) {
	for len(data) > 0 {
		count := min(int64(len(data)/blockSize), minWindowBlockCount-first%minWindowBlockCount)
		writes = append(writes, queuedWrite{first: first, count: count, data: data[:count*blockSize]})
		first, data = first+count, data[count*blockSize:]
	}
	return writes
}

// requestQueue holds the requests that no round has taken yet. It is safe for concurrent use.
type requestQueue struct {
	submitted workqueue.Signal
	// encodeMu is held from the dequeuing of writes until their data has been copied.
	encodeMu sync.Mutex

	mu     sync.Mutex
	writes []queuedWrite
	// readers are closed when a round that has not started yet has reached every member.
	readers []chan struct{}
}

// appendWrites sets the channels of the elements of writes.
func (q *requestQueue) appendWrites(ctx context.Context, writes []queuedWrite) {
	for index := range writes {
		writes[index].canceled, writes[index].done = ctx.Done(), make(chan struct{})
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.writes = append(q.writes, writes...)
	q.submitted.Notify()
}

// requestRound returns a channel that is closed when a round that starts after the call has reached every member.
func (q *requestQueue) requestRound() <-chan struct{} {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.readers) == 0 {
		q.readers = append(q.readers, make(chan struct{}))
		q.submitted.Notify()
	}
	return q.readers[0]
}

// restoreRequests puts the requests of a round that was not committed before all others.
func (q *requestQueue) restoreRequests(writes []queuedWrite, readers []chan struct{}) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.writes, q.readers = slices.Concat(writes, q.writes), append(q.readers, readers...)
}

// waitForEncoder returns when the data of the writes whose context or device has ended is no longer read.
func (q *requestQueue) waitForEncoder() {
	q.encodeMu.Lock()
	defer q.encodeMu.Unlock()
}

// getWeight returns the weight of the queued writes, or limit if that is less.
func (q *requestQueue) getWeight(limit int) int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return sumWeights(q.writes, limit)
}

// takeRequests dequeues the readers, and the writes that w selects for the next entry unless isPaused. The caller holds q.encodeMu.
func (q *requestQueue) takeRequests(w *window, isPaused bool) (writes []queuedWrite, readers []chan struct{}) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.readers) == 0 && w.expectsMoreWrites(q.writes, time.Now()) {
		return nil, nil
	}
	for len(writes) == 0 && !isPaused {
		count, isFull := w.countEntryWrites(q.writes)
		if w.isFull = w.isFull || isFull; count == 0 {
			break
		}
		writes = slices.DeleteFunc(slices.Clone(q.writes[:count]), queuedWrite.isCanceled)
		clear(q.writes[:count])
		q.writes = q.writes[count:]
	}
	readers, q.readers = q.readers, nil
	return writes, readers
}

// buildEntry merges writes, which are concurrent, so any order is valid: the last write of a block prevails, also over discards.
func buildEntry(writes []queuedWrite, stamp, previous diskrecord.Stamp) diskprotocol.Entry {
	entry := diskprotocol.Entry{Stamp: stamp, Previous: previous}
	for _, write := range slices.Backward(writes) {
		if write.data == nil {
			entry.Discards = append(entry.Discards, replicastore.BlockRange{First: write.first, Count: write.count, Stamp: stamp})
			continue
		}
		for position := range write.count {
			entry.Blocks = append(entry.Blocks, replicastore.Block{Index: write.first + position, Stamp: stamp, Data: write.data[position*blockSize:][:blockSize]})
		}
	}
	slices.SortStableFunc(entry.Blocks, func(a, b replicastore.Block) int { return cmp.Compare(a.Index, b.Index) })
	entry.Blocks = slices.CompactFunc(entry.Blocks, func(a, b replicastore.Block) bool { return a.Index == b.Index })
	return entry
}
