package cli

import (
	"context"
	"testing"

	evacv1 "evac/api/evac/v1"
)

// returningDiskService lists its VMs with lost disks, which have returned when the next call reads them.
type returningDiskService struct{ *statefulService }

func (f returningDiskService) ListVMs(ctx context.Context, request *evacv1.ListVMsRequest) (*evacv1.ListVMsResponse, error) {
	response, err := f.statefulService.ListVMs(ctx, request)
	for _, vm := range response.Vms {
		vm.State = evacv1.VMState_VM_STATE_DISK_LOST
	}
	return response, err
}

func TestReplacementSavesADiskThatHasReturned(t *testing.T) {
	for name, test := range map[string]struct {
		keys     string
		status   int
		expected string
	}{
		"new zone":  {"driver: process, image: v1, zone: b", 0, "db allocate, db stop, db snapshot, db replace"},
		"new image": {"driver: process, image: v2", exitConflict, ""},
	} {
		t.Run(name, func(t *testing.T) {
			service := startStatefulService(t, "db")
			startService(t, returningDiskService{service})
			runCommand(t, test.status, "apply", "--allow-replace", "--accept-data-loss", "-f", writeManifest(t, test.keys))
			service.requireSteps(t, test.expected)
		})
	}
}

// lostDiskService records the precondition of a replacement.
type lostDiskService struct {
	*statefulService
	requiresLostDisk chan bool
}

func (f lostDiskService) ReplaceVM(ctx context.Context, request *evacv1.ReplaceVMRequest) (*evacv1.ReplaceVMResponse, error) {
	f.requiresLostDisk <- request.RequireLostDisk
	return f.statefulService.ReplaceVM(ctx, request)
}

func TestReplacementWithoutASnapshotRequiresThatTheDiskIsStillLost(t *testing.T) {
	service := lostDiskService{startStatefulService(t, "db"), make(chan bool, 1)}
	service.vms[0].State = evacv1.VMState_VM_STATE_DISK_LOST
	startService(t, service)
	runCommand(t, 0, "apply", "--allow-replace", "--accept-data-loss", "-f", writeManifest(t, "driver: process, image: v2"))
	if !<-service.requiresLostDisk {
		t.Error("require_lost_disk is false, expected true")
	}
}
