package repair

import (
	"context"
	"fmt"
	"sync/atomic"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/coverage"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
)

// maxCheckpointExtentCount bounds one read of a checkpoint, of which an offer may use only a part.
const maxCheckpointExtentCount = 32

// Checkpoints gives fills access to the object store.
type Checkpoints struct {
	// GetStore, if set, returns the store, or nil while there is none.
	GetStore func() *objectstore.Store
	// ReportLostObject, if set, is told of a missing or damaged object of the checkpoint with the given version.
	ReportLostObject func(ctx context.Context, disk ids.VMID, version uint64)
}

// checkpointSource is the latest checkpoint of a disk as a source. It covers every stamp up to its own. It is safe for concurrent use.
type checkpointSource struct {
	Checkpoints
	disk ids.VMID
	// opened caches the indexes of the objects.
	opened atomic.Pointer[checkpoint.Reader]
}

// getCovered is empty without a checkpoint. After a forced recovery, the stored ones may belong to another history.
func (c *checkpointSource) getCovered(checkpoints diskrecord.Checkpoints) coverage.Set {
	if c.GetStore == nil || c.GetStore() == nil || checkpoints.IsSuspended() {
		return nil
	}
	return coverage.NewDiskSet(coverage.Interval{Through: checkpoints.Latest.Stamp})
}

func (c *checkpointSource) getSource(checkpoints diskrecord.Checkpoints, priority objectstore.Priority) source {
	return source{covered: c.getCovered(checkpoints), connect: func(context.Context) (fetchFunc, error) {
		return func(ctx context.Context, request replicastore.FillRequest) (replicastore.Offer, error) {
			offer, err := c.readOffer(ctx, checkpoints.Latest, priority, request)
			if !objectstore.IsObjectLost(err) {
				return offer, err
			}
			if c.ReportLostObject != nil && !checkpoints.NeedsRewrite {
				c.ReportLostObject(ctx, c.disk, checkpoints.Latest.Version)
			}
			return offer, nil
		}, nil
	}}
}

func (c *checkpointSource) openReader(ctx context.Context, name string, priority objectstore.Priority) (*checkpoint.Reader, error) {
	previous, store := c.opened.Load(), c.GetStore()
	if previous != nil && previous.Name == name {
		return previous.WithPriority(priority), nil
	}
	if store == nil {
		return nil, fmt.Errorf("open checkpoint %s: %w", name, objectstore.ErrUnavailable)
	}
	reader, err := checkpoint.Open(ctx, store, name, priority)
	if err != nil {
		return nil, err
	}
	if previous != nil {
		reader.AdoptCache(previous)
	}
	c.opened.Store(reader)
	return reader, nil
}

// readOffer also returns an offer with an error. That offer covers nothing, and ends after the extents that have failed.
func (c *checkpointSource) readOffer(ctx context.Context, latest diskrecord.Checkpoint, priority objectstore.Priority, request replicastore.FillRequest) (replicastore.Offer, error) {
	reader, err := c.openReader(ctx, latest.Manifest, priority)
	if err != nil {
		return replicastore.Offer{End: coverage.EndOfDisk, SizeBytes: replicastore.BlockSize}, err
	}
	manifest := reader.Manifest
	builder, held := replicastore.NewOfferBuilder(request, manifest.SizeBytes), coverage.Coverage{Applied: manifest.Stamp}
	extent, end := request.GetExtentBounds(manifest.SizeBytes)
	if extent >= end || !manifest.OverlapsExtents(extent, end) {
		return builder.BuildOffer(end, held), nil
	}
	end = min(end, extent+maxCheckpointExtentCount)
	blocks, err := reader.ReadExtents(ctx, extent, end)
	if err != nil {
		return builder.BuildOffer(end, coverage.Coverage{}), err
	}
	for ; extent < end && !builder.IsFull(); extent++ {
		blockCount := min(len(blocks), replicastore.ExtentBlockCount)
		builder.AddExtent(blocks[:blockCount])
		blocks = blocks[blockCount:]
	}
	return builder.BuildOffer(extent, held), nil
}
