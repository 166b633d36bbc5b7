package linksched

import (
	"math"
	"time"
)

const (
	// meterTimeConstant smooths the requests of guests, which come in bursts.
	meterTimeConstant = 4 * time.Second
	// meterUpdateInterval keeps the exponential function off the path of each transfer.
	meterUpdateInterval = 100 * time.Millisecond
)

// rateMeter is an exponential moving average of a byte rate.
type rateMeter struct {
	decayedBytes float64
	updateTime   time.Time
}

func (m *rateMeter) addBytes(now time.Time, byteCount int) {
	if elapsed := now.Sub(m.updateTime); elapsed >= meterUpdateInterval {
		m.decayedBytes, m.updateTime = m.decayedBytes*math.Exp(-elapsed.Seconds()/meterTimeConstant.Seconds()), now
	}
	m.decayedBytes += float64(byteCount)
}

func (m *rateMeter) getRate(now time.Time) float64 {
	m.addBytes(now, 0)
	return m.decayedBytes / meterTimeConstant.Seconds()
}

// GetAvailableRate returns the wire bytes per second that the classes which outrank class have recently
// left in the direction. It is zero only if the link is unlimited.
func (s *Scheduler) GetAvailableRate(direction Direction, class Class) int64 {
	linkRate := float64(s.GetAverageRate())
	s.mu.Lock()
	defer s.mu.Unlock()
	rate := linkRate * targetUtilization
	for higher := range class {
		rate -= s.rateMeters[direction][higher].getRate(time.Now())
	}
	return int64(math.Ceil(max(rate, linkRate*maxFloorFraction)))
}
