package multiraft

import (
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/network/transport/simnet"
)

var (
	congestedHostCount    = flag.Int("congested-hosts", 9, "number of hosts in the congestion tests")
	congestedReplicaCount = flag.Int("congested-replicas", 60, "number of replicas per host in the congestion tests")
)

// congestedFleet has groups of five on random hosts, each of which reads one random group per second. Its links carry
// eight times the heartbeats.
type congestedFleet struct {
	*testCluster
	groupCount  int
	failedCount atomic.Int64
}

// fleetSample has rates per host and second, and the other values for the whole fleet.
type fleetSample struct{ packetRate, messageRate, electionCount, failedReadCount, leaderlessCount, suspectCount int }

func runCongestedFleet(t *testing.T, hostCount int, body func(f *congestedFleet)) {
	runCluster(t, hostCount, 1, func(c *testCluster) {
		f := &congestedFleet{testCluster: c, groupCount: hostCount * *congestedReplicaCount / 5}
		random, hosts := rand.New(rand.NewPCG(1, 1)), c.listHostIDs()
		for index := range f.groupCount {
			vm, voters := ids.VMID(index+1), random.Perm(len(hosts))[:5]
			c.requireSuccess(register.Create(c.newContext(requestTimeout), c.getNode(voters[0]), vm, c.getIDs(voters...), 0))
			for _, h := range c.hosts {
				h.node.AddHints(vm.GetGroup(ids.KindVM), c.getIDs(voters...))
			}
		}
		ctx, cancel := context.WithCancel(c.t.Context())
		var readers sync.WaitGroup
		defer readers.Wait()
		defer cancel()
		for _, h := range c.hosts {
			h.node.config.Transport.EnableRelays(func(peer ids.HostID) (relays []ids.HostID) {
				for _, index := range rand.Perm(len(hosts)) {
					if hosts[index] != peer && hosts[index] != h.id {
						relays = append(relays, hosts[index])
					}
				}
				return relays
			})
			readers.Go(func() {
				for workqueue.Sleep(ctx, time.Second) == nil {
					readers.Go(func() { f.readRandomGroup(ctx, h.node) })
				}
			})
		}
		time.Sleep(2 * time.Second)
		f.setQueueDelay(f.hosts, 0)
		time.Sleep(2 * time.Second)
		body(f)
	})
}

func (f *congestedFleet) readRandomGroup(ctx context.Context, node *Node) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	if _, err := register.Read(ctx, node, ids.VMID(rand.IntN(f.groupCount)+1)); err != nil {
		f.failedCount.Add(1)
	}
}

func (f *congestedFleet) setQueueDelay(hosts []*testHost, delay time.Duration) {
	for _, h := range hosts {
		f.network.SetSlowdown(h.id, simnet.Slowdown{PacketsPerSecond: 16 * len(f.hosts), MinQueueDelay: delay})
	}
}

func countLeaderlessReplicas(node *Node) (count int) {
	for _, info := range node.ListLocalGroups() {
		if info.Leader == 0 {
			count++
		}
	}
	return count
}

func (f *congestedFleet) measureFleet(phase string, seconds int) (sample fleetSample) {
	addCounters := func(sign int) {
		sample.failedReadCount += sign * int(f.failedCount.Load())
		for _, h := range f.hosts {
			stats := h.node.GetStats()
			sample.packetRate += sign * f.network.GetPacketCount(h.id)
			sample.messageRate += sign * int(stats.MessagesSent)
			sample.electionCount += sign * int(stats.ElectionCount)
		}
	}
	addCounters(-1)
	time.Sleep(time.Duration(seconds) * time.Second)
	addCounters(1)
	sample.packetRate /= seconds * len(f.hosts)
	sample.messageRate /= seconds * len(f.hosts)
	for _, h := range f.hosts {
		_, suspects := h.monitor.ListWatchedHosts()
		sample.suspectCount += len(suspects)
		sample.leaderlessCount += countLeaderlessReplicas(h.node)
	}
	f.t.Logf("%s: %+v", phase, sample)
	return sample
}

// requireRecovery ends the other traffic, and gives the fleet 20 s.
func (f *congestedFleet) requireRecovery(healthy fleetSample) {
	f.setQueueDelay(f.hosts, 0)
	for range 4 {
		f.measureFleet("recovery", 5)
	}
	if final := f.measureFleet("recovered", 3); final.suspectCount+final.failedReadCount > 0 || final.packetRate > 2*healthy.packetRate {
		f.t.Errorf("20 s after the overload the fleet has %+v, expected about %+v", final, healthy)
	}
	// Also in a healthy fleet, a follower that a hedge has kept awake is without a leader for one round trip.
	f.waitUntil(time.Second, "every replica has a leader", func() bool {
		return !slices.ContainsFunc(f.hosts, func(h *testHost) bool { return countLeaderlessReplicas(h.node) > 0 })
	})
}

func TestFleetRecoversFromASuddenDelayOnLinksWithDeepQueues(t *testing.T) {
	t.Parallel()
	runCongestedFleet(t, *congestedHostCount, func(f *congestedFleet) {
		healthy := f.measureFleet("healthy", 3)
		f.setQueueDelay(f.hosts, 1500*time.Millisecond)
		f.measureFleet("onset", 5)
		f.measureFleet("overload", 15)
		f.requireRecovery(healthy)
	})
}

func TestLateHostsKeepTheirLeaderships(t *testing.T) {
	for name, divisor := range map[string]int{"all hosts": 1, "a third of the hosts": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runCongestedFleet(t, *congestedHostCount, func(f *congestedFleet) {
				healthy := f.measureFleet("healthy", 3)
				for step := range 5 {
					f.setQueueDelay(f.hosts[:len(f.hosts)/divisor], time.Duration((step+1)*divisor)*160*time.Millisecond)
					time.Sleep(time.Second)
				}
				overload := f.measureFleet("overload", 15)
				if overload.suspectCount > 0 || overload.electionCount > f.groupCount/10 {
					f.t.Errorf("the fleet has %+v, expected no suspect and at most %d elections", overload, f.groupCount/10)
				}
				if divisor == 1 && overload.packetRate > healthy.packetRate {
					f.t.Errorf("a host sends %d packets per second, expected at most the healthy %d", overload.packetRate, healthy.packetRate)
				}
				f.requireRecovery(healthy)
			})
		})
	}
}

func TestStalledHostKeepsItsLeadersUntilTheyHaveFailed(t *testing.T) {
	t.Parallel()
	runCongestedFleet(t, 5, func(f *congestedFleet) {
		f.network.Isolate(f.hosts[0].id)
		time.Sleep(3 * time.Second)
		// The replicas with a request are awake, and time out.
		if count, limit := countLeaderlessReplicas(f.hosts[0].node), *congestedReplicaCount/4; count > limit {
			f.t.Errorf("%d replicas have no leader after 3 s, expected at most %d", count, limit)
		}
		time.Sleep(15 * time.Second)
		node := f.hosts[0].node
		if count, expected := countLeaderlessReplicas(node), len(node.ListLocalGroups()); count != expected {
			f.t.Errorf("%d replicas have no leader after 18 s, expected %d", count, expected)
		}
	})
}
