package diskrisk

import (
	"cmp"
	"slices"
	"time"

	"evac/internal/base/ids"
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
func (f Fleet) GetNotice(hosts []ids.HostID) (notice time.Duration) {
	for _, id := range hosts {
		host := f.hosts[id]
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
	shared := slices.DeleteFunc(f.selectConfinedDisks(disk.Hosts, others), func(other Disk) bool {
		return other.ID == disk.ID || f.isTooLarge(other)
	})
	return f.assessHosts(disk.Hosts, append(shared, disk))
}

func (f Fleet) isTooLarge(disk Disk) bool { return f.assessHosts(disk.Hosts, []Disk{disk}).IsAtRisk() }

// selectConfinedDisks returns the disks that have a copy on hosts, and none on any other running host.
func (f Fleet) selectConfinedDisks(hosts []ids.HostID, disks []Disk) (confined []Disk) {
	isInside := func(id ids.HostID) bool { return slices.Contains(hosts, id) }
	isOutside := func(id ids.HostID) bool {
		if isInside(id) {
			return false
		}
		_, isRunning := f.hosts[id]
		return isRunning
	}
	for _, disk := range disks {
		if !slices.ContainsFunc(disk.Hosts, isOutside) && slices.ContainsFunc(disk.Hosts, isInside) {
			confined = append(confined, disk)
		}
	}
	return confined
}

// assessHosts takes the result of selectConfinedDisks. The host with the fastest link is the one that crashes.
func (f Fleet) assessHosts(hosts []ids.HostID, disks []Disk) Assessment {
	assessment := Assessment{Notice: f.GetNotice(hosts), DiskCount: len(disks)}
	if assessment.Notice == 0 {
		return Assessment{}
	}
	wave := Wave{Revoked: map[ids.HostID]bool{}, CopyCount: 1}
	for _, host := range hosts {
		wave.Revoked[host] = true
	}
	wave.Crashed = slices.MaxFunc(hosts, func(a, b ids.HostID) int {
		return cmp.Or(cmp.Compare(f.hosts[a].LinkBytesPerSecond, f.hosts[b].LinkBytesPerSecond), cmp.Compare(a, b))
	})
	projection := f.ProjectWave(wave, disks)
	for _, disk := range disks {
		assessment.Bytes += disk.Bytes
		assessment.NeededTime = max(assessment.NeededTime, projection.CompletionTimes[disk.ID])
	}
	return assessment
}

// FindDisksAtRisk returns the disks that violate the invariant. Its cost is linear in the disks, times the disks per host.
func (f Fleet) FindDisksAtRisk(disks []Disk) map[ids.VMID]Assessment {
	// A disk is confined to a set only if the set has its lowest running host.
	disksByLowestHost, atRisk := map[ids.HostID][]Disk{}, map[ids.VMID]Assessment{}
	for _, disk := range disks {
		disk.Hosts = slices.Sorted(slices.Values(f.selectRunningHosts(disk.Hosts)))
		if alone := f.AssessDisk(disk, nil); alone.IsAtRisk() {
			atRisk[disk.ID] = alone
		} else if len(disk.Hosts) > 0 {
			disksByLowestHost[disk.Hosts[0]] = append(disksByLowestHost[disk.Hosts[0]], disk)
		}
	}
	for _, group := range disksByLowestHost {
		slices.SortFunc(group, func(a, b Disk) int { return slices.Compare(a.Hosts, b.Hosts) })
		for index, disk := range group {
			if index > 0 && slices.Equal(disk.Hosts, group[index-1].Hosts) {
				continue
			}
			var confined []Disk
			for _, host := range disk.Hosts {
				confined = append(confined, f.selectConfinedDisks(disk.Hosts, disksByLowestHost[host])...)
			}
			if assessment := f.assessHosts(disk.Hosts, confined); assessment.IsAtRisk() {
				for _, endangered := range confined {
					atRisk[endangered.ID] = assessment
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
