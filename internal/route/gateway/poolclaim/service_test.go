package poolclaim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/network/transport/simnet"
)

// zoneRoutes has six pools for each of four gateways.
var zoneRoutes = buildZoneRoutes(6)

func buildZoneRoutes(poolsPerGateway int) []string {
	return slices.Sorted(slices.Values(slices.Repeat([]string{"a1", "a2", "a3", "a4"}, poolsPerGateway)))
}

var (
	lossyMeasurement  = Measurement{FailurePercent: 36, MinDelay: healthyMeasurement.MinDelay, MedianDelay: healthyMeasurement.MedianDelay}
	lateMeasurement   = Measurement{MinDelay: 60 * time.Millisecond, MedianDelay: 70 * time.Millisecond}
	silentMeasurement = Measurement{FailurePercent: 100}
	faultMeasurements = map[string]Measurement{
		"lossy": lossyMeasurement, "late": lateMeasurement, "silent": silentMeasurement,
		"defective": {MinDelay: healthyMeasurement.MinDelay, MedianDelay: healthyMeasurement.MedianDelay, Defect: "its link is down"},
	}
)

func (g *testGateway) setMeasurement(measurement Measurement) {
	g.getMeasurement.Store(new(func() Measurement { return measurement }))
}

func (r *testRouter) countRoutes() map[string]int {
	r.mu.Lock()
	defer r.mu.Unlock()
	counts := map[string]int{}
	for _, name := range r.routes {
		counts[name]++
	}
	return counts
}

func (r *testRouter) requireCountsAfter(delay time.Duration, expected map[string]int, expectedMoveCount int) {
	r.t.Helper()
	time.Sleep(delay)
	if _, moveCount := r.takeCounts(); !maps.Equal(r.countRoutes(), expected) || moveCount != expectedMoveCount {
		r.t.Fatalf("the gateways have %v pools after %d moves, expected %v after %d", r.countRoutes(), moveCount, expected, expectedMoveCount)
	}
}

// limitCapacity makes the gateway lossy while it has more than maxPoolCount pools.
func (r *testRouter) limitCapacity(name string, maxPoolCount int) {
	r.gateways[name].getMeasurement.Store(new(func() Measurement {
		if r.countRoutes()[name] > maxPoolCount {
			return lossyMeasurement
		}
		return healthyMeasurement
	}))
}

// restartGateway replaces the process of a gateway after downtime. The new one has measurement.
func (r *testRouter) restartGateway(name string, downtime time.Duration, measurement Measurement) *testGateway {
	former := r.gateways[name]
	former.stop()
	r.network.Crash(former.id)
	time.Sleep(downtime)
	g := r.addGateway(former.id, name)
	g.setMeasurement(measurement)
	g.hookDuration.Store(former.hookDuration.Load())
	r.gateways[name] = g
	g.start(r.t.Context())
	return g
}

func TestPoolsLeaveADegradedGatewayEvenlyAndOnce(t *testing.T) {
	for fault, measurement := range faultMeasurements {
		for _, hookDuration := range []time.Duration{0, 3 * time.Second} {
			t.Run(fmt.Sprint(fault, " ", hookDuration), func(t *testing.T) {
				runWithRoutes(t, 1, zoneRoutes, func(r *testRouter) {
					for name, g := range r.gateways {
						g.hookDuration.Store(int64(hookDuration))
						r.limitCapacity(name, 10)
					}
					r.gateways["a1"].setMeasurement(measurement)
					spread := map[string]int{"a2": 8, "a3": 8, "a4": 8}
					r.requireCountsAfter(9*time.Second+hookDuration, spread, 6)
					r.requireCountsAfter(time.Minute, spread, 0)
					for name, g := range r.gateways {
						if reason := g.GetStatus().Degradation; (reason != "") != (name == "a1") {
							t.Errorf("gateway %s reports the degradation %q", name, reason)
						}
					}
					r.gateways["a1"].setMeasurement(healthyMeasurement)
					r.requireCountsAfter(minBackoff, spread, 0)
					r.requireRoutesAfter(4*rebalanceDelay, zoneRoutes...)
				})
			})
		}
	}
}

