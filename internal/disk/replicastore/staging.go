package replicastore

import (
	"slices"

	"golang.org/x/sync/errgroup"

	"evac/internal/cluster/ownership/diskrecord"
)

// splitChanges returns the whole extents of written that go to free slots, and adds ranges and the other blocks to c.
func (r *Replica) splitChanges(c *record, ranges []BlockRange, written []Block) (images []slotImage) {
	for _, changed := range ranges {
		c.Ranges = append(c.Ranges, rangeChange{First: changed.First, Count: changed.Count, Entry: newEntry(Block{Stamp: changed.Stamp, Corrupt: changed.Corrupt})})
	}
	usesSlots := len(written) >= ExtentBlockCount && r.hasSpareSlots()
	for blocks := range splitByExtent(written, func(block Block) int64 { return block.Index }) {
		if usesSlots && len(blocks) == ExtentBlockCount && r.claimSlot() {
			images = append(images, newSlotImage(acquireSlotBuffer(), blocks))
			continue
		}
		if c.Blocks == nil {
			c.reserveBlocks(len(written) - len(images)*ExtentBlockCount)
		}
		for _, block := range blocks {
			c.addBlock(block, diskrecord.Stamp{})
		}
	}
	return images
}

// hasSpareSlots bounds the space of replaced slots while table commits lag. Without a spare slot, a
// whole extent is journaled and written in place.
func (r *Replica) hasSpareSlots() bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return len(r.retiredSlots) < 2*r.getRetiredSlotLimit()
}

// slotImage is the content of a slot that is about to be written.
type slotImage struct {
	extent int64
	buffer *slotBuffer
	// length is the end of the last block with data.
	length int64
}

// newSlotImage copies blocks, which are all the blocks of one extent in ascending order, to buffer. The
// data of a block may already be in buffer, at or after its position.
func newSlotImage(buffer *slotBuffer, blocks []Block) slotImage {
	image := slotImage{extent: blocks[0].Index / ExtentBlockCount, buffer: buffer, length: BlockSize}
	content := image.buffer.getPage()
	clear(content[:])
	for _, block := range blocks {
		content.setEntry(block.Index, newEntry(block))
		if len(block.Data) > 0 {
			offset := getOffsetInSlot(block.Index)
			clear(image.buffer[image.length:offset]) // The buffer has the data of other disks.
			image.length = offset + int64(copy(image.buffer[offset:], block.Data))
		}
	}
	return image
}

// writeImage writes image to a free slot, without a sync, and releases its buffer.
func (r *Replica) writeImage(image slotImage) (rowChange, error) {
	defer image.buffer.releaseBuffer()
	if err := r.acquireFiles(); err != nil {
		r.claimedSlotCount.Add(-1)
		return rowChange{}, err
	}
	defer r.users.Done()
	slot := r.slots.allocateSlot(image.extent)
	r.claimedSlotCount.Add(-1)
	file, offset := r.files.locateSlot(slot)
	if err := file.writeAligned(image.buffer[:image.length], offset); err != nil {
		r.slots.freeSlot(slot)
		r.journal.stop(err)
		return rowChange{}, r.describeStorageFailure(err)
	}
	return rowChange{Extent: image.extent, Row: image.buffer.getPage().summarizePage(row{Slot: slot})}, nil
}

// syncSlots makes the slots of rows durable. A failed sync may also have lost blocks that were
// written in place, so it causes a replay.
func (r *Replica) syncSlots(rows []rowChange) error {
	if err := r.acquireFiles(); err != nil {
		return err
	}
	defer r.users.Done()
	var files []*storageFile
	for _, change := range rows {
		if change.Row.Slot == noSlot {
			continue
		}
		if file, _ := r.files.locateSlot(change.Row.Slot); !slices.Contains(files, file) {
			files = append(files, file)
		}
	}
	err := syncFiles(files)
	r.journal.stop(err)
	return r.describeStorageFailure(err)
}

// freeSlots takes rows that are in no record.
func (r *Replica) freeSlots(rows []rowChange) {
	for _, change := range rows {
		if change.Row.Slot != noSlot {
			r.slots.freeSlot(change.Row.Slot)
		}
	}
}

// retireSlots takes rows that are in a record but not in the table.
func (r *Replica) retireSlots(rows []rowChange) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, change := range rows {
		if change.Row.Slot != noSlot {
			r.retiredSlots = append(r.retiredSlots, retiredSlot{slot: change.Row.Slot})
		}
	}
}

// storeImages makes images durable concurrently. The caller owns the slots of the result, also after an error.
func (r *Replica) storeImages(images []slotImage) ([]rowChange, error) {
	rows := make([]rowChange, len(images))
	var writes errgroup.Group
	for index, image := range images {
		writes.Go(func() (err error) {
			if rows[index], err = r.writeImage(image); err != nil {
				return err
			}
			return r.syncSlots(rows[index : index+1])
		})
	}
	return rows, writes.Wait()
}
