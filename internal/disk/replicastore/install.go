package replicastore

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"evac/internal/cluster/ownership/diskrecord"
)

// LossPolicy selects the blocks that a copy stores as damaged, because no other source can supply them.
type LossPolicy uint8

// The policies, in ascending order of loss.
const (
	AcceptNoLoss LossPolicy = iota
	AcceptCorruptBlocks
	// AcceptUnreadableBlocks also gives up the blocks that the source has not supplied.
	AcceptUnreadableBlocks
)

// StagedExtent is a copied extent that takes effect with CommitExtents.
type StagedExtent struct {
	Extent int64
	// Missing lists the blocks that still need another source or a later batch, with their bounds as
	// stamps. Block.Corrupt reports that this source has lost the value, and Block.Unavailable that it
	// may have it but has not supplied it.
	Missing []Block
	// HasUnprovenBlocks reports that the source has a value of a missing block, but has not reached its bound.
	HasUnprovenBlocks bool
	// LostCount counts the blocks that the policy gave up.
	LostCount int
	// RepairedCount counts the corrupt, unreadable or outdated blocks outside a gap that were replaced.
	RepairedCount int

	generation   uint64
	isRestricted bool
	// At most one of row and journaled has changes.
	row       *rowChange
	journaled record
	// expectedStamps are those of the blocks at the inspection. A missing one is zero.
	expectedStamps map[int64]diskrecord.Stamp
}

// StageExtent takes the result of ReadDifference for inventory from a source at sourceProgress. It
// does not retain offered. Unless it fails, the caller must pass the result to CommitExtents.
func (r *Replica) StageExtent(inventory *Inventory, offered []Block, sourceProgress diskrecord.Stamp, policy LossPolicy) (StagedExtent, error) {
	staged := StagedExtent{Extent: inventory.Extent, generation: inventory.generation, isRestricted: !inventory.firstStamp.IsZero(), expectedStamps: inventory.stamps}
	first, end := r.getExtentBounds(inventory.Extent)
	if err := cmp.Or(validateBlocks(offered, first, end), r.validateSourceProgress(sourceProgress, inventory.Limit)); err != nil {
		return staged, err
	}
	localBlocks, offeredBlocks := indexBlocks(inventory.Blocks), indexBlocks(offered)
	accepted, dataBlockCount := make([]Block, 0, len(offered)), 0
	for index := first; index < end; index++ {
		local, _ := localBlocks.getBlock(index)
		block, isOffered := offeredBlocks.getBlock(index)
		bound := GetLaterStamp(inventory.Limit, local.Stamp)
		isInGap := inventory.hasGap && bound == inventory.Limit
		isCurrent, isWithinBound := isOffered && inventory.isProvenCurrent(block, bound, sourceProgress), !bound.IsBefore(block.Stamp)
		// A discarded batch has overwritten the value on the source.
		if isCurrent && !isWithinBound && isInGap && inventory.state.hasDiscardedBatch(block.Stamp) {
			block, isWithinBound = Block{Index: index, Stamp: bound, Corrupt: true}, true
		}
		// The lowest known bound lets the oldest source repair the block later.
		lost := Block{Index: index, Stamp: bound, Corrupt: true}
		if isCurrent && isWithinBound && block.Corrupt {
			lost.Stamp = block.Stamp
		}
		// Of the blocks that the source does not mention, only one that the target has listed as intact is equal.
		isUnsupplied := isOffered && !block.IsIntact() || !isOffered && (inventory.isAbsent(local) || local.IsIntact() && local.Stamp.IsZero())
		switch {
		case staged.isRestricted && block.Stamp.IsBefore(inventory.firstStamp):
			// A later local block that the source lacks is from a discarded batch, which only the local gap exposes.
			if isOffered && !inventory.isAbsent(local) && !inventory.stamps[index].IsBefore(inventory.firstStamp) {
				if earlier, ok := r.readBlockAsOf(index, inventory.Checkpoint); ok {
					accepted, dataBlockCount = append(accepted, earlier), dataBlockCount+len(earlier.Data)/BlockSize
				} else {
					staged.Missing = append(staged.Missing, Block{Index: index, Stamp: bound})
				}
			}
		case isInGap && isUnsupplied && inventory.isUnchanged(local, block, isOffered):
		case isInGap && isUnsupplied && inventory.isCovered(block.Stamp):
			if absentBound := getAbsentBound(inventory.Checkpoint, inventory.Limit); !inventory.isAbsent(local) || local.Stamp.IsBefore(absentBound) {
				accepted = append(accepted, Block{Index: index, Stamp: absentBound, Unavailable: true})
			}
		case !isInGap && inventory.isAbsent(local) && !inventory.Checkpoint.IsBefore(local.Stamp):
		case local.IsIntact() && (!isOffered || !isInGap && (!block.IsIntact() || !isWithinBound || !local.Stamp.IsBefore(block.Stamp))):
		case isCurrent && isWithinBound && block.IsIntact():
			accepted, dataBlockCount = append(accepted, block), dataBlockCount+len(block.Data)/BlockSize
			if !isInGap && !inventory.isAbsent(local) {
				staged.RepairedCount++
			}
		case isCurrent && (isInGap || local.Corrupt) && (block.Corrupt && policy >= AcceptCorruptBlocks || policy >= AcceptUnreadableBlocks):
			if staged.LostCount++; isInGap {
				accepted = append(accepted, lost)
			}
		case isCurrent && block.Corrupt && policy >= AcceptCorruptBlocks && inventory.Limit.IsZero() && inventory.isAbsent(local):
			accepted, staged.LostCount = append(accepted, lost), staged.LostCount+1
		default:
			if local.Corrupt && !inventory.hasGap && lost.Stamp.IsBefore(local.Stamp) {
				accepted = append(accepted, lost)
			}
			staged.HasUnprovenBlocks = staged.HasUnprovenBlocks || !isCurrent && len(block.Data) > 0
			staged.Missing = append(staged.Missing, Block{
				Index: index, Stamp: bound, Corrupt: isCurrent && block.Corrupt, Unavailable: isCurrent && block.Unavailable,
			})
		}
	}
	if len(accepted) == ExtentBlockCount && !slices.ContainsFunc(accepted, func(block Block) bool {
		return len(block.Data) > 0 || block.Corrupt || newEntry(block) != newEntry(accepted[0])
	}) {
		staged.row = &rowChange{Extent: staged.Extent, Row: newUniformRow(newEntry(accepted[0])), ExpectedDigest: inventory.digest}
		return staged, nil
	}
	if dataBlockCount >= minDirectBlockCount || int64(len(accepted)) == end-first {
		if err := r.stageSlot(&staged, inventory, accepted); err != nil || staged.row != nil {
			return staged, err
		}
	}
	for _, block := range accepted {
		staged.journaled.addBlock(block, inventory.stamps[block.Index])
	}
	return staged, nil
}

