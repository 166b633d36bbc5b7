package linksched

import (
	"cmp"
	"time"

	"evac/internal/base/ids"
)

const (
	// quantumDuration is the link time of one request, within the two limits below.
	quantumDuration = 1500 * time.Microsecond
	minQuantumBytes = 4 * segmentBytes
	maxQuantumBytes = 256 << 10
	// Each quantum costs several wake-ups, so a critical flow takes its stall allowance in stallQuantumCount quanta.
	stallQuantumCount = 8

	// windowDuration is the link time that a sender may have in flight beyond two round trips. It
	// covers the scheduling delays of both processes.
	windowDuration        = 8 * time.Millisecond
	minWindowQuantumCount = 3
	// defaultWindowBytes is the window of an unpaced flow and the limit for windowDuration.
	defaultWindowBytes = 4 << 20
	maxWindowBytes     = 32 << 20
)

// Flow is one direction of a stream. It has at most one pending request.
type Flow struct {
	scheduler *Scheduler
	direction Direction
	peer      ids.HostID
	granted   chan struct{}

	// class is the argument of SetPriority. priority.class can be higher; see SetReservation.
	class       Class
	priority    priority
	reservation *Reservation
	// vm is the VM whose pages an ingress flow carries, or zero.
	vm ids.VMID
	// accountingClass replaces priority.class in the byte counters, unless it is nil.
	accountingClass *Class
	// The fields of the pending request. level is nil if there is none.
	level        *level
	requestBytes int
	requestTime  time.Time
}

// Limits are the sizes that suit the current link rate, in payload bytes.
type Limits struct {
	// QuantumBytes is the largest amount to request at once.
	QuantumBytes int
	// WindowBytes is the largest amount of credit that the remote sender should hold.
	WindowBytes int
	// IsPaced is false if every request is granted at once and deducts nothing.
	IsPaced bool
	// IsCritical is true if the flow has no time to grow its window gradually.
	IsCritical bool
}

// NewFlow returns a flow of rank zero. A flow without a pending request needs no cleanup.
func (s *Scheduler) NewFlow(direction Direction, peer ids.HostID, class Class) *Flow {
	f := &Flow{scheduler: s, direction: direction, peer: peer, granted: make(chan struct{}, 1), class: class, priority: priority{class: class}}
	if direction == Ingress {
		f.priority.sender = peer
	}
	return f
}

func (f *Flow) isPacedLocked() bool { return f.scheduler.isPacing && f.priority.class.IsPaced() }

// GetLimits returns the current limits of the flow.
func (f *Flow) GetLimits() Limits {
	s := f.scheduler
	s.mu.Lock()
	defer s.mu.Unlock()
	if !f.isPacedLocked() {
		return Limits{QuantumBytes: maxQuantumBytes, WindowBytes: defaultWindowBytes}
	}
	rate, roundTrip := s.estimator.rate, s.paths.getBaseline(f.peer)
	now, stallAllowance := time.Now(), s.estimator.getStallAllowance()
	// Packets already wait that long for a processor, which the wake-ups of shorter quanta would occupy further.
	quantumTime := max(quantumDuration, stallAllowance/2)
	isCritical := f.priority.class.isRepair() && s.isCriticalLocked(now)
	if isCritical {
		rate, roundTrip, stallAllowance = s.estimator.configuredRate, roundTrip+s.assumedLatency, s.getStallAllowanceLocked(now)
		quantumTime = max(quantumTime, stallAllowance/stallQuantumCount)
	}
	// The lower classes keep their short windows, and so yield a queue that the link shares with other hosts.
	if f.priority.class <= ClassMigration {
		stallAllowance = max(stallAllowance, s.getDelayAllowanceLocked(f.peer))
	}
	getBytes := func(duration time.Duration) int { return int(rate * duration.Seconds()) }
	quantum := min(max(getBytes(quantumTime)/segmentBytes*segmentBytes, minQuantumBytes), maxQuantumBytes)
	window := min(getBytes(windowDuration+stallAllowance), defaultWindowBytes) + getBytes(2*roundTrip)
	return Limits{QuantumBytes: quantum, WindowBytes: min(max(window, minWindowQuantumCount*quantum), maxWindowBytes), IsPaced: true, IsCritical: isCritical}
}

// RequestBytes asks for wireBytes of the link. The returned channel receives one value when they
// are granted. The caller must receive it or call CancelRequest before its next request.
func (f *Flow) RequestBytes(wireBytes int) <-chan struct{} {
	s := f.scheduler
	s.mu.Lock()
	defer s.mu.Unlock()
	if !f.isPacedLocked() {
		f.granted <- struct{}{}
		return f.granted
	}
	now, b := time.Now(), &s.buckets[f.direction]
	s.expireEstimateLocked(now)
	f.priority.class = f.selectClassLocked()
	f.requestBytes, f.requestTime, f.priority.grantRank = wireBytes, now, f.getGrantRankLocked(now)
	if f.direction == Egress && b.tryBypass(now, f.priority.class, wireBytes) {
		f.granted <- struct{}{}
	} else {
		b.addWaiter(now, f)
	}
	return f.granted
}

// CancelRequest withdraws the pending request or discards its grant.
func (f *Flow) CancelRequest() {
	f.scheduler.mu.Lock()
	defer f.scheduler.mu.Unlock()
	f.scheduler.buckets[f.direction].removeWaiter(f)
	select {
	case <-f.granted:
	default:
	}
}

// SetPriority also applies to the pending request.
func (f *Flow) SetPriority(class Class, rank int) {
	f.scheduler.mu.Lock()
	defer f.scheduler.mu.Unlock()
	b := &f.scheduler.buckets[f.direction]
	f.class = class
	f.priority.class, f.priority.rank = f.selectClassLocked(), rank
	f.priority.grantRank = f.getGrantRankLocked(time.Now())
	if !b.removeWaiter(f) {
		return
	}
	if f.isPacedLocked() {
		b.addWaiter(time.Now(), f)
	} else {
		f.granted <- struct{}{}
	}
}

// SetAccountingClass counts later bytes under class, whatever the priority of the flow.
func (f *Flow) SetAccountingClass(class Class) {
	f.scheduler.mu.Lock()
	defer f.scheduler.mu.Unlock()
	f.accountingClass = &class
}

// RecordTransfer counts wireBytes that crossed the link, of which grantedBytes had been requested.
func (f *Flow) RecordTransfer(wireBytes, grantedBytes int) {
	f.scheduler.mu.Lock()
	defer f.scheduler.mu.Unlock()
	if !f.isPacedLocked() {
		grantedBytes = 0
	}
	f.scheduler.recordTransferLocked(f.direction, f.priority.class, *cmp.Or(f.accountingClass, &f.priority.class), f.peer, wireBytes, max(wireBytes-grantedBytes, 0))
}
