package replicaserver

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpointer"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
)

// This file lets the latest checkpoint stand in for the holes of a copy; see invariant 7 of package diskprotocol.

// confirmationLifetime is how long the store's confirmation of a checkpoint counts. It is renewed after half of that.
const confirmationLifetime = 30 * time.Second

// backing is the state of one copy's reliance on the checkpoint.
type backing struct {
	confirmation, verification checkpointer.Task
	// verifiedVersion is the latest checkpoint whose objects other hosts have all read, or zero.
	verifiedVersion atomic.Uint64
}

// describeBacking takes the status of the local copy.
func (t *tracker) describeBacking(status replicastore.CopyStatus) diskprotocol.Backing {
	holes, record := status.Coverage.Holes, t.getRecord()
	if len(holes) == 0 {
		return diskprotocol.Backing{}
	}
	isIntact := t.verification.isVerified(status) && status.DamagedExtentCount == 0
	return diskprotocol.Backing{
		Stamp:          holes.GetBounds().Through,
		IsConfirmed:    isIntact && time.Since(t.checkpoints.GetConfirmationTime()) < confirmationLifetime,
		HasStoreFailed: !t.checkpoints.HasObjectStore() || t.checkpoints.HasReadFailed(),
		FetchTime:      t.estimateFetchTime(status, record),
		IsVerifying:    t.mustVerifyObjects(status, record) && t.backing.verifiedVersion.Load() == 0,
	}
}

// estimateFetchTime assumes that the data of the checkpoint is spread evenly over the disk.
func (t *tracker) estimateFetchTime(status replicastore.CopyStatus, record diskrecord.Record) time.Duration {
	blockCount := status.SizeBytes / replicastore.BlockSize
	share := float64(status.Coverage.Holes.CountBlocks(blockCount)) / float64(blockCount)
	return t.config.Node.EstimateLinkTime(int64(share * float64(record.Checkpoints.Latest.StoredBytes)))
}

// mustVerifyObjects reports whether the local copy is the first one on a staying host, and needs long for the checkpoint, while a
// replica has a deadline and none without one is full.
func (t *tracker) mustVerifyObjects(status replicastore.CopyStatus, record diskrecord.Record) bool {
	hosts, now := t.config.Node.Hosts, time.Now()
	staying := slices.DeleteFunc(record.ListHosts(), func(host ids.HostID) bool {
		return !hosts.GetState(host).IsStable() || hosts.GetState(host).IsSuspect()
	})
	hasLastingCopy := slices.ContainsFunc(record.ListFullHosts(), func(host ids.HostID) bool {
		return hosts.GetState(host).GetRemainingLifetime(now) >= hoststate.DrainLifetime
	})
	hasRevokedCopy := slices.ContainsFunc(record.ListHosts(), func(host ids.HostID) bool { return hosts.GetState(host).Deadline.After(now) })
	isEndangered := hasRevokedCopy && !hasLastingCopy && !record.Checkpoints.GetUsableStamp().IsZero()
	index := slices.Index(staying, t.host)
	isResponsible := index == 0 || index == 1 && record.Checkpoints.NeedsRewrite // The blocks of a lost object need two copies.
	return isEndangered && isResponsible && t.estimateFetchTime(status, record) > diskprotocol.MaxAwaitedFetchTime
}

// startBackingTasks confirms the checkpoint of a copy that has holes, and has its objects read if that is due.
func (t *tracker) startBackingTasks(ctx context.Context) {
	local, status, record, isListed := t.getListedCopy()
	if !isListed || len(status.Coverage.Holes) == 0 || record.Checkpoints.GetUsableStamp().IsZero() || !t.checkpoints.HasObjectStore() {
		t.backing.verifiedVersion.Store(0)
		return
	}
	if time.Since(t.checkpoints.GetConfirmationTime()) >= confirmationLifetime/2 && t.checkpointClient.MayUseObjectStore(record) {
		t.scheduler.StartTask(ctx, &t.backing.confirmation, nil, t.checkpoints.ConfirmCheckpoint)
	}
	if !record.Checkpoints.GetUsableStamp().IsBefore(status.Coverage.Holes.GetBounds().Through) {
		t.verifyWake.Notify()
	}
	if version := record.Checkpoints.Latest.Version; t.backing.verifiedVersion.Load() < version && t.mustVerifyObjects(status, record) {
		t.scheduler.StartTask(ctx, &t.backing.verification, nil, func(ctx context.Context) error {
			err := t.filler.VerifyObjects(ctx, local)
			if err == nil {
				t.backing.verifiedVersion.Store(version)
				t.fillWake.Notify()
			}
			return err
		})
	}
}
