package diskclient

import (
	"time"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
)

const (
	// The limit of the blocks in flight adapts between these bounds, so that an entry takes about targetEntryDuration.
	minWindowBlockCount = 32
	maxWindowBlockCount = diskprotocol.MaxInFlightEntryCount * diskprotocol.MaxEntryBlockCount
	targetEntryDuration = 200 * time.Millisecond
	// maxWindowLinkTime bounds how long the blocks in flight occupy the link, and so how long other disks wait behind them.
	maxWindowLinkTime = 40 * time.Millisecond
	// depthDivisor is the ratio of the guest's queue depth to the size for which an entry waits. journal/performance/log-speed.md has its gain.
	depthDivisor = 2
)

// window limits the blocks in flight.
type window struct {
	blockCount, inFlightBlockCount int
	// isFull means that the window has kept writes waiting since it last grew.
	isFull bool
	// depth counts the blocks that were in flight or queued at the last commit, at depthTime.
	depth     int
	depthTime time.Time
}

// sumWeights returns the weight of queue, or limit if that is less.
func sumWeights(queue []queuedWrite, limit int) (weight int) {
	for index := 0; index < len(queue) && weight < limit; index++ {
		weight += queue[index].getWeight()
	}
	return min(weight, limit)
}

// expectsMoreWrites reports whether an entry that would follow one in flight is still far below the guest's queue depth.
// The first write that a commit lets the guest submit would otherwise take an entry for itself.
func (w *window) expectsMoreWrites(queue []queuedWrite, now time.Time) bool {
	minWeight := min(w.depth/depthDivisor, minWindowBlockCount)
	return w.inFlightBlockCount > 0 && now.Sub(w.depthTime) < tickInterval && sumWeights(queue, minWeight) < minWeight
}

// getEntryLimit spreads the blocks that are in flight or in queue over all entries, in whole extents. A replica stores an entry
// only once it has all of it, so only separate entries overlap with their transfer.
func (w *window) getEntryLimit(queue []queuedWrite) int {
	demand := w.inFlightBlockCount + sumWeights(queue, w.blockCount-w.inFlightBlockCount)
	extentCount := max(demand/diskprotocol.MaxInFlightEntryCount/replicastore.ExtentBlockCount, 1)
	return min(w.blockCount-w.inFlightBlockCount, extentCount*replicastore.ExtentBlockCount)
}

// countEntryWrites returns how many writes of queue form the next entry, and whether its limit excludes others. Replicas write
// a whole extent once instead of twice, so the start of an extent is left for a later entry, unless none is certain to follow.
func (w *window) countEntryWrites(queue []queuedWrite) (count int, isFull bool) {
	// The writes from runStart on cover the first runLength blocks of an extent.
	runStart, runLength := 0, int64(0)
	for room := w.getEntryLimit(queue); count < len(queue) && queue[count].getWeight() <= room; count++ {
		write := queue[count]
		room -= write.getWeight()
		switch {
		case write.data != nil && write.first%replicastore.ExtentBlockCount == 0:
			runStart, runLength = count, write.count
		case write.data != nil && runLength > 0 && write.first == queue[runStart].first+runLength:
			runLength = (runLength + write.count) % replicastore.ExtentBlockCount
		default:
			runLength = 0
		}
	}
	isFull = count < len(queue)
	hasSuccessor := w.inFlightBlockCount > 0 || isFull && runStart > 0
	if hasSuccessor && runLength >= minWindowBlockCount && w.blockCount >= replicastore.ExtentBlockCount {
		count = runStart
	}
	return count, isFull
}

// recordCommit takes the size and the duration of an entry, and the link's bytes per second, which is zero if it is unlimited.
func (w *window) recordCommit(blockCount, queuedBlockCount int, duration time.Duration, linkRate int64) {
	w.depth, w.depthTime = w.inFlightBlockCount+queuedBlockCount, time.Now()
	w.inFlightBlockCount -= blockCount
	limit := maxWindowBlockCount
	if linkRate > 0 {
		limit = min(limit, int(float64(linkRate)*maxWindowLinkTime.Seconds())/(diskrecord.TargetReplicaCount*blockSize))
	}
	if duration > targetEntryDuration {
		w.blockCount /= 2
	} else if w.isFull && duration < targetEntryDuration/2 {
		w.blockCount, w.isFull = 2*w.blockCount, false
	}
	w.blockCount = max(min(w.blockCount, limit), minWindowBlockCount)
}
