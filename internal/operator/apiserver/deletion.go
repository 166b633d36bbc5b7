package apiserver

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/provision"
)

// This file has the calls that can destroy the only copy of a disk. A caller who deletes a VM with a working disk means
// to destroy that disk. One who deletes a VM with a lost disk may believe that nothing is left, and must say otherwise.

const (
	// copyProbeTimeout bounds the read of a disk's record, and then the wait for one of its replica hosts.
	copyProbeTimeout = 2 * time.Second
	// confirmationTimeout bounds the delay of a deletion's response by the object store.
	confirmationTimeout = 5 * time.Second
)

// diskCondition says whether a running host has the current content of a disk.
type diskCondition uint8

const (
	diskWorking diskCondition = iota
	// diskSilent has a current replica on a host that is not known to be down, and does not answer.
	diskSilent
	// diskLost includes a disk whose recovery is blocked, because no copy is known to be current.
	diskLost
)

func isRecordedAsLost(vm *catalog.Summary) bool { return vm.DiskLost || vm.Record.RecoveryBlock != nil }

// classifyDisk takes whether a host of a complete replica has answered, and whether one is alive in gossip.
func classifyDisk(vm *catalog.Summary, hasAnswer, hasAliveHost bool) diskCondition {
	switch {
	case isRecordedAsLost(vm):
		return diskLost
	case hasAnswer:
		return diskWorking
	case hasAliveHost:
		return diskSilent
	}
	return diskLost
}

func (s *Server) hasRunningAgent(hosts []ids.HostID) bool {
	return slices.ContainsFunc(hosts, func(host ids.HostID) bool { return hoststate.GetGossipedState(s.Members, host).IsRunningAgent() })
}

// readDiskRecord returns the zero value and false if the disk's group does not answer.
func (s *Server) readDiskRecord(ctx context.Context, vm ids.VMID) (diskrecord.Record, bool) {
	ctx, cancel := context.WithTimeout(ctx, copyProbeTimeout)
	defer cancel()
	disk, err := diskrecord.Type.Read(ctx, s.Groups, vm)
	return disk, err == nil
}

// probeDiskCondition updates the disk's part of vm, unless its group does not answer.
func (s *Server) probeDiskCondition(ctx context.Context, vm *catalog.Summary) diskCondition {
	if disk, isRead := s.readDiskRecord(ctx, vm.Record.ID); isRead {
		vm.SetDisk(disk)
	}
	ctx, cancel := context.WithTimeout(ctx, copyProbeTimeout)
	defer cancel()
	hosts, hasAnswer := vm.ListCompleteHosts(), false
	errs := make(chan error, len(hosts))
	for _, host := range hosts {
		go func() {
			_, err := clockMethod.Call(ctx, s.Transport, host, struct{}{})
			errs <- err
		}()
	}
	for index := 0; index < len(hosts) && !hasAnswer; index++ {
		hasAnswer = <-errs == nil
	}
	return classifyDisk(vm, hasAnswer, s.hasRunningAgent(hosts))
}

