package linksched

import "time"

// maxAssumedLatency is the standing delay up to which a critical link is paced at its configured rate. A longer one can only be a queue,
// and would delay the Raft commands that the copy needs.
const maxAssumedLatency = 200 * time.Millisecond

// Demand is what the copies of disks need of one direction of a link to meet their deadlines.
type Demand struct {
	// Rate is in wire bytes per second.
	Rate int64 `cbor:"1,keyasint,omitempty"`
	// IsCritical means that a copy has no time for a wrong estimate of the link's rate.
	IsCritical bool `cbor:"2,keyasint,omitempty"`
}

// Reservation is one user's Demand. The guests leave the sum of all reservations, but keep Budget.MinGuestRate. It is safe for concurrent use.
type Reservation struct {
	scheduler *Scheduler
	direction Direction
	demand    Demand // guarded by the scheduler's mu
}

// reservedDemand sums the reservations of one direction.
type reservedDemand struct {
	rate          int64
	criticalCount int
}

func (r *reservedDemand) addDemand(demand Demand, sign int) {
	if r.rate += int64(sign) * demand.Rate; demand.IsCritical {
		r.criticalCount += sign
	}
}

// NewReservation returns a reservation of nothing.
func (s *Scheduler) NewReservation(direction Direction) *Reservation {
	return &Reservation{scheduler: s, direction: direction}
}

// SetDemand applies until the next call.
func (r *Reservation) SetDemand(demand Demand) {
	s := r.scheduler
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.isPacing || demand == (Demand{}) && r.demand == demand {
		return
	}
	now, q := time.Now(), &s.guests[r.direction]
	demand.Rate = min(max(demand.Rate, 0), int64(s.estimator.configuredRate))
	q.reserved.addDemand(r.demand, -1)
	q.reserved.addDemand(demand, 1)
	r.demand, q.peakCapacity = demand, s.getBudgetLocked(now, r.direction).PeakCapacity
	s.applyRateLocked(now, 0)
	if s.isCriticalLocked(now) {
		s.startProbingLocked(now) // The first window then covers the current latency.
	}
}

// Release ends the demand. The reservation may be used again.
func (r *Reservation) Release() { r.SetDemand(Demand{}) }

// GetConfiguredRate returns the argument of New.
func (s *Scheduler) GetConfiguredRate() int64 { return int64(s.estimator.configuredRate) }

// isCriticalLocked reports whether the paced classes get the configured rate, and no pause, whatever the estimate. A rise of the latency or
// a shortage of CPU time looks like a queue for over a second. The estimate still follows the throughput, so plans see a link that is really slow.
func (s *Scheduler) isCriticalLocked(now time.Time) bool {
	for direction := range s.guests {
		if reserved := s.guests[direction].reserved; reserved.criticalCount > 0 || float64(reserved.rate) >= s.estimator.configuredRate {
			return !now.Before(s.provenQueueExpiry)
		}
	}
	return false
}

// recordStandingDelayLocked ends the critical pacing for estimateLifetime if the delay proves a queue.
func (s *Scheduler) recordStandingDelayLocked(now time.Time, observed observation) {
	if !observed.hasDelay {
		return
	}
	s.assumedLatency = min(observed.standingDelay, maxAssumedLatency)
	if observed.standingDelay > max(maxAssumedLatency, s.estimator.getNoiseDelay(s.estimator.rate)) && s.isCriticalLocked(now) {
		s.provenQueueExpiry = now.Add(estimateLifetime)
	}
}
