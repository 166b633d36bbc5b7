package poolclaim

import (
	"slices"
	"testing"
	"time"

	"evac/internal/network/transport/simnet"
)

// fleetRoutes has a gateway for each pool.
var fleetRoutes = []string{"a1", "a2", "a3", "a4", "b1", "b2", "b3", "b4"}

func (r *testRouter) requireNoMoveWithin(duration time.Duration) {
	r.t.Helper()
	time.Sleep(duration)
	if hookCount, moveCount := r.takeCounts(); moveCount != 0 {
		r.t.Errorf("%d of %d hooks have changed a route, expected none", moveCount, hookCount)
	}
}

func TestOverloadedGatewaysKeepTheirPools(t *testing.T) {
	for name, test := range map[string]struct {
		lossyGateways []string
		maxLatency    time.Duration
	}{
		"one is lossy":           {fleetRoutes[:1], time.Millisecond},
		"all are lossy":          {fleetRoutes, time.Millisecond},
		"all are late":           {nil, 600 * time.Millisecond},
		"all are lossy and late": {fleetRoutes, 400 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRoutes(t, 1, fleetRoutes, func(r *testRouter) {
				r.network.SetLatency(test.maxLatency/4, test.maxLatency)
				for _, name := range test.lossyGateways {
					r.network.SetSlowdown(r.gateways[name].id, simnet.Slowdown{LossFraction: 0.3})
				}
				r.requireNoMoveWithin(time.Minute)
				r.isolateGateway("a1")
				r.requireRoutesAfter(15*time.Second, slices.Concat([]string{"a2"}, fleetRoutes[1:])...)
			})
		})
	}
}

func TestGatewaysThatLoseOnlyEachOtherKeepTheirPools(t *testing.T) {
	runWithGateways(t, func(r *testRouter) {
		r.network.SetBlocked(r.gateways["a1"].id, r.gateways["a2"].id, true)
		r.requireNoMoveWithin(time.Minute)
		// Only b1 can read that a1 is not ready.
		r.gateways["a1"].isolationTime.Store(new(time.Now()))
		r.requireRoutesAfter(maxContactAge+3*roundInterval, "a2", "a2", "a2", "a2", "b1", "b1", "b1", "b1")
	})
}

func TestGatewayThatMissesMostPeersClaimsLater(t *testing.T) {
	runWithGateways(t, func(r *testRouter) {
		r.isolateGateway("a1")
		r.isolateGateway("a2")
		r.requireNoMoveWithin(4 * time.Second)
		r.requireRoutesAfter(1100*time.Millisecond, slices.Repeat([]string{"b1"}, 8)...)
	})
}

func TestLateGatewayStaysReadyWithoutTheAgents(t *testing.T) {
	runWithGateways(t, func(r *testRouter) {
		r.network.SetLatency(600*time.Millisecond, 600*time.Millisecond)
		time.Sleep(3 * time.Second)
		r.gateways["a1"].isolationTime.Store(new(time.Now()))
		r.requireNoMoveWithin(maxContactAge + 2*time.Second)
		r.requireRoutesAfter(10*time.Second, "a2", "a2", "a2", "a2", "b1", "b1", "b1", "b1")
	})
}

func TestFlappingGatewayLosesItsPoolsOnce(t *testing.T) {
	runWithGateways(t, func(r *testRouter) {
		for range 5 {
			r.isolateGateway("a1")
			time.Sleep(2700 * time.Millisecond)
			r.healNetwork()
			time.Sleep(15 * time.Second)
		}
		if _, moveCount := r.takeCounts(); moveCount != 4 {
			t.Errorf("%d hooks have changed a route, expected 4: two pools leave and return", moveCount)
		}
		time.Sleep(lateRetention)
		r.isolateGateway("a1")
		r.requireRoutesAfter(2100*time.Millisecond, "a2", "a2", "a2", "a2", "b1", "b1", "b1", "b1")
	})
}

func TestHooksAreRepeatedGraduallyAfterAChange(t *testing.T) {
	runWithGateways(t, func(r *testRouter) {
		r.isolateGateway("a1")
		time.Sleep(2100 * time.Millisecond)
		if hookCount, moveCount := r.takeCounts(); hookCount-moveCount > 1 {
			t.Errorf("%d hooks were repeated at once, expected at most 1", hookCount-moveCount)
		}
		r.mu.Lock()
		r.routes[r.pools[7].Prefix] = "a1"
		r.mu.Unlock()
		r.requireRoutesAfter(rebalanceDelay, "a2", "a2", "a2", "a2", "b1", "b1", "b1", "b1")
	})
}

func TestFormerGatewayOfAPoolReclaimsItWithoutDelay(t *testing.T) {
	runWithGateways(t, func(r *testRouter) {
		r.gateways["a2"].isolationTime.Store(new(time.Now()))
		r.requireRoutesAfter(maxContactAge+time.Second, "a1", "a1", "a1", "a1", "b1", "b1", "b1", "b1")
		r.healNetwork()
		r.requireRoutesAfter(2*rebalanceDelay, initialRoutes...)
		r.isolateGateway("a2")
		r.requireRoutesAfter(2100*time.Millisecond, "a1", "a1", "a1", "a1", "b1", "b1", "b1", "b1")
	})
}
