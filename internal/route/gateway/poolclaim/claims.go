package poolclaim

import (
	"context"
	"fmt"
	"time"

	"evac/internal/cluster/catalog/addresspool"
)

// dueClaim is a pool whose hook should run. arrival has the ArrivalTime and the ReleaseCount of the resulting claim.
type dueClaim struct {
	pool    addresspool.Pool
	arrival claim
}

// describeArrival returns dueClaim.arrival.
func (s *snapshot) describeArrival(pool addresspool.Pool) claim {
	switch serving := s.findServingGateway(pool); {
	case serving == s.local:
		return s.local.Claims[pool.Prefix]
	case serving != nil && serving.Service.Grade == gradeSlow:
		return claim{ArrivalTime: s.now, ReleaseCount: serving.Claims[pool.Prefix].countReleases(s.now)}
	default:
		return claim{ArrivalTime: s.now}
	}
}

func (c *Claimer) startHooksLocked(ctx context.Context) {
	for len(c.queue) > 0 && len(c.isRunning) < maxRunningHookCount && ctx.Err() == nil {
		due := c.queue[0]
		c.queue, c.isRunning[due.pool.Prefix] = c.queue[1:], true
		supersededTime := c.latestClaimTimes[due.pool.Prefix]
		c.tasks.Go(func() { c.claimPool(ctx, due, supersededTime) })
	}
}

func (c *Claimer) claimPool(ctx context.Context, due dueClaim, supersededTime time.Time) {
	hookCtx, cancel := context.WithTimeoutCause(ctx, hookTimeout, fmt.Errorf("it has not ended within %v", hookTimeout))
	defer cancel()
	pool, startTime := due.pool, c.clock.readTime()
	err := c.config.RunHook(hookCtx, pool)
	c.mu.Lock()
	defer c.mu.Unlock()
	previous := c.claims[pool.Prefix]
	result := claim{SuccessTime: startTime, EndTime: c.clock.readTime(), ArrivalTime: due.arrival.ArrivalTime, ReleaseCount: due.arrival.ReleaseCount}
	if !startTime.After(supersededTime) {
		result.SuccessTime = supersededTime.Add(time.Millisecond)
	}
	if err != nil {
		if result.SuccessTime, result.Failure = previous.SuccessTime, err.Error(); previous.Failure == "" && ctx.Err() == nil {
			c.config.Logger.Error("the pool hook has failed", "pool", pool.Prefix, "error", err)
		}
	} else if !c.status.Served.Contains(pool.Prefix.Addr()) {
		c.config.Logger.Info("pool claimed", "pool", pool.Prefix, "zone", pool.Zone, "duration", result.EndTime.Sub(startTime))
	}
	c.claims[pool.Prefix], c.claimedPools[pool.Prefix] = result, pool
	delete(c.isRunning, pool.Prefix)
	c.startHooksLocked(ctx)
}
