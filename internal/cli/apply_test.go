package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"connectrpc.com/connect"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/placement"
)

// fleetService lists vms, answers a start or a stop with resultState, and refuses specs of the driver "missing".
type fleetService struct {
	*singleVMService
	vms         []*evacv1.VM
	resultState evacv1.VMState
}

// startFleetService serves the VM db of singleVMService at 10.200.1.1, and further stopped VMs with its labels.
func startFleetService(t *testing.T, state evacv1.VMState, otherNames ...string) *fleetService {
	service := &fleetService{singleVMService: newSingleVMService()}
	service.vm.State, service.vm.Address = state, "10.200.1.1"
	service.vms = []*evacv1.VM{service.vm}
	for _, name := range otherNames {
		other := newSingleVMService().vm
		other.Spec.Name = name
		service.vms = append(service.vms, other)
	}
	startService(t, service)
	return service
}

func (f *fleetService) ListVMs(context.Context, *evacv1.ListVMsRequest) (*evacv1.ListVMsResponse, error) {
	return &evacv1.ListVMsResponse{Vms: f.vms}, nil
}

func (*fleetService) ValidateVMSpec(_ context.Context, request *evacv1.ValidateVMSpecRequest) (*evacv1.ValidateVMSpecResponse, error) {
	if request.Spec.Driver == "missing" {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("no such driver"))
	}
	return &evacv1.ValidateVMSpecResponse{}, nil
}

func (f *fleetService) UpdateVM(_ context.Context, request *evacv1.UpdateVMRequest) (*evacv1.UpdateVMResponse, error) {
	return &evacv1.UpdateVMResponse{Vm: f.vm}, f.recordChange(request)
}

func (f *fleetService) StartVM(_ context.Context, request *evacv1.StartVMRequest) (*evacv1.StartVMResponse, error) {
	return &evacv1.StartVMResponse{Vm: &evacv1.VM{Spec: f.vm.Spec, State: f.resultState}}, f.recordChange(request)
}

func (f *fleetService) StopVM(_ context.Context, request *evacv1.StopVMRequest) (*evacv1.StopVMResponse, error) {
	return &evacv1.StopVMResponse{Vm: &evacv1.VM{Spec: f.vm.Spec, State: f.resultState}}, f.recordChange(request)
}

// writeManifest describes the VM of singleVMService with extraKeys, and then otherEntries.
func writeManifest(t *testing.T, extraKeys string, otherEntries ...string) string {
	entries := append([]string{"name: db, labels: {app: db}, " + extraKeys}, otherEntries...)
	return writeFile(t, "vms.yaml", "vms: [{memory: 64MiB, disk: 8KiB, "+strings.Join(entries, "}, {memory: 64MiB, disk: 8KiB, ")+"}]")
}

func TestVMRenamedAfterAConflictIsNeitherPrunedNorStartedByLabel(t *testing.T) {
	service := startFleetService(t, evacv1.VMState_VM_STATE_RUNNING, "db-conflict-5")
	if _, message := runCommand(t, 0, "apply", "--prune", "app=db", "-f", writeManifest(t, "")); !strings.Contains(message, "db-conflict-5 is not pruned") {
		t.Errorf("the warning does not name the VM: %s", message)
	}
	service.requireChanges(t)
	service.resultState = evacv1.VMState_VM_STATE_RUNNING
	runCommand(t, 0, "vm", "start", "-l", "app=db")
	service.requireChanges(t, &evacv1.StartVMRequest{Name: "db", VmId: "a1", Revision: 7})
}

func TestApplyCountsRestartingVMAsRunning(t *testing.T) {
	service := startFleetService(t, evacv1.VMState_VM_STATE_STOPPING)
	service.vm.Restarting = true
	runCommand(t, 0, "apply", "-f", writeManifest(t, ""))
	runCommand(t, exitConflict, "apply", "-f", writeManifest(t, "state: stopped"))
	service.requireChanges(t)
}

func TestApplyChangesNothingIfAnyChangeWouldBeRefused(t *testing.T) {
	service := startFleetService(t, evacv1.VMState_VM_STATE_RUNNING, "imported")
	service.vms[1].ImportState = evacv1.ImportState_IMPORT_STATE_INCOMPLETE
	for _, test := range []struct {
		manifest, expectedText string
		expectedStatus         int
	}{
		{writeManifest(t, "address: 10.200.1.2", "name: new"), "--allow-replace", exitConflict},
		{writeManifest(t, "priority: 5", "name: new, address: 10.200.1.1"), "belongs to VM db", exitConflict},
		{writeManifest(t, "priority: 5", "name: a, address: 10.200.1.9", "name: b, address: 10.200.1.9"), "belongs to VM a", exitConflict},
		{writeManifest(t, "priority: 5", "name: imported"), "import", exitConflict},
		{writeManifest(t, "priority: 5", "name: new, driver: missing"), "no such driver", exitUsage},
	} {
		for _, mode := range []string{"--dry-run", "--dry-run=false"} {
			if _, message := runCommand(t, test.expectedStatus, "apply", mode, "-f", test.manifest); !strings.Contains(message, test.expectedText) {
				t.Errorf("the refusal lacks %q: %s", test.expectedText, message)
			}
			service.requireChanges(t)
		}
	}
	if output, _ := runCommand(t, 0, "apply", "--dry-run", "-f", writeManifest(t, "address: 10.200.1.1")); !strings.Contains(output, "update") {
		t.Errorf("a request for the VM's current address is no update: %s", output)
	}
}

