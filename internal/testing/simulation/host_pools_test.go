package simulation

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/hostcontrol"
	"evac/internal/control/notice"
	"evac/internal/control/poolcontrol/provider/local"
	"evac/internal/operator/apiserver"
)

const poolNotice = 30 * time.Second

// requireLaunchWithinSecond reclaims instanceIDs at once, and expects a request for as many hosts within a second.
func (p *poolCluster) requireLaunchWithinSecond(instanceIDs ...string) {
	p.t.Helper()
	start := time.Now()
	for _, id := range instanceIDs {
		p.cloud.ReclaimInstance(id, poolNotice)
	}
	time.Sleep(time.Second)
	requestedCount, launches := 0, p.listLaunchesSince(start)
	for _, launch := range launches {
		requestedCount += launch.Count
	}
	if requestedCount < len(instanceIDs) {
		p.t.Fatalf("%d hosts were requested within 1 s of %d notices", requestedCount, len(instanceIDs))
	}
	p.t.Logf("%d notices: %d requests, the last after %v", len(instanceIDs), len(launches), launches[len(launches)-1].time.Sub(start))
}

func (p *poolCluster) waitUntilDestroyed(id string) poolMachine {
	p.t.Helper()
	p.WaitUntil(3*time.Minute, func() error {
		if !p.getMachine(id).isDestroyed {
			return fmt.Errorf("instance %s still runs", id)
		}
		return nil
	})
	return p.getMachine(id)
}

// Six VMs need two hosts, and the wave two more.
func newWavePoolSpec() *evacv1.HostPoolSpec {
	spec := newPoolSpec(8)
	spec.WaveHosts = new(int32(2))
	return spec
}

func runWavePool(t *testing.T, test func(*testing.T, *poolCluster)) {
	t.Parallel()
	runPoolCluster(t, 1, newWavePoolSpec(), func(t *testing.T, p *poolCluster) {
		p.createPoolVMs(6)
		if count := p.waitUntilPlanned(); count != 4 {
			t.Fatalf("the pool has %d hosts for 6 VMs, expected 4", count)
		}
		p.WaitUntilConverged()
		test(t, p)
		if count := p.waitUntilPlanned(); count != 4 {
			t.Fatalf("the pool ends with %d hosts, expected 4", count)
		}
		p.WaitUntilConverged()
	})
}

func TestPoolFallsBackToOnDemandAndReturnsToSpot(t *testing.T) {
	runWavePool(t, func(t *testing.T, p *poolCluster) {
		p.cloud.UpdateFaults(func(faults *local.Faults) { faults.IsSpotEmpty, faults.LostResponseFraction = true, 0.3 })
		p.requireLaunchWithinSecond(p.listInstanceIDs(hostpool.Spot)[:2]...)
		time.Sleep(poolNotice + 5*time.Second)
		onDemand := p.listInstanceIDs(hostpool.OnDemand)
		if len(onDemand) != 2 {
			t.Fatalf("the on-demand instances are %v, expected 2", onDemand)
		}
		p.cloud.UpdateFaults(func(faults *local.Faults) { faults.IsSpotEmpty = false })
		for _, id := range onDemand {
			p.waitUntilDestroyed(id)
		}
	})
}

func TestPoolReplacesRecommendedHostBeforeItsDrain(t *testing.T) {
	runWavePool(t, func(t *testing.T, p *poolCluster) {
		id := p.listInstanceIDs(hostpool.Spot)[0]
		control := p.getMachine(id).host.GetNode().Controller
		control.ApplyChange(hostcontrol.Change{Cloud: &notice.Notice{Cordon: true}})
		if time.Sleep(poolLaunchDelay); control.GetState().Draining || len(p.listInstanceIDs(hostpool.Spot)) != 5 {
			t.Fatalf("before its replacement has joined, the host is %+v beside the instances %v", control.GetState(), p.listInstanceIDs(hostpool.Spot))
		}
		p.waitUntilDestroyed(id)
	})
}

func TestSuccessorCompletesLaunchOfKilledController(t *testing.T) {
	runWavePool(t, func(t *testing.T, p *poolCluster) {
		leader, start := p.getLeader(), time.Now()
		p.cloud.UpdateFaults(func(faults *local.Faults) { faults.ResponseDelay, faults.ListDelay = time.Second, time.Minute })
		p.setOnLaunch(leader.Crash)
		p.requireLaunchWithinSecond(p.listInstanceIDs(hostpool.Spot)[0])
		time.Sleep(poolNotice)
		if launches := p.listLaunchesSince(start); len(launches) != 1 || p.getLeader() == leader {
			t.Fatalf("the launches are %+v under controller %s, expected one, and a successor of %s", launches, p.getLeader().Name, leader.Name)
		}
		leader.Start()
	})
}

