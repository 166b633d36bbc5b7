package blockstore

import (
	"math"
	"slices"
	"time"

	"evac/internal/network/linksched"
)

// A receiver orders its last copies by age, unless one has a clearly earlier deadline and both can end in time. See
// journal/last-copies-by-deadline.md.

// lastCopy describes a local rebuild of rank 0 that has a complete source.
type lastCopy struct {
	worker *replicaWorker
	// timeToDeadline is the time until the last source ends, and neededTime is zero before the first attempt.
	timeToDeadline, neededTime time.Duration
}

type lastCopyList []lastCopy

func (s *Store) listLastCopies() (copies lastCopyList) {
	for _, worker := range s.listWorkers() {
		record := worker.getRecord()
		if plan := worker.planRebuild(record); plan.joinVersion == 0 || plan.rank > 0 || plan.needsMerge {
			continue
		}
		sources := slices.DeleteFunc(record.ListCompleteHosts(), s.isFailed)
		listed := lastCopy{worker, s.getTimeToLastDeadline(sources), computeTransferTime(max(worker.remainingBytes.Load(), 0), s.getUrgentCopyRate(linksched.Ingress))}
		if slices.ContainsFunc(sources, s.hasNoDeadline) {
			listed.timeToDeadline = math.MaxInt64
		}
		copies = append(copies, listed)
	}
	return copies
}

// listEarlier returns the workers to which the last copy of worker yields: those with an earlier deadline that they can
// meet, provided that it meets its own after all of them.
func (l lastCopyList) listEarlier(worker *replicaWorker) (earlier []*replicaWorker) {
	index := slices.IndexFunc(l, func(listed lastCopy) bool { return listed.worker == worker })
	if index < 0 {
		return nil
	}
	later := l[index]
	for _, other := range l {
		if other.neededTime < other.timeToDeadline && other.timeToDeadline < later.timeToDeadline-urgencyMargin {
			earlier, later.neededTime = append(earlier, other.worker), later.neededTime+other.neededTime
		}
	}
	if addSafetyMargin(later.neededTime) > later.timeToDeadline {
		return nil
	}
	return earlier
}

// preemptLaterLastCopy reports whether it has freed the slot of a copy that yields to that of w.
func (w *replicaWorker) preemptLaterLastCopy() bool {
	copies := w.store.listLastCopies()
	slices.SortFunc(copies, func(a, b lastCopy) int { return b.worker.getPreparationTime().Compare(a.worker.getPreparationTime()) })
	for _, other := range copies { // The youngest has the least of the link.
		if release := other.worker.releaseSlot.Load(); release != nil && slices.Contains(copies.listEarlier(other.worker), w) {
			(*release)()
			return true
		}
	}
	return false
}
