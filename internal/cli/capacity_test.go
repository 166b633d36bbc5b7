package cli

import (
	"context"
	"strings"
	"testing"

	evacv1 "evac/api/evac/v1"
	"evac/api/evac/v1/evacv1connect"
	"evac/internal/cluster/placement"
)

// fullService has one VM, which fits on no host.
type fullService struct {
	evacv1connect.UnimplementedEvacServiceHandler
}

func newPendingVM(reason string) *evacv1.VM {
	return &evacv1.VM{Id: "1", Revision: 1, Spec: &evacv1.VMSpec{Name: "db"}, State: evacv1.VMState_VM_STATE_PENDING, StateReason: reason}
}

func newUnplacedVM() *evacv1.VM { return newPendingVM(placement.ErrNoCapacity.Error() + ": memory") }

func (fullService) ListVMs(context.Context, *evacv1.ListVMsRequest) (*evacv1.ListVMsResponse, error) {
	return &evacv1.ListVMsResponse{Vms: []*evacv1.VM{newUnplacedVM()}}, nil
}

func (fullService) GetVM(context.Context, *evacv1.GetVMRequest) (*evacv1.GetVMResponse, error) {
	return &evacv1.GetVMResponse{Vm: newUnplacedVM()}, nil
}

func (fullService) StartVM(context.Context, *evacv1.StartVMRequest) (*evacv1.StartVMResponse, error) {
	return &evacv1.StartVMResponse{Vm: newUnplacedVM()}, nil
}

func (fullService) RestartVM(context.Context, *evacv1.RestartVMRequest) (*evacv1.RestartVMResponse, error) {
	return &evacv1.RestartVMResponse{Vm: newUnplacedVM()}, nil
}

func (fullService) ListBackups(context.Context, *evacv1.ListBackupsRequest) (*evacv1.ListBackupsResponse, error) {
	return &evacv1.ListBackupsResponse{Vms: []*evacv1.VM{newPendingVM("")}}, nil
}

func (fullService) RestoreBackup(context.Context, *evacv1.RestoreBackupRequest) (*evacv1.RestoreBackupResponse, error) {
	return &evacv1.RestoreBackupResponse{Restored: true, Vm: newPendingVM("it waits for a host")}, nil
}

func TestCommandsReportAVMThatFitsOnNoHost(t *testing.T) {
	startService(t, fullService{})
	for _, arguments := range [][]string{{"vm", "start", "db"}, {"vm", "start", "-l", "app=db"}, {"vm", "restart", "db"}, prepareRestoreArguments(t)} {
		t.Run(strings.Join(arguments[:3], " "), func(t *testing.T) {
			if _, stderr := runCommand(t, exitNoCapacity, arguments...); !strings.Contains(stderr, newUnplacedVM().StateReason) {
				t.Errorf("the error is %q, expected the reason of the VM's state", stderr)
			}
		})
	}
}
