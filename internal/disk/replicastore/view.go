package replicastore

import (
	"fmt"
	"slices"

	"evac/internal/cluster/ownership/diskrecord"
)

// extentView locates the content that an extent had at one time. Later changes can overwrite that
// content, which then fails its checksums.
type extentView struct {
	extent int64
	row    row
	// page is immutable. It is nil until it has been loaded.
	page   *page
	status Status
}

// blockSelection is the part of a block that a read returns.
type blockSelection uint8

const (
	selectNothing blockSelection = iota
	// selectStamp returns the block as unavailable.
	selectStamp
	selectValue
)

// blockSelector receives a block without its data.
type blockSelector func(Block) blockSelection

func selectAllBlocks(Block) blockSelection { return selectValue }

func selectValueIf(isSelected bool) blockSelection {
	if isSelected {
		return selectValue
	}
	return selectNothing
}

// getViewLocked requires r.mu for reading.
func (r *Replica) getViewLocked(extent int64) extentView {
	view := extentView{extent: extent, row: r.table.getRow(extent), status: r.getStatusLocked()}
	if cached := r.pages[extent]; cached != nil {
		if view.page = cached.content; !cached.isFrozen {
			view.page = cached.content.clonePage()
		}
	}
	return view
}

// getStampBound returns an upper bound on the stamps of the extent, including those not yet copied.
func (v *extentView) getStampBound() diskrecord.Stamp {
	return GetLaterStamp(v.row.Stamp, v.status.Base)
}

// newUniformPage leaves the entries after the end of the disk zero, as they are on every replica.
func (r *Replica) newUniformPage(extent int64, value entry) *page {
	first, end := r.getExtentBounds(extent)
	return newFilledPage(value, end-first)
}

// loadPage sets view.page unless the read fails. If isLost is set, all its entries are damaged.
func (r *Replica) loadPage(view *extentView) (isLost bool, err error) {
	switch {
	case view.page != nil:
		return false, nil
	case view.row.Slot == noSlot:
		view.page = r.newUniformPage(view.extent, entry{Stamp: view.row.Stamp, State: view.row.State})
		return false, nil
	}
	if view.page, err = r.files.readPage(view.row); err != nil {
		return false, fmt.Errorf("read entries of extent %d: %w", view.extent, err)
	}
	if isLost = view.page == nil; isLost {
		view.page = r.newLostPage(*view)
	}
	return isLost, nil
}

func (r *Replica) newLostPage(view extentView) *page {
	return r.newUniformPage(view.extent, entry{Stamp: view.getStampBound(), State: stateDamaged})
}

// readView returns the selected blocks, whose verified data is in buffer. hasDamage reports that the
// entry page or a selected value is corrupt or could not be read.
func (r *Replica) readView(view extentView, buffer *slotBuffer, selector blockSelector) (blocks []Block, hasDamage bool) {
	hasDamage, err := r.loadPage(&view)
	if err != nil {
		hasDamage, view.page = true, r.newUniformPage(view.extent, entry{Stamp: view.getStampBound(), State: stateAbsent})
	}
	for index, end := r.getExtentBounds(view.extent); index < end; index++ {
		stored := view.page.getEntry(index)
		block := stored.describeBlock(index)
		switch selector(block) {
		case selectNothing:
			continue
		case selectStamp:
			block.Unavailable = !block.Corrupt
		case selectValue:
			if hasDamage = hasDamage || block.Corrupt; stored.hasData() {
				block.Data = buffer.getBlocks(index, 1)
			}
		}
		if len(blocks) == 1 {
			blocks = slices.Grow(blocks, int(end-index))
		}
		blocks = append(blocks, block)
	}
	return blocks, !r.readData(view, buffer, blocks) || hasDamage
}

// maxReadGapBlockCount is the number of unneeded blocks that are cheaper to read than to skip.
const maxReadGapBlockCount = 4