// protectLostDisk precedes the deletion of vm. A forked copy requires acceptsDataLoss. So does a disk that does not work, whose
// objects it retains. retentionEnd is zero if it retains none. requiresLostDisk refuses a disk that works.
func (s *Server) protectLostDisk(ctx context.Context, vm catalog.Summary, acceptsDataLoss, requiresLostDisk bool) (retentionEnd time.Time, _ error) {
	name := vm.Record.Spec.Name
	switch condition := s.probeDiskCondition(ctx, &vm); {
	case vm.Record.Intent == vmrecord.IntentDeleted:
		return retentionEnd, nil
	case len(vm.ForkedHosts) > 0 && !acceptsDataLoss:
		return retentionEnd, newError(connect.CodeFailedPrecondition, "VM %s is unchanged, because %d forked copies of its disk have writes that no other copy has; "+
			"see evac status and evac vm disk delete-fork, or add --accept-data-loss (accept_data_loss in the API)", name, len(vm.ForkedHosts))
	case condition == diskWorking && requiresLostDisk:
		return retentionEnd, newError(connect.CodeFailedPrecondition, "VM %s is unchanged, because its disk works, and require_lost_disk is set; repeat the command", name)
	case condition == diskWorking:
		return retentionEnd, nil
	case condition == diskSilent && !acceptsDataLoss:
		return retentionEnd, newError(connect.CodeUnavailable, "VM %s is unchanged, because no host with a current copy of its disk answers", name)
	case !acceptsDataLoss:
		return retentionEnd, newError(connect.CodeFailedPrecondition, "VM %s is unchanged, because no host is known to have its current disk, so its checkpoints, its snapshots and the "+
			"replicas on hosts that are down are the only copies; see evac vm recover, or add --accept-data-loss (accept_data_loss in the API)", name)
	}
	ctx, cancel := context.WithTimeout(ctx, provision.CreateTimeout)
	defer cancel()
	retentionEnd, err := s.Provisioner.RetainObjects(ctx, vm.Record)
	if err != nil {
		return retentionEnd, newError(connect.CodeUnavailable, "VM %s is unchanged, because the object store must retain the last checkpoint of its lost disk: %w", name, err)
	}
	return retentionEnd, nil
}

// describeDeletion returns the outcome of a committed deletion. confirm stores it in the bucket.
func describeDeletion(ctx context.Context, retentionEnd time.Time, confirm func(context.Context) error) *evacv1.DeletionOutcome {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	outcome := &evacv1.DeletionOutcome{RetentionEndTime: convertOptionalTime(retentionEnd)}
	if err := confirm(ctx); err != nil {
		outcome.ObjectStoreError = err.Error()
	} else if retentionEnd.IsZero() {
		return nil
	}
	return outcome
}

// DeleteVM implements the API call of the same name. It returns when the name is free again.
func (s *Server) DeleteVM(ctx context.Context, request *evacv1.DeleteVMRequest) (*evacv1.DeleteVMResponse, error) {
	entry, err := s.resolveName(ctx, request.Name, request.VmId, true)
	if err != nil {
		return nil, err
	} else if entry.IsPendingReplacement() {
		return &evacv1.DeleteVMResponse{}, s.Provisioner.DeleteReplacement(ctx, entry, s.requireRevision(ctx, request.Revision))
	}
	retentionEnd, err := s.protectLostDisk(ctx, entry.Summary, request.AcceptDataLoss, false)
	if err == nil {
		err = s.Provisioner.DeleteVM(ctx, entry.Record, s.requireRevision(ctx, request.Revision))
	}
	if err != nil {
		return nil, err
	}
	confirm := func(ctx context.Context) error { return s.Provisioner.ConfirmDeletion(ctx, entry.Record) }
	return &evacv1.DeleteVMResponse{Deletion: describeDeletion(ctx, retentionEnd, confirm)}, nil
}

// ReplaceVM implements the API call of the same name.
func (s *Server) ReplaceVM(ctx context.Context, request *evacv1.ReplaceVMRequest) (*evacv1.ReplaceVMResponse, error) {
	spec, err := s.parseSpec(ctx, request.Spec)
	if err != nil {
		return nil, err
	}
	replaced, err := s.findVMToErase(ctx, spec.Name, request.VmId)
	if err != nil {
		return nil, err
	}
	precondition := s.requireRevision(ctx, request.Revision)
	// The catalog's copy can only lag, so a later revision there needs no allocation to be refused.
	if request.Revision != 0 && getRevision(replaced.Record) > request.Revision {
		return nil, precondition(replaced.Record)
	}
	var retentionEnd time.Time
	if !request.ValidateOnly || !request.AcceptDataLoss { // Only an accepted loss retains objects.
		if retentionEnd, err = s.protectLostDisk(ctx, replaced.Summary, request.AcceptDataLoss, request.RequireLostDisk); err != nil {
			return nil, err
		}
	}
	creation := provision.Request{Spec: spec, IsStopped: request.Stopped, IsRetained: !retentionEnd.IsZero(), IsValidation: request.ValidateOnly}
	entry, err := s.Provisioner.ReplaceVM(ctx, replaced.Record, creation, precondition)
	if err != nil {
		s.recordRefusal(ctx, spec, err)
		return nil, err
	} else if request.ValidateOnly {
		return &evacv1.ReplaceVMResponse{Vm: s.convertVM(replaced.Summary)}, nil
	}
	confirm := func(ctx context.Context) error { return s.Provisioner.ConfirmReplacement(ctx, replaced.Record.ID) }
	return &evacv1.ReplaceVMResponse{Vm: s.convertVM(entry.Summary), Deletion: describeDeletion(ctx, retentionEnd, confirm)}, nil
}

