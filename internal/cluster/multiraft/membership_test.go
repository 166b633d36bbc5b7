package multiraft

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"evac/internal/base/ids"
)

func TestReplacedMembersCannotFormSecondGroup(t *testing.T) {
	t.Parallel()
	runCluster(t, 6, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		c.incrementRegister(0, 0)
		c.requireQuiescence()
		c.network.Isolate(c.hosts[2].id)
		c.setMembers(0, 3, 4, 5)
		c.incrementRegister(0, 1)
		time.Sleep(time.Minute)
		for _, index := range []int{0, 1} {
			c.crashHost(index)
			c.startHost(index)
		}
		c.network.Heal()
		c.waitUntil(requestTimeout, "old replicas are deleted", func() bool { return !c.hasReplica(0) && !c.hasReplica(1) && !c.hasReplica(2) })
		if count := c.getNode(2).GetStats().ElectionCount; count != 0 {
			c.t.Errorf("removed replica won %d elections", count)
		}
		c.setMembers(2, 2, 1, 0)
		c.incrementRegister(5, 2)
		c.requireQuiescence()
	})
}

func TestReplacingLeaderNeedsNoElectionTimeout(t *testing.T) {
	t.Parallel()
	runCluster(t, 4, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		c.requireQuiescence()
		start := time.Now()
		c.setMembers(1, 3, 1, 2)
		if c.t.Logf("replacement took %v", time.Since(start)); time.Since(start) >= tickInterval {
			c.t.Error("replacement waited for a tick")
		}
	})
}

// Hosts 0 and 3 share a zone. The fault occurs when the leader has applied each configuration.
func TestZoneLossAtEachReplacementStepKeepsQuorum(t *testing.T) {
	t.Parallel()
	for step := uint64(1); step <= 3; step++ {
		for _, zone := range [][]int{{0, 3}, {1}, {2}} {
			for _, order := range [][]int{{0, 1, 2}, {1, 2, 0}} {
				t.Run(fmt.Sprint(step, zone, order), func(t *testing.T) {
					t.Parallel()
					runCluster(t, 5, step, func(c *testCluster) { loseZoneDuringReplacement(c, step, zone, order) })
				})
			}
		}
	}
}

func loseZoneDuringReplacement(c *testCluster, step uint64, zone, order []int) {
	c.createRegister(order...)
	c.incrementRegister(4, 0)
	var mu sync.Mutex
	configIndexes, faultInjected := map[uint64]bool{initialIndex: true}, make(chan struct{})
	for index := range 4 {
		node := c.getNode(index)
		defer node.OnChange(ids.KindVM, func(ids.GroupID) {
			mu.Lock()
			defer mu.Unlock()
			if info, _ := node.GetLocalInfo(testGroup); info.IsLeader && !configIndexes[info.ConfigIndex] {
				if configIndexes[info.ConfigIndex] = true; uint64(len(configIndexes)) == step+1 {
					for _, host := range c.getIDs(zone...) {
						c.network.Isolate(host)
					}
					close(faultInjected)
				}
			}
		})()
	}
	ctx, result := c.newContext(time.Minute), make(chan error, 1)
	go func() { result <- c.getNode(4).SetMembers(ctx, testGroup, c.getIDs(3, 1, 2)) }()
	select {
	case <-faultInjected:
	case <-ctx.Done():
		c.t.Fatalf("step %d was not reached\n%s", step, c.describeGroup())
	}
	c.incrementRegister(4, 1)
	c.network.Heal()
	c.requireSuccess(<-result)
	c.waitUntilSettled(2, 1, 2, 3)
	c.waitUntil(requestTimeout, "the old replica is deleted", func() bool { return !c.hasReplica(0) })
}

// Only the old voters learn of the final commit, so the new ones cannot get their votes.
func TestNewVotersLeaveJointAfterOldVotersAreDeleted(t *testing.T) {
	t.Parallel()
	runCluster(t, 6, 1, func(c *testCluster) {
		c.network.SetLatency(time.Millisecond, time.Millisecond)
		c.createRegister(0, 1, 2)
		newVoters := c.getIDs(3, 4, 5)
		var blockOnce sync.Once
		for index := 3; index < 6; index++ {
			node := c.getNode(index)
			defer node.OnChange(ids.KindVM, func(ids.GroupID) {
				if info, _ := node.GetLocalInfo(testGroup); info.IsLeader && len(info.OutgoingVoters) == 0 {
					blockOnce.Do(func() {
						for _, host := range newVoters {
							c.network.SetBlocked(node.host, host, host != node.host)
						}
					})
				}
			})()
		}
		if err := c.getNode(0).SetMembers(c.newContext(500*time.Millisecond), testGroup, newVoters); err == nil || c.hasReplica(1) || c.hasReplica(2) {
			c.t.Fatalf("SetMembers returned %v, expected a timeout and no old replicas\n%s", err, c.describeGroup())
		}
		c.crashHost(c.findLeader(3, 4, 5))
		c.incrementRegister(1, 0)
	})
}

func TestLeaderCrashAtAnyTimeOfFullReplacement(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 16*time.Millisecond; delay += 500 * time.Microsecond {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			runCluster(t, 7, uint64(delay), func(c *testCluster) {
				c.createRegister(0, 1, 2)
				c.incrementRegister(6, 0)
				c.network.SetLatency(100*time.Microsecond, time.Millisecond)
				ctx, result := c.newContext(time.Minute), make(chan error, 1)
				go func() { result <- c.getNode(6).SetMembers(ctx, testGroup, c.getIDs(3, 4, 5)) }()
				time.Sleep(delay)
				c.crashHost(max(0, c.findLeader(0, 1, 2, 3, 4, 5)))
				c.incrementRegister(6, 1)
				c.requireSuccess(<-result)
			})
		})
	}
}

