package diskleader

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
)

const (
	// minTrimmedEndCount ends are trimmed together, which spares most migrations a command.
	minTrimmedEndCount = 4
	// crowdedReplicaCount is the length of the list from which a silent replica is deleted beside only two complete ones.
	crowdedReplicaCount = diskrecord.MaxReplicaCount / 2
)

// hostObservation is what the leader knows of a host without asking it.
type hostObservation struct {
	state hoststate.State
	// lifetime is the remaining one.
	lifetime   time.Duration
	zone       string
	isOnDemand bool
	linkRate   int64
}

// replicaObservation is what the leader knows of one replica.
type replicaObservation struct {
	diskrecord.Replica
	hostObservation
	// status is zero unless the replica has answered the poll. isMissing means that its host has denied having it.
	status    diskprotocol.Status
	isMissing bool
	// isCutFromSources means that hasUnusedSource has held for cutFillTimeout.
	isCutFromSources bool
	// removal describes the host. countRequiredCopies adds what the status shows.
	removal copyrank.Removal
	// isAbandoned means that its host has been silent for lossTimeout while the leader was in contact with its group.
	isAbandoned bool
}

// observation is the input of all decisions. Its statuses were obtained after its record.
type observation struct {
	record   diskrecord.Record
	replicas []replicaObservation
	// inventories is nil unless a replica waits for its deletion beside a write that may be lost.
	inventories diskpeers.Inventories
	// risk is zero unless the disk has more than three usable replicas.
	risk riskAssessment
}

func (r replicaObservation) hasAnswered() bool { return r.status.Incarnation != 0 }

// isUsable reports whether the replica is expected to stay, and to receive the writes.
func (r replicaObservation) isUsable() bool {
	return r.state.IsStable() && r.isWritable()
}

func (r replicaObservation) isWritable() bool {
	return !r.IsLagging && !r.isMissing && !r.status.IsReadOnly && !r.isCutFromSources
}

func (r replicaObservation) isExpiring() bool {
	return r.state.HasDeadline() && r.lifetime <= diskprotocol.ClosingLifetime
}

// canSucceed reports whether r can keep the writes of leaving. Shortly before the deadline the writer need not reach it.
func (r replicaObservation) canSucceed(leaving replicaObservation) bool {
	canFill := r.hasAnswered() && !r.status.IsReadOnly && !r.isCutFromSources
	return copyrank.Outlasts(r.lifetime, leaving.lifetime) && !r.status.IsReleased && (r.isWritable() || canFill && leaving.isExpiring())
}

func (o observation) selectReplicas(isIncluded func(replicaObservation) bool) []replicaObservation {
	return slices.DeleteFunc(slices.Clone(o.replicas), func(r replicaObservation) bool { return !isIncluded(r) })
}

func listHosts(replicas []replicaObservation) (hosts []ids.HostID) {
	for _, r := range replicas {
		hosts = append(hosts, r.Host)
	}
	return hosts
}

func (o observation) getStatuses() diskpeers.Statuses {
	statuses := diskpeers.Statuses{}
	for _, r := range o.selectReplicas(replicaObservation.hasAnswered) {
		statuses[r.Host] = r.status
	}
	return statuses
}

// receivesWrites reports whether r has been sent every entry after Log.Start.
func (o observation) receivesWrites(r replicaObservation) bool {
	return !o.record.Log.IsOpen() || o.record.Log.HasMember(r.Host)
}

// isConfirmedComplete reports whether the answer of r shows that it is a whole, current copy.
func (o observation) isConfirmedComplete(r replicaObservation) bool {
	hasHistory := r.status.HoleCount == 0 && !r.status.CompleteThrough.IsBefore(o.record.Log.Start)
	return r.hasAnswered() && hasHistory && o.receivesWrites(r)
}

// isComplete is the next value of Replica.Complete. A member that has not applied the latest Log.Start yet keeps its value, and
// so does a backed one during an outage of the store.
func (o observation) isComplete(r replicaObservation) bool {
	if o.record.Lost { // The report then names the hosts that had the disk last.
		return r.Complete
	} else if r.isMissing || !o.receivesWrites(r) {
		return false
	}
	isRefuted := r.status.HoleCount > 0 && !r.status.IsBackedBy(o.record.Checkpoints) && !r.status.HasOnlyShortHoles
	isCheckpointed := o.record.Checkpoints.CanReplaceWritesThrough(r.status.Backing.Stamp) && !r.status.Backing.HasStoreFailed
	return r.Complete && !isRefuted || o.hasHistory(r) || isCheckpointed && !r.status.Applied.IsBefore(o.record.Log.Start)
}

