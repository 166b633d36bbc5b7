package replicastore

import (
	"context"
	"errors"
	"slices"

	"evac/internal/cluster/ownership/diskrecord"
)

// A takeover may discard the last batches of a replica that has a gap. A second gap would also forfeit the batches that the
// takeover has kept, whose only other copy may be the last complete replica. The record of the takeover's batch therefore
// restores the replaced values from the undo log, and the gap stays as it is. See journal/disks/tail-holder-with-discarded-write.md.

// maxRevertedExtentCount bounds the whole extents whose data one record restores, at 128 MiB.
const maxRevertedExtentCount = 256

var errNotRevertible = errors.New("undo log lacks a value, or the values exceed one record")

// needsReversion reports whether batch discards some, but not all, of the batches after the gap of a replica with state s.
// Only the empty first batch of a device discards any.
func (r *Replica) needsReversion(s State, batch Batch) bool {
	head := batch.Previous
	return !s.First.IsZero() && s.Base.IsBefore(head) && head.IsBefore(s.Progress) && s.Progress.IsBefore(batch.Stamp) &&
		IsAttachmentStamp(batch.Stamp) && len(batch.Blocks)+len(batch.Ranges) == 0 && s.hasChainFrom(head)
}

// hasSameChain reports whether s and other have the same gap and the same batches.
func (s Status) hasSameChain(other Status) bool {
	return s.Generation == other.Generation && s.Progress == other.Progress && s.First == other.First && s.GapStart == other.GapStart
}

// restoreGap replaces the gap that prepareAppend has opened after head by that of previous.
func (s *State) restoreGap(previous State, head diskrecord.Stamp) {
	s.First, s.Base, s.WriterEnds[0] = previous.First, previous.Base, head
	copy(s.WriterEnds[1:], slices.DeleteFunc(previous.WriterEnds[:], func(end diskrecord.Stamp) bool { return !end.IsBefore(head) }))
}

// stageReversion fills c with the values as of head of the blocks that a replica with state has written since. It
// leaves c unchanged if it returns errNotRevertible.
func (r *Replica) stageReversion(ctx context.Context, c *record, state State, head diskrecord.Stamp) error {
	// The submitted batches must have been applied.
	if err := r.changeState(ctx, func(*Status) (bool, error) { return false, nil }); err != nil {
		return err
	}
	var (
		reverted record
		extents  [][]Block
	)
	err := r.visitLaterBlocks(head, func(blocks []Block) error {
		if len(blocks) == ExtentBlockCount && slices.ContainsFunc(blocks, func(block Block) bool { return len(block.Data) > 0 }) {
			extents = append(extents, blocks)
		} else {
			reverted.addBlocksOrRanges(blocks)
		}
		// The rebuild replaces a corrupt block in the gap.
		if slices.ContainsFunc(blocks, func(block Block) bool { return block.Corrupt && !block.Stamp.IsBefore(state.First) }) ||
			len(extents) > maxRevertedExtentCount || len(reverted.Blocks) > MaxBlockCount || len(reverted.Ranges) > MaxRangeCount {
			return errNotRevertible
		}
		return nil
	})
	if err != nil {
		return err
	}
	images := make([]slotImage, len(extents))
	for position, blocks := range extents {
		images[position] = newSlotImage(acquireSlotBuffer(), blocks)
	}
	*c = reverted
	return r.stageRecord(ctx, c, images)
}

// addBlocksOrRanges merges the consecutive blocks without data that have equal entries.
func (c *record) addBlocksOrRanges(blocks []Block) {
	for _, block := range blocks {
		switch last := len(c.Ranges) - 1; {
		case len(block.Data) > 0:
			c.addBlock(block, diskrecord.Stamp{})
		case last >= 0 && c.Ranges[last].First+c.Ranges[last].Count == block.Index && c.Ranges[last].Entry == newEntry(block):
			c.Ranges[last].Count++
		default:
			c.Ranges = append(c.Ranges, rangeChange{First: block.Index, Count: 1, Entry: newEntry(block)})
		}
	}
}
