package poolclaim

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog/addresspool"
)

const (
	// rebalanceDelay is how long the set of ready gateways must be unchanged before a pool leaves a ready one.
	rebalanceDelay = 10 * time.Second
	// refreshInterval bounds the life of a wrong route that no gateway can see, as after a router's restart.
	refreshInterval = time.Minute
	// retryDelay follows a failed hook, and failureRetention is how long the pool then prefers other gateways.
	retryDelay       = 2 * time.Second
	failureRetention = 30 * time.Second
)

// claim is the history of one gateway's hook for one pool. Its times are on that gateway's wall clock.
type claim struct {
	// SuccessTime is the start of the latest run that succeeded, or zero. It is after every claim known at that start, whatever the clocks.
	SuccessTime time.Time `cbor:"1,keyasint,omitzero"`
	// EndTime is the end of the latest run, which may have changed the route even if it failed.
	EndTime time.Time `cbor:"2,keyasint,omitzero"`
	// Failure is empty if that run succeeded.
	Failure string `cbor:"3,keyasint,omitempty"`
}

func (c claim) hasFailedSince(start time.Time) bool { return c.Failure != "" && c.EndTime.After(start) }

// report is a gateway's description of itself.
type report struct {
	Name string `cbor:"1,keyasint"`
	Zone string `cbor:"2,keyasint,omitempty"`
	// IsReady is set if the gateway has a hook, forwards packets and is not stopping.
	IsReady bool                   `cbor:"3,keyasint,omitempty"`
	Claims  map[netip.Prefix]claim `cbor:"4,keyasint,omitempty"`
	// ReadyPeers holds the peers that have answered with IsReady in the gateway's latest round.
	ReadyPeers []ids.HostID `cbor:"5,keyasint,omitempty"`
	// Incarnation is a random number that changes when the gateway restarts.
	Incarnation uint64 `cbor:"6,keyasint,omitempty"`
}

func sortByName(gateways []*report) {
	slices.SortFunc(gateways, func(a, b *report) int { return cmp.Compare(a.Name, b.Name) })
}

// snapshot is one gateway's view of all gateways.
type snapshot struct {
	now   time.Time
	pools addresspool.Set
	local *report
	// gateways holds local and the peers that answer, in order of name.
	gateways []*report
	// changeTime is when a gateway last became ready or ceased to be.
	changeTime time.Time
	// peerHookTimes holds the latest EndTime that any peer has reported, even one that is silent or has restarted since.
	peerHookTimes map[netip.Prefix]time.Time
	// latestClaimTimes holds the latest SuccessTime of any peer in the same way.
	latestClaimTimes map[netip.Prefix]time.Time
}

// findServingGateway returns the gateway that has routed pool last, or nil unless that one is ready.
func (s *snapshot) findServingGateway(pool addresspool.Pool) (serving *report) {
	latestTime := s.latestClaimTimes[pool.Prefix]
	for _, gateway := range s.gateways {
		successTime := gateway.Claims[pool.Prefix].SuccessTime
		if successTime.After(latestTime) || serving == nil && !successTime.IsZero() && successTime.Equal(latestTime) {
			serving, latestTime = gateway, successTime
		}
	}
	if serving == nil || !serving.IsReady {
		return nil
	}
	return serving
}

// selectPreferredGateway divides the zonePoolCount pools of a zone into contiguous ranges, one for each of the best
// ready gateways, and returns the gateway of the range with zoneIndex. It returns nil if no gateway is ready.
func (s *snapshot) selectPreferredGateway(pool addresspool.Pool, zoneIndex, zonePoolCount int) *report {
	getRank := func(gateway *report) (rank int) {
		if gateway.Claims[pool.Prefix].hasFailedSince(s.now.Add(-failureRetention)) {
			rank += 2
		}
		if gateway.Zone != pool.Zone {
			rank++
		}
		return rank
	}
	candidates := slices.DeleteFunc(slices.Clone(s.gateways), func(gateway *report) bool { return !gateway.IsReady })
	if len(candidates) == 0 {
		return nil
	}
	bestRank := getRank(slices.MinFunc(candidates, func(a, b *report) int { return cmp.Compare(getRank(a), getRank(b)) }))
	candidates = slices.DeleteFunc(candidates, func(gateway *report) bool { return getRank(gateway) != bestRank })
	return candidates[zoneIndex*len(candidates)/zonePoolCount]
}

