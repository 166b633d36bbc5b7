package retry

import (
	"container/list"
	"context"
	"math"
	"sync"
	"time"
)

// Priority selects the slots that a step uses. Each priority has its own, so no step waits behind a less important one.
type Priority uint8

const (
	// PriorityDeferrable is for work that no failed host, deadline or blocked write requires.
	PriorityDeferrable Priority = iota
	// PriorityRepair restores redundancy that a failed or leaving host has reduced.
	PriorityRepair
	// PriorityCritical saves a last copy or a majority, or ends a blocked write.
	PriorityCritical
	// PriorityImmediate never waits.
	PriorityImmediate
)

// journal/hosts/work-limit.md has the measurements behind these values.
const (
	// maxSlotCount exceeds the number of VMs whose groups a host of the usual size leads, so only a denser host waits.
	maxSlotCount = 16
	// timelyStepDuration is the longest step that raises the limit.
	timelyStepDuration = time.Second
	// lateStepDuration is the age at which a step halves the limit.
	lateStepDuration = 2 * timelyStepDuration
)

// minSlotCounts has the slots that each Priority keeps, however low the limit is.
var minSlotCounts = [...]int{PriorityDeferrable: 1, PriorityRepair: 4, PriorityCritical: maxSlotCount, PriorityImmediate: math.MaxInt}

// WorkLimit bounds the unfinished background steps of one host. It is safe for concurrent use.
//
// While the host sees delay, a step holds its slot until it ends. A late step then halves the limit, and it rises by one
// per timelyStepDuration while all steps are timely. Without delay, a step that is not timely waits for an absent host and costs
// nothing, so it loses its slot, and each timely step raises the limit.
type WorkLimit struct {
	hasDelay func() bool

	mu        sync.Mutex
	slotCount int
	// decreaseTime is when slotCount last fell. Under delay, it does not rise before increaseTime.
	decreaseTime, increaseTime time.Time
	queues                     [len(minSlotCounts)]slotQueue
}

// slotQueue has the steps of one Priority.
type slotQueue struct {
	runningCount int
	waiting      list.List
}

// Slot is the request of one step.
type Slot struct {
	limit   *WorkLimit
	granted chan struct{}

	// limit.mu guards the remaining fields.
	priority Priority
	// position is nil unless the step waits, and timer unless it counts as running.
	position  *list.Element
	timer     *time.Timer
	grantTime time.Time
}

// NewWorkLimit returns a limit at its maximum. hasDelay reports whether the host's CPUs, its storage or many of its peers are
// slow. It must not block.
func NewWorkLimit(hasDelay func() bool) *WorkLimit {
	return &WorkLimit{hasDelay: hasDelay, slotCount: maxSlotCount}
}

// IsOverloaded reports whether steps have been late, and the delay that explains it lasts. A late answer then says nothing
// about its sender, and must cause no further work.
func (l *WorkLimit) IsOverloaded() bool { return l.GetOverloadFactor() > 1 }

// GetOverloadFactor returns the factor by which the limit has fallen, or 1 without delay. Periodic and optional work that has
// no slot becomes rarer by that factor.
func (l *WorkLimit) GetOverloadFactor() int {
	if !l.hasDelay() {
		return 1
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return (maxSlotCount + l.slotCount - 1) / l.slotCount
}

// AcquireSlot waits for a slot, or until ctx ends. It calls classify again for each value from changed, which may be nil. The
// step should read its input and start its timeout after the wait.
func (l *WorkLimit) AcquireSlot(ctx context.Context, changed <-chan struct{}, classify func() Priority) *Slot {
	slot := l.RequestSlot(classify())
	for !slot.WaitForGrant(ctx, changed) && ctx.Err() == nil {
		slot.setPriority(classify())
	}
	return slot
}

// RequestSlot does not block. Slots of one priority are granted in the order of the requests. The caller must call Release.
func (l *WorkLimit) RequestSlot(priority Priority) *Slot {
	l.mu.Lock()
	defer l.mu.Unlock()
	slot := &Slot{limit: l, granted: make(chan struct{}), priority: priority}
	slot.position = l.queues[priority].waiting.PushBack(slot)
	l.grantSlotsLocked()
	return slot
}

func (l *WorkLimit) grantSlotsLocked() {
	for priority := range l.queues {
		queue := &l.queues[priority]
		for queue.waiting.Len() > 0 && queue.runningCount < max(l.slotCount, minSlotCounts[priority]) {
			slot := queue.waiting.Remove(queue.waiting.Front()).(*Slot)
			slot.position, slot.grantTime, slot.timer = nil, time.Now(), time.AfterFunc(timelyStepDuration, slot.checkAge)
			queue.runningCount++
			close(slot.granted)
		}
	}
}

// WaitForGrant returns false if ctx ends or interrupt has a value before the grant. The request then keeps its position.
func (s *Slot) WaitForGrant(ctx context.Context, interrupt <-chan struct{}) bool {
	select {
	case <-s.granted:
		return true
	default:
	}
	select {
	case <-s.granted:
		return true
	case <-interrupt:
	case <-ctx.Done():
	}
	return false
}

func (s *Slot) setPriority(priority Priority) {
	l := s.limit
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.position != nil && priority != s.priority {
		l.queues[s.priority].waiting.Remove(s.position)
		s.priority, s.position = priority, l.queues[priority].waiting.PushBack(s)
		l.grantSlotsLocked()
	}
}

// checkAge runs after each timelyStepDuration of a running step.
func (s *Slot) checkAge() {
	l, hasDelay := s.limit, s.limit.hasDelay()
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.timer == nil {
		return
	} else if !hasDelay {
		s.freeLocked()
		return
	}
	// The steps that began before a decrease say nothing about the new limit.
	now := time.Now()
	if now.Sub(s.grantTime) >= lateStepDuration && s.grantTime.After(l.decreaseTime) {
		l.slotCount, l.decreaseTime = max(l.slotCount/2, 1), now
	}
	l.increaseTime = now.Add(lateStepDuration)
	s.timer.Reset(timelyStepDuration)
}

// Release ends the step, or withdraws its request. Further calls do nothing.
func (s *Slot) Release() {
	l, hasDelay := s.limit, s.limit.hasDelay()
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.position != nil {
		l.queues[s.priority].waiting.Remove(s.position)
		s.position = nil
	}
	if s.timer == nil {
		return
	}
	now := time.Now()
	if isTimely := now.Sub(s.grantTime) < timelyStepDuration; isTimely && (!hasDelay || !now.Before(l.increaseTime)) {
		l.slotCount, l.increaseTime = min(l.slotCount+1, maxSlotCount), now.Add(timelyStepDuration)
	}
	s.freeLocked()
}

func (s *Slot) freeLocked() {
	s.timer.Stop()
	s.timer = nil
	s.limit.queues[s.priority].runningCount--
	s.limit.grantSlotsLocked()
}
