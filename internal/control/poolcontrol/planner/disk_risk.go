package planner

import (
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/placement/diskrisk"
)

// computeExcessTimes applies both invariants for links to a layout of joined hosts. For each disk that violates one, it returns the
// time by which the copies exceed the notice.
func (l *diskLayout) computeExcessTimes(riskHosts map[ids.HostID]diskrisk.Host) map[ids.VMID]time.Duration {
	hosts := make(map[ids.HostID]diskrisk.Host, len(l.hostIDs))
	for _, id := range l.hostIDs {
		if host, isKnown := riskHosts[id]; isKnown {
			hosts[id] = host
		}
	}
	var disks []diskrisk.Disk
	for index, disk := range l.disks {
		if disk.IsUnused {
			continue
		}
		exposed := diskrisk.Disk{ID: disk.ID, Bytes: disk.SizeBytes}
		for _, holder := range l.holders[index] {
			exposed.Hosts = append(exposed.Hosts, l.hostIDs[holder])
		}
		disks = append(disks, exposed)
	}
	fleet, excessTimes := diskrisk.NewFleet(hosts), map[ids.VMID]time.Duration{}
	for _, violations := range []map[ids.VMID]diskrisk.Assessment{fleet.FindDisksAtRisk(disks), fleet.FindDisksShortOfSecondCopy(disks)} {
		for disk, assessment := range violations {
			excessTimes[disk] = max(excessTimes[disk], assessment.NeededTime-assessment.Notice)
		}
	}
	return excessTimes
}

// increasesDiskRisk reports whether the copies of a disk exceed the notice in layout, and by more than on the present hosts.
func (b *balance) increasesDiskRisk(layout *diskLayout) bool {
	if len(b.RiskHosts) == 0 {
		return false
	}
	excessTimes := layout.computeExcessTimes(b.RiskHosts)
	if len(excessTimes) == 0 {
		return false
	}
	current := b.buildLayout(nil)
	current.placeMissingCopies(0)
	currentTimes := current.computeExcessTimes(b.RiskHosts)
	for disk, excessTime := range excessTimes {
		if excessTime > currentTimes[disk] {
			return true
		}
	}
	return false
}
