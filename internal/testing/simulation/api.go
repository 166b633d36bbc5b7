package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/catalog"
	"evac/internal/control/provision"
	"evac/internal/operator/apiserver"
)

// callTimeout bounds every API call.
const callTimeout = time.Minute

// expectation is the set of states that a VM may converge to. A call that fails may or may not take
// effect, so it adds to the set; one that succeeds replaces it.
type expectation uint8

const (
	expectAbsent expectation = 1 << iota
	expectRunning
	expectStopped
	// expectLateDeletion marks a failed deletion, which may take effect after a create has found the VM.
	expectLateDeletion
)

// errAlreadyCreated marks a successful create that found the VM, and so left its intent unchanged.
var errAlreadyCreated = errors.New("the VM already exists")

// CallAPI calls a method of the host's API server, such as (*apiserver.Server).GetVM. It fails if
// the host crashes before the reply.
func CallAPI[Request, Response any](h *Host, method func(*apiserver.Server, context.Context, *Request) (*Response, error), request *Request) (*Response, error) {
	p := h.process.Load()
	if p == nil {
		return nil, fmt.Errorf("%s is down", h.Name)
	}
	ctx, cancel := context.WithTimeout(p.ctx, callTimeout)
	defer cancel()
	response, err := method(p.node.API, ctx, request)
	if p.ctx.Err() != nil {
		return nil, fmt.Errorf("%s crashed during the call", h.Name)
	}
	return response, err
}

// changeVM runs a call that leads to the state outcome. Such calls for one name must not overlap.
func (h *Host) changeVM(operation, name string, outcome expectation, call func() error) error {
	c := h.cluster
	c.Logf("%s %s through %s", operation, name, h.Name)
	err := call()
	c.Logf("%s %s returned %v", operation, name, err)
	c.mu.Lock()
	defer c.mu.Unlock()
	switch previous := cmp.Or(c.expectations[name], expectAbsent); {
	case errors.Is(err, errAlreadyCreated) && previous&expectLateDeletion != 0:
		outcome, err = previous, nil
	case errors.Is(err, errAlreadyCreated):
		outcome, err = cmp.Or(previous&^expectAbsent, expectRunning), nil
	case errors.Is(err, provision.ErrExists):
		outcome = previous
	case err != nil && outcome&expectAbsent != 0 && !errors.Is(err, catalog.ErrNotFound):
		outcome |= previous | expectLateDeletion
	case err != nil:
		outcome |= previous
	}
	c.expectations[name] = outcome
	return err
}

// clearLateDeletions follows a convergence, after which no failed deletion may take effect.
func (c *Cluster) clearLateDeletions() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for name := range c.expectations {
		c.expectations[name] &^= expectLateDeletion
	}
}

// CreateVM creates a simulated guest through the host. The sizes in spec may be zero.
func (h *Host) CreateVM(spec *evacv1.VMSpec) error {
	spec.Driver = driverName
	spec.MemoryBytes, spec.DiskBytes = cmp.Or(spec.MemoryBytes, DefaultMemoryBytes), cmp.Or(spec.DiskBytes, DefaultDiskBytes)
	return h.changeVM("create", spec.Name, expectRunning, func() error {
		response, err := CallAPI(h, (*apiserver.Server).CreateVM, &evacv1.CreateVMRequest{Spec: spec})
		if err == nil && !response.Created {
			return errAlreadyCreated
		}
		h.cluster.oracle.recordCreation(response.GetVm())
		return err
	})
}

// ReplaceVM deletes a VM and creates another under its name, through the host.
func (h *Host) ReplaceVM(vm *evacv1.VM) error {
	h.cluster.AllowDeletion(vm.Spec.Name)
	return h.changeVM("replace", vm.Spec.Name, expectAbsent|expectRunning, func() error {
		return h.cluster.acceptJustifiedLoss(vm.Spec.Name, func(acceptsDataLoss bool) error {
			response, err := CallAPI(h, (*apiserver.Server).ReplaceVM, &evacv1.ReplaceVMRequest{Spec: vm.Spec, VmId: vm.Id, Revision: vm.Revision, AcceptDataLoss: acceptsDataLoss})
			h.cluster.oracle.recordCreation(response.GetVm()) // This excludes expectAbsent after a success.
			return err
		})
	})
}

