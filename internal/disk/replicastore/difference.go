package replicastore

import (
	"fmt"
	"slices"

	"evac/internal/cluster/ownership/diskrecord"
)

// Rebuilds and repairs copy an extent in the same four steps: InspectExtent on the target,
// ReadDifference on a source, and StageExtent and CommitExtents on the target.
//
// The bound of a block is the greater of Inventory.Limit and the block's stamp on the target. The
// target has every batch after the bound, and none of them wrote the block. A source that has
// reached the bound, and whose stamp of the block does not exceed it, therefore has the right value.
// That holds for each block by itself, so the extents of one rebuild can come from different sources.

// Inventory describes what the target of a copy has of one extent.
type Inventory struct {
	Extent int64            `cbor:"1,keyasint,omitempty"`
	Limit  diskrecord.Stamp `cbor:"2,keyasint,omitzero"`
	// Blocks have no data, and omit the intact ones that were never written.
	Blocks []Block `cbor:"-"`
	// Checkpoint, unless zero, is the argument of AcknowledgeCheckpoint, and makes the copy a tail copy: a block in
	// the gap that was last written up to that batch becomes absent. The source does not mention it, unless the
	// target has listed it.
	Checkpoint diskrecord.Stamp `cbor:"3,keyasint,omitzero"`

	generation uint64
	// digest and stamps are the conditions under which the copy replaces the extent or a block.
	digest uint64
	stamps map[int64]diskrecord.Stamp
	// hasGap reports that intact blocks up to Limit may be outdated or from a discarded batch.
	hasGap bool
	// state is that of the target, which has had every batch up to wholeProgress if it has a gap.
	state         State
	wholeProgress diskrecord.Stamp
	// hasDamage reports that an unavailable block may be unreadable instead of absent.
	hasDamage bool
	// firstStamp is set by RestrictToBatchesFrom.
	firstStamp diskrecord.Stamp
	// response is set by ReserveResponse.
	response *slotBuffer
}

// RestrictToBatchesFrom makes the copy take only the blocks that were written from the batch first on, as from a source
// whose gap ends at i.Checkpoint. The extent then does not count as rebuilt. The zero stamp restricts nothing.
func (i *Inventory) RestrictToBatchesFrom(first diskrecord.Stamp) { i.firstStamp = first }

// LacksBlocks reports whether a block is known not to have its value.
func (i *Inventory) LacksBlocks() bool {
	return slices.ContainsFunc(i.Blocks, func(block Block) bool { return !block.IsIntact() })
}

// isProvenCurrent reports whether a source at progress that offers block has every write to it up to bound. No later
// batch has written the block, so outside a gap the value of that batch itself needs no further proof.
func (i *Inventory) isProvenCurrent(block Block, bound, progress diskrecord.Stamp) bool {
	return !progress.IsBefore(bound) || !i.hasGap && block.IsIntact() && block.Stamp == bound
}

// extentBlocks holds blocks by their position in the extent.
type extentBlocks [ExtentBlockCount]*Block

func indexBlocks(blocks []Block) (indexed extentBlocks) {
	for position := range blocks {
		indexed[blocks[position].Index%ExtentBlockCount] = &blocks[position]
	}
	return indexed
}

// getBlock returns a block that was never written unless isListed is set.
func (b *extentBlocks) getBlock(index int64) (block Block, isListed bool) {
	if listed := b[index%ExtentBlockCount]; listed != nil {
		return *listed, true
	}
	return Block{Index: index}, false
}

// InspectExtent verifies every block of extent, and updates the list of damaged extents. limit is
// a batch on the local chain; a replica with a gap uses the end of that gap instead.
func (r *Replica) InspectExtent(extent int64, limit diskrecord.Stamp) (*Inventory, error) {
	if err := r.validateExtent(extent); err != nil {
		return nil, err
	}
	buffer := acquireSlotBuffer()
	defer buffer.releaseBuffer()
	blocks, view, hasDamage, err := r.readExtent(extent, buffer, func(block Block) blockSelection {
		return selectValueIf(!block.Stamp.IsZero() || !block.IsIntact())
	})
	if err != nil {
		return nil, err
	}
	if !hasDamage {
		r.health.markIntact(extent)
	}
	status := view.status
	inventory := &Inventory{
		Extent: extent, Limit: limit, Blocks: blocks, generation: status.Generation, digest: view.row.Digest,
		stamps: make(map[int64]diskrecord.Stamp, len(blocks)), hasGap: !status.First.IsZero(), hasDamage: hasDamage, state: status.State,
	}
	if inventory.hasGap {
		inventory.Limit = status.Base
		// An attachment that never finished may have skipped batches which a later one has kept.
		if !IsAttachmentStamp(status.GapStart.Stamp) || IsSameWriter(status.GapStart.Stamp, status.Base) {
			inventory.wholeProgress = status.GapStart.Stamp
		}
	}
	for position := range blocks {
		block := &blocks[position]
		inventory.stamps[block.Index], block.Data = block.Stamp, nil
		if status.Base.IsBefore(block.Stamp) && block.Stamp.IsBefore(status.First) {
			*block = Block{Index: block.Index, Unavailable: true} // A takeover has discarded its batch.
		}
	}
	return inventory, nil
}

