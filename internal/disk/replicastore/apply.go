package replicastore

import (
	"iter"
	"slices"
)

// applyRecordLocked applies a durable record, whose data it decrypts in place. It requires r.mu. Only a record of an
// earlier format can skip rows.
func (r *Replica) applyRecordLocked(c *record) (skippedRows []rowChange, err error) {
	if err := r.applyGrowthLocked(c.GrownBytes); err != nil {
		return nil, err
	}
	if c.Copy != nil {
		return nil, r.enableCopy(false).applyRecordLocked(c)
	}
	if c.Conversion != nil {
		return nil, r.applyConversionLocked(c)
	}
	// The remaining records are those of format versions 1 to 3, and the acceptance of lost ones.
	r.files.applyKeystream(c.data, c.Nonce)
	var undo *undoBatch
	if c.KeepsUndo {
		undo = r.captureUndoLocked(c)
		r.undo = append(slices.Clip(r.undo), undo)
	}
	r.releaseUncopiedUndoLocked(c)
	r.state, r.recordNumber = c.State, c.Number
	defer r.releaseAcknowledgedUndoLocked()
	r.needsSalvage.Store(c.State.NeedsSalvage())
	if c.AmendsUndo {
		r.amendUndoLocked(c)
		return nil, nil
	}
	for _, change := range c.Ranges {
		if err := r.applyRangeLocked(change, undo); err != nil {
			return nil, err
		}
	}
	for _, change := range c.Rows {
		if c.IsConditional && r.table.getRow(change.Extent).Digest != change.ExpectedDigest {
			skippedRows = append(skippedRows, change)
		} else {
			r.replaceRowLocked(change.Extent, change.Row, undo)
		}
	}
	if err := r.applyBlockChangesLocked(c, c.IsConditional); err != nil {
		return nil, err
	}
	return skippedRows, nil
}

