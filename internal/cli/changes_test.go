package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	evacv1 "evac/api/evac/v1"
	"evac/api/evac/v1/evacv1connect"
)

// singleVMService has one VM, and records the changes that it is asked for.
type singleVMService struct {
	evacv1connect.UnimplementedEvacServiceHandler
	vm *evacv1.VM
	// finishExport runs after an export has sent the first half of the disk.
	finishExport func(context.Context, *connect.ServerStream[evacv1.ExportDiskResponse]) error

	mu      sync.Mutex
	changes []proto.Message
}

func newSingleVMService() *singleVMService {
	return &singleVMService{vm: &evacv1.VM{
		Id: "a1", Revision: 7, State: evacv1.VMState_VM_STATE_STOPPED,
		Spec: &evacv1.VMSpec{Name: "db", MemoryBytes: 64 << 20, DiskBytes: 8192, Driver: "process", Labels: map[string]string{"app": "db"}},
	}}
}

func (f *singleVMService) recordChange(request proto.Message) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.changes = append(f.changes, request)
	return nil
}

func (f *singleVMService) requireChanges(t *testing.T, expected ...proto.Message) {
	t.Helper()
	f.mu.Lock()
	defer f.mu.Unlock()
	if !slices.EqualFunc(f.changes, expected, proto.Equal) {
		t.Errorf("the requests are %v, expected %v", f.changes, expected)
	}
	f.changes = nil
}

func (f *singleVMService) ListVMs(context.Context, *evacv1.ListVMsRequest) (*evacv1.ListVMsResponse, error) {
	return &evacv1.ListVMsResponse{Vms: []*evacv1.VM{f.vm}}, nil
}

func (f *singleVMService) GetVM(context.Context, *evacv1.GetVMRequest) (*evacv1.GetVMResponse, error) {
	return &evacv1.GetVMResponse{Vm: f.vm}, nil
}

func (f *singleVMService) CreateVM(_ context.Context, request *evacv1.CreateVMRequest) (*evacv1.CreateVMResponse, error) {
	return &evacv1.CreateVMResponse{Vm: f.vm}, f.recordChange(request)
}

func (f *singleVMService) ReplaceVM(_ context.Context, request *evacv1.ReplaceVMRequest) (*evacv1.ReplaceVMResponse, error) {
	return nil, connect.NewError(connect.CodeResourceExhausted, errors.Join(f.recordChange(request), errors.New("no capacity")))
}

func (f *singleVMService) DeleteVM(_ context.Context, request *evacv1.DeleteVMRequest) (*evacv1.DeleteVMResponse, error) {
	return &evacv1.DeleteVMResponse{}, f.recordChange(request)
}

// StopVM resets the connection.
func (f *singleVMService) StopVM(ctx context.Context, _ *evacv1.StopVMRequest) (*evacv1.StopVMResponse, error) {
	return &evacv1.StopVMResponse{}, resetConnection(ctx)
}

func resetConnection(ctx context.Context) error {
	socket := ctx.Value(connectionKey{}).(*tls.Conn).NetConn().(*net.TCPConn)
	return errors.Join(socket.SetLinger(0), socket.Close())
}

func (f *singleVMService) ImportDisk(_ context.Context, stream *connect.ClientStream[evacv1.ImportDiskRequest]) (*evacv1.ImportDiskResponse, error) {
	for stream.Receive() {
		_ = f.recordChange(stream.Msg())
	}
	return &evacv1.ImportDiskResponse{}, stream.Err()
}

func (f *singleVMService) ExportDisk(ctx context.Context, _ *evacv1.ExportDiskRequest, stream *connect.ServerStream[evacv1.ExportDiskResponse]) error {
	return errors.Join(stream.Send(&evacv1.ExportDiskResponse{Data: []byte{1}, ZeroBytes: 4095}), f.finishExport(ctx, stream))
}

