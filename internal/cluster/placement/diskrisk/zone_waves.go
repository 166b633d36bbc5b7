package diskrisk

import (
	"maps"
	"slices"

	"evac/internal/base/ids"
)

// The second invariant: if the spot hosts of any two zones get their expected notice together, then every disk has two copies on other
// hosts by the deadline, and so survives a crash at any time.

// zonePair has the zones of a wave in ascending order. Both are the same for a wave in one zone.
type zonePair [2]string

// FindDisksShortOfSecondCopy returns the disks that violate the second invariant. DiskCount and Bytes cover all disks that the wave
// leaves with fewer than two copies.
func (f Fleet) FindDisksShortOfSecondCopy(disks []Disk) map[ids.VMID]Assessment {
	spotHosts := map[string][]ids.HostID{}
	for id, host := range f.hosts {
		if !host.IsOnDemand {
			spotHosts[host.Zone] = append(spotHosts[host.Zone], id)
		}
	}
	// Only the zones that some disk has can take two copies from it. That bounds the cost in a fleet of many zones.
	disksByZone, pairs := map[string][]Disk{}, map[zonePair]bool{}
	for _, disk := range disks {
		zones := f.listZones(disk.Hosts)
		for index, zone := range zones {
			disksByZone[zone] = append(disksByZone[zone], disk)
			for _, earlierZone := range zones[:index] {
				pairs[zonePair{earlierZone, zone}] = true
			}
		}
		if len(zones) == 1 {
			pairs[zonePair{zones[0], zones[0]}] = true
		}
	}
	short := map[ids.VMID]Assessment{}
	for _, pair := range slices.SortedFunc(maps.Keys(pairs), func(a, b zonePair) int { return slices.Compare(a[:], b[:]) }) {
		affected := slices.DeleteFunc(slices.Clone(disksByZone[pair[0]]), func(disk Disk) bool { return slices.Contains(f.listZones(disk.Hosts), pair[1]) })
		for disk, assessment := range f.assessZoneWave(slices.Concat(spotHosts[pair[0]], spotHosts[pair[1]]), append(affected, disksByZone[pair[1]]...)) {
			if assessment.IsAtRisk() && assessment.NeededTime >= short[disk].NeededTime {
				short[disk] = assessment
			}
		}
	}
	return short
}

// assessZoneWave returns the assessments of the disks that the revocation of hosts leaves with fewer than two copies.
func (f Fleet) assessZoneWave(hosts []ids.HostID, disks []Disk) map[ids.VMID]Assessment {
	total, wave := Assessment{Notice: f.GetNotice(hosts)}, Wave{Revoked: map[ids.HostID]bool{}, CopyCount: 2}
	if total.Notice == 0 {
		return nil
	}
	for _, host := range hosts {
		wave.Revoked[host] = true
	}
	// A disk that has a single copy before the wave loses none to it, or is a case of the first invariant.
	disks = slices.DeleteFunc(disks, func(disk Disk) bool { return len(f.selectRunningHosts(disk.Hosts)) < wave.CopyCount })
	f = f.limitToWave(wave)
	completionTimes, lacksSpace, assessments := f.ProjectWave(wave, disks).CompletionTimes, f.findDisksWithoutSpace(wave, disks), map[ids.VMID]Assessment{}
	for _, disk := range disks {
		if _, isCopied := completionTimes[disk.ID]; isCopied {
			total.DiskCount, total.Bytes = total.DiskCount+1, total.Bytes+disk.Bytes
		}
	}
	for disk, completionTime := range completionTimes {
		total.NeededTime, total.LacksSpace = completionTime, lacksSpace[disk]
		assessments[disk] = total
	}
	return assessments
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

// listZones returns the distinct zones of the running hosts, in ascending order.
func (f Fleet) listZones(hosts []ids.HostID) (zones []string) {
	for _, host := range f.selectRunningHosts(hosts) {
		zones = append(zones, f.hosts[host].Zone)
	}
	slices.Sort(zones)
	return slices.Compact(zones)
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
