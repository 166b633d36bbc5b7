package reconciler

import (
	"context"
	"slices"
	"sync"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/addressrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// republishMethod asks a host to publish the VMs of a shard again, if it leads their groups.
var republishMethod = transport.Method[catalog.Shard, struct{}]{Name: "reconciler.republish", Class: linksched.ClassControl}

// rebuildShard completes the forced recovery of a shard that this host leads. It does not depend on the
// request that started the recovery.
func (r *Reconciler) rebuildShard(ctx context.Context, shard catalog.Shard) error {
	rebuildCtx, cancel := context.WithTimeout(ctx, catalog.RebuildTimeout)
	defer cancel()
	isRebuilt, err := r.Catalog.RebuildShard(rebuildCtx, shard)
	if err != nil {
		r.Logger.Warn("a recovered catalog shard is not rebuilt yet", "shard", shard, "error", err)
	}
	if !isRebuilt {
		return err
	}
	ctx, cancel = context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, host := range membership.ListAgents(r.Placer.Members) {
		// A host that misses this call publishes after its next audit.
		calls.Go(func() { _, _ = republishMethod.Call(ctx, r.Transport, host, shard) })
	}
	calls.Wait()
	return nil
}

// removeDestroyedVMs repeats, in the background, the removals that the forced recovery of a shard has discarded.
// It also ends the reports of missing VMs that are back.
func (r *Reconciler) removeDestroyedVMs(ctx context.Context) {
	r.group.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, stepTimeout)
		defer cancel()
		_, _ = r.Catalog.DropRestoredVMs(ctx), r.Catalog.DropReturnedHosts(ctx) // The next pass repeats them.
	})
	for shard := range catalog.Shard(catalog.ShardCount) {
		r.group.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, catalog.RebuildTimeout)
			defer cancel()
			if err := r.Catalog.RemoveDestroyedVMs(ctx, shard); err != nil {
				r.Logger.Debug("the entry of a deleted VM stays until the next pass", "shard", shard, "error", err)
			}
		})
	}
}

func (r *Reconciler) handleRepublish(_ context.Context, _ ids.HostID, shard catalog.Shard) (struct{}, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for vm, state := range r.vms {
		if record, _, _ := vmrecord.Type.GetLocal(r.Groups, vm); shard.HasGranted(record) {
			state.published, state.publishedRevision, state.needsAudit = "", 0, true
			r.publishQueue.Add(vm)
		}
	}
	return struct{}{}, nil
}

// confirmIdentity precedes a boot. A catalog that was recovered while the VM's hosts were down may have given
// its name or address away, and then stops the VM. Otherwise the catalog is not asked.
func (r *Reconciler) confirmIdentity(ctx context.Context, record vmrecord.Record) error {
	// exchangeFences may not have run yet on a host that has just returned.
	members, digest := r.Placer.Members.ListMembers(), r.Groups.GetFenceDigest()
	if sources := slices.DeleteFunc(slices.Clone(members), func(member membership.Member) bool {
		return member.FenceDigest == 0 || member.FenceDigest == digest || member.ID == r.Transport.GetHost() || r.Liveness.GetStatus(member.ID).Suspect
	}); len(sources) > 0 {
		fetchCtx, cancel := context.WithTimeout(ctx, syncTimeout)
		defer cancel()
		_, _ = r.fetchFencesFromAny(fetchCtx, sources) // An unreachable host must not keep the VM down.
	}
	if !r.Catalog.NeedsConfirmation(record) {
		return nil
	}
	info, _ := r.Groups.GetLocalInfo(record.ID.GetGroup(ids.KindVM))
	return r.Catalog.PublishVM(ctx, r.buildSummary(ctx, record, info))
}

func isAddressOutdated(address addressrecord.Record, record vmrecord.Record) bool {
	return address.Address != record.Address || address.AddressGeneration != record.AddressGeneration
}

// reconcileAddress copies the address that a recovered catalog has granted from the VM group to the
// address group.
func (r *Reconciler) reconcileAddress(ctx context.Context, vm ids.VMID) error {
	if info, _ := r.Groups.GetLocalInfo(vm.GetGroup(ids.KindVM)); !info.IsLeader {
		return nil
	}
	address, err := addressrecord.Type.Read(ctx, r.Groups, vm)
	if err != nil {
		return err
	}
	// The record is read second, so the compare-and-swap never replaces a newer address.
	record, err := vmrecord.Type.Read(ctx, r.Groups, vm)
	if err == nil && isAddressOutdated(address, record) {
		_, err = addressrecord.Type.Propose(ctx, r.Groups, vm, addressrecord.SetAddress(address.Revision, record.Address, record.AddressGeneration))
	}
	return err
}
