package blockstore

import (
	"cmp"
	"context"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
)

// A merge completes a rebuilding replica without a trusted source. It takes the older blocks from any replica that once
// had all of them. Only that replica's data decides whether it qualifies: not its role in the record, and not a resync
// that has begun on it. See journal/disks/merge-sources.md.

// mergeSearchInterval is the period at which a replica of a lost disk asks every agent for a merge source.
const mergeSearchInterval = 10 * time.Second

// findMergeSource returns a replica that holds every acknowledged block which the local rebuilding replica,
// whose status is local, has not received in a batch. That may be the local replica itself.
func (s *Store) findMergeSource(ctx context.Context, disk ids.VMID, record diskrecord.Record, local replicastore.Status,
) (host ids.HostID, status replicastore.Status, ok bool) {
	worker := s.getWorker(disk)
	if worker == nil || !record.HasReplica(s.host) {
		return 0, status, false
	}
	tail := worker.getTail(record, local)
	statuses := s.fetchStatuses(ctx, disk, worker.listMergeCandidates(ctx, record))
	// A member with later batches must be the target of the merge, because they may have been acknowledged.
	if !slices.ContainsFunc(record.ListHosts(), func(member ids.HostID) bool { return local.Progress.IsBefore(statuses[member].Progress) }) {
		statuses[s.host] = local
	}
	for candidate, candidateStatus := range statuses {
		if tail.canMergeWith(candidate, candidateStatus) && (!ok || tail.isBetterSource(candidate, candidateStatus, host, status)) {
			host, status, ok = candidate, candidateStatus, true
		}
	}
	return host, status, ok
}

// selectedMerge is the result of the last selection of sources. It is zero unless that was a merge.
type selectedMerge struct {
	source ids.HostID
	// keepsTurn reports that the merge needs no link, or that no other member can take it over by copying the tail.
	keepsTurn bool
}

func (w *replicaWorker) getMerge() selectedMerge {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.merge
}

func (w *replicaWorker) setMerge(merge selectedMerge) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if merge == w.merge {
		return
	}
	if w.merge = merge; merge.source != 0 {
		w.store.config.Logger.Warn("merging a removed disk replica with the later batches", "disk", w.disk, "source", merge.source)
	}
	w.wake.Notify()
}

// listMergeCandidates returns the other hosts that may have a replica which record does not name as complete.
// Record.FormerHosts omits the hosts of moved rebuilds and of early removals, so a lost disk asks every agent.
func (w *replicaWorker) listMergeCandidates(ctx context.Context, record diskrecord.Record) []ids.HostID {
	s, search := w.store, cmp.Or(w.mergeSearch.Load(), &mergeSearch{})
	if record.Lost && time.Since(search.endTime) >= mergeSearchInterval {
		search = &mergeSearch{}
		for host := range s.fetchStatuses(ctx, w.disk, filterHosts(membership.ListAgents(s.config.Members), s.isAlive)) {
			search.hosts = append(search.hosts, host)
		}
		search.endTime = time.Now()
		w.mergeSearch.Store(search)
	}
	// No copy reads from a suspect host, and the wait for its answer would delay the copy of a tail.
	hosts := append(slices.DeleteFunc(slices.Concat(record.FormerHosts, search.hosts), s.isSuspect), record.ListHosts()...)
	return subtractHosts(slices.Compact(slices.Sorted(slices.Values(hosts))), append(record.ListCompleteHosts(), s.host)...)
}

// mergeSearch has the agents that had a replica when all were last asked.
type mergeSearch struct {
	hosts   []ids.HostID
	endTime time.Time
}

// replicaTail describes the batches that a rebuilding replica has received.
type replicaTail struct {
	record diskrecord.Record
	member diskrecord.Replica
	status replicastore.Status
	// preparedProgress is nil if the host has restarted since the replica was added, until recordCurrentTail.
	preparedProgress *diskrecord.Stamp
}

