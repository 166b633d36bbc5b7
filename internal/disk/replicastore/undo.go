package replicastore

import (
	"fmt"
	"maps"
	"slices"

	"evac/internal/cluster/ownership/diskrecord"
)

// Format version 3 applied a batch before its acknowledgement, and kept the replaced values in an undo log; see
// journal/disks/undo-log.md. No new record has one. This file loads that log and rebuilds it in a replay, so that a conversion
// can restore the values that a takeover would have restored.

// maxUndoExtentCount bounds the extents that the discards of one batch add to the undo log, at 16 GiB of the disk.
const maxUndoExtentCount = 1 << 15

// undoLog is in the order of application. The replica's mu guards the slice, which is replaced but never modified.
type undoLog []*undoBatch

// undoBatch has what one batch has replaced. It is immutable once that batch has been applied.
type undoBatch struct {
	// Previous and Stamp are the progress of the replica before and after the batch.
	Previous diskrecord.Stamp `cbor:"1,keyasint"`
	Stamp    diskrecord.Stamp `cbor:"2,keyasint"`
	// Extents has every extent that has changed between them, unless IsTruncated is set, as after a gap.
	Extents     map[int64]undoExtent `cbor:"3,keyasint,omitempty"`
	IsTruncated bool                 `cbor:"4,keyasint,omitempty"`
	// Data has the unverified content of the blocks at Indexes before and after they were overwritten in place. In the
	// manifest it is encrypted under Nonce.
	Indexes []int64 `cbor:"5,keyasint,omitempty"`
	Data    []byte  `cbor:"6,keyasint,omitempty"`
	Nonce   []byte  `cbor:"7,keyasint,omitempty"`
	// HasGap reports that the replica had a gap. A copy may then have replaced the blocks that the batch has not changed.
	HasGap bool `cbor:"8,keyasint,omitempty"`
	// The remaining stored fields are the changes of the batch's record.
	WrittenRanges []rangeChange `cbor:"9,keyasint,omitempty"`
	WrittenRows   []rowChange   `cbor:"10,keyasint,omitempty"`
	WrittenBlocks []blockChange `cbor:"11,keyasint,omitempty"`
}

// addData does nothing if data is empty.
func (b *undoBatch) addData(index int64, data []byte) {
	if len(data) > 0 {
		b.Indexes, b.Data = append(b.Indexes, index), append(b.Data, data...)
	}
}

// undoExtent is an extent as of undoBatch.Previous.
type undoExtent struct {
	_   struct{} `cbor:",toarray"`
	Row row
	// Page is empty if Row has no slot, or if its stored entry page stays unchanged.
	Page    []byte
	Changed blockMask
	// OwnsSlot reports that the batch has replaced the slot of Row, which is retired only with the batch.
	OwnsSlot bool
}

// blockMask has one bit per block of an extent.
type blockMask [ExtentBlockCount / 64]uint64

func (m *blockMask) addBlock(index int64)     { m[index%ExtentBlockCount/64] |= 1 << (index % 64) }
func (m blockMask) hasBlock(index int64) bool { return m[index%ExtentBlockCount/64]>>(index%64)&1 == 1 }

// captureUndoLocked precedes the changes of c, whose data has been decrypted.
func (r *Replica) captureUndoLocked(c *record) *undoBatch {
	batch := &undoBatch{
		Previous: r.state.Progress, Stamp: c.State.Progress, Extents: make(map[int64]undoExtent), IsTruncated: c.State.Base != r.state.Base,
		Data: slices.Clone(c.data), HasGap: !c.State.First.IsZero(), WrittenRanges: c.Ranges, WrittenRows: c.Rows, WrittenBlocks: c.Blocks,
	}
	for _, change := range c.Blocks {
		if change.Entry.hasData() {
			batch.Indexes = append(batch.Indexes, change.Index)
		}
	}
	batch.Indexes = append(batch.Indexes, c.UndoIndexes...)
	addBlocks := func(first, end int64, isReplaced bool) {
		extent := first / ExtentBlockCount
		captured, exists := batch.Extents[extent]
		if !exists {
			captured = r.captureExtentLocked(extent, isReplaced)
		}
		for index := first; index < end; index++ {
			captured.Changed.addBlock(index)
		}
		batch.Extents[extent] = captured
	}
	for _, change := range c.Ranges {
		for first, end := range splitRange(change.First, change.Count) {
			if len(batch.Extents) >= maxUndoExtentCount {
				batch.IsTruncated = true
				break
			}
			addBlocks(first, end, end-first == ExtentBlockCount)
		}
	}
	for _, change := range c.Rows {
		addBlocks(change.Extent*ExtentBlockCount, (change.Extent+1)*ExtentBlockCount, true)
	}
	for _, change := range c.Blocks {
		addBlocks(change.Index, change.Index+1, false)
	}
	if batch.HasGap {
		r.captureUnstagedDataLocked(batch, c.Blocks)
	}
	return batch
}

// captureUnstagedDataLocked adds the content that a copy or a batch in flight has written to the blocks of changes since the record read them.
func (r *Replica) captureUnstagedDataLocked(batch *undoBatch, changes []blockChange) {
	data := make([]byte, BlockSize)
	for _, change := range changes {
		captured := batch.Extents[change.Index/ExtentBlockCount]
		if len(captured.Page) != BlockSize {
			continue
		}
		stored := (*page)(captured.Page).getEntry(change.Index)
		block := Block{Index: change.Index, Stamp: stored.Stamp, Data: data}
		if stored.hasData() && !batch.findData(block, stored.Checksum) && r.readUndoData(nil, captured.Row.Slot, block, stored.Checksum) {
			batch.addData(change.Index, data)
		}
	}
}

