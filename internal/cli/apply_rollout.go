package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/workqueue"
	"evac/internal/cli/manifest"
	"evac/internal/operator/rollout"
)

const drainPollInterval = time.Second

// countClients returns those of each VM whose owner knows them.
func (s *session) countClients(ctx context.Context, vms []*evacv1.VM) map[string]int {
	counts := map[string]int{}
	for name, instance := range rollout.FetchInstances(ctx, s.Client, vms) {
		if instance.ClientCount != nil {
			counts[name] = int(*instance.ClientCount)
		}
	}
	return counts
}

// recordUpdate precedes all changes, and returns the ID of their update. The cluster then knows the latest update even if it
// fails before any rollout, and knows which earlier one the manifest has abandoned.
func (s *applier) recordUpdate(ctx context.Context, changes []manifest.Change) (id string, _ error) {
	entries, planned := s.listEntries(changes), map[string]manifest.Change{}
	id = rollout.ChooseID(entries, time.Now())
	for _, change := range changes {
		planned[change.Spec.Name] = change
	}
	hasRollouts := s.hasRollouts(changes)
	var requests []*evacv1.SetPendingUpdateRequest
	for _, entry := range entries {
		for _, vm := range entry.Members {
			if request := newPendingUpdateRequest(vm, planned[vm.Spec.Name], id); request != nil && (hasRollouts || !request.WithoutRollout) {
				requests = append(requests, request)
			}
		}
	}
	return id, s.setPendingUpdates(ctx, requests)
}

// hasRollouts reports whether the cluster has, or changes begin, a rollout that an undo could revert.
func (s *applier) hasRollouts(changes []manifest.Change) bool {
	return rollout.FindLatest(s.existing) != nil || slices.ContainsFunc(changes, func(change manifest.Change) bool { return change.IsInPlace })
}

// recordReplacements gives the update id to the VMs that have replaced others. Most have inherited it, but recordUpdate skips a VM with a lost disk.
func (s *applier) recordReplacements(ctx context.Context, changes []manifest.Change, id string) error {
	var requests []*evacv1.SetPendingUpdateRequest
	hasRollouts := s.hasRollouts(changes)
	for _, change := range changes {
		if hasRollouts && change.Action == manifest.ActionReplace && !change.IsInPlace {
			requests = append(requests, &evacv1.SetPendingUpdateRequest{Name: change.Spec.Name, RolloutId: id, WithoutRollout: true})
		}
	}
	return s.setPendingUpdates(ctx, requests)
}

func (s *applier) setPendingUpdates(ctx context.Context, requests []*evacv1.SetPendingUpdateRequest) error {
	return cmp.Or(mapConcurrently(requests, maxConcurrentCalls, func(request *evacv1.SetPendingUpdateRequest) error {
		// The change of a deleted VM reports that.
		if _, err := s.SetPendingUpdate(ctx, request); err != nil && connect.CodeOf(err) != connect.CodeNotFound {
			return fmt.Errorf("record the update of VM %s: %w", request.Name, err)
		}
		return nil
	})...)
}

// newPendingUpdateRequest returns nil if the update id has nothing to record for vm. change is zero for an unchanged VM.
func newPendingUpdateRequest(vm *evacv1.VM, change manifest.Change, id string) *evacv1.SetPendingUpdateRequest {
	request := &evacv1.SetPendingUpdateRequest{Name: vm.Spec.Name, VmId: vm.Id, RolloutId: id, RolloutStartTime: vm.Rollout.GetStartTime()}
	switch unfinishedID := rollout.GetUnfinishedID(vm); {
	case rollout.IsActive(vm.Rollout), manifest.HasLostDisk(vm): // An undo must still cancel the former. The groups of the latter may not answer.
		return nil
	case change.IsInPlace, change.DeletesExistingVM() && vm.Rollout != nil:
	case change.ChangesSpec:
		request.WithoutRollout = true
	case unfinishedID != "":
		request.RolloutId, request.Abandoned = unfinishedID, true
	default:
		return nil
	}
	return request
}

// rollGroups makes the changes that are in place, group by group, and sets their results in reports.
func (s *applier) rollGroups(ctx context.Context, changes []manifest.Change, reports []changeReport, id string) (failure error) {
	var groups []*manifest.Group
	for index, change := range changes {
		if change.IsInPlace {
			if reports[index].Result = "skipped"; !slices.Contains(groups, change.Group) {
				groups = append(groups, change.Group)
			}
		}
	}
	if err := cmp.Or(mapConcurrently(changes, maxConcurrentChanges, func(change manifest.Change) error { return s.addMemberLabel(ctx, change) })...); err != nil {
		return err
	}
	for _, group := range groups {
		var results map[string]error
		results, failure = s.rollGroup(ctx, group, changes, id)
		for index, change := range changes {
			if err, isMember := results[change.Spec.Name]; isMember && change.IsInPlace && !errors.Is(err, rollout.ErrSkipped) {
				reports[index].setResult(err)
			}
		}
		if failure != nil {
			return fmt.Errorf("the rollout of %s has not finished: %w", group.Spec.Name, failure)
		}
	}
	return nil
}

