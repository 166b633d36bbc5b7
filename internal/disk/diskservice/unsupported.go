package diskservice

import (
	"context"
	"fmt"

	"evac/internal/base/ids"
	"evac/internal/disk/diskcopy"
	"evac/internal/format/wire"
)

// ErrUnsupported is the result of the operations that the log protocol lacks. journal/disks/before-the-gate.md lists them.
var ErrUnsupported = wire.NewError("disk.unsupported", "not implemented by the experimental disk log protocol")

var errNoRecovery = fmt.Errorf("the forced recovery of a disk is %w", ErrUnsupported)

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
