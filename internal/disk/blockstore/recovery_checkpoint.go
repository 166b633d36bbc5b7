package blockstore

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// advanceMethod replaces the blocks of the called host's rolled-back replica by those of the latest checkpoint, and trusts it.
var advanceMethod = transport.Method[ids.VMID, struct{}]{Name: "disk.v3.advance", Class: linksched.ClassControl}

// maxObjectReadCount bounds the objects that readObjects holds in memory.
const maxObjectReadCount = 4

// readObjects authenticates every byte of the objects of reader whose names intactObjects lacks, and adds those names.
func (s *Store) readObjects(ctx context.Context, reader *checkpoint.Reader, intactObjects *sync.Map) error {
	select {
	case s.checkpoints.verificationLock <- struct{}{}:
		defer func() { <-s.checkpoints.verificationLock }()
	case <-ctx.Done():
		return ctx.Err()
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxObjectReadCount)
	for _, name := range reader.Manifest.ListObjectNames() {
		if _, isIntact := intactObjects.Load(name); !isIntact {
			reads.Go(func() (err error) {
				if err = reader.VerifyObject(ctx, name); err == nil {
					intactObjects.Store(name, true)
				}
				return err
			})
		}
	}
	return reads.Wait()
}

// ValidateRecoveryFinished returns an error if the group of disk does not answer, or no replica has been trusted since its recovery.
func (s *Store) ValidateRecoveryFinished(ctx context.Context, disk ids.VMID) error {
	record, err := s.readRecord(ctx, disk)
	if err == nil && record.Checkpoints.IsSuspended() && len(s.surveyReplicas(ctx, disk, record, diskrecord.Version{}).trusted) == 0 {
		return fmt.Errorf("disk %s has not been recovered: %w", disk, ErrDiskLost)
	}
	return err
}

func (s *Store) handleAdvance(ctx context.Context, _ ids.HostID, disk ids.VMID) (struct{}, error) {
	worker := s.getWorker(disk)
	if worker == nil {
		return struct{}{}, fmt.Errorf("disk %s: %w", disk, replicastore.ErrNotFound)
	}
	return struct{}{}, worker.advanceToCheckpoint(ctx)
}

// verifyLatestCheckpoint returns the manifest of checkpoints.Latest if all its objects are intact. The local replica may
// have the only other copy of a block.
func (w *replicaWorker) verifyLatestCheckpoint(ctx context.Context, checkpoints diskrecord.Checkpoints) (checkpoint.Manifest, error) {
	store := w.store.GetObjectStore()
	if store == nil {
		return checkpoint.Manifest{}, ErrNoObjectStore
	}
	if !checkpoints.IsSuspended() { // It also reports a lost object.
		if err := w.checkpoints.ConfirmCheckpoint(ctx); err != nil {
			return checkpoint.Manifest{}, err
		}
	}
	reader, err := checkpoint.Open(ctx, store, checkpoints.Latest.Manifest, objectstore.FixedPriority(linksched.ClassUrgentRepair))
	if err != nil {
		return checkpoint.Manifest{}, err
	}
	if err = w.store.readObjects(ctx, reader, &w.backing.intactObjects); err == nil {
		w.backing.intactObjects.Clear()
		err = reader.Verify(ctx)
	}
	return reader.Manifest, err
}

func (w *replicaWorker) advanceToCheckpoint(ctx context.Context) error {
	s := w.store
	replica, err := s.engine.GetReplica(w.disk)
	if err != nil {
		return err
	}
	record, err := s.readRecord(ctx, w.disk)
	if err != nil {
		return err
	}
	w.adoptRecord(record)
	replica.Grow(record.SizeBytes)
	latest := record.Checkpoints.Latest.Stamp
	manifest, err := w.verifyLatestCheckpoint(ctx, record.Checkpoints)
	if err != nil {
		return fmt.Errorf("the replicas of disk %s are older than its checkpoint, which cannot be read: %w", w.disk, err)
	}
	if record, err = s.proposeCommand(ctx, w.disk, diskrecord.PromoteBackedReplica(record.GetVersion(), s.host, latest)); err != nil {
		return err
	}
	manifest.Lineage.IsImporting = manifest.IsImporting // A manifest of format version 3 has only the latter.
	if err := replica.AdvanceToCheckpoint(ctx, latest, manifest.Lineage); err != nil {
		return err
	}
	w.checkpoints.ReleaseReader() // After a recovery, it was chosen for the former blocks.
	s.config.Logger.Warn("advanced a rolled-back disk replica to the checkpoint, which may lack acknowledged writes", "disk", w.disk, "progress", latest)
	status, err := replica.GetStatus()
	if err != nil {
		return err
	}
	return replica.MarkVerified(ctx, status.Generation, record.GetVersion())
}
