package blockstore

import (
	"context"
	"slices"
	"sync"
)

const (
	// Two incoming copies keep the link busy while one of them waits; more would delay the completion
	// of the first.
	maxIncomingCopies = 2
	// An outgoing copy may use little of the uplink, because its other sources fill its target's link.
	maxOutgoingCopies = 8
)

// copyLimiter admits a bounded number of copies, lowest rank first.
type copyLimiter struct {
	limit int
	// maxRankBesideLastCopy is the highest rank that may run while a copy of rank 0 does. Link priorities
	// alone would not protect that copy where the storage or the processors are the bottleneck.
	maxRankBesideLastCopy int

	mu sync.Mutex
	// slots is in ascending order of rank, and then of start time.
	slots []*copySlot
}

// newIncomingLimiter reserves the receiver for last copies while it has any.
func newIncomingLimiter() copyLimiter { return copyLimiter{limit: maxIncomingCopies} }

// newOutgoingLimiter lets second copies use the part of the uplink that a last copy's receiver cannot take.
func newOutgoingLimiter() copyLimiter {
	return copyLimiter{limit: maxOutgoingCopies, maxRankBesideLastCopy: 1}
}

type copySlot struct {
	rank   int
	cancel context.CancelFunc
}

// tryAcquire takes a free slot, or that of the copy with the highest rank above rank. The
// returned context ends if the slot is taken in turn.
func (l *copyLimiter) tryAcquire(ctx context.Context, rank int) (slotContext context.Context, release func(), ok bool) {
	return l.tryAcquireBeyondLimit(ctx, rank, 0)
}

// tryAcquireBeyondLimit is tryAcquire with extraCount more slots.
func (l *copyLimiter) tryAcquireBeyondLimit(ctx context.Context, rank, extraCount int) (slotContext context.Context, release func(), ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if rank > l.maxRankBesideLastCopy && len(l.slots) > 0 && l.slots[0].rank == 0 {
		return nil, nil, false
	}
	for rank == 0 && len(l.slots) > 0 && l.slots[len(l.slots)-1].rank > l.maxRankBesideLastCopy {
		l.preemptLastSlotLocked()
	}
	if len(l.slots) >= l.limit+extraCount {
		if l.slots[len(l.slots)-1].rank <= rank {
			return nil, nil, false
		}
		l.preemptLastSlotLocked()
	}
	slot := &copySlot{rank: rank}
	slotContext, slot.cancel = context.WithCancel(ctx)
	l.slots = append(l.slots, slot)
	slices.SortStableFunc(l.slots, func(a, b *copySlot) int { return a.rank - b.rank })
	return slotContext, func() {
		slot.cancel()
		l.mu.Lock()
		defer l.mu.Unlock()
		l.slots = slices.DeleteFunc(l.slots, func(other *copySlot) bool { return other == slot })
	}, true
}

func (l *copyLimiter) preemptLastSlotLocked() {
	l.slots[len(l.slots)-1].cancel()
	l.slots = l.slots[:len(l.slots)-1]
}
