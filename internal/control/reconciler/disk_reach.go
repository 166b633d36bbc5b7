package reconciler

import (
	"context"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/quorumcheck"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
)

const (
	// writeCopyCount is the number of replicas that a writer must reach.
	writeCopyCount = 2
	// maxCutHostCount bounds the hosts that one placement rejects.
	maxCutHostCount = 3
)

// reserveNearDisk is Placer.ReserveMemory, but gives up a host that is cut from the replicas of the disk if another has room.
func (r *Reconciler) reserveNearDisk(ctx context.Context, demand placement.Demand) (vmrecord.Owner, error) {
	disk, _, _ := diskrecord.Type.GetLocal(r.Groups, demand.VM)
	owner, err := r.Placer.ReserveMemory(ctx, demand)
	var cutHosts []ids.HostID
	for err == nil && len(cutHosts) < maxCutHostCount &&
		quorumcheck.IsCutFromHosts(ctx, r.Transport, r.Liveness, owner.Host, disk.ListCompleteHosts(), writeCopyCount) {
		cutHosts = append(cutHosts, owner.Host)
		// A partition usually cuts a whole zone, whose hosts are too many to try.
		zoneDemand := demand
		zoneDemand.AllowsRelocation = false
		other, otherErr := r.Placer.ReserveMemory(ctx, zoneDemand, r.listZoneHosts(cutHosts)...)
		if otherErr != nil {
			other, otherErr = r.Placer.ReserveMemory(ctx, zoneDemand, cutHosts...)
		}
		if otherErr != nil {
			break
		}
		r.Placer.CancelReservation(ctx, owner.Host, demand.VM)
		owner = other
	}
	return owner, err
}

// listZoneHosts returns all hosts in the zones of hosts.
func (r *Reconciler) listZoneHosts(hosts []ids.HostID) (zoneHosts []ids.HostID) {
	var zones []string
	for _, host := range hosts {
		member, _ := r.Placer.Members.GetMember(host)
		zones = append(zones, member.Zone)
	}
	for _, member := range r.Placer.Members.ListMembers() {
		if slices.Contains(zones, member.Zone) {
			zoneHosts = append(zoneHosts, member.ID)
		}
	}
	return zoneHosts
}
