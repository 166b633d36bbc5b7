package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	evacv1 "evac/api/evac/v1"
	"evac/internal/control/backup"
)

// statefulService has running VMs with the image v1, whose state its calls change. It logs each call as "NAME step".
type statefulService struct {
	*fleetService
	// failingStep is refused, and startingStep is followed by another request's start.
	failingStep, startingStep string
	startTime                 time.Time

	stateMu sync.Mutex
	steps   []string
}

func startStatefulService(t *testing.T, names ...string) *statefulService {
	service := &statefulService{fleetService: startFleetService(t, evacv1.VMState_VM_STATE_RUNNING, names...), startTime: time.Now()}
	service.vms = service.vms[1:]
	for _, vm := range service.vms {
		vm.Id, vm.State, vm.Spec.Image = vm.Spec.Name, evacv1.VMState_VM_STATE_RUNNING, "v1"
	}
	startService(t, service)
	return service
}

// runStep checks revision unless it is zero, and returns the VM after edit.
func (f *statefulService) runStep(step, name string, revision uint64, edit func(*evacv1.VM)) (*evacv1.VM, error) {
	f.stateMu.Lock()
	defer f.stateMu.Unlock()
	vm := f.vms[slices.IndexFunc(f.vms, func(vm *evacv1.VM) bool { return vm.Spec.Name == name })]
	if step == "" {
		return proto.CloneOf(vm), nil
	} else if step == f.failingStep || revision != 0 && revision != vm.Revision {
		return nil, connect.NewError(connect.CodeFailedPrecondition, errors.New("refused"))
	}
	f.steps = append(f.steps, name+" "+step)
	if edit(vm); step == f.startingStep {
		vm.State, vm.Revision = evacv1.VMState_VM_STATE_RUNNING, vm.Revision+1
	}
	return proto.CloneOf(vm), nil
}

func (*statefulService) SetPendingUpdate(context.Context, *evacv1.SetPendingUpdateRequest) (*evacv1.SetPendingUpdateResponse, error) {
	return &evacv1.SetPendingUpdateResponse{}, nil
}

func (f *statefulService) GetVM(_ context.Context, request *evacv1.GetVMRequest) (*evacv1.GetVMResponse, error) {
	vm, err := f.runStep("", request.Name, 0, nil)
	return &evacv1.GetVMResponse{Vm: vm}, err
}

func (f *statefulService) DrainVM(_ context.Context, request *evacv1.DrainVMRequest) (*evacv1.DrainVMResponse, error) {
	vm, err := f.runStep("stop", request.Name, request.Revision, func(vm *evacv1.VM) { vm.State, vm.Revision = evacv1.VMState_VM_STATE_STOPPED, vm.Revision+1 })
	return &evacv1.DrainVMResponse{Vm: vm}, err
}

func (f *statefulService) StartVM(_ context.Context, request *evacv1.StartVMRequest) (*evacv1.StartVMResponse, error) {
	vm, err := f.runStep("start", request.Name, 0, func(vm *evacv1.VM) { vm.State = evacv1.VMState_VM_STATE_RUNNING })
	return &evacv1.StartVMResponse{Vm: vm}, err
}

// ListSnapshots returns the snapshots of earlier replacements, by a client whose clock is ahead.
func (f *statefulService) ListSnapshots(context.Context, *evacv1.ListSnapshotsRequest) (*evacv1.ListSnapshotsResponse, error) {
	response := &evacv1.ListSnapshotsResponse{}
	for second := range time.Duration(300) {
		response.Snapshots = append(response.Snapshots, &evacv1.Snapshot{Name: "replaced-" + f.startTime.Add(second*time.Second).UTC().Format(backup.TimeLayout)})
	}
	return response, nil
}

func (f *statefulService) CreateSnapshot(ctx context.Context, request *evacv1.CreateSnapshotRequest) (*evacv1.CreateSnapshotResponse, error) {
	if listing, _ := f.ListSnapshots(ctx, nil); slices.ContainsFunc(listing.Snapshots, func(other *evacv1.Snapshot) bool { return other.Name == request.Snapshot }) {
		return &evacv1.CreateSnapshotResponse{}, nil
	}
	_, err := f.runStep("snapshot", request.Name, 0, func(*evacv1.VM) {})
	return &evacv1.CreateSnapshotResponse{}, err
}

func (f *statefulService) DeleteVM(_ context.Context, request *evacv1.DeleteVMRequest) (*evacv1.DeleteVMResponse, error) {
	_, err := f.runStep("delete", request.Name, request.Revision, func(*evacv1.VM) {})
	return &evacv1.DeleteVMResponse{}, err
}

func (f *statefulService) ReplaceVM(_ context.Context, request *evacv1.ReplaceVMRequest) (*evacv1.ReplaceVMResponse, error) {
	step, edit := "replace", func(vm *evacv1.VM) { vm.Spec, vm.State = request.Spec, evacv1.VMState_VM_STATE_RUNNING }
	if request.ValidateOnly {
		step, edit = "allocate", func(*evacv1.VM) {}
	}
	vm, err := f.runStep(step, request.Spec.Name, request.Revision, edit)
	return &evacv1.ReplaceVMResponse{Vm: vm}, err
}

func (f *statefulService) ListVMs(context.Context, *evacv1.ListVMsRequest) (*evacv1.ListVMsResponse, error) {
	f.stateMu.Lock()
	defer f.stateMu.Unlock()
	return proto.CloneOf(&evacv1.ListVMsResponse{Vms: f.vms}), nil
}

