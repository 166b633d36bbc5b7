package diskleader

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
	"evac/internal/network/linksched"
)

// Replicas are placed at the notice, before anybody knows which links will be busy or which hosts will join. The ranks of their
// fills follow the order of the record, so this file moves a fill by changing that order. See journal/disks/last-copy-scheduling.md.
const (
	// relocationDelay is how long a fill waits behind others before it may move. Small disks are done by then.
	relocationDelay = 3 * time.Second
	// maxWaitDivisor limits the wait of a first copy to an eighth of the time to its deadline.
	maxWaitDivisor = 8
	// urgentRelocationInterval is the time between two searches for a disk without a lasting copy.
	urgentRelocationInterval = 250 * time.Millisecond
	// relocationSampleSize bounds the hosts that one search asks.
	relocationSampleSize = 8
	// minSpeedup is the least gain for which a first copy starts over. The estimates of equal links differ by up to a quarter.
	minSpeedup = 1.5
	// maxRelocatingReplicaCount is the length of the list from which no host is added for speed, so that others can be for safety.
	maxRelocatingReplicaCount = diskrecord.MaxReplicaCount - diskrecord.TargetReplicaCount
)

type backlogs = map[ids.HostID]diskprotocol.Backlog

// relocator is one search for a better receiver.
type relocator struct {
	Config
	disk   ids.VMID
	o      observation
	voters []ids.HostID
}

// mustLeaveQueue reports whether fill, whose replica has copiedBytes, should move to a free link. A first copy moves as soon as its
// wait is foreseeable, and tolerates only a part of the time to its deadline.
func mustLeaveQueue(fill diskprotocol.QueuedFill, copiedBytes int64) bool {
	waitTime, maxWaitTime := fill.Age, relocationDelay
	if fill.Rank == copyrank.First {
		waitTime, maxWaitTime = waitTime+fill.PrecedingTime, min(maxWaitTime, cmp.Or(fill.TimeToDeadline, hoststate.UnlimitedLifetime)/maxWaitDivisor)
	}
	return fill.PrecedingCount > 0 && waitTime > maxWaitTime && hasBarelyBegun(copiedBytes, copiedBytes+fill.RemainingBytes)
}

func hasBarelyBegun(copiedBytes, totalBytes int64) bool { return copiedBytes < totalBytes/4 }

// estimateCopyTime takes rates in wire bytes per second, of which zero is unlimited.
func estimateCopyTime(byteCount, ingressRate, sourceRate int64) time.Duration {
	rate := min(ingressRate, sourceRate)
	if rate == 0 {
		return 0
	}
	return time.Duration(float64(linksched.EstimateWireBytes(int(max(byteCount, 0)))) / float64(rate) * float64(time.Second))
}

// selectFasterHosts returns those of candidates that would finish the first copy on receiver clearly sooner, earliest first. It
// returns none if receiver is expected to meet the deadline.
func selectFasterHosts(receiver diskprotocol.Backlog, sourceRate int64, candidates backlogs) (hosts []ids.HostID) {
	currentTime := estimateCopyTime(receiver.Fill.RemainingBytes, receiver.IngressRate, sourceRate)
	times := map[ids.HostID]time.Duration{}
	for host, candidate := range candidates {
		times[host] = estimateCopyTime(receiver.Fill.RemainingBytes+receiver.CopyBytes-candidate.CopyBytes, candidate.IngressRate, sourceRate)
		isFaster := candidate.IngressRate > 0 && time.Duration(minSpeedup*float64(times[host]))+linksched.LeaseLifetime < currentTime
		if isFaster && copyrank.AddSafetyMargin(currentTime) >= receiver.Fill.TimeToDeadline {
			hosts = append(hosts, host)
		}
	}
	slices.SortFunc(hosts, func(a, b ids.HostID) int { return cmp.Or(cmp.Compare(times[a], times[b]), cmp.Compare(a, b)) })
	return hosts
}

