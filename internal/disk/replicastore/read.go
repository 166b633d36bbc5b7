package replicastore

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"evac/internal/cluster/ownership/diskrecord"
)

// ExtentSummary describes an extent that has been written or discarded.
type ExtentSummary struct {
	_      struct{} `cbor:",toarray"`
	Extent int64
	// Digest covers the stamp, the state and the checksum of every block.
	Digest uint64
	// Stamp is the highest stamp of the blocks.
	Stamp          diskrecord.Stamp
	DataBlockCount int
	// IsIncomplete reports that a block is stored as absent or damaged.
	IsIncomplete bool
}

// IsZero reports whether every block of the extent reads as zeros.
func (s ExtentSummary) IsZero() bool { return s.DataBlockCount == 0 && !s.IsIncomplete }

// Summary describes the extents from First up to End of a replica with Status.
type Summary struct {
	First int64 `cbor:"1,keyasint,omitempty"`
	End   int64 `cbor:"2,keyasint,omitempty"`
	// Extents omits those that were never written.
	Extents []ExtentSummary `cbor:"3,keyasint,omitempty"`
	Status  Status          `cbor:"4,keyasint"`
	// StoredBytes is that of the whole replica.
	StoredBytes int64 `cbor:"5,keyasint,omitempty"`
	// Checkpoint, unless zero, makes PlanRebuild plan a tail copy, and TailBytes is the source's estimate of that
	// tail. SummarizeExtents sets neither.
	Checkpoint diskrecord.Stamp `cbor:"6,keyasint,omitzero"`
	TailBytes  int64            `cbor:"7,keyasint,omitempty"`
}

