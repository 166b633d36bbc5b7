package multiraft

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func (c *testCluster) waitUntilRolledBack(index int) {
	c.t.Helper()
	c.waitUntil(requestTimeout, "rollback is detected", func() bool { return errors.Is(c.getNode(index).Err(), ErrRolledBack) })
}

func TestRolledBackVoterCannotElectStaleLeader(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		c.requireQuiescence()
		backup := c.copyDisk(1)
		c.network.Isolate(c.hosts[2].id)
		c.incrementRegister(0, 0)
		time.Sleep(time.Minute)
		c.crashHost(0)
		c.crashHost(1)
		c.network.Heal()
		c.hosts[1].fs = backup
		c.startHost(1)
		c.requireUnavailable(2)
		if c.getInfo(1).Settled {
			c.t.Error("unverified replica is settled")
		}
		c.startHost(0)
		c.incrementRegister(2, 1)
	})
}

func TestRollbackIsDetectedAndRemembered(t *testing.T) {
	t.Parallel()
	for _, restartCount := range []int{0, 2} {
		runCluster(t, 3, 1, func(c *testCluster) {
			c.createRegister(0, 1, 2)
			c.requireQuiescence()
			backup := c.copyDisk(1)
			for range restartCount {
				c.crashHost(1)
				c.startHost(1)
				c.waitUntilSettled(0, 1)
			}
			c.incrementRegister(0, 0)
			c.waitUntilSettled(1, 1)
			c.crashHost(1)
			c.hosts[1].fs = backup
			c.startHost(1)
			c.waitUntilRolledBack(1)
			c.crashHost(1)
			c.network.Isolate(c.hosts[1].id)
			c.startHost(1)
			c.waitUntilRolledBack(1)
			c.network.Heal()

			c.crashHost(1)
			c.hosts[1].fs = vfs.NewCrashableMem()
			c.startHost(1)
			c.setMembers(1, 0, 1, 2)
			c.waitUntilSettled(1, 0, 1, 2)
		})
	}
}

// The host has no replica after the rollback and so sends nothing. It is never suspect, and the
// leader's first heartbeats after the restart are lost with the old connection.
func TestQuiescedLeaderDetectsRollbackToBeforeReplicaExisted(t *testing.T) {
	t.Parallel()
	for outage := time.Duration(0); outage < time.Second; outage += 250 * time.Millisecond {
		runCluster(t, 3, 1, func(c *testCluster) {
			c.createRegister(0, 1)
			backup := c.copyDisk(2)
			c.setMembers(0, 0, 1, 2)
			c.requireQuiescence()
			c.crashHost(2)
			time.Sleep(outage)
			c.hosts[2].fs = backup
			c.startHost(2)
			c.waitUntilRolledBack(2)
		})
	}
}

// The leader loses power before it has synced the follower's watermark, so only the reported log
// position prevents the loss of the commit.
func TestCommitSurvivesPowerLossCombinedWithRollback(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		runCluster(t, 3, seed, func(c *testCluster) {
			c.createRegister(0, 1, 2)
			c.requireQuiescence()
			backup := c.copyDisk(1)
			c.crashHost(2)
			c.incrementRegister(0, 0)
			c.crashHost(0)
			c.crashHost(1)
			c.hosts[1].fs = backup
			for index := range c.hosts {
				c.startHost(index)
			}
			c.incrementRegister(2, 1)
		})
	}
}

func TestUnverifiableMemberGetsNewReplica(t *testing.T) {
	t.Parallel()
	runCluster(t, 5, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2, 3, 4)
		c.incrementRegister(0, 0)
		c.crashHost(4)
		c.crashHost(3)
		c.startHost(3)
		c.waitUntil(requestTimeout, "host 3 is listed", func() bool { return slices.Equal(c.getInfo(0).Unverified, c.getIDs(3)) })
		c.setMembers(0, 0, 1, 2, 3, 4)
		c.waitUntilSettled(1, 3)
		c.crashHost(0)
		c.incrementRegister(3, 1)
		c.requireQuiescence()
	})
}

// The learner has an entry that the leader sent but did not sync, and the joint configuration that
// promotes it is not committed. The voters must not wait for a candidate with that entry.
func TestLearnerWithLongestLogDoesNotBlockElection(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 1, func(c *testCluster) {
		const syncDelay = 500 * time.Millisecond
		c.network.SetLatency(time.Millisecond, time.Millisecond)
		c.createRegister(0, 1)
		c.requireQuiescence()
		leaderIndex := c.findLeader(0, 1)
		leader := c.getNode(leaderIndex)
		delaySyncOnceLearnerExists := func(operation errorfs.Op) error {
			if info, _ := leader.GetLocalInfo(testGroup); isSync(operation) && len(info.Learners) > 0 {
				time.Sleep(syncDelay)
			}
			return nil
		}
		c.setFaultInjector(1-leaderIndex, delaySyncOnceLearnerExists)
		var requests sync.WaitGroup // The crash of the leader ends both requests.
		requests.Go(func() { _ = leader.SetMembers(c.newContext(requestTimeout), testGroup, c.getIDs(0, 1, 2)) })
		c.waitUntil(requestTimeout, "the learner has the joint configuration", func() bool { return len(c.getReport(2).PendingVoters) == 3 })
		time.Sleep(10 * time.Millisecond)
		c.setFaultInjector(leaderIndex, delaySyncOnceLearnerExists)
		jointPosition := c.getReport(2).Last
		requests.Go(func() { _, _ = register.Propose(c.newContext(requestTimeout), leader, testVM, swapCommand{0, -1}) })
		c.waitUntil(syncDelay/2, "the learner has the next entry", func() bool { return jointPosition.isBefore(c.getReport(2).Last) })
		time.Sleep(10 * time.Millisecond)
		var crashes sync.WaitGroup
		for index := range c.hosts {
			crashes.Go(func() { c.crashHost(index) })
		}
		crashes.Wait()
		requests.Wait()
		for index := range c.hosts {
			c.setFaultInjector(index, nil)
			c.startHost(index)
		}
		c.incrementRegister(0, 0)
	})
}

func (c *testCluster) getReport(index int) report {
	node := c.getNode(index)
	created, err := callOnLoop(c.t.Context(), node, func(respond func(report)) { respond(node.createReport(testGroup, 0)) })
	c.requireSuccess(err)
	return created
}