// swapHosts returns order with the positions of host and successor exchanged. An unlisted successor has the last position before.
func swapHosts(order []ids.HostID, host, successor ids.HostID) []ids.HostID {
	if order = slices.Clone(order); !slices.Contains(order, successor) {
		order = append(order, successor)
	}
	from, to := slices.Index(order, host), slices.Index(order, successor)
	order[from], order[to] = successor, host
	return order
}

// insertHost returns order with inserted just before host, or last if order lacks host.
func insertHost(order []ids.HostID, host, inserted ids.HostID) []ids.HostID {
	order = slices.DeleteFunc(slices.Clone(order), func(other ids.HostID) bool { return other == inserted })
	if index := slices.Index(order, host); index >= 0 {
		return slices.Insert(order, index, inserted)
	}
	return append(order, inserted)
}

func fetchBacklogs(ctx context.Context, node diskpeers.Node, hosts []ids.HostID, request diskprotocol.BacklogRequest) backlogs {
	ctx, cancel := context.WithTimeout(ctx, prepareTimeout/2)
	defer cancel()
	results, _ := diskpeers.CollectResults(ctx, hosts, func(ctx context.Context, host ids.HostID) (diskprotocol.Backlog, error) {
		return diskpeers.CallHost(ctx, node, diskprotocol.BacklogMethod, host, request)
	}, func(backlogs) bool { return false })
	return results
}

// relocateFill proposes at most one move.
func (r relocator) relocateFill(ctx context.Context) {
	listed := fetchBacklogs(ctx, r.Node, r.o.getStatuses().ListHosts(), diskprotocol.BacklogRequest{Disk: r.disk})
	for _, receiver := range r.o.listReceivers() {
		backlog := listed[receiver.Host]
		if backlog.Fill == nil || backlog.Fill.Rank > copyrank.Third {
			continue
		}
		if mustLeaveQueue(*backlog.Fill, receiver.status.StoredBytes) && r.moveToFreeLink(ctx, receiver.Host, *backlog.Fill) {
			return
		}
		if backlog.Fill.Rank == copyrank.First && backlog.Fill.TimeToDeadline < hoststate.DrainLifetime && r.moveToFasterLink(ctx, receiver.Host, listed) {
			return
		}
	}
}

// listSpareHosts returns the hosts that could get one more replica, in a random order.
func (r relocator) listSpareHosts() (spares []replicaObservation) {
	if len(r.o.replicas) >= maxRelocatingReplicaCount {
		return nil
	}
	for _, member := range r.Node.Hosts.ListMembers(func(state hoststate.State) bool { return state.CanHoldReplica() && !state.IsSuspect() }) {
		if !r.o.record.HasReplica(member.ID) {
			spares = append(spares, replicaObservation{Replica: diskrecord.Replica{Host: member.ID}, hostObservation: observeHost(r.Node, member.ID)})
		}
	}
	rand.Shuffle(len(spares), func(i, j int) { spares[i], spares[j] = spares[j], spares[i] })
	return spares
}

// listLaterReceivers returns the other hosts whose fills follow that on host.
func (r relocator) listLaterReceivers(host ids.HostID) []ids.HostID {
	receivers := listHosts(r.o.listReceivers())
	return receivers[slices.Index(receivers, host)+1:]
}

// sampleReplacements returns hosts that could replace host, best placement first. An urgent copy accepts a worse spread over
// zones, which is corrected later. A first copy may also change its turn with a later one.
func (r relocator) sampleReplacements(host ids.HostID, rank copyrank.Rank) []ids.HostID {
	kept := slices.Clip(r.o.selectReplicas(func(other replicaObservation) bool { return other.isUsable() && !other.IsLeaving && other.Host != host }))
	scoreWith := func(spare replicaObservation) int { return scoreSpread(append(kept, spare)) }
	currentScore := scoreWith(replicaObservation{hostObservation: observeHost(r.Node, host)})
	var equal, worse []replicaObservation
	for _, spare := range r.listSpareHosts() {
		switch isWorse := scoreWith(spare) < currentScore; {
		case spare.state.IsAvoided() && rank != copyrank.First:
		case !isWorse && len(equal) < relocationSampleSize:
			equal = append(equal, spare)
		case isWorse && rank.IsUrgent() && len(worse) < relocationSampleSize:
			worse = append(worse, spare)
		}
	}
	hosts := listHosts(slices.SortedStableFunc(slices.Values(append(equal, worse...)), func(a, b replicaObservation) int { return scoreWith(b) - scoreWith(a) }))
	if rank == copyrank.First {
		hosts = append(hosts, r.listLaterReceivers(host)...)
	}
	return hosts
}