// addMemberLabel precedes the rollout of change, because a rollback or an undo removes the labels that a rollout has added.
func (s *applier) addMemberLabel(ctx context.Context, change manifest.Change) error {
	vm, groupName := change.Existing, change.Spec.Labels[manifest.MemberLabel]
	if !change.IsInPlace || groupName == "" || vm.Spec.Labels[manifest.MemberLabel] == groupName || rollout.IsActive(vm.Rollout) {
		return nil
	}
	spec := proto.CloneOf(vm.Spec)
	proto.Merge(spec, &evacv1.VMSpec{Labels: map[string]string{manifest.MemberLabel: groupName}})
	if _, err := s.UpdateVM(ctx, &evacv1.UpdateVMRequest{Spec: spec, VmId: vm.Id, Revision: vm.Revision}); err != nil {
		return fmt.Errorf("add the label %s to VM %s: %w", manifest.MemberLabel, spec.Name, err)
	}
	return nil
}

// listEntries describes the groups as they were compared with the manifest.
func (s *applier) listEntries(changes []manifest.Change) (entries []rollout.Entry) {
	existing, isOutdated := map[string]*evacv1.VM{}, map[string]bool{}
	for _, vm := range s.existing {
		existing[vm.Spec.Name] = vm
	}
	for _, change := range changes {
		isOutdated[change.Spec.Name] = change.IsInPlace
	}
	for _, desired := range s.desired { // The VMs of a group are adjacent.
		if len(entries) == 0 || entries[len(entries)-1].Spec != desired.Group.Spec {
			entries = append(entries, rollout.Entry{Spec: desired.Group.Spec})
		}
		if entry, vm := &entries[len(entries)-1], existing[desired.Spec.Name]; vm != nil {
			if entry.Members = append(entry.Members, vm); isOutdated[vm.Spec.Name] {
				entry.Outdated = append(entry.Outdated, vm)
			}
		}
	}
	return entries
}

// rollGroup returns the result of each member, and an error unless all have succeeded.
func (s *applier) rollGroup(ctx context.Context, group *manifest.Group, changes []manifest.Change, id string) (map[string]error, error) {
	listing, err := s.ListVMs(ctx, &evacv1.ListVMsRequest{})
	if err != nil {
		return nil, err
	}
	current, planned := map[string]*evacv1.VM{}, map[string]manifest.Change{}
	for _, vm := range listing.Vms {
		current[vm.Spec.Name] = vm
	}
	update := rollout.Update{API: s.Client, ID: id, Policy: group.GetPolicy(), Report: s.printMessage}
	for _, change := range changes {
		if planned[change.Spec.Name] = change; change.Group == group && change.IsSurge && change.Action != manifest.ActionDelete {
			update.SurgeNames = append(update.SurgeNames, change.Spec.Name)
		}
	}
	for _, vm := range slices.DeleteFunc(slices.Clone(s.desired), func(vm manifest.VM) bool { return vm.Group != group }) {
		target := rollout.Target{VM: current[vm.Spec.Name], Spec: vm.Spec, IsStopped: vm.IsStopped}
		if change := planned[vm.Spec.Name]; change.IsInPlace { // Another VM of that name was not compared with the manifest.
			target.VM, target.Spec = change.Existing, change.Spec
		} else if target.VM == nil {
			return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("VM %s has been deleted", vm.Spec.Name))
		}
		update.Targets = append(update.Targets, target)
	}
	update.IsOutdated = func(target rollout.Target, vm *evacv1.VM) bool {
		change := planned[target.Spec.Name]
		return change.IsInPlace && s.options.getMissingFlag(manifest.CompareVM(change.VM, vm)) == "" && manifest.NeedsRollout(change.VM, vm)
	}
	errs, failure := update.Run(ctx)
	results := map[string]error{}
	for index, target := range update.Targets {
		name, err := target.Spec.Name, errs[index]
		if change := planned[name]; err == nil && change.IsInPlace {
			err = s.applyRemainder(ctx, change)
		}
		if results[name] = err; err != nil && !errors.Is(err, rollout.ErrSkipped) {
			failure = cmp.Or(failure, fmt.Errorf("VM %s: %w", name, err))
		}
	}
	return results, failure
}