// isBacked reports whether Replica.Backing is to be set.
func (o observation) isBacked(r replicaObservation) bool {
	if !r.hasAnswered() {
		return r.IsBacked() && o.isComplete(r)
	}
	return o.isComplete(r) && r.status.IsBackedBy(o.record.Checkpoints)
}

func (o observation) listLastingCopies() []replicaObservation {
	return o.selectReplicas(func(r replicaObservation) bool { return r.isUsable() && o.isConfirmedComplete(r) })
}

// countMissingReplicas returns how many replicas to add. A suspect host gets no replacement before it has failed, unless the
// writer needs a spare to continue without it. A lost disk gets replicas only to take over what a leaving host has of it.
func (o observation) countMissingReplicas() int {
	usable := o.selectReplicas(replicaObservation.isUsable)
	hasLeavingSource := slices.ContainsFunc(o.replicas, func(r replicaObservation) bool { return r.hasAnswered() && r.state.IsLeaving() })
	if o.record.Lost && !hasLeavingSource || o.record.Log.History.IsUndecided {
		return 0
	}
	missingCount := max(diskrecord.TargetReplicaCount-len(usable), diskrecord.MinCopyCount-len(o.listKeptHosts()), 0)
	return min(missingCount, diskrecord.MaxReplicaCount-len(o.replicas))
}

// lacksOnlyFastReplica reports whether the only reason for an addition is one replica that lags on a running, staying host.
func (o observation) lacksOnlyFastReplica() bool {
	return o.countMissingReplicas() == 1 && len(o.listKeptHosts()) == diskrecord.MinCopyCount && slices.ContainsFunc(o.replicas, func(r replicaObservation) bool {
		isLagging := r.IsLagging
		r.IsLagging = false
		return isLagging && r.isUsable() && !r.state.IsSuspect()
	})
}

// mayDelayReplacement reports whether the disk has three complete replicas that answer heartbeats, of which one is on a leaving host.
func (o observation) mayDelayReplacement() bool {
	healthy := o.selectReplicas(func(r replicaObservation) bool { return r.Complete && !r.state.IsSuspect() && r.isWritable() })
	hasThreeCopies := len(o.replicas) == diskrecord.TargetReplicaCount && len(healthy) == len(o.replicas)
	return hasThreeCopies && !o.record.Lost && !o.record.Log.IsSuspended && len(o.listKeptHosts()) == diskrecord.MinCopyCount
}

// buildDiskRequest describes one more replica beside those on kept. While the disk has fewer than two on staying hosts, a
// leaving host that outlasts the others will do.
func (o observation) buildDiskRequest(kept []ids.HostID, addedLifetimes ...time.Duration) placement.DiskRequest {
	request := placement.DiskRequest{
		SizeBytes: o.record.SizeBytes, Keep: kept, Excluded: slices.Concat(o.record.ListHosts(), kept), TimeToDeadline: hoststate.UnlimitedLifetime,
	}
	request.IsCrashSafe = len(o.selectReplicas(func(r replicaObservation) bool {
		return r.Complete && r.isWritable() && !r.state.IsSuspect() && r.lifetime >= hoststate.DrainLifetime
	})) >= copyrank.CrashSafeCount
	lifetimes := append([]time.Duration{0}, addedLifetimes...)
	for _, r := range o.selectReplicas(replicaObservation.isWritable) {
		lifetimes = append(lifetimes, r.lifetime)
	}
	if longest := slices.Max(lifetimes); longest > 0 && request.IsUrgent() {
		request.TimeToDeadline, request.MinLifetime = longest, placement.ComputeMinLifetime(lifetimes, diskrecord.MinCopyCount)
	}
	return request
}

// listKeptHosts returns the hosts whose replicas a new one joins.
func (o observation) listKeptHosts() []ids.HostID {
	return listHosts(o.selectReplicas(func(r replicaObservation) bool { return r.isUsable() && !r.state.IsSuspect() }))
}

