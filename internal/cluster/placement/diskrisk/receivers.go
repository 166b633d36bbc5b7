package diskrisk

import (
	"cmp"
	"slices"
	"time"
)

// This file limits the receivers of a wave by their capacity: a link carries no more than its host can store.

// computeFillTime returns the time in which the link transfers CapacityBytes. It is zero for a link without a known limit.
func (h *Host) computeFillTime() time.Duration {
	return computeLinkTime(h.CapacityBytes, h.LinkBytesPerSecond)
}

func (f *Fleet) indexCapacities() {
	f.byCapacity = make([]int, 0, len(f.hosts))
	for index, host := range f.hosts {
		if !host.IsLeaving && host.CapacityBytes > 0 {
			f.byCapacity = append(f.byCapacity, index)
		}
	}
	slices.SortFunc(f.byCapacity, func(a, b int) int {
		return cmp.Or(cmp.Compare(f.hosts[a].CapacityBytes, f.hosts[b].CapacityBytes), cmp.Compare(a, b))
	})
	f.byFillTime = slices.Clone(f.byCapacity)
	slices.SortStableFunc(f.byFillTime, func(a, b int) int {
		return cmp.Compare(f.hosts[a].computeFillTime(), f.hosts[b].computeFillTime())
	})
}

// selectReceivers takes the hosts that stay after wave, and returns those that have no copy of disk and are large enough for one.
func (f *Fleet) selectReceivers(staying receiverSet, wave *indexedWave, disk indexedDisk) receiverSet {
	for _, index := range disk.hosts {
		if !wave.isRevoked[index] {
			staying.countHost(&f.hosts[index], -1)
		}
	}
	for _, index := range f.byCapacity {
		if f.hosts[index].CapacityBytes >= disk.bytes {
			break
		} else if !wave.isRevoked[index] && !slices.Contains(disk.hosts, index) {
			staying.countHost(&f.hosts[index], -1)
		}
	}
	return staying
}

// computeReceiveTime applies receiverSet.computeEndTime to the receivers of disk. A host that is full before its link has carried its
// share of totalBytes leaves the rest to the others. If all are, space is the limit, which Fleet.AssessSpace and lacksSpaceForWave cover.
func (f *Fleet) computeReceiveTime(staying receiverSet, wave *indexedWave, disk indexedDisk, copyCount int, totalBytes int64) time.Duration {
	receivers := f.selectReceivers(staying, wave, disk)
	endTime, meanBytes := receivers.computeEndTime(disk.bytes, copyCount, totalBytes), max(totalBytes/int64(max(copyCount, 1)), 1)
	for _, index := range f.byFillTime {
		host := &f.hosts[index]
		if receivers.hostCount == 0 || !receivers.exceedsCapacity(host, totalBytes) {
			break
		} else if host.CapacityBytes >= disk.bytes && !wave.isRevoked[index] && !slices.Contains(disk.hosts, index) {
			storedCount := host.CapacityBytes / meanBytes
			receivers.countHost(host, -1)
			copyCount, totalBytes = copyCount-int(storedCount), totalBytes-storedCount*meanBytes
		}
	}
	return max(endTime, receivers.computeEndTime(disk.bytes, copyCount, max(totalBytes, disk.bytes)))
}

// exceedsCapacity reports whether the share of totalBytes that the link of host would carry in r is more than host can store.
func (r receiverSet) exceedsCapacity(host *Host, totalBytes int64) bool {
	if host.LinkBytesPerSecond == 0 {
		return host.CapacityBytes < totalBytes
	}
	return r.unlimitedCount == 0 && host.computeFillTime() < computeLinkTime(totalBytes, r.totalRate)
}
