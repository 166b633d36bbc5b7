package reconciler

import (
	"context"
	"errors"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/base/retry"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
)

// maxOrphanResolutionCount is low because each resolution asks every catalog shard, and because most groups of an
// overloaded host lack a leader.
const maxOrphanResolutionCount = 2

// resolveOrphans handles the local replicas that no leader of a VM group may be reconciling: those
// that have no contact with their group, as on a host that was down while the group moved away or was
// destroyed, and disk and address groups that missed the purge of their VM.
func (r *Reconciler) resolveOrphans(ctx context.Context) {
	// Long round trips leave replicas without a leader too, and the lookups would add to their cause.
	if r.Transport.GetCongestion().IsDelayed() {
		return
	}
	candidates := slices.Concat(r.Provisioner.Disks.GetUsage().Replicas, r.ListUnconfirmedVMs())
	for _, info := range r.Groups.ListLocalGroups() {
		if info.Group.Kind != ids.KindCatalog {
			candidates = append(candidates, ids.VMID(info.Group.Key))
		} else if info.Leader == 0 {
			r.Groups.AddHints(info.Group, catalog.LocateGroup(ctx, r.Transport, r.Placer.Members, info.Group))
		}
	}
	slices.Sort(candidates)
	isOrphan := r.newOrphanTest()
	for _, vm := range slices.Compact(candidates) {
		if isOrphan(vm) {
			r.separationQueue.Add(vm)
			r.orphanQueue.Add(vm)
		}
	}
}

// newOrphanTest returns a function that reports whether resolveOrphan has work for a VM.
func (r *Reconciler) newOrphanTest() func(ids.VMID) bool {
	disks, unconfirmed := r.Provisioner.Disks.GetUsage().Replicas, r.ListUnconfirmedVMs()
	return func(vm ids.VMID) bool {
		_, hasVMGroup := r.Groups.GetLocalInfo(vm.GetGroup(ids.KindVM))
		// The local tombstone of a deleted VM's group ends its guest.
		return slices.Contains(unconfirmed, vm) || slices.ContainsFunc(vmGroupKinds, func(kind ids.GroupKind) bool {
			if info, exists := r.Groups.GetLocalInfo(vm.GetGroup(kind)); exists {
				return info.Leader == 0 || !hasVMGroup
			}
			return kind == ids.KindDisk && slices.Contains(disks, vm)
		})
	}
}

// resolveOrphan removes the local replicas of a deleted VM. Those of another VM get its current
// hosts, from which they learn whether they are still members.
func (r *Reconciler) resolveOrphan(ctx context.Context, vm ids.VMID) error {
	if err := r.orphanSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.orphanSlots.Release(1)
	defer r.Groups.GetWorkLimit().AcquireSlot(ctx, nil, func() retry.Priority { return retry.PriorityDeferrable }).Release()
	// An overload leaves most groups without a leader, and ends before their turn.
	if !r.newOrphanTest()(vm) {
		return nil
	}
	location := catalog.LocateVM(ctx, r.Transport, r.Placer.Members, vm)
	r.Groups.AddHints(vm.GetGroup(ids.KindVM), location.Voters)
	var kinds []ids.GroupKind
	if location.IsRemoved {
		kinds = vmGroupKinds
	} else if len(location.Voters) == 0 {
		kinds = r.listUnlistedRemainders(ctx, vm)
	}
	for _, kind := range kinds {
		if err := r.Groups.PurgeGroup(ctx, vm.GetGroup(kind), nil); err != nil {
			r.Logger.Debug("the replica of a deleted VM stays until the next pass", "error", err)
		}
	}
	return nil
}

// listUnlistedRemainders returns the groups of vm that a deletion or a failed creation has left, although a recovery
// of the catalog has lost the tombstone or the entry that says so.
func (r *Reconciler) listUnlistedRemainders(ctx context.Context, vm ids.VMID) []ids.GroupKind {
	ctx, cancel := context.WithTimeout(ctx, 2*stepTimeout)
	defer cancel()
	if !r.Catalog.IsUnlisted(ctx, vm) {
		return nil
	}
	group := vm.GetGroup(ids.KindVM)
	// Any agent may have a tombstone of the group.
	r.Groups.AddHints(group, slices.Concat(r.Groups.GetHints(group), []ids.HostID{r.Transport.GetHost()}, membership.ListAgents(r.Placer.Members)))
	if _, err := r.Groups.GetGroupInfo(ctx, group); errors.Is(err, multiraft.ErrGroupNotFound) {
		return vmGroupKinds
	} else if !errors.Is(err, multiraft.ErrGroupUnknown) {
		return nil
	}
	// Every voter of the local groups has answered that it never had the VM group. They are the voters that the
	// creation chose, because only the leader of the VM group changes them.
	disk, _, hasDiskGroup := diskrecord.Type.GetLocal(r.Groups, vm)
	if hasDiskGroup && disk.Epoch == 0 {
		return vmGroupKinds
	}
	// Without its record, nothing shows that the disk was never attached.
	if _, hasAddressGroup := r.Groups.GetLocalInfo(vm.GetGroup(ids.KindAddress)); hasAddressGroup && !hasDiskGroup {
		return []ids.GroupKind{ids.KindAddress}
	}
	return nil
}
