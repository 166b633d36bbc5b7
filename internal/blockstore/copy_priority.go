package blockstore

import (
	"time"

	"evac/internal/ids"
	"evac/internal/linksched"
)

const (
	// urgencyMargin is added to the time that a second copy needs before its deadline.
	urgencyMargin = 5 * time.Second
	// startOrderBits of a stream's rank hold its start time in milliseconds, which wraps after 37 hours.
	startOrderBits = 27
)

// computeStreamRank orders copies by rank and then by age, on every link that they share. Two
// copies that split a link both end when the second would have ended in turn.
func computeStreamRank(rank int, start time.Time) int {
	return rank<<startOrderBits | int(start.UnixMilli()&(1<<startOrderBits-1))
}

// selectCopyClass decides whether a copy outranks guest memory. A disk's only lasting copy always
// does. Its second one does while that is what gets it done by the deadline: not while there is
// time for it and for one other copy, and not once it cannot make it anyway.
func selectCopyClass(rank int, neededTime, timeToDeadline time.Duration) linksched.Class {
	isTight := neededTime <= timeToDeadline && timeToDeadline <= maxConcurrentCopies*neededTime+urgencyMargin
	if rank == 0 || rank == 1 && isTight {
		return linksched.ClassUrgentRepair
	}
	return linksched.ClassRepair
}

// getCopyClass returns the class of a copy that has remainingBytes left, for a disk with complete
// replicas on holders.
func (s *Store) getCopyClass(rank int, remainingBytes int64, holders []ids.HostID) linksched.Class {
	timeToDeadline := time.Duration(-1)
	for _, host := range holders {
		if deadline := s.config.Liveness.GetStatus(host).Deadline; !deadline.IsZero() {
			timeToDeadline = max(timeToDeadline, time.Until(deadline))
		}
	}
	return selectCopyClass(rank, s.estimateLinkTime(remainingBytes), timeToDeadline)
}

func (s *Store) estimateLinkTime(byteCount int64) time.Duration {
	rate := s.config.Transport.GetScheduler().GetRate()
	if rate == 0 {
		return 0
	}
	return time.Duration(float64(linksched.EstimateWireBytes(int(byteCount))) / float64(rate) * float64(time.Second))
}

// getStarvationTimeout returns the time for one extent at a tenth of the link, or relocationDelay
// if that is longer.
func (s *Store) getStarvationTimeout() time.Duration {
	return max(relocationDelay, 10*s.estimateLinkTime(extentBytes))
}
