package linksched

import (
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/slidingwindow"
)

// Direction is a direction of the local host's link.
type Direction uint8

// Egress is traffic that the local host sends, and Ingress is traffic that it receives.
const (
	Egress Direction = iota
	Ingress
)

// Scheduler counts and paces the traffic of one host. It is safe for concurrent use.
type Scheduler struct {
	probeRequests   chan ids.HostID
	listLocalLeases atomic.Pointer[func() []Lease]
	getIdleFraction func() float64
	// isIngressReserved keeps mu off the path of each received packet.
	isIngressReserved atomic.Bool

	// mu guards the fields below and all flows.
	mu              sync.Mutex
	isPacing        bool // false for a rate of zero and after Close
	buckets         [2]bucket
	estimator       estimator
	latencyDetector latencyDetector
	paths           pathTable
	probeTimer      *time.Timer // non-nil while paced traffic is active
	probeRound      int
	probeDueTime    time.Time
	counters        Counters
	rateMeters      [2][ClassCount]rateMeter
	peerCounters    map[ids.HostID]*Counters
	guests          [2]guestQueue
	burst           burstEstimator
	leases          map[leaseKey]grantedLease
	// grantRanks is the argument of SetGrantRanks, and applies until grantExpiry.
	grantRanks  map[ids.VMID]int
	grantExpiry time.Time
	// slowedGuests holds the time until which IsGuestSlowed is true.
	slowedGuests map[ids.VMID]time.Time
	// peakRates holds the recent estimates of the link rate.
	peakRates slidingwindow.Peak
	// preemptionCounts counts the calls of PreemptForPeer that are in effect.
	preemptionCounts map[ids.HostID]int
	isCongested      bool
	// assumedLatency is the latest standing delay, which the windows of a critical link cover. No link is critical before provenQueueExpiry.
	assumedLatency    time.Duration
	provenQueueExpiry time.Time
}

// New returns a scheduler for a link of at most the given rate. Zero disables pacing.
func New(linkBytesPerSecond int64) *Scheduler {
	s := &Scheduler{
		probeRequests:    make(chan ids.HostID, 64),
		getIdleFraction:  func() float64 { return 1 },
		isPacing:         linkBytesPerSecond > 0,
		estimator:        newEstimator(float64(max(linkBytesPerSecond, 0))),
		paths:            pathTable{byPeer: map[ids.HostID]*path{}},
		peerCounters:     map[ids.HostID]*Counters{},
		leases:           map[leaseKey]grantedLease{},
		slowedGuests:     map[ids.VMID]time.Time{},
		preemptionCounts: map[ids.HostID]int{},
	}
	s.latencyDetector.initialRate = s.estimator.rate
	for direction := range s.buckets {
		s.buckets[direction] = bucket{mu: &s.mu, rate: s.estimator.rate * targetUtilization, refillTime: time.Now()}
		s.guests[direction] = guestQueue{finishBytes: map[guestFlow]float64{}, minFlowRate: min(minGuestFlowRate, maxFloorFraction*s.estimator.rate)}
	}
	return s
}

// RecordSent counts traffic that was sent without a grant and deducts it from the paced classes.
func (s *Scheduler) RecordSent(class Class, peer ids.HostID, wireBytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recordTransferLocked(Egress, class, class, peer, wireBytes, wireBytes)
}

// RecordReceived is RecordSent for received traffic.
func (s *Scheduler) RecordReceived(class Class, wireBytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recordTransferLocked(Ingress, class, class, 0, wireBytes, wireBytes)
}

// recordTransferLocked charges the link with wireBytes, of which ungrantedBytes have not been
// deducted yet. The counters and the rate meters show them under accountingClass.
func (s *Scheduler) recordTransferLocked(direction Direction, class, accountingClass Class, peer ids.HostID, wireBytes, ungrantedBytes int) {
	s.counters[direction][accountingClass] += int64(wireBytes)
	if peer != 0 {
		counters := s.peerCounters[peer]
		if counters == nil {
			counters = &Counters{}
			s.peerCounters[peer] = counters
		}
		counters[direction][accountingClass] += int64(wireBytes)
	}
	if !s.isPacing {
		return
	}
	now, ackBytes := time.Now(), estimateAckBytes(wireBytes)
	if class == ClassGuestIO {
		ungrantedBytes = s.discountGuestBytesLocked(now, direction, ungrantedBytes)
	}
	s.buckets[direction].deductTokens(now, ungrantedBytes)
	s.buckets[1-direction].deductTokens(now, ackBytes)
	s.rateMeters[direction][accountingClass].addBytes(now, wireBytes)
	s.rateMeters[1-direction][ClassControl].addBytes(now, ackBytes)
	s.estimator.byteCounts[direction] += wireBytes
	s.estimator.byteCounts[1-direction] += ackBytes
	if class.IsPaced() {
		s.estimator.pacedByteCount += wireBytes
		s.startProbingLocked(now)
		if class <= ClassMigration && wireBytes > maxBypassBytes {
			s.guests[direction].bulkExpiry = now.Add(LeaseLifetime)
		} else if class == ClassRepair && wireBytes > maxBypassBytes {
			s.guests[direction].repairExpiry = now.Add(LeaseLifetime)
		}
	}
	if peer != 0 && s.paths.claimBaselineProbe(now, peer) {
		s.requestProbe(peer)
	}
}

// GetRate returns the estimated link rate in wire bytes per second, or zero if it is unlimited.
func (s *Scheduler) GetRate() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.expireEstimateLocked(time.Now())
	return int64(s.estimator.rate)
}

// GetAverageRate returns a moving average of GetRate over about a second. Plans should use it,
// because GetRate oscillates while it is below the configured rate.
func (s *Scheduler) GetAverageRate() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	s.expireEstimateLocked(now)
	s.estimator.updateAverage(now)
	return int64(s.estimator.averageRate)
}

// GetSentBytes returns the wire bytes sent in the class.
func (s *Scheduler) GetSentBytes(class Class) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.counters[Egress][class]
}

// GetReceivedBytes returns the wire bytes received in the class.
func (s *Scheduler) GetReceivedBytes(class Class) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.counters[Ingress][class]
}

// Close stops the timers and grants all pending and later requests at once.
func (s *Scheduler) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isPacing = false
	if s.probeTimer != nil {
		s.probeTimer.Stop()
	}
	for direction := range s.buckets {
		s.buckets[direction].releaseWaiters()
	}
}
