package diskrisk

import (
	"cmp"
	"slices"
	"time"

	"evac/internal/base/ids"
)

// This file limits the receivers of a wave by their capacity: a link carries no more than its host can store.

// computeFillTime returns the time in which the link transfers CapacityBytes. It is zero for a link without a known limit.
func (h Host) computeFillTime() time.Duration {
	return computeLinkTime(h.CapacityBytes, h.LinkBytesPerSecond)
}

func (f *Fleet) indexCapacities() {
	for id, host := range f.hosts {
		if !host.IsLeaving && host.CapacityBytes > 0 {
			f.byCapacity = append(f.byCapacity, id)
		}
	}
	slices.SortFunc(f.byCapacity, func(a, b ids.HostID) int {
		return cmp.Or(cmp.Compare(f.hosts[a].CapacityBytes, f.hosts[b].CapacityBytes), cmp.Compare(a, b))
	})
	f.byFillTime = slices.Clone(f.byCapacity)
	slices.SortStableFunc(f.byFillTime, func(a, b ids.HostID) int {
		return cmp.Compare(f.hosts[a].computeFillTime(), f.hosts[b].computeFillTime())
	})
}

// selectReceivers takes the hosts that stay after wave, and returns those that have no copy of disk and are large enough for one.
func (f Fleet) selectReceivers(staying receiverSet, wave Wave, disk Disk) receiverSet {
	for _, id := range disk.Hosts {
		if host, isRunning := f.hosts[id]; isRunning && !wave.Revoked[id] {
			staying.countHost(host, -1)
		}
	}
	for _, id := range f.byCapacity {
		if f.hosts[id].CapacityBytes >= disk.Bytes {
			break
		} else if !wave.Revoked[id] && !slices.Contains(disk.Hosts, id) {
			staying.countHost(f.hosts[id], -1)
		}
	}
	return staying
}

// computeReceiveTime applies receiverSet.computeEndTime to the receivers of disk. A host that is full before its link has carried its
// share of totalBytes leaves the rest to the others. If all are, space is the limit, which Fleet.AssessSpace and lacksSpaceForWave cover.
func (f Fleet) computeReceiveTime(staying receiverSet, wave Wave, disk Disk, copyCount int, totalBytes int64) time.Duration {
	receivers := f.selectReceivers(staying, wave, disk)
	endTime, meanBytes := receivers.computeEndTime(disk.Bytes, copyCount, totalBytes), max(totalBytes/int64(max(copyCount, 1)), 1)
	for _, id := range f.byFillTime {
		host := f.hosts[id]
		if receivers.hostCount == 0 || !receivers.exceedsCapacity(host, totalBytes) {
			break
		} else if host.CapacityBytes >= disk.Bytes && !wave.Revoked[id] && !slices.Contains(disk.Hosts, id) {
			storedCount := host.CapacityBytes / meanBytes
			receivers.countHost(host, -1)
			copyCount, totalBytes = copyCount-int(storedCount), totalBytes-storedCount*meanBytes
		}
	}
	return max(endTime, receivers.computeEndTime(disk.Bytes, copyCount, max(totalBytes, disk.Bytes)))
}

// exceedsCapacity reports whether the share of totalBytes that the link of host would carry in r is more than host can store.
func (r receiverSet) exceedsCapacity(host Host, totalBytes int64) bool {
	if host.LinkBytesPerSecond == 0 {
		return host.CapacityBytes < totalBytes
	}
	return r.unlimitedCount == 0 && host.computeFillTime() < computeLinkTime(totalBytes, r.totalRate)
}
