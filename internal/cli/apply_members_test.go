package cli

import (
	"context"
	"errors"
	"strings"
	"testing"

	"connectrpc.com/connect"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cli/manifest"
)

func TestApplyCreatesNoMemberWhileItPrunesAPossibleOne(t *testing.T) {
	service := startStatefulService(t, "db-2")
	_, message := runCommand(t, exitConflict, "apply", "--prune", "app=db", "-f", writeManifest(t, "count: 1, driver: process, image: v2, update: {}"))
	if !strings.Contains(message, manifest.MemberLabel+"=db") {
		t.Errorf("the error does not say how to keep the VM: %s", message)
	}
	service.requireSteps(t, "")
}

// rolloutRefusingService logs updates, and refuses each rollout.
type rolloutRefusingService struct{ *statefulService }

func (f rolloutRefusingService) UpdateVM(ctx context.Context, request *evacv1.UpdateVMRequest) (*evacv1.UpdateVMResponse, error) {
	return stoppingService(f).UpdateVM(ctx, request)
}

func (rolloutRefusingService) BeginRollout(context.Context, *evacv1.BeginRolloutRequest) (*evacv1.BeginRolloutResponse, error) {
	return nil, connect.NewError(connect.CodeFailedPrecondition, errors.New("refused"))
}

func (rolloutRefusingService) ListHosts(context.Context, *evacv1.ListHostsRequest) (*evacv1.ListHostsResponse, error) {
	return &evacv1.ListHostsResponse{}, nil
}

func TestMemberLabelPrecedesTheRollout(t *testing.T) {
	service := startStatefulService(t, "db-2")
	service.vms[0].Spec.MemoryBytes *= 2
	startService(t, rolloutRefusingService{service})
	runCommand(t, exitConflict, "apply", "--prune", "app=db", "-f", writeManifest(t, "count: 1, driver: process, image: v1, update: {}"))
	if service.requireSteps(t, "db-2 update"); service.vms[0].Spec.Labels[manifest.MemberLabel] != "db" {
		t.Errorf("the labels are %v, expected %s", service.vms[0].Spec.Labels, manifest.MemberLabel)
	}
}
