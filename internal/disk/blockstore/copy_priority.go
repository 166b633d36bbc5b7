package blockstore

import (
	"context"
	"time"

	"evac/internal/network/linksched"
)

const (
	// urgencyMargin is added to the time that a second copy needs before its deadline.
	urgencyMargin = 5 * time.Second
	// orderBits of a stream's rank order the copies of one rank. They hold a start time in
	// milliseconds, which wraps after 37 hours, or a count of extents.
	orderBits = 27
	orderMask = 1<<orderBits - 1
)

// copyPriority applies to a copy on every link that it shares with others.
type copyPriority struct {
	class linksched.Class
	order int
}

// selectCopyPriority orders copies by rank and then by age: two that split a link both end when the
// second would have ended in turn.
//
// Second copies that have time until a deadline are the exception, because only the end of the last
// one counts. They go in the order of the most remaining bytes. A copy with an idle source thus gets
// ahead, and leaves a busy source to the copies that have no other.
func selectCopyPriority(rank int, start time.Time, remainingBytes int64, neededTime, timeToDeadline time.Duration) copyPriority {
	class, order := selectCopyClass(rank, neededTime, timeToDeadline), int(start.UnixMilli()&orderMask)
	if rank == 1 && class == linksched.ClassRepair && neededTime <= timeToDeadline {
		order = 1<<orderBits | (orderMask - int(remainingBytes/extentBytes))
	}
	return copyPriority{class: class, order: rank<<(orderBits+1) | order}
}

// selectCopyClass decides whether a copy outranks guest memory. A disk's only lasting copy always
// does. Its second one does while that is what gets it done by the deadline: not while there is
// time for it and for one other copy, and not once it cannot make it anyway.
func selectCopyClass(rank int, neededTime, timeToDeadline time.Duration) linksched.Class {
	isTight := neededTime <= timeToDeadline && timeToDeadline <= maxIncomingCopies*neededTime+urgencyMargin
	if rank == 0 || rank == 1 && isTight {
		return linksched.ClassUrgentRepair
	}
	return linksched.ClassRepair
}

func (w *replicaWorker) getCopyPriority(rank int) copyPriority {
	s, timeToDeadline := w.store, time.Duration(-1)
	for _, host := range w.getRecord().ListCompleteHosts() {
		if deadline := s.config.Liveness.GetStatus(host).Deadline; !deadline.IsZero() {
			timeToDeadline = max(timeToDeadline, time.Until(deadline))
		}
	}
	remainingBytes := w.remainingBytes.Load()
	return selectCopyPriority(rank, w.getPreparationTime(), remainingBytes, s.estimateLinkTime(remainingBytes), timeToDeadline)
}

func (s *Store) estimateLinkTime(byteCount int64) time.Duration {
	rate := s.config.Transport.GetScheduler().GetRate()
	if rate == 0 {
		return 0
	}
	return time.Duration(float64(linksched.EstimateWireBytes(int(byteCount))) / float64(rate) * float64(time.Second))
}

// starvationTimer ends a copy that waits behind others, so that it gives up its slots.
type starvationTimer struct {
	// expired ends at the timeout or with stop.
	expired     context.Context
	reset, stop func()
}

// newStarvationTimer allows the time for one extent at a tenth of the link, or relocationDelay if
// that is longer.
func (s *Store) newStarvationTimer(ctx context.Context) starvationTimer {
	getTimeout := func() time.Duration { return max(relocationDelay, 10*s.estimateLinkTime(extentBytes)) }
	expired, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(getTimeout(), cancel)
	return starvationTimer{expired: expired, reset: func() { timer.Reset(getTimeout()) }, stop: func() { timer.Stop(); cancel() }}
}
