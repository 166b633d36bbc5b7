package diskrisk

import (
	"maps"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/placement/copyrank"
)

// The second invariant: if the spot hosts of any two zones get their expected notice together, then every disk has two copies on other
// hosts by the deadline, and so survives a crash at any time.

// zonePair has the zone indexes of a wave in ascending order. Both are the same for a wave in one zone.
type zonePair [2]int

// FindDisksShortOfSecondCopy returns the disks that violate the second invariant. DiskCount and Bytes cover all disks that the wave
// leaves with fewer than two copies.
func (f Fleet) FindDisksShortOfSecondCopy(disks []Disk) map[ids.VMID]Assessment {
	hostZones, spotHosts := f.indexZones()
	// Only the zones that some disk has can take two copies from it. That bounds the cost in a fleet of many zones.
	indexed, disksByZone, pairs := f.indexDisks(disks), make([][]int, len(spotHosts)), map[zonePair]bool{}
	var zones, previousZones []int
	for diskIndex, disk := range indexed {
		zones, previousZones = previousZones[:0], zones
		for _, host := range disk.hosts {
			zones = append(zones, hostZones[host])
		}
		slices.Sort(zones)
		zones = slices.Compact(zones)
		for _, zone := range zones {
			disksByZone[zone] = append(disksByZone[zone], diskIndex)
		}
		if !slices.Equal(zones, previousZones) {
			addZonePairs(pairs, zones)
		}
	}
	short, wave := map[ids.VMID]Assessment{}, f.newWave(copyrank.CrashSafeCount)
	var affected []indexedDisk
	for _, pair := range slices.SortedFunc(maps.Keys(pairs), func(a, b zonePair) int { return slices.Compare(a[:], b[:]) }) {
		affected = slices.Grow(affected[:0], min(len(disksByZone[pair[0]])+len(disksByZone[pair[1]]), len(disks)))
		for side, zone := range pair {
			for _, diskIndex := range disksByZone[zone] {
				disk := indexed[diskIndex]
				isListed := side == 1 && slices.ContainsFunc(disk.hosts, func(host int) bool { return hostZones[host] == pair[0] })
				// A disk that has a single copy before the wave loses none to it, or is a case of the first invariant.
				if !isListed && len(disk.hosts) >= wave.copyCount {
					affected = append(affected, disk)
				}
			}
		}
		wave.setRevoked(slices.Concat(spotHosts[pair[0]], spotHosts[pair[1]]))
		f.addShortDisks(short, wave, affected)
	}
	return short
}

// indexZones numbers the zones in ascending order. It returns the zone of each host, and the spot hosts of each zone.
func (f *Fleet) indexZones() (hostZones []int, spotHosts [][]int) {
	names := make([]string, len(f.hosts))
	for index, host := range f.hosts {
		names[index] = host.Zone
	}
	slices.Sort(names)
	names = slices.Compact(names)
	hostZones, spotHosts = make([]int, len(f.hosts)), make([][]int, len(names))
	for index, host := range f.hosts {
		zone, _ := slices.BinarySearch(names, host.Zone)
		if hostZones[index] = zone; !host.IsOnDemand {
			spotHosts[zone] = append(spotHosts[zone], index)
		}
	}
	return hostZones, spotHosts
}

// addZonePairs takes the distinct zones of a disk in ascending order.
func addZonePairs(pairs map[zonePair]bool, zones []int) {
	for index, zone := range zones {
		for _, earlierZone := range zones[:index] {
			pairs[zonePair{earlierZone, zone}] = true
		}
	}
	if len(zones) == 1 {
		pairs[zonePair{zones[0], zones[0]}] = true
	}
}

// addShortDisks adds to short the disks that wave leaves with fewer than two copies for too long. Each keeps its latest NeededTime.
func (f Fleet) addShortDisks(short map[ids.VMID]Assessment, wave *indexedWave, disks []indexedDisk) {
	total := Assessment{Notice: f.findShortestNotice(wave.revoked)}
	if total.Notice == 0 {
		return
	}
	f = f.limitToWave(wave)
	f.projectWave(wave, disks)
	for index, disk := range disks {
		if wave.completionTimes[index] != notCopied {
			total.DiskCount, total.Bytes = total.DiskCount+1, total.Bytes+disk.bytes
		}
	}
	for index, lacksSpace := range f.findDisksWithoutSpace(wave, disks) {
		total.NeededTime, total.LacksSpace = wave.completionTimes[index], lacksSpace
		if id := disks[index].id; total.NeededTime != notCopied && total.IsAtRisk() && total.NeededTime >= short[id].NeededTime {
			short[id] = total
		}
	}
}

// AssessSecondCopies returns the violation of the second invariant that disks add to others, or the zero value. others may include
// earlier states of disks. The result of buildPreviousFleet lacks the replicas of disks.
func (f Fleet) AssessSecondCopies(disks, others []Disk, buildPreviousFleet func() Fleet) (worst Assessment) {
	others = ExcludeDisks(others, disks)
	short := f.FindDisksShortOfSecondCopy(append(others, disks...))
	if len(short) == 0 {
		return Assessment{}
	}
	previous := buildPreviousFleet().FindDisksShortOfSecondCopy(others)
	for id, assessment := range short {
		if !previous[id].IsAtRisk() && assessment.NeededTime >= worst.NeededTime {
			worst = assessment
		}
	}
	return worst
}

// ExpectsNotices reports whether any disk could violate the second invariant.
func (f Fleet) ExpectsNotices() bool {
	for _, host := range f.hosts {
		if !host.IsOnDemand && host.ExpectedNotice > 0 {
			return true
		}
	}
	return false
}

// ExcludeDisks returns those of disks whose IDs excluded lacks.
func ExcludeDisks(disks, excluded []Disk) []Disk {
	isExcluded := make(map[ids.VMID]bool, len(excluded))
	for _, disk := range excluded {
		isExcluded[disk.ID] = true
	}
	return slices.DeleteFunc(slices.Clone(disks), func(disk Disk) bool { return isExcluded[disk.ID] })
}