func TestLostGatewaysPoolsAreSpreadEvenlyAndOthersStay(t *testing.T) {
	runWithRoutes(t, 1, zoneRoutes, func(r *testRouter) {
		r.isolateGateway("a1")
		r.requireCountsAfter(time.Minute, map[string]int{"a2": 8, "a3": 8, "a4": 8}, 6)
		r.isolateGateway("a4")
		r.requireCountsAfter(time.Minute, map[string]int{"a2": 12, "a3": 12}, 8)
	})
}

func TestNothingMovesIfAllGatewaysAreEquallyBad(t *testing.T) {
	for fault, measurement := range faultMeasurements {
		t.Run(fault, func(t *testing.T) {
			runWithRoutes(t, 1, zoneRoutes, func(r *testRouter) {
				for _, measurement := range []Measurement{measurement, healthyMeasurement} {
					for _, g := range r.gateways {
						g.setMeasurement(measurement)
						time.Sleep(roundInterval / 2)
					}
					r.requireNoMoveWithin(30 * time.Second)
				}
			})
		})
	}
}

func TestNothingMovesUnderCommonLossOrSingleStalls(t *testing.T) {
	runWithRoutes(t, 1, zoneRoutes, func(r *testRouter) {
		for _, g := range r.gateways {
			random := rand.New(rand.NewPCG(uint64(g.id), 0))
			g.getMeasurement.Store(new(func() Measurement {
				measurement := healthyMeasurement
				for range 100 {
					if random.IntN(100) < slowFailurePercent {
						measurement.FailurePercent++
					}
				}
				return measurement
			}))
		}
		r.requireNoMoveWithin(5 * time.Minute)
		for _, g := range r.gateways {
			g.setMeasurement(healthyMeasurement)
		}
		for range 10 {
			time.Sleep(5 * time.Second)
			r.gateways["a1"].setMeasurement(silentMeasurement)
			r.requireNoMoveWithin(2 * time.Second)
			r.gateways["a1"].setMeasurement(healthyMeasurement)
		}
	})
}

func TestOverloadedGatewayReleasesOnlyAPartAndRetriesLessOften(t *testing.T) {
	runWithRoutes(t, 1, buildZoneRoutes(8)[:16], func(r *testRouter) {
		r.limitCapacity("a1", 6)
		r.requireCountsAfter(30*time.Second, map[string]int{"a1": 5, "a2": 11}, 3)
		time.Sleep(16 * time.Minute)
		r.takeCounts()
		r.requireNoMoveWithin(12 * time.Minute)
	})
}

func TestPoolThatOverloadsEveryGatewayMovesLessAndLessOften(t *testing.T) {
	runWithRoutes(t, 1, fleetRoutes[:4], func(r *testRouter) {
		for name, g := range r.gateways {
			g.getMeasurement.Store(new(func() Measurement {
				r.mu.Lock()
				defer r.mu.Unlock()
				if r.routes[r.pools[0].Prefix] == name {
					return lossyMeasurement
				}
				return healthyMeasurement
			}))
		}
		time.Sleep(20 * time.Minute)
		if _, moveCount := r.takeCounts(); moveCount > 24 {
			t.Errorf("pools have moved %d times, expected at most 24", moveCount)
		}
	})
}

