package provision

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/addressrecord"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	// quorumProbeTimeout is how long a group may fail to answer before it counts as having no majority.
	quorumProbeTimeout = 5 * time.Second
	// recoveryEpochGap exceeds the epochs that a group can have allocated in the entries that its
	// survivor lacks, beyond those that the disk and address groups know.
	recoveryEpochGap = 1024
)

// RepublishMethod asks a host to publish the summaries of the VMs that it leads again.
var RepublishMethod = transport.Method[struct{}, struct{}]{Name: "provision.republish", Class: linksched.ClassControl}

// RecoverVM rebuilds those of the VM's groups that have no majority, and returns them. Unless the VM
// was healthy, it gets an event that warns of lost writes and restarts under a new highest epoch.
func (p *Provisioner) RecoverVM(ctx context.Context, vm ids.VMID) ([]ids.GroupID, error) {
	recovered, err := p.recoverGroups(ctx, listVMGroups(vm))
	if err != nil {
		return recovered, err
	}
	// The event precedes the step that trusts the surviving replica, and does not depend on it.
	if err := p.reportRecovery(ctx, vm, len(recovered) > 0); err != nil {
		return recovered, err
	}
	return recovered, p.Disks.ForceRecoverDisk(ctx, vm)
}

func listVMGroups(vm ids.VMID) []ids.GroupID {
	return []ids.GroupID{vm.GetGroup(ids.KindVM), vm.GetGroup(ids.KindDisk), vm.GetGroup(ids.KindAddress)}
}

// reportRecovery does nothing for a VM that needed no recovery. One that is down although its
// groups answer may be waiting for a replica that cannot be verified, which is about to be trusted.
func (p *Provisioner) reportRecovery(ctx context.Context, vm ids.VMID, wasRebuilt bool) error {
	record, err := vmrecord.Type.Read(ctx, p.Groups, vm)
	if err != nil {
		return err
	}
	disk, err := diskrecord.Type.Read(ctx, p.Groups, vm)
	if err != nil {
		return err
	}
	if !wasRebuilt && !disk.Lost && (record.Booted || record.Intent != vmrecord.IntentRunning) {
		return nil
	}
	address, err := addressrecord.Type.Read(ctx, p.Groups, vm)
	if err != nil {
		return err
	}
	_, err = vmrecord.Type.Propose(ctx, p.Groups, vm, vmrecord.ReportRecovery(max(record.LastEpoch, disk.Epoch, address.Epoch)+recoveryEpochGap))
	return err
}

// RecoverCatalog rebuilds the catalog shards that have no majority, and returns them. A survivor may
// have missed changes, so the shards are then corrected from the VM groups.
func (p *Provisioner) RecoverCatalog(ctx context.Context) ([]ids.GroupID, error) {
	recovered, err := p.recoverGroups(ctx, catalog.ListGroups())
	if len(recovered) == 0 {
		return nil, err
	}
	// Deleted VMs go first, because a later VM may have reused a name or an address.
	var removals errgroup.Group
	for _, group := range recovered {
		removals.Go(func() error { return p.removeDeletedEntries(ctx, catalog.Shard(group.Key)) })
	}
	err = errors.Join(err, removals.Wait())
	ctx, cancel := context.WithTimeout(ctx, quorumProbeTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, host := range p.listAgents() {
		// The VMs of a host that does not answer get new leaders, which publish them anyway.
		calls.Go(func() { _, _ = RepublishMethod.Call(ctx, p.Placer.Transport, host, struct{}{}) })
	}
	calls.Wait()
	return recovered, err
}

// removeDeletedEntries removes the entries whose VM group has been destroyed.
func (p *Provisioner) removeDeletedEntries(ctx context.Context, shard catalog.Shard) error {
	entries, err := p.Catalog.ListShardEntries(ctx, shard)
	if err != nil {
		return err
	}
	var removals errgroup.Group
	for _, entry := range entries {
		removals.Go(func() error {
			probeCtx, cancel := context.WithTimeout(ctx, quorumProbeTimeout)
			defer cancel()
			group := entry.Record.ID.GetGroup(ids.KindVM)
			p.Groups.AddHints(group, entry.Voters)
			if _, err := p.Groups.GetGroupInfo(probeCtx, group); !errors.Is(err, multiraft.ErrGroupNotFound) {
				return nil
			}
			return p.Catalog.Remove(ctx, entry.Record.Spec.Name, entry.Record.ID)
		})
	}
	return removals.Wait()
}

func (p *Provisioner) listAgents() (agents []ids.HostID) {
	for _, member := range p.Placer.Members.ListMembers() {
		if member.Role == membership.RoleAgent {
			agents = append(agents, member.ID)
		}
	}
	return agents
}

// recoverGroups rebuilds, in parallel, those of groups that do not answer.
func (p *Provisioner) recoverGroups(ctx context.Context, groups []ids.GroupID) (recovered []ids.GroupID, err error) {
	var mu sync.Mutex
	var recoveries sync.WaitGroup
	for _, group := range groups {
		recoveries.Go(func() {
			isRebuilt, groupErr := p.recoverGroup(ctx, group)
			mu.Lock()
			defer mu.Unlock()
			if err = errors.Join(err, groupErr); isRebuilt {
				recovered = append(recovered, group)
			}
		})
	}
	recoveries.Wait()
	slices.SortFunc(recovered, func(a, b ids.GroupID) int { return cmp.Compare(a.String(), b.String()) })
	return recovered, err
}

func (p *Provisioner) recoverGroup(ctx context.Context, group ids.GroupID) (isRebuilt bool, err error) {
	probeCtx, cancel := context.WithTimeout(ctx, quorumProbeTimeout)
	defer cancel()
	if _, err := p.Groups.GetGroupInfo(probeCtx, group); err == nil {
		return false, nil
	}
	// ErrSuperseded means that the reconciler has already chosen voters for the rebuilt group.
	switch err := p.Groups.ForceRecover(ctx, group, p.listAgents()); {
	case err == nil, errors.Is(err, multiraft.ErrSuperseded):
		return true, nil
	case errors.Is(err, multiraft.ErrHasQuorum):
		return false, nil
	default:
		return false, err
	}
}
