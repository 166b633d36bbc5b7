package replicastore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
)

// maxSavedBlockCount bounds the overwritten blocks and entry pages that a pin keeps in memory.
const maxSavedBlockCount = (256 << 20) / BlockSize

// ErrPinEnded reports that a pin was released, replaced, or could not keep an overwritten block.
var ErrPinEnded = errors.New("pin has ended")

// Pin keeps the blocks that changed between two batches readable while writes continue, for the
// upload of a checkpoint. It does not outlast a replay. The replica's mu guards its fields.
type Pin struct {
	replica *Replica
	after   diskrecord.Stamp
	status  Status
	extents map[int64]*pinnedExtent
	// savedBlocks has the content of the pinned blocks that were overwritten in place.
	savedBlocks   map[int64][]byte
	savedCount    int
	retainedSlots []retiredSlot
}

type pinnedExtent struct {
	row row
	// page is nil while the stored page is unchanged.
	page *page
}

// PinChanges pins the blocks of a complete replica whose stamps are greater than after. It ends an earlier pin.
func (r *Replica) PinChanges(after diskrecord.Stamp) (*Pin, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.state.Rebuilding {
		return nil, fmt.Errorf("disk %s is rebuilding: %w", r.GetDisk(), ErrIncomplete)
	}
	r.pin.endPin()
	r.pin = &Pin{replica: r, after: after, status: r.getStatusLocked(), extents: map[int64]*pinnedExtent{}, savedBlocks: map[int64][]byte{}}
	for extent, value := range r.table.iterateRows(0, r.GetExtentCount()) {
		if after.IsBefore(value.Stamp) {
			r.pin.extents[extent] = &pinnedExtent{row: value, page: r.getViewLocked(extent).page}
		}
	}
	return r.pin, r.getError()
}

// GetStatus returns the status of the replica when it was pinned. Its progress may not be acknowledged.
func (p *Pin) GetStatus() Status { return p.status }

// ListExtents returns the extents that have a pinned block, in ascending order.
func (p *Pin) ListExtents() []int64 { return slices.Sorted(maps.Keys(p.extents)) }

// ReadExtent returns the pinned blocks of extent. A discarded block has no data.
func (p *Pin) ReadExtent(extent int64) ([]Block, error) {
	r, pinned := p.replica, p.extents[extent]
	if pinned == nil {
		return nil, nil
	}
	if err := r.acquireFiles(); err != nil {
		return nil, err
	}
	defer r.users.Done()
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.pin != p {
		return nil, fmt.Errorf("disk %s at %s: %w", r.GetDisk(), p.status.Progress, ErrPinEnded)
	}
	buffer := acquireSlotBuffer()
	defer buffer.releaseBuffer()
	blocks, _ := r.readView(extentView{extent: extent, row: pinned.row, page: pinned.page}, buffer, func(block Block) blockSelection {
		return selectValueIf(p.after.IsBefore(block.Stamp))
	})
	for position, block := range blocks {
		if saved := p.savedBlocks[block.Index]; saved != nil && computeChecksum(block.Index, block.Stamp, saved) == pinned.page.getEntry(block.Index).Checksum {
			blocks[position] = Block{Index: block.Index, Stamp: block.Stamp, Data: saved}
		}
	}
	return appendBlockCopies(nil, blocks), nil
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
	if p != nil {
		p.replica.pin, p.replica.retiredSlots = nil, append(p.replica.retiredSlots, p.retainedSlots...)
		clear(p.savedBlocks)
	}
}

// findExtent returns nil unless extent is pinned in slot.
func (p *Pin) findExtent(extent int64, slot slotID) *pinnedExtent {
	if p == nil || slot == noSlot || p.extents[extent] == nil || p.extents[extent].row.Slot != slot {
		return nil
	}
	return p.extents[extent]
}

// retainSlot reports whether the pin keeps a replaced slot of extent until its end.
func (p *Pin) retainSlot(extent int64, replaced retiredSlot) bool {
	isPinned := p.findExtent(extent, replaced.slot) != nil
	if isPinned {
		p.retainedSlots = append(p.retainedSlots, replaced)
	}
	return isPinned
}

// savePage precedes each change of the entry page of extent.
func (p *Pin) savePage(extent int64, slot slotID, content *page) {
	if pinned := p.findExtent(extent, slot); pinned != nil && pinned.page == nil {
		pinned.page = content.clonePage()
		p.countSavedBlock()
	}
}

// saveBlock follows savePage, and precedes each write in place.
func (p *Pin) saveBlock(index int64, slot slotID) {
	pinned := p.findExtent(index/ExtentBlockCount, slot)
	if pinned == nil || p.savedBlocks[index] != nil {
		return
	}
	if stored := pinned.page.getEntry(index); !stored.hasData() || !p.after.IsBefore(stored.Stamp) {
		return
	}
	file, offset := p.replica.files.locateSlot(slot)
	p.savedBlocks[index] = make([]byte, BlockSize)
	if file.readRange(p.savedBlocks[index], offset+getOffsetInSlot(index)) != nil {
		p.endPin()
		return
	}
	p.countSavedBlock()
}

func (p *Pin) countSavedBlock() {
	if p.savedCount++; p.savedCount > maxSavedBlockCount {
		p.endPin()
	}
}

// ResetToCheckpoint makes every block of a rebuilding replica absent, and its progress that of the
// checkpoint. version is as for BeginRebuild. Writes then replace absent blocks, and a copy whose
// limit is the checkpoint fills those that are still absent.
func (r *Replica) ResetToCheckpoint(ctx context.Context, version diskrecord.Version, checkpoint diskrecord.Stamp) error {
	reset := newChange(record{Ranges: []rangeChange{{Count: r.getBlockCount(), Entry: entry{State: stateAbsent}}}})
	return r.commitChange(ctx, reset, func(status *Status) (bool, error) {
		if !status.Rebuilding {
			return false, fmt.Errorf("disk %s: replica is not rebuilding: %w", r.GetDisk(), ErrInvalidArgument)
		}
		err := r.ValidateFence(status.Fence, version)
		status.State, status.Generation = State{Fence: version, Progress: checkpoint, Acknowledged: checkpoint, Rebuilding: true}, ids.New[uint64]()
		return true, err
	})
}