func TestCommandsFailIfTheVMDoesNotReachTheRequestedState(t *testing.T) {
	service := startFleetService(t, evacv1.VMState_VM_STATE_STOPPED)
	service.resultState = evacv1.VMState_VM_STATE_PENDING
	runCommand(t, exitFailed, "apply", "-f", writeManifest(t, ""))
	service.vm.State = evacv1.VMState_VM_STATE_PENDING
	if _, message := runCommand(t, exitFailed, "apply", "-f", writeManifest(t, "", "name: new")); !strings.Contains(message, "VM db is not running") {
		t.Errorf("no warning names the pending VM: %s", message)
	}
	service.resultState = evacv1.VMState_VM_STATE_RUNNING
	runCommand(t, exitConflict, "vm", "stop", "db")
	runCommand(t, exitConflict, "vm", "stop", "-l", "app=db")
}

func TestRepeatedCommandsFailWhileTheVMDoesNotRun(t *testing.T) {
	service := startFleetService(t, evacv1.VMState_VM_STATE_PENDING, "old")
	service.vm.StateReason = placement.ErrNoCapacity.Error()
	runCommand(t, exitNoCapacity, "apply", "--prune", "app=db", "-f", writeManifest(t, ""))
	service.requireChanges(t)
	runCommand(t, exitNoCapacity, "apply", "-f", writeManifest(t, "priority: 5"))
	runCommand(t, exitNoCapacity, "vm", "create", "db")
	service.vm.State = evacv1.VMState_VM_STATE_DISK_LOST
	runCommand(t, exitFailed, "apply", "-f", writeManifest(t, ""))
	service.vm.State = evacv1.VMState_VM_STATE_STOPPED
	runCommand(t, 0, "vm", "create", "db")
}

func TestPruningWaitsForTheEndOfARestart(t *testing.T) {
	service := startFleetService(t, evacv1.VMState_VM_STATE_DISK_LOST, "old")
	service.vms[0] = &evacv1.VM{Id: service.vm.Id, Spec: service.vm.Spec, State: evacv1.VMState_VM_STATE_STOPPING, Restarting: true}
	runCommand(t, exitFailed, "apply", "--prune", "app=db", "-f", writeManifest(t, ""))
	service.requireChanges(t)
}

func TestApplyTimesOutWhileItsManifestStalls(t *testing.T) {
	startFakeCluster(t)
	path := filepath.Join(t.TempDir(), "manifest")
	requireNoError(t, syscall.Mkfifo(path, 0o600))
	writer, err := os.OpenFile(path, os.O_RDWR, 0)
	requireNoError(t, err)
	defer writer.Close()
	runCommand(t, exitUnavailable, "apply", "-f", path, "--timeout", "50ms")
}

// largeFleetService has 40 ready hosts, and answers no creation until 20 are in progress.
type largeFleetService struct {
	*fleetService
	startedCount atomic.Int64
	isFull       chan struct{}
}

func (*largeFleetService) ListHosts(context.Context, *evacv1.ListHostsRequest) (*evacv1.ListHostsResponse, error) {
	return &evacv1.ListHostsResponse{Hosts: slices.Repeat([]*evacv1.Host{{State: evacv1.HostState_HOST_STATE_READY}}, 40)}, nil
}

func (f *largeFleetService) CreateVM(ctx context.Context, request *evacv1.CreateVMRequest) (*evacv1.CreateVMResponse, error) {
	if f.startedCount.Add(1) == 20 {
		close(f.isFull)
	}
	select {
	case <-f.isFull:
		return &evacv1.CreateVMResponse{Vm: &evacv1.VM{Spec: request.Spec, State: evacv1.VMState_VM_STATE_RUNNING}}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestApplyCreatesMoreVMsAtATimeInALargeFleet(t *testing.T) {
	service := &largeFleetService{fleetService: &fleetService{singleVMService: newSingleVMService()}, isFull: make(chan struct{})}
	startService(t, service)
	var entries []string
	for index := range 30 {
		entries = append(entries, fmt.Sprint("name: vm-", index))
	}
	runCommand(t, 0, "apply", "-f", writeManifest(t, "", entries...))
	if count := service.startedCount.Load(); count != 31 {
		t.Errorf("%d VMs were created, expected 31", count)
	}
}
