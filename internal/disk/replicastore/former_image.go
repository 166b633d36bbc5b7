package replicastore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"evac/internal/base/durable"
	"evac/internal/base/ids"
	"evac/internal/base/removal"
	"evac/internal/cluster/ownership/diskrecord"
)

// A resync that has not filled its gap is the image of no batch. The replica therefore saves the values as of State.GapStart
// before it replaces them, so that an operator can return to that image, and a repair can use them. Both are last resorts, so they are not synced, and
// no change fails for them. See journal/recovery/unfinished-tail-copy.md. Their file has frames at multiples of formerFrameAlignment:
//
//	State.GapStart (16) | message length (4) | checksum (8) | result of EncodeMessage for a formerHeader and blocks of one extent
const (
	formerFrameHeaderSize = stampSize + 12
	formerFrameAlignment  = 512
	maxFormerImageBytes   = 512 << 20
	// maxFormerDiscardCount bounds the extents that are read for the discards of one batch.
	maxFormerDiscardCount = MaxBlockCount / ExtentBlockCount
	// The file grows only while the volume has more than its size divided by minFreeSpaceDivisor free.
	minFreeSpaceDivisor = 10
	// maxFormerRangeCount keeps a message within slotBytes.
	maxFormerRangeCount = 4096
)

type formerHeader struct {
	// ZeroRanges are whole extents that were discarded or never written.
	ZeroRanges []BlockRange `cbor:"1,keyasint,omitempty"`
}

// HasUnfilledGap reports whether the replica may lack a write from before the end of its gap.
func (s State) HasUnfilledGap() bool { return s.GetWholeProgress().IsBefore(s.Base) }

// saveFormerBlocks precedes the submission of c to a replica that has had every block as of progress.
func (r *Replica) saveFormerBlocks(c *record, progress diskrecord.Stamp) {
	if progress.IsZero() {
		return
	}
	if err := r.appendFormerFrames(c.listReplacedBlocks(), progress); err != nil {
		r.engine.config.Logger.Debug("cannot save the blocks that a resync replaces", "disk", r.GetDisk(), "error", err)
	}
}

// appendFormerFrames stops without an error once the file has reached its limit.
func (r *Replica) appendFormerFrames(changed map[int64]blockMask, progress diskrecord.Stamp) error {
	if len(changed) == 0 {
		return nil
	}
	spareBytes := r.computeFormerImageSpace()
	appendFrame := func(header formerHeader, blocks []Block) error {
		if spareBytes <= 0 || len(header.ZeroRanges)+len(blocks) == 0 {
			return nil
		}
		message := EncodeMessage(header, blocks)
		spareBytes -= alignFormerFrame(int64(formerFrameHeaderSize + len(message)))
		return r.appendFormerFrame(progress, message)
	}
	var zeroed Batch
	for _, extent := range slices.Sorted(maps.Keys(changed)) {
		r.mu.RLock()
		value := r.table.getRow(extent)
		r.mu.RUnlock()
		switch first, end := r.getExtentBounds(extent); {
		case spareBytes <= 0:
			return nil
		case value.isZero() && !progress.IsBefore(value.Stamp):
			zeroed.addRange(BlockRange{First: first, Count: end - first, Stamp: value.Stamp})
			continue
		}
		blocks, err := r.readBlocksAsOf(extent, progress, func(block Block) bool { return changed[extent].hasBlock(block.Index) })
		if err == nil {
			err = appendFrame(formerHeader{}, slices.DeleteFunc(blocks, func(block Block) bool { return block.Corrupt }))
		}
		if err != nil {
			return err
		}
	}
	for ranges := range slices.Chunk(zeroed.Ranges, maxFormerRangeCount) {
		if err := appendFrame(formerHeader{ZeroRanges: ranges}, nil); err != nil {
			return err
		}
	}
	return nil
}

// listReplacedBlocks omits the extents that become absent. A checkpoint supplies them, or proves the former image outdated.
func (c *record) listReplacedBlocks() map[int64]blockMask {
	changed := make(map[int64]blockMask)
	addBlocks := func(first, end int64) {
		mask := changed[first/ExtentBlockCount]
		for index := first; index < end; index++ {
			mask.addBlock(index)
		}
		changed[first/ExtentBlockCount] = mask
	}
	for _, change := range c.Ranges {
		for first, end := range splitRange(change.First, change.Count) {
			if len(changed) == maxFormerDiscardCount {
				break
			}
			addBlocks(first, end)
		}
	}
	for _, change := range c.Rows {
		if change.Row.Slot != noSlot || change.Row.State != stateAbsent {
			addBlocks(change.Extent*ExtentBlockCount, (change.Extent+1)*ExtentBlockCount)
		}
	}
	for _, change := range c.Blocks {
		addBlocks(change.Index, change.Index+1)
	}
	return changed
}

