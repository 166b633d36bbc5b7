package diskrisk

import (
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/placement/copyrank"
)

// The first invariant: if the replica hosts of any one disk get their expected notice together, and one of them crashes, then every disk that
// has no copy elsewhere gets one in time.

// Assessment is the projection for one set of replica hosts. The zero value is that of hosts that are never revoked together.
type Assessment struct {
	// Notice is the shortest that one of the hosts expects.
	Notice time.Duration `cbor:"1,keyasint,omitempty"`
	// DiskCount disks of Bytes in all have no copy elsewhere. The last of them gets one after NeededTime.
	DiskCount  int           `cbor:"2,keyasint,omitempty"`
	Bytes      int64         `cbor:"3,keyasint,omitempty"`
	NeededTime time.Duration `cbor:"4,keyasint,omitempty"`
	// LacksSpace is true if the copy has no host with space. Only the second invariant sets it.
	LacksSpace bool `cbor:"5,keyasint,omitempty"`
}

// IsAtRisk reports whether the hosts violate the invariant.
func (a Assessment) IsAtRisk() bool { return a.NeededTime > a.Notice || a.LacksSpace }

// HasSlack reports whether the disks could be copied twice within the notice, or a single one once. Placement and rebalancing aim at that.
func (a Assessment) HasSlack() bool {
	return time.Duration(min(a.DiskCount, 2))*a.NeededTime <= a.Notice
}

// GetNotice returns the shortest notice that hosts expect. It is zero if they are never revoked together, or state no notice.
func (f Fleet) GetNotice(hosts []ids.HostID) time.Duration {
	var buffer [copyrank.FullStrengthCount]int
	return f.findShortestNotice(f.appendIndexes(buffer[:0], hosts))
}

func (f *Fleet) findShortestNotice(hosts []int) (notice time.Duration) {
	for _, index := range hosts {
		host := &f.hosts[index]
		if host.IsOnDemand && !host.IsLeaving {
			return 0
		}
		notice = selectLowerLimit(notice, host.ExpectedNotice)
	}
	return notice
}

// AssessDisk projects the revocation of the hosts of disk. others may include disk itself, and disks that have copies elsewhere.
// It leaves out the disks that are at risk even alone, whose copies yield to those that can end.
func (f Fleet) AssessDisk(disk Disk, others []Disk) Assessment {
	wave, subject := f.newWave(1), f.indexDisks([]Disk{disk})[0]
	shared := slices.DeleteFunc(f.indexDisks(others), func(other indexedDisk) bool {
		return other.id == disk.ID || !other.isConfinedTo(subject.hosts) || f.assessHosts(wave, other.hosts, []indexedDisk{other}).IsAtRisk()
	})
	return f.assessHosts(wave, subject.hosts, append(shared, subject))
}

// isConfinedTo reports whether the disk has a copy on hosts, and none on any other running host.
func (d indexedDisk) isConfinedTo(hosts []int) bool {
	for _, host := range d.hosts {
		if !slices.Contains(hosts, host) {
			return false
		}
	}
	return len(d.hosts) > 0
}

// assessHosts takes the disks that are confined to hosts, and overwrites wave. The host with the fastest link is the one that crashes.
func (f *Fleet) assessHosts(wave *indexedWave, hosts []int, disks []indexedDisk) Assessment {
	assessment := Assessment{Notice: f.findShortestNotice(hosts), DiskCount: len(disks)}
	if assessment.Notice == 0 {
		return Assessment{}
	}
	wave.setRevoked(hosts)
	wave.crashed = hosts[0]
	for _, host := range hosts {
		if f.hosts[host].LinkBytesPerSecond >= f.hosts[wave.crashed].LinkBytesPerSecond {
			wave.crashed = host
		}
	}
	f.projectWave(wave, disks)
	for index, disk := range disks {
		assessment.Bytes += disk.bytes
		assessment.NeededTime = max(assessment.NeededTime, wave.completionTimes[index])
	}
	return assessment
}

// FindDisksAtRisk returns the disks that violate the invariant. Its cost is linear in the disks, times the disks per host.
func (f Fleet) FindDisksAtRisk(disks []Disk) map[ids.VMID]Assessment {
	// A disk is confined to a set only if the set has its lowest running host.
	disksByLowestHost, atRisk := make([][]indexedDisk, len(f.hosts)), map[ids.VMID]Assessment{}
	wave, indexed := f.newWave(1), f.indexDisks(disks)
	for index, disk := range indexed {
		if alone := f.assessHosts(wave, disk.hosts, indexed[index:index+1]); alone.IsAtRisk() {
			atRisk[disk.id] = alone
		} else if len(disk.hosts) > 0 {
			disksByLowestHost[disk.hosts[0]] = append(disksByLowestHost[disk.hosts[0]], disk)
		}
	}
	for _, group := range disksByLowestHost {
		slices.SortFunc(group, func(a, b indexedDisk) int { return slices.Compare(a.hosts, b.hosts) })
	}
	var confined []indexedDisk
	for _, group := range disksByLowestHost {
		for index, disk := range group {
			if index > 0 && slices.Equal(disk.hosts, group[index-1].hosts) {
				continue
			}
			confined = confined[:0]
			for lowerCount, host := range disk.hosts {
				for _, other := range disksByLowestHost[host] {
					if lowerCount+len(other.hosts) <= len(disk.hosts) && other.isConfinedTo(disk.hosts) {
						confined = append(confined, other)
					}
				}
			}
			if len(confined) == 1 { // It was assessed alone.
				continue
			}
			if assessment := f.assessHosts(wave, disk.hosts, confined); assessment.IsAtRisk() {
				for _, endangered := range confined {
					atRisk[endangered.id] = assessment
				}
			}
		}
	}
	return atRisk
}

// MustMove reports whether disk is among those that must leave its hosts, so that the rest has slack. Disks stay in
// the order of their IDs, so every caller selects the same ones.
func (f Fleet) MustMove(disk Disk, others []Disk) bool {
	return !f.AssessDisk(disk, slices.DeleteFunc(slices.Clone(others), func(other Disk) bool { return other.ID > disk.ID })).HasSlack()
}
