package clusterstate

import (
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/placement"
	"evac/internal/cluster/placement/diskrisk"
)

// BuildFleet returns the agents among hosts that answer.
func BuildFleet(hosts []Host) diskrisk.Fleet {
	described := make(map[ids.HostID]diskrisk.Host, len(hosts))
	for _, host := range hosts {
		if host.IsReachable && host.Member.Role == membership.RoleAgent {
			agent := placement.DescribeHost(host.Member)
			agent.IsLeaving = !host.IsStaying()
			described[host.Member.ID] = agent
		}
	}
	return diskrisk.NewFleet(described)
}

// BuildFleet returns the agents that answer, with the space that all disks take.
func (s *Snapshot) BuildFleet() diskrisk.Fleet {
	return BuildFleet(s.Hosts).AddReplicas(s.listRecordedDisks().Replicas)
}

func (s *Snapshot) listRecordedDisks() (disks placement.RecordedDisks) {
	for vm := range s.ListVMs() {
		disks.AddVM(vm)
	}
	return disks
}

// ListExposedDisks returns, at their full sizes, the disks whose blocks must all cross a link during a notice. Those are the disks
// that have been used, except where an object store has a recent checkpoint.
func (s *Snapshot) ListExposedDisks() []diskrisk.Disk {
	lacksCheckpoint := map[ids.VMID]bool{}
	for _, host := range s.Hosts {
		for _, listed := range [][]ids.VMID{host.Status.Checkpoints.FailingDisks, host.Status.Checkpoints.LaggingDisks} {
			for _, disk := range listed {
				lacksCheckpoint[disk] = true
			}
		}
	}
	return slices.DeleteFunc(s.listRecordedDisks().Used, func(disk diskrisk.Disk) bool { return s.HasObjectStore && !lacksCheckpoint[disk.ID] })
}
