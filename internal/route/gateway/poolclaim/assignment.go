package poolclaim

import (
	"cmp"
	"slices"
	"time"

	"evac/internal/cluster/catalog/addresspool"
)

const (
	// rebalanceDelay is how long the gateways' states must be unchanged before a pool leaves a good one.
	rebalanceDelay = 10 * time.Second
	// A zone is uneven if two gateways' counts differ by more than one plus the mean divided by imbalanceDivisor.
	imbalanceDivisor = 4
)

// zonePool is a pool with its position among the count pools of its zone.
type zonePool struct {
	addresspool.Pool
	index, count int
}

func (s *snapshot) listZonePools() (pools []zonePool) {
	counts := map[string]int{}
	for _, pool := range s.pools {
		pools = append(pools, zonePool{Pool: pool, index: counts[pool.Zone]})
		counts[pool.Zone]++
	}
	for index := range pools {
		pools[index].count = counts[pools[index].Zone]
	}
	return pools
}

// selectByRange divides the zone into one contiguous range for each of candidates, which keeps the heartbeats small.
func (p zonePool) selectByRange(candidates []*report) *report {
	if len(candidates) == 0 {
		return nil
	}
	return candidates[p.index*len(candidates)/p.count]
}

// selectByStride gives adjacent pools to different candidates, so that it spreads any range evenly.
func (p zonePool) selectByStride(candidates []*report) *report {
	if len(candidates) == 0 {
		return nil
	}
	return candidates[p.index%len(candidates)]
}

// getRank is lower for a gateway that pool prefers: by a working hook, then by its grade, then by its zone.
func (s *snapshot) getRank(gateway *report, pool addresspool.Pool) int {
	rank := 2 * int(gateway.Service.Grade)
	// When all gateways start together, the first to finish its measurement must not take all pools.
	if gateway.Service.IsNew && s.getLatestClaimTime(pool).IsZero() && !slices.ContainsFunc(s.gateways, func(other *report) bool { return !other.Service.IsNew }) {
		rank = 0
	}
	if gateway.Claims[pool.Prefix].hasFailedSince(s.now.Add(-failureRetention)) {
		rank += 2 * int(gradeFailed+1)
	}
	if gateway.Zone != pool.Zone {
		rank++
	}
	return rank
}

// listCandidates returns those of the ready and eligible gateways that have the best rank for pool, in order of name.
func (s *snapshot) listCandidates(pool addresspool.Pool, isEligible func(*report) bool) []*report {
	candidates := slices.DeleteFunc(slices.Clone(s.gateways), func(gateway *report) bool { return !gateway.IsReady || !isEligible(gateway) })
	if len(candidates) == 0 {
		return nil
	}
	bestRank := s.getRank(slices.MinFunc(candidates, func(a, b *report) int { return cmp.Compare(s.getRank(a, pool), s.getRank(b, pool)) }), pool)
	return slices.DeleteFunc(candidates, func(gateway *report) bool { return s.getRank(gateway, pool) != bestRank })
}

// isStable reports whether the gateway takes part in rebalancing.
func (r *report) isStable() bool { return r.Service.Grade < gradeSlow && !r.Service.IsBackingOff }

// selectGateway returns the gateway that should serve pool, or nil if none is ready. serving is the result of findServingGateway.
func (s *snapshot) selectGateway(pool zonePool, serving *report) *report {
	switch {
	case serving == nil:
		// Under a common overload, each gateway loses its contact with the agents now and then, and none serves better.
		claimant := s.findLastClaimant(pool.Pool)
		lacksOnlyContact := claimant != nil && claimant.CanClaim && claimant.IsForwarding
		candidates := s.listCandidates(pool.Pool, func(gateway *report) bool {
			return !lacksOnlyContact || gateway.Service.Grade < gradeSlow || gateway.Service.Grade < claimant.Service.Grade
		})
		if s.getLatestClaimTime(pool.Pool).IsZero() {
			return pool.selectByRange(candidates)
		}
		return pool.selectByStride(candidates)
	case serving.Released.Contains(pool.Prefix.Addr()):
		// The candidates depend only on the grades, which change more slowly than the rest of a service.
		successor := pool.selectByStride(s.listCandidates(pool.Pool, func(gateway *report) bool { return gateway.Service.Grade < serving.Service.Grade }))
		if successor != nil && successor.Service.canRelieve(serving.Service) {
			return successor
		}
	case s.isSettled() && serving.Service.Grade < gradeSlow:
		home := pool.selectByRange(s.listCandidates(pool.Pool, (*report).isStable))
		if home == nil {
			break
		}
		order := cmp.Compare(s.getRank(home, pool.Pool), s.getRank(serving, pool.Pool))
		if order < 0 || order == 0 && serving.isStable() && s.isRebalancing[pool.Zone] {
			return home
		}
	}
	return serving
}

func (s *snapshot) isSettled() bool { return s.now.Sub(s.stateChangeTime) >= rebalanceDelay }

// isUneven reports whether the best stable gateways for zone serve clearly different numbers of its pools.
func (s *snapshot) isUneven(zone string) bool {
	candidates := s.listCandidates(addresspool.Pool{Zone: zone}, (*report).isStable)
	if len(candidates) == 0 {
		return false
	}
	counts, totalCount := make([]int, len(candidates)), 0
	for _, pool := range s.pools.SelectZone(zone) {
		serving := s.findServingGateway(pool)
		if serving == nil {
			return false // The counts are about to change.
		}
		if index := slices.Index(candidates, serving); index >= 0 {
			counts[index]++
			totalCount++
		}
	}
	return slices.Max(counts)-slices.Min(counts) > 1+totalCount/len(counts)/imbalanceDivisor
}
