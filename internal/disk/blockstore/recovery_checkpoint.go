package blockstore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// advanceMethod replaces the blocks of the called host's rolled-back replica by those of the latest checkpoint, and trusts it.
var advanceMethod = transport.Method[ids.VMID, struct{}]{Name: "disk.v3.advance", Class: linksched.ClassControl}

const (
	// storedCheckpointTimeout bounds how long a recovery waits for the object store.
	storedCheckpointTimeout = 15 * time.Second
	// maxObjectReadCount bounds the objects that readObjects holds in memory.
	maxObjectReadCount = 4
	// After a wait of silentStoreTime has failed, the recoveries of other disks omit it for silentStoreBackoff.
	silentStoreTime    = 10 * time.Second
	silentStoreBackoff = time.Minute
)

// AdoptStoredCheckpoint applies the result of buildAdoptionCommand to a result of ReconstructRecord.
func (s *Store) AdoptStoredCheckpoint(ctx context.Context, disk ids.VMID, record diskrecord.Record) diskrecord.Record {
	if command, ok := s.buildAdoptionCommand(ctx, disk, s.fetchStatuses(ctx, disk, membership.ListAgents(s.config.Members))); ok {
		_ = diskrecord.Apply(&record, command) // It is never rejected.
	}
	return record
}

// buildAdoptionCommand returns diskrecord.AdoptCheckpoint if the bucket has a whole checkpoint that forks from no chain of
// statuses, unless all have reached it. A recovery does not depend on the store. See journal/recovery/survivor-behind-the-bucket.md.
func (s *Store) buildAdoptionCommand(ctx context.Context, disk ids.VMID, statuses map[ids.HostID]replicastore.Status) (_ diskrecord.Command, ok bool) {
	store, replicas := s.getObjectStore(), slices.Collect(maps.Values(statuses))
	startTime, silenceTime := time.Now(), s.checkpoints.recoverySilenceTime.Load()
	if store == nil ||
		silenceTime != nil && startTime.Sub(*silenceTime) < silentStoreBackoff && store.GetStatistics().LastError != nil {
		return diskrecord.Command{}, false
	}
	ctx, cancel := context.WithTimeout(objectstore.WithoutStallRetries(ctx), storedCheckpointTimeout)
	defer cancel()
	isBehind := func(r *checkpoint.Reader) func(replicastore.Status) bool {
		return func(status replicastore.Status) bool { return status.Progress.IsBefore(r.Manifest.Stamp) }
	}
	var intactObjects sync.Map
	isAccepted := func(r *checkpoint.Reader) bool {
		m := r.Manifest
		if len(replicas) == 0 && m.Stamp.Epoch >= RecoveryEpochGap {
			return false // The replicas that return may be of another recovery.
		}
		return m.IsSelfDescribing() && !m.IsImporting && !m.HasCorruptBlocks() && !slices.ContainsFunc(replicas, func(status replicastore.Status) bool {
			common, _ := status.FindCommonStamp(m.Lineage, m.Stamp)
			return common.IsBefore(m.Stamp) && common.IsBefore(status.Acknowledged)
		})
	}
	reader, err := checkpoint.OpenLatestMatching(ctx, store, disk, func(r *checkpoint.Reader) bool {
		if !isAccepted(r) {
			return false
		} else if len(replicas) == 0 || len(slices.DeleteFunc(slices.Clone(replicas), isBehind(r))) > 0 {
			return true
		}
		// A damaged checkpoint must not outdate the only copies. advanceToCheckpoint reads what this time does not cover.
		readCtx, cancel := context.WithTimeout(ctx, storedCheckpointTimeout/2)
		defer cancel()
		return !isObjectLost(s.readObjects(readCtx, r, &intactObjects))
	}, objectstore.FixedPriority(linksched.ClassUrgentRepair))
	if err != nil && !errors.Is(err, checkpoint.ErrNoneReadable) {
		s.config.Logger.Warn("a recovery cannot tell whether the object store has a later state of the disk", "disk", disk, "error", err)
		if time.Since(startTime) >= silentStoreTime {
			s.checkpoints.recoverySilenceTime.Store(new(time.Now()))
		}
	}
	if err != nil || len(replicas) > 0 && !slices.ContainsFunc(replicas, isBehind(reader)) {
		return diskrecord.Command{}, false
	}
	stored := reader.Manifest.Describe(reader.Name)
	stored.Time = reader.Manifest.Time
	return diskrecord.AdoptCheckpoint(stored, reader.Manifest.SizeBytes), true
}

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

// hasStoredWrites reports whether a manifest in the bucket shows that disk has had a writer.
func (s *Store) hasStoredWrites(ctx context.Context, disk ids.VMID) (hasWrites bool, err error) {
	store := s.getObjectStore()
	if store == nil {
		return false, nil
	}
	_, err = checkpoint.OpenLatestMatching(objectstore.WithoutStallRetries(ctx), store, disk, func(r *checkpoint.Reader) bool {
		hasWrites = hasWrites || diskrecord.OriginStamp.IsBefore(r.Manifest.Stamp)
		return hasWrites
	}, objectstore.FixedPriority(linksched.ClassUrgentRepair))
	if hasWrites || errors.Is(err, checkpoint.ErrNoneReadable) {
		return hasWrites, nil
	}
	return false, fmt.Errorf("check that the object store has no data of disk %s: %w", disk, err)
}

// ValidateRecoveryFinished returns an error if the group of disk does not answer, or no replica has been trusted since its recovery.
func (s *Store) ValidateRecoveryFinished(ctx context.Context, disk ids.VMID) error {
	record, err := s.readRecord(ctx, disk)
	if err == nil && record.Checkpoints.IsSuspended() && len(s.surveyReplicas(ctx, disk, record, diskrecord.Version{}).trusted) == 0 {
		return fmt.Errorf("disk %s has not been recovered: %w", disk, ErrDiskLost)
	}
	return err
}

// findReplicaBehindCheckpoint returns a recorded replica that only the latest checkpoint proves outdated, unless a former copy is more recent.
func (s *Store) findReplicaBehindCheckpoint(ctx context.Context, disk ids.VMID, record diskrecord.Record, result survey) (ids.HostID, bool) {
	latest, hasLostObject := record.Checkpoints.Latest.Stamp, record.Checkpoints.NeedsRewrite && !record.Checkpoints.IsSuspended()
	if latest.IsBefore(result.committed) || hasLostObject {
		return 0, false
	}
	for _, host := range record.ListCompleteHosts() {
		if status, hasAnswered := result.statuses[host]; hasAnswered && !status.Rebuilding && status.Progress.IsBefore(latest) {
			_, _, err := s.findFormerCopy(ctx, disk, record)
			return host, err != nil
		}
	}
	return 0, false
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
	store := w.store.getObjectStore()
	if store == nil {
		return checkpoint.Manifest{}, ErrNoObjectStore
	}
	if !checkpoints.IsSuspended() { // It also reports a lost object.
		if err := w.confirmBacking(ctx); err != nil {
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
	if err := replica.AdvanceToCheckpoint(ctx, latest, manifest.Lineage); err != nil {
		return err
	}
	w.backing.opened.Store(nil) // After a recovery, it was chosen for the former blocks.
	s.config.Logger.Warn("advanced a rolled-back disk replica to the checkpoint, which may lack acknowledged writes", "disk", w.disk, "progress", latest)
	status, err := replica.GetStatus()
	if err != nil {
		return err
	}
	return replica.MarkVerified(ctx, status.Generation, record.GetVersion())
}
