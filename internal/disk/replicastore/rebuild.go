package replicastore

import (
	"context"
	"fmt"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
)

// BeginRebuild permits gaps in the chain and keeps the blocks for a delta resync. version is
// that of a record which does not name the replica; the fence rejects a delayed request.
func (r *Replica) BeginRebuild(ctx context.Context, version diskrecord.Version) error {
	return r.commitChange(ctx, func(status *Status) (*mutation, error) {
		if err := r.validateFence(status.Fence, version); err != nil {
			return nil, err
		}
		status.Fence, status.Rebuilding, status.Generation = version, true, ids.New[uint64]()
		return &mutation{Kind: mutationUpdate}, nil
	})
}

// CatchUp appends the last batch of a complete replica, unless the local progress is not less.
func (r *Replica) CatchUp(ctx context.Context, batch Batch) error {
	return r.commitChange(ctx, func(status *Status) (*mutation, error) {
		if !status.Progress.IsBefore(batch.Stamp) {
			return nil, nil
		}
		return r.prepareAppend(status, batch)
	})
}

// InstallBlocks stores blocks copied from a complete replica whose progress is not less than
// State.Base. The batches from State.First on are authoritative: a block is skipped if its
// copied or local stamp belongs to them.
func (r *Replica) InstallBlocks(ctx context.Context, generation uint64, blocks []Block) error {
	if err := validateBlocks(blocks, r.sizeBytes); err != nil {
		return err
	}
	if err := r.journal.waitForBulkShare(ctx); err != nil {
		return err
	}
	return r.commitChange(ctx, func(status *Status) (*mutation, error) {
		if err := status.ValidateGeneration(generation); err != nil {
			return nil, err
		}
		change := &mutation{Kind: mutationUpdate}
		var localStamps []diskrecord.Stamp
		loadedExtent := int64(-1)
		for _, block := range blocks {
			if extent := block.Index / ExtentBlockCount; extent != loadedExtent {
				var err error
				if localStamps, err = r.ReadStamps(extent); err != nil {
					return nil, err
				}
				loadedExtent = extent
			}
			isOverwritten := localStamps != nil && !localStamps[block.Index%ExtentBlockCount].IsBefore(status.First)
			if !isOverwritten && block.Stamp.IsBefore(status.First) {
				change.Blocks = append(change.Blocks, block)
			}
		}
		return change, nil
	})
}

// FinishRebuild declares that no block is missing. Under generation, the caller has installed
// every differing block of a source that is now at sourceProgress. It returns ErrDiverged unless
// sourceProgress is on the local chain.
func (r *Replica) FinishRebuild(ctx context.Context, generation uint64, sourceProgress diskrecord.Stamp) error {
	return r.commitChange(ctx, func(status *Status) (*mutation, error) {
		if err := status.ValidateGeneration(generation); err != nil {
			return nil, err
		}
		isOnChain := sourceProgress == status.Previous ||
			IsSameWriter(sourceProgress, status.Progress) && !status.Progress.IsBefore(sourceProgress)
		if !isOnChain || sourceProgress.IsBefore(status.Base) {
			return nil, fmt.Errorf("disk %s: source progress %s is not on the chain from %s to %s: %w",
				r.disk, sourceProgress, status.Base, status.Progress, ErrDiverged)
		}
		status.Rebuilding, status.Verified = false, true
		status.First, status.Base = diskrecord.Stamp{}, diskrecord.Stamp{}
		return &mutation{Kind: mutationUpdate}, nil
	})
}

// ReadStamps returns the stamps of extent, or nil if it is not allocated.
func (r *Replica) ReadStamps(extent int64) ([]diskrecord.Stamp, error) {
	if err := r.validateExtent(extent); err != nil {
		return nil, err
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.err != nil {
		return nil, r.err
	}
	return r.blocks.readStamps(extent)
}

// GetExtentCount returns the number of extents of the disk.
func (r *Replica) GetExtentCount() int64 {
	return (r.sizeBytes/BlockSize + ExtentBlockCount - 1) / ExtentBlockCount
}

func (r *Replica) validateExtent(extent int64) error {
	if extent < 0 || extent >= r.GetExtentCount() {
		return fmt.Errorf("extent %d is not less than the extent count %d: %w", extent, r.GetExtentCount(), ErrInvalidArgument)
	}
	return nil
}

// FindAllocatedExtent returns the lowest written extent that is not less than first.
func (r *Replica) FindAllocatedExtent(first int64) (int64, bool) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.blocks.findAllocatedExtent(first)
}

// ReadExtent returns the blocks of extent, with their checksums verified.
func (r *Replica) ReadExtent(extent int64) ([]Block, error) {
	if err := r.validateExtent(extent); err != nil {
		return nil, err
	}
	first := extent * ExtentBlockCount
	blocks, _, err := r.ReadBlocks(first, min(ExtentBlockCount, r.sizeBytes/BlockSize-first))
	return blocks, err
}

// ListDigests returns the digests of the first maxCount allocated extents from first on.
func (r *Replica) ListDigests(first int64, maxCount int) ([]ExtentDigest, error) {
	if err := r.validateExtent(first); err != nil {
		return nil, err
	}
	var digests []ExtentDigest
	for len(digests) < maxCount {
		extent, ok := r.FindAllocatedExtent(first)
		if !ok {
			break
		}
		stamps, err := r.ReadStamps(extent)
		if err != nil {
			return nil, err
		}
		digests = append(digests, ExtentDigest{Extent: extent, Digest: computeDigest(stamps)})
		first = extent + 1
	}
	return digests, nil
}

// ReadDifference returns the blocks of extent whose stamps differ from peerStamps, which is a
// result of ReadStamps. The stamp of a corrupt block is unreliable, so it is returned as zero.
func (r *Replica) ReadDifference(extent int64, peerStamps []diskrecord.Stamp) ([]Block, error) {
	if len(peerStamps) == 0 {
		peerStamps = make([]diskrecord.Stamp, ExtentBlockCount)
	}
	if len(peerStamps) != ExtentBlockCount {
		return nil, fmt.Errorf("stamp count is %d, expected %d: %w", len(peerStamps), ExtentBlockCount, ErrInvalidArgument)
	}
	blocks, err := r.ReadExtent(extent)
	blocks = slices.DeleteFunc(blocks, func(block Block) bool {
		return block.Stamp == peerStamps[block.Index%ExtentBlockCount] && (!block.Corrupt || !block.Stamp.IsZero())
	})
	for position := range blocks {
		if blocks[position].Corrupt {
			blocks[position].Stamp = diskrecord.Stamp{}
		}
	}
	return blocks, err
}
