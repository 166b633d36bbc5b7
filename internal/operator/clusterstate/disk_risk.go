package clusterstate

import (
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

// ListExposedDisks returns, at their full sizes, the disks whose blocks must all cross a link during a notice. Those are the disks
// that have been used, except where an object store has a recent checkpoint.
func (s *Snapshot) ListExposedDisks() (disks []diskrisk.Disk) {
	lacksCheckpoint := map[ids.VMID]bool{}
	for _, host := range s.Hosts {
		for _, listed := range [][]ids.VMID{host.Status.Checkpoints.FailingDisks, host.Status.Checkpoints.LaggingDisks} {
			for _, disk := range listed {
				lacksCheckpoint[disk] = true
			}
		}
	}
	for vm := range s.ListVMs() {
		record := &vm.Record
		if vm.IsDiskUsed() && (!s.HasObjectStore || lacksCheckpoint[record.ID]) {
			disks = append(disks, diskrisk.Disk{ID: record.ID, Hosts: vm.ListCompleteHosts(), Bytes: record.Spec.DiskBytes})
		}
	}
	return disks
}
