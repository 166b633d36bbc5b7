package replicastore

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/cluster/ownership/diskrecord"
)

// This file writes the records of format version 3, as input for the replay and the conversion.

func createLegacyReplica(t testing.TB, fileSystem vfs.FS, state State) *Replica {
	t.Helper()
	replica, err := openEngine(t, fileSystem).createReplica(t.Context(), 1, testSizeBytes, state, record{})
	requireNoError(t, err)
	return replica
}

// appendLegacyBatch applies batch at once, and keeps what it replaces in the undo log. A batch after a missing one opens a gap.
func (r *Replica) appendLegacyBatch(ctx context.Context, batch testBatch) error {
	c := newChange(record{})
	images := r.splitChanges(&c.record, batch.Ranges, batch.Blocks)
	err := r.cachePages(&c.record)
	r.stageUndoData(&c.record)
	if c.record.encryptData(r.files); err == nil && len(images) > 0 {
		c.record.Rows, err = r.storeImages(images)
	}
	if err != nil {
		return err
	}
	return r.commitChange(ctx, c, func(status *Status) (bool, error) {
		if batch.Previous != status.Progress {
			status.GapStart.Stamp, status.First, status.Base = status.GetWholeProgress(), GetNextStamp(batch.Previous), batch.Previous
		}
		status.Progress, status.Acknowledged = batch.Stamp, GetLaterStamp(status.Acknowledged, batch.Acknowledged)
		return true, nil
	})
}

// resyncLegacyBlocks stores the first blocks of extent 0 on the condition that the local ones have not changed.
func resyncLegacyBlocks(t testing.TB, replica *Replica, blocks []Block) {
	t.Helper()
	c, local := newChange(record{IsConditional: true}), readStoredBlocks(t, replica, 0)
	if images := replica.splitChanges(&c.record, nil, blocks); len(images) > 0 {
		rows, err := replica.storeImages(images)
		requireNoError(t, err)
		c.record.Rows, rows[0].ExpectedDigest = rows, replica.table.getRow(0).Digest
	}
	for position, change := range c.record.Blocks {
		c.record.Blocks[position].ExpectedStamp = local[change.Index].Stamp
	}
	c.record.encryptData(replica.files)
	requireNoError(t, replica.commitChange(t.Context(), c, func(*Status) (bool, error) { return true, nil }))
}

// makeBlocksAbsent leaves all blocks of an empty replica to the checkpoint at stamp.
func makeBlocksAbsent(t testing.TB, replica *Replica, stamp diskrecord.Stamp) {
	t.Helper()
	c := newChange(record{Ranges: []rangeChange{{Count: testBlockCount, Entry: entry{Stamp: stamp, State: stateAbsent}}}})
	requireNoError(t, replica.commitChange(t.Context(), c, func(status *Status) (bool, error) {
		status.Progress, status.Acknowledged = stamp, stamp
		return true, nil
	}))
}

// releaseUndoLog has the effect of an acknowledgement of every batch on the undo log of replica.
func releaseUndoLog(replica *Replica) {
	replica.mu.Lock()
	defer replica.mu.Unlock()
	replica.releaseUndoLocked(func(diskrecord.Stamp) bool { return true })
}

// stageUndoData appends to c the content that its blocks will overwrite in place. It follows cachePages.
func (r *Replica) stageUndoData(c *record) {
	c.KeepsUndo = true
	if r.acquireFiles() != nil {
		return // The submission of c fails too.
	}
	defer r.users.Done()
	runs := r.locateOverwrittenBlocks(c.Blocks)
	for _, run := range runs[min(1, len(runs)):] {
		_ = run.file.Prefetch(run.offset, run.count*BlockSize) // It only lets the device read the runs concurrently.
	}
	for _, run := range runs {
		start := len(c.data)
		c.data = append(c.data, make([]byte, run.count*BlockSize)...)
		if run.file.readRange(c.data[start:], run.offset) != nil {
			c.data = c.data[:start] // The guest must be able to overwrite an unreadable block.
			continue
		}
		for index := range run.count {
			c.UndoIndexes = append(c.UndoIndexes, run.first+index)
		}
	}
}

// blockRun locates consecutive blocks of one slot.
type blockRun struct {
	file                 *storageFile
	offset, first, count int64
}

// locateOverwrittenBlocks returns the blocks of changes that may have content. An unacknowledged discard has left it in place.
func (r *Replica) locateOverwrittenBlocks(changes []blockChange) (runs []blockRun) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	hasContent := func(stored entry) bool { return stored.hasData() || r.state.Acknowledged.IsBefore(stored.Stamp) }
	for _, change := range changes {
		extent := change.Index / ExtentBlockCount
		slot, cached := r.table.getRow(extent).Slot, r.pages[extent]
		if slot == noSlot || cached != nil && !hasContent(cached.content.getEntry(change.Index)) {
			continue
		}
		if last := len(runs) - 1; last >= 0 && runs[last].first+runs[last].count == change.Index && change.Index%ExtentBlockCount != 0 {
			runs[last].count++
			continue
		}
		file, offset := r.files.locateSlot(slot)
		runs = append(runs, blockRun{file: file, offset: offset + getOffsetInSlot(change.Index), first: change.Index, count: 1})
	}
	return runs
}
