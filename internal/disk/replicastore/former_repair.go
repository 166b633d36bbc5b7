package replicastore

import (
	"context"
	"slices"

	"evac/internal/cluster/ownership/diskrecord"
)

// TailReader returns blocks of another replica that has a gap, and its status before the read.
type TailReader func(first, count int64) ([]Block, Status, error)

// RepairFromFormerImage replaces the corrupt blocks whose saved values are proven current. readTail, unless nil, shows which
// blocks the later batches have written, and supplies those. See journal/disks/absent-tail-holder.md.
func (r *Replica) RepairFromFormerImage(ctx context.Context, readTail TailReader) error {
	damaged := r.ListDamagedExtents()
	if len(damaged) == 0 {
		return nil
	}
	return r.visitFormerFrames(func(progress diskrecord.Stamp, saved []Block) error {
		extent := saved[0].Index / ExtentBlockCount
		if _, isDamaged := slices.BinarySearch(damaged, extent); !isDamaged {
			return ctx.Err()
		}
		inventory, err := r.InspectExtent(extent, diskrecord.Stamp{})
		if err != nil || inventory.hasGap || !inventory.hasDamage {
			return err
		}
		evidence := formerEvidence{progress: progress}
		if readTail != nil {
			first, end := r.getExtentBounds(extent)
			blocks, status, err := readTail(first, end-first)
			if err == nil {
				err = validateBlocks(blocks, first, end)
			}
			if err != nil {
				return err
			}
			evidence.tail, evidence.tailBlocks = status.State, indexBlocks(blocks)
		}
		var proven []Block
		localBlocks := indexBlocks(inventory.Blocks)
		for _, block := range saved {
			local, _ := localBlocks.getBlock(block.Index)
			if current, ok := evidence.findCurrentValue(block, local.Stamp); ok && local.Corrupt && current.IsIntact() {
				proven = append(proven, current)
			}
		}
		return r.commitProvenBlocks(ctx, inventory, proven)
	})
}

// commitProvenBlocks takes values that were current at the time of inventory.
func (r *Replica) commitProvenBlocks(ctx context.Context, inventory *Inventory, proven []Block) error {
	staged, err := r.StageExtent(inventory, proven, inventory.state.Progress, AcceptNoLoss)
	if err != nil {
		return err
	}
	return r.CommitExtents(ctx, []StagedExtent{staged})
}

// formerEvidence has what is known of one extent from progress on, as of which its values were saved.
type formerEvidence struct {
	progress   diskrecord.Stamp
	tail       State
	tailBlocks extentBlocks
}

// findCurrentValue returns the value of a block that no batch after bound has written.
func (e *formerEvidence) findCurrentValue(saved Block, bound diskrecord.Stamp) (_ Block, ok bool) {
	if !e.progress.IsBefore(bound) {
		// An attachment that never finished may have skipped batches which a later one has kept.
		return saved, IsSameWriter(e.progress, bound) || !IsAttachmentStamp(e.progress)
	}
	later, isListed := e.tailBlocks.getBlock(saved.Index)
	if !isListed || !e.tail.hasChainFrom(e.progress) || !e.tail.hasChainFrom(bound) {
		return Block{}, false
	}
	if e.progress.IsBefore(later.Stamp) {
		return later, !later.Stamp.IsBefore(e.tail.First)
	}
	return saved, true
}

// hasChainFrom reports whether stamp is on the chain of a rebuilding replica that has appended every later batch.
func (s State) hasChainFrom(stamp diskrecord.Stamp) bool {
	return stamp == s.Base || !stamp.IsBefore(s.First) && slices.ContainsFunc(append(s.WriterEnds[:], s.Progress), func(end diskrecord.Stamp) bool {
		return IsSameWriter(stamp, end) && !end.IsBefore(stamp)
	})
}
