package cli

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/types/known/timestamppb"

	evacv1 "evac/api/evac/v1"
)

// unbootableService replaces VMs by ones that run, never pass their probes, and are restarted after a few reads.
type unbootableService struct {
	*fleetService
	readCount atomic.Int32
}

func (f *unbootableService) describeNewVM(name string) *evacv1.VM {
	return &evacv1.VM{
		Id: "b2", State: evacv1.VMState_VM_STATE_RUNNING, BootId: fmt.Sprint(f.readCount.Add(1) / 3),
		Spec: &evacv1.VMSpec{Name: name, Probe: &evacv1.Probe{Port: 80}},
	}
}

func (f *unbootableService) ReplaceVM(_ context.Context, request *evacv1.ReplaceVMRequest) (*evacv1.ReplaceVMResponse, error) {
	return &evacv1.ReplaceVMResponse{Vm: f.describeNewVM(request.Spec.Name)}, f.recordChange(request)
}

func (f *unbootableService) GetVM(_ context.Context, request *evacv1.GetVMRequest) (*evacv1.GetVMResponse, error) {
	return &evacv1.GetVMResponse{Vm: f.describeNewVM(request.Name)}, nil
}

func TestApplyFailsAndReplacesNoFurtherVMIfAReplacementNeverPassesItsProbe(t *testing.T) {
	var names []string
	for index := range 2 * maxConcurrentChanges {
		names = append(names, fmt.Sprint("web-", index+1))
	}
	service := &unbootableService{fleetService: startFleetService(t, evacv1.VMState_VM_STATE_RUNNING, names...)}
	startService(t, service)
	manifest := writeManifest(t, "", fmt.Sprintf("name: web, count: %d, driver: qemu, probe: {port: 80}", len(names)))
	if output, _ := runCommand(t, exitFailed, "apply", "--allow-replace", "-f", manifest); !strings.Contains(output, "ended before it was ready") {
		t.Errorf("the report lacks the cause: %s", output)
	}
	if len(service.changes) > maxConcurrentChanges {
		t.Errorf("%d VMs were replaced, expected at most the first %d", len(service.changes), maxConcurrentChanges)
	}
}

func TestApplyNeedsConsentToDestroyALostDisk(t *testing.T) {
	service := startFleetService(t, evacv1.VMState_VM_STATE_STOPPED, "lost")
	service.vms[1].State = evacv1.VMState_VM_STATE_DISK_LOST
	for _, arguments := range [][]string{
		{"apply", "--prune", "app=db", "-f", writeManifest(t, "state: stopped")},
		{"apply", "--allow-replace", "-f", writeManifest(t, "state: stopped", "name: lost, driver: qemu")},
	} {
		if _, message := runCommand(t, exitConflict, arguments...); !strings.Contains(message, "--accept-data-loss") {
			t.Errorf("the refusal does not name the flag: %s", message)
		}
		service.requireChanges(t)
	}
}

// bootFailureService has an owner that reports the guest of db as not booted.
type bootFailureService struct{ *fleetService }

func (bootFailureService) GetHost(context.Context, *evacv1.GetHostRequest) (*evacv1.GetHostResponse, error) {
	return &evacv1.GetHostResponse{Detail: &evacv1.HostDetail{Instances: []*evacv1.Instance{{Vm: "db", Epoch: 1 << 20, Running: true, BootFailure: "no boot sector"}}}}, nil
}

func TestApplyKeepsFailingWhileTheGuestOfAFailedRolloutDoesNotBoot(t *testing.T) {
	service := startFleetService(t, evacv1.VMState_VM_STATE_RUNNING)
	service.vm.Host, service.vm.Spec.Driver, service.vm.Rollout = "a-0", "qemu", &evacv1.Rollout{Phase: evacv1.RolloutPhase_ROLLOUT_PHASE_FAILED}
	startService(t, bootFailureService{service})
	if _, message := runCommand(t, exitFailed, "apply", "-f", writeManifest(t, "driver: qemu")); !strings.Contains(message, "no boot sector") {
		t.Errorf("the error lacks the cause: %s", message)
	}
	service.requireChanges(t)
}

// changedDrainService stops each VM that drains, after another request has changed it.
type changedDrainService struct {
	*fleetService
	deletedRevision atomic.Uint64
}

func (f *changedDrainService) GetVM(context.Context, *evacv1.GetVMRequest) (*evacv1.GetVMResponse, error) {
	return &evacv1.GetVMResponse{Vm: &evacv1.VM{Id: f.vm.Id, Spec: f.vm.Spec, Revision: f.vm.Revision + 2, State: evacv1.VMState_VM_STATE_STOPPED}}, nil
}

func (f *changedDrainService) DeleteVM(_ context.Context, request *evacv1.DeleteVMRequest) (*evacv1.DeleteVMResponse, error) {
	f.deletedRevision.Store(request.Revision)
	return &evacv1.DeleteVMResponse{}, nil
}

func TestPruneAllowsForNoChangeButTheEndOfTheDrain(t *testing.T) {
	service := &changedDrainService{fleetService: startFleetService(t, evacv1.VMState_VM_STATE_RUNNING)}
	service.vm.Spec.Name, service.vm.DrainEndTime = "db-1", timestamppb.Now()
	startService(t, service)
	runCommand(t, 0, "apply", "--prune", "app=db", "-f", writeManifest(t, "count: 0, update: {}"))
	if actual, expected := service.deletedRevision.Load(), service.vm.Revision+1; actual != expected {
		t.Errorf("the deletion requires revision %d, expected %d", actual, expected)
	}
}
