package blockstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// A rebuild that waits behind others on its host is moved to a host whose link is free. Replicas
// are placed at the notice, before anybody knows which links will be busy or which hosts will join.
const (
	// relocationDelay is how long a rebuild waits before it may move. Small disks are done by then.
	relocationDelay = 3 * time.Second
	// maxWaitDivisor limits the wait of a first copy to an eighth of the time to its deadline.
	maxWaitDivisor = 8
	// urgentRelocationInterval is the time between two searches for a disk without a lasting copy.
	urgentRelocationInterval = 250 * time.Millisecond
	// relocationSampleSize bounds the hosts that one search asks.
	relocationSampleSize = 8
	// These limit the searches of one host for all disks that have a lasting copy.
	relocationSearchesPerSecond, relocationSearchBurstCount = 10, 40
)

// optionalDemand is that of a replica which only speeds a copy up. It displaces nothing.
var optionalDemand = copyrank.Demand{Rank: copyrank.Surplus}

var errHostBusy = errors.New("host has a rebuild of the same or a lower rank")

type backlogRequest struct {
	Disk ids.VMID      `cbor:"1,keyasint,omitempty"`
	Rank copyrank.Rank `cbor:"2,keyasint,omitempty"`
	// QueueLimit is the number of rebuilds that may precede a new one.
	QueueLimit int `cbor:"3,keyasint,omitempty"`
}

type backlogResponse struct {
	// IsIdle is true if at most QueueLimit rebuilds would precede a new one of the rank.
	IsIdle bool `cbor:"1,keyasint,omitempty"`
	// IsWaiting is true if the rebuild of the disk is behind another and has copied little.
	IsWaiting bool `cbor:"2,keyasint,omitempty"`
	// QueueIndex is the number of rebuilds that precede that of the disk.
	QueueIndex int `cbor:"3,keyasint,omitempty"`
}

var (
	backlogMethod = transport.Method[backlogRequest, backlogResponse]{Name: "disk.v2.backlog", Class: linksched.ClassControl, IsSerial: true}
	claimMethod   = transport.Method[backlogRequest, struct{}]{Name: "disk.v2.claim", Class: linksched.ClassControl}
)

// pendingRebuild is the state of a local rebuilding replica.
type pendingRebuild struct {
	disk           ids.VMID
	rank           copyrank.Rank
	since          time.Time
	copiedBytes    int64
	sizeBytes      int64
	remainingBytes int64
	// timeToDeadline is the longest remaining lifetime of the complete replicas, or zero if all have failed.
	timeToDeadline time.Duration
}

// listPendingRebuilds returns the local rebuilds in the order in which they get the link.
func (s *Store) listPendingRebuilds() []pendingRebuild {
	var rebuilds []pendingRebuild
	for _, worker := range s.listWorkers() {
		record := worker.getRecord()
		if plan := worker.planRebuild(record); plan.joinVersion != 0 {
			rebuilds = append(rebuilds, pendingRebuild{
				disk: worker.disk, rank: plan.rank, since: worker.getPreparationTime(), timeToDeadline: s.getLongestLifetime(record.ListCompleteHosts()),
				copiedBytes: worker.copiedBytes.Load(), sizeBytes: record.SizeBytes, remainingBytes: worker.remainingBytes.Load(),
			})
		}
	}
	slices.SortFunc(rebuilds, func(a, b pendingRebuild) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), a.since.Compare(b.since), cmp.Compare(a.disk, b.disk))
	})
	return rebuilds
}

func (r backlogRequest) validateRequest() error {
	if r.QueueLimit < 0 || r.Rank < 0 || r.Rank >= diskrecord.TargetReplicaCount {
		return fmt.Errorf("queue limit %d is negative, or rank %d is not from 0 to %d: %w", r.QueueLimit, r.Rank, diskrecord.TargetReplicaCount-1, ErrInvalidArgument)
	}
	return nil
}

// buildLease stands for the rebuild until the record names it, and listLeases has its size.
func (r backlogRequest) buildLease() linksched.Lease {
	return linksched.Lease{VM: r.Disk, Class: linksched.ClassRepair, Rank: int(r.Rank), Bytes: extentBytes}
}

func (r backlogRequest) isAcceptable(offer linksched.Offer) bool {
	return offer.PrecedingRepairCount <= r.QueueLimit
}

func (s *Store) handleBacklog(_ context.Context, _ ids.HostID, request backlogRequest) (backlogResponse, error) {
	if err := request.validateRequest(); err != nil {
		return backlogResponse{}, err
	}
	rebuilds := s.listPendingRebuilds()
	response := backlogResponse{IsIdle: request.isAcceptable(s.config.Transport.GetScheduler().GetOffer(request.buildLease()))}
	if index := slices.IndexFunc(rebuilds, func(rebuild pendingRebuild) bool { return rebuild.disk == request.Disk }); index > 0 {
		response.QueueIndex, response.IsWaiting = index, isWaiting(rebuilds[:index+1], s.estimateLinkTime)
	}
	return response, nil
}

// isWaiting reports whether the last rebuild of queue should move to a free link. A first copy moves as soon as its wait is
// foreseeable, and tolerates only a part of the time to its deadline.
func isWaiting(queue []pendingRebuild, estimateLinkTime func(int64) time.Duration) bool {
	rebuild, maxWaitTime := queue[len(queue)-1], relocationDelay
	waitTime := time.Since(rebuild.since)
	if rebuild.rank == copyrank.First {
		maxWaitTime = min(maxWaitTime, cmp.Or(rebuild.timeToDeadline, hoststate.UnlimitedLifetime)/maxWaitDivisor)
		for _, preceding := range queue[:len(queue)-1] {
			waitTime += estimateLinkTime(max(preceding.remainingBytes, 0))
		}
	}
	return waitTime > maxWaitTime && rebuild.copiedBytes < rebuild.sizeBytes/4
}

