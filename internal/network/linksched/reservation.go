package linksched

import "time"

const (
	// maxAssumedLatency is the standing delay up to which a critical link is paced at its configured rate. A longer queue
	// would delay the Raft commands that the copy needs.
	maxAssumedLatency = 200 * time.Millisecond
	// A critical link bridges criticalStallFactor times the longest recent wait for a processor, since a byte passes several
	// threads on two hosts, but at most maxCriticalStall.
	criticalStallFactor = 3
	maxCriticalStall    = 500 * time.Millisecond
	// A direction is late once the sum of Demand.MinRate reaches lateFraction of its capacity.
	lateFraction = 0.85
)

// Demand is what the copies of disks need of one direction of a link to meet their deadlines.
type Demand struct {
	// Rate is in wire bytes per second.
	Rate int64 `cbor:"1,keyasint,omitempty"`
	// IsCritical means that a copy has no time for a wrong estimate of the link's rate.
	IsCritical bool `cbor:"2,keyasint,omitempty"`
	// MinRate is the part of Rate below which a copy misses its deadline.
	MinRate int64 `cbor:"3,keyasint,omitempty"`
}

// Reservation is one user's Demand. The guests leave the sum of all reservations, but keep minGuestFraction of the link. While the direction
// is late they keep only lateGuestFraction, and the flows of the reservations outrank guest memory. It is safe for concurrent use.
type Reservation struct {
	scheduler *Scheduler
	direction Direction
	demand    Demand // guarded by the scheduler's mu
}

// reservedDemand sums the reservations of one direction.
type reservedDemand struct {
	rate, minRate int64
	criticalCount int
}

func (r *reservedDemand) addDemand(demand Demand, sign int) {
	r.minRate += int64(sign) * demand.MinRate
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
	demand.MinRate = min(max(demand.MinRate, 0), int64(s.estimator.configuredRate))
	q.reserved.addDemand(r.demand, -1)
	q.reserved.addDemand(demand, 1)
	r.demand, q.peakCapacity = demand, s.getBudgetLocked(now, r.direction).PeakCapacity
	s.isIngressReserved.Store(s.guests[Ingress].reserved.rate > 0)
	s.applyRateLocked(now, 0)
	if s.isCriticalLocked(now) {
		s.startProbingLocked(now) // The first window then covers the current latency.
	}
}

// Release ends the demand. The reservation may be used again.
func (r *Reservation) Release() { r.SetDemand(Demand{}) }

// SetReservation names the reservation whose Demand.MinRate the flow carries.
func (f *Flow) SetReservation(reservation *Reservation) {
	f.scheduler.mu.Lock()
	defer f.scheduler.mu.Unlock()
	f.reservation = reservation
}

// selectClassLocked returns the class of the flow's next request.
func (f *Flow) selectClassLocked() Class {
	if f.reservation != nil && f.reservation.demand.MinRate > 0 && f.scheduler.guests[f.direction].isLate() {
		return min(f.class, ClassUrgentRepair)
	}
	return f.class
}

// isLate reports whether the copies miss a deadline unless they get nearly all of the direction.
func (q *guestQueue) isLate() bool {
	return q.reserved.minRate > 0 && float64(q.reserved.minRate) >= lateFraction*q.peakCapacity
}

// limitDeduction returns the part of the guests' wireBytes that counts against the paced classes beside a reservation. What exceeds
// guestRate does not, so no traffic of guests can take the reserved tokens.
func (q *guestQueue) limitDeduction(now time.Time, guestRate float64, wireBytes int) int {
	capacity := max(guestRate*maxDebtDuration.Seconds(), minGuestBurstBytes)
	q.deductibleBytes = min(q.deductibleBytes+guestRate*now.Sub(q.deductionTime).Seconds(), capacity)
	deductedBytes := min(wireBytes, int(q.deductibleBytes))
	q.deductibleBytes, q.deductionTime = q.deductibleBytes-float64(deductedBytes), now
	return deductedBytes
}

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

// getStallAllowanceLocked returns the link time that buckets and windows add for waits for a processor. Other transfers keep the queue
// too short to be seen, and lose the rest of a longer wait. A critical copy cannot make that time up.
func (s *Scheduler) getStallAllowanceLocked(now time.Time) time.Duration {
	allowance := s.estimator.getStallAllowance()
	if s.isCriticalLocked(now) {
		return max(allowance, min(criticalStallFactor*s.estimator.peakSchedulingDelay, maxCriticalStall))
	}
	return allowance
}

// recordStandingDelayLocked ends the critical pacing for estimateLifetime if the delay proves a queue of the paced classes.
// A queue that other traffic has built would not drain if they sent less.
func (s *Scheduler) recordStandingDelayLocked(now time.Time, observed observation) {
	if !observed.hasDelay {
		return
	}
	s.assumedLatency = min(observed.standingDelay, maxAssumedLatency)
	isMostlyPaced := 2*s.estimator.pacedByteCount > max(s.estimator.byteCounts[Egress], s.estimator.byteCounts[Ingress])
	if isMostlyPaced && observed.standingDelay > max(maxAssumedLatency+s.getStallAllowanceLocked(now), s.estimator.getNoiseDelay(s.estimator.rate)) && s.isCriticalLocked(now) {
		s.provenQueueExpiry = now.Add(estimateLifetime)
	}
}
