package tunnel

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// busyInterval is the longest packing interval without Packing.MaxDatagramRate. A round trip can wait for it twice.
	busyInterval = 900 * time.Microsecond
	// The interval grows from zero to busyInterval between these numbers of sent records per second.
	quietRecordRate, busyRecordRate = 10_000, 30_000
	// backlogPackingDuration is how long after a backlog of its input an agent uses busyInterval, whatever its rate.
	backlogPackingDuration = 100 * time.Millisecond
	// MaxInterval is the longest packing interval. It is less than the period at which a port renews short permits.
	MaxInterval = 15 * time.Millisecond
	// minInterval is the shortest interval that is worth a timer.
	minInterval = 50 * time.Microsecond
	// adjustmentPeriod is the shortest time over which a rate is measured.
	adjustmentPeriod = 20 * time.Millisecond
	// A datagram rate below the limit shortens the interval only after decreaseStepCount adjustments, among which a stall of the
	// process counts as one. An overloaded gateway handles its datagrams in bursts. If each gap between them were measured by
	// itself, it would reset the interval, which a burst can only double.
	decreaseStepCount = 22
)

// Packing configures the packing interval. The zero value is the default.
type Packing struct {
	// MaxDatagramRate, unless it is zero, is the number of datagrams per second, sent and received, that a gateway tries
	// not to exceed. It raises its own interval and those of the agents up to MaxInterval for that, and drops nothing.
	MaxDatagramRate int
	// MinInterval is a lower bound of the interval. It saves datagrams on a node below quietRecordRate, and is off because
	// it then delays packets for little gain (journal/packets/packing.md). Set it to measure or test a fixed interval.
	MinInterval time.Duration
}

func getLoadInterval(recordRate float64) time.Duration {
	return time.Duration(float64(busyInterval) * min(max(recordRate-quietRecordRate, 0)/(busyRecordRate-quietRecordRate), 1))
}

// adjustInterval returns the interval that would give targetRate if the rate were inversely proportional to the interval.
// The rate falls more slowly than that, so repeated calls converge without overshoot. The result at most doubles.
func adjustInterval(interval time.Duration, rate, targetRate float64) time.Duration {
	adjusted := time.Duration(float64(max(interval, minInterval)) * min(rate/targetRate, 2))
	if adjusted < minInterval {
		return 0
	}
	return min(adjusted, MaxInterval)
}

// intervalController adapts the packing interval of a Socket to its load. It is safe for concurrent use.
type intervalController struct {
	packing Packing
	// recordCount counts the sent records, and the other two count datagrams.
	recordCount, sentCount, receivedCount atomic.Int64
	// The next fields hold a time.Duration. limitInterval is what MaxDatagramRate requires, and adjustmentTime is on readClock.
	loadInterval, limitInterval, adjustmentTime atomic.Int64
	// backlogExpiry is the time.Duration on readClock until which loadInterval is busyInterval.
	backlogExpiry atomic.Int64

	// mu guards the fields below.
	mu sync.Mutex
	// lastRecordCount is recordCount at adjustmentTime.
	lastRecordCount int64
	// The datagram rate has been measured for windowDuration and windowStepCount adjustments, since the total was windowStartCount.
	windowStartCount int64
	windowDuration   time.Duration
	windowStepCount  int
}

func (c *intervalController) getInterval() time.Duration {
	return max(c.packing.MinInterval, time.Duration(c.loadInterval.Load()), time.Duration(c.limitInterval.Load()))
}

func (c *intervalController) recordBacklog(now time.Duration) {
	c.backlogExpiry.Store(int64(now + backlogPackingDuration))
	c.loadInterval.Store(int64(busyInterval))
}

// updateInterval returns the interval at now.
func (c *intervalController) updateInterval(now time.Duration) time.Duration {
	if now-time.Duration(c.adjustmentTime.Load()) >= adjustmentPeriod && c.mu.TryLock() {
		if elapsed := now - time.Duration(c.adjustmentTime.Load()); elapsed >= adjustmentPeriod {
			c.adjustmentTime.Store(int64(now))
			c.adjustIntervalsLocked(elapsed)
		}
		c.mu.Unlock()
	}
	return c.getInterval()
}

func (c *intervalController) adjustIntervalsLocked(elapsed time.Duration) {
	recordCount := c.recordCount.Load()
	if c.adjustmentTime.Load() >= c.backlogExpiry.Load() {
		c.loadInterval.Store(int64(getLoadInterval(float64(recordCount-c.lastRecordCount) / elapsed.Seconds())))
	}
	c.lastRecordCount = recordCount
	limit := float64(c.packing.MaxDatagramRate)
	if limit == 0 {
		return
	}
	c.windowDuration, c.windowStepCount = c.windowDuration+elapsed, c.windowStepCount+1
	totalCount := c.sentCount.Load() + c.receivedCount.Load()
	if rate := float64(totalCount-c.windowStartCount) / c.windowDuration.Seconds(); rate > limit || c.windowStepCount >= decreaseStepCount {
		c.limitInterval.Store(int64(adjustInterval(time.Duration(c.limitInterval.Load()), rate, limit)))
		c.windowStartCount, c.windowDuration, c.windowStepCount = totalCount, 0, 0
	}
}

// getNextSlot returns the first multiple of interval after now. All queues of a node become due together, and share a wake-up.
func getNextSlot(now, interval time.Duration) time.Duration {
	if interval == 0 {
		return now
	}
	return now - now%interval + interval
}

var clockOrigin = time.Now()

// readClock returns a monotonic time.
func readClock() time.Duration { return time.Since(clockOrigin) }
