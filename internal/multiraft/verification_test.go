package multiraft

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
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
