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

// DiskRisks has the invariants of package diskrisk that Disks violate in Fleet.
type DiskRisks struct {
	Fleet                               diskrisk.Fleet
	Disks                               []diskrisk.Disk
	ShortOfFirstCopy, ShortOfSecondCopy map[ids.VMID]diskrisk.Assessment
}

// AssessDisks returns the risks of disks in fleet.
func AssessDisks(fleet diskrisk.Fleet, disks []diskrisk.Disk) *DiskRisks {
	return &DiskRisks{fleet, disks, fleet.FindDisksAtRisk(disks), fleet.FindDisksShortOfSecondCopy(disks)}
}

// AssessExposedDisks covers, at their full sizes, the disks whose blocks must all cross a link during a notice. Those are the disks
// that have been used, except where an object store has a recent checkpoint. The first call stores the result in s.
func (s *Snapshot) AssessExposedDisks() *DiskRisks {
	if s.diskRisks != nil {
		return s.diskRisks
	}
	lacksCheckpoint := map[ids.VMID]bool{}
	for index := range s.Hosts {
		checkpoints := &s.Hosts[index].Status.Checkpoints
		for _, disk := range slices.Concat(checkpoints.FailingDisks, checkpoints.LaggingDisks) {
			lacksCheckpoint[disk] = true
		}
	}
	var recorded placement.RecordedDisks
	for vm := range s.ListVMs() {
		recorded.AddVM(vm)
	}
	exposed := slices.DeleteFunc(recorded.Used, func(disk diskrisk.Disk) bool { return s.HasObjectStore && !lacksCheckpoint[disk.ID] })
	s.diskRisks = AssessDisks(BuildFleet(s.Hosts).AddReplicas(recorded.Replicas), exposed)
	return s.diskRisks
}