func TestApplySendsOneConditionalRequestPerVM(t *testing.T) {
	service := newSingleVMService()
	startService(t, service)
	spec := &evacv1.VMSpec{Name: "db", MemoryBytes: 1 << 30, DiskBytes: 1 << 30, Driver: "qemu"}
	const manifest = "vms: [{name: db, driver: qemu, memory: 1GiB, disk: 1GiB, state: stopped}]"
	runCommand(t, exitNoCapacity, "apply", "--allow-replace", "-f", writeFile(t, "vms.yaml", manifest))
	service.requireChanges(t, &evacv1.ReplaceVMRequest{Spec: spec, Stopped: true, VmId: "a1", Revision: 7})
	spec.Name = "other"
	runCommand(t, 0, "apply", "--prune", "app=db", "-f", writeFile(t, "vms.yaml", strings.Replace(manifest, "db", spec.Name, 1)))
	service.requireChanges(t, &evacv1.CreateVMRequest{Spec: spec, Stopped: true}, &evacv1.DeleteVMRequest{Name: "db", VmId: "a1", Revision: 7})
}

func TestRepeatedCreateImportsOnlyAwaitedImage(t *testing.T) {
	arguments := []string{"vm", "create", "db", "--disk", "8KiB", "--label", "app=db", "--image", writeFile(t, "disk.raw", "image")}
	for state, expectedStatus := range map[evacv1.ImportState]int{
		evacv1.ImportState_IMPORT_STATE_AWAITED: 0, evacv1.ImportState_IMPORT_STATE_COMPLETE: 0,
		evacv1.ImportState_IMPORT_STATE_INCOMPLETE: exitConflict, evacv1.ImportState_IMPORT_STATE_UNSPECIFIED: exitConflict,
	} {
		service := newSingleVMService()
		service.vm.ImportState = state
		startService(t, service)
		if _, message := runCommand(t, exitUsage, arguments...); !strings.Contains(message, "--driver qemu") {
			t.Errorf("the refusal of an image for a process guest does not name --driver qemu: %s", message)
		}
		runCommand(t, expectedStatus, append(arguments, "--stopped")...)
		expected := []proto.Message{&evacv1.CreateVMRequest{Spec: service.vm.Spec, AwaitsImport: true}}
		if state == evacv1.ImportState_IMPORT_STATE_AWAITED {
			expected = append(expected, &evacv1.ImportDiskRequest{Name: "db", VmId: "a1", Revision: 7, SizeBytes: 5}, &evacv1.ImportDiskRequest{Data: []byte("image")})
		}
		service.requireChanges(t, expected...)
	}
}

func TestFailedExportLeavesDirectoryUnchanged(t *testing.T) {
	for _, expectedStatus := range []int{exitUsage, exitUnavailable, exitFailed} {
		service, directory := newSingleVMService(), t.TempDir()
		path := filepath.Join(directory, "backup.raw")
		service.finishExport = func(ctx context.Context, stream *connect.ServerStream[evacv1.ExportDiskResponse]) error {
			switch expectedStatus {
			case exitUsage:
				return errors.Join(os.WriteFile(path, []byte("unrelated"), 0o600), stream.Send(&evacv1.ExportDiskResponse{ZeroBytes: 4096}))
			case exitUnavailable:
				return resetConnection(ctx)
			}
			return nil
		}
		startService(t, service)
		runCommand(t, expectedStatus, "vm", "disk", "export", "db", path)
		if expectedStatus == exitUsage {
			if content, _ := os.ReadFile(path); string(content) != "unrelated" {
				t.Errorf("the file that appeared during the export has %d bytes, expected its own content", len(content))
			}
			requireNoError(t, os.Remove(path))
		}
		if entries, _ := os.ReadDir(directory); len(entries) > 0 {
			t.Errorf("exit status %d leaves the files %v", expectedStatus, entries)
		}
	}
}

func TestConnectionResetIsNoInterruption(t *testing.T) {
	startService(t, newSingleVMService())
	runCommand(t, exitUnavailable, "vm", "stop", "db")
}