// SummarizeExtents describes the extents from first on, and lists at most maxCount. It reads no file.
func (r *Replica) SummarizeExtents(first int64, maxCount int) (Summary, error) {
	if err := r.validateExtent(first); err != nil {
		return Summary{}, err
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	summary := Summary{First: first, End: r.GetExtentCount(), Status: r.getStatusLocked(), StoredBytes: r.table.dataBlockCount * BlockSize}
	for extent, value := range r.table.iterateRows(first, summary.End) {
		if len(summary.Extents) == maxCount {
			summary.End = extent
			break
		}
		summary.Extents = append(summary.Extents, ExtentSummary{
			Extent: extent, Digest: value.Digest, Stamp: value.Stamp, DataBlockCount: int(value.DataBlockCount), IsIncomplete: value.State != statePresent,
		})
	}
	return summary, r.getError()
}

// ValidateRange checks a peer's answer to a request from extent first on, for a disk of extentCount extents.
func (s Summary) ValidateRange(first, extentCount int64) error {
	isValid, next := s.First == first && first < s.End && s.End <= extentCount, first
	for _, listed := range s.Extents {
		isValid, next = isValid && listed.Extent >= next && listed.Extent < s.End, listed.Extent+1
	}
	if !isValid {
		return fmt.Errorf("summary of extents %d up to %d is not an ascending list from %d up to %d: %w", s.First, s.End, first, extentCount, ErrInvalidArgument)
	}
	return nil
}

// iterateExtents yields every extent from first up to end, including those that s omits.
func (s Summary) iterateExtents(first, end int64) iter.Seq[ExtentSummary] {
	return func(yield func(ExtentSummary) bool) {
		position, _ := slices.BinarySearchFunc(s.Extents, first, func(listed ExtentSummary, extent int64) int { return cmp.Compare(listed.Extent, extent) })
		for extent := first; extent < min(end, s.End); extent++ {
			summary := ExtentSummary{Extent: extent}
			if position < len(s.Extents) && s.Extents[position].Extent == extent {
				summary, position = s.Extents[position], position+1
			}
			if !yield(summary) {
				return
			}
		}
	}
}

// ReadBlocks returns count blocks from first on, and the status before the read.
func (r *Replica) ReadBlocks(first, count int64) ([]Block, Status, error) {
	if count > MaxBlockCount || !isRangeValid(first, count, r.getBlockCount()) {
		return nil, Status{}, fmt.Errorf("%d blocks from block %d exceed %d blocks or the disk size %d: %w",
			count, first, MaxBlockCount, r.GetSizeBytes(), ErrInvalidArgument)
	}
	status, err := r.GetStatus()
	if err != nil {
		return nil, Status{}, err
	}
	buffer := acquireSlotBuffer()
	defer buffer.releaseBuffer()
	result, end := make([]Block, 0, count), first+count
	for extent := first / ExtentBlockCount; int64(len(result)) < count; extent++ {
		blocks, view, _, err := r.readExtent(extent, buffer, func(block Block) blockSelection {
			return selectValueIf(first <= block.Index && block.Index < end)
		})
		if err == nil {
			err = view.status.ValidateGeneration(status.Generation)
		}
		if err != nil {
			return nil, Status{}, err
		}
		result = appendBlockCopies(result, blocks)
	}
	return result, status, nil
}

// appendBlockCopies appends blocks with copies of their data.
func appendBlockCopies(destination, blocks []Block) []Block {
	length := 0
	for _, block := range blocks {
		length += len(block.Data)
	}
	storage := make([]byte, 0, length)
	for _, block := range blocks {
		if len(block.Data) > 0 {
			storage = append(storage, block.Data...)
			block.Data = storage[len(storage)-BlockSize : len(storage) : len(storage)]
		}
		destination = append(destination, block)
	}
	return destination
}

// ReadChanges merges the batches after the given stamp. It begins later, at Batch.Previous, if those
// batches are acknowledged or the stamp is not on the chain. The result is therefore never larger
// than the batches that a writer has in flight. Corrupt blocks are returned as ranges.
func (r *Replica) ReadChanges(after diskrecord.Stamp) (Batch, Status, error) {
	return r.ReadChangesWithPolicy(after, AcceptCorruptBlocks)
}

// ReadChangesWithPolicy is ReadChanges, which fails for an unreadable block. With AcceptUnreadableBlocks it returns that block as corrupt.
func (r *Replica) ReadChangesWithPolicy(after diskrecord.Stamp, policy LossPolicy) (Batch, Status, error) {
	if err := r.acquireFiles(); err != nil {
		return Batch{}, Status{}, err
	}
	defer r.users.Done()
	r.mu.RLock()
	defer r.mu.RUnlock()
	status := r.getStatusLocked()
	batch := Batch{Stamp: status.Progress, Previous: GetLaterStamp(status.Acknowledged, status.Base), Acknowledged: status.Acknowledged, IsMerged: true, Lineage: status.Lineage}
	switch {
	case !after.IsBefore(status.Progress):
		batch.Previous = status.Progress
		return batch, status, r.getError()
	case status.HasAncestor(after):
		batch.Previous = GetLaterStamp(batch.Previous, after)
	}
	isChanged := func(stamp diskrecord.Stamp) bool {
		return batch.Previous.IsBefore(stamp) && !stamp.IsBefore(status.First)
	}
	inFlight, isExact := r.undo.listBatchesBetween(batch.Previous, status.Progress)
	buffer := acquireSlotBuffer()
	defer buffer.releaseBuffer()
	for extent, value := range r.table.iterateRows(0, r.GetExtentCount()) {
		if !isChanged(value.Stamp) {
			continue
		}
		// The stamp of a corrupt block is only a bound.
		written := inFlight.getChangedBlocks(extent)
		if isExact && value.State == stateDamaged && written == (blockMask{}) {
			continue
		}
		if value.Slot == noSlot && (value.State == statePresent || value.State == stateDamaged && !isExact) {
			first, end := r.getExtentBounds(extent)
			batch.addRange(BlockRange{First: first, Count: end - first, Stamp: value.Stamp, Corrupt: value.State != statePresent})
			continue
		}
		blocks, hasDamage := r.readView(r.getViewLocked(extent), buffer, func(block Block) blockSelection {
			return selectValueIf(isChanged(block.Stamp) && (block.IsIntact() || !isExact || written.hasBlock(block.Index)))
		})
		if hasDamage {
			r.reportDamage(extent)
		}
		if err := batch.addChangedBlocks(blocks, policy); err != nil {
			return Batch{}, Status{}, r.describeStorageFailure(err)
		}
	}
	return batch, status, r.getError()
}

// addChangedBlocks overwrites blocks.
func (b *Batch) addChangedBlocks(blocks []Block, policy LossPolicy) error {
	withData := blocks[:0]
	for _, block := range blocks {
		switch {
		case block.Unavailable && policy < AcceptUnreadableBlocks:
			return fmt.Errorf("block %d of batch %s is unreadable", block.Index, block.Stamp)
		case len(block.Data) == 0:
			b.addRange(BlockRange{First: block.Index, Count: 1, Stamp: block.Stamp, Corrupt: !block.IsIntact()})
		default:
			withData = append(withData, block)
		}
	}
	if b.Blocks = appendBlockCopies(b.Blocks, withData); len(b.Blocks) > MaxBlockCount || len(b.Ranges) > MaxRangeCount {
		return fmt.Errorf("batches after %s have more than %d blocks or %d ranges", b.Previous, MaxBlockCount, MaxRangeCount)
	}
	return nil
}

func (b *Batch) addRange(added BlockRange) { b.Ranges = appendRange(b.Ranges, added) }
