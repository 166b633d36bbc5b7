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

	mu sync.Mutex
	// slots is in ascending order of rank, and then of start time.
	slots []*copySlot
}

type copySlot struct {
	rank   int
	cancel context.CancelFunc
}

// tryAcquire takes a free slot, or that of the copy with the highest rank above rank. The
// returned context ends if the slot is taken in turn. If isExclusive is set, it fails unless all
// running copies have a higher rank.
func (l *copyLimiter) tryAcquire(ctx context.Context, rank int, isExclusive bool) (slotContext context.Context, release func(), ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if isExclusive && len(l.slots) > 0 && l.slots[0].rank <= rank {
		return nil, nil, false
	}
	if len(l.slots) == l.limit {
		last := l.slots[len(l.slots)-1]
		if last.rank <= rank {
			return nil, nil, false
		}
		last.cancel()
		l.slots = l.slots[:len(l.slots)-1]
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