func TestRestartedGatewayTakesNoPoolUnlessItForwards(t *testing.T) {
	for fault, measurement := range faultMeasurements {
		t.Run(fault, func(t *testing.T) {
			runWithRoutes(t, 1, zoneRoutes, func(r *testRouter) {
				time.Sleep(2 * rebalanceDelay)
				r.takeCounts()
				g := r.restartGateway("a1", 100*time.Millisecond, measurement)
				r.requireCountsAfter(3*time.Second, map[string]int{"a2": 8, "a3": 8, "a4": 8}, 6)
				r.requireNoMoveWithin(time.Minute)
				g.mu.Lock()
				defer g.mu.Unlock()
				if g.status.Degradation == "" || len(g.claims) > 0 {
					t.Errorf("the gateway reports the degradation %q and has claimed %d pools, expected a reason and none", g.status.Degradation, len(g.claims))
				}
			})
		})
	}
}

func TestSlowGatewaysTakeThePoolsOfAPeerOnlyIfItsLossOfContactLasts(t *testing.T) {
	runWithRoutes(t, 1, fleetRoutes[:4], func(r *testRouter) {
		for _, g := range r.gateways {
			g.setMeasurement(lateMeasurement)
		}
		time.Sleep(5 * time.Second)
		for _, g := range r.gateways {
			g.isolationTime.Store(new(time.Now()))
			r.requireNoMoveWithin(maxContactAge + 2*time.Second)
			r.healNetwork()
		}
		time.Sleep(5 * time.Second)
		r.gateways["a1"].isolationTime.Store(new(time.Now()))
		r.requireRoutesAfter(10*time.Second, "a2", "a2", "a3", "a4")
	})
}

func TestDegradedGatewayServesWhileNoOtherIsReady(t *testing.T) {
	runWithRoutes(t, 1, []string{"a1", "a2"}, func(r *testRouter) {
		r.gateways["a1"].setMeasurement(lossyMeasurement)
		r.requireRoutesAfter(10*time.Second, "a2", "a2")
		r.isolateGateway("a2")
		r.requireRoutesAfter(10*time.Second, "a1", "a1")
	})
}

func TestStoppingGatewayWaitsForAPeerThatIsNotReadyYet(t *testing.T) {
	runWithRoutes(t, 1, []string{"a1", "a2"}, func(r *testRouter) {
		successor := r.gateways["a2"]
		successor.isolationTime.Store(new(time.Now().Add(-time.Hour)))
		r.requireRoutesAfter(2*time.Second, "a1", "a1")
		if !successor.GetStatus().IsStarting {
			t.Error("a gateway that cannot take pools does not report that")
		}
		time.AfterFunc(time.Second, r.healNetwork)
		r.gateways["a1"].HandOver(r.t.Context())
		r.requireRoutesAfter(0, "a2", "a2")
	})
}

func TestRestartsAndCrashesInRandomOrderLeaveEveryPoolRouted(t *testing.T) {
	for seed := range uint64(5) {
		runWithRoutes(t, seed, buildZoneRoutes(3), func(r *testRouter) {
			random := rand.New(rand.NewPCG(seed, 0))
			for _, g := range r.gateways {
				g.hookDuration.Store(int64(time.Duration(seed) * 700 * time.Millisecond))
			}
			for step := range 20 {
				name := fmt.Sprint("a", 1+random.IntN(4))
				if random.IntN(2) == 0 {
					if r.gateways[name].HandOver(r.t.Context()); r.countRoutes()[name] > 0 {
						r.t.Fatalf("seed %d, step %d: gateway %s exits with routes: %v", seed, step, name, r.countRoutes())
					}
				}
				for g := r.restartGateway(name, time.Duration(random.IntN(4000))*time.Millisecond, healthyMeasurement); g.GetStatus().IsStarting; {
					time.Sleep(10 * time.Millisecond)
				}
				time.Sleep(time.Duration(random.IntN(3)) * 6 * time.Second)
			}
			time.Sleep(3 * rebalanceDelay)
			r.mu.Lock()
			defer r.mu.Unlock()
			for _, pool := range r.pools {
				if name := r.routes[pool.Prefix]; !r.gateways[name].GetStatus().Served.Contains(pool.Prefix.Addr()) {
					t.Errorf("seed %d: pool %s is routed to %s, which does not serve it", seed, pool.Prefix, name)
				}
			}
		})
	}
}

