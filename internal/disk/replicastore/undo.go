package replicastore

import (
	"fmt"
	"maps"
	"slices"

	"evac/internal/cluster/ownership/diskrecord"
)

// A takeover may discard every batch after State.Acknowledged. The values that such a batch has replaced are then the
// acknowledged ones, and this replica may have their only other copy. The undo log keeps them until the batch is known to be
// acknowledged. No read of the current content depends on it. It may lack a value that was itself in flight when it was
// replaced, which the takeover that keeps it sends to every member. See journal/disks/undo-log.md.

// MaxUndoExtentCount bounds the extents that the discards of one batch add to the undo log, at 16 GiB of the disk.
const MaxUndoExtentCount = 1 << 15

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
	// The remaining stored fields are the changes of the batch's record; see redo.go.
	WrittenRanges []rangeChange `cbor:"9,keyasint,omitempty"`
	WrittenRows   []rowChange   `cbor:"10,keyasint,omitempty"`
	WrittenBlocks []blockChange `cbor:"11,keyasint,omitempty"`

	// rebuiltExtents has those of Extents that a rebuild is known to have copied or found equal before the batch.
	rebuiltExtents map[int64]bool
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
			if len(batch.Extents) >= MaxUndoExtentCount {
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
		batch.rebuiltExtents = r.health.selectRebuiltOrEqual(r.generation, maps.Keys(batch.Extents))
		r.captureUnstagedDataLocked(batch, c.Blocks)
	}
	return batch
}

// captureUnstagedDataLocked adds the content that a copy or a batch in flight has written to the blocks of changes since stageUndoData.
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

// listBatchesBetween returns the batches that have led from previous to progress. ok is false if l lacks one of their changes.
func (l undoLog) listBatchesBetween(previous, progress diskrecord.Stamp) (batches undoLog, ok bool) {
	start := len(l)
	for ; previous.IsBefore(progress); progress = l[start].Previous {
		if start--; start < 0 || l[start].Stamp != progress || l[start].IsTruncated {
			return nil, false
		}
	}
	return l[start:], true
}

// getChangedBlocks returns the blocks of extent that any batch of l has changed.
func (l undoLog) getChangedBlocks(extent int64) (changed blockMask) {
	for _, batch := range l {
		for position, word := range batch.Extents[extent].Changed {
			changed[position] |= word
		}
	}
	return changed
}

// revertBlocks takes the result of a read of view, with its buffer and selector. It replaces each block whose stamp exceeds its
// bound by what that read would have returned before the write, if the replica had then reached requiredProgress.
func (r *Replica) revertBlocks(view extentView, blocks []Block, buffer *slotBuffer, selector blockSelector,
	getBounds func(index int64) (bound, requiredProgress diskrecord.Stamp),
) []Block {
	if r.acquireFiles() != nil {
		return blocks
	}
	defer r.users.Done()
	for position, batch := range view.undo {
		captured, exists := batch.Extents[view.extent]
		if !exists {
			continue
		}
		content, err := r.loadUndoPage(view.extent, captured)
		if err != nil || content == nil {
			continue
		}
		reverted := blocks[:0]
		for _, block := range blocks {
			stored := content.getEntry(block.Index)
			bound, requiredProgress := getBounds(block.Index)
			isCaptured := !batch.HasGap || captured.Changed.hasBlock(block.Index)
			if isCaptured && bound.IsBefore(block.Stamp) && !bound.IsBefore(stored.Stamp) && !batch.Previous.IsBefore(requiredProgress) {
				switch earlier := stored.describeBlock(block.Index); selector(earlier) {
				case selectNothing:
					continue
				case selectStamp:
					block.Stamp, block.Corrupt, block.Unavailable = earlier.Stamp, earlier.Corrupt, !earlier.Corrupt
				case selectValue:
					if stored.hasData() {
						earlier.Data = buffer.getBlocks(block.Index, 1)
					}
					if earlier.IsIntact() && (earlier.Data == nil || r.readUndoData(view.undo[position:], captured.Row.Slot, earlier, stored.Checksum)) {
						block = earlier
					}
				}
			}
			reverted = append(reverted, block)
		}
		blocks = reverted
	}
	return blocks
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
