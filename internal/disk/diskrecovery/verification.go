package diskrecovery

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"evac/internal/disk/checkpoint"
	"evac/internal/disk/diskcopy"
	"evac/internal/disk/objectstore"
	"evac/internal/network/linksched"
)

// maxObjectReadCount bounds the objects that one verification holds in memory.
const maxObjectReadCount = 4

// overwritesExactCopy reports whether merge needs its checkpoint, and advances a replica that has an earlier state of the disk.
// A damaged object would then leave neither that state nor the later one.
func overwritesExactCopy(merge diskcopy.Merge) bool {
	replicas := slices.DeleteFunc(slices.Clone(merge.Copies), diskcopy.Report.IsCheckpoint)
	hasEarlierState := false
	for _, replica := range replicas {
		alone := diskcopy.ComputeMerge(replica, replicas)
		if alone.IsExact() && alone.End == merge.End {
			return false
		}
		hasEarlierState = hasEarlierState || alone.IsExact() && !replica.LastValue.IsZero()
	}
	return hasEarlierState && len(replicas) < len(merge.Copies)
}

// verifyCheckpoint authenticates every byte of the checkpoint of merge if overwritesExactCopy. A repetition after a timeout
// skips the objects that were intact. merge may be nil.
func (r *Recoverer) verifyCheckpoint(ctx context.Context, merge *diskcopy.Merge) error {
	if merge == nil || !overwritesExactCopy(*merge) {
		return nil
	}
	name := merge.GetCheckpoint().Manifest
	err := r.readObjects(ctx, name)
	if err != nil {
		err = fmt.Errorf("a replica is older than the checkpoint %s, which cannot be read: %w", name, err)
	}
	return err
}

func (r *Recoverer) readObjects(ctx context.Context, manifestName string) error {
	store := r.checkpoints.GetObjectStore()
	if store == nil {
		return objectstore.ErrUnavailable
	}
	reader, err := checkpoint.Open(ctx, store, manifestName, objectstore.FixedPriority(linksched.ClassUrgentRepair))
	if err != nil {
		return err
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxObjectReadCount)
	for _, name := range reader.Manifest.ListObjectNames() {
		reads.Go(func() (err error) {
			if _, isIntact := r.intactObjects.Load(name); !isIntact {
				if err = reader.VerifyObject(ctx, name); err == nil {
					r.intactObjects.Store(name, true)
				}
			}
			return err
		})
	}
	if err = reads.Wait(); err == nil {
		for _, name := range reader.Manifest.ListObjectNames() {
			r.intactObjects.Delete(name)
		}
	}
	return err
}
