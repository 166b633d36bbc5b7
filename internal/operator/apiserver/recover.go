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
)

const (
	recoveryTimeout     = 2 * time.Minute
	fullRecoveryTimeout = 15 * time.Minute
	// backupComparisonTimeout bounds the delay of a recovery by an outage of the object store.
	backupComparisonTimeout = 15 * time.Second
)

// RecoverGroups implements the API call of the same name.
func (s *Server) RecoverGroups(ctx context.Context, request *evacv1.RecoverGroupsRequest) (_ *evacv1.RecoverGroupsResponse, err error) {
	var recovery provision.Recovery
	var formerCopyHost string
	switch {
	case request.All && request.Vm != "":
		return nil, newError(connect.CodeInvalidArgument, "all and vm cannot be combined")
	case request.VmId != "" && request.Vm == "":
		return nil, newError(connect.CodeInvalidArgument, "vm_id needs vm")
	case request.AllowFormerCopy && request.Vm == "":
		return nil, newError(connect.CodeInvalidArgument, "allow_former_copy needs vm")
	case request.All:
		ctx, cancel := context.WithTimeout(ctx, fullRecoveryTimeout)
		defer cancel()
		recovery = s.Provisioner.RecoverAll(ctx)
		if slices.ContainsFunc(recovery.Groups, func(group ids.GroupID) bool { return slices.Contains(catalog.ListGroups(), group) }) {
			if err := s.compareWithBackups(ctx); err != nil {
				recovery.Failures = append(recovery.Failures, err)
			}
		}
	default:
		recovery.Groups, formerCopyHost, err = s.recoverSelectedGroups(ctx, request)
	}
	response := &evacv1.RecoverGroupsResponse{RecoveredVms: recovery.VMs, FormerCopyHost: formerCopyHost}
	for _, group := range recovery.Groups {
		response.RecoveredGroups = append(response.RecoveredGroups, group.String())
	}
	for _, failure := range recovery.Failures {
		response.Failures = append(response.Failures, failure.Error())
	}
	return response, err
}

// compareWithBackups follows a recovery of the catalog, whose survivors may have missed the creation of a VM.
func (s *Server) compareWithBackups(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, backupComparisonTimeout)
	defer cancel()
	vms, err := s.Backups.FindUnlistedVMs(ctx)
	if err != nil {
		return fmt.Errorf("the recovered catalog was not compared with the object store; compare evac vm list with the VMs that you expect: %w", err)
	} else if len(vms) > 0 {
		return fmt.Errorf("the object store has the VMs with IDs %v, which the recovered catalog does not list; start their hosts, or name them to evac cluster restore", vms)
	}
	return nil
}

func (s *Server) recoverSelectedGroups(ctx context.Context, request *evacv1.RecoverGroupsRequest) (groups []ids.GroupID, formerCopyHost string, err error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if request.Vm == "" {
		groups, err = s.Provisioner.RecoverCatalog(ctx)
		return groups, "", err
	}
	summary, err := s.findVMToRecover(ctx, request)
	if err != nil {
		return nil, "", err
	}
	return s.Provisioner.RecoverVM(ctx, summary, request.AllowFormerCopy)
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
