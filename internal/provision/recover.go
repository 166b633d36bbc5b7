package provision

import (
	"context"
	"fmt"
	"time"

	"evac/internal/catalog"
	"evac/internal/ids"
	"evac/internal/membership"
	"evac/internal/ownership/addressrecord"
	"evac/internal/ownership/diskrecord"
	"evac/internal/ownership/vmrecord"
)

const (
	// quorumProbeTimeout is how long a group may fail to answer before it counts as having no majority.
	quorumProbeTimeout = 5 * time.Second
	// recoveryEpochGap exceeds the epochs that a group can have allocated in the entries that its
	// survivor lacks, beyond those that the disk and address groups know.
	recoveryEpochGap = 1024
)

// RecoverVM rebuilds those of the VM's groups that have no majority, and returns them. If any was
// rebuilt, the VM restarts under an epoch above all earlier ones.
func (p *Provisioner) RecoverVM(ctx context.Context, vm ids.VMID) ([]ids.GroupID, error) {
	recovered, err := p.recoverGroups(ctx, []ids.GroupID{vm.GetGroup(ids.KindAddress), vm.GetGroup(ids.KindDisk), vm.GetGroup(ids.KindVM)})
	if err != nil {
		return recovered, err
	}
	if err := p.Disks.ForceRecoverDisk(ctx, vm); err != nil || len(recovered) == 0 {
		return recovered, err
	}
	record, err := vmrecord.Type.Read(ctx, p.Groups, vm)
	if err != nil {
		return recovered, err
	}
	disk, err := diskrecord.Type.Read(ctx, p.Groups, vm)
	if err != nil {
		return recovered, err
	}
	address, err := addressrecord.Type.Read(ctx, p.Groups, vm)
	if err != nil {
		return recovered, err
	}
	_, err = vmrecord.Type.Propose(ctx, p.Groups, vm, vmrecord.ReportRecovery(max(record.LastEpoch, disk.Epoch, address.Epoch)+recoveryEpochGap))
	return recovered, err
}

// RecoverCatalog rebuilds the catalog shards that have no majority, and returns them.
func (p *Provisioner) RecoverCatalog(ctx context.Context) ([]ids.GroupID, error) {
	return p.recoverGroups(ctx, catalog.ListGroups())
}

// recoverGroups probes groups in parallel and rebuilds them in order.
func (p *Provisioner) recoverGroups(ctx context.Context, groups []ids.GroupID) (recovered []ids.GroupID, err error) {
	probeCtx, cancel := context.WithTimeout(ctx, quorumProbeTimeout)
	defer cancel()
	probes := make([]chan error, len(groups))
	for index, group := range groups {
		probes[index] = make(chan error, 1)
		go func() {
			_, err := p.Groups.GetGroupInfo(probeCtx, group)
			probes[index] <- err
		}()
	}
	var agents []ids.HostID
	for _, member := range p.Placer.Members.ListMembers() {
		if member.Role == membership.RoleAgent {
			agents = append(agents, member.ID)
		}
	}
	for index, group := range groups {
		if <-probes[index] == nil {
			continue
		}
		if err := p.Groups.ForceRecover(ctx, group, agents); err != nil {
			return recovered, fmt.Errorf("recover group %s: %w", group, err)
		}
		recovered = append(recovered, group)
	}
	return recovered, nil
}
