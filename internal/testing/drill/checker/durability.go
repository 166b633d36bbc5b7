package checker

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"evac/internal/testing/drill/history"
)

const blockBytes = 4096

func (c *checker) checkDurability(vm *vmHistory) {
	counts := &c.result.Counts
	operationsByBlock := map[int64][]history.DiskOperation{}
	var corrupt, stale, unread, unseeded repeatedViolation
	for _, operation := range vm.diskOperations {
		switch {
		case operation.Sent == 0:
			counts.UnsentDiskOperations++
			continue
		case operation.Corrupt != "":
			corrupt.addOccurrence("the read of block %d at %s returned data that nobody wrote there: %s", operation.Block, c.formatTime(operation.Ended), operation.Corrupt)
			continue
		case operation.Error != "":
			counts.UnknownDiskOperations++
		case operation.Write:
			counts.DiskWrites++
			c.measureDiskWrite(vm, interval{operation.Scheduled, operation.Ended})
		default:
			counts.DiskReads++
		}
		operationsByBlock[operation.Block] = append(operationsByBlock[operation.Block], operation)
	}
	for _, block := range slices.Sorted(maps.Keys(operationsByBlock)) {
		operations := operationsByBlock[block]
		if problem := c.findRegisterViolation(operations); problem != "" {
			stale.addOccurrence("block %d is not linearizable: %s", block, problem)
		}
		if slices.ContainsFunc(operations, func(o history.DiskOperation) bool { return o.Final && o.Error == "" }) {
			counts.FinalReads++
		} else if slices.ContainsFunc(operations, func(o history.DiskOperation) bool { return o.Write }) {
			unread.addOccurrence("written block %d has no successful final read", block)
		}
	}
	var checkedBlockCount int64
	for _, check := range vm.seedChecks {
		checkedBlockCount += check.BlockCount
		if check.Actual != check.Expected {
			unseeded.addOccurrence("%d seeded blocks from block %d have hash %q at %s, expected %q",
				check.BlockCount, check.FirstBlock, check.Actual, c.formatTime(check.Time), check.Expected)
		}
	}
	counts.SeededBlocks += checkedBlockCount
	for _, violation := range []repeatedViolation{corrupt, stale, unseeded} {
		c.addRepeatedViolation(PromiseDurability, vm, violation)
	}
	if vm.downExcuse != "" {
		return
	}
	c.addRepeatedViolation(PromiseDurability, vm, unread)
	if checkedBlockCount < vm.client.SeededBlockCount {
		c.addViolation(PromiseDurability, "VM %s: %d of %d seeded blocks were checked", vm.name, checkedBlockCount, vm.client.SeededBlockCount)
	}
	if vm.final != nil && vm.final.State == stateDiskLost {
		c.addViolation(PromiseDurability, "VM %s: the disk is reported lost, although its faults were within the budget", vm.name)
	}
}

// valueZone covers a write and the reads of its value. The block held the value at some time up to
// firstEnd, and at some time from lastStart.
type valueZone struct {
	value               uint64
	writeStart          history.Time
	firstEnd, lastStart history.Time
}

// findRegisterViolation returns why the operations of one block are not linearizable, or "".
//
// Written values are unique, so the test of Gibbons and Korach ("Testing Shared Memories", 1997)
// applies, which takes O(n log n) time: the history is linearizable unless a read ends before its
// write starts, or two values must each precede the other. An unacknowledged write never ends.
func (c *checker) findRegisterViolation(operations []history.DiskOperation) string {
	const beforeAll = history.Time(math.MinInt64)
	zones := map[uint64]*valueZone{0: {0, beforeAll, beforeAll, beforeAll}}
	for _, write := range operations {
		if write.Write {
			zones[write.Value] = &valueZone{write.Value, write.Sent, endOfTime, write.Sent}
			if write.Error == "" {
				zones[write.Value].firstEnd = write.Ended
			}
		}
	}
	for _, read := range operations {
		if read.Write || read.Error != "" {
			continue
		}
		zone := zones[read.Value]
		if zone == nil || read.Ended < zone.writeStart {
			return fmt.Sprintf("the read at %s returned value %d, which had not been written to it", c.formatTime(read.Ended), read.Value)
		}
		zone.firstEnd, zone.lastStart = min(zone.firstEnd, read.Ended), max(zone.lastStart, read.Sent)
	}
	sorted := slices.SortedFunc(maps.Values(zones), func(a, b *valueZone) int {
		return cmp.Or(cmp.Compare(a.firstEnd, b.firstEnd), cmp.Compare(a.value, b.value))
	})
	// latest[i] is the zone with the latest lastStart among sorted[:i+1].
	latest := make([]*valueZone, 0, len(sorted))
	for index, zone := range sorted {
		precedingCount := sort.Search(index, func(other int) bool { return sorted[other].firstEnd >= zone.lastStart })
		if precedingCount > 0 && zone.firstEnd < latest[precedingCount-1].lastStart {
			old := latest[precedingCount-1]
			return fmt.Sprintf("a read sent at %s returned %s, although %s had replaced it by %s",
				c.formatTime(old.lastStart), formatValue(old.value), formatValue(zone.value), c.formatTime(zone.firstEnd))
		}
		if index > 0 && latest[index-1].lastStart > zone.lastStart {
			zone = latest[index-1]
		}
		latest = append(latest, zone)
	}
	return ""
}

