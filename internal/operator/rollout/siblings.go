package rollout

import (
	"maps"
	"slices"
	"strings"
	"time"

	evacv1 "evac/api/evac/v1"
)

// A run may cover only a part of a group, as the undo of one VM does. It then counts the other VMs of the group, its siblings,
// against its limit while another command updates them. That command already counts the run's members.

// successionTime is how long the other command may need to begin its next VM. Commands share no lock, so the run waits that long first.
const successionTime = 6 * pollInterval

// getGroupName removes the number of a member from name.
func getGroupName(name string) string {
	if prefix, isNumbered := strings.CutSuffix(strings.TrimRight(name, "0123456789"), "-"); isNumbered {
		return prefix
	}
	return name
}

// isSameGroup tells a group from separate entries such as node-1 and node-2, which have neither the same labels nor a common update.
func isSameGroup(a, b *evacv1.VM) bool {
	hasCommonUpdate := slices.ContainsFunc([]string{a.Rollout.GetId(), a.PendingUpdate.GetId()}, func(id string) bool {
		return id != "" && (id == b.Rollout.GetId() || id == b.PendingUpdate.GetId())
	})
	return getGroupName(a.Spec.Name) == getGroupName(b.Spec.Name) && (hasCommonUpdate || maps.Equal(a.Spec.Labels, b.Spec.Labels))
}

// selectSiblings returns those of vms that are in the group of a member, and are no member. It omits those that
// wait for the run's own update.
func (r *run) selectSiblings(vms []*evacv1.VM) []*evacv1.VM {
	isMember, groups := map[string]bool{}, map[string][]*evacv1.VM{}
	for _, m := range r.members {
		name := getGroupName(m.VM.Spec.Name)
		isMember[m.VM.Spec.Name], groups[name] = true, append(groups[name], m.VM)
	}
	return slices.DeleteFunc(slices.Clone(vms), func(vm *evacv1.VM) bool {
		isOwn := r.Targets[0].Spec != nil && vm.PendingUpdate.GetId() == r.ID
		return isOwn || isMember[vm.Spec.Name] || vm.State == evacv1.VMState_VM_STATE_DELETING ||
			!slices.ContainsFunc(groups[getGroupName(vm.Spec.Name)], func(member *evacv1.VM) bool { return isSameGroup(member, vm) })
	})
}

// siblingTracker is ready for use as a zero value.
type siblingTracker struct {
	updating []string
	// activeTime is when a sibling was last in a rollout, or else that of the first observation.
	activeTime time.Time
}

// observeVMs counts the siblings in a rollout. Within successionTime, it also counts as many that wait for one as may replace them.
func (t *siblingTracker) observeVMs(siblings []*evacv1.VM, now time.Time) {
	var active, waiting []string
	for _, vm := range siblings {
		if IsActive(vm.Rollout) {
			active = append(active, vm.Spec.Name)
		} else if GetUnfinishedID(vm) != "" && vm.PendingUpdate != nil {
			waiting = append(waiting, vm.Spec.Name)
		}
	}
	if len(active) > 0 || t.activeTime.IsZero() {
		t.activeTime = now
	}
	if len(active) == 0 && now.Sub(t.activeTime) < successionTime {
		active = waiting[:min(len(waiting), max(len(t.updating), 1))]
	}
	t.updating = active
}
