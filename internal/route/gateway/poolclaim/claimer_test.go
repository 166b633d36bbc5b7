package poolclaim

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/cluster/membership"
	"evac/internal/network/transport/simnet"
)

type testGateway struct {
	*Claimer
	id   ids.HostID
	name string
	stop func()
	// isolationTime is nil while the gateway reaches the cluster.
	isolationTime atomic.Pointer[time.Time]
	isHookBroken  atomic.Bool
	hookDuration  atomic.Int64
	// getMeasurement is nil for a healthy gateway.
	getMeasurement atomic.Pointer[func() Measurement]
}

var healthyMeasurement = Measurement{MinDelay: 200 * time.Microsecond, MedianDelay: 300 * time.Microsecond}

func (g *testGateway) measureService(Reference) Measurement {
	if getMeasurement := g.getMeasurement.Load(); getMeasurement != nil {
		return (*getMeasurement)()
	}
	return healthyMeasurement
}

// testRouter is the network of gateways a1, a2 and b1, with four pools in zone a and four in zone b.
type testRouter struct {
	t        *testing.T
	network  *simnet.Network
	members  *membership.Static
	pools    addresspool.Set
	gateways map[string]*testGateway

	mu     sync.Mutex
	routes map[netip.Prefix]string
	// hookCount counts the successful hooks, and moveCount those that changed a route.
	hookCount, moveCount int
}

var initialRoutes = []string{"a1", "a1", "a2", "a2", "b1", "b1", "b1", "b1"}

func runWithGateways(t *testing.T, test func(r *testRouter)) {
	runWithRoutes(t, 1, initialRoutes, test)
}

// runWithRoutes starts the gateways that routes names, with a pool in the zone of each element, which must result in those routes.
func runWithRoutes(t *testing.T, seed uint64, routes []string, test func(r *testRouter)) {
	synctest.Test(t, func(t *testing.T) {
		r := &testRouter{t: t, network: simnet.New(seed), gateways: map[string]*testGateway{}, routes: map[netip.Prefix]string{}}
		defer r.network.Close()
		for index, name := range routes {
			added, _ := addresspool.SplitPrefix(netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 200, byte(index / 4), byte(index % 4 * 64)}), 26), name[:1])
			r.pools, _ = r.pools.AddPools(added)
		}
		r.members = membership.NewStatic()
		for index, name := range slices.Compact(slices.Clone(routes)) {
			r.gateways[name] = r.addGateway(ids.HostID(index+1), name)
		}
		defer func() {
			for _, g := range r.gateways {
				g.stop()
			}
		}()
		for _, g := range r.gateways {
			g.start(t.Context())
		}
		r.requireRoutesAfter(time.Second, routes...)
		r.takeCounts()
		test(r)
	})
}

func (g *testGateway) start(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	var run sync.WaitGroup
	run.Go(func() { g.Run(ctx) })
	g.stop = func() {
		cancel()
		run.Wait()
	}
}

func (r *testRouter) addGateway(id ids.HostID, name string) *testGateway {
	peers, err := r.network.NewTransport(id)
	if err != nil {
		r.t.Fatal(err)
	}
	g := &testGateway{id: id, name: name}
	g.Claimer = New(Config{
		Transport: peers, Members: r.members.Join(membership.Member{ID: id, Name: name, Zone: name[:1], Role: membership.RoleGateway}),
		RunHook: func(ctx context.Context, pool addresspool.Pool) error {
			if err := workqueue.Sleep(ctx, time.Duration(g.hookDuration.Load())); err != nil || g.isHookBroken.Load() {
				return errors.New("access denied")
			}
			r.mu.Lock()
			defer r.mu.Unlock()
			if r.hookCount++; r.routes[pool.Prefix] != name {
				r.moveCount++
			}
			r.routes[pool.Prefix] = name
			return nil
		},
		HasReachedMajority: func(maxAge time.Duration) bool {
			isolationTime := g.isolationTime.Load()
			return isolationTime == nil || time.Since(*isolationTime) < maxAge
		},
		IsForwarding: func() bool { return true }, Measure: g.measureService, OnRound: func(Status) {}, Logger: slog.New(slog.DiscardHandler),
	})
	g.pools.Pools, g.hasPools = r.pools, true
	return g
}

func (r *testRouter) isolateGateway(name string) {
	r.gateways[name].isolationTime.Store(new(time.Now()))
	r.network.Isolate(r.gateways[name].id)
}

func (r *testRouter) healNetwork() {
	r.network.Heal()
	for _, g := range r.gateways {
		g.isolationTime.Store(nil)
	}
}

// takeCounts returns hookCount and moveCount, and resets them.
func (r *testRouter) takeCounts() (hookCount, moveCount int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	hookCount, moveCount, r.hookCount, r.moveCount = r.hookCount, r.moveCount, 0, 0
	return hookCount, moveCount
}

