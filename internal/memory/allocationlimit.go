package memory

import (
	"sync"
	"time"
)

const (
	// allocationSlotCount threads fill a memfd fastest. More mostly spin on the lock of its page cache.
	allocationSlotCount = 4
	// minLimitedPages keeps the replies to page faults out of the queue.
	minLimitedPages = 16
	// Above maxAllocationTime per page, the slots carry less than 25 Gbit/s. The usual cause is a hypervisor that
	// has to supply the memory first, which takes no lock here, so the limit is lifted for unlimitedDuration.
	maxAllocationTime = 5 * time.Microsecond
	unlimitedDuration = 250 * time.Millisecond
	// allocationTimeDivisor is the inverse of the weight of one batch in the moving average.
	allocationTimeDivisor = 32
)

// allocationLimit bounds the threads that store pages into the holes of one region; see journal/migration/memory-region.md.
type allocationLimit struct {
	slots chan struct{}

	mu sync.Mutex
	// pageTime is the moving average of the time per page within a slot.
	pageTime     time.Duration
	unlimitedEnd time.Time
}

// acquireSlot precedes the allocation of pageCount pages, and release follows it.
func (l *allocationLimit) acquireSlot(pageCount int) (release func()) {
	if pageCount < minLimitedPages || l.isLifted() {
		return func() {}
	}
	l.slots <- struct{}{}
	start := time.Now()
	return func() {
		// The bound keeps one preempted thread from lifting the limit.
		pageTime := min(time.Since(start)/time.Duration(pageCount), 3*maxAllocationTime)
		<-l.slots
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.pageTime += (pageTime - l.pageTime) / allocationTimeDivisor; l.pageTime > maxAllocationTime {
			l.pageTime, l.unlimitedEnd = 0, time.Now().Add(unlimitedDuration)
		}
	}
}

func (l *allocationLimit) isLifted() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Now().Before(l.unlimitedEnd)
}
