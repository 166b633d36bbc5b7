package replicastore

import (
	"context"
	"fmt"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
)

// Seal durably raises the fence to version and returns the status after all earlier changes.
func (r *Replica) Seal(ctx context.Context, version diskrecord.Version) (Status, error) {
	err := r.commitChange(ctx, func(status *Status) (*mutation, error) {
		if version.Compare(status.Fence) <= 0 {
			return nil, nil
		}
		status.Fence = version
		return &mutation{Kind: mutationUpdate}, nil
	})
	if err != nil {
		return Status{}, err
	}
	return r.GetStatus()
}

// WriteBatch durably appends batch for the writer whose record has version. It is idempotent.
// A batch with a zero stamp writes nothing and only checks the fence and the progress.
// isComplete is the writer's view of the replica.
func (r *Replica) WriteBatch(ctx context.Context, version diskrecord.Version, batch Batch, isComplete bool) error {
	return r.commitChange(ctx, func(status *Status) (*mutation, error) {
		if err := r.validateFence(status.Fence, version); err != nil {
			return nil, err
		}
		if isComplete && status.Rebuilding {
			return nil, fmt.Errorf("disk %s: replica is recorded as complete but is rebuilding: %w", r.disk, ErrDiverged)
		}
		change, err := r.prepareAppend(status, batch)
		if change != nil {
			status.Fence = version
		}
		status.Verified = status.Verified || !status.Rebuilding
		return change, err
	})
}

func (r *Replica) validateFence(fence, version diskrecord.Version) error {
	switch {
	case version.CompareWriter(fence) < 0:
		return fmt.Errorf("disk %s: request version %s is less than fence %s: %w", r.disk, version, fence, diskrecord.ErrStaleEpoch)
	case version.Compare(fence) < 0:
		return fmt.Errorf("disk %s: request version %s is less than fence %s: %w", r.disk, version, fence, ErrStaleSetVersion)
	}
	return nil
}

// prepareAppend advances status by batch. It returns nil if there is nothing to write.
func (r *Replica) prepareAppend(status *Status, batch Batch) (*mutation, error) {
	if err := r.validateBatch(batch); err != nil {
		return nil, err
	}
	isProbe, isSuccessor := batch.Stamp.IsZero(), batch.Previous == status.Progress
	switch {
	case isProbe && (isSuccessor || status.Rebuilding),
		!isProbe && batch.Stamp == status.Progress,
		status.Rebuilding && batch.Stamp.IsBefore(status.Progress):
		return nil, nil
	case !isSuccessor && !status.Rebuilding:
		return nil, fmt.Errorf("disk %s: batch %s follows %s, replica is at %s: %w",
			r.disk, batch.Stamp, batch.Previous, status.Progress, ErrDiverged)
	case !isSuccessor:
		status.First, status.Base, status.Generation = batch.Stamp, batch.Previous, ids.New[uint64]()
	}
	status.Progress, status.Previous = batch.Stamp, batch.Previous
	return &mutation{Kind: mutationAppend, Blocks: batch.Blocks}, nil
}

func (r *Replica) validateBatch(batch Batch) error {
	isProbe := batch.Stamp.IsZero() && len(batch.Blocks) == 0
	if !isProbe && !batch.Previous.IsBefore(batch.Stamp) {
		return fmt.Errorf("batch %s does not follow %s: %w", batch.Stamp, batch.Previous, ErrInvalidArgument)
	}
	for _, block := range batch.Blocks {
		if block.Stamp != batch.Stamp {
			return fmt.Errorf("block %d has stamp %s in batch %s: %w", block.Index, block.Stamp, batch.Stamp, ErrInvalidArgument)
		}
	}
	return validateBlocks(batch.Blocks, r.sizeBytes)
}

// ReadBlocks returns count blocks from first on, and the status at the time of the read.
func (r *Replica) ReadBlocks(first, count int64) ([]Block, Status, error) {
	if first < 0 || count < 0 || count > MaxBlockCount || first > r.sizeBytes/BlockSize-count {
		return nil, Status{}, fmt.Errorf("%d blocks from block %d exceed %d blocks or the disk size %d: %w",
			count, first, MaxBlockCount, r.sizeBytes, ErrInvalidArgument)
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.err != nil {
		return nil, Status{}, r.err
	}
	return r.blocks.readBlocks(first, count), r.status, nil
}

// ReadLastBatch returns the status and the last batch, or an empty batch if its stamp is not
// greater than after.
func (r *Replica) ReadLastBatch(after diskrecord.Stamp) (Batch, Status, error) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.err != nil || !after.IsBefore(r.status.Progress) {
		return Batch{}, r.status, r.err
	}
	batch := Batch{Stamp: r.status.Progress, Previous: r.status.Previous}
	for _, index := range r.tail {
		block := r.blocks.readBlocks(index, 1)[0]
		if block.Stamp != batch.Stamp {
			block = Block{Index: index, Stamp: batch.Stamp, Corrupt: true}
		}
		batch.Blocks = append(batch.Blocks, block)
	}
	return batch, r.status, nil
}

// MarkVerified records that the replica of the given generation has been compared with its peers.
func (r *Replica) MarkVerified(ctx context.Context, generation uint64) error {
	return r.commitChange(ctx, func(status *Status) (*mutation, error) {
		status.Verified = true
		return nil, status.ValidateGeneration(generation)
	})
}

// ValidateGeneration returns ErrChanged unless the replica has the given generation.
func (s Status) ValidateGeneration(generation uint64) error {
	if s.Generation != generation {
		return fmt.Errorf("generation is %x, expected %x: %w", s.Generation, generation, ErrChanged)
	}
	return nil
}

// RepairBlock replaces a corrupt block with block, which a complete replica held at progress
// sourceProgress. It returns ErrDiverged if the value may differ at the local progress.
func (r *Replica) RepairBlock(ctx context.Context, block Block, sourceProgress diskrecord.Stamp) error {
	if err := validateBlocks([]Block{block}, r.sizeBytes); err != nil {
		return err
	}
	return r.commitChange(ctx, func(status *Status) (*mutation, error) {
		local, _, err := r.ReadBlocks(block.Index, 1)
		if err != nil || !local[0].Corrupt {
			return nil, err
		}
		if block.Corrupt || !IsSameWriter(status.Progress, sourceProgress) ||
			sourceProgress.IsBefore(status.Progress) || status.Progress.IsBefore(block.Stamp) {
			return nil, fmt.Errorf("disk %s: block %d with stamp %s at progress %s cannot repair a replica at %s: %w",
				r.disk, block.Index, block.Stamp, sourceProgress, status.Progress, ErrDiverged)
		}
		return &mutation{Kind: mutationUpdate, Blocks: []Block{block}}, nil
	})
}
