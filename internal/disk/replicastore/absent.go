package replicastore

import (
	"context"
	"fmt"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
)

// The stamp of an absent block is a bound, as that of a damaged one: no later batch has written the block. It
// exceeds neither State.Acknowledged nor the stamp of a committed checkpoint. Every checkpoint from the bound on is
// therefore a source for StageExtent, and the block is never part of a batch.

// StartFromOrigin completes a new rebuilding replica of a clone, whose first originBytes are absent. It is idempotent.
func (r *Replica) StartFromOrigin(ctx context.Context, originBytes int64) error {
	if originBytes <= 0 || originBytes > r.GetSizeBytes() || originBytes%BlockSize != 0 {
		return fmt.Errorf("origin of %d bytes does not fit a disk of %d: %w", originBytes, r.GetSizeBytes(), ErrInvalidArgument)
	}
	started := State{Progress: diskrecord.OriginStamp, Acknowledged: diskrecord.OriginStamp}
	absent := rangeChange{Count: originBytes / BlockSize, Entry: entry{Stamp: diskrecord.OriginStamp, State: stateAbsent}}
	return r.commitChange(ctx, newChange(record{Ranges: []rangeChange{absent}}), func(status *Status) (bool, error) {
		previous := status.State
		if status.State = started; previous != started && previous != (State{Rebuilding: true}) {
			return false, fmt.Errorf("disk %s: replica at %s is not new: %w", r.GetDisk(), previous.Progress, ErrInvalidArgument)
		}
		return previous != started, nil
	})
}

// AdvanceToCheckpoint makes every block of a replica that is behind the committed checkpoint at the given stamp absent.
func (r *Replica) AdvanceToCheckpoint(ctx context.Context, checkpoint diskrecord.Stamp, lineage Lineage) error {
	return r.resetToCheckpoint(ctx, checkpoint, lineage, func(progress diskrecord.Stamp) bool { return progress.IsBefore(checkpoint) })
}

// ResetToOrigin completes a replica that has no batch of a writer. origin is zero for an empty disk, and diskrecord.OriginStamp for a clone.
func (r *Replica) ResetToOrigin(ctx context.Context, origin diskrecord.Stamp) error {
	return r.resetToCheckpoint(ctx, origin, Lineage{}, func(progress diskrecord.Stamp) bool { return !origin.IsBefore(progress) })
}

func (r *Replica) resetToCheckpoint(ctx context.Context, checkpoint diskrecord.Stamp, lineage Lineage, isReplaceable func(progress diskrecord.Stamp) bool) error {
	var reset record
	if !checkpoint.IsZero() {
		reset.Ranges = []rangeChange{{Count: r.getBlockCount(), Entry: entry{Stamp: checkpoint, State: stateAbsent}}}
	}
	return r.commitChange(ctx, newChange(reset), func(status *Status) (bool, error) {
		if !isReplaceable(status.Progress) {
			return false, fmt.Errorf("disk %s: replica at %s is not behind the checkpoint at %s: %w", r.GetDisk(), status.Progress, checkpoint, ErrInvalidArgument)
		}
		status.State, status.Generation = State{Fence: status.Fence, Progress: checkpoint, Acknowledged: checkpoint, Lineage: lineage}, ids.New[uint64]()
		return true, nil
	})
}

// AcknowledgeCheckpoint precedes a rebuild that leaves blocks to the committed checkpoint at the given stamp. The
// caller has checked that the replica of the given generation is on the chain of a complete one.
func (r *Replica) AcknowledgeCheckpoint(ctx context.Context, generation uint64, checkpoint diskrecord.Stamp) error {
	return r.changeState(ctx, func(status *Status) (bool, error) {
		if status.Progress.IsBefore(checkpoint) {
			return false, fmt.Errorf("disk %s: replica at %s has not reached the checkpoint at %s: %w", r.GetDisk(), status.Progress, checkpoint, ErrIncomplete)
		}
		previous := status.Acknowledged
		status.Acknowledged = GetLaterStamp(previous, checkpoint)
		return previous != status.Acknowledged, status.ValidateGeneration(generation)
	})
}

// ListAbsentExtents returns, in ascending order, the extents that have an absent block.
func (r *Replica) ListAbsentExtents() (extents []int64, err error) {
	if err := r.acquireFiles(); err != nil {
		return nil, err
	}
	defer r.users.Done()
	r.mu.RLock()
	defer r.mu.RUnlock()
	for extent, value := range r.table.iterateRows(0, r.GetExtentCount()) {
		if value.State == stateDamaged { // That state hides the other one.
			view := r.getViewLocked(extent)
			if _, err := r.loadPage(&view); err != nil {
				return nil, r.describeStorageFailure(err)
			}
			for index := range int64(ExtentBlockCount) {
				if view.page.getEntry(index).State == stateAbsent {
					value.State = stateAbsent
				}
			}
		}
		if value.State == stateAbsent {
			extents = append(extents, extent)
		}
	}
	return extents, nil
}

// isAbsent takes an element of i.Blocks.
func (i *Inventory) isAbsent(local Block) bool {
	return local.Unavailable && !i.hasDamage && !local.Stamp.IsZero()
}

// ListRequestBlocks returns the Blocks that the source needs. A tail copy omits the absent ones.
func (i *Inventory) ListRequestBlocks() (blocks []Block) {
	if i.Checkpoint.IsZero() {
		return i.Blocks
	}
	for _, block := range i.Blocks {
		if !i.isAbsent(block) || i.getOmittedBound().IsBefore(block.Stamp) {
			blocks = append(blocks, block)
		}
	}
	return blocks
}

// getOmittedBound returns the highest bound that a block can have on the target if ListRequestBlocks omits it.
func (i *Inventory) getOmittedBound() diskrecord.Stamp { return GetLaterStamp(i.Limit, i.Checkpoint) }

// isCovered reports whether a tail copy leaves a block in the target's gap, which has the given stamp at the
// source, to the checkpoint.
func (i *Inventory) isCovered(stamp diskrecord.Stamp) bool {
	return !i.Checkpoint.IsZero() && !i.Limit.IsZero() && !i.Checkpoint.IsBefore(stamp)
}

// isUnchanged reports whether the target's block is current although the source does not supply a value. That holds if
// the source's bound on the last write, which is the checkpoint unless isOffered, is not in the target's gap.
func (i *Inventory) isUnchanged(local, offered Block, isOffered bool) bool {
	bound := offered.Stamp
	if !isOffered {
		bound = i.Checkpoint
	}
	return local.IsIntact() && !bound.IsZero() && !i.wholeProgress.IsBefore(bound) && !bound.IsBefore(local.Stamp)
}

// getAbsentBound returns the bound of a block that neither a batch after checkpoint nor one after base has written.
func getAbsentBound(checkpoint, base diskrecord.Stamp) diskrecord.Stamp {
	if base.IsBefore(checkpoint) {
		return base
	}
	return checkpoint
}
