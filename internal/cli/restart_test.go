package cli

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	evacv1 "evac/api/evac/v1"
	"evac/api/evac/v1/evacv1connect"
)

func TestBatchLeavesAtMostTheLimitUnready(t *testing.T) {
	var remaining []*evacv1.VM
	for name := range strings.FieldsSeq("a b c d") {
		remaining = append(remaining, &evacv1.VM{Spec: &evacv1.VMSpec{Name: name}})
	}
	for unready, expected := range map[string]string{"": "ab", "c": "ca", "b c d": "bc", "x": "a", "x y": "", "x y d": "d"} {
		names := ""
		for _, vm := range selectBatch(remaining, strings.Fields(unready), strings.Fields(unready), 2) {
			names += vm.Spec.Name
		}
		if names != expected {
			t.Errorf("batch is %q while %q are not ready, expected %q", names, unready, expected)
		}
	}
}

func TestVMOfUnknownReadinessIsRestartedOnlyWithinTheLimit(t *testing.T) {
	remaining := []*evacv1.VM{{Spec: &evacv1.VMSpec{Name: "moved"}}}
	if batch := selectBatch(remaining, []string{"failed", "moved"}, []string{"failed"}, 1); len(batch) != 0 {
		t.Errorf("batch is %v beside a failed VM, expected none", batch)
	}
	if batch := selectBatch(remaining, []string{"moved"}, nil, 1); len(batch) != 1 {
		t.Errorf("batch is %v, expected the only unready VM", batch)
	}
}

// deletionService has a VM that is deleted while it boots after a restart.
type deletionService struct {
	evacv1connect.UnimplementedEvacServiceHandler
	isDeleted atomic.Bool
}

func buildStartingVM() *evacv1.VM {
	return &evacv1.VM{Id: "1", Spec: &evacv1.VMSpec{Name: "lobby"}, State: evacv1.VMState_VM_STATE_STARTING}
}

func (f *deletionService) GetVM(context.Context, *evacv1.GetVMRequest) (*evacv1.GetVMResponse, error) {
	if f.isDeleted.Load() {
		return nil, connect.NewError(connect.CodeNotFound, errors.New("no such VM"))
	}
	return &evacv1.GetVMResponse{Vm: buildStartingVM()}, nil
}

func (f *deletionService) ListVMs(context.Context, *evacv1.ListVMsRequest) (*evacv1.ListVMsResponse, error) {
	return &evacv1.ListVMsResponse{Vms: []*evacv1.VM{buildStartingVM()}}, nil
}

func (f *deletionService) RestartVM(context.Context, *evacv1.RestartVMRequest) (*evacv1.RestartVMResponse, error) {
	f.isDeleted.Store(true)
	return &evacv1.RestartVMResponse{Vm: buildStartingVM()}, nil
}

func TestRestartEndsWhenItsVMIsDeleted(t *testing.T) {
	startService(t, &deletionService{})
	runCommand(t, exitNotFound, "vm", "restart", "lobby")
}

// crashService has a VM whose host crashes during each shutdown.
type crashService struct{ deletionService }

func (*crashService) StopVM(context.Context, *evacv1.StopVMRequest) (*evacv1.StopVMResponse, error) {
	vm := buildStartingVM()
	vm.State = evacv1.VMState_VM_STATE_STOPPED
	return &evacv1.StopVMResponse{Vm: vm, FailureCause: "host_failure"}, nil
}

func TestStopWarnsOfAGuestThatAFailureEnds(t *testing.T) {
	startService(t, &crashService{})
	if _, stderr := runCommand(t, 0, "vm", "stop", "lobby"); !strings.Contains(stderr, "host_failure") {
		t.Errorf("the messages are %q, expected the cause", stderr)
	}
}
