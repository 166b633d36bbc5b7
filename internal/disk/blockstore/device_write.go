package blockstore

import (
	"cmp"
	"context"
	"slices"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
)

// pendingWrite is a discard, or a write that crosses no multiple of minWindowBlockCount.
type pendingWrite struct {
	first, count int64
	// data is the caller's buffer, or nil for a discard.
	data []byte
	// canceled is the Done channel of the caller's context.
	canceled <-chan struct{}
	done     chan struct{}
}

// maxDiscardBlockCount bounds the blocks that one batch changes, at 8 GiB. The undo log of a replica covers that.
const maxDiscardBlockCount = replicastore.MaxUndoExtentCount / 2 * replicastore.ExtentBlockCount

// getChangeLimit returns how many blocks a batch may write or discard if no other is in flight. A rebuilding replica can
// undo only MaxBlockCount. One that joins during a larger batch cannot supply the values that it replaces, which is a known issue.
func getChangeLimit(record diskrecord.Record) int64 {
	if len(listRebuildingHosts(record)) > 0 || len(record.Replicas) < diskrecord.MinCopyCount && len(record.FormerHosts) > 0 {
		return replicastore.MaxBlockCount
	}
	return maxDiscardBlockCount
}

// splitDiscard cuts the discard w at an extent boundary if it exceeds limit blocks. Only rest reports the completion.
func (w pendingWrite) splitDiscard(limit int64) (start, rest pendingWrite) {
	if w.count > limit {
		start = pendingWrite{first: w.first, count: limit - w.first%replicastore.ExtentBlockCount, canceled: w.canceled, done: make(chan struct{})}
	}
	w.first, w.count = w.first+start.count, w.count-start.count
	return start, w
}

// getWeight returns the number of blocks of the window that w takes.
func (w pendingWrite) getWeight() int { return max(len(w.data)/blockSize, 1) }

// WriteAt returns nil when data is durable on every replica. It does not retain data.
func (d *Device) WriteAt(ctx context.Context, data []byte, offset int64) error {
	if err := d.validateRange(offset, int64(len(data))); err != nil {
		return err
	}
	share, err := d.waitForUplink(ctx, len(data))
	if err != nil {
		return err
	}
	var writes []pendingWrite
	for first := offset / blockSize; len(data) > 0; {
		count := min(int64(len(data)/blockSize), minWindowBlockCount-first%minWindowBlockCount)
		writes = append(writes, pendingWrite{first: first, count: count, data: data[:count*blockSize]})
		first, data = first+count, data[count*blockSize:]
	}
	if err := d.submitWrites(ctx, writes...); err != nil {
		return err
	}
	_ = share.WaitUntilEnded(ctx) // The write is durable even if ctx ends.
	return nil
}

// DiscardRange returns nil when the range is durably zero on every replica. Its cost does not depend
// on the data in the range, and whole extents return their space. It takes one round per getChangeLimit blocks.
func (d *Device) DiscardRange(ctx context.Context, offset, length int64) error {
	if err := d.validateRange(offset, length); err != nil {
		return err
	}
	// Other writes would wait for the whole range if it were queued at once.
	for discard := (pendingWrite{first: offset / blockSize, count: length / blockSize}); ; {
		record, _ := d.getState()
		start, rest := discard.splitDiscard(getChangeLimit(record))
		if start.count == 0 {
			return d.submitWrites(ctx, rest)
		}
		if err := d.submitWrites(ctx, start); err != nil {
			return err
		}
		discard = rest
	}
}

func (d *Device) submitWrites(ctx context.Context, writes ...pendingWrite) error {
	if err := d.Err(); err != nil {
		return err
	}
	for index := range writes {
		writes[index].canceled, writes[index].done = ctx.Done(), make(chan struct{})
	}
	d.mu.Lock()
	d.writes = append(d.writes, writes...)
	d.mu.Unlock()
	d.submitted.Notify()
	return d.waitForWrites(ctx, writes)
}

func (d *Device) waitForWrites(ctx context.Context, writes []pendingWrite) error {
	for _, write := range writes {
		if err := waitUntilClosed(ctx, d.ctx, write.done); err != nil {
			// The data may be being copied. A later batch sees the ended context.
			d.encodeMu.Lock()
			defer d.encodeMu.Unlock()
			return err
		}
	}
	return nil
}

