package blockstore

import (
	"context"
	"math"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/network/linksched"
)

// This file describes the local rebuilds to package copyrank.

// tailRank marks the copy of a tail, which needs no slot on either host.
const tailRank copyrank.Rank = -1

// rebuildPlan holds the inputs of a copy's priority and source. A copy restarts if they change.
type rebuildPlan struct {
	joinVersion uint64
	// rank is the number of copies that precede this one.
	rank            copyrank.Rank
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
	plan.rank = min(plan.rank+copyrank.Rank(s.countOutlastingCopies(record, host)), copyrank.Surplus)
	return plan
}

// countOutlastingCopies returns the number of copies on leaving hosts that precede the rebuild on host. Such copies
// count only for a host that is leaving itself, and only if both hosts outlast a source.
func (s *Store) countOutlastingCopies(record diskrecord.Record, host ids.HostID) (copyCount int) {
	isOutlasting := func(host ids.HostID) bool {
		return s.isLeaving(host) && slices.ContainsFunc(record.ListCompleteHosts(), func(source ids.HostID) bool { return !s.isFailed(source) && s.outlasts(host, source) })
	}
	if !isOutlasting(host) {
		return 0
	}
	hostIndex := slices.Index(record.ListHosts(), host)
	for index, replica := range record.Replicas {
		if (replica.Complete || index < hostIndex) && isOutlasting(replica.Host) && !s.outlasts(host, replica.Host) {
			copyCount++
		}
	}
	return copyCount
}

// getTimeToDeadline returns copyrank.Copy.TimeToDeadline for the stream from source. A first copy from a staying host is a merge, which has none.
func (w *replicaWorker) getTimeToDeadline(rank copyrank.Rank, source ids.HostID) time.Duration {
	s := w.store
	if rank == copyrank.First && !s.isLeaving(source) {
		return hoststate.UnlimitedLifetime
	}
	return s.getLongestLifetime(filterHosts(append(w.getRecord().ListCompleteHosts(), source), s.isLeaving))
}

func (w *replicaWorker) describeCopy(rank copyrank.Rank, timeToDeadline time.Duration) copyrank.Copy {
	remainingBytes := max(w.remainingBytes.Load(), 0)
	return copyrank.Copy{
		Rank: rank, TimeToDeadline: timeToDeadline, StartTime: w.getPreparationTime(),
		RemainingBytes: remainingBytes, NeededTime: computeTransferTime(remainingBytes, w.store.getUrgentCopyRate(linksched.Ingress)),
	}
}

// isLate applies copyrank.FindLateCopies to the first copies of the host. One that has not begun counts at the size of its disk.
func (w *replicaWorker) isLate() bool {
	s, localIndex := w.store, -1
	var copies []copyrank.Copy
	for _, worker := range s.listWorkers() {
		record := worker.getRecord()
		if plan := worker.planRebuild(record); plan.joinVersion == 0 || plan.rank != copyrank.First || plan.needsMerge {
			continue
		}
		listed := worker.describeCopy(copyrank.First, s.getLongestLifetime(record.ListCompleteHosts()))
		if listed.RemainingBytes == 0 && worker.copiedBytes.Load() == 0 {
			listed.NeededTime = computeTransferTime(record.SizeBytes, s.getUrgentCopyRate(linksched.Ingress))
		}
		if worker == w {
			localIndex = len(copies)
		}
		copies = append(copies, listed)
	}
	return slices.Contains(copyrank.FindLateCopies(copies), localIndex)
}

// getCopyPriority returns the priority of the stream from source. On the uplink of a leaving host only
// a first copy outranks memory: its guests have no other path, but a second copy can also be made from
// the first.
func (w *replicaWorker) getCopyPriority(rank copyrank.Rank, source ids.HostID) copyrank.Priority {
	if rank == tailRank {
		return w.getTailPriority(source)
	}
	s, described := w.store, w.describeCopy(rank, w.getTimeToDeadline(rank, source))
	described.IsLate = rank == copyrank.First && w.isLate()
	priority := copyrank.SelectPriority(described)
	if rank != copyrank.First && s.isLeaving(source) {
		priority.Class = linksched.ClassRepair
		// The merge may be the only one that can start in time, and in a lower class its requests would wait behind the local tails.
		if s.isLeaving(s.host) && source == w.getMerge().source && s.getExtraLifetime([]ids.HostID{source}, s.host) > 0 {
			priority.Class = linksched.ClassUrgentRepair
		}
	}
	return priority
}

// getTailPriority lets every tail on a leaving source reach one staying member before any reaches a second.
func (w *replicaWorker) getTailPriority(source ids.HostID) copyrank.Priority {
	s, described := w.store, w.describeCopy(copyrank.First, hoststate.UnlimitedLifetime)
	receivers := filterHosts(listRebuildingHosts(w.getRecord()), func(host ids.HostID) bool { return s.isStable(host) && !s.isSuspect(host) })
	if described.IsIncrement = true; slices.Index(receivers, s.host) == 0 {
		described.TimeToDeadline = s.getLifetime(source)
	}
	return copyrank.SelectPriority(described)
}

// listLeases describes the local rebuilds to the link scheduler. One that has no source yet is not urgent.
func (s *Store) listLeases() (leases []linksched.Lease) {
	for _, worker := range s.listWorkers() {
		record := worker.getRecord()
		plan := worker.planRebuild(record)
		if plan.joinVersion == 0 {
			continue
		}
		lease := linksched.Lease{VM: worker.disk, Class: linksched.ClassRepair, Rank: int(plan.rank), Bytes: int64(linksched.EstimateWireBytes(int(worker.remainingBytes.Load())))}
		if worker.isCopyingTail.Load() {
			lease.Class, lease.Rank = linksched.ClassUrgentRepair, 0
		} else if (!record.Lost || worker.getMerge().source != 0) && (plan.rank == 0 || plan.hasStableSource) {
			lease.Class = copyrank.SelectPriority(worker.describeCopy(plan.rank, s.getLongestLifetime(filterHosts(record.ListCompleteHosts(), s.isLeaving)))).Class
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
	return (len(rebuilds) > copyrank.IncomingSlotCount || len(rebuilds) > 0 && rebuilds[0].rank == 0) &&
		slices.ContainsFunc(rebuilds, func(other pendingRebuild) bool { return other.disk != disk && other.rank < minStableReplicaCount })
}
