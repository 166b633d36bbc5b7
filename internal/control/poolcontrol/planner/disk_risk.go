package planner

import (
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/cluster/placement/diskrisk"
)

// lackOfSpace is the excess time of a disk whose copy has no host.
const lackOfSpace = time.Duration(math.MaxInt64)

// buildFleet converts the layout, in which hosts[index] has the ID index + 1. describeHost supplies all but the capacity.
func (l *diskLayout) buildFleet(describeHost func(index int) diskrisk.Host) (_ diskrisk.Fleet, used []diskrisk.Disk) {
	hosts := make(map[ids.HostID]diskrisk.Host, len(l.hosts))
	for index, space := range l.hosts {
		host := describeHost(index)
		host.CapacityBytes = max(space.FreeBytes+space.ThirdCopyBytes, 1)
		hosts[ids.HostID(index+1)] = host
	}
	replicas, used := make([]diskrisk.Disk, len(l.disks)), make([]diskrisk.Disk, 0, len(l.disks))
	for index, disk := range l.disks {
		replicas[index] = diskrisk.Disk{ID: disk.ID, Hosts: make([]ids.HostID, 0, len(l.holders[index])), Bytes: disk.SizeBytes}
		for _, holder := range l.holders[index] {
			replicas[index].Hosts = append(replicas[index].Hosts, ids.HostID(holder+1))
		}
		if !disk.IsUnused {
			used = append(used, replicas[index])
		}
	}
	return diskrisk.NewFleet(hosts).AddReplicas(replicas), used
}

// hasDiskShortOfSpace applies the rule by which disks are admitted, also to those that are exempt from it.
func (l *diskLayout) hasDiskShortOfSpace() bool {
	fleet, _ := l.buildFleet(func(int) diskrisk.Host { return diskrisk.Host{} })
	return slices.ContainsFunc(l.disks, func(disk Disk) bool { return fleet.AssessSpace(disk.ID).IsShort })
}

// computeExcessTimes applies all invariants to the layout, whose hosts after the joined ones are like newHosts. For each disk that violates
// one, it returns the time by which the copies exceed the notice, or lackOfSpace.
func (l *diskLayout) computeExcessTimes(riskHosts map[ids.HostID]diskrisk.Host, newHosts []diskrisk.Host) map[ids.VMID]time.Duration {
	fleet, disks := l.buildFleet(func(index int) diskrisk.Host {
		if index < len(l.hostIDs) {
			return riskHosts[l.hostIDs[index]]
		}
		return newHosts[index-len(l.hostIDs)]
	})
	excessTimes := map[ids.VMID]time.Duration{}
	for _, violations := range []map[ids.VMID]diskrisk.Assessment{fleet.FindDisksAtRisk(disks), fleet.FindDisksShortOfSecondCopy(disks)} {
		for disk, assessment := range violations {
			if excessTimes[disk] = max(excessTimes[disk], assessment.NeededTime-assessment.Notice); assessment.LacksSpace {
				excessTimes[disk] = lackOfSpace
			}
		}
	}
	for disk := range fleet.FindDisksShortOfSpace(disks) {
		excessTimes[disk] = lackOfSpace
	}
	return excessTimes
}

// increasesDiskRisk reports whether a disk violates an invariant in a layout of joined hosts, and by more than on the present hosts.
func (b *balance) increasesDiskRisk(layout *diskLayout) bool {
	if len(b.RiskHosts) == 0 {
		return false
	}
	excessTimes := layout.computeExcessTimes(b.RiskHosts, nil)
	if len(excessTimes) == 0 {
		return false
	}
	if b.currentExcessTimes == nil {
		current := b.buildLayout(nil)
		current.placeMissingCopies(0)
		b.currentExcessTimes = current.computeExcessTimes(b.RiskHosts, nil)
	}
	for disk, excessTime := range excessTimes {
		if excessTime > b.currentExcessTimes[disk] {
			return true
		}
	}
	return false
}

// limitSurplus takes a result of countMissingHosts, and returns it with the hosts whose links or space the disks require.
func (p *pool) limitSurplus(missingCount int) int {
	if len(p.RiskHosts) == 0 {
		return missingCount
	} else if riskHostCount := p.countHostsForDiskRisk(); riskHostCount > 0 {
		return max(missingCount, riskHostCount)
	}
	surplus := p.listSurplusInstances(-missingCount)
	isNeeded := func(count int) bool {
		return p.countHostsForCopies(surplus[:count]) > 0 || p.needsHostsForDiskRisk(surplus[:count])
	}
	// A much smaller fleet can again be without a risk that more hosts would reduce, so each step removes at most an eighth of the hosts.
	for spareCount := 0; spareCount < len(surplus); {
		stepCount := min(max(1, (len(p.staying)-spareCount)/8), len(surplus)-spareCount)
		if isNeeded(spareCount + stepCount) {
			return -spareCount - sort.Search(stepCount-1, func(offset int) bool { return isNeeded(spareCount + offset + 1) })
		}
		spareCount += stepCount
	}
	return missingCount
}

// listSurplusInstances returns up to count staying instances, each from the zone that has the most without the earlier ones.
func (p *pool) listSurplusInstances(count int) (surplus []hostpool.Instance) {
	remaining, zoneCounts := slices.Clone(p.staying), maps.Clone(p.zoneCounts)
	for len(surplus) < count && len(remaining) > 0 {
		next := slices.MaxFunc(remaining, func(a, b hostpool.Instance) int { return zoneCounts[a.Offering.Zone] - zoneCounts[b.Offering.Zone] })
		zoneCounts[next.Offering.Zone]--
		surplus, remaining = append(surplus, next), slices.DeleteFunc(remaining, func(other hostpool.Instance) bool { return other.ID == next.ID })
	}
	return surplus
}