// batchLimits describes the room for the next batch.
type batchLimits struct {
	blockCount int
	// minBlockCount is the size that a batch must reach, unless a read waits for a round.
	minBlockCount int
	// fitsExtent reports that a batch can hold a whole extent once the window is free.
	fitsExtent bool
	// isBusy reports that a batch is in flight, so that writes which are left in the queue get another turn.
	isBusy bool
	// changeCount bounds the blocks that the batch writes or discards.
	changeCount int64
}

// countBatchWrites returns how many of the queued writes form the next batch. Replicas write a whole
// extent once instead of twice, so the start of an extent waits for its rest where that delays nothing.
func countBatchWrites(queue []pendingWrite, limits batchLimits) (count int, isFull bool) {
	// The writes from runStart on cover the first runLength blocks of an extent.
	runStart, runLength := 0, int64(0)
	for room := limits.blockCount; count < len(queue) && queue[count].getWeight() <= room; count++ {
		write := queue[count]
		if limits.changeCount -= write.count; limits.changeCount < 0 {
			break
		}
		room -= write.getWeight()
		switch {
		case write.data != nil && write.first%replicastore.ExtentBlockCount == 0:
			runStart, runLength = count, write.count
		case write.data != nil && runLength > 0 && write.first == queue[runStart].first+runLength:
			runLength = (runLength + write.count) % replicastore.ExtentBlockCount
		default:
			runLength = 0
		}
	}
	isFull = count < len(queue)
	if limits.fitsExtent && runLength >= minWindowBlockCount && (limits.isBusy || isFull && runStart > 0) {
		count = runStart
	}
	return count, isFull
}

// countQueuedBlocksLocked stops counting at limit.
func (d *Device) countQueuedBlocksLocked(limit int) (blockCount int) {
	for index := 0; index < len(d.writes) && blockCount < limit; index++ {
		blockCount += d.writes[index].getWeight()
	}
	return blockCount
}

// takeRequests dequeues the writes of the next batch, and the pending round. The caller holds d.encodeMu.
func (d *Device) takeRequests(limits batchLimits) (writes []pendingWrite, round chan struct{}, isFull bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.nextRound == nil && d.countQueuedBlocksLocked(limits.minBlockCount) < limits.minBlockCount {
		return nil, nil, false
	}
	for count := 1; count > 0 && len(writes) == 0 && d.ctx.Err() == nil; {
		if !limits.isBusy && len(d.writes) > 0 && d.writes[0].count > limits.changeCount {
			start, rest := d.writes[0].splitDiscard(limits.changeCount)
			d.writes = slices.Replace(d.writes, 0, 1, start, rest)
		}
		count, isFull = countBatchWrites(d.writes, limits)
		for _, write := range d.writes[:count] {
			select {
			case <-write.canceled:
			default:
				writes = append(writes, write)
			}
		}
		clear(d.writes[:count])
		d.writes = d.writes[count:]
	}
	round, d.nextRound = d.nextRound, nil
	return writes, round, isFull
}

// buildBatch returns the successor of previous, or a probe if there are no writes. The writes are
// concurrent, so any order is valid: the last write of a block prevails, also over discards.
func buildBatch(writes []pendingWrite, previous diskrecord.Stamp) (batch replicastore.Batch) {
	if len(writes) == 0 {
		return batch
	}
	batch.Stamp, batch.Previous = replicastore.GetNextStamp(previous), previous
	for _, write := range slices.Backward(writes) {
		if write.data == nil && write.count > 0 {
			batch.Ranges = append(batch.Ranges, replicastore.BlockRange{First: write.first, Count: write.count, Stamp: batch.Stamp})
		}
		index := write.first
		for data := range slices.Chunk(write.data, blockSize) {
			batch.Blocks = append(batch.Blocks, replicastore.Block{Index: index, Stamp: batch.Stamp, Data: data})
			index++
		}
	}
	slices.SortStableFunc(batch.Blocks, func(a, b replicastore.Block) int { return cmp.Compare(a.Index, b.Index) })
	batch.Blocks = slices.CompactFunc(batch.Blocks, func(a, b replicastore.Block) bool { return a.Index == b.Index })
	return batch
}
