package rollout

import (
	"context"
	"slices"

	"evac/api/client"
	evacv1 "evac/api/evac/v1"
)

// needsUndo reports whether vm has the change of the rolling update id, or is about to get it. It still has that after a failed undo.
func needsUndo(vm *evacv1.VM, id string) bool {
	return vm.Rollout.GetId() == id && vm.Rollout.GetCanUndo()
}

// KeepsUndoneImage reports whether vm has an image that the update id has given to one of vms, and has no former disk to return to.
func KeepsUndoneImage(vm *evacv1.VM, id string, vms []*evacv1.VM) bool {
	hasReceivedImage := func(rollout *evacv1.Rollout) bool { return rollout.GetImage() != rollout.GetFormerImage() }
	return !hasReceivedImage(vm.Rollout) && slices.ContainsFunc(vms, func(other *evacv1.VM) bool {
		image := other.Rollout.GetImage()
		if other.Rollout.GetUndo() {
			image = other.Rollout.FormerImage
		}
		return other.Rollout.GetId() == id && hasReceivedImage(other.Rollout) && image == vm.Spec.Image
	})
}

// cancelActiveRollout does nothing unless vm is about to get the change that u undoes. A rollout that has ended since
// the listing is refused, and is then reverted like the others.
func (u Update) cancelActiveRollout(ctx context.Context, vm *evacv1.VM) error {
	if !IsActive(vm.Rollout) || !needsUndo(vm, u.ID) {
		return nil
	}
	_, err := u.API.UndoRollout(ctx, &evacv1.UndoRolloutRequest{Name: vm.Spec.Name, VmId: vm.Id, Revision: vm.Revision})
	if client.GetRefusal(err) == client.RefusalOutdated {
		return nil
	}
	return err
}

// cancelLateRollouts covers the members that the update has begun after the start of its undo.
func (r *run) cancelLateRollouts(ctx context.Context) error {
	for _, m := range r.members {
		if isUndoRun := m.Spec == nil; isUndoRun && m.err == nil {
			if err := r.cancelActiveRollout(ctx, m.current); err != nil {
				return err
			}
		}
	}
	return nil
}

// PrepareUndo cancels the active rollouts of the latest rolling update of vms, of which there must be one. It returns the
// update that reverts the others.
func PrepareUndo(ctx context.Context, api *client.Client, vms []*evacv1.VM) (Update, error) {
	id := FindLatest(vms).Id
	update := Update{API: api, ID: id, IsOutdated: func(_ Target, vm *evacv1.VM) bool { return needsUndo(vm, id) }}
	for _, vm := range vms {
		if err := update.cancelActiveRollout(ctx, vm); err != nil {
			return update, err
		}
		update.Targets = append(update.Targets, Target{VM: vm, IsStopped: vm.State == evacv1.VMState_VM_STATE_STOPPED && !IsActive(vm.Rollout)})
	}
	return update, nil
}
