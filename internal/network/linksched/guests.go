package linksched

import (
	"context"
	"maps"
	"math"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
)

const (
	// MinBulkFraction is the part of the link that guests leave while migrations, repairs or checkpoints use it.
	MinBulkFraction = 0.25
	// minGuestFraction is the part of the link that the guests keep under a deadline, and lateGuestFraction beside a copy that would be late.
	minGuestFraction  = 0.05
	lateGuestFraction = 0.01
	// Every guest flow may use minGuestFlowRate, in bytes per second, which is a full segment every 10 ms,
	// but at most maxFloorFraction of the link. That does not apply beside a reservation, which many flows would otherwise exceed together.
	minGuestFlowRate = 100 * segmentBytes
	// minGuestBurstBytes is how far a flow may be ahead of its share on a slow link.
	minGuestBurstBytes = 64 << 10
	// maxPacketDelay is the longest wait of guest packets, and the period at which a wait is recomputed.
	maxPacketDelay = 20 * time.Millisecond
)

// guestFlow separates the packets of a guest from its disk I/O, so that neither waits for the other.
type guestFlow struct {
	vm     ids.VMID
	isDisk bool
}

// guestQueue shares a rate between guest flows by fluid fair queueing: the backlogged flows are served at
// equal rates. A flow that needs less than that rate never waits. Requests wait in their callers, so the
// link's own queue stays short.
type guestQueue struct {
	// servedBytes is the virtual time: what a flow that was always backlogged has been served until updateTime.
	servedBytes float64
	updateTime  time.Time
	// finishBytes holds the virtual time at which each backlogged flow becomes idle.
	finishBytes map[guestFlow]float64

	minFlowRate float64
	// limit is the rate of the last LimitGuests.
	limit                   float64
	limitExpiry, bulkExpiry time.Time
	// repairExpiry is like bulkExpiry for ClassRepair, beside which the guests may still exceed the configured rate.
	repairExpiry time.Time
	reserved     reservedDemand
	// peakCapacity is Budget.PeakCapacity at the last change of reserved.
	peakCapacity float64
	// deductibleBytes is the token bucket of limitDeduction as of deductionTime.
	deductibleBytes float64
	deductionTime   time.Time
}

func (q *guestQueue) getFlowRate(totalRate float64) float64 {
	rate := totalRate / float64(max(len(q.finishBytes), 1))
	if q.reserved.rate > 0 {
		return rate
	}
	return max(rate, q.minFlowRate)
}

func (q *guestQueue) advanceTime(now time.Time, totalRate float64) {
	for seconds := now.Sub(q.updateTime).Seconds(); seconds > 0 && len(q.finishBytes) > 0; {
		next, nextBytes, rate := guestFlow{}, math.Inf(1), q.getFlowRate(totalRate)
		for flow, finishBytes := range q.finishBytes {
			if finishBytes < nextBytes {
				next, nextBytes = flow, finishBytes
			}
		}
		stepSeconds := (nextBytes - q.servedBytes) / rate
		if stepSeconds <= seconds {
			delete(q.finishBytes, next)
		}
		q.servedBytes += min(stepSeconds, seconds) * rate
		seconds -= stepSeconds
	}
	q.updateTime = now
}

// getGuestRateLocked starts from the configured rate, because a wrong estimate must not slow guests in quiet times.
func (s *Scheduler) getGuestRateLocked(now time.Time, direction Direction) (rate float64, isLowered bool) {
	q, capacity := &s.guests[direction], s.estimator.configuredRate*targetUtilization
	if rate = capacity; now.Before(q.bulkExpiry) {
		rate *= 1 - MinBulkFraction
	}
	limit := capacity
	if now.Before(q.limitExpiry) {
		limit = q.limit
	}
	if q.isLate() {
		limit = q.peakCapacity * lateGuestFraction
	} else if q.reserved.rate > 0 {
		limit = max(min(limit, q.peakCapacity)-float64(q.reserved.rate), q.peakCapacity*minGuestFraction)
	}
	rate = min(rate, limit)
	var repairRate float64
	if now.Before(q.repairExpiry) {
		repairRate = MinBulkFraction * capacity
	}
	if rate < capacity {
		return min(rate, capacity-repairRate), true
	}
	if now.Sub(s.burst.waitTime) < estimateLifetime {
		rate = max(rate, s.burst.rate)
	}
	return rate - repairRate, false
}