// IncrementLabel adds 1 to the label updateCountLabel of vm, through the host, unless vm has changed.
func (h *Host) IncrementLabel(vm *evacv1.VM) error {
	spec := proto.CloneOf(vm.Spec)
	spec.Labels = map[string]string{updateCountLabel: strconv.Itoa(getUpdateCount(spec.Labels) + 1)}
	_, err := CallAPI(h, (*apiserver.Server).UpdateVM, &evacv1.UpdateVMRequest{Spec: spec, VmId: vm.Id, Revision: vm.Revision})
	h.cluster.Logf("update %s of revision %d to %v through %s returned %v", spec.Name, vm.Revision, spec.Labels, h.Name, err)
	if err == nil {
		h.cluster.oracle.recordUpdate(vm)
	}
	return err
}

// DeleteVM deletes a VM through the host.
func (h *Host) DeleteVM(name string) error {
	h.cluster.AllowDeletion(name)
	return h.changeVM("delete", name, expectAbsent, func() error {
		return h.cluster.acceptJustifiedLoss(name, func(acceptsDataLoss bool) error {
			_, err := CallAPI(h, (*apiserver.Server).DeleteVM, &evacv1.DeleteVMRequest{Name: name, AcceptDataLoss: acceptsDataLoss})
			return err
		})
	})
}

// StopVM stops a VM through the host.
func (h *Host) StopVM(name string) error {
	h.cluster.AllowRestart(name)
	return h.changeVM("stop", name, expectStopped, func() error {
		_, err := CallAPI(h, (*apiserver.Server).StopVM, &evacv1.StopVMRequest{Name: name})
		return err
	})
}

// StartVM starts a VM through the host.
func (h *Host) StartVM(name string) error {
	return h.changeVM("start", name, expectRunning, func() error {
		_, err := CallAPI(h, (*apiserver.Server).StartVM, &evacv1.StartVMRequest{Name: name})
		return err
	})
}

// MigrateVM moves a VM to target, or to any host if target is nil, through the host.
func (h *Host) MigrateVM(name string, target *Host) error {
	request := &evacv1.MigrateVMRequest{Name: name}
	if target != nil {
		request.TargetHost = target.Name
	}
	h.cluster.Logf("migrate %s to %q through %s", name, request.TargetHost, h.Name)
	_, err := CallAPI(h, (*apiserver.Server).MigrateVM, request)
	h.cluster.Logf("migrate %s returned %v", name, err)
	return err
}

// GetVM reads a VM through the host.
func (h *Host) GetVM(name string) (*evacv1.VM, error) {
	response, err := CallAPI(h, (*apiserver.Server).GetVM, &evacv1.GetVMRequest{Name: name})
	return response.GetVm(), err
}

// ListEvents reads the history of a VM, or of everything if name is empty, through the host.
func (h *Host) ListEvents(name string) ([]*evacv1.Event, error) {
	response, err := CallAPI(h, (*apiserver.Server).ListEvents, &evacv1.ListEventsRequest{Vm: name})
	return response.GetEvents(), err
}

// Revoke gives the host a notice. The caller ends the host at the deadline.
func (h *Host) Revoke(notice time.Duration) error {
	h.cluster.Logf("revoke %s with a notice of %v", h.Name, notice)
	_, err := CallAPI(h, (*apiserver.Server).RevokeHost, &evacv1.RevokeHostRequest{Name: h.Name, Notice: durationpb.New(notice)})
	return err
}

// SetGroupSize changes the cluster's group size, which convergence then requires.
func (h *Host) SetGroupSize(size int32) error {
	_, err := CallAPI(h, (*apiserver.Server).UpdateSettings, &evacv1.UpdateSettingsRequest{GroupSize: &size})
	if err == nil {
		h.cluster.groupSize.Store(size)
	}
	return err
}