// readBlocksAsOf returns the selected blocks of extent as of progress, which must not exceed the whole progress. A block
// is corrupt if neither the replica nor its undo log has that value.
func (r *Replica) readBlocksAsOf(extent int64, progress diskrecord.Stamp, isSelected func(Block) bool) ([]Block, error) {
	buffer := acquireSlotBuffer()
	defer buffer.releaseBuffer()
	blocks, view, hasDamage, err := r.readExtent(extent, buffer, func(block Block) blockSelection {
		if isSelected(block) && progress.IsBefore(block.Stamp) {
			return selectStamp
		}
		return selectValueIf(isSelected(block))
	})
	if err != nil {
		return nil, err
	}
	selectEarlier := func(earlier Block) blockSelection {
		if earlier.IsIntact() {
			return selectValue
		}
		return selectStamp
	}
	blocks = r.revertBlocks(view, blocks, buffer, selectEarlier, func(int64) (_, _ diskrecord.Stamp) { return progress, progress })
	for position, block := range blocks {
		if progress.IsBefore(block.Stamp) || block.Unavailable && hasDamage {
			blocks[position] = Block{Index: block.Index, Stamp: progress, Corrupt: true}
		}
	}
	return appendBlockCopies(nil, blocks), nil
}

func (d directory) getFormerImagePath(id fileID) string {
	return d.getPath(fmt.Sprintf("former-%016x", id))
}

func (d directory) removeFormerImage(id fileID) error {
	if _, err := d.fs.Stat(d.getFormerImagePath(id)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return removal.FormerImages.RemoveFile(d.fs, d.getFormerImagePath(id))
}

// ReleaseFormerImage removes the saved blocks unless the gap or a repair may need them. After a failure, the next start does that.
func (r *Replica) ReleaseFormerImage() {
	if status, err := r.GetStatus(); err == nil && !status.HasUnfilledGap() && status.DamagedExtentCount == 0 {
		_ = r.engine.directory.removeFormerImage(r.identity.FileID)
	}
}

// computeFormerImageSpace returns the bytes by which the file may grow.
func (r *Replica) computeFormerImageSpace() int64 {
	if r.journal.isReadOnly {
		return 0
	}
	d, spareBytes := r.engine.directory, int64(maxFormerImageBytes)
	if info, err := d.fs.Stat(d.getFormerImagePath(r.identity.FileID)); err == nil {
		spareBytes -= info.Size()
	}
	if usage, err := d.fs.GetDiskUsage(d.path); err == nil {
		spareBytes = min(spareBytes, int64(usage.AvailBytes)-int64(usage.TotalBytes/minFreeSpaceDivisor))
	}
	return spareBytes
}

func (r *Replica) appendFormerFrame(progress diskrecord.Stamp, message []byte) error {
	d := r.engine.directory
	frame := binary.LittleEndian.AppendUint32(appendStamp(nil, progress), uint32(len(message)))
	frame = append(binary.LittleEndian.AppendUint64(frame, hashFormerFrame(frame, message)), message...)
	r.formerImageLock <- struct{}{}
	defer func() { <-r.formerImageLock }()
	file, err := durable.OpenFile(d.fs, d.getFormerImagePath(r.identity.FileID))
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		_, err = file.WriteAt(frame, alignFormerFrame(info.Size()))
	}
	if err = errors.Join(err, file.Close()); errors.Is(r.getError(), ErrNotFound) {
		return d.removeFormerImage(r.identity.FileID) // A concurrent deletion may have missed the file.
	}
	return err
}

func hashFormerFrame(header, message []byte) uint64 {
	return xxh3.Hash(header[:stampSize]) ^ xxh3.Hash(message)
}

func alignFormerFrame(offset int64) int64 {
	return (offset + formerFrameAlignment - 1) &^ (formerFrameAlignment - 1)
}

// visitFormerFrames skips the frames that are damaged.
func (r *Replica) visitFormerFrames(visit func(progress diskrecord.Stamp, blocks []Block) error) error {
	d := r.engine.directory
	file, err := d.fs.Open(d.getFormerImagePath(r.identity.FileID))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	for offset := int64(0); err == nil && offset < info.Size(); offset = alignFormerFrame(offset + formerFrameHeaderSize) {
		var header [formerFrameHeaderSize]byte
		if err = readPadded(file, header[:], offset); err != nil || decodeStamp(header[:]).IsZero() {
			continue
		}
		message := make([]byte, min(binary.LittleEndian.Uint32(header[stampSize:]), slotBytes))
		if err = readPadded(file, message, offset+formerFrameHeaderSize); err != nil || hashFormerFrame(header[:], message) != binary.LittleEndian.Uint64(header[stampSize+4:]) {
			continue
		}
		err = visitFormerMessage(message, func(blocks []Block) error { return visit(decodeStamp(header[:]), blocks) })
		offset += int64(len(message))
	}
	return err
}

