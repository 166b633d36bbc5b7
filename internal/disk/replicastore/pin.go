package replicastore

import (
	"maps"
	"slices"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
)

// maxSavedBlockCount bounds the overwritten blocks and entry pages that a pin keeps in memory.
const maxSavedBlockCount = (64 << 20) / BlockSize

// freeCapacityDivisor is the ratio of the free capacity to what one pin may use. It exceeds the number of concurrent uploads.
const freeCapacityDivisor = 4

// minRetainedSlotLimit is the number of replaced slots that a pin may keep however small and full the disk is.
const minRetainedSlotLimit = 8

// Pin keeps the blocks that changed between two batches readable while writes continue, for the upload of a
// checkpoint. If it cannot keep an overwritten block, it ends, and from then on omits such blocks. They belong to the
// next pin, so a series of pins whose last one is exact yields the disk as of that one. A pin does not outlast a
// replay. One goroutine calls its exported methods, and the replica's mu guards the fields that change.
type Pin struct {
	replica *Replica
	status  Status
	stamp   diskrecord.Stamp
	// listed has the keys that extents had at first.
	listed   []int64
	getAfter func(extent int64) diskrecord.Stamp
	isExact  bool
	// lost has the writes that the copy lacks.
	lost coverage.Set

	// extents has those that have not been read.
	extents    map[int64]*pinnedExtent
	savedCount int
	// retainedSlots has the replaced slot of each of extents that has one.
	retainedSlots map[int64]slotID
}

type pinnedExtent struct {
	row row
	// page is immutable, and nil while the stored page is unchanged.
	page *page
	// savedBlocks has the content of the pinned blocks that were overwritten in place.
	savedBlocks map[int64][]byte
	savedCount  int
}

func (r *Replica) pinChangesLocked(getAfter func(extent int64) diskrecord.Stamp) *Pin {
	r.pin.endPin()
	p := &Pin{replica: r, getAfter: getAfter, status: r.getStatusLocked(), isExact: true, extents: map[int64]*pinnedExtent{}, retainedSlots: map[int64]slotID{}}
	for extent, value := range r.table.iterateRows(0, r.GetExtentCount()) {
		if p.stamp = GetLaterStamp(p.stamp, value.Stamp); !getAfter(extent).IsBefore(value.Stamp) {
			continue
		}
		p.listed, p.extents[extent] = append(p.listed, extent), &pinnedExtent{row: value}
		if cached := r.pages[extent]; cached != nil {
			p.extents[extent].page, cached.isFrozen = cached.content, true
		}
	}
	r.pin = p
	return p
}

// GetStatus returns the status of the replica when it was pinned. Its progress may not be acknowledged.
func (p *Pin) GetStatus() Status { return p.status }

// GetStamp returns the highest stamp of any block at that time. The later batches have written nothing.
func (p *Pin) GetStamp() diskrecord.Stamp { return p.stamp }

// ListExtents returns the extents that have a pinned block, in ascending order.
func (p *Pin) ListExtents() []int64 { return p.listed }

// IsExact reports that ReadExtent has omitted no block.
func (p *Pin) IsExact() bool { return p.isExact }

// ReadExtent returns the pinned blocks of extent, once. A discarded block has no data. It reports no damage.
func (p *Pin) ReadExtent(extent int64) ([]Block, error) {
	blocks, err := p.readStoredBlocks(extent)
	return p.markLostBlocks(extent, blocks), err
}

func (p *Pin) readStoredBlocks(extent int64) ([]Block, error) {
	r, after, buffer := p.replica, p.getAfter(extent), acquireSlotBuffer()
	defer buffer.releaseBuffer()
	blocks, isPinned, err := p.readPinnedExtent(extent, buffer, func(block Block) blockSelection { return selectValueIf(after.IsBefore(block.Stamp)) })
	if err != nil || isPinned && !slices.ContainsFunc(blocks, func(block Block) bool { return !block.IsIntact() }) {
		return appendBlockCopies(nil, blocks, nil), err
	}
	blocks, view, _, err := r.readCurrentView(extent, buffer, func(block Block) blockSelection {
		return selectValueIf(after.IsBefore(block.Stamp) && (!p.stamp.IsBefore(block.Stamp) || !block.IsIntact()))
	}, func(int64) {})
	p.isExact = p.isExact && !p.stamp.IsBefore(view.row.Stamp)
	return appendBlockCopies(nil, blocks, nil), err
}

