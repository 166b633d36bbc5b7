package clusterstate

import (
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/cluster/placement/diskrisk"
)

// FindDisksShortOfSpace applies diskrisk.AssessSpace to those of disks whose hosts can be revoked together.
func (s *Snapshot) FindDisksShortOfSpace(fleet diskrisk.Fleet, disks []diskrisk.Disk) map[ids.VMID]diskrisk.SpaceAssessment {
	usedBytes, thirdCopyBytes, listedHosts := map[ids.HostID]int64{}, map[ids.HostID]int64{}, map[ids.VMID][]ids.HostID{}
	for vm := range s.ListVMs() {
		for _, replica := range vm.DiskReplicas {
			listedHosts[vm.Record.ID] = append(listedHosts[vm.Record.ID], replica.Host)
			if usedBytes[replica.Host] += vm.Record.Spec.DiskBytes; len(vm.DiskReplicas) >= copyrank.FullStrengthCount {
				thirdCopyBytes[replica.Host] += vm.Record.Spec.DiskBytes
			}
		}
	}
	short := map[ids.VMID]diskrisk.SpaceAssessment{}
	for _, disk := range disks {
		// A disk that is being repaired is assessed on the hosts that it will have.
		var revokedBytes int64
		for _, host := range s.SelectStaying(listedHosts[disk.ID]) {
			revokedBytes += usedBytes[host.ID]
		}
		if revokedBytes == 0 || fleet.GetNotice(disk.Hosts) == 0 {
			continue
		}
		var staying []diskrisk.Space
		var assessment diskrisk.SpaceAssessment
		for index := 0; index < len(s.Hosts) && !assessment.IsFinal(); {
			// Doubling the sample keeps the cost linear in the hosts.
			for end := min(2*index+copyrank.FullStrengthCount, len(s.Hosts)); index < end; index++ {
				if host := &s.Hosts[index]; host.IsStaying() && !slices.Contains(listedHosts[disk.ID], host.Member.ID) {
					capacityBytes, id := host.Status.Load.DiskBytes, host.Member.ID
					staying = append(staying, diskrisk.Space{CapacityBytes: capacityBytes, FreeBytes: capacityBytes - usedBytes[id], ThirdCopyBytes: thirdCopyBytes[id]})
				}
			}
			assessment = diskrisk.AssessSpace(disk.Bytes, revokedBytes, staying)
		}
		if assessment.IsShort {
			short[disk.ID] = assessment
		}
	}
	return short
}
