package diskrisk

import (
	"maps"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/placement/copyrank"
)

// This file derives the free space of every host from the replicas of all disks. Admission, evac status and host pools all use it.

// spaceUsage is immutable.
type spaceUsage struct {
	// replicas has every disk with the hosts that reserve its size.
	replicas map[ids.VMID]Disk
	// spaces has the staying hosts with a known capacity, which stayingHosts lists in ascending order.
	spaces       map[ids.HostID]Space
	stayingHosts []ids.HostID
	usedBytes    map[ids.HostID]int64
}

// AddReplicas returns the fleet with the space that disks take. It must be a result of NewFleet. disks has the unused ones too, and
// their Hosts include those whose copy is incomplete.
func (f Fleet) AddReplicas(disks []Disk) Fleet {
	usage := &spaceUsage{replicas: map[ids.VMID]Disk{}, spaces: map[ids.HostID]Space{}, usedBytes: map[ids.HostID]int64{}}
	thirdCopyBytes := map[ids.HostID]int64{}
	for _, disk := range disks {
		usage.replicas[disk.ID] = disk
		for _, host := range disk.Hosts {
			if usage.usedBytes[host] += disk.Bytes; len(disk.Hosts) >= copyrank.FullStrengthCount {
				thirdCopyBytes[host] += disk.Bytes
			}
		}
	}
	for id, host := range f.hosts {
		if host.IsLeaving || host.CapacityBytes == 0 {
			continue
		}
		space := Space{CapacityBytes: host.CapacityBytes}
		if !host.HasFailedVolume {
			space.FreeBytes, space.ThirdCopyBytes = max(host.CapacityBytes-usage.usedBytes[id], 0), thirdCopyBytes[id]
		}
		usage.spaces[id] = space
	}
	usage.stayingHosts = slices.Sorted(maps.Keys(usage.spaces))
	f.usage = usage
	return f.limitCapacities(thirdCopyBytes)
}

// limitCapacities makes the capacity of each staying host what it can still receive: its free space, and that of the copies in
// yieldingBytes, which a first or second copy may displace.
func (f Fleet) limitCapacities(yieldingBytes map[ids.HostID]int64) Fleet {
	hosts := maps.Clone(f.hosts)
	for id, space := range f.usage.spaces {
		host := hosts[id]
		host.CapacityBytes = max(space.FreeBytes+min(yieldingBytes[id], space.ThirdCopyBytes), 1) // Zero would be unlimited.
		hosts[id] = host
	}
	limited := NewFleet(hosts)
	limited.usage = f.usage
	return limited
}

// AssessSpace applies the invariant for space to a disk of AddReplicas. One that is being repaired is assessed on the hosts that it will have.
func (f Fleet) AssessSpace(id ids.VMID) (assessment SpaceAssessment) {
	disk, hosts := f.usage.replicas[id], f.usage.stayingHosts
	var revokedBytes int64
	for _, host := range disk.Hosts {
		if _, isStaying := f.usage.spaces[host]; isStaying {
			revokedBytes += f.usage.usedBytes[host]
		}
	}
	var others []Space
	for index := 0; revokedBytes > 0 && index < len(hosts) && !assessment.IsFinal(); {
		// Doubling the sample keeps the cost linear in the hosts.
		for end := min(2*index+copyrank.FullStrengthCount, len(hosts)); index < end; index++ {
			if !slices.Contains(disk.Hosts, hosts[index]) {
				others = append(others, f.usage.spaces[hosts[index]])
			}
		}
		assessment = assessSpace(disk.Bytes, revokedBytes, others)
	}
	return assessment
}

// FindDisksShortOfSpace applies AssessSpace to those of disks whose hosts can be revoked together.
func (f Fleet) FindDisksShortOfSpace(disks []Disk) map[ids.VMID]SpaceAssessment {
	short := map[ids.VMID]SpaceAssessment{}
	for _, disk := range disks {
		if f.GetNotice(disk.Hosts) == 0 {
			continue
		}
		if assessment := f.AssessSpace(disk.ID); assessment.IsShort {
			short[disk.ID] = assessment
		}
	}
	return short
}

// selectLastingHosts returns those of hosts that stay after wave.
func (u *spaceUsage) selectLastingHosts(wave Wave, hosts []ids.HostID) []ids.HostID {
	return slices.DeleteFunc(slices.Clone(hosts), func(host ids.HostID) bool {
		_, isStaying := u.spaces[host]
		return !isStaying || wave.Revoked[host]
	})
}

// limitToWave returns the fleet in which only the disks that keep three copies after wave yield space, one copy each.
func (f Fleet) limitToWave(wave Wave) Fleet {
	if f.usage == nil {
		return f
	}
	yieldingBytes := map[ids.HostID]int64{}
	for _, disk := range f.usage.replicas {
		if lasting := f.usage.selectLastingHosts(wave, disk.Hosts); len(lasting) >= copyrank.FullStrengthCount {
			for _, host := range lasting {
				yieldingBytes[host] += disk.Bytes / int64(len(lasting))
			}
		}
	}
	return f.limitCapacities(yieldingBytes)
}

// findDisksWithoutSpace returns those of disks whose missing copies do not fit on the hosts that stay after wave, alone or all together.
// It takes a result of limitToWave. A disk is left to the replacements of the revoked hosts unless wave.CopyCount spot hosts stay that are
// large enough for it, as in a fleet of two zones. An on-demand host thus adds space, but never subjects a disk to this check.
func (f Fleet) findDisksWithoutSpace(wave Wave, disks []Disk) map[ids.VMID]bool {
	if f.usage == nil {
		return nil
	}
	lasting := f.usage.selectLastingHosts(wave, f.usage.stayingHosts)
	var availableBytes, neededBytes int64
	for _, host := range lasting {
		availableBytes += f.hosts[host].CapacityBytes
	}
	lacksSpace := map[ids.VMID]bool{}
	for _, disk := range disks {
		holders := f.usage.selectLastingHosts(wave, f.usage.replicas[disk.ID].Hosts)
		missingCount, largeSpotCount, fittingCount := wave.CopyCount-len(holders), 0, 0
		if missingCount <= 0 {
			continue
		}
		for index := 0; index < len(lasting) && (fittingCount < missingCount || largeSpotCount < wave.CopyCount); index++ {
			host := lasting[index]
			if !f.hosts[host].IsOnDemand && f.usage.spaces[host].CapacityBytes >= disk.Bytes {
				largeSpotCount++
			}
			if f.hosts[host].CapacityBytes >= disk.Bytes && !slices.Contains(holders, host) {
				fittingCount++
			}
		}
		if largeSpotCount >= wave.CopyCount {
			lacksSpace[disk.ID], neededBytes = fittingCount < missingCount, neededBytes+int64(missingCount)*disk.Bytes
		}
	}
	for disk := range lacksSpace {
		lacksSpace[disk] = lacksSpace[disk] || neededBytes > availableBytes
	}
	return lacksSpace
}