// discountGuestBytesLocked returns the part of the guests' wireBytes that counts against the paced classes. Beside a repair, what the guests
// send beyond the configured rate does not, so that the repair keeps its share.
func (s *Scheduler) discountGuestBytesLocked(now time.Time, direction Direction, wireBytes int) int {
	q := &s.guests[direction]
	if q.reserved.rate == 0 && !now.Before(q.repairExpiry) {
		return wireBytes
	}
	rate, _ := s.getGuestRateLocked(now, direction)
	if q.reserved.rate > 0 {
		return q.limitDeduction(now, rate, wireBytes)
	}
	return int(float64(wireBytes) * min((1-MinBulkFraction)*s.estimator.configuredRate*targetUtilization/rate, 1))
}

// burstEstimator lets the guests exceed the configured rate while that causes no queue, as on the many cloud
// instances whose links can burst.
type burstEstimator struct {
	rate, growth float64
	// waitTime is when a guest last waited although no bulk transfer needed the link.
	waitTime time.Time
}

// updateRate evaluates the current interval of e, and reports whether a guest has waited in it.
func (b *burstEstimator) updateRate(now time.Time, observed observation, e *estimator) (hasWaited bool) {
	hasWaited = !b.waitTime.Before(e.intervalStart)
	switch rate, threshold := max(b.rate, e.configuredRate*targetUtilization), e.getNoiseDelay(e.configuredRate); {
	case !observed.hasDelay:
	case observed.standingDelay > threshold:
		b.rate, b.growth = min(rate, e.getThroughput(now))*decreaseMargin, 0
	case hasWaited && observed.latestDelay < threshold:
		b.growth = min(max(b.growth*growthFactor, minGrowth), maxGrowth)
		b.rate = rate * (1 + b.growth)
	}
	return hasWaited
}

// computeGuestDelayLocked returns how long a request of vm that starts at the virtual time startBytes must wait.
func (s *Scheduler) computeGuestDelayLocked(direction Direction, vm ids.VMID, startBytes float64) time.Duration {
	if !s.isPacing {
		return 0
	}
	q, now := &s.guests[direction], time.Now()
	rate, isLowered := s.getGuestRateLocked(now, direction)
	q.advanceTime(now, rate)
	excessBytes := startBytes - q.servedBytes - max(rate*burstDuration.Seconds(), minGuestBurstBytes)
	if excessBytes > 0 && isLowered {
		maps.DeleteFunc(s.slowedGuests, func(_ ids.VMID, expiry time.Time) bool { return now.After(expiry) })
		s.slowedGuests[vm] = now.Add(LeaseLifetime)
	} else if excessBytes > 0 {
		if now.Sub(s.burst.waitTime) >= estimateLifetime {
			s.burst = burstEstimator{}
		}
		s.burst.waitTime = now
		s.startProbingLocked(now)
	}
	return convertToDuration(max(excessBytes, 0), q.getFlowRate(rate))
}

func convertToDuration(wireBytes, rate float64) time.Duration {
	return time.Duration(wireBytes / rate * float64(time.Second))
}

// enqueueGuestBytes charges flow with wireBytes, unless their delay exceeds maxDelay.
func (s *Scheduler) enqueueGuestBytes(direction Direction, flow guestFlow, wireBytes int, maxDelay time.Duration) (startBytes float64, delay time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	q := &s.guests[direction]
	delay = s.computeGuestDelayLocked(direction, flow.vm, q.finishBytes[flow])
	startBytes = max(q.finishBytes[flow], q.servedBytes)
	if s.isPacing && delay <= maxDelay {
		q.finishBytes[flow] = startBytes + float64(wireBytes)
	}
	return startBytes, delay
}

// DiskShare is the link time of one disk request. Its zero value has none.
type DiskShare struct {
	scheduler *Scheduler
	direction Direction
	vm        ids.VMID
	endBytes  float64
}