// handleClaim succeeds for only one of several controllers that saw the host idle.
func (s *Store) handleClaim(_ context.Context, _ ids.HostID, request backlogRequest) (struct{}, error) {
	if err := request.validateRequest(); err != nil {
		return struct{}{}, err
	}
	if _, isGranted := s.config.Transport.GetScheduler().RequestLease(request.buildLease(), request.isAcceptable); !isGranted {
		return struct{}{}, errHostBusy
	}
	return struct{}{}, nil
}

// startRelocation looks for a move in the background, so that the controller stays responsive.
func (c *controller) startRelocation(record diskrecord.Record, groupHosts []ids.HostID) {
	s := c.store
	completeHosts, interval := record.ListCompleteHosts(), relocationDelay/2
	if !slices.ContainsFunc(completeHosts, s.isStable) {
		interval = urgentRelocationInterval
	}
	// Without a trusted source, a rebuilding replica may hold the only copy of a batch, or confirm a restarted one.
	hasSource := !record.Lost && c.untrustedTime.IsZero() && len(filterHosts(completeHosts, s.isSuspect)) < len(completeHosts)
	if time.Since(c.relocationTime) < interval || !hasSource {
		return
	}
	if interval != urgentRelocationInterval && len(listRebuildingHosts(record)) > 0 && !s.relocationSearches.TrySpend() {
		return
	}
	c.relocationTime = time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.startGoroutineLocked(func() {
		ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
		defer cancel()
		for _, replica := range record.Replicas {
			if !replica.Complete && s.isStable(replica.Host) && s.relocateRebuild(ctx, c.disk, record, replica.Host, groupHosts) {
				return
			}
		}
	})
}

// relocateRebuild reports whether it proposed to move the rebuild on host.
func (s *Store) relocateRebuild(ctx context.Context, disk ids.VMID, record diskrecord.Record, host ids.HostID, groupHosts []ids.HostID) bool {
	request := backlogRequest{Disk: disk, Rank: s.planRebuildOn(record, host, false).rank}
	if request.Rank >= diskrecord.TargetReplicaCount {
		return false
	}
	backlog, err := callHost(ctx, s, backlogMethod, host, request)
	if err != nil {
		return false
	}
	if !backlog.IsWaiting {
		return request.Rank == 0 && s.accelerateLastCopy(ctx, disk, record, host, groupHosts)
	}
	sample := s.sampleRelocationHosts(record, host, request.Rank, s.holdsLastTail(ctx, disk, record, host))
	candidates := s.listIdleHosts(ctx, sample, request)
	// An endangered disk does not wait for a free link if a shorter queue exists.
	if len(candidates) == 0 && request.Rank < minStableReplicaCount && backlog.QueueIndex > 1 {
		request.QueueLimit = 1
		candidates = s.listIdleHosts(ctx, sample, request)
	}
	for _, candidate := range candidates {
		if _, err := callHost(ctx, s, claimMethod, candidate, request); err != nil {
			continue
		}
		prepare := prepareRequest{Disk: disk, SizeBytes: record.SizeBytes, Version: record.GetVersion(), GroupHosts: groupHosts, Demand: optionalDemand}
		if !record.HasReplica(candidate) && s.prepareHost(ctx, record, candidate, prepare) != nil {
			continue
		}
		if _, err := s.proposeCommand(ctx, disk, diskrecord.MoveRebuild(record.GetVersion(), host, candidate)); err == nil {
			s.config.Logger.Info("moved disk rebuild", "disk", disk, "rank", request.Rank, "from", host, "to", candidate)
		}
		return true
	}
	return false
}

// sampleRelocationHosts returns hosts that could replace host, best placement first. A disk with
// fewer than two lasting copies accepts a worse spread over zones, which is corrected later.
// The hosts of later rebuilds come last. They only take their turn before host.
func (s *Store) sampleRelocationHosts(record diskrecord.Record, host ids.HostID, rank copyrank.Rank, holdsLastTail bool) []ids.HostID {
	kept := slices.Clip(subtractHosts(filterHosts(record.ListHosts(), s.isStable), host))
	scores := map[ids.HostID]int{}
	currentScore := s.scoreSpread(append(kept, host))
	var equal, worse []ids.HostID
	isRemovable := !holdsLastTail && len(record.SelectRemovableHosts([]ids.HostID{host})) > 0
	members := s.listUsableMembers(record)
	rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	for _, member := range members {
		switch score := s.scoreSpread(append(kept, member.ID)); {
		case record.HasReplica(member.ID), !isRemovable, hoststate.FromGossip(member).IsAvoided() && rank > 0:
		case score >= currentScore && len(equal) < relocationSampleSize:
			equal, scores[member.ID] = append(equal, member.ID), score
		case score < currentScore && rank < minStableReplicaCount && len(worse) < relocationSampleSize:
			worse, scores[member.ID] = append(worse, member.ID), score
		}
	}
	hosts := slices.SortedStableFunc(slices.Values(append(equal, worse...)), func(a, b ids.HostID) int { return cmp.Compare(scores[b], scores[a]) })
	return append(hosts, filterHosts(kept, func(other ids.HostID) bool { return rank == 0 && s.planRebuildOn(record, other, false).rank > 0 })...)
}

func (s *Store) listIdleHosts(ctx context.Context, hosts []ids.HostID, request backlogRequest) []ids.HostID {
	ctx, cancel := context.WithTimeout(ctx, prepareTimeout/2)
	defer cancel()
	backlogs := fetchResponses(ctx, s, backlogMethod, hosts, request)
	return filterHosts(hosts, func(host ids.HostID) bool { return backlogs[host].IsIdle })
}