// visitFormerMessage passes the blocks of one extent at a time, in a slice that it reuses.
func visitFormerMessage(message []byte, visit func([]Block) error) error {
	header, blocks, err := DecodeMessage[formerHeader](message)
	if err == nil && len(blocks) > 0 {
		err = visit(blocks)
	}
	for _, zeroed := range header.ZeroRanges {
		for first, end := range splitRange(zeroed.First, zeroed.Count) {
			if blocks = blocks[:0]; err != nil {
				return err
			}
			for index := first; index < end; index++ {
				blocks = append(blocks, Block{Index: index, Stamp: zeroed.Stamp})
			}
			err = visit(blocks)
		}
	}
	return err
}

// RestoreFormerImage returns the replica of the given generation to State.GapStart, which empties it if that is zero. A block
// whose value was not saved becomes corrupt. Any concurrent change makes it fail with ErrChanged. A failed call can be repeated.
func (r *Replica) RestoreFormerImage(ctx context.Context, generation uint64) error {
	var (
		progress       diskrecord.Stamp
		expectedNumber uint64
	)
	// The gap first covers every batch, so that the replica claims none of the values that it is about to replace.
	err := r.changeState(ctx, func(status *Status) (bool, error) {
		if progress = status.GapStart.Stamp; !status.HasUnfilledGap() || status.Generation != generation {
			return false, fmt.Errorf("disk %s: replica at %s has no unfilled gap under generation %x: %w", r.GetDisk(), status.Progress, generation, ErrChanged)
		}
		status.First, status.Base, status.Generation, expectedNumber = GetNextStamp(status.Progress), status.Progress, ids.New[uint64](), r.submittedNumber+1
		return true, nil
	})
	if err != nil {
		return err
	}
	validateNextRecord := func(*Status) (bool, error) {
		if r.submittedNumber != expectedNumber {
			return false, fmt.Errorf("disk %s: record number is %d, expected %d: %w", r.GetDisk(), r.submittedNumber, expectedNumber, ErrChanged)
		}
		expectedNumber++
		return true, nil
	}
	var pending []Block
	commitPending := func() error {
		c := newChange(record{})
		for _, block := range pending {
			c.record.addBlock(block, diskrecord.Stamp{})
		}
		pending, c.timeout = nil, bulkTimeout
		c.record.encryptData(r.files)
		if err := errors.Join(c.record.validateRecord(r.getBlockCount()), r.cachePages(&c.record), r.journal.waitForBulkShare(ctx)); err != nil {
			return err
		}
		return r.commitChange(ctx, c, validateNextRecord)
	}
	restoreBlocks := func(blocks []Block) error {
		if pending = append(pending, blocks...); len(pending) < ExtentBlockCount {
			return nil
		}
		return commitPending()
	}
	restoreFrame := func(savedProgress diskrecord.Stamp, blocks []Block) error {
		if savedProgress != progress {
			return nil
		}
		return restoreBlocks(blocks)
	}
	var last record
	if progress.IsZero() {
		last.Ranges = []rangeChange{{Count: r.getBlockCount()}}
	} else if err := errors.Join(r.visitFormerFrames(restoreFrame), commitPending()); err != nil {
		return err
	} else if err := errors.Join(r.visitLaterBlocks(progress, restoreBlocks), commitPending()); err != nil {
		return err
	}
	defer r.ReleaseFormerImage()
	return r.commitChange(ctx, newChange(last), func(status *Status) (bool, error) {
		status.State, status.Generation = State{Fence: status.Fence, Progress: progress, Acknowledged: progress, Rebuilding: true}, ids.New[uint64]()
		return validateNextRecord(status)
	})
}

// visitLaterBlocks passes the results of readBlocksAsOf for the blocks whose stamps are after progress.
func (r *Replica) visitLaterBlocks(progress diskrecord.Stamp, visit func([]Block) error) error {
	for extent := range r.GetExtentCount() {
		r.mu.RLock()
		stamp := r.table.getRow(extent).Stamp
		r.mu.RUnlock()
		if !progress.IsBefore(stamp) {
			continue
		}
		blocks, err := r.readBlocksAsOf(extent, progress, func(block Block) bool { return progress.IsBefore(block.Stamp) })
		if err := errors.Join(err, visit(blocks)); err != nil {
			return err
		}
	}
	return nil
}