// captureExtentLocked reads no file for an extent that is about to be replaced as a whole.
func (r *Replica) captureExtentLocked(extent int64, isReplaced bool) undoExtent {
	captured := undoExtent{Row: r.table.getRow(extent)}
	if cached := r.pages[extent]; cached != nil {
		captured.Page, cached.isFrozen = cached.content[:], true
	} else if !isReplaced && captured.Row.Slot != noSlot {
		if content, _ := r.files.readPage(captured.Row); content != nil { // The change itself handles the error.
			captured.Page = content[:]
		}
	}
	return captured
}

// retainSlot reports whether the batch that is being applied keeps the replaced slot of extent. It accepts a nil batch.
func (b *undoBatch) retainSlot(extent int64, slot slotID) bool {
	if b == nil || b.Extents[extent].Row.Slot != slot {
		return false
	}
	captured := b.Extents[extent]
	captured.OwnsSlot = true
	b.Extents[extent] = captured
	return true
}

// retainCopiedSlotLocked is retainSlot for a slot that a copy replaces. The last batch that names it keeps it, because a
// discard of a part of the extent has left the replaced content only there.
func (r *Replica) retainCopiedSlotLocked(extent int64, slot slotID) bool {
	for position, batch := range slices.Backward(r.undo) {
		if batch.Extents[extent].Row.Slot == slot {
			owner := *batch
			owner.Extents, r.undo = maps.Clone(batch.Extents), slices.Clone(r.undo)
			r.undo[position] = &owner
			return owner.retainSlot(extent, slot)
		}
	}
	return false
}

// releaseAcknowledgedUndoLocked keeps the batches before a gap, which may have been discarded, until the resync has ended.
func (r *Replica) releaseAcknowledgedUndoLocked() {
	r.releaseUndoLocked(func(stamp diskrecord.Stamp) bool {
		return !r.state.Acknowledged.IsBefore(stamp) && !stamp.IsBefore(r.state.First)
	})
}

func (r *Replica) releaseUndoLocked(isReleased func(diskrecord.Stamp) bool) {
	var kept undoLog
	for _, batch := range r.undo {
		if !isReleased(batch.Stamp) {
			kept = append(kept, batch)
			continue
		}
		for extent, captured := range batch.Extents {
			if captured.OwnsSlot {
				r.retireSlotLocked(extent, captured.Row.Slot)
			}
		}
	}
	r.undo = kept
}

// encryptBatches returns the stored form of l.
func (l undoLog) encryptBatches(files *replicaFiles) (stored []undoBatch) {
	for _, batch := range l {
		encrypted := *batch
		encrypted.Data = slices.Clone(batch.Data)
		encrypted.Nonce = files.encryptData(encrypted.Data)
		stored = append(stored, encrypted)
	}
	return stored
}

// loadUndoLog takes a result of encryptBatches. No other goroutine has the replica.
func (r *Replica) loadUndoLog(stored []undoBatch) error {
	for _, batch := range stored {
		if err := validateCiphertext(batch.Data, batch.Nonce, len(batch.Indexes)); err != nil {
			return fmt.Errorf("undo log of batch %s: %w", batch.Stamp, err)
		}
		r.files.applyKeystream(batch.Data, batch.Nonce)
		for _, captured := range batch.Extents {
			if captured.OwnsSlot {
				r.slots.reserveSlot(captured.Row.Slot)
			}
		}
		r.undo = append(r.undo, &batch)
	}
	return nil
}

// loadUndoPage returns nil if the stored entry page is lost, or has been reused since the release of captured.
func (r *Replica) loadUndoPage(extent int64, captured undoExtent) (*page, error) {
	switch {
	case len(captured.Page) == BlockSize:
		return (*page)(captured.Page), nil
	case captured.Row.Slot == noSlot:
		return r.newUniformPage(extent, entry{Stamp: captured.Row.Stamp, State: captured.Row.State}), nil
	}
	return r.files.readPage(captured.Row)
}

// loadUndoPageOrLost returns damaged entries with the stamp bound if the page is lost or unreadable.
func (r *Replica) loadUndoPageOrLost(extent int64, captured undoExtent, bound diskrecord.Stamp) *page {
	if content, err := r.loadUndoPage(extent, captured); err == nil && content != nil {
		return content
	}
	return r.newUniformPage(extent, entry{Stamp: bound, State: stateDamaged})
}

// readUndoData fills block.Data with the content that has checksum, from batches or from slot. It reports whether there is one.
func (r *Replica) readUndoData(batches undoLog, slot slotID, block Block, checksum uint64) bool {
	for _, batch := range batches {
		if batch.findData(block, checksum) {
			return true
		}
	}
	if slot == noSlot {
		return false
	}
	file, offset := r.files.locateSlot(slot)
	return file.readRange(block.Data, offset+getOffsetInSlot(block.Index)) == nil && computeChecksum(block.Index, block.Stamp, block.Data) == checksum
}

// findData is readUndoData for b.Data alone.
func (b *undoBatch) findData(block Block, checksum uint64) bool {
	for position, index := range b.Indexes {
		if data := b.Data[position*BlockSize:][:BlockSize]; index == block.Index && computeChecksum(index, block.Stamp, data) == checksum {
			copy(block.Data, data)
			return true
		}
	}
	return false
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

// amendUndoLocked applies a record with AmendsUndo, whose data has been decrypted. Its values replace those from before a
// resync, which had skipped the blocks of the batches after its gap.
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

// releaseUncopiedUndoLocked precedes the change of r.state to that of c. A record that narrows the gap drops the batches
// whose values have not been amended.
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
