package replicaserver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/removal"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
)

func (r *replicaSet) handleSurvey(ctx context.Context, _ ids.HostID, request diskprotocol.SurveyRequest) (diskprotocol.HostSurvey, error) {
	disk := request.Disk
	needsSalvage := func() bool { return slices.Contains(r.engine.ListUnservedDisks(), disk) }
	if request.SalvageBytes > 0 && needsSalvage() {
		if err := r.salvageCopy(ctx, disk, request.SalvageBytes); err != nil && !errors.Is(err, replicastore.ErrNotFound) {
			return diskprotocol.HostSurvey{}, err
		}
	}
	survey := diskprotocol.HostSurvey{NeedsSalvage: needsSalvage(), HasObjectStore: r.checkpointClient.HasObjectStore(), HighWaterMark: r.marks.getMark(disk)}
	survey.Record, _, _ = diskrecord.Type.GetLocal(r.config.Node.Groups, disk)
	if t := r.getTracker(disk); t != nil && t.getRecord().IsLaterThan(survey.Record) {
		survey.Record = t.getRecord()
	}
	replica, err := r.engine.GetReplica(disk)
	if errors.Is(err, replicastore.ErrNotFound) || err != nil && survey.NeedsSalvage {
		return survey, nil
	} else if err != nil {
		return survey, err
	}
	if survey.SizeBytes = replica.GetSizeBytes(); replica.NeedsConversion() {
		state, err := replica.GetUnconvertedState()
		status, statusErr := replica.GetStatus()
		survey.Unconverted, survey.NeedsCheckpoint = &state, status.AbsentExtentCount > 0
		return survey, errors.Join(err, statusErr)
	}
	survey.Copy, err = r.surveyCopy(ctx, request)
	return survey, err
}

func (r *replicaSet) surveyCopy(ctx context.Context, request diskprotocol.SurveyRequest) (*diskprotocol.CopySurvey, error) {
	t, local, err := r.findCopy(request.Disk, diskrecord.Version{})
	if err == nil && request.SealID != 0 {
		t.seal.Store(&recoverySeal{id: request.SealID, branchID: local.GetBranchID(), expiryTime: time.Now().Add(recoverySealTimeout)})
		err = local.SealWriter(ctx)
	}
	if err != nil {
		return nil, err
	}
	t.releaseSeal(request.ReleasedSealID)
	mark := r.marks.getLatestEntryMark(request.Disk) // The copy may have been restored to an earlier branch.
	status, err := local.GetStatus()
	return &diskprotocol.CopySurvey{
		Lineage: status.Lineage, Coverage: status.Coverage, Pending: status.Pending, LastValue: status.LastValue, Incarnation: status.Incarnation,
		MayLackEntries: status.MayLackEntries, IsRolledBack: status.IsRolledBack, LastMember: status.LastMember, FenceEpoch: local.GetLatestEpoch(), Mark: mark,
	}, err
}

// salvageCopy yields an older copy with truthful holes, which no takeover trusts.
func (r *replicaSet) salvageCopy(ctx context.Context, disk ids.VMID, sizeBytes int64) error {
	if written, err := r.deleteEmptyCopy(ctx, disk); written != nil {
		r.config.Node.Logger.Warn("merging the salvaged files of a disk replica into its later copy", "disk", disk)
		return written.MergeOrphans(ctx, sizeBytes)
	} else if err != nil {
		return err
	}
	status, err := r.engine.SalvageReplica(ctx, disk, sizeBytes, false)
	if err == nil {
		r.config.Node.Logger.Warn("salvaged a disk replica, which may lack acknowledged writes", "disk", disk, "progress", status.Progress)
		r.config.Salvaged.Notify()
		r.mu.Lock()
		defer r.mu.Unlock()
		r.startTrackerLocked(disk).recordWake.Notify()
	}
	return err
}

// deleteEmptyCopy deletes the copy that a leader has created beside an orphan, or returns it if it has received a write.
func (r *replicaSet) deleteEmptyCopy(ctx context.Context, disk ids.VMID) (written *replicastore.Copy, err error) {
	t, local, err := r.findCopy(disk, diskrecord.Version{})
	if errors.Is(err, replicastore.ErrNotFound) || errors.Is(err, replicastore.ErrNotConverted) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if err := t.beginDeletion(func() error { return nil }); err != nil {
		return nil, err
	}
	status, err := local.Seal(ctx, diskrecord.Writer{}) // It waits for the entries in flight.
	var permit removal.Permit
	if hasWrites := !status.LastValue.IsZero() || len(status.Pending) > 0; err == nil && hasWrites {
		written, err = local, fmt.Errorf("the copy of disk %s has writes: %w", disk, diskprotocol.ErrDiskExists)
	} else if err == nil {
		permit, err = r.config.Removals.Authorize(removal.NewDiskSubject(disk, r.host), removal.NeverWritten{Disk: disk})
	}
	return written, t.finishDeletion(ctx, local, permit, err)
}
