package replicastore

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/disk/coverage"
)

// A move duplicates an unconverted replica on another host, with its State and with the stamp of every block. The duplicate has no
// undo log, like a replica of format version 2. It has State.IsArriving until its last record.

// maxPartExtentCount bounds the extents with data in one ReplicaPart.
const maxPartExtentCount = 8

// ReplicaPart is the content of consecutive extents of an unconverted replica.
type ReplicaPart struct {
	// EndExtent follows the last of them. It is coverage.EndOfDisk for the last part.
	EndExtent int64 `cbor:"1,keyasint"`
	// Ranges are the extents without a slot.
	Ranges []rangeChange `cbor:"2,keyasint,omitempty"`
	// Blocks are those of the other extents, in ascending order. They are encoded by AppendBlocks.
	Blocks []Block `cbor:"-"`
}

// ReadPart returns the part that begins at firstExtent. It fails once a conversion has changed the replica.
func (r *Replica) ReadPart(firstExtent int64) (part ReplicaPart, err error) {
	if firstExtent < 0 {
		return part, fmt.Errorf("extent %d is negative: %w", firstExtent, ErrInvalidArgument)
	}
	buffer := acquireSlotBuffer()
	defer buffer.releaseBuffer()
	for part.EndExtent = firstExtent; len(part.Blocks) < maxPartExtentCount*ExtentBlockCount && len(part.Ranges) < MaxRangeCount; part.EndExtent++ {
		var value row
		part.EndExtent, value = (committedView{replica: r}).findRow(part.EndExtent, coverage.EndOfDisk, func(int64, row) bool { return true })
		if part.EndExtent == coverage.EndOfDisk {
			break
		}
		if value.Slot == noSlot {
			first, end := r.getExtentBounds(part.EndExtent)
			part.Ranges = appendRangeChange(part.Ranges, rangeChange{First: first, Count: end - first, Entry: entry{Stamp: value.Stamp, State: value.State}})
			continue
		}
		blocks, _, _, err := r.readExtent(part.EndExtent, buffer, selectAllBlocks)
		if err != nil {
			return part, err
		}
		for position, block := range blocks {
			if block.Unavailable && value.State == statePresent { // The read has failed, and the block is not in a checkpoint.
				blocks[position] = Block{Index: block.Index, Stamp: block.Stamp, Corrupt: true}
			}
		}
		part.Blocks = appendBlockCopies(part.Blocks, blocks, nil)
	}
	if r.copy.Load() != nil {
		return part, fmt.Errorf("the conversion of disk %s has begun: %w", r.GetDisk(), ErrChanged)
	}
	return part, r.getError()
}

// CreateArrivingReplica creates the target of a move. It fails if the host has a replica of disk. Calls for one disk must not overlap.
func (e *Engine) CreateArrivingReplica(ctx context.Context, disk ids.VMID, sizeBytes int64) (*Replica, error) {
	if _, err := e.GetReplica(disk); err != nil {
		// A copy may have been created meanwhile.
		if replica, err := e.createReplica(ctx, disk, sizeBytes, State{IsArriving: true}, record{}); err != nil || replica.NeedsConversion() {
			return replica, err
		}
	}
	return nil, fmt.Errorf("the host already has a replica of disk %s: %w", disk, ErrInvalidArgument)
}

// StorePart durably adds a result of ReadPart to a result of CreateArrivingReplica.
func (r *Replica) StorePart(ctx context.Context, part ReplicaPart) error {
	c := newChange(record{Ranges: slices.Clone(part.Ranges)})
	if err := cmp.Or(c.record.validateRecord(r.getBlockCount()), validateBlocks(part.Blocks, 0, r.getBlockCount())); err != nil {
		return err
	}
	c.timeout = bulkTimeout
	images := r.splitChanges(&c.record, nil, part.Blocks)
	rows, err := r.storeImages(images)
	c.record.Rows = rows
	c.record.encryptData(r.files)
	if err = cmp.Or(err, r.cachePages(&c.record)); err != nil {
		return err // The caller deletes the replica, with the slots of rows.
	}
	return r.commitChange(ctx, c, func(*Status) (bool, error) { return true, nil })
}

// FinishArrival follows the last StorePart, and takes the State of the original.
func (r *Replica) FinishArrival(ctx context.Context, state State) error {
	return r.changeState(ctx, func(status *Status) (bool, error) {
		status.State = state
		return true, nil
	})
}
