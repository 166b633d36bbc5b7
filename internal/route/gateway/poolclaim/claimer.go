// Package poolclaim decides which gateway serves each address pool, and makes the network route the pool there.
//
// Gateways have no leader and store nothing. Twice a second each asks the others when they last ran their hooks, and
// applies the same rules (decide.go):
//
//   - A pool is served by the gateway whose hook has succeeded for it last, while that one is ready.
//   - A pool prefers a gateway whose hook works, then one with a better grade, then one of its zone (assignment.go).
//   - The pools of a lost gateway are spread evenly over the preferred ones at once, and all others stay where they are.
//   - Each gateway grades its own service by probes and local checks (service.go). While a peer is clearly better, it releases
//     more and more of its pools (release.go), which are spread in the same way. If no peer is better, nothing moves.
//   - After rebalanceDelay without a change, pools return to their zone, and an uneven zone is divided into contiguous ranges.
//     That involves only good gateways that have not been degraded of late.
//   - The serving gateway repeats its hook whenever another may have changed the route, and every refreshInterval.
//   - A gateway that is partitioned from most of the cluster runs no hook, although all others seem silent to it.
//
// An overloaded gateway must not lose all its pools at once, or take its peers for failed. A peer is therefore
// silent only if no agent can relay to it and no gateway that answers has contact with it,
// and the timeout grows with the delay of its recent answers, and while most peers miss rounds (peers.go).
//
// Two gateways may claim one pool. That affects only the route, because every gateway fences every packet.
// A gateway without a hook lists the pools of its zone, which its operator routes to it.
//
// A gateway that gets SIGTERM keeps forwarding until the others have claimed its pools, for at most 30 s. One whose hook
// has failed tries again after 2 s, but for 30 s only if no other gateway is ready for that pool.
package poolclaim

import (
	"context"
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
	// successorTimeout is how long a stopping gateway waits for a peer with a hook to become ready.
	successorTimeout = 5 * time.Second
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
	// Measure is called once per round.
	Measure func(Reference) Measurement
	OnRound func(Status)
	Logger  *slog.Logger
}

// Status is a gateway's state after its latest round.
type Status struct {
	Served addresspool.Ranges `cbor:"1,keyasint,omitempty"`
	// HookFailure describes one recent failure, if any.
	HookFailure string `cbor:"2,keyasint,omitempty"`
	// Degradation says why the gateway has a lasting defect or serves worse than another, or is empty.
	Degradation string `cbor:"3,keyasint,omitempty"`
	// IsStarting is set until the gateway has measured its service, and while one with a hook could not take pools.
	IsStarting bool `cbor:"4,keyasint,omitempty"`
}

// Claimer is safe for concurrent use.
type Claimer struct {
	config      Config
	incarnation uint64
	roundEnded  workqueue.Signal
	clock       *sharedClock
	// tasks holds the hooks and the polls.
	tasks sync.WaitGroup

	// Only Run uses these fields.
	pools catalog.PoolCopy
	// hasPools is set once an agent has answered a request for the pools.
	hasPools      bool
	peers         map[ids.HostID]*peer
	changes       changeTracker
	judge         serviceJudge
	peerHookTimes map[netip.Prefix]time.Time

	// mu guards the fields below.
	mu               sync.Mutex
	latestClaimTimes map[netip.Prefix]time.Time
	// claimedPools holds what each of claims has routed, which a change of the pool outdates.
	claimedPools map[netip.Prefix]addresspool.Pool
	claims       map[netip.Prefix]claim
	isRunning    map[netip.Prefix]bool
	// queue holds the due pools of the latest round whose hooks have not started.
	queue []dueClaim
	// stopTime is the start of HandOver, or zero. hasHandedOver is set while the gateway has no reason to wait for a successor.
	stopTime       time.Time
	hasHandedOver  bool
	service        service
	releaser       releaser
	lostClaimTimes map[netip.Prefix]time.Time
	status         Status
	readyPeers     []ids.HostID
	// extraContactAge is added to maxContactAge.
	extraContactAge time.Duration
}

// New returns a claimer that answers its peers.
func New(config Config) *Claimer {
	c := &Claimer{
		config: config, incarnation: rand.Uint64(), roundEnded: workqueue.NewSignal(),
		peers: map[ids.HostID]*peer{}, claimedPools: map[netip.Prefix]addresspool.Pool{},
		claims: map[netip.Prefix]claim{}, isRunning: map[netip.Prefix]bool{}, peerHookTimes: map[netip.Prefix]time.Time{},
		latestClaimTimes: map[netip.Prefix]time.Time{}, clock: newSharedClock(), status: Status{IsStarting: true},
	}
	c.service = c.judge.getService(time.Now())
	config.Transport.EnableRelays(c.listRelays)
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

// HandOver makes the other gateways claim the pools of this one. It returns when they have, if none is or becomes ready, or
// after hookTimeout plus successorTimeout.
func (c *Claimer) HandOver(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, hookTimeout+successorTimeout)
	defer cancel()
	c.mu.Lock()
	c.stopTime, c.queue = time.Now(), nil
	isDone := c.config.RunHook == nil
	c.mu.Unlock()
	for !isDone && c.roundEnded.Wait(ctx, 0) {
		c.mu.Lock()
		isDone = c.hasHandedOver
		c.mu.Unlock()
	}
}

