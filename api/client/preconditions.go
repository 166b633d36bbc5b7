package client

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	evacv1 "evac/api/evac/v1"
)

// A call that loses against concurrent changes is repeated up to maxConflictCount times, each after a
// random delay below conflictBackoff times the number of conflicts.
const (
	maxConflictCount = 64
	conflictBackoff  = 5 * time.Millisecond
)

// preconditions points to the fields of a request. Those that it lacks are nil.
type preconditions struct {
	name            string
	vmID, hostID    *string
	revision, epoch *uint64
	// isSettings is true if revision is that of the cluster's settings.
	isSettings bool
}

func getPreconditions(request any) preconditions {
	switch r := request.(type) {
	case *evacv1.UpdateVMRequest:
		return preconditions{name: r.Spec.GetName(), vmID: &r.VmId, revision: &r.Revision}
	case *evacv1.ReplaceVMRequest:
		return preconditions{name: r.Spec.GetName(), vmID: &r.VmId, revision: &r.Revision}
	case *evacv1.DeleteVMRequest:
		return preconditions{name: r.Name, vmID: &r.VmId, revision: &r.Revision}
	case *evacv1.StartVMRequest:
		return preconditions{name: r.Name, vmID: &r.VmId, revision: &r.Revision}
	case *evacv1.RestartVMRequest:
		return preconditions{name: r.Name, vmID: &r.VmId, revision: &r.Revision}
	case *evacv1.DrainVMRequest:
		return preconditions{name: r.Name, vmID: &r.VmId, revision: &r.Revision}
	case *evacv1.BeginRolloutRequest:
		return preconditions{name: r.Spec.GetName(), vmID: &r.VmId, revision: &r.Revision}
	case *evacv1.UndoRolloutRequest:
		return preconditions{name: r.Name, vmID: &r.VmId, revision: &r.Revision}
	case *evacv1.SetPendingUpdateRequest:
		return preconditions{name: r.Name, vmID: &r.VmId}
	case *evacv1.StopVMRequest:
		return preconditions{name: r.Name, vmID: &r.VmId, revision: &r.Revision}
	case *evacv1.ImportDiskRequest:
		return preconditions{name: r.Name, vmID: &r.VmId, revision: &r.Revision}
	case *evacv1.RestoreSnapshotRequest:
		return preconditions{name: r.Name, vmID: &r.VmId, revision: &r.Revision}
	case *evacv1.CreateSnapshotRequest:
		return preconditions{name: r.Name, vmID: &r.VmId}
	case *evacv1.DeleteSnapshotRequest:
		return preconditions{name: r.Name, vmID: &r.VmId}
	case *evacv1.MigrateVMRequest:
		return preconditions{name: r.Name, vmID: &r.VmId, epoch: &r.Epoch}
	case *evacv1.CancelMigrationRequest:
		return preconditions{name: r.Name, vmID: &r.VmId, epoch: &r.Epoch}
	case *evacv1.ExportDiskRequest:
		return preconditions{name: r.Name, vmID: &r.VmId}
	case *evacv1.WriteConsoleRequest:
		return preconditions{name: r.Name, vmID: &r.VmId}
	case *evacv1.DeleteForkedCopyRequest:
		return preconditions{name: r.Name, vmID: &r.VmId}
	case *evacv1.RecoverGroupsRequest:
		return preconditions{name: r.Vm, vmID: &r.VmId}
	case *evacv1.RevokeHostRequest:
		return preconditions{name: r.Name, hostID: &r.HostId, revision: &r.Revision}
	case *evacv1.DrainHostRequest:
		return preconditions{name: r.Name, hostID: &r.HostId, revision: &r.Revision}
	case *evacv1.CordonHostRequest:
		return preconditions{name: r.Name, hostID: &r.HostId, revision: &r.Revision}
	case *evacv1.UpdateSettingsRequest:
		return preconditions{isSettings: true, revision: &r.Revision}
	}
	return preconditions{}
}

func isMissing[Value comparable](field *Value) bool {
	var zero Value
	return field != nil && *field == zero
}

func setIfMissing[Value comparable](field *Value, value Value) {
	if isMissing(field) {
		*field = value
	}
}

// fillPreconditions sets the fields that the caller has left empty.
func (c *Client) fillPreconditions(ctx context.Context, fields preconditions, getVM func(context.Context, string) (*evacv1.VM, error)) error {
	switch {
	case fields.isSettings && isMissing(fields.revision):
		response, err := c.GetSettings(ctx, &evacv1.GetSettingsRequest{})
		*fields.revision = response.GetSettings().GetRevision()
		return err
	case fields.name == "":
	case fields.hostID != nil && (isMissing(fields.hostID) || isMissing(fields.revision)):
		response, err := c.GetHost(ctx, &evacv1.GetHostRequest{Name: fields.name})
		setIfMissing(fields.hostID, response.GetHost().GetId())
		setIfMissing(fields.revision, response.GetHost().GetRevision())
		return err
	case isMissing(fields.vmID) || isMissing(fields.revision) || isMissing(fields.epoch):
		vm, err := getVM(ctx, fields.name)
		setIfMissing(fields.vmID, vm.GetId())
		setIfMissing(fields.revision, vm.GetRevision())
		setIfMissing(fields.epoch, vm.GetEpoch())
		return err
	}
	return nil
}

// FindVM returns the catalog's copy of a VM. Unlike GetVM it can lag, and works while the VM's
// groups do not answer.
func (c *Client) FindVM(ctx context.Context, name string) (*evacv1.VM, error) {
	response, err := c.ListVMs(ctx, &evacv1.ListVMsRequest{Name: name})
	if err != nil {
		return nil, err
	}
	for _, vm := range response.Vms {
		if vm.Spec.GetName() == name {
			return vm, nil
		}
	}
	return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("VM %.80q: no such VM", name))
}

func (c *Client) readVM(ctx context.Context, name string) (*evacv1.VM, error) {
	response, err := c.EvacServiceClient.GetVM(ctx, &evacv1.GetVMRequest{Name: name})
	return response.GetVm(), err
}

// sendChange sends a copy of request with all preconditions. If a revision or epoch that the caller
// did not supply is outdated, it reads the current one and tries again, always with the first VM or host ID.
func sendChange[Request proto.Message, Response any](ctx context.Context, c *Client, request Request, call func(context.Context, Request) (*Response, error)) (*Response, error) {
	request = proto.CloneOf(request)
	given, getVM := getPreconditions(request), c.FindVM
	for conflictCount := 0; ; conflictCount++ {
		attempt := proto.CloneOf(request)
		fields := getPreconditions(attempt)
		if err := c.fillPreconditions(ctx, fields, getVM); err != nil {
			return nil, err
		}
		response, err := call(ctx, attempt)
		if !isMissing(given.revision) && !isMissing(given.epoch) || !waitAfterConflict(ctx, err, conflictCount) {
			return response, err
		}
		if id := cmp.Or(fields.vmID, fields.hostID); id != nil {
			*cmp.Or(given.vmID, given.hostID) = *id
		}
		getVM = c.readVM
	}
}

// waitAfterConflict reports whether err is a conflict that deserves another attempt.
func waitAfterConflict(ctx context.Context, err error, earlierConflictCount int) bool {
	if GetRefusal(err) != RefusalOutdated || earlierConflictCount >= maxConflictCount {
		return false
	}
	select {
	case <-time.After(rand.N(1 + conflictBackoff*time.Duration(earlierConflictCount))):
		return true
	case <-ctx.Done():
		return false
	}
}
