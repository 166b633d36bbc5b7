package rollout

import (
	"context"
	"slices"

	"evac/api/client"
	evacv1 "evac/api/evac/v1"
)

// needsUndo reports whether vm has the change of the rolling update id, or is about to get it.
func needsUndo(vm *evacv1.VM, id string) bool {
	isReverted := slices.Contains([]evacv1.RolloutPhase{evacv1.RolloutPhase_ROLLOUT_PHASE_ROLLING_BACK, evacv1.RolloutPhase_ROLLOUT_PHASE_ROLLED_BACK}, vm.Rollout.GetPhase())
	return vm.Rollout.GetId() == id && !vm.Rollout.Undo && !isReverted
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
