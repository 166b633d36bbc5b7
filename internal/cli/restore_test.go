package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	evacv1 "evac/api/evac/v1"
	"evac/api/evac/v1/evacv1connect"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/objectstore"
)

// backupService records the IDs of the restored VMs and the names of the created snapshots.
type backupService struct {
	evacv1connect.UnimplementedEvacServiceHandler
	mu    sync.Mutex
	calls []string
}

func (f *backupService) recordCall(subject string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.calls = append(f.calls, subject)
}

func (f *backupService) listCalls() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.calls)
}

func (*backupService) ListBackups(context.Context, *evacv1.ListBackupsRequest) (*evacv1.ListBackupsResponse, error) {
	return &evacv1.ListBackupsResponse{VmErrors: map[string]string{"3": "status 500"}, ImagesError: "damaged index", Vms: []*evacv1.VM{
		{Id: "1", Spec: &evacv1.VMSpec{Name: "chat", Priority: 9}}, {Id: "2", Spec: &evacv1.VMSpec{Name: "db", Address: "10.200.0.20"}}, {Id: "3"},
	}}, nil
}

func (f *backupService) RestoreBackup(_ context.Context, request *evacv1.RestoreBackupRequest) (*evacv1.RestoreBackupResponse, error) {
	f.recordCall(request.SourceVmId)
	return &evacv1.RestoreBackupResponse{Restored: true, Vm: &evacv1.VM{State: evacv1.VMState_VM_STATE_RUNNING, Address: "10.9.0." + request.SourceVmId}}, nil
}

func (*backupService) ListVMs(context.Context, *evacv1.ListVMsRequest) (*evacv1.ListVMsResponse, error) {
	return &evacv1.ListVMsResponse{Vms: []*evacv1.VM{{Id: "2", Spec: &evacv1.VMSpec{Name: "db"}}}}, nil
}

func (f *backupService) CreateSnapshot(_ context.Context, request *evacv1.CreateSnapshotRequest) (*evacv1.CreateSnapshotResponse, error) {
	f.recordCall(request.Snapshot)
	return &evacv1.CreateSnapshotResponse{Snapshot: &evacv1.Snapshot{Name: request.Snapshot}}, vmrecord.ValidateName("snapshot", request.Snapshot)
}

// prepareRestoreArguments also sets the variables that the command needs.
func prepareRestoreArguments(t *testing.T) []string {
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	t.Setenv("AWS_SESSION_TOKEN", "")
	return []string{"cluster", "restore", "--parallel", "1", "--object-store", "http://store.invalid/bucket", "--object-store-key", writeFile(t, "key", objectstore.FormatKey(objectstore.GenerateKey()))}
}

func TestClusterRestoreOrdersAndReportsItsRows(t *testing.T) {
	service, arguments := &backupService{}, prepareRestoreArguments(t)
	startService(t, service)
	stdout, _ := runCommand(t, exitUnavailable, arguments...)
	if calls := service.listCalls(); !slices.Equal(calls, []string{"2", "1"}) {
		t.Errorf("the restored IDs are %v, expected the VM with a requested address first", calls)
	}
	for _, expected := range []string{"status 500", "damaged index", "10.200.0.20 is taken"} {
		if !strings.Contains(stdout, expected) {
			t.Errorf("the output lacks %q:\n%s", expected, stdout)
		}
	}
	runCommand(t, 0, append(arguments, "db")...)
	runCommand(t, exitUnavailable, append(arguments, "lobby")...)
}

func TestDefaultSnapshotNamesDiffer(t *testing.T) {
	service := &backupService{}
	startService(t, service)
	const commandCount = 3
	for range commandCount {
		runCommand(t, 0, "vm", "snapshot", "create", "db")
	}
	if names := slices.Compact(service.listCalls()); len(names) != commandCount {
		t.Errorf("%d commands used the names %v", commandCount, names)
	}
}

// sharedNameService has two VMs of one name, and one that its cluster had restored.
type sharedNameService struct{ backupService }

func (*sharedNameService) ListBackups(context.Context, *evacv1.ListBackupsRequest) (*evacv1.ListBackupsResponse, error) {
	spec := &evacv1.VMSpec{Name: "db"}
	return &evacv1.ListBackupsResponse{Vms: []*evacv1.VM{{Id: "3", Spec: spec}}, EarlierVms: []*evacv1.VM{{Id: "2", Spec: spec}}, CopiedVms: []*evacv1.VM{{Id: "1", Spec: spec}}}, nil
}

func (f *sharedNameService) RestoreBackup(_ context.Context, request *evacv1.RestoreBackupRequest) (*evacv1.RestoreBackupResponse, error) {
	f.recordCall(fmt.Sprint(request.SourceVmId, " ", catalog.IsConflictName(request.NewName), request.Stopped))
	return &evacv1.RestoreBackupResponse{Restored: true, Vm: &evacv1.VM{State: evacv1.VMState_VM_STATE_STOPPED}}, nil
}

func TestClusterRestoreReportsAnEarlierVMOfOneName(t *testing.T) {
	service, arguments := &sharedNameService{}, prepareRestoreArguments(t)
	startService(t, service)
	if stdout, _ := runCommand(t, exitConflict, arguments...); !strings.Contains(stdout, "skipped") {
		t.Errorf("the output lacks the copied VM:\n%s", stdout)
	}
	runCommand(t, 0, append(arguments, "2")...)
	runCommand(t, 0, append(arguments, "1")...)
	if calls, expected := service.listCalls(), []string{"3 false false", "2 true true", "2 false false", "1 false false"}; !slices.Equal(calls, expected) {
		t.Errorf("the calls are %q, expected %q", calls, expected)
	}
}
