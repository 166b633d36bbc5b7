package replicaserver

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/base/removal"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/repair"
	"evac/internal/disk/replicastore"
)

// After a forced recovery, a listed copy enters the record's branch before it serves a request. A copy with writes from outside
// that history is forked. They may have been acknowledged, so nothing changes it, and only an operator deletes it.

// findCopyInBranch is findCopy for a sender whose record has the branch branchID.
func (r *replicaSet) findCopyInBranch(ctx context.Context, disk ids.VMID, version diskrecord.Version, branchID uint64) (*tracker, *replicastore.Copy, error) {
	t, local, err := r.findCopy(disk, version)
	if err != nil || local.GetBranchID() == branchID {
		return t, local, err
	}
	record, err := t.readRecord(ctx)
	switch {
	case err != nil:
		err = fmt.Errorf("%w; the record is unreadable: %s", local.ValidateBranch(branchID), err.Error())
	case record.GetBranchID() != branchID && version.Epoch < record.Recovery.Epoch:
		err = fmt.Errorf("disk %s was recovered at epoch %d, request has epoch %d: %w", disk, record.Recovery.Epoch, version.Epoch, diskrecord.ErrStaleEpoch)
	case record.GetBranchID() == branchID && record.HasReplica(r.host) && record.GetPartialMerge(r.host) == nil:
		err = t.enterBranch(ctx, local, record, nil)
	default:
		err = local.ValidateBranch(branchID)
	}
	return t, local, err
}

// readRecord performs a linearizable read. Its result replaces a record of another branch even if that has a later
// version, because independent recoveries allocate the same epochs.
func (t *tracker) readRecord(ctx context.Context) (diskrecord.Record, error) {
	known := t.getRecord()
	record, err := t.config.Node.ReadRecord(ctx, t.disk)
	if err != nil {
		return record, err
	}
	t.stateMu.Lock()
	if t.record.GetVersion() == known.GetVersion() && t.record.GetBranchID() != record.GetBranchID() && !record.IsLaterThan(t.record) {
		t.record, t.namedVersion = diskrecord.Record{}, diskrecord.Version{}
	}
	t.stateMu.Unlock()
	t.observeRecord(record)
	return record, nil
}

// enterBranch takes the result of a linearizable read that lists the copy.
func (t *tracker) enterBranch(ctx context.Context, local *replicastore.Copy, record diskrecord.Record, merge *diskrecord.PartialMerge) error {
	if err := t.branchLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.branchLock.Release(1)
	if err := local.ValidateBranch(record.GetBranchID()); err == nil || record.Log.History.IsUndecided || t.getRecord().GetBranchID() != record.GetBranchID() {
		return err
	}
	// Only a copy in the branch becomes a member of its log, or gets a mark of it.
	isReentry := record.Log.HasMember(t.host) || t.marks.hasMarkInBranch(t.disk, record.GetBranchID())
	if err := local.EnterBranch(ctx, record, merge, isReentry); err != nil {
		return err
	}
	t.marks.resetOtherBranches(t.disk, record.GetBranchID())
	t.recordWake.Notify()
	return local.ApplyRecord(ctx, record)
}

// followBranch takes the result of a linearizable read. It returns nil if the copy is in the record's branch, or is unlisted
// and has no write from outside that history. Otherwise the copy is quarantined.
func (t *tracker) followBranch(ctx context.Context, local *replicastore.Copy, record diskrecord.Record) error {
	var err error
	switch merge := record.GetPartialMerge(t.host); {
	case local.GetBranchID() == record.GetBranchID():
	case !record.HasReplica(t.host), record.Log.History.IsUndecided:
		err = validateNotForked(local, record)
	case merge != nil && merge.BranchID == local.GetBranchID():
		if err = t.mergeDonors(ctx, local, record, merge.DonorHosts); err == nil {
			err = t.enterBranch(ctx, local, record, merge)
		}
	default:
		err = t.enterBranch(ctx, local, record, nil)
	}
	isForked := errors.Is(err, replicastore.ErrForked)
	if isForked || record.Log.History.IsUndecided {
		t.quarantineCopy()
	}
	if (isForked || err == nil) && isForked != slices.Contains(record.ForkedHosts, t.host) {
		if isForked {
			t.config.Node.Logger.Warn("a disk replica has writes that a recovery has not kept; it stays until an operator deletes it", "disk", t.disk)
		}
		_, _ = t.config.Node.ProposeCommand(ctx, t.disk, diskrecord.SetForked(record.GetVersion(), t.host, isForked)) // The next step repeats it.
	}
	return err
}

// validateNotForked returns replicastore.ErrForked, or ErrOtherBranch while the record cannot tell. record does not list local.
func validateNotForked(local *replicastore.Copy, record diskrecord.Record) error {
	if record.Log.History.IsUndecided {
		return local.ValidateBranch(record.GetBranchID())
	}
	status, err := local.GetStatus()
	if common, isForked := status.CompareHistory(record, false); err == nil && isForked {
		return fmt.Errorf("the copy of disk %s shares the history only up to %s: %w", local.GetDisk(), common, replicastore.ErrForked)
	}
	return err
}