// listCutZones returns the zones that a writer with too few members seems unable to reach, although the leader does.
func (o observation) listCutZones() (zones []string) {
	working := o.selectReplicas(func(r replicaObservation) bool {
		return o.record.Log.HasMember(r.Host) && !r.IsLagging && !r.state.IsSuspect()
	})
	for _, r := range o.replicas {
		// Beside two working members, the writer would have removed one that it cannot reach.
		isOnlySlow := diskpeers.IsHostSlow(r.state) || o.record.Log.HasMember(r.Host) && len(working) >= diskrecord.MinCopyCount
		if r.IsLagging && !r.state.IsSuspect() && !isOnlySlow && len(o.listKeptHosts()) < diskrecord.MinCopyCount {
			zones = append(zones, r.zone)
		}
	}
	return zones
}

// listReceivers returns the staying replicas that fill more than single blocks, and count as no copy yet.
func (o observation) listReceivers() []replicaObservation {
	return o.selectReplicas(func(r replicaObservation) bool {
		return r.isUsable() && !r.IsLeaving && !o.isComplete(r) && r.status.HoleCount > 0 && !r.status.HasOnlyBlockHoles
	})
}

// hasUnusedSource reports whether r finds no source for its holes, although another replica has those writes.
func (o observation) hasUnusedSource(r replicaObservation) bool {
	return r.status.IsFillBlocked && !r.status.IsFilling && !r.status.HasOnlyBlockHoles && slices.ContainsFunc(o.replicas, func(other replicaObservation) bool {
		return !other.status.CompleteThrough.IsBefore(r.status.Backing.Stamp)
	})
}

// hasHistory reports whether r has every write up to Log.Start, with the checkpoint, except in blocks that no answer has.
func (o observation) hasHistory(r replicaObservation) bool {
	return r.status.HasFullHistory(o.record) || r.status.HasBackedHistory(o.record) || o.lacksOnlyLostBlocks(r)
}

func (o observation) lacksOnlyLostBlocks(r replicaObservation) bool {
	haveAllAnswered := len(o.selectReplicas(replicaObservation.hasAnswered)) == len(o.replicas)
	isFilled := r.status.HoleCount == 0 && r.status.IsDamaged || r.status.HasOnlyLostBlocksAsHoles(haveAllAnswered)
	return isFilled && !r.status.Applied.IsBefore(o.record.Log.Start)
}

// scoreSpread prefers more zones, and then an on-demand host.
func scoreSpread(replicas []replicaObservation) (score int) {
	for index, r := range replicas {
		if !slices.ContainsFunc(replicas[:index], func(other replicaObservation) bool { return other.zone == r.zone }) {
			score += 2
		}
	}
	if slices.ContainsFunc(replicas, func(r replicaObservation) bool { return r.isOnDemand }) {
		score++
	}
	return score
}

// selectBestReplicas returns the three of candidates with the best placement, or nil if there are fewer. Ties favor complete
// replicas, and then earlier ones.
func (o observation) selectBestReplicas(candidates []replicaObservation) (best []replicaObservation) {
	bestScore, bestCompleteCount := 0, 0
	for mask := range uint(1) << len(candidates) {
		if bits.OnesCount(mask) != diskrecord.TargetReplicaCount {
			continue
		}
		var subset []replicaObservation
		completeCount := 0
		for index, r := range candidates {
			if mask&(1<<index) != 0 {
				if subset = append(subset, r); o.isComplete(r) {
					completeCount++
				}
			}
		}
		if score := o.risk.scorePlacement(subset); cmp.Or(score-bestScore, completeCount-bestCompleteCount) > 0 {
			best, bestScore, bestCompleteCount = subset, score, completeCount
		}
	}
	return best
}