// readPinnedExtent does not delay writes while it reads. What they overwrite meanwhile fails its checksum, and is saved.
func (p *Pin) readPinnedExtent(extent int64, buffer *slotBuffer, selector blockSelector) (blocks []Block, isPinned bool, err error) {
	r := p.replica
	if err := r.acquireFiles(); err != nil {
		return nil, false, err
	}
	defer r.users.Done()
	r.mu.RLock()
	pinned, view := p.extents[extent], extentView{extent: extent}
	if pinned != nil {
		view.row, view.page = pinned.row, pinned.page
	}
	r.mu.RUnlock()
	if pinned == nil {
		return nil, false, nil
	}
	blocks, _ = r.readView(view, buffer, selector)
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(p.extents, extent)
	p.retireSlot(extent)
	p.savedCount -= pinned.savedCount
	for position, block := range blocks {
		if saved := pinned.savedBlocks[block.Index]; saved != nil && computeChecksum(block.Index, block.Stamp, saved) == pinned.page.getEntry(block.Index).Checksum {
			blocks[position] = Block{Index: block.Index, Stamp: block.Stamp, Data: saved}
		}
	}
	return blocks, true, r.getError()
}

// Release ends the pin.
func (p *Pin) Release() {
	p.replica.mu.Lock()
	defer p.replica.mu.Unlock()
	if p.replica.pin == p {
		p.endPin()
	}
}

// The remaining methods require the replica's mu, and accept a nil pin.

func (p *Pin) endPin() {
	if p == nil {
		return
	}
	for _, extent := range slices.Sorted(maps.Keys(p.retainedSlots)) {
		p.retireSlot(extent)
	}
	clear(p.extents)
	p.replica.pin = nil
	p.replica.requestCommitIfNeededLocked()
}

// retireSlot gives up the retained slot of extent, if any. Its space is beyond what overwrites reuse.
func (p *Pin) retireSlot(extent int64) {
	if slot, isRetained := p.retainedSlots[extent]; isRetained {
		delete(p.retainedSlots, extent)
		p.replica.retiredSlots = append(p.replica.retiredSlots, retiredSlot{slot: slot, returnsSpace: true})
	}
}

// enforceSpaceLimit ends the pin if its retained slots take more than the replica's spare slots, the unwritten part of its disk
// and its share of the host's free capacity.
func (p *Pin) enforceSpaceLimit() {
	if p == nil {
		return
	}
	r := p.replica
	limit := r.getRetiredSlotLimit()
	if len(p.retainedSlots) <= max(limit, minRetainedSlotLimit) {
		return
	}
	freeSlotCount := max(r.engine.config.CapacityBytes-r.engine.GetUsedBytes(), 0) / slotBytes
	if r.slots.countUsedSlots() > r.GetExtentCount()+int64(limit)+freeSlotCount/freeCapacityDivisor {
		p.endPin()
	}
}

// findExtent returns nil unless extent is pinned in slot.
func (p *Pin) findExtent(extent int64, slot slotID) *pinnedExtent {
	if p == nil || slot == noSlot || p.extents[extent] == nil || p.extents[extent].row.Slot != slot {
		return nil
	}
	return p.extents[extent]
}

// retainSlot reports whether the pin keeps a replaced slot of extent until it has read that extent.
func (p *Pin) retainSlot(extent int64, replaced slotID) bool {
	isPinned := p.findExtent(extent, replaced) != nil
	if isPinned {
		p.retainedSlots[extent] = replaced
	}
	return isPinned
}

// savePage precedes each change of the entry page of extent.
func (p *Pin) savePage(extent int64, slot slotID, content *page) {
	if pinned := p.findExtent(extent, slot); pinned != nil && pinned.page == nil {
		pinned.page = content.clonePage()
		p.countSavedBlock(pinned)
	}
}

// saveBlock follows savePage, and precedes each write in place.
func (p *Pin) saveBlock(index int64, slot slotID) {
	pinned := p.findExtent(index/ExtentBlockCount, slot)
	if pinned == nil || pinned.savedBlocks[index] != nil {
		return
	}
	if stored := pinned.page.getEntry(index); !stored.hasData() || !p.getAfter(index/ExtentBlockCount).IsBefore(stored.Stamp) {
		return
	}
	file, offset := p.replica.files.locateSlot(slot)
	saved := make([]byte, BlockSize)
	if file.readRange(saved, offset+getOffsetInSlot(index)) != nil {
		p.endPin()
		return
	}
	if pinned.savedBlocks == nil {
		pinned.savedBlocks = map[int64][]byte{}
	}
	pinned.savedBlocks[index] = saved
	p.countSavedBlock(pinned)
}

func (p *Pin) countSavedBlock(pinned *pinnedExtent) {
	pinned.savedCount++
	if p.savedCount++; p.savedCount > maxSavedBlockCount {
		p.endPin()
	}
}
