package diskrecord

import (
	"evac/internal/base/ids"
	"evac/internal/format/wire"
)

// ErrCheckpointsBlocked rejects an upload while Record.AreCheckpointsBlocked.
var ErrCheckpointsBlocked = wire.NewError("disk.checkpoints_blocked", "the recovery of the disk's VM is blocked")

// ReportRecoveryBlock says whether the recovery of the disk's VM is blocked at vmEpoch. The order of reports has no effect.
func ReportRecoveryBlock(vmEpoch ids.Epoch, isBlocked bool) Command {
	if isBlocked {
		return Command{Operation: operationBlockCheckpoints, Epoch: vmEpoch}
	}
	return Command{Operation: operationUnblockCheckpoints, Epoch: vmEpoch}
}

// AreCheckpointsBlocked reports that no object of the disk may be stored or deleted, because a recovery has yet to choose
// between the replicas and the bucket. A blocked VM gets no epoch, so an attachment under a later one ends the block too.
func (r Record) AreCheckpointsBlocked() bool {
	return r.Checkpoints.BlockEpoch > r.Checkpoints.UnblockEpoch && r.Checkpoints.BlockEpoch >= r.Epoch
}

// IsBlockedByReport is AreCheckpointsBlocked after the report of a block at vmEpoch.
func (r Record) IsBlockedByReport(vmEpoch ids.Epoch) bool {
	r.Checkpoints.BlockEpoch = max(r.Checkpoints.BlockEpoch, vmEpoch)
	return r.AreCheckpointsBlocked()
}

// NeedsRecoveryBlockReport reports whether the record disagrees with isBlocked, and has not had that ReportRecoveryBlock yet. A
// report may leave the disagreement, as between the commits of a recovery to the disk's group and to the VM's.
func (r Record) NeedsRecoveryBlockReport(vmEpoch ids.Epoch, isBlocked bool) bool {
	reportedEpoch := r.Checkpoints.UnblockEpoch
	if isBlocked {
		reportedEpoch = r.Checkpoints.BlockEpoch
	}
	return r.AreCheckpointsBlocked() != isBlocked && reportedEpoch < vmEpoch
}
