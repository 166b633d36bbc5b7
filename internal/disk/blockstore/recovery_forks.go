package blockstore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/base/removal"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// A forked copy has writes that a forced recovery has not kept. They may have been acknowledged, so only an operator
// deletes it, and no resync overwrites it. A disk that was never recovered has none.

var (
	// ErrNoFork reports that DeleteFork has changed nothing.
	ErrNoFork = wire.NewError("blockstore.no_fork", "the copy cannot be deleted")

	errForked       = errors.New("the host has a forked copy of the disk")
	errForkUnproven = errors.New("no replica is trusted, so a copy may be forked")

	deleteForkMethod = transport.Method[ids.VMID, struct{}]{Name: "disk.delete_fork", Class: linksched.ClassControl}
)

// isForkedCopy compares status with a trusted replica of the disk of record.
func isForkedCopy(record diskrecord.Record, trusted, status replicastore.Status) bool {
	// Within one branch, a write that the trusted replica lacks was discarded by a takeover, and so never acknowledged.
	hasRecoveryBetween := status.Lineage.BranchID != trusted.Lineage.BranchID || trusted.Progress.Epoch < record.Recovery.Epoch
	return hasRecoveryBetween && describeReplica(0, status).HasWritesMissingFrom(describeReplica(0, trusted))
}

// validateNotForked returns errForked, errForkUnproven or the error of a request, unless host is known to have no forked copy.
func (s *Store) validateNotForked(ctx context.Context, disk ids.VMID, record diskrecord.Record, host ids.HostID) error {
	if !record.WasRecovered() {
		return nil
	} else if slices.Contains(record.ForkedHosts, host) {
		return errForked
	}
	status, err := callHost(ctx, s, sealMethod, host, sealRequest{Disk: disk})
	if errors.Is(err, replicastore.ErrNotFound) || err == nil && !isWritten(status) {
		return nil
	} else if err != nil {
		return err
	}
	result, recovery := s.surveyReplicas(ctx, disk, record, diskrecord.Version{}), record.Recovery
	isBeforeNextWriter := !recovery.End.IsZero() && record.Epoch <= recovery.Epoch
	switch {
	case len(result.trusted) > 0 && isForkedCopy(record, result.statuses[result.trusted[0]], status):
		return errForked
	case len(result.trusted) > 0:
		return nil
	case isBeforeNextWriter && recovery.End.IsBefore(describeReplica(host, status).GetLastWrite()):
		return errForked
	}
	return errForkUnproven
}

// validateOverwrite is validateNotForked before a resync. A disk without a trusted replica may need that resync for a merge.
func (s *Store) validateOverwrite(ctx context.Context, disk ids.VMID, record diskrecord.Record, host ids.HostID) error {
	if err := s.validateNotForked(ctx, disk, record, host); !errors.Is(err, errForkUnproven) {
		return err
	}
	return nil
}

// recordFork reports whether the local replica, which record does not name, is forked. It then tells the disk's group.
func (w *replicaWorker) recordFork(ctx context.Context, record diskrecord.Record) bool {
	s := w.store
	if !errors.Is(s.validateNotForked(ctx, w.disk, record, s.host), errForked) {
		return false
	}
	if !slices.Contains(record.ForkedHosts, s.host) {
		s.config.Logger.Warn("a disk replica has writes that a recovery has not kept; it stays until an operator deletes it", "disk", w.disk)
		_, _ = s.proposeCommand(ctx, w.disk, diskrecord.SetForked(record.GetVersion(), s.host, true)) // The next step repeats it.
	}
	return true
}

// DeleteFork implements recovery.Disks. It returns ErrNoFork unless the copy is forked, and the disk has a trusted replica.
func (s *Store) DeleteFork(ctx context.Context, disk ids.VMID, host ids.HostID) error {
	return repeatOnMismatch(func() error {
		_, err := deleteForkMethod.Call(ctx, s.config.Transport, host, disk)
		return err
	})
}

func (s *Store) handleDeleteFork(ctx context.Context, _ ids.HostID, disk ids.VMID) (struct{}, error) {
	record, err := s.readRecord(ctx, disk)
	switch {
	case err != nil:
		return struct{}{}, err
	case !slices.Contains(record.ForkedHosts, s.host):
		return struct{}{}, fmt.Errorf("%w: the host has no forked copy of the disk", ErrNoFork)
	case record.Lost || len(s.surveyReplicas(ctx, disk, record, diskrecord.Version{}).trusted) == 0:
		return struct{}{}, fmt.Errorf("%w: the disk has no current replica, so it may be the last one", ErrNoFork)
	}
	replica, err := s.engine.GetReplica(disk)
	if err == nil {
		err = s.deleteFiles(ctx, replica, func(replicastore.Status) (removal.Evidence, error) {
			return removal.DiscardedFork{Disk: disk, ForkedHosts: record.ForkedHosts}, nil
		})
	}
	if err == nil || errors.Is(err, replicastore.ErrNotFound) {
		_, err = s.proposeCommand(ctx, disk, diskrecord.SetForked(record.GetVersion(), s.host, false))
	}
	return struct{}{}, err
}
