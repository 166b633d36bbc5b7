package transport

import (
	"sync"
	"time"

	"evac/internal/base/slidingwindow"
)

const (
	// sharedReceiveBytes, plus one stream's window, bounds the credit and the unread data of all
	// streams that are receiving bulk data. It is 7 ms of a 25 Gbit/s link.
	sharedReceiveBytes = 20 << 20
	// minReceiveShareBytes is the part of it that each stream has, however many there are.
	minReceiveShareBytes = 128 << 10
	// activityPeriod is how long a stream counts as receiving, at least, after a frame of minBulkFrameBytes.
	activityPeriod    = 100 * time.Millisecond
	minBulkFrameBytes = 16<<10 + 1
)

// receiveBudget divides the memory for received data among a transport's streams. Credit cannot be
// revoked, so an idle stream keeps what it has but is not counted.
type receiveBudget struct {
	mu                 sync.Mutex
	periodIndex        uint64
	activeStreamCounts slidingwindow.Peak
}

// recordActivity counts a stream once per period. lastPeriodIndex belongs to the stream.
func (b *receiveBudget) recordActivity(lastPeriodIndex *uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.activeStreamCounts.AdvancePeriod(activityPeriod) {
		b.periodIndex++
	}
	if *lastPeriodIndex != b.periodIndex {
		*lastPeriodIndex = b.periodIndex
		b.activeStreamCounts.Current++
	}
}

// getShare returns the limit of one stream's credit plus unread data.
func (b *receiveBudget) getShare(windowBytes int) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return max((sharedReceiveBytes+windowBytes)/max(b.activeStreamCounts.GetMax(), 1), minReceiveShareBytes)
}
