package diskrisk

import (
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/placement/copyrank"
)

// This file derives the free space of every host from the replicas of all disks. Admission, evac status and host pools all use it.

// spaceUsage is immutable.
type spaceUsage struct {
	// replicas has every disk with the hosts that reserve its size. replicaIndexes locates them.
	replicas       []indexedDisk
	replicaIndexes map[ids.VMID]int
	// spaces and usedBytes have an element for each host. Only the staying hosts with a known capacity, which stayingHosts
	// lists in ascending order, have a space that is not zero.
	spaces       []Space
	usedBytes    []int64
	stayingHosts []int
}

// getDisk returns the zero value for an unknown id.
func (u *spaceUsage) getDisk(id ids.VMID) indexedDisk {
	if index, isKnown := u.replicaIndexes[id]; isKnown {
		return u.replicas[index]
	}
	return indexedDisk{}
}

func (u *spaceUsage) isStaying(host int) bool { return u.spaces[host].CapacityBytes != 0 }

// AddReplicas returns the fleet with the space that disks take. It must be a result of NewFleet. disks has the unused ones too, and
// their Hosts include those whose copy is incomplete.
func (f Fleet) AddReplicas(disks []Disk) Fleet {
	usage := &spaceUsage{
		replicas: f.indexDisks(disks), replicaIndexes: make(map[ids.VMID]int, len(disks)), spaces: make([]Space, len(f.hosts)), usedBytes: make([]int64, len(f.hosts)),
	}
	thirdCopyBytes := make([]int64, len(f.hosts))
	for index, disk := range usage.replicas {
		usage.replicaIndexes[disk.id] = index
		for _, host := range disk.hosts {
			if usage.usedBytes[host] += disk.bytes; len(disks[index].Hosts) >= copyrank.FullStrengthCount {
				thirdCopyBytes[host] += disk.bytes
			}
		}
	}
	for index, host := range f.hosts {
		if host.IsLeaving || host.CapacityBytes == 0 {
			continue
		}
		space := Space{CapacityBytes: host.CapacityBytes}
		if !host.HasFailedVolume {
			space.FreeBytes, space.ThirdCopyBytes = max(host.CapacityBytes-usage.usedBytes[index], 0), thirdCopyBytes[index]
		}
		usage.spaces[index], usage.stayingHosts = space, append(usage.stayingHosts, index)
	}
	f.usage = usage
	return f.limitCapacities(thirdCopyBytes)
}

// limitCapacities makes the capacity of each staying host what it can still receive: its free space, and that of the copies in
// yieldingBytes, which a first or second copy may displace.
func (f Fleet) limitCapacities(yieldingBytes []int64) Fleet {
	f.hosts = slices.Clone(f.hosts)
	for _, host := range f.usage.stayingHosts {
		space := f.usage.spaces[host]
		f.hosts[host].CapacityBytes = max(space.FreeBytes+min(yieldingBytes[host], space.ThirdCopyBytes), 1) // Zero would be unlimited.
	}
	f.indexCapacities()
	return f
}

// AssessSpace applies the invariant for space to a disk of AddReplicas. One that is being repaired is assessed on the hosts that it will have.
func (f Fleet) AssessSpace(id ids.VMID) (assessment SpaceAssessment) {
	disk, hosts := f.usage.getDisk(id), f.usage.stayingHosts
	var revokedBytes int64
	for _, host := range disk.hosts {
		if f.usage.isStaying(host) {
			revokedBytes += f.usage.usedBytes[host]
		}
	}
	others := make([]Space, 0, 3*copyrank.FullStrengthCount)
	for index := 0; revokedBytes > 0 && index < len(hosts) && !assessment.IsFinal(); {
		// Doubling the sample keeps the cost linear in the hosts.
		for end := min(2*index+copyrank.FullStrengthCount, len(hosts)); index < end; index++ {
			if !slices.Contains(disk.hosts, hosts[index]) {
				others = append(others, f.usage.spaces[hosts[index]])
			}
		}
		assessment = assessSpace(disk.bytes, revokedBytes, others)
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

// appendLastingHosts appends those of hosts that stay after wave.
func (u *spaceUsage) appendLastingHosts(lasting []int, wave *indexedWave, hosts []int) []int {
	for _, host := range hosts {
		if u.isStaying(host) && !wave.isRevoked[host] {
			lasting = append(lasting, host)
		}
	}
	return lasting
}

// limitToWave returns the fleet in which only the disks that keep three copies after wave yield space, one copy each.
func (f Fleet) limitToWave(wave *indexedWave) Fleet {
	if f.usage == nil {
		return f
	}
	var lasting []int
	yieldingBytes := make([]int64, len(f.hosts))
	for _, disk := range f.usage.replicas {
		if lasting = f.usage.appendLastingHosts(lasting[:0], wave, disk.hosts); len(lasting) >= copyrank.FullStrengthCount {
			for _, host := range lasting {
				yieldingBytes[host] += disk.bytes / int64(len(lasting))
			}
		}
	}
	return f.limitCapacities(yieldingBytes)
}

// findDisksWithoutSpace reports for each of disks whether its missing copies do not fit on the hosts that stay after wave, alone or all together.
// It takes a result of limitToWave. A disk is left to the replacements of the revoked hosts unless wave.copyCount spot hosts stay that are
// large enough for it, as in a fleet of two zones. An on-demand host thus adds space, but never subjects a disk to this check.
func (f *Fleet) findDisksWithoutSpace(wave *indexedWave, disks []indexedDisk) []bool {
	lacksSpace := make([]bool, len(disks))
	if f.usage == nil {
		return lacksSpace
	}
	lasting := f.usage.appendLastingHosts(nil, wave, f.usage.stayingHosts)
	var availableBytes, neededBytes int64
	for _, host := range lasting {
		availableBytes += f.hosts[host].CapacityBytes
	}
	var holders []int
	isChecked := make([]bool, len(disks))
	for diskIndex, disk := range disks {
		holders = f.usage.appendLastingHosts(holders[:0], wave, f.usage.getDisk(disk.id).hosts)
		missingCount, largeSpotCount, fittingCount := wave.copyCount-len(holders), 0, 0
		if missingCount <= 0 {
			continue
		}
		for index := 0; index < len(lasting) && (fittingCount < missingCount || largeSpotCount < wave.copyCount); index++ {
			host := lasting[index]
			if !f.hosts[host].IsOnDemand && f.usage.spaces[host].CapacityBytes >= disk.bytes {
				largeSpotCount++
			}
			if f.hosts[host].CapacityBytes >= disk.bytes && !slices.Contains(holders, host) {
				fittingCount++
			}
		}
		if largeSpotCount >= wave.copyCount {
			isChecked[diskIndex], lacksSpace[diskIndex], neededBytes = true, fittingCount < missingCount, neededBytes+int64(missingCount)*disk.bytes
		}
	}
	if neededBytes > availableBytes {
		return isChecked
	}
	return lacksSpace
}