// listLeavingHosts returns the replicas on leaving hosts that the log no longer needs, and those that three lasting copies have made surplus. A
// better placement that is still being filled is not surplus. A fill that has moved to another host is.
func (o observation) listLeavingHosts() []ids.HostID {
	lasting := o.selectBestReplicas(o.listLastingCopies())
	usable, largestBytes := o.selectReplicas(replicaObservation.isUsable), int64(0)
	kept := listHosts(slices.Concat(lasting, o.selectBestReplicas(usable)))
	for _, r := range o.replicas {
		largestBytes = max(largestBytes, r.status.StoredBytes)
	}
	isSuperseded := func(r replicaObservation) bool {
		precedingCount := len(slices.DeleteFunc(listHosts(usable[:max(slices.Index(listHosts(usable), r.Host), 0)]), o.isSilent))
		isUnfilled := !o.isComplete(r) && (r.IsLeaving || r.hasAnswered() && hasBarelyBegun(r.status.StoredBytes, largestBytes))
		return precedingCount >= diskrecord.TargetReplicaCount && isUnfilled && (lasting == nil || !slices.Contains(kept, r.Host))
	}
	return listHosts(o.selectReplicas(func(r replicaObservation) bool {
		return o.isSucceeded(r) && !o.isThirdMember(r) || lasting != nil && !slices.Contains(kept, r.Host) || isSuperseded(r)
	}))
}

func (o observation) isSilent(host ids.HostID) bool {
	return slices.ContainsFunc(o.replicas, func(r replicaObservation) bool { return r.Host == host && !r.hasAnswered() })
}

// isAtFullStrength reports whether three staying replicas have confirmed every write, without the checkpoint.
func (o observation) isAtFullStrength() bool {
	return len(o.listLastingCopies()) >= diskrecord.TargetReplicaCount
}

// findAbandonedHost returns a replica that nothing should wait for any more, although invariant 7 does not permit its deletion: it keeps
// a full list from getting a replica, or the reads of a block that the others have lost from failing.
func (o observation) findAbandonedHost() (host ids.HostID, isFound bool) {
	abandoned := o.selectReplicas(func(r replicaObservation) bool { return r.isAbandoned && !o.record.Log.HasMember(r.Host) })
	holders := o.selectReplicas(func(r replicaObservation) bool { return o.hasHistory(r) && o.receivesWrites(r) })
	isListFull := len(o.replicas) == diskrecord.MaxReplicaCount && len(holders) > 0
	hasLostBlocks := len(holders) >= diskrecord.MinCopyCount && !slices.ContainsFunc(holders, func(r replicaObservation) bool { return !o.lacksOnlyLostBlocks(r) })
	if len(abandoned) == 0 || !isListFull && !hasLostBlocks {
		return 0, false
	}
	return abandoned[0].Host, true
}

// findDispensableHost returns the leaving replica that gives up its position to a staying one if the list is too long for that: one
// that has ended, or else the emptiest whose writes another replica has. Its host keeps the files.
func (o observation) findDispensableHost() (host ids.HostID, isFound bool) {
	candidates := o.selectReplicas(func(r replicaObservation) bool {
		isIncluded := r.hasAnswered() && slices.ContainsFunc(o.replicas, func(other replicaObservation) bool {
			return other.Host != r.Host && other.hasAnswered() && !other.status.CompleteThrough.IsBefore(r.status.GetLastStamp(o.record))
		})
		return r.state.IsLeaving() && !o.record.Log.HasMember(r.Host) && (isIncluded || r.state.IsFailed())
	})
	if len(candidates) == 0 || len(o.replicas)-len(o.listKeptHosts()) <= diskrecord.MaxReplicaCount-diskrecord.MinCopyCount {
		return 0, false
	}
	return slices.MinFunc(candidates, func(a, b replicaObservation) int { return cmp.Compare(a.status.StoredBytes, b.status.StoredBytes) }).Host, true
}

// listDeletableHosts keeps a silent replica until it has been replaced, because it needs only the missed blocks if it returns.
func (o observation) listDeletableHosts() []ids.HostID {
	isReplaced := o.countStayingCopies() >= diskrecord.TargetReplicaCount
	isCrowded := len(o.replicas) >= crowdedReplicaCount && len(o.listLastingCopies()) >= diskrecord.MinCopyCount
	return listHosts(o.selectReplicas(func(r replicaObservation) bool {
		isUnneeded := r.IsLeaving || r.isMissing || (isCrowded || isReplaced) && !r.isUsable()
		return isUnneeded && !o.record.Log.HasMember(r.Host) && !o.mustRetain(r)
	}))
}

// listSuccessors returns the replicas that stay, have answered and can replace another.
func (o observation) listSuccessors() []replicaObservation {
	return o.selectReplicas(func(r replicaObservation) bool { return r.hasAnswered() && !r.IsLeaving && r.status.CanReplaceCopy() })
}

