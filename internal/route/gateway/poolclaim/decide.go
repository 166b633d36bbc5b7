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
	// refreshInterval bounds the life of a wrong route that no gateway can see, as after a router's restart.
	refreshInterval = time.Minute
	// retryDelay follows a failed hook, and failureRetention is how long the pool then prefers other gateways.
	retryDelay       = 2 * time.Second
	failureRetention = 30 * time.Second
)

// claim is the history of one gateway's hook for one pool. Its times are on the sharedClock.
type claim struct {
	// SuccessTime is the start of the latest run that succeeded, or zero. It is after every claim known at that start, whatever the clocks.
	SuccessTime time.Time `cbor:"1,keyasint,omitzero"`
	// EndTime is the end of the latest run, which may have changed the route even if it failed.
	EndTime time.Time `cbor:"2,keyasint,omitzero"`
	// Failure is empty if that run succeeded.
	Failure string `cbor:"3,keyasint,omitempty"`
	// ArrivalTime is when the gateway has taken the pool from another. ReleaseCount is the number of times in a row that
	// a degraded gateway had then released it.
	ArrivalTime  time.Time `cbor:"4,keyasint,omitzero"`
	ReleaseCount int       `cbor:"5,keyasint,omitempty"`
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
	Incarnation uint64  `cbor:"6,keyasint,omitempty"`
	Service     service `cbor:"7,keyasint,omitzero"`
	// Released holds the pools that the gateway still serves, and offers to better ones.
	Released     addresspool.Ranges `cbor:"8,keyasint,omitempty"`
	RunningHooks []netip.Prefix     `cbor:"9,keyasint,omitempty"`
	// LostClaimTimes holds the latest SuccessTime of each pool that has lost its gateway, for the peers that never knew that one.
	LostClaimTimes map[netip.Prefix]time.Time `cbor:"10,keyasint,omitempty"`
	// CanClaim is set if the gateway has a hook and is not stopping. IsForwarding is the result of Config.IsForwarding.
	CanClaim     bool `cbor:"11,keyasint,omitempty"`
	IsForwarding bool `cbor:"12,keyasint,omitempty"`
	// Time is the gateway's sharedClock.
	Time time.Time `cbor:"13,keyasint,omitzero"`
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
	// stateChangeTime is when that or a gateway's result of isStable last changed.
	stateChangeTime time.Time
	// isRebalancing holds the zones that have been uneven since then.
	isRebalancing map[string]bool
	// peerHookTimes holds the latest EndTime that any peer has reported, even one that is silent or has restarted since.
	peerHookTimes map[netip.Prefix]time.Time
	// latestClaimTimes holds the latest SuccessTime of any peer in the same way.
	latestClaimTimes map[netip.Prefix]time.Time
}

// getLatestClaimTime returns the latest SuccessTime of pool at any gateway, or zero.
func (s *snapshot) getLatestClaimTime(pool addresspool.Pool) time.Time {
	latestTime := s.latestClaimTimes[pool.Prefix]
	for _, gateway := range s.gateways {
		if successTime := gateway.Claims[pool.Prefix].SuccessTime; successTime.After(latestTime) {
			latestTime = successTime
		}
	}
	return latestTime
}

// findLastClaimant returns the gateway that has routed pool last, or nil if that one is silent or has restarted.
func (s *snapshot) findLastClaimant(pool addresspool.Pool) *report {
	latestTime := s.getLatestClaimTime(pool)
	index := slices.IndexFunc(s.gateways, func(gateway *report) bool { return gateway.Claims[pool.Prefix].SuccessTime.Equal(latestTime) })
	if latestTime.IsZero() || index < 0 {
		return nil
	}
	return s.gateways[index]
}

// findServingGateway returns the result of findLastClaimant if that gateway is ready, and otherwise nil.
func (s *snapshot) findServingGateway(pool addresspool.Pool) *report {
	if claimant := s.findLastClaimant(pool); claimant != nil && claimant.IsReady {
		return claimant
	}
	return nil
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
	var unserved, others addresspool.Set
	for _, pool := range s.listZonePools() {
		serving := s.findServingGateway(pool.Pool)
		repeatDelay := rebalanceDelay * time.Duration(pool.index) / time.Duration(pool.count)
		switch {
		case s.selectGateway(pool, serving) != s.local, s.local.Claims[pool.Prefix].hasFailedSince(s.now.Add(-retryDelay)), s.isPeerClaiming(pool.Pool):
		case serving == nil:
			unserved = append(unserved, pool.Pool)
		case serving != s.local || s.mayBeMisrouted(pool.Pool, repeatDelay):
			others = append(others, pool.Pool)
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

// isPeerClaiming reports whether a ready peer is running its hook for pool.
func (s *snapshot) isPeerClaiming(pool addresspool.Pool) bool {
	return s.hasPeer(func(peer *report) bool { return peer.IsReady && slices.Contains(peer.RunningHooks, pool.Prefix) })
}

func (s *snapshot) hasPeer(isMatch func(*report) bool) bool {
	return slices.ContainsFunc(s.gateways, func(gateway *report) bool { return gateway != s.local && isMatch(gateway) })
}

// mayHaveRoute reports whether the network may route a pool to the local gateway. A hook takes effect at an unknown time
// of its run, so only one that starts after the end of the local one is known to replace its route.
func (s *snapshot) mayHaveRoute() bool {
	return len(s.local.RunningHooks) > 0 || slices.ContainsFunc(s.pools, func(pool addresspool.Pool) bool {
		if serving := s.findServingGateway(pool); serving != nil {
			return serving == s.local || serving.Claims[pool.Prefix].SuccessTime.Before(s.local.Claims[pool.Prefix].EndTime)
		}
		// The latest claim may be that of this gateway's previous process.
		return !s.getLatestClaimTime(pool).IsZero()
	})
}

// listLostClaims returns the value of report.LostClaimTimes.
func (s *snapshot) listLostClaims() map[netip.Prefix]time.Time {
	times := map[netip.Prefix]time.Time{}
	for _, pool := range s.pools {
		if claimTime := s.getLatestClaimTime(pool); !claimTime.IsZero() && s.findServingGateway(pool) == nil {
			times[pool.Prefix] = claimTime
		}
	}
	return times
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
