package cli

import (
	"context"
	"errors"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	evacv1 "evac/api/evac/v1"
	"evac/api/evac/v1/evacv1connect"
)

// degradedService is a cluster without catalog shard 3.
type degradedService struct {
	evacv1connect.UnimplementedEvacServiceHandler
}

func (degradedService) ListVMs(context.Context, *evacv1.ListVMsRequest) (*evacv1.ListVMsResponse, error) {
	return &evacv1.ListVMsResponse{Vms: []*evacv1.VM{{Spec: &evacv1.VMSpec{Name: "lobby"}}}, UnavailableCatalogShards: []int32{3}}, nil
}

// ListEvents returns the same event twice, and then ends the command.
func (degradedService) ListEvents(_ context.Context, request *evacv1.ListEventsRequest) (*evacv1.ListEventsResponse, error) {
	if len(request.Cursor) == 2 {
		return nil, connect.NewError(connect.CodeUnauthenticated, errors.New("expired"))
	}
	return &evacv1.ListEventsResponse{Events: []*evacv1.Event{{Id: "1", Vm: "lobby"}}, NextCursor: request.Cursor + "x", UnavailableCatalogShards: []int32{3}}, nil
}

func (degradedService) RecoverGroups(_ context.Context, request *evacv1.RecoverGroupsRequest) (*evacv1.RecoverGroupsResponse, error) {
	if !request.All {
		return nil, errors.New("all is not set")
	}
	return &evacv1.RecoverGroupsResponse{RecoveredVms: []string{"lobby"}, Failures: []string{"catalog shards [3] do not answer"}}, nil
}

func TestPartialResultIsPrintedOnceAndNamesWhatIsMissing(t *testing.T) {
	startService(t, degradedService{})
	for arguments, expectedStatus := range map[string]int{
		"vm list": exitUnavailable, "events": exitUnavailable, "events --follow": exitDenied, "recover --accept-data-loss": exitFailed,
	} {
		stdout, stderr := runCommand(t, expectedStatus, strings.Fields(arguments)...)
		if strings.Count(stdout, "lobby") != 1 || !strings.Contains(stderr, "catalog shards [3]") {
			t.Errorf("evac %s printed %q and %q, expected lobby once and shard 3", arguments, stdout, stderr)
		}
	}
}

// unlistedVMService lists no VM, and recovers only the one with unlistedID.
type unlistedVMService struct {
	evacv1connect.UnimplementedEvacServiceHandler
}

const unlistedID = "3a1a9cf00e2d52b1"

func (unlistedVMService) ListVMs(context.Context, *evacv1.ListVMsRequest) (*evacv1.ListVMsResponse, error) {
	return &evacv1.ListVMsResponse{}, nil
}

func (unlistedVMService) RecoverGroups(_ context.Context, request *evacv1.RecoverGroupsRequest) (*evacv1.RecoverGroupsResponse, error) {
	if request.Vm != unlistedID || request.VmId != unlistedID {
		return nil, errors.New("the request does not name the ID twice")
	}
	return &evacv1.RecoverGroupsResponse{RecoveredGroups: []string{"vm/" + unlistedID}}, nil
}

func TestVMRecoverAcceptsIDOfUnlistedVM(t *testing.T) {
	startService(t, unlistedVMService{})
	runCommand(t, 0, "vm", "recover", unlistedID, "--accept-data-loss")
	runCommand(t, exitNotFound, "vm", "recover", "lobby", "--accept-data-loss")
}

// recordingRecoveryService passes on each request, and reports one host that is down.
type recordingRecoveryService struct {
	unlistedVMService
	requests chan *evacv1.RecoverGroupsRequest
}

func (s recordingRecoveryService) RecoverGroups(_ context.Context, request *evacv1.RecoverGroupsRequest) (*evacv1.RecoverGroupsResponse, error) {
	s.requests <- request
	plan := &evacv1.RecoveryPlan{Vm: "lobby", Action: "recover", Source: "host-1", Copies: []*evacv1.RecoveryCopy{{Name: "checkpoint", Description: "is older"}}}
	return &evacv1.RecoverGroupsResponse{RecoveredGroups: []string{"vm/1"}, Plans: []*evacv1.RecoveryPlan{plan}, Warnings: []string{"The hosts [host-7] do not answer."}}, nil
}

func TestOnlyTheSourceOptionConsentsToAnOutdatedCopy(t *testing.T) {
	service := recordingRecoveryService{requests: make(chan *evacv1.RecoverGroupsRequest, 2)}
	startService(t, service)
	for arguments, test := range map[string]struct {
		expectedStatus int
		expected       *evacv1.RecoverGroupsRequest
		expectedText   string
	}{
		"--accept-data-loss":                 {0, &evacv1.RecoverGroupsRequest{}, "continues from the copy host-1"},
		"--accept-data-loss --source host-1": {0, &evacv1.RecoverGroupsRequest{Sources: []string{"host-1"}}, "Groups rebuilt"},
		"--accept-data-loss --ignore a,b":    {0, &evacv1.RecoverGroupsRequest{Ignored: []string{"a", "b"}}, "host-7"},
		"--dry-run":                          {0, &evacv1.RecoverGroupsRequest{DryRun: true}, "checkpoint is older"},
		"--source host-1":                    {exitConflict, &evacv1.RecoverGroupsRequest{DryRun: true, Sources: []string{"host-1"}}, "The hosts [host-7] do not answer."},
	} {
		stdout, stderr := runCommand(t, test.expectedStatus, strings.Fields("vm recover "+unlistedID+" "+arguments)...)
		test.expected.Vm, test.expected.VmId = unlistedID, unlistedID
		if request := <-service.requests; len(service.requests) > 0 || !proto.Equal(request, test.expected) || !strings.Contains(stdout+stderr, test.expectedText) {
			t.Errorf("%s: the request is {%v} and the output %q, expected only {%v} and %q", arguments, request, stdout+stderr, test.expected, test.expectedText)
		}
	}
}