// validateAddition returns an error if the copy must not be added to the given version of its record.
func (t *tracker) validateAddition(ctx context.Context, local *replicastore.Copy, version diskrecord.Version) error {
	if version.Epoch < replicastore.RecoveryEpochGap && local.GetBranchID() == 0 {
		return nil // Neither has had a recovery.
	}
	record, err := t.readRecord(ctx)
	if err != nil || record.HasReplica(t.host) {
		return err
	}
	// A donor must stay in its branch until the merge has ended, after which its receiver answers in the new one.
	if merge := record.Log.History.PartialMerge; merge != nil && record.GetPartialMerge(merge.Host) != nil && slices.Contains(merge.DonorHosts, t.host) {
		request := diskprotocol.StatusRequest{Disk: t.disk, Version: record.GetVersion(), BranchID: record.GetBranchID()}
		if _, err := diskpeers.CallHost(ctx, t.config.Node, diskprotocol.StatusMethod, merge.Host, request); err != nil {
			return fmt.Errorf("the copy supplies the recovery of disk %s: %w", t.disk, err)
		}
	}
	return validateNotForked(local, record)
}

// mergeDonors returns nil once every one of donorHosts has answered, and neither they nor the checkpoint can reduce the holes.
func (t *tracker) mergeDonors(ctx context.Context, local *replicastore.Copy, record diskrecord.Record, donorHosts []ids.HostID) error {
	if err := local.Commit(ctx, record.Recovery.End); err != nil {
		return err
	}
	record.Replicas = []diskrecord.Replica{{Host: t.host}}
	for _, host := range donorHosts {
		record.Replicas = append(record.Replicas, diskrecord.Replica{Host: host})
	}
	filler := t.receiver.NewFiller(t.disk, func() diskrecord.Record { return record }, t.checkpoints)
	defer filler.Close()
	for {
		switch outcome, err := filler.RunPass(ctx, local); {
		case err != nil, outcome == repair.Complete, outcome == repair.Exhausted:
			return err
		case outcome != repair.Progressed:
			return fmt.Errorf("the merge of disk %s waits for some of the hosts %v: %w", t.disk, donorHosts, replicastore.ErrIncomplete)
		}
	}
}

func (r *replicaSet) handleDeleteFork(ctx context.Context, _ ids.HostID, disk ids.VMID) (struct{}, error) {
	record, err := r.config.Node.ReadRecord(ctx, disk)
	if err != nil {
		return struct{}{}, err
	} else if !slices.Contains(record.ForkedHosts, r.host) || record.HasReplica(r.host) {
		return struct{}{}, fmt.Errorf("%w: the host has no forked copy of the disk", diskprotocol.ErrNoFork)
	} else if evidence, _ := r.confirmRedundancy(ctx, disk, record, coverage.MaxStamp, 1); len(evidence.VerifiedHosts) == 0 && !isWholeInCheckpoint(record) || record.Lost {
		return struct{}{}, fmt.Errorf("%w: the disk has no current replica, so it may be the last one", diskprotocol.ErrNoFork)
	}
	if err = r.deleteFork(ctx, removal.DiscardedFork{Disk: disk, ForkedHosts: record.ForkedHosts}); err == nil || errors.Is(err, replicastore.ErrNotFound) {
		_, err = r.config.Node.ProposeCommand(ctx, disk, diskrecord.SetForked(record.GetVersion(), r.host, false))
	}
	return struct{}{}, err
}

// isWholeInCheckpoint reports whether a recovery has continued the disk from a checkpoint, and nothing has been written since.
// The hosts with forks may then be the only ones that have space for its first replica.
func isWholeInCheckpoint(record diskrecord.Record) bool {
	stamp := record.Checkpoints.GetUsableStamp()
	return !record.Log.IsOpen() && !stamp.IsZero() && stamp == record.Log.Start && stamp == record.Recovery.End
}

func (r *replicaSet) deleteFork(ctx context.Context, evidence removal.DiscardedFork) error {
	t, local, err := r.findCopy(evidence.Disk, diskrecord.Version{})
	if err == nil {
		return t.deleteCopy(ctx, local, evidence, func() error { return nil })
	} else if !errors.Is(err, replicastore.ErrNotConverted) {
		return err
	}
	replica, err := r.engine.GetReplica(evidence.Disk)
	if err == nil {
		err = replica.Delete(ctx, func(replicastore.Status) (removal.Permit, error) {
			return r.config.Removals.Authorize(removal.NewDiskSubject(evidence.Disk, r.host), evidence)
		})
	}
	if err == nil {
		r.marks.resetMark(evidence.Disk)
	}
	return err
}
