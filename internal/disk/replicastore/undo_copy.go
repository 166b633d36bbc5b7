package replicastore

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"evac/internal/cluster/ownership/diskrecord"
)

// A copy skips the blocks that a batch after the gap has written. If that batch is unacknowledged, the undo log has the
// values from before the copy, which may be outdated. CopyUndoValues replaces them. A change that narrows the gap drops
// the batches whose values have not been copied. See journal/disks/undo-log-at-end-of-rebuild.md.

// EarlierBlockReader calls ReadEarlierBlocks on a replica that is on the local chain.
type EarlierBlockReader func(indexes []int64, limit diskrecord.Stamp) ([]Block, Status, error)

// undoCopy describes the last call of CopyUndoValues, which has covered the batches up to progress.
type undoCopy struct {
	generation           uint64
	progress, firstStamp diskrecord.Stamp
}

// ReadEarlierBlocks returns the blocks at the ascending indexes as of the batch limit, and the status before the
// read. A block is corrupt if neither the replica nor its undo log has that value.
func (r *Replica) ReadEarlierBlocks(indexes []int64, limit diskrecord.Stamp) (blocks []Block, status Status, err error) {
	if len(indexes) == 0 || len(indexes) > MaxBlockCount || !slices.IsSorted(indexes) || indexes[0] < 0 || indexes[len(indexes)-1] >= r.getBlockCount() {
		return nil, status, fmt.Errorf("got %d indexes, expected 1 to %d ascending ones from 0 up to %d: %w", len(indexes), MaxBlockCount, r.getBlockCount(), ErrInvalidArgument)
	}
	if status, err = r.GetStatus(); err != nil {
		return nil, status, err
	}
	for selected := range splitByExtent(indexes, func(index int64) int64 { return index }) {
		earlier, err := r.readBlocksAsOf(selected[0]/ExtentBlockCount, limit, func(block Block) bool { return slices.Contains(selected, block.Index) })
		if err != nil {
			return nil, status, err
		}
		blocks = append(blocks, earlier...)
	}
	current, err := r.GetStatus()
	return blocks, status, cmp.Or(err, current.ValidateGeneration(status.Generation))
}

