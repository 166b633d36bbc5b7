package replicaserver

import (
	"context"
	"errors"
	"slices"
	"time"

	"evac/internal/base/ids"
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
	status, err := local.GetStatus()
	return &diskprotocol.CopySurvey{
		Lineage: status.Lineage, Coverage: status.Coverage, Pending: status.Pending, LastValue: status.LastValue,
		MayLackEntries: status.MayLackEntries, FenceEpoch: local.GetLatestEpoch(),
	}, err
}

// salvageCopy yields an older copy with truthful holes, which no takeover trusts.
func (r *replicaSet) salvageCopy(ctx context.Context, disk ids.VMID, sizeBytes int64) error {
	status, err := r.engine.SalvageReplica(ctx, disk, sizeBytes, false)
	if err == nil {
		r.config.Node.Logger.Warn("salvaged a disk replica, which may lack acknowledged writes", "disk", disk, "progress", status.Progress)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.startTrackerLocked(disk).recordWake.Notify()
	}
	return err
}
