package blockstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// A rebuild that waits behind others on its host is moved to a host whose link is free. Replicas
// are placed at the notice, before anybody knows which links will be busy or which hosts will join.
const (
	// relocationDelay is how long a rebuild waits before it may move. Small disks are done by then.
	relocationDelay = 3 * time.Second
	// claimTime keeps a host that has accepted a moved rebuild busy until the record names it.
	claimTime = time.Second
	// relocationSampleSize bounds the hosts that one search asks.
	relocationSampleSize = 8
)

var errHostBusy = errors.New("host has a rebuild of the same or a lower rank")

type backlogRequest struct {
	Disk ids.VMID
	Rank int
	// QueueLimit is the number of rebuilds that may precede a new one.
	QueueLimit int
}

type backlogResponse struct {
	// IsIdle is true if at most QueueLimit rebuilds would precede a new one of the rank.
	IsIdle bool
	// IsWaiting is true if the rebuild of the disk is behind another and has copied little.
	IsWaiting bool
	// QueueIndex is the number of rebuilds that precede that of the disk.
	QueueIndex int
}

var backlogMethod = transport.Method[backlogRequest, backlogResponse]{Name: "disk.v1.backlog", Class: linksched.ClassControl}

// pendingRebuild is the state of a local rebuilding replica.
type pendingRebuild struct {
	disk        ids.VMID
	rank        int
	since       time.Time
	copiedBytes int64
	sizeBytes   int64
}

// listPendingRebuilds returns the local rebuilds in the order in which they get the link.
func (s *Store) listPendingRebuilds() []pendingRebuild {
	s.mu.Lock()
	workers := slices.Collect(maps.Values(s.workers))
	s.mu.Unlock()
	var rebuilds []pendingRebuild
	for _, worker := range workers {
		record := worker.getRecord()
		if plan := s.planRebuild(record); plan.joinVersion != 0 {
			rebuilds = append(rebuilds, pendingRebuild{
				disk: worker.disk, rank: plan.rank, since: worker.getPreparationTime(),
				copiedBytes: worker.copiedBytes.Load(), sizeBytes: record.SizeBytes,
			})
		}
	}
	slices.SortFunc(rebuilds, func(a, b pendingRebuild) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), a.since.Compare(b.since), cmp.Compare(a.disk, b.disk))
	})
	return rebuilds
}

func (s *Store) handleBacklog(_ context.Context, _ ids.HostID, request backlogRequest) (backlogResponse, error) {
	if request.QueueLimit < 0 {
		return backlogResponse{}, fmt.Errorf("queue limit %d is negative: %w", request.QueueLimit, ErrInvalidArgument)
	}
	rebuilds := s.listPendingRebuilds()
	s.mu.Lock()
	isClaimed := time.Now().Before(s.claimExpiry)
	s.mu.Unlock()
	response := backlogResponse{IsIdle: !isClaimed && (len(rebuilds) <= request.QueueLimit || rebuilds[request.QueueLimit].rank > request.Rank)}
	if index := slices.IndexFunc(rebuilds, func(rebuild pendingRebuild) bool { return rebuild.disk == request.Disk }); index > 0 {
		rebuild := rebuilds[index]
		response.QueueIndex = index
		response.IsWaiting = time.Since(rebuild.since) > relocationDelay && rebuild.copiedBytes < rebuild.sizeBytes/4
	}
	return response, nil
}

// claimIdleLink succeeds for only one of several controllers that saw the host idle.
func (s *Store) claimIdleLink(ctx context.Context, request backlogRequest) error {
	backlog, _ := s.handleBacklog(ctx, s.host, request)
	s.mu.Lock()
	defer s.mu.Unlock()
	if !backlog.IsIdle || time.Now().Before(s.claimExpiry) {
		return errHostBusy
	}
	s.claimExpiry = time.Now().Add(claimTime)
	return nil
}

// startRelocation looks for a move in the background, so that the controller stays responsive.
func (c *controller) startRelocation(record diskrecord.Record, groupHosts []ids.HostID) {
	s := c.store
	if time.Since(c.relocationTime) < relocationDelay/2 {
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
	request := backlogRequest{Disk: disk, Rank: s.planRebuildOn(record, host).rank}
	if request.Rank >= diskrecord.TargetReplicaCount {
		return false
	}
	backlog, err := callHost(ctx, s, backlogMethod, host, request)
	if err != nil || !backlog.IsWaiting {
		return false
	}
	sample := s.sampleRelocationHosts(record, host, request.Rank)
	candidates := s.listIdleHosts(ctx, sample, request)
	// An endangered disk does not wait for a free link if a shorter queue exists.
	if len(candidates) == 0 && request.Rank < minStableReplicaCount && backlog.QueueIndex > 1 {
		request.QueueLimit = 1
		candidates = s.listIdleHosts(ctx, sample, request)
	}
	for _, candidate := range candidates {
		prepare := prepareRequest{
			Disk: disk, SizeBytes: record.SizeBytes, Version: record.GetVersion(), GroupHosts: groupHosts,
			IdleRank: &request.Rank, QueueLimit: request.QueueLimit,
		}
		if _, err := callHost(ctx, s, prepareMethod, candidate, prepare); err != nil {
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
func (s *Store) sampleRelocationHosts(record diskrecord.Record, host ids.HostID, rank int) []ids.HostID {
	kept := slices.Clip(subtractHosts(filterHosts(record.ListHosts(), s.isStable), host))
	scores := map[ids.HostID]int{}
	currentScore := s.scorePlacement(append(kept, host))
	var equal, worse []ids.HostID
	members := s.listUsableMembers(record)
	rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	for _, member := range members {
		switch score := s.scorePlacement(append(kept, member.ID)); {
		case record.HasReplica(member.ID):
		case score >= currentScore && len(equal) < relocationSampleSize:
			equal, scores[member.ID] = append(equal, member.ID), score
		case score < currentScore && rank < minStableReplicaCount && len(worse) < relocationSampleSize:
			worse, scores[member.ID] = append(worse, member.ID), score
		}
	}
	return slices.SortedStableFunc(slices.Values(append(equal, worse...)), func(a, b ids.HostID) int { return cmp.Compare(scores[b], scores[a]) })
}

func (s *Store) listIdleHosts(ctx context.Context, hosts []ids.HostID, request backlogRequest) []ids.HostID {
	ctx, cancel := context.WithTimeout(ctx, prepareTimeout/2)
	defer cancel()
	idle := make([]ids.HostID, len(hosts))
	var calls sync.WaitGroup
	for index, host := range hosts {
		calls.Go(func() {
			if backlog, err := callHost(ctx, s, backlogMethod, host, request); err == nil && backlog.IsIdle {
				idle[index] = host
			}
		})
	}
	calls.Wait()
	return subtractHosts(idle, 0)
}
