// Package poolclaim decides which gateway serves each address pool, and makes the network route the pool there.
//
// Gateways have no leader and store nothing. Twice a second each asks the others when they last ran their hooks, and
// applies the same rules (decide.go):
//
//   - A pool is served by the gateway whose hook has succeeded for it last, while that one is ready.
//   - Its preferred gateway follows from the ready ones: each has a contiguous range of its zone's pools. Gateways of
//     other zones come next, and those whose hook has just failed for the pool come last.
//   - The preferred gateway claims a pool without a gateway at once, and any other after rebalanceDelay.
//   - The serving gateway repeats its hook whenever another may have changed the route, and every refreshInterval.
//   - A gateway that is partitioned from most of the cluster runs no hook, although all others seem silent to it.
//
// An overloaded gateway must keep its pools, because their traffic would overload the next one. A peer is therefore
// silent only if no gateway that answers has contact with it, and the timeout grows with the delay of its recent
// answers, and while most peers miss rounds (peers.go).
//
// Two gateways may claim one pool. That affects only the route, because every gateway fences every packet.
// A gateway without a hook lists the pools of its zone, which its operator routes to it.
//
// A gateway that gets SIGTERM keeps forwarding until the others have claimed its pools, for at most 30 s. One whose hook
// has failed tries again after 2 s, but for 30 s only if no other gateway is ready for that pool.
package poolclaim

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/cluster/membership"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	// roundInterval is the period of the polls.
	roundInterval = 500 * time.Millisecond
	// maxContactAgeForHook is less than the silence of a peer, so a partitioned gateway stops before it would claim.
	maxContactAgeForHook = 1200 * time.Millisecond
	// maxContactAge is the age at which the gateway's route leases have expired.
	maxContactAge       = 3 * time.Second
	maxRunningHookCount = 8
)

var reportMethod = transport.Method[struct{}, report]{Name: "poolclaim.report", Class: linksched.ClassControl}

// Config holds the dependencies of a Claimer. Its functions must not block, except for RunHook.
type Config struct {
	Transport *transport.Transport
	Members   membership.Directory
	// RunHook routes pool to this gateway. It is nil without a hook.
	RunHook func(ctx context.Context, pool addresspool.Pool) error
	// IsForwarding reports whether the kernel passes packets.
	IsForwarding func() bool
	// HasReachedMajority reports whether most of the cluster has answered the gateway within maxAge.
	HasReachedMajority func(maxAge time.Duration) bool
	// OnPoolChange receives each new revision, before any hook runs for it.
	OnPoolChange func(catalog.PoolCopy)
	// OnRound receives the pools that the gateway serves.
	OnRound func(served addresspool.Ranges)
	Logger  *slog.Logger
}

// Status is a gateway's state after its latest round.
type Status struct {
	Served addresspool.Ranges `cbor:"1,keyasint,omitempty"`
	// HookFailure describes one recent failure, if any.
	HookFailure string `cbor:"2,keyasint,omitempty"`
}

// Claimer is safe for concurrent use.
type Claimer struct {
	config      Config
	incarnation uint64
	roundEnded  workqueue.Signal
	// tasks holds the hooks and the polls.
	tasks sync.WaitGroup

	// Only Run uses these fields.
	pools         catalog.PoolCopy
	peers         map[ids.HostID]*peer
	readyGateways []string
	changeTime    time.Time
	peerHookTimes map[netip.Prefix]time.Time

	// mu guards the fields below.
	mu               sync.Mutex
	latestClaimTimes map[netip.Prefix]time.Time
	// claimedPools holds what each of claims has routed, which a change of the pool outdates.
	claimedPools map[netip.Prefix]addresspool.Pool
	claims       map[netip.Prefix]claim
	isRunning    map[netip.Prefix]bool
	// queue holds the due pools of the latest round whose hooks have not started.
	queue      addresspool.Set
	isStopping bool
	// isNeeded is set while a pool is routed to this gateway, and another is ready to take it.
	isNeeded   bool
	status     Status
	readyPeers []ids.HostID
	// extraContactAge is added to maxContactAge.
	extraContactAge time.Duration
}

// New returns a claimer that answers its peers.
func New(config Config) *Claimer {
	c := &Claimer{
		config: config, incarnation: rand.Uint64(), roundEnded: workqueue.NewSignal(),
		peers: map[ids.HostID]*peer{}, claimedPools: map[netip.Prefix]addresspool.Pool{},
		claims: map[netip.Prefix]claim{}, isRunning: map[netip.Prefix]bool{}, peerHookTimes: map[netip.Prefix]time.Time{},
		latestClaimTimes: map[netip.Prefix]time.Time{},
	}
	reportMethod.Handle(config.Transport, func(context.Context, ids.HostID, struct{}) (report, error) {
		c.mu.Lock()
		defer c.mu.Unlock()
		return *c.buildReportLocked(), nil
	})
	return c
}

// GetStatus does not block.
func (c *Claimer) GetStatus() Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.status
}

// HandOver makes the other gateways claim the pools of this one. It returns when they have, if any is ready, or after hookTimeout.
func (c *Claimer) HandOver(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, hookTimeout)
	defer cancel()
	for {
		c.mu.Lock()
		c.isStopping = true
		isNeeded := c.isNeeded
		c.mu.Unlock()
		if !isNeeded || !c.roundEnded.Wait(ctx, 0) {
			return
		}
	}
}