// mayBeMisrouted reports whether the route of pool may have changed since the local gateway set it. A gateway that
// has come or gone may have run its hook unseen. That is unlikely, so it counts only repeatDelay after the change.
func (s *snapshot) mayBeMisrouted(pool addresspool.Pool, repeatDelay time.Duration) bool {
	successTime := s.local.Claims[pool.Prefix].SuccessTime
	if s.peerHookTimes[pool.Prefix].After(successTime) {
		repeatDelay = 0
	}
	return s.now.Sub(successTime) >= refreshInterval || s.changeTime.After(successTime) && s.now.Sub(s.changeTime) >= repeatDelay ||
		slices.ContainsFunc(s.gateways, func(gateway *report) bool {
			return gateway != s.local && gateway.Claims[pool.Prefix].EndTime.After(successTime)
		})
}

// listDuePools returns the pools for which the local gateway should run its hook, those without a gateway first. The others
// follow by the age of their local claims, so that slow hooks reach every pool.
func (s *snapshot) listDuePools() addresspool.Set {
	zonePoolCounts, zoneIndexes := map[string]int{}, map[string]int{}
	for _, pool := range s.pools {
		zonePoolCounts[pool.Zone]++
	}
	var unserved, others addresspool.Set
	for _, pool := range s.pools {
		serving, target := s.findServingGateway(pool), s.selectPreferredGateway(pool, zoneIndexes[pool.Zone], zonePoolCounts[pool.Zone])
		repeatDelay := rebalanceDelay * time.Duration(zoneIndexes[pool.Zone]) / time.Duration(zonePoolCounts[pool.Zone])
		zoneIndexes[pool.Zone]++
		if serving != nil && s.now.Sub(s.changeTime) < rebalanceDelay {
			target = serving
		}
		switch {
		case target != s.local, s.local.Claims[pool.Prefix].hasFailedSince(s.now.Add(-retryDelay)):
		case serving == nil:
			unserved = append(unserved, pool)
		case serving != s.local || s.mayBeMisrouted(pool, repeatDelay):
			others = append(others, pool)
		}
	}
	slices.SortStableFunc(others, func(a, b addresspool.Pool) int {
		return s.local.Claims[a.Prefix].SuccessTime.Compare(s.local.Claims[b.Prefix].SuccessTime)
	})
	return append(unserved, others...)
}

// selectServedPools returns the pools whose serving gateway is gateway.
func (s *snapshot) selectServedPools(gateway *report) addresspool.Set {
	return slices.DeleteFunc(slices.Clone(s.pools), func(pool addresspool.Pool) bool { return s.findServingGateway(pool) != gateway })
}

// awaitsHandover reports whether a pool is still routed to the local gateway although another is ready to take it.
func (s *snapshot) awaitsHandover() bool {
	hasSuccessor := slices.ContainsFunc(s.gateways, func(gateway *report) bool { return gateway != s.local && gateway.IsReady })
	return hasSuccessor && slices.ContainsFunc(s.pools, func(pool addresspool.Pool) bool {
		serving := s.findServingGateway(pool)
		return serving == s.local || serving == nil && !s.local.Claims[pool.Prefix].SuccessTime.IsZero()
	})
}

// describeLocalFailure returns a recent failure of the local hook, or "". It lasts until the next attempt is overdue.
func (s *snapshot) describeLocalFailure() string {
	for _, pool := range s.pools {
		if latest := s.local.Claims[pool.Prefix]; latest.hasFailedSince(s.now.Add(-failureRetention - 2*hookTimeout)) {
			return fmt.Sprintf("the hook for pool %s has failed: %s", pool.Prefix, latest.Failure)
		}
	}
	return ""
}
