package cli

import (
	"context"
	"strings"
	"testing"

	evacv1 "evac/api/evac/v1"
)

// emptyHostService has the host a-1 in zone a, and no VM.
type emptyHostService struct{ *statefulService }

func (emptyHostService) ListHosts(context.Context, *evacv1.ListHostsRequest) (*evacv1.ListHostsResponse, error) {
	return &evacv1.ListHostsResponse{Hosts: []*evacv1.Host{{Name: "a-1", Zone: "a", State: evacv1.HostState_HOST_STATE_DOWN}}}, nil
}

func (emptyHostService) ListVMActivity(context.Context, *evacv1.ListVMActivityRequest) (*evacv1.ListVMActivityResponse, error) {
	return &evacv1.ListVMActivityResponse{}, nil
}

func TestListingFailsForAnUnknownHostOrZone(t *testing.T) {
	startService(t, emptyHostService{startStatefulService(t)})
	for command, expectedStatus := range map[string]int{
		"vm list --host a-1": 0, "vm top --host a-1": 0, "host list --zone a --state ready": 0,
		"vm list --host a-2": exitNotFound, "vm top --host a-2": exitNotFound, "host list --zone b": exitNotFound,
	} {
		runCommand(t, expectedStatus, strings.Fields(command)...)
	}
}