// listCopyReports returns the evidence of the successors.
func (o observation) listCopyReports() (copies []diskrecord.CopyReport) {
	for _, r := range o.listSuccessors() {
		report := diskrecord.CopyReport{Host: r.Host, CompleteThrough: r.status.CompleteThrough}
		if r.status.HasBackedHistory(o.record) {
			report.Backing = r.status.Backing.Stamp
		}
		copies = append(copies, report)
	}
	return copies
}

// selectEvidence omits the copies that lack a write which one of deleted has after Log.Start. The record checks only the earlier ones.
func (o observation) selectEvidence(copies []diskrecord.CopyReport, deleted ...replicaObservation) []diskrecord.CopyReport {
	statuses := o.getStatuses()
	return slices.DeleteFunc(copies, func(report diskrecord.CopyReport) bool {
		return !report.IncludesDeleted && slices.ContainsFunc(deleted, func(r replicaObservation) bool {
			return !statuses[report.Host].HasLaterWrites(o.record, report.Host, r.status.GetLastStamp(o.record))
		})
	})
}

// mustAwaitFullCopy reports whether r may have the only values of a damaged object. A silent replica without a deadline may return with them.
func (o observation) mustAwaitFullCopy(r replicaObservation) bool {
	var successors []diskprotocol.Status
	for _, successor := range o.listSuccessors() {
		successors = append(successors, successor.status)
	}
	lifetime := r.lifetime
	if !r.state.HasDeadline() {
		lifetime = hoststate.UnlimitedLifetime
	}
	return !r.isMissing && diskprotocol.MustAwaitFullCopy(o.record, lifetime, successors)
}

// listDeletions returns the commands that may delete some of hosts. The record checks invariant 7.
func (o observation) listDeletions(hosts []ids.HostID) (commands []diskrecord.Command) {
	replaced := o.selectReplicas(func(r replicaObservation) bool { return slices.Contains(hosts, r.Host) && !o.mustAwaitFullCopy(r) })
	if len(replaced) > 0 {
		commands = append(commands, diskrecord.DeleteReplicas(o.record.GetVersion(), o.selectEvidence(o.listCopyReports(), replaced...), listHosts(replaced)...))
	}
	return append(commands, o.listDeletionsByInventory(hosts)...)
}

// listDeletionsByInventory returns a command for each of hosts whose writes are known. The record rejects it unless two replicas include them.
func (o observation) listDeletionsByInventory(hosts []ids.HostID) (commands []diskrecord.Command) {
	for _, r := range o.selectReplicas(func(r replicaObservation) bool { return slices.Contains(hosts, r.Host) }) {
		deleted, isKnown := o.inventories[r.Host]
		if !isKnown && !r.isMissing {
			continue
		}
		copies := o.listCopyReports()
		for index, report := range copies {
			copies[index].IncludesDeleted, copies[index].Backing = o.inventories[report.Host].Includes(deleted, o.record), diskrecord.Stamp{}
		}
		commands = append(commands, diskrecord.DeleteReplicas(o.record.GetVersion(), o.selectEvidence(copies, r), r.Host))
	}
	return commands
}

// planCommand returns the next report, deletion or trim.
func (o observation) planCommand() (command diskrecord.Command, isNeeded bool) {
	record, version, copies := o.record, o.record.GetVersion(), o.listCopyReports()
	complete, backed, leaving := listHosts(o.selectReplicas(o.isComplete)), listHosts(o.selectReplicas(o.isBacked)), o.listLeavingHosts()
	isReported := slices.Equal(complete, record.ListCompleteHosts()) && slices.Equal(backed, record.ListBackedHosts()) && slices.Equal(leaving, record.ListLeavingHosts())
	if !isReported || o.isAtFullStrength() && len(record.FormerHosts) > 0 {
		command = diskrecord.ReportReplicas(version, complete, leaving, backed...)
		command.Log.IsAtFullStrength = o.isAtFullStrength()
		return command, true
	}
	for _, command := range o.listDeletions(o.listDeletableHosts()) {
		if trial := record; diskrecord.Apply(&trial, command) == nil {
			command.Log.IsAtFullStrength = o.isAtFullStrength()
			return command, true
		}
	}
	if host, isFound := o.findAbandonedHost(); isFound {
		return diskrecord.ForgetReplica(version, host), true
	}
	if host, isFound := o.findDispensableHost(); isFound {
		return diskrecord.ForgetReplica(version, host), true
	}
	if len(record.Ends) >= minTrimmedEndCount && record.HasCopiesThrough(record.Ends[0], copies) {
		return diskrecord.TrimEnds(version, copies), true
	}
	return command, false
}

