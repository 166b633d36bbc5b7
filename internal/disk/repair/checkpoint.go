package repair

import (
	"context"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/checkpointer"
	"evac/internal/disk/coverage"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
)

// maxCheckpointExtentCount bounds one read of a checkpoint, of which an offer may use only a part.
const maxCheckpointExtentCount = 32

// Checkpoints gives the fills of one disk access to the object store. It must be safe for concurrent use.
type Checkpoints interface {
	HasObjectStore() bool
	// ReadCheckpoint calls read with the latest checkpoint, perhaps repeatedly, and reports a lost object to the disk's record.
	ReadCheckpoint(ctx context.Context, priority objectstore.Priority, read func(*checkpoint.Reader) error) error
	OpenCheckpoint(ctx context.Context, checkpoints diskrecord.Checkpoints, priority objectstore.Priority) (*checkpoint.Reader, error)
	// ReportObjectFailure records a lost object of the given version, unless that has been replaced.
	ReportObjectFailure(ctx context.Context, version uint64, err error) (isReplaced bool)
	// GetReadFailure is nil unless the last read has failed, or the store fails now.
	GetReadFailure() *checkpointer.Failure
	// ReleaseReader frees what the reads have cached.
	ReleaseReader() *checkpoint.Reader
}

// getCheckpointed returns what the latest checkpoint of record covers.
func getCheckpointed(record diskrecord.Record) coverage.Set {
	return coverage.NewDiskSet(coverage.Interval{Through: record.Checkpoints.GetUsableStamp()})
}

// newCheckpointSource returns a source whose offers omit the blocks of a lost object, which it adds to f.objects.
func (f *Filler) newCheckpointSource(covered coverage.Set, priority objectstore.Priority) source {
	fetch := func(ctx context.Context, request replicastore.FillRequest) (replicastore.Offer, error) {
		offer := replicastore.Offer{End: coverage.EndOfDisk, SizeBytes: replicastore.BlockSize} // It answers for a lost manifest.
		err := f.checkpoints.ReadCheckpoint(ctx, priority, func(reader *checkpoint.Reader) (err error) {
			offer, err = readCheckpointOffer(ctx, reader, request)
			return err
		})
		if objectstore.IsObjectLost(err) {
			err = nil
			// A lost manifest also covered the blocks after the end of the disk, whose hole only a replica can then close.
			first := request.Missing[0].First / replicastore.ExtentBlockCount * replicastore.ExtentBlockCount
			f.objects.addLostBlocks(f.getRecord().Checkpoints.Latest.Version, first, offer.End)
		}
		return offer, err
	}
	return source{readsWholeExtents: true, covered: covered, connect: func(context.Context) (fetchFunc, error) { return fetch, nil }}
}

// readCheckpointOffer also returns an offer with an error. That offer has no values, and omits the extent that has failed. After the
// last extent it still covers the blocks beyond the disk, or the remaining hole would look like that of an interrupted fill.
func readCheckpointOffer(ctx context.Context, reader *checkpoint.Reader, request replicastore.FillRequest) (replicastore.Offer, error) {
	manifest := reader.Manifest
	builder, held := replicastore.NewOfferBuilder(request, manifest.SizeBytes), coverage.Coverage{Applied: manifest.Stamp}
	extent, end := request.GetExtentBounds(manifest.SizeBytes)
	if extent >= end || !manifest.OverlapsExtents(extent, end) {
		return builder.BuildOffer(end, held), nil
	}
	end = min(end, extent+maxCheckpointExtentCount)
	blocks, err := reader.ReadExtents(ctx, extent, end)
	for objectstore.IsObjectLost(err) && end > extent+1 { // The damage must not keep intact extents from the copy.
		end = extent + (end-extent)/2
		blocks, err = reader.ReadExtents(ctx, extent, end)
	}
	if err != nil {
		held.Holes = coverage.NewSet(0, end*replicastore.ExtentBlockCount, coverage.Interval{Through: manifest.Stamp})
		return builder.BuildOffer(end, held), err
	}
	for ; extent < end && !builder.IsFull(); extent++ {
		blockCount := min(len(blocks), replicastore.ExtentBlockCount)
		builder.AddExtent(blocks[:blockCount])
		blocks = blocks[blockCount:]
	}
	return builder.BuildOffer(extent, held), nil
}
