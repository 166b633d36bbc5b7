package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/vmhead"
)

// This file finds the VMs that should exist, and that a recovered catalog does not list.

// headsTimeout bounds the read of the heads of all VMs.
const headsTimeout = time.Minute

// listMissingVMs returns the stored VMs that no agent knows, and the pending replacements of the rebuilt shards, in order of ID.
func listMissingVMs(discovery catalog.Discovery, heads map[ids.VMID]vmhead.Head, rebuilt []ids.GroupID) (missing []catalog.MissingVM) {
	knownIDs, knownNames := map[ids.VMID]bool{}, map[string][]ids.VMID{}
	for _, summary := range discovery.VMs {
		record := summary.Record
		if knownIDs[record.ID] = true; record.Revision > 0 {
			knownNames[record.Spec.Name] = append(knownNames[record.Spec.Name], record.ID)
		}
	}
	for vm, head := range heads {
		if !knownIDs[vm] && !head.IsDeleted() && !head.IsCopied && (head.HasDocument() || head.Damage != nil) {
			missing = append(missing, catalog.MissingVM{ID: vm, Name: head.Document.Spec.Name})
		}
	}
	for _, pending := range discovery.Replacements {
		name := pending.Replacement.Spec.Name
		isCreated := slices.ContainsFunc(knownNames[name], func(vm ids.VMID) bool { return vm != pending.ReplacedVM })
		if !isCreated && slices.Contains(rebuilt, catalog.GetShard(name).GetGroup()) {
			missing = append(missing, catalog.MissingVM{ID: pending.Replacement.VM, Name: name, IsReplacement: true})
		}
	}
	slices.SortFunc(missing, func(a, b catalog.MissingVM) int { return cmp.Compare(a.ID, b.ID) })
	return slices.Compact(missing)
}

// findMissingVMs stores and reports the missing VMs if the catalog has ever been recovered, so a repetition fails until each
// is restored or dismissed. It returns the set of VMs whose deletion the object store has.
func (r *run) findMissingVMs(ctx context.Context, discovery catalog.Discovery, shards catalogResult, includesVMs bool) (deleted map[ids.VMID]bool) {
	wasRecovered := slices.ContainsFunc(catalog.ListGroups(), func(group ids.GroupID) bool { return r.Groups.GetNewestGeneration(group) > 0 })
	if shards.hasFailed || !wasRecovered && len(shards.rebuilt) == 0 {
		return nil
	}
	if silent := r.omitIgnoredHosts(discovery.SilentHosts); len(silent) > 0 {
		r.addFailure("the hosts %v did not answer, and may have VMs that no other host knows", membership.ListNames(r.Placer.Members, silent))
	}
	heads, hasStore, err := r.loadAllHeads(ctx)
	switch {
	case err != nil && !slices.Contains(r.request.Ignored, ObjectStoreName):
		r.addFailure("the recovered catalog was not compared with the object store; repeat the recovery once that answers, or add --ignore %s: %w", ObjectStoreName, err)
	case hasStore && err == nil, len(shards.rebuilt) == 0:
	case shards.recreatedCount > 0 && includesVMs:
		r.addFailure("%d catalog shards had no replica left, so a VM that has lost all of its own hosts too is neither recovered nor listed; "+
			"compare evac vm list with the VMs that you expect, and start their hosts or name them to evac cluster restore", shards.recreatedCount)
	default:
		r.result.Warnings = append(r.result.Warnings, noStoreWarning)
	}
	if isCompared := hasStore && err == nil; !isCompared && len(shards.rebuilt) > 0 && !r.request.IsDryRun {
		if err := r.Catalog.OpenRecoveryGap(ctx); err != nil {
			r.addFailure("store which hosts are down, so evac host remove will not ask for consent: %w", err)
		}
	}
	// The catalog knows the VMs that were created or deleted since the discovery.
	found := slices.DeleteFunc(listMissingVMs(discovery, heads, shards.rebuilt), func(vm catalog.MissingVM) bool {
		if vm.IsReplacement {
			return false
		}
		location := catalog.LocateVM(ctx, r.Placer.Transport, r.Placer.Members, vm.ID)
		return location.IsRemoved || len(location.Voters) > 0
	})
	missing := r.Catalog.GetCachedMissingVMs().Merge(found)
	if !r.request.IsDryRun {
		if missing, err = r.Catalog.AddMissingVMs(ctx, found); err != nil {
			r.addFailure("store the missing VMs %v: %w", found, err)
		}
	}
	for _, vm := range missing.ListUndismissed() {
		r.addFailure("VM %s is missing: %s; %s", cmp.Or(vm.Name, vm.ID.String()), vm.DescribeCause(), vm.DescribeRemedy())
	}
	deleted = map[ids.VMID]bool{}
	for vm, head := range heads {
		deleted[vm] = head.IsDeletionCommitted()
	}
	return deleted
}

func (r *run) loadAllHeads(ctx context.Context) (heads map[ids.VMID]vmhead.Head, hasStore bool, err error) {
	if r.request.IsDryRun && r.Objects.GetStore() == nil { // The committed setting may be in a shard that has no majority.
		return nil, false, nil
	}
	if err := r.storeTimeout.Load(); err != nil {
		return nil, true, *err
	}
	ctx, cancel := context.WithTimeout(objectstore.WithoutStallRetries(ctx), headsTimeout)
	defer cancel()
	store, err := r.Objects.RequireStore(ctx)
	if errors.Is(err, objectstore.ErrNotConfigured) {
		return nil, false, nil
	} else if err == nil {
		heads, err = vmhead.LoadHeads(ctx, store)
	}
	if err != nil {
		return nil, true, fmt.Errorf("read the stored VMs: %w", err)
	}
	return heads, true, nil
}
