package blockstore

import (
	"context"
	"fmt"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
	"evac/internal/format/version"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// advanceMethod replaces the blocks of the called host's rolled-back replica by those of the latest checkpoint, and trusts it.
var advanceMethod = transport.Method[ids.VMID, struct{}]{Name: "disk.v3.advance", Class: linksched.ClassControl}

// findReplicaBehindCheckpoint returns a recorded replica that only the latest checkpoint proves outdated, unless a former copy is more recent.
func (s *Store) findReplicaBehindCheckpoint(ctx context.Context, disk ids.VMID, record diskrecord.Record, result survey) (ids.HostID, bool) {
	checkpoint := getTailStart(record)
	if checkpoint.IsBefore(result.committed) || record.Checkpoints.NeedsRewrite || !s.config.Transport.GetVersions().IsEnabled(version.V3) {
		return 0, false
	}
	for _, host := range record.ListCompleteHosts() {
		if status, hasAnswered := result.statuses[host]; hasAnswered && !status.Rebuilding && status.Progress.IsBefore(checkpoint) {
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
	checkpoint := getTailStart(record)
	if err := w.confirmBacking(ctx); err != nil {
		return fmt.Errorf("the replicas of disk %s are older than its checkpoint, which cannot be read: %w", w.disk, err)
	}
	if record, err = s.proposeCommand(ctx, w.disk, diskrecord.PromoteBackedReplica(record.GetVersion(), s.host, checkpoint)); err != nil {
		return err
	}
	if err := replica.AdvanceToCheckpoint(ctx, checkpoint); err != nil {
		return err
	}
	s.config.Logger.Warn("advanced a rolled-back disk replica to the checkpoint, which may lack acknowledged writes", "disk", w.disk, "progress", checkpoint)
	status, err := replica.GetStatus()
	if err != nil {
		return err
	}
	return replica.MarkVerified(ctx, status.Generation, record.GetVersion())
}
