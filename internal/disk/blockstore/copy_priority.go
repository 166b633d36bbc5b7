package blockstore

import (
	"context"
	"math"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/network/linksched"
)

const (
	// urgencyMargin is added to the time that a copy needs before its deadline.
	urgencyMargin = 5 * time.Second
	// estimateErrorDivisor adds an eighth to that time, because the guest traffic on the link varies.
	estimateErrorDivisor = 8
	// A stream's rank consists of the copy's rank, a tier of two bits, and orderBits that order the copies of one
	// tier. Those hold a start time in milliseconds, which wraps after 18 hours, or a size.
	orderBits = 26
	orderMask = 1<<orderBits - 1
	rankShift = orderBits + 2
	// tailRank marks the copy of a tail, which needs no slot on either host.
	tailRank = -1
)

// The tiers of rank 0. What only leaving hosts hold goes first.
const (
	// tierLeavingTail is the first lasting copy of a tail, which saves a whole disk with a part of its bytes.
	tierLeavingTail = iota << orderBits
	tierLeavingSource
	tierOtherTail
	tierStayingSource
)

// rebuildPlan holds the inputs of a copy's priority and source. A copy restarts if they change.
type rebuildPlan struct {
	joinVersion uint64
	// rank is the number of copies that precede this one.
	rank            int
	hasStableSource bool
	// needsMerge reports that no complete replica is usable. The earlier a replica joined, the more copies it can merge with.
	needsMerge bool
}

// isDeferred reports whether the copy waits for an earlier one, because it would be a third copy
// that takes the uplinks of leaving hosts.
func (p rebuildPlan) isDeferred() bool {
	return p.rank >= minStableReplicaCount && !p.hasStableSource && !p.needsMerge
}

// planRebuild returns the zero plan unless record has a rebuilding replica on the local host.
// A merge, or a copy that has begun, keeps its turn after a notice if it delays the others by less than the time that it gains them.
func (w *replicaWorker) planRebuild(record diskrecord.Record) rebuildPlan {
	s, sources, merge := w.store, record.ListCompleteHosts(), w.getMerge()
	if merge.source != 0 {
		// The leader reports an unusable replica on a live host only after lossTimeout.
		sources, record.Lost = []ids.HostID{merge.source}, true
	}
	isAhead := merge.source != 0 || w.copiedBytes.Load() > 0
	keepsTurn := merge.keepsTurn || isAhead && s.estimateLinkTime(max(w.remainingBytes.Load(), 0)) < s.getExtraLifetime(sources, s.host)
	return s.planRebuildOn(record, s.host, keepsTurn)
}

// getExtraLifetime returns the time by which host outlasts all sources. It is zero if one of those has no deadline.
func (s *Store) getExtraLifetime(sources []ids.HostID, host ids.HostID) time.Duration {
	getDeadline := func(host ids.HostID) time.Time { return s.getHostState(host).Deadline }
	if s.isFailed(host) || slices.ContainsFunc(sources, func(source ids.HostID) bool { return getDeadline(source).IsZero() && !s.isFailed(source) }) {
		return 0
	}
	if getDeadline(host).IsZero() {
		return math.MaxInt64
	}
	return time.Until(getDeadline(host)) - s.getTimeToLastDeadline(sources)
}

// planRebuildOn puts a leaving host behind all staying ones, unless keepsTurn is set.
func (s *Store) planRebuildOn(record diskrecord.Record, host ids.HostID, keepsTurn bool) rebuildPlan {
	local, ok := record.GetReplica(host)
	if !ok || local.Complete || record.Deleted {
		return rebuildPlan{}
	}
	plan := rebuildPlan{joinVersion: local.JoinVersion}
	plan.needsMerge = record.Lost || !slices.ContainsFunc(record.ListCompleteHosts(), func(source ids.HostID) bool { return !s.isFailed(source) })
	localIndex := slices.Index(record.Replicas, local)
	goesLast := s.isLeaving(host) && !keepsTurn
	for index, replica := range record.Replicas {
		isUsable := s.isStable(replica.Host) && (!replica.Complete || !plan.needsMerge)
		if isUsable && (replica.Complete || index < localIndex || goesLast) {
			plan.rank++
			plan.hasStableSource = plan.hasStableSource || replica.Complete
		}
	}
	plan.rank = min(plan.rank, diskrecord.TargetReplicaCount)
	return plan
}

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
	if rank == 1 && maxIncomingCopies*neededTime+urgencyMargin < timeToDeadline {
		order = 1<<orderBits | (orderMask - int(remainingBytes/extentBytes))
	}
	return copyPriority{class: class, order: rank<<rankShift | order}
}

// selectCopyClass decides whether a copy outranks guest memory. A disk's only lasting copy always
// does. Its second one does while that is what gets it done by the deadline: not while it has slack,
// and not once it cannot finish anyway.
func selectCopyClass(rank int, neededTime, timeToDeadline time.Duration) linksched.Class {
	isTight := neededTime <= timeToDeadline && timeToDeadline <= addSafetyMargin(neededTime)
	if rank == 0 || rank == 1 && isTight {
		return linksched.ClassUrgentRepair
	}
	return linksched.ClassRepair
}

func addSafetyMargin(neededTime time.Duration) time.Duration {
	return neededTime + neededTime/estimateErrorDivisor + urgencyMargin
}