func (r *testRouter) requireRoutesAfter(delay time.Duration, expected ...string) {
	r.t.Helper()
	time.Sleep(delay)
	r.mu.Lock()
	defer r.mu.Unlock()
	var routes []string
	for _, pool := range r.pools {
		routes = append(routes, r.routes[pool.Prefix])
	}
	if !slices.Equal(routes, expected) {
		r.t.Fatalf("the routes are %v, expected %v", routes, expected)
	}
}

func TestPoolsFailOverWithinTheirZoneFirstAndReturn(t *testing.T) {
	runWithGateways(t, func(r *testRouter) {
		// The isolated gateways can still run their hooks, and must not.
		r.isolateGateway("a1")
		r.requireRoutesAfter(2100*time.Millisecond, "a2", "a2", "a2", "a2", "b1", "b1", "b1", "b1")
		r.isolateGateway("a2")
		r.requireRoutesAfter(2100*time.Millisecond, slices.Repeat([]string{"b1"}, 8)...)
		r.requireRoutesAfter(2*refreshInterval, slices.Repeat([]string{"b1"}, 8)...)
		r.healNetwork()
		r.requireRoutesAfter(2*rebalanceDelay, initialRoutes...)
		for index, pool := range r.pools {
			for name, g := range r.gateways {
				if isListed := g.GetStatus().Served.Contains(pool.Prefix.Addr()); isListed != (name == initialRoutes[index]) {
					t.Errorf("gateway %s lists pool %s: %t, but its route is to %s", name, pool.Prefix, isListed, initialRoutes[index])
				}
			}
		}
	})
}

func TestPoolSkipsAGatewayWhoseHookFails(t *testing.T) {
	runWithGateways(t, func(r *testRouter) {
		r.gateways["a2"].isHookBroken.Store(true)
		r.isolateGateway("a1")
		r.requireRoutesAfter(3*time.Second, "b1", "b1", "a2", "a2", "b1", "b1", "b1", "b1")
		if failure := r.gateways["a2"].GetStatus().HookFailure; failure != "the hook for pool 10.200.0.0/26 has failed: access denied" {
			t.Errorf("the gateway reports the failure %q", failure)
		}
		r.gateways["a2"].isHookBroken.Store(false)
		r.requireRoutesAfter(failureRetention+rebalanceDelay, "a2", "a2", "a2", "a2", "b1", "b1", "b1", "b1")
	})
}

func TestLostRoutesAreRestored(t *testing.T) {
	runWithGateways(t, func(r *testRouter) {
		r.mu.Lock()
		clear(r.routes)
		r.mu.Unlock()
		r.requireRoutesAfter(refreshInterval+time.Second, initialRoutes...)
	})
}

func TestStoppingGatewayWaitsForItsSuccessorsHooks(t *testing.T) {
	runWithGateways(t, func(r *testRouter) {
		r.gateways["a2"].hookDuration.Store(int64(5 * time.Second))
		r.gateways["a1"].HandOver(r.t.Context())
		r.requireRoutesAfter(0, "a2", "a2", "a2", "a2", "b1", "b1", "b1", "b1")
		r.gateways["a2"].HandOver(r.t.Context())
		startTime := time.Now()
		if r.gateways["b1"].HandOver(r.t.Context()); time.Since(startTime) > 2*roundInterval {
			t.Errorf("the last gateway waited %v for a successor", time.Since(startTime))
		}
	})
}

func TestStoppingGatewayWaitsAlsoForASuccessorThatHasServedItsPoolsBefore(t *testing.T) {
	runWithGateways(t, func(r *testRouter) {
		r.isolateGateway("a1")
		r.requireRoutesAfter(maxContactAge+time.Second, "a2", "a2", "a2", "a2", "b1", "b1", "b1", "b1")
		r.healNetwork()
		r.requireRoutesAfter(2*rebalanceDelay, initialRoutes...)
		r.gateways["a2"].hookDuration.Store(int64(5 * time.Second))
		r.gateways["a1"].HandOver(r.t.Context())
		r.requireRoutesAfter(0, "a2", "a2", "a2", "a2", "b1", "b1", "b1", "b1")
	})
}

func TestClaimSupersedesOneOfAGatewayWhoseClockIsAhead(t *testing.T) {
	runWithGateways(t, func(r *testRouter) {
		ahead := r.gateways["a1"]
		ahead.mu.Lock()
		for prefix := range ahead.claims {
			ahead.claims[prefix] = claim{SuccessTime: time.Now().Add(time.Hour), EndTime: time.Now()}
		}
		ahead.mu.Unlock()
		time.Sleep(time.Second)
		r.isolateGateway("a1")
		r.requireRoutesAfter(maxContactAge+time.Second, "a2", "a2", "a2", "a2", "b1", "b1", "b1", "b1")
		if served := r.gateways["a2"].GetStatus().Served; !served.Contains(r.pools[0].Prefix.Addr()) {
			r.t.Errorf("the successor serves %v, expected also %v", served, r.pools[0].Prefix)
		}
	})
}
