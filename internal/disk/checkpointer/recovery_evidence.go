package checkpointer

import (
	"context"
	"errors"
	"time"

	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/vmhead"
)

// This file keeps an upload or a collection from misleading a later recovery or restore.

// These bound the delay of an upload and of a sweep by a VM group that has no majority.
const (
	uploadBlockCheckTimeout = 500 * time.Millisecond
	sweepBlockCheckTimeout  = 3 * time.Second
)

var errHeadUnusable = errors.New("the head has no spec")

// checkRecoveryBlock returns diskrecord.ErrCheckpointsBlocked if the VM's record has a block, which reaches record only after
// the hosts of the disk have returned. Without an answer it permits an upload, but no deletion. It requires the uploader's lock.
func (d *Disk) checkRecoveryBlock(ctx context.Context, record diskrecord.Record, timeout time.Duration) error {
	node := d.client.node
	ctx, cancel := context.WithTimeout(ctx, node.AddCommonDelay(timeout))
	defer cancel()
	vm, err := vmrecord.Type.Read(ctx, node.Groups, d.id)
	isAbsent := errors.Is(err, multiraft.ErrGroupNotFound) || errors.Is(err, multiraft.ErrGroupUnknown)
	isBlocked := err == nil && vm.RecoveryBlock != nil && record.IsBlockedByReport(vm.Epoch)
	if d.uploader.mayCollect = !isBlocked && (err == nil || isAbsent); isBlocked {
		return diskrecord.ErrCheckpointsBlocked
	}
	return nil
}

// announceSuccessor stores the version of the uploaded manifest in the head, if a pin keeps its predecessor. After the loss of
// that manifest, nothing else would show that the predecessor is not the latest. An urgent copy does not wait for it.
func (a *upload) announceSuccessor(ctx context.Context) error {
	d := a.disk
	if record := d.replica.GetRecord(); !record.Checkpoints.IsLatestPinned() || d.client.getRank(record).IsUrgent() {
		return nil
	}
	_, err := vmhead.Update(ctx, d.client.GetObjectStore(), d.id, func(head *vmhead.Head) error {
		if !head.HasDocument() {
			return errHeadUnusable
		}
		head.StoredVersion = max(head.StoredVersion, a.record.Checkpoints.GetNextVersion())
		return nil
	})
	// The leader of the VM reports a head that cannot be read or changed, which is no reason to stop the checkpoints.
	if errors.Is(err, errHeadUnusable) || errors.Is(err, objectstore.ErrConflict) {
		return nil
	}
	return err
}
