package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cli/manifest"
	"evac/internal/control/backup"
)

// restartTimeout bounds the start of a VM that was stopped for a replacement which has failed.
const restartTimeout = 30 * time.Second

// replacementPacer limits the replacements of each entry with the key update. The zero value is ready, and safe for concurrent use.
type replacementPacer struct {
	mu    sync.Mutex
	slots map[*manifest.Group]*semaphore.Weighted
}

// acquireSlot lets the first VM of group be replaced alone, and then max_unavailable at a time.
func (p *replacementPacer) acquireSlot(ctx context.Context, group *manifest.Group) (release func(), err error) {
	if !group.HasPolicy() {
		return func() {}, nil
	}
	p.mu.Lock()
	slots, isFirst, limit := p.slots[group], p.slots[group] == nil, int64(max(group.Policy.MaxUnavailable, 1))
	if isFirst {
		defer p.mu.Unlock()
		if slots = semaphore.NewWeighted(limit); p.slots == nil {
			p.slots = map[*manifest.Group]*semaphore.Weighted{}
		}
		p.slots[group] = slots
		return func() { slots.Release(limit) }, slots.Acquire(ctx, limit)
	}
	p.mu.Unlock()
	return func() { slots.Release(1) }, slots.Acquire(ctx, 1)
}

// listReplacedVMs returns those of vms that are unchanged, in entries with further replacements. An earlier attempt may have failed because
// they are not ready. groups has the entry of each name.
func listReplacedVMs(vms []*evacv1.VM, groups map[string]*manifest.Group, changes []manifest.Change) []*evacv1.VM {
	isChanged, hasReplacement := map[string]bool{}, map[*manifest.Group]bool{}
	for _, change := range changes {
		isChanged[change.Spec.Name], hasReplacement[change.Group] = true, hasReplacement[change.Group] || change.DeletesExistingVM()
	}
	return slices.DeleteFunc(slices.Clone(vms), func(vm *evacv1.VM) bool { return isChanged[vm.Spec.Name] || !hasReplacement[groups[vm.Spec.Name]] })
}

// replaceVM does not create a VM again that was deleted meanwhile: that deletion is the later request.
func (s *applier) replaceVM(ctx context.Context, change manifest.Change) error {
	release, err := s.replacements.acquireSlot(ctx, change.Group)
	if err != nil {
		return err
	}
	defer release()
	if s.hasReplacementFailed.Load() {
		return newExitError(exitFailed, "it is unchanged, because another replacement is not ready")
	}
	if change.Existing = s.refreshState(ctx, change.Existing); !manifest.CompareVM(change.VM, change.Existing).DeletesExistingVM() {
		return newExitError(exitConflict, "it is unchanged, because its disk works again and needs no replacement; repeat the command")
	}
	response, err := s.sendReplacement(ctx, change)
	if s.printDeletion(change.Existing, response.GetDeletion()); err != nil || change.IsStopped {
		return err
	} else if err = s.requireProbe(ctx, response.Vm, true, s.requireBoot(ctx, response.Vm)); err != nil {
		s.hasReplacementFailed.Store(true)
		return fmt.Errorf("it was replaced, and evac vm snapshot list %s has its former snapshots: %w", change.Spec.Name, err)
	}
	return nil
}

// refreshState returns the current state of vm, which the return of its disk or a boot changes without a new revision. After another
// request's change or deletion it returns vm, for which the cluster refuses the next call.
func (s *session) refreshState(ctx context.Context, vm *evacv1.VM) *evacv1.VM {
	if current, err := s.refreshVM(ctx, vm); err == nil && current.Revision == vm.Revision {
		return current
	}
	return vm
}

// sendReplacement stops a guest that drains or whose disk is saved, and deletes it only if it has not been started since. It
// first checks that the new VM fits, so that a refusal costs the guest nothing.
func (s *applier) sendReplacement(ctx context.Context, change manifest.Change) (*evacv1.ReplaceVMResponse, error) {
	vm := change.Existing
	request := &evacv1.ReplaceVMRequest{Spec: change.Spec, Stopped: change.IsStopped, VmId: vm.Id, Revision: vm.Revision, AcceptDataLoss: s.options.acceptsDataLoss}
	request.RequireLostDisk = manifest.HasLostDisk(vm)
	if !change.SavesDisk() && (!change.Group.HasPolicy() || !isRunning(vm)) {
		return s.ReplaceVM(ctx, request)
	}
	var err error
	if vm.State != evacv1.VMState_VM_STATE_STOPPED {
		request.ValidateOnly = true
		if _, err := s.ReplaceVM(ctx, request); err != nil {
			return nil, err
		} else if vm, err = s.drainVM(ctx, vm, change.Group.GetPolicy().DrainTimeout); err != nil {
			return nil, err
		}
	}
	request.ValidateOnly = false
	if request.Revision, err = s.waitForDrainedRevision(ctx, vm); err == nil && change.SavesDisk() {
		if err = s.saveDisk(ctx, vm); err != nil {
			err = fmt.Errorf("it was not replaced, because its disk could not be saved: %w", err)
		}
	}
	var response *evacv1.ReplaceVMResponse
	if err == nil {
		response, err = s.ReplaceVM(ctx, request)
	}
	if err != nil && !isStopped(change.Existing) {
		s.hasReplacementFailed.Store(true)
		err = errors.Join(err, s.startFormerVM(ctx, vm))
	}
	return response, err
}

// saveDisk takes a new snapshot. A request with the name of an existing one would return that, even if it is of an earlier VM.
func (s *applier) saveDisk(ctx context.Context, vm *evacv1.VM) error {
	listing, err := s.ListSnapshots(ctx, &evacv1.ListSnapshotsRequest{Name: vm.Spec.Name})
	for snapshotTime := time.Now(); err == nil; snapshotTime = snapshotTime.Add(time.Second) {
		name := "replaced-" + snapshotTime.UTC().Format(backup.TimeLayout)
		if !slices.ContainsFunc(listing.Snapshots, func(snapshot *evacv1.Snapshot) bool { return snapshot.Name == name }) {
			_, err = s.CreateSnapshot(ctx, &evacv1.CreateSnapshotRequest{Name: vm.Spec.Name, VmId: vm.Id, Snapshot: name})
			break
		}
	}
	return err
}

// startFormerVM also follows an interruption. It starts no VM that has replaced vm.
func (s *applier) startFormerVM(ctx context.Context, vm *evacv1.VM) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), restartTimeout)
	defer cancel()
	if _, err := s.StartVM(ctx, &evacv1.StartVMRequest{Name: vm.Spec.Name, VmId: vm.Id}); err != nil {
		return fmt.Errorf("its former guest was not started again: %w", err)
	}
	return nil
}