// ReadDifference calls visit with the blocks that the owner of inventory lacks or has under another
// stamp. Blocks after its bound come from the undo log, or have no data. The data is valid only during the call.
func (r *Replica) ReadDifference(inventory *Inventory, visit func(Difference) error) error {
	if err := r.validateExtent(inventory.Extent); err != nil {
		return err
	}
	first, end := r.getExtentBounds(inventory.Extent)
	if err := validateBlocks(inventory.Blocks, first, end); err != nil {
		return err
	}
	buffer, targetBlocks := acquireSlotBuffer(), indexBlocks(inventory.Blocks)
	defer buffer.releaseBuffer()
	selector := func(block Block) blockSelection {
		switch target, isListed := targetBlocks.getBlock(block.Index); {
		case target.IsIntact() && (inventory.Limit.IsBefore(target.Stamp) || block.IsIntact() && block.Stamp == target.Stamp):
			return selectNothing
		case inventory.isCovered(block.Stamp) && !isListed:
			return selectNothing
		case inventory.isCovered(block.Stamp) && !inventory.Limit.IsBefore(target.Stamp), GetLaterStamp(inventory.Limit, target.Stamp).IsBefore(block.Stamp):
			return selectStamp
		}
		return selectValue
	}
	blocks, view, _, err := r.readExtent(inventory.Extent, buffer, selector)
	if err != nil {
		return err
	}
	blocks = r.revertBlocks(view, blocks, buffer, selector, func(index int64) (bound, requiredProgress diskrecord.Stamp) {
		target, isListed := targetBlocks.getBlock(index)
		if bound = GetLaterStamp(inventory.Limit, target.Stamp); isListed {
			return bound, bound
		}
		return bound, inventory.getOmittedBound()
	})
	if inventory.Limit.IsZero() {
		blocks = inventory.omitUnprovableValues(blocks, &targetBlocks, view.status.GetWholeProgress())
	}
	return visit(Difference{Blocks: blocks, Status: view.status, buffer: buffer})
}

// omitUnprovableValues removes the values for corrupt blocks that StageExtent rejects from a source at progress, because
// every attempt of a repair would transfer them again. The first one remains, and sets StagedExtent.HasUnprovenBlocks.
func (i *Inventory) omitUnprovableValues(blocks []Block, targetBlocks *extentBlocks, progress diskrecord.Stamp) []Block {
	kept, hasUnprovable := blocks[:0], false
	for _, block := range blocks {
		target, _ := targetBlocks.getBlock(block.Index)
		isUnprovable := target.Corrupt && len(block.Data) > 0 && !i.isProvenCurrent(block, target.Stamp, progress)
		if !isUnprovable || !hasUnprovable {
			kept = append(kept, block)
		}
		hasUnprovable = hasUnprovable || isUnprovable
	}
	return kept
}

// readBlockAsOf returns the value that the replica would supply to a target whose gap ends at limit. ok is false if a
// later batch has replaced it and the undo log lacks it.
func (r *Replica) readBlockAsOf(index int64, limit diskrecord.Stamp) (block Block, ok bool) {
	err := r.ReadDifference(&Inventory{Extent: index / ExtentBlockCount, Limit: limit}, func(difference Difference) error {
		blocks := indexBlocks(difference.Blocks)
		block, _ = blocks.getBlock(index)
		block.Data = slices.Clone(block.Data)
		return nil
	})
	return block, err == nil && block.IsIntact() && !limit.IsBefore(block.Stamp)
}

// ListMismatches returns the extents whose digests differ from a complete peer's although neither
// replica has written them after limit, which both have reached.
func (r *Replica) ListMismatches(peer Summary) (mismatches []PendingExtent, limit diskrecord.Stamp, err error) {
	if err := peer.ValidateRange(max(peer.First, 0), r.GetExtentCount()); err != nil {
		return nil, limit, err
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	if limit = r.state.Progress; r.state.Rebuilding || peer.Status.Rebuilding || !IsSameWriter(limit, peer.Status.Progress) {
		return nil, limit, fmt.Errorf("disk %s: replicas at %s and %s are not complete and on one chain: %w", r.GetDisk(), limit, peer.Status.Progress, ErrDiverged)
	}
	if peer.Status.Progress.IsBefore(limit) {
		limit = peer.Status.Progress
	}
	for remote := range peer.iterateExtents(peer.First, peer.End) {
		local := r.table.getRow(remote.Extent)
		if local.Digest != remote.Digest && local.State == statePresent && !remote.IsIncomplete && !limit.IsBefore(GetLaterStamp(local.Stamp, remote.Stamp)) {
			mismatches = append(mismatches, PendingExtent{Extent: remote.Extent})
		}
	}
	return mismatches, limit, r.getError()
}
