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

// ComputeCapacity returns the wire bytes per second that a scheduler admits to a link of linkRate.
func ComputeCapacity(linkRate int64) float64 { return float64(linkRate) * targetUtilization }

// Budget describes one direction of the link in wire bytes per second. It is zero if the link is unlimited.
type Budget struct {
	// Capacity is what control traffic leaves to the guests and the paced classes.
	Capacity float64
	// PeakCapacity is Capacity at the highest estimate of the last few seconds. It suits decisions that
	// hurt a guest, because the estimate undershoots after each congestion.
	PeakCapacity float64
	// GuestRate is what the guests have recently used. MinGuestRate is the part that LimitGuests leaves them.
	GuestRate, MinGuestRate float64
}

// GetBudget returns the current budget of the direction.
func (s *Scheduler) GetBudget(direction Direction) Budget {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.getBudgetLocked(time.Now(), direction)
}

func (s *Scheduler) getBudgetLocked(now time.Time, direction Direction) Budget {
	s.expireEstimateLocked(now)
	s.estimator.updateAverage(now)
	s.peakRates.AdvancePeriod(meterTimeConstant / 2)
	s.peakRates.Current = max(s.peakRates.Current, int(s.estimator.averageRate))
	meters := &s.rateMeters[direction]
	getCapacity := func(linkRate float64) float64 {
		return max(linkRate*targetUtilization-meters[ClassControl].getRate(now), linkRate*maxFloorFraction)
	}
	budget := Budget{
		Capacity: getCapacity(s.estimator.averageRate), PeakCapacity: getCapacity(float64(s.peakRates.GetMax())), GuestRate: meters[ClassGuestIO].getRate(now),
	}
	budget.MinGuestRate = min(budget.GuestRate, budget.Capacity*minGuestFraction)
	return budget
}
