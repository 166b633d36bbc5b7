package blockstore

import (
	"math"
	"slices"
	"time"

	"evac/internal/network/linksched"
)

// A receiver orders its last copies by age, unless one has a clearly earlier deadline and both can end in time. See
// journal/disks/last-copies-by-deadline.md.

// lastCopy describes a local rebuild of rank 0 that has a complete source.
type lastCopy struct {
	worker *replicaWorker
	// timeToDeadline is the time until the last source ends, and neededTime is zero before the first attempt.
	timeToDeadline, neededTime time.Duration
	// maxNeededTime is neededTime, or that of the whole disk while it is unknown.
	maxNeededTime time.Duration
}

func (c lastCopy) isEarlierThan(other lastCopy) bool {
	return c.timeToDeadline < other.timeToDeadline-urgencyMargin
}

// maxExtraSlotCount bounds the incoming copies beyond maxIncomingCopies.
const maxExtraSlotCount = 3 * maxIncomingCopies

type lastCopyList []lastCopy

func (s *Store) listLastCopies() (copies lastCopyList) {
	for _, worker := range s.listWorkers() {
		record := worker.getRecord()
		if plan := worker.planRebuild(record); plan.joinVersion == 0 || plan.rank > 0 || plan.needsMerge {
			continue
		}
		sources := slices.DeleteFunc(record.ListCompleteHosts(), s.isFailed)
		rate := s.getUrgentCopyRate(linksched.Ingress)
		neededTime := computeTransferTime(max(worker.remainingBytes.Load(), 0), rate)
		listed := lastCopy{worker, s.getTimeToLastDeadline(sources), neededTime, neededTime}
		if neededTime == 0 && worker.copiedBytes.Load() == 0 {
			listed.maxNeededTime = computeTransferTime(record.SizeBytes, rate)
		}
		if slices.ContainsFunc(sources, s.hasNoDeadline) {
			listed.timeToDeadline = math.MaxInt64
		}
		copies = append(copies, listed)
	}
	return copies
}

// listEarlier returns the workers to which the last copy of worker yields: those with an earlier deadline that they can
// meet, provided that it meets its own after all of them and those with a similar deadline.
func (l lastCopyList) listEarlier(worker *replicaWorker) (earlier []*replicaWorker) {
	index := slices.IndexFunc(l, func(listed lastCopy) bool { return listed.worker == worker })
	if index < 0 {
		return nil
	}
	later := l[index]
	for _, other := range l {
		if other.neededTime < other.timeToDeadline && other.isEarlierThan(later) {
			earlier, later.neededTime = append(earlier, other.worker), later.neededTime+other.neededTime
		} else if other.worker != worker && !other.isEarlierThan(later) && !later.isEarlierThan(other) {
			later.neededTime += other.maxNeededTime
		}
	}
	if addSafetyMargin(later.neededTime) > later.timeToDeadline {
		return nil
	}
	return earlier
}

// countExtraSlots returns the number of running last copies whose deadline clearly differs from that of w. They take no slot
// from it, so that only the link's order yields, which wastes no time and is reevaluated.
func (w *replicaWorker) countExtraSlots() (slotCount int) {
	copies := w.store.listLastCopies()
	for _, local := range copies {
		for _, other := range copies {
			if local.worker == w && other.worker.hasSlot.Load() && (local.isEarlierThan(other) || other.isEarlierThan(local)) {
				slotCount++
			}
		}
	}
	return min(slotCount, maxExtraSlotCount)
}