func TestPoolSurvivesPartitionOfItsController(t *testing.T) {
	runWavePool(t, func(t *testing.T, p *poolCluster) {
		p.DisableRelays() // The successor that is launched during the partition reaches both sides.
		instanceIDs := p.listInstanceIDs(hostpool.Spot)
		// The former leader still reaches the cloud, and a host with data is silent for the new one.
		p.Partition(p.getLeader(), p.getMachine(instanceIDs[0]).host)
		p.cloud.ReclaimInstance(instanceIDs[1], time.Minute)
		time.Sleep(70 * time.Second)
		if p.getMachine(instanceIDs[0]).isDestroyed || len(p.listInstanceIDs(hostpool.Spot)) != 5 {
			t.Fatalf("the instances are %v, expected the silent %s and 4 others", p.listInstanceIDs(hostpool.Spot), instanceIDs[0])
		}
		p.Heal()
	})
}

func TestSilentInstanceIsTerminatedOnlyByForce(t *testing.T) {
	runWavePool(t, func(t *testing.T, p *poolCluster) {
		id := p.listInstanceIDs(hostpool.Spot)[0]
		terminate := func() error {
			return getError(CallAPI(p.getController(), (*apiserver.Server).TerminatePoolInstance, &evacv1.TerminatePoolInstanceRequest{Id: id}))
		}
		if terminate() == nil {
			t.Fatal("the termination of a running host was accepted")
		}
		p.getMachine(id).host.Crash()
		p.waitForPoolProblem("host_pool_instance_silent")
		if time.Sleep(time.Minute); p.getMachine(id).isDestroyed {
			t.Fatal("the silent instance was terminated")
		}
		p.RequireNoError(terminate())
		p.waitUntilDestroyed(id)
	})
}

func TestInstancesThatNeverJoinAreTerminated(t *testing.T) {
	runWavePool(t, func(t *testing.T, p *poolCluster) {
		p.cloud.UpdateFaults(func(faults *local.Faults) { faults.FailedBootFraction = 1 })
		p.requireLaunchWithinSecond(p.listInstanceIDs(hostpool.Spot)[:2]...)
		p.waitForPoolProblem("host_pool_joins_failing")
		if time.Sleep(25 * time.Second); len(p.listInstanceIDs(hostpool.Spot)) > 4 {
			t.Fatalf("the instances are %v, expected 2 hosts, one attempt and at most one that is being terminated", p.listInstanceIDs(hostpool.Spot))
		}
		p.cloud.UpdateFaults(func(faults *local.Faults) { faults.FailedBootFraction = 0 })
	})
}

func TestRetiredHostCannotReturnToService(t *testing.T) {
	t.Parallel()
	RunCluster(t, Options{}, func(t *testing.T, c *Cluster) {
		caller, host := c.ListHosts()[0], c.ListHosts()[1]
		c.RequireNoError(caller.CreateVM(&evacv1.VMSpec{Name: subjectVM}))
		retire := func() error {
			return getError(hostcontrol.RetireMethod.Call(t.Context(), caller.GetNode().API.Transport, host.GetID(), struct{}{}))
		}
		if retire() == nil {
			t.Fatal("a host in service has retired")
		}
		c.RequireNoError(getError(CallAPI(caller, (*apiserver.Server).DrainHost, &evacv1.DrainHostRequest{Name: host.Name})))
		c.WaitUntil(time.Minute, retire)
		host.Crash()
		host.Start()
		host.GetNode().Controller.ApplyChange(hostcontrol.Change{Uncordon: true})
		if state := host.GetNode().Controller.GetState(); !state.Draining {
			t.Fatalf("after a power loss and an uncordon the retired host is %+v, expected a drain", state)
		}
	})
}

// The surviving replica of the catalog has a launched instance whose join only the lost majority has committed.
func TestRebuiltCatalogAbandonsNoHostThatHasJoined(t *testing.T) {
	t.Parallel()
	runPoolCluster(t, 1, newWavePoolSpec(), func(t *testing.T, p *poolCluster) {
		p.createPoolVMs(3)
		p.waitUntilPlanned()
		p.WaitUntilConverged()
		survivor := p.FindHost("host-0")
		p.spec.MinHosts = new(int32(4))
		p.putSpec()
		time.Sleep(2 * time.Second)
		id := p.listInstanceIDs(hostpool.Spot)[3]
		survivor.Crash()
		p.WaitUntil(time.Minute, func() error {
			if p.getMachine(id).host == nil {
				return fmt.Errorf("instance %s has not joined", id)
			}
			return nil
		})
		// The new host is silent throughout the recovery, and nothing but the catalog protects it.
		joined := p.getMachine(id).host
		p.AllowLostChanges()
		for _, host := range p.ListRunningHosts() {
			host.Crash()
		}
		survivor.Start()
		time.Sleep(20 * time.Second)
		p.RequireNoError(getError(CallAPI(survivor, (*apiserver.Server).RecoverGroups, &evacv1.RecoverGroupsRequest{})))
		p.waitForPoolProblem("host_pool_instance_silent")
		time.Sleep(time.Minute)
		pool, _, err := p.readPool()
		p.RequireNoError(err)
		if !slices.ContainsFunc(pool.Instances, func(instance *evacv1.PoolInstance) bool { return instance.Id == id && instance.State == "unknown" }) {
			t.Fatalf("the instances are %v, expected %s as unknown", pool.Instances, id)
		}
		joined.Start()
		for _, host := range p.ListHosts() {
			host.Start()
		}
		p.waitUntilPlanned()
		p.WaitUntilConverged()
	})
}