// needsMemberChange reports whether the log is open with other members than a live writer would keep.
func (o observation) needsMemberChange() bool {
	return o.record.Log.IsOpen() && slices.ContainsFunc(o.replicas, func(r replicaObservation) bool {
		member, isMember := o.record.Log.GetMember(r.Host)
		if !isMember {
			return r.hasAnswered() && !r.IsLeaving
		}
		return r.IsLeaving || r.state.IsFailed() || !r.isWritable() && !r.isCutFromSources || r.hasAnswered() && r.status.Incarnation != member.Incarnation
	})
}

// isLogAbandoned reports whether the leader may not leave a change of members to the writer: it is unreachable, its takeover has
// frozen the members, or so many of them are about to end beside successors that one crash would leave none.
func (o observation) isLogAbandoned(writer writerState) bool {
	lasting := o.selectReplicas(func(r replicaObservation) bool {
		return o.record.Log.HasMember(r.Host) && !r.state.IsFailed() && (!r.IsLeaving || !r.isExpiring())
	})
	isEnding := slices.ContainsFunc(o.replicas, func(r replicaObservation) bool {
		return o.record.Log.HasMember(r.Host) && r.IsLeaving && r.isExpiring()
	})
	return o.needsMemberChange() && (writer == writerUnreachable || !o.record.IsLogWritable() || isEnding && len(lasting) < diskrecord.MinCopyCount)
}

func (o observation) hasExpiringMember() bool {
	return slices.ContainsFunc(o.replicas, func(r replicaObservation) bool { return o.record.Log.HasMember(r.Host) && r.isExpiring() })
}

// mustPreserveLog reports whether a member is leaving while replicas outside the log could keep what it knows.
func (o observation) mustPreserveLog() bool {
	return len(o.listExcludedReplicas()) > 0 && slices.ContainsFunc(o.replicas, func(r replicaObservation) bool {
		return o.record.Log.HasMember(r.Host) && r.hasAnswered() && r.state.IsLeaving()
	})
}

// listExcludedReplicas returns the replicas that could store the writes of the open log, and that its writer sends none.
func (o observation) listExcludedReplicas() []replicaObservation {
	return o.selectReplicas(func(r replicaObservation) bool {
		return !o.receivesWrites(r) && r.hasAnswered() && !r.IsLeaving && !r.status.IsReadOnly
	})
}

// planAdvance returns the latest commit point of the open log that a replica knows, and the excluded replicas that do not.
func (o observation) planAdvance() (commitPoint diskrecord.Stamp, hosts []ids.HostID) {
	for _, r := range o.replicas {
		if applied := r.status.Applied; applied.GetWriter() == o.record.Log.Writer && commitPoint.IsBefore(applied) {
			commitPoint = applied
		}
	}
	return commitPoint, listHosts(slices.DeleteFunc(o.listExcludedReplicas(), func(r replicaObservation) bool { return !r.status.Applied.IsBefore(commitPoint) }))
}

// isSettled reports whether only a change of the record or of a host can give the controller work.
func (o observation) isSettled() bool {
	return o.isAtFullStrength() && len(o.replicas) == diskrecord.TargetReplicaCount && !o.record.Lost && !o.needsMemberChange()
}

// hasNoFiles reports whether every host has denied having its replica.
func (o observation) hasNoFiles() bool {
	return !slices.ContainsFunc(o.replicas, func(r replicaObservation) bool { return !r.isMissing })
}

// isUnavailable reports whether the replicas that answer cannot serve the disk. A live writer knows the end of its log.
func (o observation) isUnavailable(hasWriter bool) bool {
	statuses := o.getStatuses()
	return statuses.IsHistoryMissing(o.record) || !hasWriter && !statuses.CanDenyEntry(o.record.Log)
}