// Run returns when ctx and all hooks have ended.
func (c *Claimer) Run(ctx context.Context) {
	defer c.tasks.Wait()
	for ctx.Err() == nil {
		roundCtx, cancel := context.WithTimeout(ctx, roundInterval)
		var fetch sync.WaitGroup
		fetched := c.pools
		if agents := membership.ListAgents(c.config.Members); len(agents) > 0 {
			fetch.Go(func() {
				fetched = catalog.FetchAddressPools(roundCtx, c.config.Transport, agents[rand.N(len(agents))], fetched)
			})
		}
		if c.config.RunHook != nil && len(c.pools.Pools) > 0 {
			c.pollPeers(ctx, roundCtx)
		}
		c.finishRound(ctx)
		if fetch.Wait(); fetched.Revision != c.pools.Revision {
			c.pools = fetched
			c.config.OnPoolChange(fetched)
		}
		<-roundCtx.Done()
		cancel()
	}
}

func (c *Claimer) buildReportLocked() *report {
	local, _ := c.config.Members.GetMember(c.config.Transport.GetHost())
	canClaim := c.config.RunHook != nil && !c.isStopping
	return &report{
		Name: local.Name, Zone: local.Zone, Claims: maps.Clone(c.claims), ReadyPeers: c.readyPeers, Incarnation: c.incarnation,
		IsReady: canClaim && c.config.IsForwarding() && c.config.HasReachedMajority(maxContactAge+c.extraContactAge),
	}
}

// takeSnapshotLocked also reports whether each peer has answered or is silent.
func (c *Claimer) takeSnapshotLocked() (s *snapshot, isComplete bool) {
	s, isComplete = &snapshot{now: time.Now(), pools: c.pools.Pools, local: c.buildReportLocked(), peerHookTimes: c.peerHookTimes, latestClaimTimes: c.latestClaimTimes}, true
	s.gateways = []*report{s.local}
	for _, listed := range c.peers {
		switch {
		case listed.isSilent:
		case listed.latest == nil:
			isComplete = false
		default:
			s.gateways = append(s.gateways, listed.latest)
		}
	}
	sortByName(s.gateways)
	var readyGateways []string
	for _, gateway := range s.gateways {
		if gateway.IsReady {
			readyGateways = append(readyGateways, gateway.Name)
		}
	}
	if !slices.Equal(readyGateways, c.readyGateways) {
		c.config.Logger.Info("the ready gateways have changed", "ready", readyGateways, "answering_count", len(s.gateways))
		c.readyGateways, c.changeTime = readyGateways, s.now
	}
	s.changeTime = c.changeTime
	return s, isComplete
}

func (c *Claimer) finishRound(ctx context.Context) {
	defer c.roundEnded.Notify()
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.claims, func(prefix netip.Prefix, _ claim) bool {
		pool, _ := c.pools.Pools.FindPool(prefix.Addr())
		return pool != c.claimedPools[prefix]
	})
	s, isComplete := c.takeSnapshotLocked()
	served := s.selectServedPools(s.local)
	if c.config.RunHook == nil && c.config.IsForwarding() {
		served = s.pools.SelectZone(s.local.Zone)
	}
	c.isNeeded, c.status = s.awaitsHandover(), Status{Served: served.MergeRanges(), HookFailure: s.describeLocalFailure()}
	c.config.OnRound(c.status.Served)
	if c.queue = nil; !isComplete || !c.config.HasReachedMajority(maxContactAgeForHook) {
		return
	}
	for _, pool := range s.listDuePools() {
		if !c.isRunning[pool.Prefix] {
			c.queue = append(c.queue, pool)
		}
	}
	c.startHooksLocked(ctx)
}

func (c *Claimer) startHooksLocked(ctx context.Context) {
	for len(c.queue) > 0 && len(c.isRunning) < maxRunningHookCount && ctx.Err() == nil {
		pool := c.queue[0]
		c.queue, c.isRunning[pool.Prefix] = c.queue[1:], true
		supersededTime := c.latestClaimTimes[pool.Prefix]
		c.tasks.Go(func() { c.claimPool(ctx, pool, supersededTime) })
	}
}

func (c *Claimer) claimPool(ctx context.Context, pool addresspool.Pool, supersededTime time.Time) {
	hookCtx, cancel := context.WithTimeoutCause(ctx, hookTimeout, fmt.Errorf("it has not ended within %v", hookTimeout))
	defer cancel()
	startTime := time.Now()
	err := c.config.RunHook(hookCtx, pool)
	c.mu.Lock()
	defer c.mu.Unlock()
	previous := c.claims[pool.Prefix]
	result := claim{SuccessTime: startTime, EndTime: time.Now()}
	if !startTime.After(supersededTime) {
		result.SuccessTime = supersededTime.Add(time.Millisecond)
	}
	if err != nil {
		if result.SuccessTime, result.Failure = previous.SuccessTime, err.Error(); previous.Failure == "" && ctx.Err() == nil {
			c.config.Logger.Error("the pool hook has failed", "pool", pool.Prefix, "error", err)
		}
	} else if !c.status.Served.Contains(pool.Prefix.Addr()) {
		c.config.Logger.Info("pool claimed", "pool", pool.Prefix, "zone", pool.Zone, "duration", time.Since(startTime))
	}
	c.claims[pool.Prefix], c.claimedPools[pool.Prefix] = result, pool
	delete(c.isRunning, pool.Prefix)
	c.startHooksLocked(ctx)
}
