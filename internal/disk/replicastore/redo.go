package replicastore

import (
	"context"
	"slices"

	"evac/internal/cluster/ownership/diskrecord"
)

// One replica may have the only copy of an unacknowledged batch, which a takeover keeps because it cannot rule out the
// acknowledgement. The undo log therefore also has what each batch has written. See journal/disks/takeover-from-damaged-replica.md.

// RepairFromUndoLog replaces the corrupt blocks that a batch of the undo log has written last.
func (r *Replica) RepairFromUndoLog(ctx context.Context) error {
	for _, extent := range r.ListDamagedExtents() {
		r.mu.RLock()
		log := r.undo
		r.mu.RUnlock()
		if log.getChangedBlocks(extent) == (blockMask{}) {
			continue
		}
		inventory, err := r.InspectExtent(extent, diskrecord.Stamp{})
		if err != nil || inventory.hasGap {
			return err
		}
		// A batch that has arrived since the first read of the log leaves no result.
		written := r.readWrittenBlocks(log.listLastBatches(inventory.state.Progress), inventory)
		if len(written) == 0 {
			continue
		}
		if err := r.commitProvenBlocks(ctx, inventory, written); err != nil {
			return err
		}
	}
	return nil
}

// listLastBatches returns the consecutive batches that end at progress. Only the first may follow a gap.
func (l undoLog) listLastBatches(progress diskrecord.Stamp) undoLog {
	start := len(l)
	for start > 0 && l[start-1].Stamp == progress && (start == len(l) || !l[start].IsTruncated) {
		start--
		progress = l[start].Previous
	}
	return l[start:]
}

// readWrittenBlocks returns the intact values that batches have last written to the corrupt blocks of inventory.
func (r *Replica) readWrittenBlocks(batches undoLog, inventory *Inventory) (blocks []Block) {
	if r.acquireFiles() != nil {
		return nil
	}
	defer r.users.Done()
	content, slot := r.replayEntries(batches, inventory.Extent)
	for _, local := range inventory.Blocks {
		written := content.getEntry(local.Index)
		block := written.describeBlock(local.Index)
		if written.hasData() {
			block.Data = make([]byte, BlockSize)
		}
		if local.Corrupt && block.IsIntact() && (block.Data == nil || r.readUndoData(batches, slot, block, written.Checksum)) {
			blocks = append(blocks, block)
		}
	}
	return blocks
}

// replayEntries returns the entries that batches have written to extent, and damaged ones for the other blocks. slot is
// the last one that they name for the extent.
func (r *Replica) replayEntries(batches undoLog, extent int64) (content *page, slot slotID) {
	unknown := entry{State: stateDamaged}
	first, end := r.getExtentBounds(extent)
	content, slot = r.newUniformPage(extent, unknown), noSlot
	for _, batch := range batches {
		setEntry := func(index int64, written entry) {
			if !batch.Previous.IsBefore(written.Stamp) {
				written = unknown // stageReversion has restored it, and a copy may have replaced it since.
			}
			content.setEntry(index, written)
		}
		if captured, exists := batch.Extents[extent]; exists {
			slot = captured.Row.Slot
		}
		for _, change := range batch.WrittenRanges {
			for index := max(first, change.First); index < min(end, change.First+change.Count); index++ {
				setEntry(index, change.Entry)
			}
		}
		if position := slices.IndexFunc(batch.WrittenRows, func(change rowChange) bool { return change.Extent == extent }); position >= 0 {
			value := batch.WrittenRows[position].Row
			stored := r.loadUndoPageOrLost(extent, undoExtent{Row: value}, batch.Stamp)
			for index := first; index < end; index++ {
				setEntry(index, stored.getEntry(index))
			}
			slot = value.Slot
		}
		for _, change := range batch.WrittenBlocks {
			if change.Index/ExtentBlockCount == extent {
				setEntry(change.Index, change.Entry)
			}
		}
	}
	return content, slot
}