// getCopyPriority returns the priority of the stream from source. On the uplink of a leaving host only
// a last copy outranks memory: its guests have no other path, but a second copy can also be made from
// the first.
func (w *replicaWorker) getCopyPriority(rank int, source ids.HostID) copyPriority {
	if rank == tailRank {
		return w.getTailPriority(source)
	}
	priority := w.getReceiverPriority(rank)
	switch isLeaving := w.store.isLeaving(source); {
	case rank > 0 && w.store.isLeaving(w.store.host) && source == w.getMerge().source && w.store.getExtraLifetime([]ids.HostID{source}, w.store.host) > 0:
		// The merge may be the only one that can start in time, and in a lower class its requests would wait behind the local tails.
		priority.class = linksched.ClassUrgentRepair
	case rank > 0 && isLeaving:
		priority.class = linksched.ClassRepair
	case rank == 0 && isLeaving && len(w.store.listLastCopies().listEarlier(w)) == 0:
		priority.order |= tierLeavingSource
	case rank == 0:
		priority.order |= tierStayingSource
	}
	return priority
}

// getTailPriority lets every tail on a leaving source reach one staying member, smallest first, before any reaches a second.
func (w *replicaWorker) getTailPriority(source ids.HostID) copyPriority {
	s, tier := w.store, tierOtherTail
	receivers := filterHosts(listRebuildingHosts(w.getRecord()), func(host ids.HostID) bool { return s.isStable(host) && !s.isSuspect(host) })
	if s.isLeaving(source) && slices.Index(receivers, s.host) == 0 {
		tier = tierLeavingTail
	}
	return copyPriority{class: linksched.ClassUrgentRepair, order: tier | int(min(max(w.remainingBytes.Load(), 0)/blockSize, orderMask))}
}

func (w *replicaWorker) getReceiverPriority(rank int) copyPriority {
	s, remainingBytes := w.store, w.remainingBytes.Load()
	neededTime := computeTransferTime(remainingBytes, s.getUrgentCopyRate(linksched.Ingress))
	return selectCopyPriority(rank, w.getPreparationTime(), remainingBytes, neededTime, s.getTimeToDeadline(w.getRecord()))
}

// listLeases describes the local rebuilds to the link scheduler. One that has no source yet is not urgent.
func (s *Store) listLeases() (leases []linksched.Lease) {
	for _, worker := range s.listWorkers() {
		record := worker.getRecord()
		plan := worker.planRebuild(record)
		if plan.joinVersion == 0 {
			continue
		}
		lease := linksched.Lease{VM: worker.disk, Class: linksched.ClassRepair, Rank: plan.rank, Bytes: int64(linksched.EstimateWireBytes(int(worker.remainingBytes.Load())))}
		if worker.isCopyingTail.Load() {
			lease.Class, lease.Rank = linksched.ClassUrgentRepair, 0
		} else if (!record.Lost || worker.getMerge().source != 0) && (plan.rank == 0 || plan.hasStableSource) {
			lease.Class = worker.getReceiverPriority(plan.rank).class
		}
		leases = append(leases, lease)
	}
	return leases
}

// getTimeToDeadline returns the time until the last deadline of a complete replica's host. It is
// negative if there is none.
func (s *Store) getTimeToDeadline(record diskrecord.Record) time.Duration {
	return s.getTimeToLastDeadline(record.ListCompleteHosts())
}

func (s *Store) getTimeToLastDeadline(hosts []ids.HostID) time.Duration {
	timeToDeadline := time.Duration(-1)
	for _, host := range hosts {
		if deadline := s.getHostState(host).Deadline; !deadline.IsZero() {
			timeToDeadline = max(timeToDeadline, time.Until(deadline))
		}
	}
	return timeToDeadline
}

func (s *Store) getUrgentCopyRate(direction linksched.Direction) int64 {
	return s.config.Transport.GetScheduler().GetAvailableRate(direction, linksched.ClassUrgentRepair)
}

func (s *Store) estimateLinkTime(byteCount int64) time.Duration {
	return computeTransferTime(byteCount, s.config.Transport.GetScheduler().GetRate())
}

// computeTransferTime takes a rate in wire bytes per second, or zero for an unlimited link.
func computeTransferTime(byteCount, rate int64) time.Duration {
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
// that is longer. It starts again if mayContinue returns true at the timeout.
func (s *Store) newStarvationTimer(ctx context.Context, mayContinue func() bool) starvationTimer {
	expired, cancel := context.WithCancel(ctx)
	progressed := workqueue.NewSignal()
	go func() {
		defer cancel()
		for {
			select {
			case <-progressed:
			case <-time.After(max(relocationDelay, 10*s.estimateLinkTime(extentBytes))):
				if !mayContinue() {
					return
				}
			case <-expired.Done():
				return
			}
		}
	}()
	return starvationTimer{expired: expired, reset: progressed.Notify, stop: cancel}
}

// isSlotNeeded reports whether the first or second copy of another disk may be waiting for the slot of disk.
func (s *Store) isSlotNeeded(disk ids.VMID) bool {
	rebuilds := s.listPendingRebuilds()
	return (len(rebuilds) > maxIncomingCopies || len(rebuilds) > 0 && rebuilds[0].rank == 0) &&
		slices.ContainsFunc(rebuilds, func(other pendingRebuild) bool { return other.disk != disk && other.rank < minStableReplicaCount })
}