func TestTwoGatewaysThatLoseEachOtherKeepTheirPoolsThroughAnAgent(t *testing.T) {
	runWithRoutes(t, 1, []string{"a1", "a2"}, func(r *testRouter) {
		const agent = ids.HostID(100)
		if _, err := r.network.NewTransport(agent); err != nil {
			t.Fatal(err)
		}
		r.members.Join(membership.Member{ID: agent, Name: "host", Role: membership.RoleAgent})
		time.Sleep(time.Second)
		r.network.SetBlocked(1, 2, true)
		r.network.SetBlocked(2, 1, true)
		r.requireNoMoveWithin(5 * refreshInterval)
	})
}

func TestLossyGatewayClaimsNoPoolOfItsPeers(t *testing.T) {
	runWithRoutes(t, 1, []string{"a1", "a2"}, func(r *testRouter) {
		r.gateways["a1"].setMeasurement(lossyMeasurement)
		r.network.SetSlowdown(1, simnet.Slowdown{LossFraction: 0.2})
		r.requireCountsAfter(10*time.Minute, map[string]int{"a2": 2}, 1)
	})
}

func TestLateHookOfAGatewayWhoseClockIsBehindIsCorrectedAtOnce(t *testing.T) {
	runWithGateways(t, func(r *testRouter) {
		r.gateways["a1"].clock.observeTime(time.Now().Add(time.Hour))
		time.Sleep(2 * rebalanceDelay)
		r.gateways["a2"].claimPool(r.t.Context(), dueClaim{pool: r.pools[0]}, time.Time{})
		time.Sleep(3 * roundInterval)
		r.mu.Lock()
		defer r.mu.Unlock()
		if name := r.routes[r.pools[0].Prefix]; !r.gateways[name].GetStatus().Served.Contains(r.pools[0].Prefix.Addr()) {
			t.Errorf("the pool is routed to %s, which does not serve it", name)
		}
	})
}

func TestPoolsPreferAGatewayThatForwardsWhateverItsDefect(t *testing.T) {
	withoutNames, unproven := healthyMeasurement, healthyMeasurement
	withoutNames.NameFailure, unproven.Defect = "it serves no DNS", "it has forwarded nothing"
	for name, test := range map[string]struct {
		holder, standby Measurement
		isIsolated      bool
		expected        string
	}{
		"isolated holder, standby without DNS": {withoutNames, withoutNames, true, "a2"},
		"isolated holder, unproven standby":    {healthyMeasurement, unproven, true, "a2"},
		"silent holder, unproven standby":      {silentMeasurement, unproven, false, "a2"},
		"lossy holder, standby without DNS":    {lossyMeasurement, withoutNames, false, "a2"},
		"holder without DNS, lossy standby":    {withoutNames, lossyMeasurement, false, "a1"},
		"lossy holder, unproven standby":       {lossyMeasurement, unproven, false, "a1"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRoutes(t, 1, []string{"a1", "a2"}, func(r *testRouter) {
				r.gateways["a2"].setMeasurement(test.standby)
				r.requireRoutesAfter(10*time.Second, "a1", "a1")
				if r.gateways["a1"].setMeasurement(test.holder); test.isIsolated {
					r.gateways["a1"].isolationTime.Store(new(time.Now()))
				}
				r.requireRoutesAfter(10*time.Second, test.expected, test.expected)
			})
		})
	}
}

func TestSlightLossMovesPoolsOnlyIfItLasts(t *testing.T) {
	runWithRoutes(t, 1, []string{"a1", "a2"}, func(r *testRouter) {
		slightLoss := healthyMeasurement
		slightLoss.FailurePercent = 5
		r.gateways["a1"].setMeasurement(slightLoss)
		r.requireNoMoveWithin(5 * time.Second)
		r.requireRoutesAfter(5*time.Second, "a2", "a2")
	})
}