func (f *statefulService) requireSteps(t *testing.T, expected string) {
	t.Helper()
	f.stateMu.Lock()
	defer f.stateMu.Unlock()
	if actual := strings.Join(f.steps, ", "); actual != expected {
		t.Errorf("the steps are %q, expected %q", actual, expected)
	}
}

func TestReplacementDeletesOnlyAStoppedDiskThatIsSaved(t *testing.T) {
	const newZone = "driver: process, image: v1, zone: b"
	for name, test := range map[string]struct {
		keys, failingStep, startingStep string
		status                          int
		expected                        string
	}{
		"new zone":           {newZone, "", "", 0, "db allocate, db stop, db snapshot, db replace"},
		"removed image":      {"driver: process", "", "", 0, "db allocate, db stop, db snapshot, db replace"},
		"no capacity":        {newZone, "allocate", "", exitConflict, ""},
		"failed snapshot":    {newZone, "snapshot", "", exitConflict, "db allocate, db stop, db start"},
		"start by a request": {newZone, "", "snapshot", exitConflict, "db allocate, db stop, db snapshot, db start"},
	} {
		t.Run(name, func(t *testing.T) {
			service := startStatefulService(t, "db")
			service.failingStep, service.startingStep = test.failingStep, test.startingStep
			runCommand(t, test.status, "apply", "--allow-replace", "-f", writeManifest(t, test.keys))
			service.requireSteps(t, test.expected)
		})
	}
}

func TestReplacementsOfAnEntryWithAPolicyDoNotOverlap(t *testing.T) {
	service := startStatefulService(t, "db-1", "db-2", "db-3")
	runCommand(t, 0, "apply", "--allow-replace", "-f", writeManifest(t, "count: 3, driver: process, image: v1, zone: b, update: {}"))
	var expected []string
	for steps := range slices.Chunk(service.steps, 4) {
		expected = append(expected, fmt.Sprintf("%s allocate, %[1]s stop, %[1]s snapshot, %[1]s replace", strings.Fields(steps[0])[0]))
	}
	if service.requireSteps(t, strings.Join(expected, ", ")); len(expected) != 3 {
		t.Errorf("%d VMs were replaced, expected 3", len(expected))
	}
}

func TestNewImageWithASmallerDiskIsRefused(t *testing.T) {
	service := startStatefulService(t, "db")
	service.vms[0].Spec.DiskBytes *= 2
	if _, message := runCommand(t, exitConflict, "apply", "--allow-replace", "-f", writeManifest(t, "driver: process, image: v2, update: {}")); !strings.Contains(message, "cannot shrink") {
		t.Errorf("the error lacks the cause: %s", message)
	}
	service.requireSteps(t, "")
}

func TestUndoDeletesSurgeVMsAndFailsForAVMWithTheUndoneImage(t *testing.T) {
	service := startStatefulService(t, "db-1", "db-2", "db-surge-00000000-1")
	service.vms[0].Rollout = &evacv1.Rollout{Id: "x", Undo: true, Phase: evacv1.RolloutPhase_ROLLOUT_PHASE_DONE, Image: "v1", FormerImage: "v2"}
	service.vms[1].Spec.Image, service.vms[2].Spec.Image, service.vms[2].Spec.Labels["evac-surge-of"] = "v2", "v2", "db"
	if _, message := runCommand(t, exitFailed, "rollout", "undo", "-l", "app=db"); !strings.Contains(message, "db-2: it keeps the image v2") {
		t.Errorf("the error does not name the VM: %s", message)
	}
	service.requireSteps(t, "db-surge-00000000-1 stop, db-surge-00000000-1 delete")
}

func TestRepeatedApplyFailsWhileAVMOfAnEntryWithAPolicyIsNotReady(t *testing.T) {
	service := startFleetService(t, evacv1.VMState_VM_STATE_RUNNING)
	service.vm.Host, service.vm.Spec.Driver = "a-0", "qemu"
	startService(t, bootFailureService{service})
	if _, message := runCommand(t, exitFailed, "apply", "-f", writeManifest(t, "driver: qemu, update: {}")); !strings.Contains(message, "no boot sector") {
		t.Errorf("the error lacks the cause: %s", message)
	}
}

// stoppingService stops its VM once the manifest has been compared with it.
type stoppingService struct{ *statefulService }

func (f stoppingService) ValidateVMSpec(_ context.Context, request *evacv1.ValidateVMSpecRequest) (*evacv1.ValidateVMSpecResponse, error) {
	_, err := f.DrainVM(context.Background(), &evacv1.DrainVMRequest{Name: request.Spec.Name})
	return &evacv1.ValidateVMSpecResponse{}, err
}

func (f stoppingService) UpdateVM(_ context.Context, request *evacv1.UpdateVMRequest) (*evacv1.UpdateVMResponse, error) {
	vm, err := f.runStep("update", request.Spec.Name, 0, func(vm *evacv1.VM) { vm.Spec = request.Spec })
	return &evacv1.UpdateVMResponse{Vm: vm}, err
}

func TestVMThatStopsBeforeItsRolloutStillGetsItsSpec(t *testing.T) {
	service := startStatefulService(t, "db")
	service.vms[0].Spec.MemoryBytes *= 2
	startService(t, stoppingService{service})
	runCommand(t, 0, "apply", "-f", writeManifest(t, "driver: process, image: v1, update: {}"))
	service.requireSteps(t, "db stop, db update, db start")
}
