package cli

import (
	"context"
	"errors"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"evac/api/client"
	evacv1 "evac/api/evac/v1"
)

// refusedRestoreService has a running VM with one snapshot, whose restore always fails.
type refusedRestoreService struct {
	backupService
	// refusal is that of the first call.
	refusal client.Refusal
}

func makeRestoredVM(state evacv1.VMState) *evacv1.VM {
	return &evacv1.VM{Id: "2", Revision: 7, State: state, Spec: &evacv1.VMSpec{Name: "db"}}
}

func (*refusedRestoreService) GetVM(context.Context, *evacv1.GetVMRequest) (*evacv1.GetVMResponse, error) {
	return &evacv1.GetVMResponse{Vm: makeRestoredVM(evacv1.VMState_VM_STATE_RUNNING)}, nil
}

func (*refusedRestoreService) ListSnapshots(context.Context, *evacv1.ListSnapshotsRequest) (*evacv1.ListSnapshotsResponse, error) {
	return &evacv1.ListSnapshotsResponse{Snapshots: []*evacv1.Snapshot{{Name: "former", Version: 1}}}, nil
}

func (f *refusedRestoreService) RestoreSnapshot(context.Context, *evacv1.RestoreSnapshotRequest) (*evacv1.RestoreSnapshotResponse, error) {
	err := connect.NewError(connect.CodeFailedPrecondition, errors.New("refused"))
	if len(f.listCalls()) == 0 {
		err.Meta().Set(client.HeaderRefusal, string(f.refusal))
	}
	return nil, err
}

func (f *refusedRestoreService) StopVM(context.Context, *evacv1.StopVMRequest) (*evacv1.StopVMResponse, error) {
	f.recordCall("stop")
	return &evacv1.StopVMResponse{Vm: makeRestoredVM(evacv1.VMState_VM_STATE_STOPPED)}, nil
}

func (f *refusedRestoreService) StartVM(context.Context, *evacv1.StartVMRequest) (*evacv1.StartVMResponse, error) {
	f.recordCall("start")
	return &evacv1.StartVMResponse{Vm: makeRestoredVM(evacv1.VMState_VM_STATE_RUNNING)}, nil
}

func TestRefusedSnapshotRestoreLeavesTheVMRunning(t *testing.T) {
	for refusal, expectedCalls := range map[client.Refusal][]string{"": nil, client.RefusalNotStopped: {"stop", "start"}} {
		service := &refusedRestoreService{refusal: refusal}
		startService(t, service)
		runCommand(t, exitConflict, "vm", "snapshot", "restore", "db", "former", "--yes")
		if calls := service.listCalls(); !slices.Equal(calls, expectedCalls) {
			t.Errorf("after the refusal %q the calls are %v, expected %v", refusal, calls, expectedCalls)
		}
	}
}