func (w *replicaWorker) getTail(record diskrecord.Record, status replicastore.Status) replicaTail {
	member, _ := record.GetReplica(w.store.host)
	w.mu.Lock()
	defer w.mu.Unlock()
	return replicaTail{record: record, member: member, status: status, preparedProgress: w.preparedProgress}
}

// joinChain brings a rebuild that waits for its turn to the last batch, without the older blocks. It can then expose the
// rollback of a complete replica, and its own is ruled out.
func (w *replicaWorker) joinChain(ctx context.Context, replica *replicastore.Replica, record diskrecord.Record) {
	s := w.store
	local, err := replica.GetStatus()
	if err != nil || local.IsFollowingChain && !local.Progress.IsZero() && w.getTail(record, local).preparedProgress != nil {
		return
	}
	// After the seal, no write is acknowledged without the local replica.
	result := s.surveyReplicas(ctx, w.disk, record, record.GetVersion())
	if local, err = replica.GetStatus(); err != nil || len(result.trusted) == 0 {
		return
	}
	if source := result.statuses[result.trusted[0]]; local.Progress.IsBefore(source.Progress) {
		attempt := &rebuildAttempt{worker: w, replica: replica}
		if _, err := attempt.catchUpWithSource(ctx, copySource{result.trusted[0], source.Generation}, diskrecord.Version{}, false); err != nil {
			return
		}
	}
	w.recordCurrentTail(ctx, replica, record)
}

// recordCurrentTail follows the proof that the local replica has reached every batch that was acknowledged under record.
func (w *replicaWorker) recordCurrentTail(ctx context.Context, replica *replicastore.Replica, record diskrecord.Record) {
	w.mu.Lock()
	w.preparedProgress = cmp.Or(w.preparedProgress, &diskrecord.Stamp{})
	latest := w.record
	w.mu.Unlock()
	member, _ := record.GetReplica(w.store.host)
	if current, _ := latest.GetReplica(w.store.host); current.JoinVersion == member.JoinVersion {
		_ = replica.MarkFollowingChain(ctx, latest.GetVersion()) // The next attempt repeats it.
	}
}

func (t replicaTail) hasReceivedNoBatch() bool {
	return t.preparedProgress != nil && *t.preparedProgress == t.status.Progress
}

func (t replicaTail) mayBeOutdated() bool {
	mayBeRolledBack := t.preparedProgress == nil && !t.status.Verified && !t.record.IsAcknowledgedFinal()
	return mayBeRolledBack || t.status.Progress.IsBefore(t.record.Acknowledged)
}

// isCurrent reports whether the replica is a member with a gap, and has every acknowledged batch after it.
func (t replicaTail) isCurrent() bool {
	return t.member.Host != 0 && !t.status.First.IsZero() && !t.mayBeOutdated() && (!t.hasReceivedNoBatch() || !t.member.TailBase.IsZero())
}

// canMergeWith takes the status of the replica on host.
func (t replicaTail) canMergeWith(host ids.HostID, source replicastore.Status) bool {
	local, acknowledged, progress := t.status, t.record.Acknowledged, source.GetWholeProgress()
	if !hasWholeProgress(source) {
		return false
	}
	// A local replica without a gap is verified only by the end of its rebuild or by an operator.
	isVerifiedWhole := host == t.member.Host && local.Verified && local.First.IsZero()
	// A tail holder that is ahead of the source has the batches that were in flight at the removal, whenever they arrived.
	hasLaterBatch := !t.member.TailBase.IsZero() && progress.IsBefore(local.Progress)
	if t.hasReceivedNoBatch() && !isVerifiedWhole && !hasLaterBatch {
		// No batch has arrived, so none has been acknowledged since the writer recorded TailBase.
		return !t.member.TailBase.IsZero() && source.First.IsZero() && !progress.IsBefore(acknowledged)
	}
	if t.mayBeOutdated() || progress.IsBefore(local.Base) {
		return false
	}
	// A writer's chain is the local one up to each of its surviving batches. The copy accepts no block of a later batch.
	return slices.ContainsFunc(t.listSurvivors(), func(survivor diskrecord.Stamp) bool { return replicastore.IsSameWriter(progress, survivor) })
}

