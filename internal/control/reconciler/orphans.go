package reconciler

import (
	"context"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
)

// resolveOrphans handles the local replicas that no leader of a VM group may be reconciling: those
// that have no contact with their group, as on a host that was down while the group moved away or was
// destroyed, and disk and address groups that missed the purge of their VM.
func (r *Reconciler) resolveOrphans(ctx context.Context) {
	orphans := map[ids.VMID]bool{}
	for _, info := range r.Groups.ListLocalGroups() {
		if info.Group.Kind != ids.KindCatalog {
			vm := ids.VMID(info.Group.Key)
			if _, hasVMGroup := r.Groups.GetLocalInfo(vm.GetGroup(ids.KindVM)); info.Leader == 0 || !hasVMGroup {
				orphans[vm] = true
			}
		} else if info.Leader == 0 {
			r.Groups.AddHints(info.Group, catalog.LocateGroup(ctx, r.Transport, r.Placer.Members, info.Group))
		}
	}
	for _, disk := range r.Provisioner.Disks.GetUsage().Replicas {
		if _, ok := r.Groups.GetLocalInfo(disk.GetGroup(ids.KindDisk)); !ok {
			orphans[disk] = true
		}
	}
	for vm := range orphans {
		r.group.Go(func() { r.resolveOrphan(ctx, vm) })
	}
}

// resolveOrphan removes the local replicas of a deleted VM. Those of another VM get its current
// hosts, from which they learn whether they are still members.
func (r *Reconciler) resolveOrphan(ctx context.Context, vm ids.VMID) {
	location := catalog.LocateVM(ctx, r.Transport, r.Placer.Members, vm)
	r.Groups.AddHints(vm.GetGroup(ids.KindVM), location.Voters)
	if !location.IsRemoved {
		return
	}
	for _, kind := range vmGroupKinds {
		if err := r.Groups.PurgeGroup(ctx, vm.GetGroup(kind), nil); err != nil {
			r.Logger.Debug("the replica of a deleted VM stays until the next pass", "error", err)
		}
	}
}
