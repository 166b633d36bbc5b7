package diskservice

import (
	"context"
	"fmt"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/blockstore"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/diskcopy"
	"evac/internal/format/wire"
)

// ErrUnsupported is the result of the operations that the log protocol lacks. journal/disks/before-the-gate.md lists them.
var ErrUnsupported = wire.NewError("disk.unsupported", "not implemented by the experimental disk log protocol")

var (
	errNoCheckpoints = fmt.Errorf("checkpoints, snapshots, images and clones are %w", ErrUnsupported)
	errNoRecovery    = fmt.Errorf("the forced recovery of a disk is %w", ErrUnsupported)
)

// noCheckpoints implements Checkpoints for disks of which none has a checkpoint, even beside an object store.
type noCheckpoints struct{}

func (noCheckpoints) HasObjectStore() bool                                      { return false }
func (noCheckpoints) GetCheckpointUsage() (usage blockstore.CheckpointUsage)    { return usage }
func (noCheckpoints) HasLostObjects(context.Context, ids.VMID) bool             { return false }
func (noCheckpoints) IsObjectOfBlockLost(context.Context, ids.VMID, int64) bool { return false }
func (noCheckpoints) IsBlank(context.Context, ids.VMID, diskrecord.Record) bool { return false }
func (noCheckpoints) UnpinCheckpoint(context.Context, ids.VMID, string) error {
	return errNoCheckpoints
}
func (noCheckpoints) ValidateHistory(context.Context, ids.VMID) error { return errNoCheckpoints }
func (noCheckpoints) ValidateRecoveryFinished(context.Context, ids.VMID) error {
	return errNoCheckpoints
}

func (noCheckpoints) CloneDisk(context.Context, ids.VMID, int64, checkpoint.Manifest, []ids.HostID, ...ids.HostID) error {
	return errNoCheckpoints
}

func (noCheckpoints) UploadCheckpoint(context.Context, ids.VMID) (diskrecord.Checkpoint, error) {
	return diskrecord.Checkpoint{}, errNoCheckpoints
}

func (noCheckpoints) PinCheckpoint(context.Context, ids.VMID, string) (diskrecord.Checkpoint, error) {
	return diskrecord.Checkpoint{}, errNoCheckpoints
}

func (noCheckpoints) PinLatestCheckpoint(context.Context, ids.VMID, string) (diskrecord.Checkpoint, error) {
	return diskrecord.Checkpoint{}, errNoCheckpoints
}

// noRecovery implements Recovery by refusing every change.
type noRecovery struct{}

func (noRecovery) ValidateRecoverySupported() error { return errNoRecovery }

// SurveyCopies reports that no agent can tell what it has, so that no plan takes the disk for lost.
func (noRecovery) SurveyCopies(_ context.Context, _ ids.VMID, agents []ids.HostID) diskcopy.Survey {
	return diskcopy.Survey{SilentHosts: agents}
}

func (noRecovery) RebuildGroup(context.Context, ids.VMID, []ids.HostID, []ids.HostID, diskcopy.Selection) error {
	return errNoRecovery
}

func (noRecovery) CommitSelection(context.Context, ids.VMID, diskcopy.Selection) error {
	return errNoRecovery
}
func (noRecovery) RestoreReplica(context.Context, ids.VMID, diskcopy.Selection) error {
	return errNoRecovery
}
func (noRecovery) ResumeDisk(context.Context, ids.VMID, bool) error       { return errNoRecovery }
func (noRecovery) DeleteFork(context.Context, ids.VMID, ids.HostID) error { return errNoRecovery }