// listSurvivors returns stamps that are on the local chain.
func (t replicaTail) listSurvivors() []diskrecord.Stamp {
	return append(t.status.WriterEnds[:], t.status.Base, t.status.First, t.status.Progress, t.record.Acknowledged)
}

// mayHaveDiscardedBatches reports whether a takeover may have discarded the last batches of source, which has then
// lost the earlier values of their blocks.
func (t replicaTail) mayHaveDiscardedBatches(source replicastore.Status) bool {
	progress := source.GetWholeProgress()
	return !replicastore.IsSameWriter(progress, t.status.Progress) && !slices.ContainsFunc(t.listSurvivors(), func(survivor diskrecord.Stamp) bool {
		return replicastore.IsSameWriter(progress, survivor) && !survivor.IsBefore(progress)
	})
}

// isBetterSource prefers a replica in which no other batch can have replaced a needed block, and then the local one.
func (t replicaTail) isBetterSource(hostA ids.HostID, a replicastore.Status, hostB ids.HostID, b replicastore.Status) bool {
	for _, preference := range [][2]bool{
		{!t.mayHaveDiscardedBatches(a), !t.mayHaveDiscardedBatches(b)},
		{a.First.IsZero(), b.First.IsZero()},
		{hostA == t.member.Host && a.DamagedExtentCount == 0, hostB == t.member.Host && b.DamagedExtentCount == 0},
	} {
		if preference[0] != preference[1] {
			return preference[0]
		}
	}
	return isBetterCopy(a, b)
}

// hasWholeProgress reports whether a replica had every block of a written disk as of some batch.
func hasWholeProgress(status replicastore.Status) bool {
	return diskrecord.OriginStamp.IsBefore(status.GetWholeProgress()) && !status.HasLostRecords
}

// holdsLastTail reports whether the rebuilding replica on host must stay in the set: no complete replica outlasts the notices,
// an older copy does, and no other staying member joined early enough to have all the batches which that copy lacks.
func (s *Store) holdsLastTail(ctx context.Context, disk ids.VMID, record diskrecord.Record, host ids.HostID) bool {
	local, _ := record.GetReplica(host)
	if s.isFailed(host) || slices.ContainsFunc(record.Replicas, func(other diskrecord.Replica) bool {
		return other.Host != host && s.isStable(other.Host) && (other.Complete || other.JoinVersion <= local.JoinVersion)
	}) {
		return false
	}
	// A silent former host may only be paused.
	if slices.ContainsFunc(record.FormerHosts, func(former ids.HostID) bool { return !s.isLeaving(former) && s.isSuspect(former) && !s.isGone(former) }) {
		return true
	}
	isReachable := func(other ids.HostID) bool { return s.isStable(other) && s.isAlive(other) }
	for _, status := range s.fetchStatuses(ctx, disk, filterHosts(append(record.ListHosts(), record.FormerHosts...), isReachable)) {
		if hasWholeProgress(status) {
			return true
		}
	}
	return false
}

// verifyTailHolders lets a rebuilding replica merge although its host has restarted. It has lost nothing to a rollback if it
// has the last batch that the device has sent. The acknowledged one would not suffice, because it may have confirmed later ones.
func (r *round) verifyTailHolders(record diskrecord.Record) {
	d := r.device
	select {
	case <-d.ready:
	default:
		return // An unfinished attachment may still choose another head.
	}
	ctx, cancel := context.WithTimeout(r.ctx, confirmationTimeout)
	defer cancel()
	hosts := filterHosts(listRebuildingHosts(record), func(host ids.HostID) bool { return !d.store.isSuspect(host) })
	for host, status := range d.store.fetchStatuses(ctx, d.disk, hosts) {
		if !status.Verified && status.Rebuilding && status.Progress == r.sent {
			// The next read of the record repeats a call that fails.
			_, _ = callHost(ctx, d.store, verifyMethod, host, verifyRequest{Disk: d.disk, Generation: status.Generation, Version: record.GetVersion()})
		}
	}
}