// Run returns when ctx and all hooks have ended.
func (c *Claimer) Run(ctx context.Context) {
	defer c.tasks.Wait()
	for ctx.Err() == nil {
		roundCtx, cancel := context.WithTimeout(ctx, roundInterval)
		var fetch sync.WaitGroup
		fetched, hasAnswer := c.pools, false
		if agents := membership.ListAgents(c.config.Members); len(agents) > 0 {
			fetch.Go(func() {
				fetched, hasAnswer = catalog.FetchAddressPools(roundCtx, c.config.Transport, agents[rand.N(len(agents))], fetched)
			})
		}
		c.pollPeers(ctx, roundCtx)
		c.finishRound(ctx)
		if fetch.Wait(); fetched.Revision != c.pools.Revision {
			c.pools = fetched
			clear(c.changes.isRebalancing)
			c.config.OnPoolChange(fetched)
		}
		c.hasPools = c.hasPools || hasAnswer
		<-roundCtx.Done()
		cancel()
	}
}

func (c *Claimer) buildReportLocked() *report {
	member, _ := c.config.Members.GetMember(c.config.Transport.GetHost())
	local := &report{
		Name: member.Name, Zone: member.Zone, Claims: maps.Clone(c.claims), ReadyPeers: c.readyPeers, Incarnation: c.incarnation,
		Service: c.service, Released: c.releaser.released.MergeRanges(), RunningHooks: slices.Collect(maps.Keys(c.isRunning)),
		LostClaimTimes: c.lostClaimTimes, Time: c.clock.readTime(),
		CanClaim: c.config.RunHook != nil && c.stopTime.IsZero(), IsForwarding: c.config.IsForwarding(),
	}
	local.IsReady = local.CanClaim && local.IsForwarding && c.config.HasReachedMajority(maxContactAge+c.extraContactAge)
	return local
}

// judgeService measures the local gateway, and compares it with the peers that could do its work.
func (c *Claimer) judgeService() (needsRelief bool) {
	var peers []service
	for _, listed := range c.peers {
		if latest := listed.latest; latest != nil && !listed.isSilent && (latest.IsReady || c.config.RunHook == nil && latest.IsForwarding) {
			peers = append(peers, latest.Service)
		}
	}
	measurement := c.config.Measure(c.judge.buildReference(peers))
	measurement.isIsolated = c.config.RunHook != nil && !c.config.HasReachedMajority(maxContactAge+c.extraContactAge)
	return c.judge.recordRound(time.Now(), measurement, peers)
}

// takeSnapshotLocked also reports whether each peer has answered or is silent.
func (c *Claimer) takeSnapshotLocked() (s *snapshot, isComplete bool) {
	s, isComplete = &snapshot{pools: c.pools.Pools, local: c.buildReportLocked(), peerHookTimes: c.peerHookTimes, latestClaimTimes: c.latestClaimTimes}, true
	s.now, s.gateways = s.local.Time, []*report{s.local}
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
	c.changes.recordSnapshot(s, c.config.Logger)
	return s, isComplete
}

func (c *Claimer) finishRound(ctx context.Context) {
	defer c.roundEnded.Notify()
	needsRelief := c.judgeService()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.service = c.judge.getService(time.Now())
	maps.DeleteFunc(c.claims, func(prefix netip.Prefix, _ claim) bool {
		pool, _ := c.pools.Pools.FindPool(prefix.Addr())
		return pool != c.claimedPools[prefix]
	})
	s, isComplete := c.takeSnapshotLocked()
	served := s.selectServedPools(s.local)
	c.releaser.advanceRound(s, served, c.judge.isDegraded, needsRelief)
	c.lostClaimTimes = s.listLostClaims()
	if c.config.RunHook == nil && s.local.IsForwarding {
		served = s.pools.SelectZone(s.local.Zone)
	}
	c.publishStatusLocked(Status{
		Served: served.MergeRanges(), HookFailure: s.describeLocalFailure(), Degradation: c.judge.describeDegradation(),
		IsStarting: !c.judge.hasStarted || s.local.CanClaim && (!s.local.IsReady || !c.hasPools),
	})
	if !c.stopTime.IsZero() {
		mayGetSuccessor := time.Since(c.stopTime) < successorTimeout && (!isComplete || s.hasPeer(func(peer *report) bool { return peer.CanClaim }))
		c.hasHandedOver = !s.mayHaveRoute() || !mayGetSuccessor && !s.hasPeer(func(peer *report) bool { return peer.IsReady })
	}
	if c.queue = nil; !isComplete || !c.config.HasReachedMajority(maxContactAgeForHook) {
		return
	}
	for _, pool := range s.listDuePools() {
		if !c.isRunning[pool.Prefix] {
			c.queue = append(c.queue, dueClaim{pool, s.describeArrival(pool)})
		}
	}
	c.startHooksLocked(ctx)
}

func (c *Claimer) publishStatusLocked(status Status) {
	if status.Degradation != "" && c.status.Degradation == "" {
		c.config.Logger.Warn("the gateway is degraded, and leaves its pools to better ones", "reason", status.Degradation)
	} else if status.Degradation == "" && c.status.Degradation != "" {
		c.config.Logger.Info("the gateway is no longer degraded")
	}
	c.status = status
	c.config.OnRound(status)
}