// CopyUndoValues follows a copy of extents under generation. firstStamp is that copy's argument of RestrictToBatchesFrom.
func (r *Replica) CopyUndoValues(ctx context.Context, generation uint64, firstStamp diskrecord.Stamp, readSource EarlierBlockReader) error {
	stamps, state, err := r.listUncopiedUndoStamps(firstStamp)
	if err != nil {
		return err
	}
	if len(stamps) > 0 {
		indexes := slices.Sorted(maps.Keys(stamps))
		blocks, source, err := readSource(indexes, state.Base)
		sourceProgress := source.GetWholeProgress()
		if !firstStamp.IsZero() {
			sourceProgress = source.Progress
		}
		if err := cmp.Or(err, r.validateSourceProgress(sourceProgress, state.Base), validateBlocks(blocks, 0, r.getBlockCount())); err != nil {
			return err
		}
		if !slices.EqualFunc(blocks, indexes, func(block Block, index int64) bool { return block.Index == index && !state.Base.IsBefore(block.Stamp) }) {
			return fmt.Errorf("%d blocks are not the %d requested ones as of %s: %w", len(blocks), len(indexes), state.Base, ErrInvalidArgument)
		}
		content := record{AmendsUndo: true}
		for _, block := range blocks {
			if !block.Stamp.IsBefore(firstStamp) {
				content.addBlock(block, diskrecord.Stamp{})
			} else if !stamps[block.Index].IsBefore(firstStamp) { // The local value is from a discarded batch.
				content.addBlock(Block{Index: block.Index, Stamp: state.Base, Corrupt: true}, diskrecord.Stamp{})
			}
		}
		if _, err := r.commitCopy(ctx, generation, content); err != nil {
			return err
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.undoCopy = undoCopy{generation: generation, progress: state.Progress, firstStamp: firstStamp}
	return nil
}

// listUncopiedUndoStamps maps each block whose value in the undo log needs a copy to the latest stamp of such a value.
func (r *Replica) listUncopiedUndoStamps(firstStamp diskrecord.Stamp) (map[int64]diskrecord.Stamp, State, error) {
	if err := r.acquireFiles(); err != nil {
		return nil, State{}, err
	}
	defer r.users.Done()
	r.mu.RLock()
	defer r.mu.RUnlock()
	stamps := make(map[int64]diskrecord.Stamp)
	for _, batch := range r.undo {
		for _, extent := range r.listUncopiedExtentsLocked(batch, firstStamp) {
			content, err := r.loadUndoPage(extent, batch.Extents[extent])
			if content == nil {
				return nil, State{}, fmt.Errorf("disk %s: read entries of extent %d before batch %s: %w", r.GetDisk(), extent, batch.Stamp, cmp.Or(err, ErrIncomplete))
			}
			for index, end := r.getExtentBounds(extent); index < end; index++ {
				if stamp := content.getEntry(index).Stamp; batch.Extents[extent].Changed.hasBlock(index) && stamp.IsBefore(r.state.First) {
					stamps[index] = GetLaterStamp(stamps[index], stamp)
				}
			}
			if len(stamps) > MaxBlockCount {
				return nil, State{}, fmt.Errorf("disk %s: more than %d values of the undo log need a copy: %w", r.GetDisk(), MaxBlockCount, ErrIncomplete)
			}
		}
	}
	return stamps, r.state, nil
}

// listUncopiedExtentsLocked returns the extents in which a batch after the gap may have replaced a value that lacked a write from firstStamp on.
func (r *Replica) listUncopiedExtentsLocked(batch *undoBatch, firstStamp diskrecord.Stamp) (extents []int64) {
	copied := r.undoCopy
	if r.state.First.IsZero() || batch.Stamp.IsBefore(r.state.First) ||
		copied.generation == r.generation && !copied.progress.IsBefore(batch.Stamp) && !firstStamp.IsBefore(copied.firstStamp) {
		return nil
	}
	for extent := range batch.Extents {
		if !batch.rebuiltExtents[extent] {
			extents = append(extents, extent)
		}
	}
	return extents
}

// amendUndoLocked applies a record of CopyUndoValues, whose data has been decrypted.
func (r *Replica) amendUndoLocked(c *record) {
	r.undo = slices.Clone(r.undo)
	for position, batch := range r.undo {
		if batch.Stamp.IsBefore(r.state.First) {
			continue
		}
		amended, data := *batch, c.data
		amended.Extents, amended.Indexes, amended.Data = maps.Clone(batch.Extents), slices.Clip(batch.Indexes), slices.Clip(batch.Data)
		for changes := range splitByExtent(c.Blocks, func(change blockChange) int64 { return change.Index }) {
			extent := changes[0].Index / ExtentBlockCount
			captured, exists := batch.Extents[extent]
			if exists {
				captured.Page = r.loadUndoPageOrLost(extent, captured, batch.Stamp).clonePage()[:]
				amended.Extents[extent] = captured
			}
			for _, change := range changes {
				var value []byte
				if change.Entry.hasData() {
					value, data = data[:BlockSize], data[BlockSize:]
				}
				if captured.Changed.hasBlock(change.Index) && (*page)(captured.Page).getEntry(change.Index).Stamp.IsBefore(r.state.First) {
					(*page)(captured.Page).setEntry(change.Index, change.Entry)
					amended.addData(change.Index, value)
				}
			}
		}
		r.undo[position] = &amended
	}
}

// narrowGap is changeState for a change after which the replica claims every write from firstStamp on.
func (r *Replica) narrowGap(ctx context.Context, firstStamp diskrecord.Stamp, prepare prepareFunc) error {
	c := newChange(record{})
	return r.commitChange(ctx, c, func(status *Status) (bool, error) {
		start := status.First
		needsRecord, err := prepare(status)
		// The copy has ended, so a batch that has yet to be applied replaces only current values.
		r.mu.RLock()
		defer r.mu.RUnlock()
		for _, batch := range r.undo {
			if len(r.listUncopiedExtentsLocked(batch, firstStamp)) > 0 {
				start = GetNextStamp(batch.Stamp)
			}
		}
		c.record.CopiedUndoStart.Stamp = start
		return needsRecord, err
	})
}

// releaseUncopiedUndoLocked precedes the change of r.state to that of c.
func (r *Replica) releaseUncopiedUndoLocked(c *record) {
	state, start := r.state, c.CopiedUndoStart.Stamp
	isFilled := c.State.First.IsZero() || state.GapStart.Stamp.IsBefore(c.State.GapStart.Stamp)
	if state.First.IsZero() || !isFilled && start.IsZero() {
		return
	}
	r.releaseUndoLocked(func(stamp diskrecord.Stamp) bool {
		if stamp.IsBefore(state.First) {
			return isFilled
		}
		return start.IsZero() || stamp.IsBefore(start)
	})
	// The batch that opened the gap now has the values as of its end. No reader has the new slice yet.
	for position, batch := range r.undo {
		if !batch.Stamp.IsBefore(state.First) && batch.Previous.IsBefore(state.First) {
			rebased := *batch
			rebased.Previous, r.undo[position] = state.Base, &rebased
		}
	}
}