// moveToFreeLink reports whether it has proposed a move. An urgent copy does not wait for a free link if a shorter queue exists.
func (r relocator) moveToFreeLink(ctx context.Context, host ids.HostID, fill diskprotocol.QueuedFill) bool {
	sample, maxQueueLimit := r.sampleReplacements(host, fill.Rank), 0
	if fill.Rank.IsUrgent() && fill.PrecedingCount > 1 {
		maxQueueLimit = 1
	}
	for queueLimit := range maxQueueLimit + 1 {
		request := diskprotocol.BacklogRequest{Disk: r.disk, Rank: fill.Rank, QueueLimit: queueLimit}
		answers := fetchBacklogs(ctx, r.Node, sample, request)
		for _, candidate := range sample {
			if answers[candidate].IsIdle && r.tryHost(ctx, candidate, request, swapHosts(r.o.record.ListHosts(), host, candidate)) {
				return true
			}
		}
	}
	return false
}

// moveToFasterLink reports whether it has proposed a move. The first receiver keeps its blocks, and becomes the second copy.
func (r relocator) moveToFasterLink(ctx context.Context, host ids.HostID, listed backlogs) bool {
	var sourceRate int64
	for _, source := range r.o.selectReplicas(func(source replicaObservation) bool { return source.state.IsLeaving() }) {
		sourceRate += listed[source.Host].EgressRate
	}
	receiver := listed[host]
	if copyrank.AddSafetyMargin(estimateCopyTime(receiver.Fill.RemainingBytes, receiver.IngressRate, sourceRate)) < receiver.Fill.TimeToDeadline {
		return false
	}
	spares := r.listSpareHosts()
	slices.SortStableFunc(spares, func(a, b replicaObservation) int { return cmp.Compare(b.linkRate, a.linkRate) })
	request := diskprotocol.BacklogRequest{Disk: r.disk}
	sample := append(listHosts(spares[:min(len(spares), relocationSampleSize)]), r.listLaterReceivers(host)...)
	return slices.ContainsFunc(selectFasterHosts(receiver, sourceRate, fetchBacklogs(ctx, r.Node, sample, request)), func(candidate ids.HostID) bool {
		return r.tryHost(ctx, candidate, request, insertHost(r.o.record.ListHosts(), host, candidate))
	})
}

// tryHost proposes order if host grants its link and has a replica. A replica that only speeds a copy up displaces nothing.
func (r relocator) tryHost(ctx context.Context, host ids.HostID, request diskprotocol.BacklogRequest, order []ids.HostID) bool {
	record := r.o.record
	if isGranted, _ := diskpeers.CallHost(ctx, r.Node, diskprotocol.ClaimMethod, host, request); !isGranted {
		return false
	}
	// The link stays claimed for a while, so the move outlasts the changes of members that follow an addition.
	for slices.Equal(record.ListHosts(), r.o.record.ListHosts()) {
		if !record.HasReplica(host) && prepareHost(ctx, r.Node, host, record, r.voters, placement.DiskRequest{Disk: r.disk, IsOptional: true}) != nil {
			return false
		}
		var err error
		if record, err = r.Node.ProposeCommand(ctx, r.disk, diskrecord.OrderReplicas(record.GetVersion(), order)); err == nil {
			r.Node.Logger.Info("moved the fill of a disk replica", "disk", r.disk, "rank", request.Rank, "to", host)
		}
		if !errors.Is(err, diskrecord.ErrVersionMismatch) {
			break
		}
	}
	return true
}
