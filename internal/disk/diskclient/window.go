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
)

// window limits the blocks in flight.
type window struct {
	blockCount, inFlightBlockCount int
	// isFull means that the window has kept writes waiting since it last grew.
	isFull bool
}

// getEntryLimit spreads a large window over all entries in flight, in whole extents, which replicas write only once.
func (w *window) getEntryLimit() int {
	extentCount := max(w.blockCount/diskprotocol.MaxInFlightEntryCount/replicastore.ExtentBlockCount, 1)
	return min(w.blockCount-w.inFlightBlockCount, extentCount*replicastore.ExtentBlockCount)
}

// recordCommit takes the duration of an entry, and the link's bytes per second, which is zero if it is unlimited.
func (w *window) recordCommit(blockCount int, duration time.Duration, linkRate int64) {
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
