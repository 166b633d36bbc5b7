package copyrank

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// IncomingSlotCount copies keep the link busy while one of them waits. More would delay the completion of the first.
	IncomingSlotCount = 2
	// An outgoing copy may use little of the uplink, because its other sources fill its receiver's link.
	outgoingSlotCount = 8
	// maxSlotFactor bounds the slots of all deadlines together.
	maxSlotFactor = 4
	// maxTimeToDeadline stands for every longer time, and for no deadline.
	maxTimeToDeadline = 24 * time.Hour
)

// Limiter admits a bounded number of copies, lowest rank first. First copies with different deadlines take no slot from each other,
// so that only the link orders them: that wastes no work, and leaves the link to a later copy while an earlier one has slow sources.
// It is safe for concurrent use.
type Limiter struct {
	slotCount int
	// maxRankBesideFirst is the highest rank that may run while a first copy does. Link priorities
	// alone would not protect that copy where the storage or the processors are the bottleneck.
	maxRankBesideFirst Rank

	mu sync.Mutex
	// slots is in ascending order of rank, then of deadline, and then of start time.
	slots []*slot
}

type slot struct {
	rank Rank
	// deadline is zero unless the copy is a first one with a deadline.
	deadline time.Time
	cancel   context.CancelFunc
}

// NewIncomingLimiter reserves the receiver for first copies while it has any.
func NewIncomingLimiter() *Limiter { return &Limiter{slotCount: IncomingSlotCount} }

// NewOutgoingLimiter lets second copies use the part of the uplink that the receiver of a first copy cannot take.
func NewOutgoingLimiter() *Limiter {
	return &Limiter{slotCount: outgoingSlotCount, maxRankBesideFirst: Second}
}

func compareSlots(a, b *slot) int {
	switch {
	case a.rank != b.rank:
		return cmp.Compare(a.rank, b.rank)
	case a.deadline.Sub(b.deadline).Abs() <= DeadlineMargin:
		return 0
	case a.deadline.IsZero() || b.deadline.IsZero():
		return b.deadline.Compare(a.deadline)
	}
	return a.deadline.Compare(b.deadline)
}

// TryAcquire takes a free slot, or that of the last copy that the new one outranks. The returned context ends if the slot is taken
// again. timeToDeadline is that of Copy.
func (l *Limiter) TryAcquire(ctx context.Context, rank Rank, timeToDeadline time.Duration) (slotContext context.Context, release func(), ok bool) {
	acquired := &slot{rank: rank}
	if rank == First && timeToDeadline < maxTimeToDeadline {
		acquired.deadline = time.Now().Add(timeToDeadline)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.freeSlotLocked(acquired) {
		return nil, nil, false
	}
	slotContext, acquired.cancel = context.WithCancel(ctx)
	l.slots = append(l.slots, acquired)
	slices.SortStableFunc(l.slots, compareSlots)
	return slotContext, func() {
		acquired.cancel()
		l.mu.Lock()
		defer l.mu.Unlock()
		l.slots = slices.DeleteFunc(l.slots, func(other *slot) bool { return other == acquired })
	}, true
}

// freeSlotLocked preempts copies for requested, and reports whether it may run.
func (l *Limiter) freeSlotLocked(requested *slot) bool {
	if requested.rank > l.maxRankBesideFirst && len(l.slots) > 0 && l.slots[0].rank == First {
		return false
	}
	for requested.rank == First && len(l.slots) > 0 && l.slots[len(l.slots)-1].rank > l.maxRankBesideFirst {
		l.preemptLastSlotLocked()
	}
	competitorCount := 0
	for _, other := range l.slots {
		if other.rank != First || requested.rank != First || compareSlots(other, requested) == 0 {
			competitorCount++
		}
	}
	isDeadlineFull := competitorCount >= l.slotCount
	if !isDeadlineFull && len(l.slots) < maxSlotFactor*l.slotCount {
		return true
	}
	last := l.slots[len(l.slots)-1]
	if compareSlots(requested, last) >= 0 || isDeadlineFull && last.rank == requested.rank {
		return false
	}
	l.preemptLastSlotLocked()
	return true
}

func (l *Limiter) preemptLastSlotLocked() {
	l.slots[len(l.slots)-1].cancel()
	l.slots = l.slots[:len(l.slots)-1]
}