func TestDeletedPoolKeepsHostsThatVMsNeed(t *testing.T) {
	t.Parallel()
	runPoolCluster(t, 1, newWavePoolSpec(), func(t *testing.T, p *poolCluster) {
		p.createPoolVMs(2)
		p.RequireNoError(getError(CallAPI(p.getController(), (*apiserver.Server).DeleteHostPool, &evacv1.DeleteHostPoolRequest{Name: poolName})))
		time.Sleep(time.Minute)
		p.waitForPoolProblem("host_pool_short")
		for range 3 {
			p.AddHost()
		}
		p.WaitUntil(2*time.Minute, func() error {
			response, err := CallAPI(p.getController(), (*apiserver.Server).ListHostPools, &evacv1.ListHostPoolsRequest{})
			if running := p.cloud.ListRunningInstances(); err == nil && len(response.Pools)+len(running) > 0 {
				err = fmt.Errorf("the pools are %v, and the instances %v", response.Pools, running)
			}
			return err
		})
		p.WaitUntilConverged()
	})
}

// The webhook delivers each shard separately, so only events of one shard keep their order.
func TestEventsOfPoolHostShareOneShard(t *testing.T) {
	runWavePool(t, func(t *testing.T, p *poolCluster) {
		instanceIDs := p.listInstanceIDs(hostpool.Spot)[:2]
		p.requireLaunchWithinSecond(instanceIDs...)
		for _, id := range instanceIDs {
			name := p.waitUntilDestroyed(id).host.Name
			p.WaitUntil(2*time.Minute, func() error {
				batch, err := p.getController().GetNode().API.Catalog.ReadUndeliveredEvents(t.Context(), catalog.GetShard(name), catalog.EventRetentionCount)
				var types []vmrecord.EventType
				for _, event := range batch.Events {
					if event.Host == name && (event.Type == vmrecord.EventHostRevoked || event.Type == vmrecord.EventHostTerminated) {
						types = append(types, event.Type)
					}
				}
				if err == nil && !slices.Equal(types, []vmrecord.EventType{vmrecord.EventHostRevoked, vmrecord.EventHostTerminated}) {
					err = fmt.Errorf("the shard of host %s has its events %v, expected its notice and then its termination", name, types)
				}
				return err
			})
		}
	})
}

func TestPoolIsRefilledAfterLossOfEverySpotHost(t *testing.T) {
	t.Parallel()
	runPoolCluster(t, 1, newPoolSpec(8), func(t *testing.T, p *poolCluster) {
		p.WaitUntilConverged()
		lost := p.listInstanceIDs(hostpool.Spot)
		for _, id := range lost {
			p.cloud.DestroyInstance(id)
		}
		if count := p.waitUntilPlanned(); count != len(lost) {
			t.Fatalf("the pool has %d hosts, expected %d", count, len(lost))
		}
	})
}

func TestLaunchIsRequestedWithinSecondOfFortyNotices(t *testing.T) {
	t.Parallel()
	spec := newPoolSpec(90)
	spec.MinHosts = new(int32(43))
	runPoolCluster(t, 1, spec, func(t *testing.T, p *poolCluster) {
		p.cloud.UpdateFaults(func(faults *local.Faults) { faults.LaunchDelay = time.Minute })
		p.requireLaunchWithinSecond(p.listInstanceIDs(hostpool.Spot)[:40]...)
	})
}

// TestPoolRunsHalfAnHourWithoutOperator is the scenario host-pools on the simulated clock.
func TestPoolRunsHalfAnHourWithoutOperator(t *testing.T) {
	if os.Getenv("EVAC_SIMULATION_HOST_POOLS") == "" {
		t.Skip("set EVAC_SIMULATION_HOST_POOLS=1")
	}
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			spec := newWavePoolSpec()
			spec.MaxHosts, spec.MaxOnDemandHosts = 12, new(int32(6))
			runPoolCluster(t, seed, spec, func(t *testing.T, p *poolCluster) {
				p.createPoolVMs(9)
				plannedCount := p.waitUntilPlanned()
				p.cloud.UpdateFaults(func(faults *local.Faults) { faults.LostResponseFraction, faults.ListDelay = 0.2, 20*time.Second })
				p.cloud.SetReclaims(4*time.Minute, poolNotice)
				time.Sleep(8 * time.Minute)
				p.cloud.UpdateFaults(func(faults *local.Faults) { faults.IsSpotEmpty = true })
				time.Sleep(5 * time.Minute)
				p.cloud.UpdateFaults(func(faults *local.Faults) { faults.IsSpotEmpty = false })
				time.Sleep(5 * time.Minute)
				leader := p.getLeader()
				p.setOnLaunch(leader.Crash)
				time.Sleep(7 * time.Minute)
				leader.Start()
				time.Sleep(5 * time.Minute)
				p.cloud.SetReclaims(0, 0)
				if count := p.waitUntilPlanned(); count != plannedCount {
					t.Fatalf("the pool ends with %d hosts, expected %d", count, plannedCount)
				}
				p.WaitUntilConverged()
			})
		})
	}
}
