package client

import (
	"cmp"
	"context"
	"runtime"
	"weak"

	"google.golang.org/protobuf/proto"

	evacv1 "evac/api/evac/v1"
)

// specOrigin is the stored state from which the caller of UpdateVM derived a spec.
type specOrigin struct {
	vmID     string
	revision uint64
	spec     *evacv1.VMSpec
}

// recordOrigin remembers, for as long as spec is reachable, that it was equal to the spec of vm.
func (c *Client) recordOrigin(spec *evacv1.VMSpec, vm *evacv1.VM) {
	key := weak.Make(spec)
	if _, wasKnown := c.specOrigins.Swap(key, specOrigin{vm.GetId(), vm.GetRevision(), proto.CloneOf(vm.GetSpec())}); !wasKnown {
		runtime.AddCleanup(spec, c.specOrigins.Delete, any(key))
	}
}

// GetVM is the API call. See UpdateVM for what the client remembers about its result.
func (c *Client) GetVM(ctx context.Context, request *evacv1.GetVMRequest) (*evacv1.GetVMResponse, error) {
	response, err := c.EvacServiceClient.GetVM(ctx, request)
	if spec := response.GetVm().GetSpec(); spec != nil {
		c.recordOrigin(spec, response.Vm)
	}
	return response, err
}

// UpdateVM is the API call with its preconditions filled in. If request.Spec is a spec that GetVM
// returned, the call fails with ABORTED rather than undo an update that was made since.
func (c *Client) UpdateVM(ctx context.Context, request *evacv1.UpdateVMRequest) (*evacv1.UpdateVMResponse, error) {
	value, hasOrigin := c.specOrigins.Load(weak.Make(request.Spec))
	origin, _ := value.(specOrigin)
	if !hasOrigin || request.Revision != 0 || origin.spec.GetName() != request.Spec.Name {
		return sendChange(ctx, c, request, c.EvacServiceClient.UpdateVM)
	}
	attempt := proto.CloneOf(request)
	attempt.VmId, attempt.Revision = cmp.Or(request.VmId, origin.vmID), origin.revision
	for conflictCount := 0; ; conflictCount++ {
		response, err := c.EvacServiceClient.UpdateVM(ctx, attempt)
		if err == nil {
			c.recordOrigin(request.Spec, response.Vm)
		}
		if !waitAfterConflict(ctx, err, conflictCount) {
			return response, err
		}
		// A start or a stop also changes the revision, but does not conflict with an update.
		current, readErr := c.readVM(ctx, request.Spec.Name)
		if readErr != nil || !proto.Equal(current.Spec, origin.spec) {
			return nil, cmp.Or(readErr, err)
		}
		attempt.Revision = current.Revision
	}
}

// ModifyVM reads the spec of a VM, lets modifySpec change it and stores the result. After a
// concurrent change it starts again, so modifySpec can be called more than once.
func (c *Client) ModifyVM(ctx context.Context, name string, modifySpec func(*evacv1.VMSpec)) (*evacv1.UpdateVMResponse, error) {
	var vmID string
	for conflictCount := 0; ; conflictCount++ {
		vm, err := c.readVM(ctx, name)
		if err != nil {
			return nil, err
		}
		vmID = cmp.Or(vmID, vm.Id)
		modifySpec(vm.Spec)
		response, err := c.EvacServiceClient.UpdateVM(ctx, &evacv1.UpdateVMRequest{Spec: vm.Spec, VmId: vmID, Revision: vm.Revision})
		if !waitAfterConflict(ctx, err, conflictCount) {
			return response, err
		}
	}
}