// applyBlockChangesLocked writes the Blocks of c, whose data has been decrypted.
func (r *Replica) applyBlockChangesLocked(c *record, isConditional bool) error {
	data := c.data
	for changes := range splitByExtent(c.Blocks, func(change blockChange) int64 { return change.Index }) {
		err := r.modifyPageLocked(changes[0].Index/ExtentBlockCount, func(content *page, slot slotID) (err error) {
			data, err = r.applyBlocksLocked(content, slot, changes, data, isConditional)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// splitByExtent yields the maximal subslices of items whose blocks are in one extent.
func splitByExtent[Item any](items []Item, getIndex func(Item) int64) iter.Seq[[]Item] {
	return func(yield func([]Item) bool) {
		for start, end := 0, 1; start < len(items); end++ {
			if end == len(items) || getIndex(items[end])/ExtentBlockCount != getIndex(items[start])/ExtentBlockCount {
				if !yield(items[start:end]) {
					return
				}
				start = end
			}
		}
	}
}

// splitRange yields the first block and the end of each part of a range that is in one extent.
func splitRange(first, count int64) iter.Seq2[int64, int64] {
	return func(yield func(int64, int64) bool) {
		for start := first; start < first+count; {
			end := min(first+count, (start/ExtentBlockCount+1)*ExtentBlockCount)
			if !yield(start, end) {
				return
			}
			start = end
		}
	}
}

func (r *Replica) applyRangeLocked(change rangeChange, undo *undoBatch) error {
	uniform := newUniformRow(change.Entry)
	for first, end := range splitRange(change.First, change.Count) {
		extent := first / ExtentBlockCount
		if end-first == ExtentBlockCount {
			r.replaceRowLocked(extent, uniform, undo)
		} else if err := r.modifyPageLocked(extent, func(content *page, _ slotID) error {
			for index := first; index < end; index++ {
				content.setEntry(index, change.Entry)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// retireSlotLocked takes a slot that extent no longer has.
func (r *Replica) retireSlotLocked(extent int64, slot slotID) {
	if !r.pin.retainSlot(extent, slot) {
		returnsSpace := r.table.getRow(extent).Slot == noSlot || !r.slots.canReuseSlot(slot, extent)
		r.retiredSlots = append(r.retiredSlots, retiredSlot{slot: slot, returnsSpace: returnsSpace})
	}
}

// replaceRowLocked takes the undoBatch of the change, or nil.
func (r *Replica) replaceRowLocked(extent int64, value row, undo *undoBatch) {
	slot := r.table.getRow(extent).Slot
	delete(r.pages, extent)
	r.table.setRow(extent, value)
	if slot != noSlot && !undo.retainSlot(extent, slot) && (undo != nil || !r.retainCopiedSlotLocked(extent, slot)) {
		r.retireSlotLocked(extent, slot)
	}
	if value.State == stateDamaged {
		r.reportDamage(extent)
	} else {
		r.health.markIntact(extent)
	}
}

// modifyPageLocked gives the extent a slot, calls modify and updates the row. The entries of a page
// that fails its digest become damaged first, so no unverified entry ever gets a valid digest.
func (r *Replica) modifyPageLocked(extent int64, modify func(content *page, slot slotID) error) error {
	value, cached := r.table.getRow(extent), r.pages[extent]
	if cached == nil {
		view := r.getViewLocked(extent)
		if err := r.loadPageForChange(&view); err != nil {
			return err
		}
		cached = &cachedPage{content: view.page}
		r.pages[extent] = cached
	}
	r.pin.savePage(extent, value.Slot, cached.content)
	if cached.isDirty = true; cached.isFrozen {
		cached.content, cached.isFrozen = cached.content.clonePage(), false
	}
	if value.Slot == noSlot {
		// The table commit writes the page to the position that the row does not name.
		value.Slot, value.IsAlternate = r.slots.allocateSlot(extent), true
	}
	err := modify(cached.content, value.Slot)
	value = cached.content.summarizePage(value)
	if r.table.setRow(extent, value); value.State == stateDamaged {
		r.reportDamage(extent)
	}
	return err
}

// applyBlocksLocked writes changes of one extent in place, with one write per contiguous run. It
// returns the data that belongs to later changes.
func (r *Replica) applyBlocksLocked(content *page, slot slotID, changes []blockChange, data []byte, isConditional bool) ([]byte, error) {
	file, slotOffset := r.files.locateSlot(slot)
	var (
		run       []byte
		runOffset int64
		isNew     bool
	)
	writeRun := func() error {
		if len(run) == 0 {
			return nil
		}
		// A long run is usually continued, so the file system allocates it best.
		if isNew && len(run) < minDirectBlockCount*BlockSize {
			file.allocateRange(runOffset, len(run))
		}
		defer func() { run, isNew = nil, false }()
		return file.writeRange(run, runOffset)
	}
	for _, change := range changes {
		previous, offset := content.getEntry(change.Index), slotOffset+getOffsetInSlot(change.Index)
		// A replay that has lost the entries has only a bound, which may lie between the two stamps.
		isApplied := !isConditional || !change.ExpectedStamp.IsBefore(previous.Stamp) ||
			previous.State == stateDamaged && !change.Entry.Stamp.IsBefore(previous.Stamp)
		if isConditional && change.Entry.State == stateDamaged && r.state.First.IsZero() {
			// The change only lowers a bound, and a concurrent repair may have restored the block.
			isApplied = isApplied && change.Entry.Stamp.IsBefore(previous.Stamp)
		}
		if isApplied {
			content.setEntry(change.Index, change.Entry)
		}
		if !change.Entry.hasData() {
			continue
		}
		// The checksum fails if the journal key was lost. The block in place may still be right.
		isWritten := isApplied && computeChecksum(change.Index, change.Entry.Stamp, data[:BlockSize]) == change.Entry.Checksum
		if !isWritten || offset != runOffset+int64(len(run)) {
			if err := writeRun(); err != nil {
				return nil, err
			}
		}
		if isWritten {
			r.pin.saveBlock(change.Index, slot)
			if run == nil {
				run, runOffset = data[:0], offset
			}
			run, isNew = run[:len(run)+BlockSize], isNew || !previous.hasData()
		}
		data = data[BlockSize:]
	}
	return data, writeRun()
}