// validateNoLastCopy returns an error unless every disk of which host has a copy is known to work without it.
// isKnown is false if the cluster does not list host.
func (s *Server) validateNoLastCopy(ctx context.Context, host ids.HostID, hostName string, isKnown bool) error {
	const advice = "start the host, or add --accept-data-loss (accept_data_loss in the API)"
	readCtx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	entries, shardErrors := s.Catalog.ListEntries(readCtx)
	missing, err := s.Catalog.ReadMissingVMs(readCtx)
	gap, gapErr := s.Catalog.ReadRecoveryGap(readCtx)
	if err = cmp.Or(shardErrors.ToError(), err, gapErr); err != nil {
		return newError(connect.CodeUnavailable, "host %s is not removed, because the catalog cannot list the disks of which it has copies; %s: %v", hostName, advice, err)
	}
	if vm, isMissing := findMissingVM(missing, entries); isMissing {
		return newError(connect.CodeFailedPrecondition, "host %s is not removed, because it may have a copy of the disk of the missing VM %s; %s", hostName, cmp.Or(vm.Name, vm.ID.String()), advice)
	}
	for _, entry := range entries {
		if entry.Record.Intent == vmrecord.IntentDeleted {
			continue
		} else if slices.Contains(entry.ForkedHosts, host) {
			return newError(connect.CodeFailedPrecondition, "host %s is not removed, because it has a forked copy of the disk of VM %s; %s", hostName, entry.Record.Spec.Name, advice)
		} else if !s.mayHaveCopy(ctx, &entry.Summary, host) {
			continue
		}
		switch name := entry.Record.Spec.Name; s.probeDiskCondition(ctx, &entry.Summary) {
		case diskWorking:
		case diskSilent:
			return newError(connect.CodeUnavailable, "host %s is not removed, because no other host with a current copy of the disk of VM %s answers; %s", hostName, name, advice)
		case diskLost:
			return newError(connect.CodeFailedPrecondition, "host %s is not removed, because it has a copy of the lost disk of VM %s, and could never return with it; %s", hostName, name, advice)
		}
	}
	if gap.MayHideVM(host, isKnown) {
		return newError(connect.CodeFailedPrecondition, "host %s is not removed, because it was down during a recovery of the catalog, and may have the disk of a VM that this has missed; %s", hostName, advice)
	}
	return nil
}

// findMissingVM returns one that has had a disk, and is neither dismissed nor among entries again. Its hosts are unknown.
func findMissingVM(missing catalog.MissingVMs, entries []catalog.Entry) (catalog.MissingVM, bool) {
	for _, vm := range missing.ListUndismissed() {
		if !vm.IsReplacement && !slices.ContainsFunc(entries, func(entry catalog.Entry) bool { return vm.IsRestoredBy(entry.Record) }) {
			return vm, true
		}
	}
	return catalog.MissingVM{}, false
}

// mayHaveCopy reports whether host has a complete replica of vm. For a disk that is recorded as lost, any replica counts.
func (s *Server) mayHaveCopy(ctx context.Context, vm *catalog.Summary, host ids.HostID) bool {
	if isComplete := slices.Contains(vm.ListCompleteHosts(), host); isComplete || !isRecordedAsLost(vm) {
		return isComplete
	}
	disk, isRead := s.readDiskRecord(ctx, vm.Record.ID)
	return !isRead || disk.HasReplica(host) || slices.Contains(disk.FormerHosts, host)
}