// stageSlot writes accepted and the other blocks of the extent to a free slot. It does nothing if
// those have changed or are damaged.
func (r *Replica) stageSlot(staged *StagedExtent, inventory *Inventory, accepted []Block) error {
	buffer, acceptedBlocks := acquireSlotBuffer(), indexBlocks(accepted)
	defer buffer.releaseBuffer()
	kept, view, hasDamage, err := r.readExtent(inventory.Extent, buffer, func(block Block) blockSelection {
		_, isAccepted := acceptedBlocks.getBlock(block.Index)
		return selectValueIf(!isAccepted)
	})
	if err != nil || hasDamage && len(kept) > 0 || view.row.Digest != inventory.digest {
		return err
	}
	blocks := accepted
	if len(kept) > 0 {
		blocks = slices.SortedFunc(slices.Values(append(kept, accepted...)), func(a, b Block) int { return cmp.Compare(a.Index, b.Index) })
	}
	image := newSlotImage(inventory.takeSlotBuffer(), blocks)
	defer r.engine.copyWrites.acquireTurn()()
	change, err := r.writeImage(image)
	if err != nil {
		return err
	}
	change.ExpectedDigest = inventory.digest
	staged.row = &change
	return nil
}

// CommitExtents makes staged extents of one generation durable, with one sync per file. No copied
// block replaces a write that has arrived since InspectExtent, and no such block remains in Missing.
func (r *Replica) CommitExtents(ctx context.Context, extents []StagedExtent) error {
	if len(extents) == 0 {
		return nil
	}
	content, generation := record{IsConditional: true}, extents[0].generation
	for _, staged := range extents {
		if staged.row != nil {
			content.Rows = append(content.Rows, *staged.row)
		}
		content.Blocks = append(content.Blocks, staged.journaled.Blocks...)
		content.data = append(content.data, staged.journaled.data...)
		if staged.generation != generation {
			generation = 0 // No replica has it.
		}
	}
	skippedRows, err := r.commitCopy(ctx, generation, content)
	if err == nil && len(skippedRows) > 0 {
		err = r.commitSkippedRows(ctx, generation, skippedRows, extents)
	}
	if err != nil {
		return err
	}
	for index := range extents {
		if err := r.recordOutcome(&extents[index]); err != nil {
			return err
		}
	}
	return nil
}