// WaitForDiskShare returns when the disk of vm may move payloadBytes over the link, or the error of ctx.
func (s *Scheduler) WaitForDiskShare(ctx context.Context, direction Direction, vm ids.VMID, payloadBytes int) (DiskShare, error) {
	if payloadBytes == 0 {
		return DiskShare{}, nil
	}
	wireBytes := EstimateWireBytes(payloadBytes)
	startBytes, delay := s.enqueueGuestBytes(direction, guestFlow{vm: vm, isDisk: true}, wireBytes, math.MaxInt64)
	var err error
	if delay > 0 {
		err = DiskShare{s, direction, vm, startBytes}.WaitUntilEnded(ctx)
	}
	if wireBytes <= minGuestBurstBytes {
		return DiskShare{}, err
	}
	return DiskShare{s, direction, vm, startBytes + float64(wireBytes)}, err
}

// TryDiskShare is WaitForDiskShare for the handler of a call. If the wait would exceed maxDelay, it charges nothing and returns false at once.
func (s *Scheduler) TryDiskShare(ctx context.Context, direction Direction, vm ids.VMID, payloadBytes int, maxDelay time.Duration) bool {
	startBytes, delay := s.enqueueGuestBytes(direction, guestFlow{vm: vm, isDisk: true}, EstimateWireBytes(payloadBytes), maxDelay)
	if delay == 0 || delay > maxDelay {
		return delay == 0
	}
	// The share can shrink during the wait.
	ctx, cancel := context.WithTimeout(ctx, 2*maxDelay)
	defer cancel()
	return DiskShare{s, direction, vm, startBytes}.WaitUntilEnded(ctx) == nil
}

// ChargeDiskShare charges the disk of vm with payloadBytes that have crossed the link. It returns how long the disk should move no more,
// which is zero unless the guests are yielding to a migration or a repair.
func (s *Scheduler) ChargeDiskShare(direction Direction, vm ids.VMID, payloadBytes int) time.Duration {
	if !s.AreGuestsYielding(direction) {
		return 0
	}
	wireBytes := EstimateWireBytes(payloadBytes)
	startBytes, _ := s.enqueueGuestBytes(direction, guestFlow{vm: vm, isDisk: true}, wireBytes, math.MaxInt64)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.computeGuestDelayLocked(direction, vm, startBytes+float64(wireBytes))
}

// WaitUntilEnded lets a large request pay for its own link time. The guest's next request would otherwise.
func (d DiskShare) WaitUntilEnded(ctx context.Context) error {
	for s := d.scheduler; s != nil; {
		s.mu.Lock()
		delay := s.computeGuestDelayLocked(d.direction, d.vm, d.endBytes)
		s.mu.Unlock()
		if delay == 0 {
			break
		}
		if err := workqueue.Sleep(ctx, min(delay, maxPacketDelay)); err != nil {
			return err
		}
	}
	return nil
}

// AdmitPackets returns how long vm must wait before it sends wireBytes of packets. It should drop packets
// that are not admitted.
func (s *Scheduler) AdmitPackets(vm ids.VMID, wireBytes int) (delay time.Duration, isAdmitted bool) {
	_, delay = s.enqueueGuestBytes(Egress, guestFlow{vm: vm}, wireBytes, maxPacketDelay)
	return delay, delay <= maxPacketDelay
}

// LimitGuests makes the guests leave reservedRate, in wire bytes per second, for LeaseLifetime. They keep
// Budget.MinGuestRate.
func (s *Scheduler) LimitGuests(direction Direction, reservedRate float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.limitGuestsLocked(time.Now(), direction, reservedRate)
}

func (s *Scheduler) limitGuestsLocked(now time.Time, direction Direction, reservedRate float64) {
	budget := s.getBudgetLocked(now, direction)
	q := &s.guests[direction]
	q.limit, q.limitExpiry = max(budget.PeakCapacity-reservedRate, budget.PeakCapacity*minGuestFraction), now.Add(LeaseLifetime)
}

// IsGuestSlowed reports whether vm has yielded to a migration or an urgent repair within LeaseLifetime.
func (s *Scheduler) IsGuestSlowed(vm ids.VMID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Now().Before(s.slowedGuests[vm])
}

// AreGuestsYielding reports whether a migration or a repair has lowered the guests' rate in direction.
func (s *Scheduler) AreGuestsYielding(direction Direction) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	_, isLowered := s.getGuestRateLocked(now, direction)
	return isLowered || now.Before(s.guests[direction].repairExpiry)
}