// applyRemainder compares a VM with the manifest again. Its rollout may have been for another manifest, or another request
// may have changed the VM so that none began.
func (s *applier) applyRemainder(ctx context.Context, planned manifest.Change) error {
	vm, err := s.refreshVM(ctx, planned.Existing)
	switch change := manifest.CompareVM(planned.VM, vm); {
	case err != nil || change.Action == "":
		return err
	case change.Action == manifest.ActionUpdate || change.Action == manifest.ActionStart:
		return s.applyChange(ctx, change)
	default:
		return newExitError(exitConflict, "it still differs from the manifest (%s); repeat the command", change.Detail)
	}
}

// deleteSurgeVMs drains and deletes those that changes have created or started.
func (s *applier) deleteSurgeVMs(ctx context.Context, changes []manifest.Change) error {
	var deletions []manifest.Change
	for _, change := range changes {
		if !change.IsSurge || change.Action == manifest.ActionDelete {
			continue
		}
		response, err := s.GetVM(ctx, &evacv1.GetVMRequest{Name: change.Spec.Name})
		if err == nil && change.Group.HasSurgeVM(response.Vm) {
			deletions = append(deletions, manifest.Change{VM: change.VM, Action: manifest.ActionDelete, Existing: response.Vm})
		} else if err != nil && connect.CodeOf(err) != connect.CodeNotFound {
			return fmt.Errorf("delete the surge VM %s: %w", change.Spec.Name, err)
		}
	}
	return cmp.Or(s.applyConcurrently(ctx, deletions)...)
}

// beginDrain returns change with the state of its VM after that.
func (s *applier) beginDrain(ctx context.Context, change manifest.Change) (manifest.Change, error) {
	if change.Action != manifest.ActionDelete || !change.Group.HasPolicy() {
		return change, nil
	}
	if !isRunning(change.Existing) { // It may have booted during the earlier changes.
		change.Existing = s.refreshState(ctx, change.Existing)
	}
	vm := change.Existing
	if rollout.IsActive(vm.Rollout) { // It may still have clients, and its rollout changes what the manifest was compared with.
		return change, newExitError(exitConflict, "it is in a rollout; repeat the command after evac rollout status --wait %s", vm.Spec.Name)
	} else if !isRunning(vm) || vm.DrainEndTime != nil {
		return change, nil
	}
	drained, err := s.drainVM(ctx, vm, change.Group.Policy.DrainTimeout)
	change.Existing = cmp.Or(drained, vm)
	return change, err
}

// drainVM fails if vm has changed, and returns its new state.
func (s *applier) drainVM(ctx context.Context, vm *evacv1.VM, timeout time.Duration) (*evacv1.VM, error) {
	response, err := s.DrainVM(ctx, &evacv1.DrainVMRequest{Name: vm.Spec.Name, VmId: vm.Id, Revision: vm.Revision, Timeout: durationpb.New(timeout)})
	if err == nil {
		s.printMessage(vm.Spec.Name + ": draining")
	}
	return response.GetVm(), err
}

// waitForDrainedRevision is waitUntilDrained, but returns the revision that vm has unless another request has changed it.
func (s *session) waitForDrainedRevision(ctx context.Context, vm *evacv1.VM) (revision uint64, err error) {
	if revision = vm.Revision; vm.DrainEndTime != nil {
		revision++ // The end of a drain is one change.
	}
	_, err = s.waitUntilDrained(ctx, vm)
	return revision, err
}

// waitUntilDrained returns vm once it has stopped, unless it does not drain. It fails if a request has canceled the drain.
func (s *session) waitUntilDrained(ctx context.Context, vm *evacv1.VM) (_ *evacv1.VM, err error) {
	isEnding := func(vm *evacv1.VM) bool {
		return vm.DrainEndTime != nil || vm.State == evacv1.VMState_VM_STATE_STOPPING
	}
	if !isEnding(vm) {
		return vm, nil
	}
	if vm, err = s.waitWhile(ctx, vm, isEnding); err == nil && vm.State != evacv1.VMState_VM_STATE_STOPPED {
		return vm, newExitError(exitConflict, "VM %s is %s after its drain, expected stopped; see evac events --vm %[1]s", vm.Spec.Name, describeVMState(vm))
	}
	return vm, err
}

// waitWhile returns the first state of vm that isPending rejects. The cluster bounds that time.
func (s *session) waitWhile(ctx context.Context, vm *evacv1.VM, isPending func(*evacv1.VM) bool) (_ *evacv1.VM, err error) {
	for isFirstPoll := true; err == nil && isPending(vm); isFirstPoll = false {
		if !isFirstPoll {
			err = workqueue.Sleep(ctx, drainPollInterval)
		}
		if err == nil {
			vm, err = s.refreshVM(ctx, vm)
		}
	}
	return vm, err
}