// recordOutcome updates staged.Missing and the health of a committed extent.
func (r *Replica) recordOutcome(staged *StagedExtent) error {
	if len(staged.Missing) > 0 {
		_, _, _, err := r.readExtent(staged.Extent, nil, func(local Block) blockSelection {
			staged.Missing = slices.DeleteFunc(staged.Missing, func(missing Block) bool {
				return missing.Index == local.Index && local.IsIntact() && missing.Stamp.IsBefore(local.Stamp) && local.Stamp != staged.expectedStamps[local.Index]
			})
			return selectNothing
		})
		if err != nil || len(staged.Missing) > 0 {
			return err
		}
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	switch {
	case staged.isRestricted:
		return nil
	case staged.LostCount > 0:
	case r.table.getRow(staged.Extent).State == stateDamaged:
		return nil // The entry page was lost after the inspection.
	default:
		r.health.markIntact(staged.Extent)
	}
	r.health.markRebuilt(staged.generation, staged.Extent)
	return nil
}

// commitCopy frees the slots of content unless it reaches the journal.
func (r *Replica) commitCopy(ctx context.Context, generation uint64, content record) (skippedRows []rowChange, err error) {
	c := newChange(content)
	c.timeout = bulkTimeout
	defer func() {
		if !c.isEnqueued {
			r.freeSlots(content.Rows)
		}
	}()
	if err := r.waitUntilCreated(ctx); err != nil {
		return nil, err
	}
	if len(content.data) > 0 {
		if err := r.journal.waitForBulkShare(ctx); err != nil {
			return nil, err
		}
	}
	c.record.encryptData(r.files)
	if err := cmp.Or(r.syncSlots(content.Rows), r.cachePages(&content)); err != nil {
		return nil, err
	}
	if status, _ := r.GetStatus(); status.HasUnfilledGap() { // commitChange returns the error.
		r.saveFormerBlocks(&content, status.GapStart.Stamp)
	}
	// Only the result tells which slots still belong to the caller.
	err = r.commitChange(context.WithoutCancel(ctx), c, func(status *Status) (bool, error) {
		return len(content.Rows)+len(content.Blocks) > 0, status.ValidateGeneration(generation)
	})
	if err != nil {
		return nil, err
	}
	return c.skippedRows, nil
}

// commitSkippedRows installs block by block the extents that were written since they were staged,
// so that they need not be copied again.
func (r *Replica) commitSkippedRows(ctx context.Context, generation uint64, rows []rowChange, extents []StagedExtent) error {
	content, err := r.readSkippedRows(rows, extents)
	r.retireSlots(rows)
	if err == nil {
		_, err = r.commitCopy(ctx, generation, content)
	}
	return err
}

func (r *Replica) readSkippedRows(rows []rowChange, extents []StagedExtent) (record, error) {
	content := record{IsConditional: true}
	if err := r.acquireFiles(); err != nil {
		return content, err
	}
	defer r.users.Done()
	buffer := acquireSlotBuffer()
	defer buffer.releaseBuffer()
	for _, change := range rows {
		staged := extents[slices.IndexFunc(extents, func(staged StagedExtent) bool { return staged.row != nil && *staged.row == change })]
		blocks, hasDamage := r.readView(extentView{extent: change.Extent, row: change.Row}, buffer, selectAllBlocks)
		if hasDamage {
			return content, fmt.Errorf("disk %s: staged copy of extent %d is not intact: %w", r.GetDisk(), change.Extent, ErrIncomplete)
		}
		for _, block := range blocks {
			content.addBlock(block, staged.expectedStamps[block.Index])
		}
	}
	return content, nil
}
