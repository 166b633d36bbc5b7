package planner

import (
	"cmp"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/cluster/placement/diskrisk"
)

// This file finds a host for each copy that a disk lacks on the hosts that stay. Sums cannot do that: a copy needs its
// whole size on one host, which has no other copy of its disk.

// Disk is one that is not lost.
type Disk struct {
	ID        ids.VMID
	SizeBytes int64
	// IsUnused is true for a disk that has had no guest, import or image. It needs space, but no link.
	IsUnused bool
}

// diskLayout is the placement of the copies on the hosts that stay, after the missing ones have been made.
type diskLayout struct {
	// disks is in descending order of size. holders has the indexes in hosts for each of them.
	disks   []Disk
	holders [][]int
	// hosts counts each copy as a third one.
	hosts []diskrisk.Space
	// hostIDs has the joined hosts, which are the first of hosts. zones may cover further ones, and has "" for a host that Input.RiskHosts lacks.
	hostIDs []ids.HostID
	zones   []string
}

func (l *diskLayout) addHost(capacityBytes, availableBytes int64) (hostIndex int) {
	l.hosts = append(l.hosts, diskrisk.Space{CapacityBytes: capacityBytes, FreeBytes: availableBytes})
	return len(l.hosts) - 1
}

func (l *diskLayout) addCopy(diskIndex, hostIndex int) {
	l.holders[diskIndex] = append(l.holders[diskIndex], hostIndex)
	l.hosts[hostIndex].ThirdCopyBytes += l.disks[diskIndex].SizeBytes
}

// findTarget returns the emptiest host that can take a copy of the disk, or -1. Like placement, it prefers a zone without a copy.
func (l *diskLayout) findTarget(diskIndex int) int {
	target, isTargetZoneUsed, minFreeBytes := -1, true, l.disks[diskIndex].SizeBytes
	for index, host := range l.hosts {
		if host.FreeBytes < minFreeBytes || slices.Contains(l.holders[diskIndex], index) {
			continue
		}
		isZoneUsed := l.hasCopyInZone(diskIndex, index)
		if target < 0 || isTargetZoneUsed && !isZoneUsed || isTargetZoneUsed == isZoneUsed && host.FreeBytes > l.hosts[target].FreeBytes {
			if target, isTargetZoneUsed = index, isZoneUsed; !isZoneUsed {
				minFreeBytes = host.FreeBytes + 1 // Only an emptier host can be better.
			}
		}
	}
	return target
}

// hasCopyInZone reports whether the disk has a copy in the zone of hostIndex. It is false for an unknown zone.
func (l *diskLayout) hasCopyInZone(diskIndex, hostIndex int) bool {
	return hostIndex < len(l.zones) && l.zones[hostIndex] != "" &&
		slices.ContainsFunc(l.holders[diskIndex], func(holder int) bool { return holder < len(l.zones) && l.zones[holder] == l.zones[hostIndex] })
}

// placeMissingCopies adds empty hosts of newHostBytes as needed. unplacedCount counts the copies that fit on none either.
func (l *diskLayout) placeMissingCopies(newHostBytes int64) (addedHostCount, unplacedCount int) {
	for index, disk := range l.disks {
		for range copyrank.FullStrengthCount - len(l.holders[index]) {
			target := l.findTarget(index)
			if target < 0 && disk.SizeBytes > newHostBytes {
				unplacedCount++
				continue
			} else if target < 0 {
				target, addedHostCount = l.addHost(newHostBytes, newHostBytes), addedHostCount+1
			}
			l.addCopy(index, target)
			l.hosts[target].FreeBytes -= disk.SizeBytes
		}
	}
	return addedHostCount, unplacedCount
}

// indexDisks prepares buildLayout.
func (b *balance) indexDisks() {
	b.Disks = slices.SortedFunc(slices.Values(b.Disks), func(x, y Disk) int { return cmp.Or(cmp.Compare(y.SizeBytes, x.SizeBytes), cmp.Compare(x.ID, y.ID)) })
	b.diskIndexes = make(map[ids.VMID]int, len(b.Disks))
	for index, disk := range b.Disks {
		b.diskIndexes[disk.ID], b.totalDiskBytes = index, b.totalDiskBytes+disk.SizeBytes
	}
}

// getUsable is Demand.getUsable, and applies its rule to the disk space too.
func (b *balance) getUsable(capacity Resources) Resources {
	usable := b.Demand.getUsable(capacity)
	if count := len(b.Disks); count > 0 && capacity.DiskBytes >= b.Disks[count-1].SizeBytes {
		largestBytes := b.Disks[0].SizeBytes
		usable.DiskBytes = subtractRemainder(capacity.DiskBytes, b.Disks[count-1].SizeBytes, largestBytes, b.totalDiskBytes/int64(count))
		if capacity.DiskBytes >= largestBytes {
			usable.DiskBytes = max(usable.DiskBytes, largestBytes)
		}
	}
	return usable
}

// buildLayout has the existing copies on the hosts that stay, without those of excluded.
func (b *balance) buildLayout(excluded []hostpool.Instance) *diskLayout {
	layout := &diskLayout{disks: b.Disks, holders: make([][]int, len(b.Disks))}
	holders := make([]int, copyrank.FullStrengthCount*len(b.Disks))
	for index := range layout.holders {
		layout.holders[index], holders = holders[:0:copyrank.FullStrengthCount], holders[copyrank.FullStrengthCount:]
	}
	for _, host := range b.Hosts {
		isDrained := b.isDrained[host.Instance] || slices.ContainsFunc(excluded, func(instance hostpool.Instance) bool { return instance.ID == host.Instance })
		if isDrained || host.Condition > Cordoned {
			continue
		}
		hostIndex := layout.addHost(host.Capacity.DiskBytes, host.AvailableDiskBytes)
		layout.hostIDs, layout.zones = append(layout.hostIDs, host.ID), append(layout.zones, b.RiskHosts[host.ID].Zone)
		for _, disk := range host.Replicas {
			if diskIndex, exists := b.diskIndexes[disk]; exists {
				layout.addCopy(diskIndex, hostIndex)
			}
		}
	}
	return layout
}

// countHostsForCopies returns how many hosts the pool must add to its launches, so that the disks are at full strength
// without the hosts in excluded.
func (p *pool) countHostsForCopies(excluded []hostpool.Instance) int {
	layout := p.buildLayout(excluded)
	for _, host := range p.pendingHosts {
		layout.addHost(host.diskBytes, host.diskBytes)
	}
	hostCount, _ := layout.placeMissingCopies(p.unitDiskBytes)
	return hostCount
}

// canMoveCopies reports whether the joined hosts can take the copies of instance, and all that they can take now. A mere
// surplus must also leave the space and the links that the admission of each disk requires, and a return to spot waits for the hosts that restore them.
func (p *pool) canMoveCopies(instance hostpool.Instance) bool {
	layout := p.buildLayout([]hostpool.Instance{instance})
	if _, unplacedCount := layout.placeMissingCopies(0); unplacedCount > 0 {
		if _, currentCount := p.buildLayout(nil).placeMissingCopies(0); unplacedCount > currentCount {
			return false
		}
	}
	switch reason := p.getReplacementReason(instance); {
	case p.spec.IsDeleting:
		return true
	case reason == hostpool.ReasonReturnToSpot:
		return !p.increasesDiskRisk(layout) || p.pendingCount == 0 && !p.needsHostsForDiskRisk([]hostpool.Instance{instance})
	default:
		return reason != "" || !layout.hasDiskShortOfSpace() && !p.increasesDiskRisk(layout)
	}
}
