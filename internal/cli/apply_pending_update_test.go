package cli

import (
	"context"
	"strings"
	"testing"

	"google.golang.org/protobuf/types/known/timestamppb"

	evacv1 "evac/api/evac/v1"
)

// pendingUpdateService stores pending updates, and refuses each creation.
type pendingUpdateService struct{ *statefulService }

func (f pendingUpdateService) SetPendingUpdate(_ context.Context, request *evacv1.SetPendingUpdateRequest) (*evacv1.SetPendingUpdateResponse, error) {
	_, err := f.runStep(map[bool]string{false: "select", true: "abandon"}[request.Abandoned], request.Name, 0, func(vm *evacv1.VM) {
		vm.PendingUpdate = &evacv1.PendingUpdate{Id: request.RolloutId, StartTime: timestamppb.Now(), Abandoned: request.Abandoned}
	})
	return &evacv1.SetPendingUpdateResponse{}, err
}

func (f pendingUpdateService) UpdateVM(_ context.Context, request *evacv1.UpdateVMRequest) (*evacv1.UpdateVMResponse, error) {
	vm, err := f.runStep("update", request.Spec.Name, request.Revision, func(vm *evacv1.VM) { vm.Spec = request.Spec })
	return &evacv1.UpdateVMResponse{Vm: vm}, err
}

func (f pendingUpdateService) CreateVM(context.Context, *evacv1.CreateVMRequest) (*evacv1.CreateVMResponse, error) {
	_, err := f.runStep(f.failingStep, "db", 0, nil)
	return nil, err
}

func (f pendingUpdateService) GetVM(ctx context.Context, request *evacv1.GetVMRequest) (*evacv1.GetVMResponse, error) {
	return f.statefulService.GetVM(ctx, &evacv1.GetVMRequest{Name: strings.Split(request.Name, "-surge-")[0]})
}

func startPendingUpdateService(t *testing.T, phase evacv1.RolloutPhase) *statefulService {
	service := startStatefulService(t, "db")
	service.failingStep, service.vms[0].Rollout = "create", &evacv1.Rollout{Id: "x", Phase: phase, Image: "v1", FormerImage: "v0"}
	startService(t, pendingUpdateService{service})
	return service
}

func TestUndoRevertsNoEarlierUpdateAfterAFailedSurgeVM(t *testing.T) {
	service := startPendingUpdateService(t, evacv1.RolloutPhase_ROLLOUT_PHASE_DONE)
	runCommand(t, exitConflict, "apply", "-f", writeManifest(t, "driver: process, image: v2, update: {max_surge: 1}"))
	if _, message := runCommand(t, exitConflict, "rollout", "undo", "-l", "app=db"); !strings.Contains(message, "has no rollout among the selected VMs") {
		t.Errorf("the error lacks the cause: %s", message)
	}
	service.requireSteps(t, "db select")
}

func TestApplyWithoutAFailedChangeAbandonsItsUpdateOnce(t *testing.T) {
	service := startPendingUpdateService(t, evacv1.RolloutPhase_ROLLOUT_PHASE_ROLLED_BACK)
	for range 2 {
		runCommand(t, 0, "apply", "-f", writeManifest(t, "driver: process, image: v1, update: {}"))
	}
	service.requireSteps(t, "db abandon")
}

func TestUndoRevertsNoEarlierUpdateAfterOneWithoutARollout(t *testing.T) {
	service := startPendingUpdateService(t, evacv1.RolloutPhase_ROLLOUT_PHASE_DONE)
	runCommand(t, 0, "apply", "-f", writeManifest(t, "driver: process, image: v1, priority: 5, update: {}"))
	if _, message := runCommand(t, exitConflict, "rollout", "undo", "-l", "app=db"); !strings.Contains(message, "has no rollout among the selected VMs") {
		t.Errorf("the error lacks the cause: %s", message)
	}
	service.requireSteps(t, "db select, db update")
}

func TestReplacingVMGetsTheUpdateOfItsPredecessor(t *testing.T) {
	service := startPendingUpdateService(t, evacv1.RolloutPhase_ROLLOUT_PHASE_DONE)
	runCommand(t, 0, "apply", "--allow-replace", "-f", writeManifest(t, "driver: process, image: v1, zone: b"))
	if count := len(service.steps); count < 2 || strings.Join(service.steps[count-2:], ", ") != "db replace, db select" {
		t.Errorf("the steps are %q, expected the selection of the new VM last", service.steps)
	}
}

func TestUndoFailsForAVMThatItsUpdateHasChangedWithoutARollout(t *testing.T) {
	service := startStatefulService(t, "db-1", "db-2")
	service.vms[0].Rollout = &evacv1.Rollout{Id: "x", Undo: true, Phase: evacv1.RolloutPhase_ROLLOUT_PHASE_DONE}
	service.vms[1].PendingUpdate = &evacv1.PendingUpdate{Id: "x", StartTime: timestamppb.Now(), WithoutRollout: true}
	if output, message := runCommand(t, exitFailed, "rollout", "undo", "-l", "app=db"); !strings.Contains(output+message, "keeps the settings of the update") {
		t.Errorf("the command lacks the cause: %s%s", output, message)
	}
}
