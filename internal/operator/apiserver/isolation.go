package apiserver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/cluster/catalog"
)

const (
	// isolationProbeTimeout can be short, because a wrong result only sends a client to another agent.
	isolationProbeTimeout = 400 * time.Millisecond
	isolationCacheTime    = time.Second
	// minPeerCount is the smallest number of responsive peers that stands for the fleet.
	minPeerCount = 20
)

type isolationCache struct {
	// turn is held while the other fields are used. It is a channel, because a probe holds it too.
	turn       chan struct{}
	isIsolated bool
	expiry     time.Time
}

// isIsolated reports whether half or more of the catalog shards do not answer this agent. Its view of
// the hosts is then as doubtful as its ability to serve VM calls.
func (s *Server) isIsolated(ctx context.Context) bool {
	if responsive, suspects := s.Cluster.Liveness.ListWatchedHosts(); isWellConnected(len(responsive), len(suspects)) && !s.IsSlow() {
		return false
	}
	cache := &s.isolation
	cache.turn <- struct{}{}
	defer func() { <-cache.turn }()
	if time.Now().After(cache.expiry) {
		cache.isIsolated = !s.canReachMostShards(context.WithoutCancel(ctx))
		cache.expiry = time.Now().Add(isolationCacheTime)
	}
	return cache.isIsolated
}

// isWellConnected reports whether the heartbeats put the agent on the larger side of any partition, also after the loss of one
// of three zones. It then needs no probe. The probes of all agents that a monitor polls would be most of the catalog's work.
func isWellConnected(responsiveCount, suspectCount int) bool {
	return responsiveCount >= minPeerCount && 2*responsiveCount > 3*suspectCount
}

func (s *Server) canReachMostShards(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, isolationProbeTimeout)
	defer cancel()
	var answerCount atomic.Int32
	var probes sync.WaitGroup
	for _, group := range catalog.ListGroups() {
		probes.Go(func() {
			if _, err := s.Groups.GetGroupInfo(ctx, group); err == nil && answerCount.Add(1) > catalog.ShardCount/2 {
				cancel()
			}
		})
	}
	probes.Wait()
	return answerCount.Load() > catalog.ShardCount/2
}