func TestLaterSetMembersSupersedesDeadHost(t *testing.T) {
	t.Parallel()
	runCluster(t, 6, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		c.crashHost(3)
		ctx, result := c.newContext(time.Minute), make(chan error, 1)
		go func() { result <- c.getNode(1).SetMembers(ctx, testGroup, c.getIDs(0, 3, 5)) }()
		time.Sleep(5 * time.Second)
		if learners := c.getInfo(0).Learners; !slices.Equal(learners, c.getIDs(5)) {
			c.t.Fatalf("learners are %v, expected host 5", learners)
		}
		c.crashHost(5)
		c.incrementRegister(1, 0)
		c.setMembers(2, 0, 1, 4)
		if err := <-result; !errors.Is(err, ErrSuperseded) {
			c.t.Errorf("first call returned %v", err)
		}
		c.waitUntilSettled(1, 0, 1, 4)
		c.requireQuiescence()
	})
}

func TestForceRecoverUsesMostAdvancedSurvivor(t *testing.T) {
	t.Parallel()
	runCluster(t, 5, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2, 3, 4)
		if err := c.getNode(4).ForceRecover(c.newContext(requestTimeout), testGroup, nil); !errors.Is(err, ErrHasQuorum) {
			c.t.Fatalf("recovery of an available group returned %v", err)
		}
		c.crashHost(4)
		c.incrementRegister(0, 0)
		c.waitUntilSettled(1, 3)
		for index := range 3 {
			c.crashHost(index)
		}
		c.startHost(4)
		c.requireUnavailable(4)
		c.requireSuccess(c.getNode(4).ForceRecover(c.newContext(requestTimeout), testGroup, nil))
		c.incrementRegister(4, 1)
		time.Sleep(10 * time.Second)
		for index := range 3 {
			c.startHost(index)
		}
		c.waitUntil(requestTimeout, "old replicas are deleted", func() bool { return !c.hasReplica(0) && !c.hasReplica(1) && !c.hasReplica(2) })
		c.incrementRegister(0, 2)
		c.waitUntilSettled(3, 3, 4)
	})
}

// The second caller cannot reach the survivor that the first one chooses.
func TestConcurrentForceRecoverRebuildsOneGroup(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, time.Second, 5 * time.Second} {
		runCluster(t, 7, 1, func(c *testCluster) {
			c.createRegister(0, 1, 2, 3, 4)
			c.incrementRegister(0, 0)
			c.requireQuiescence()
			for index := range 3 {
				c.crashHost(index)
			}
			preferred, other := min(c.hosts[3].id, c.hosts[4].id), max(c.hosts[3].id, c.hosts[4].id)
			c.network.SetBlocked(c.hosts[6].id, preferred, true)
			c.network.SetBlocked(preferred, other, true)
			time.AfterFunc(7*time.Second, c.network.Heal)
			ctx, results := c.newContext(time.Minute), make(chan error, 2)
			for _, index := range []int{5, 6} {
				go func() { results <- c.getNode(index).ForceRecover(ctx, testGroup, c.getIDs(3, 4)) }()
				time.Sleep(delay)
			}
			first, second := <-results, <-results
			if (first == nil) == (second == nil) || !errors.Is(errors.Join(first, second), ErrHasQuorum) {
				c.t.Fatalf("recoveries returned %v and %v, expected nil and ErrHasQuorum\n%s", first, second, c.describeGroup())
			}
			c.incrementRegister(3, 1)
			c.incrementRegister(4, 2)
		})
	}
}

func TestForceRecoverSucceedsAfterCrashOfEarlierCaller(t *testing.T) {
	t.Parallel()
	runCluster(t, 4, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		c.crashHost(0)
		c.crashHost(1)
		caller, ctx := c.getNode(3), c.newContext(time.Minute)
		go func() { _ = caller.ForceRecover(ctx, testGroup, c.getIDs(2)) }()
		time.Sleep(inspectionTimeout + time.Second)
		c.crashHost(3)
		c.requireSuccess(c.getNode(2).ForceRecover(c.newContext(time.Minute), testGroup, nil))
		c.incrementRegister(2, 0)
	})
}

// Heartbeats still pass, so no change of liveness wakes the removed replica.
func TestLeavingHostDeletesReplicaWhoseRemovalNoticesWereLost(t *testing.T) {
	t.Parallel()
	runCluster(t, 4, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		c.hosts[2].monitor.SetLeaving(true, time.Time{})
		c.requireQuiescence()
		c.network.BlockConnections(c.hosts[2].id)
		c.setMembers(0, 0, 1, 3)
		time.Sleep(10 * time.Second)
		c.network.Heal()
		c.waitUntil(30*time.Second, "the removed replica is deleted", func() bool { return !c.hasReplica(2) })
	})
}

func TestWorkingVoterIsNotRemovedInFavorOfSuspectOne(t *testing.T) {
	t.Parallel()
	runCluster(t, 5, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2, 3, 4)
		c.crashHost(2)
		time.Sleep(2 * time.Second)
		if c.getNode(0).SetMembers(c.newContext(time.Second), c.getInfo(0).Group, c.getIDs(0, 1, 2)) == nil || len(c.getInfo(0).Voters) != 5 {
			c.t.Errorf("the voters are %v, expected all 5", c.getInfo(0).Voters)
		}
		c.setMembers(0, 0, 1, 3)
	})
}