func formatValue(value uint64) string {
	if value == 0 {
		return "the initial content"
	}
	return fmt.Sprintf("value %d", value)
}

// findExceededBudget returns how the faults exceeded the budget of a VM's disk, or "". The budget
// is one unrepaired crash, plus any revocations whose data the links can carry in time.
func (c *checker) findExceededBudget(vm *vmHistory) string {
	var crashes []*outage
	for _, host := range c.listAgents() {
		for _, o := range host.outages {
			if o.action == history.ActionCrash && holdsReplica(host, vm, o.start) {
				crashes = append(crashes, o)
			}
		}
	}
	crashes = sortByTime(crashes, func(o *outage) history.Time { return o.start })
	for index := 1; index < len(crashes); index++ {
		if first, second := crashes[index-1], crashes[index]; first.host != second.host && !c.wasRepaired(vm, interval{first.start, second.start}) {
			return fmt.Sprintf("its disk was not repaired between the %s and the %s", c.describeOutage(first), c.describeOutage(second))
		}
	}
	for _, r := range c.revocations {
		if excuse := c.findUncarriedData(vm, r); excuse != "" {
			return excuse
		}
	}
	return ""
}

func holdsReplica(host *hostHistory, vm *vmHistory, t history.Time) bool {
	status, _ := host.findStatusesAround(t)
	return status != nil && (slices.Contains(status.DiskReplicas, vm.name) || vm.final != nil && slices.Contains(status.DiskReplicas, vm.final.ID))
}

// wasRepaired reports whether the cluster called the disk healthy in period, late enough to have
// noticed the crash at the start of period.
func (c *checker) wasRepaired(vm *vmHistory, period interval) bool {
	const detectionTimeout = 20 * time.Second
	var wasDegraded bool
	for _, status := range sortByTime(c.history.ClusterStatuses, func(status history.ClusterStatus) history.Time { return status.Time }) {
		if !period.contains(status.Time) {
			continue
		}
		if slices.Contains(status.DegradedDisks, vm.name) {
			wasDegraded = true
		} else if wasDegraded || status.Time.Sub(period.start) > detectionTimeout {
			return true
		}
	}
	return false
}

// findUncarriedData reports whether, at the notice of r, every holder of the VM's disk was under
// notice or crashed, and the holders' links could not carry all the disks in that position.
func (c *checker) findUncarriedData(vm *vmHistory, r *revocation) string {
	holders := c.listHolderRevocations(vm, r.notice)
	if len(holders) == 0 {
		return ""
	}
	var capacityBytes, dataBytes float64
	for _, holder := range holders {
		capacityBytes += holder.host.getLinkCapacity(interval{r.notice, holder.deadline})
	}
	for _, other := range c.vms {
		if other.client != nil && slices.ContainsFunc(c.listHolderRevocations(other, r.notice), func(holder *revocation) bool { return slices.Contains(holders, holder) }) {
			dataBytes += float64(other.client.SeededBlockCount * blockBytes)
		}
	}
	if dataBytes <= capacityBytes {
		return ""
	}
	return fmt.Sprintf("at %s all holders of its disk were under notice, with %.0f bytes to save over links that could carry %.0f", c.formatTime(r.notice), dataBytes, capacityBytes)
}

// listHolderRevocations returns the revocations of the disk's holders at t, or nil if a running holder
// is not under notice.
func (c *checker) listHolderRevocations(vm *vmHistory, t history.Time) []*revocation {
	var holders []*revocation
	for _, host := range c.listAgents() {
		isDown := slices.ContainsFunc(host.outages, func(o *outage) bool {
			return (o.action == history.ActionCrash || o.action == history.ActionRevoke) && o.faultTime <= t && t <= o.end
		})
		if isDown || !holdsReplica(host, vm, t) {
			continue
		}
		index := slices.IndexFunc(c.revocations, func(r *revocation) bool { return r.host == host && interval{r.notice, r.deadline}.contains(t) })
		if index < 0 {
			return nil
		}
		holders = append(holders, c.revocations[index])
	}
	return holders
}