// readData fills the blocks that have a place for their data, and reports whether all are intact.
func (r *Replica) readData(view extentView, buffer *slotBuffer, blocks []Block) (isIntact bool) {
	isIntact = true
	for start := 0; start < len(blocks); start++ {
		if blocks[start].Data == nil {
			continue
		}
		last := start
		for next := start + 1; next < len(blocks) && blocks[next].Index-blocks[last].Index <= 1+maxReadGapBlockCount; next++ {
			if blocks[next].Data != nil {
				last = next
			}
		}
		file, slotOffset := r.files.locateSlot(view.row.Slot)
		first := blocks[start].Index
		runErr := file.readAligned(buffer.getBlocks(first, blocks[last].Index-first+1), slotOffset+getOffsetInSlot(first))
		for position := start; position <= last; position++ {
			switch block := &blocks[position]; {
			case block.Data == nil:
			case runErr != nil && (start == last || file.readRange(block.Data, slotOffset+getOffsetInSlot(block.Index)) != nil):
				block.Data, block.Unavailable, isIntact = nil, true, false
			case computeChecksum(block.Index, block.Stamp, block.Data) != view.page.getEntry(block.Index).Checksum:
				block.Data, block.Corrupt, isIntact = nil, true, false
			}
		}
		start = last
	}
	return isIntact
}

// readExtent is readView for the current content. It delays changes only if a first attempt finds
// damage, which a concurrent change can have caused.
func (r *Replica) readExtent(extent int64, buffer *slotBuffer, selector blockSelector) (blocks []Block, view extentView, hasDamage bool, err error) {
	return r.readCurrentView(extent, buffer, selector, r.reportDamage)
}

func (r *Replica) readCurrentView(extent int64, buffer *slotBuffer, selector blockSelector, reportDamage func(extent int64),
) (blocks []Block, view extentView, hasDamage bool, err error) {
	if err := r.acquireFiles(); err != nil {
		return nil, view, false, err
	}
	defer r.users.Done()
	r.mu.RLock()
	view = r.getViewLocked(extent)
	r.mu.RUnlock()
	if blocks, hasDamage = r.readView(view, buffer, selector); hasDamage {
		r.mu.RLock()
		defer r.mu.RUnlock()
		view = r.getViewLocked(extent)
		if blocks, hasDamage = r.readView(view, buffer, selector); hasDamage {
			reportDamage(extent)
		}
	}
	return blocks, view, hasDamage, r.getError()
}

// cachePages loads the entry pages that c modifies. A read that fails then fails only this change,
// and no read delays the changes behind it.
func (r *Replica) cachePages(c *record) error {
	type pageRead struct {
		extent int64
		row    row
		page   *page
	}
	// The capacity keeps the reads of a usual batch on the stack.
	reads := make([]pageRead, 0, 32)
	addExtentOf := func(index int64) {
		extent := index / ExtentBlockCount
		if value := r.table.getRow(extent); value.Slot != noSlot && r.pages[extent] == nil && (len(reads) == 0 || reads[len(reads)-1].extent != extent) {
			reads = append(reads, pageRead{extent: extent, row: value})
		}
	}
	r.mu.RLock()
	for _, change := range c.Blocks {
		addExtentOf(change.Index)
	}
	for _, change := range c.Ranges {
		for _, boundary := range [...]int64{change.First, change.First + change.Count} {
			if boundary%ExtentBlockCount != 0 {
				addExtentOf(boundary)
			}
		}
	}
	r.mu.RUnlock()
	if len(reads) == 0 {
		return nil
	}
	if err := r.acquireFiles(); err != nil {
		return err
	}
	defer r.users.Done()
	for _, read := range reads[1:] {
		file, offset := r.files.locatePage(read.row)
		_ = file.Prefetch(offset, BlockSize) // It only lets the device read the pages concurrently.
	}
	for index := range reads {
		// The change itself replaces a page whose sector is lost.
		if _, err := r.files.directory.readUnlessLost(func() (err error) {
			reads[index].page, err = r.files.readPage(reads[index].row)
			return err
		}); err != nil {
			r.reportDamage(reads[index].extent)
			return r.describeStorageFailure(err)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, read := range reads {
		if read.page != nil && r.pages[read.extent] == nil && r.table.getRow(read.extent) == read.row {
			r.pages[read.extent] = &cachedPage{content: read.page}
		}
	}
	return nil
}

// appendBlockCopies appends blocks with copies of their data, for which it uses the free capacity of storage if that suffices.
func appendBlockCopies(destination, blocks []Block, storage []byte) []Block {
	length := 0
	for _, block := range blocks {
		length += len(block.Data)
	}
	storage = slices.Grow(storage, length)
	for _, block := range blocks {
		if len(block.Data) > 0 {
			storage = append(storage, block.Data...)
			block.Data = storage[len(storage)-BlockSize : len(storage) : len(storage)]
		}
		destination = append(destination, block)
	}
	return destination
}
