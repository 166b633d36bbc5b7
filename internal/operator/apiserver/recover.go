package apiserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/control/provision"
	"evac/internal/control/recovery"
)

const (
	recoveryTimeout     = 2 * time.Minute
	fullRecoveryTimeout = 15 * time.Minute
)

// RecoverGroups implements the API call of the same name.
func (s *Server) RecoverGroups(ctx context.Context, request *evacv1.RecoverGroupsRequest) (*evacv1.RecoverGroupsResponse, error) {
	if err := validateRecoveryRequest(request); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	timeout := recoveryTimeout
	if request.All {
		timeout = fullRecoveryTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	decisions := recovery.Request{IsDryRun: request.DryRun, Sources: request.Sources, AllowsStaleCopy: request.AllowFormerCopy, Ignored: request.Ignored}
	var result recovery.Result
	switch {
	case request.All:
		result = s.Recoverer.RecoverAll(ctx, decisions)
	case request.Vm == "":
		result = s.Recoverer.RecoverCatalog(ctx, decisions)
	default:
		summary, err := s.findVMToRecover(ctx, request)
		if err != nil {
			return nil, err
		}
		result = s.Recoverer.RecoverVM(ctx, summary, decisions)
	}
	response, failures := convertRecovery(result, request)
	if request.All || request.DryRun {
		for _, failure := range failures {
			response.Failures = append(response.Failures, failure.Error())
		}
		return response, nil
	}
	if len(result.Groups) > 0 || slices.ContainsFunc(result.VMs, func(vm recovery.VMResult) bool { return vm.Plan.Action != recovery.ActionRefuse }) {
		provision.NoteEffect(ctx)
	}
	return response, errors.Join(failures...)
}

func validateRecoveryRequest(request *evacv1.RecoverGroupsRequest) error {
	switch {
	case request.All && request.Vm != "":
		return errors.New("all and vm cannot be combined")
	case request.VmId != "" && request.Vm == "":
		return errors.New("vm_id needs vm")
	case request.AllowFormerCopy && request.Vm == "":
		return errors.New("allow_former_copy needs vm")
	case len(request.Sources) > 0 && request.Vm == "":
		return errors.New("sources needs vm")
	case len(request.Sources) > 0 && request.AllowFormerCopy:
		return errors.New("sources and allow_former_copy cannot be combined")
	case slices.Contains(slices.Concat(request.Sources, request.Ignored), ""):
		return errors.New("a name in sources or ignored is empty")
	}
	return nil
}

func convertRecovery(result recovery.Result, request *evacv1.RecoverGroupsRequest) (_ *evacv1.RecoverGroupsResponse, failures []error) {
	response := &evacv1.RecoverGroupsResponse{Warnings: result.Warnings, DownHosts: result.DownHosts, DownGateways: result.DownGateways}
	for _, group := range result.Groups {
		response.RecoveredGroups = append(response.RecoveredGroups, group.String())
	}
	failures = result.Failures
	for _, vm := range result.VMs {
		plan := &evacv1.RecoveryPlan{Vm: vm.Name, VmId: vm.ID.String(), Action: string(vm.Plan.Action), Source: vm.Source, Losses: vm.Plan.Losses}
		for _, described := range vm.Copies {
			plan.Copies = append(plan.Copies, &evacv1.RecoveryCopy{Name: described.Name, Description: described.Description})
		}
		response.Plans = append(response.Plans, plan)
		switch disk := vm.Plan.Disk; {
		case request.Vm == "" && errors.Is(vm.Err, recovery.ErrDeleted): // It was not asked for, and is gone as expected.
		case vm.Err != nil:
			failures = append(failures, fmt.Errorf("VM %s: %w", vm.Name, vm.Err))
		case request.All:
			response.RecoveredVms = append(response.RecoveredVms, vm.Name)
		case disk != nil && disk.IsNamed && disk.Source.IsStale:
			response.FormerCopyHost = vm.Source
		}
	}
	return response, failures
}

// findVMToRecover takes request.Vm for an ID if no VM has that name. An ID also selects a VM that the catalog does not list.
func (s *Server) findVMToRecover(ctx context.Context, request *evacv1.RecoverGroupsRequest) (catalog.Summary, error) {
	entry, err := s.findTargetVM(ctx, request.Vm, request.VmId)
	if vm, parseErr := ids.Parse[ids.VMID](request.Vm); errors.Is(err, catalog.ErrNotFound) && parseErr == nil && vm.String() == request.Vm {
		for _, summary := range s.Catalog.DiscoverVMs(ctx).VMs {
			if summary.Record.ID == vm && summary.Record.Revision > 0 && cmp.Or(request.VmId, request.Vm) == request.Vm {
				return summary, nil
			}
		}
	}
	return entry.Summary, err
}

// DismissMissingVM implements the API call of the same name.
func (s *Server) DismissMissingVM(ctx context.Context, request *evacv1.DismissMissingVMRequest) (*evacv1.DismissMissingVMResponse, error) {
	dismissed, err := s.Catalog.DismissMissingVM(ctx, request.Name)
	if err != nil {
		return nil, err
	}
	return &evacv1.DismissMissingVMResponse{VmId: dismissed.ID.String()}, nil
}

// DeleteForkedCopy implements the API call of the same name.
func (s *Server) DeleteForkedCopy(ctx context.Context, request *evacv1.DeleteForkedCopyRequest) (*evacv1.DeleteForkedCopyResponse, error) {
	entry, err := s.findVMToErase(ctx, request.Name, request.VmId)
	if err != nil {
		return nil, err
	}
	host, err := s.findAgent(ctx, request.Host)
	if err != nil {
		return nil, err
	}
	if err := s.Recoverer.Disks.DeleteFork(ctx, entry.Record.ID, host.ID); err != nil {
		return nil, fmt.Errorf("VM %s on host %s: %w", request.Name, host.Name, err)
	}
	return &evacv1.DeleteForkedCopyResponse{}, nil
}
