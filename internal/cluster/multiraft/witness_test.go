package multiraft

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// replaceDisks restarts the first hosts together from images, and returns their previous disks.
func (c *testCluster) replaceDisks(images ...*vfs.MemFS) (previous []*vfs.MemFS) {
	for index := range images {
		c.crashHost(index)
		previous = append(previous, c.copyDisk(index))
	}
	for index, image := range images {
		c.rollBackHost(index, image)
	}
	return previous
}

// With three voters the only witnesses are outside the group.
func TestMajorityFromOldCopiesWaitsForCurrentStores(t *testing.T) {
	t.Parallel()
	for _, voterCount := range []int{3, 5} {
		runCluster(t, 5, 1, func(c *testCluster) {
			c.createRegister(listIndexes(voterCount)...)
			c.requireQuiescence()
			old := []*vfs.MemFS{c.copyDisk(0), c.copyDisk(1), c.copyDisk(2)}
			c.requireSuccess(c.getNode(4).CreateGroup(c.newContext(requestTimeout), testShard, c.getIDs(4, 0, 1, 2), nil))
			c.requireQuiescence()
			c.partitionHosts(3, 4)
			c.incrementRegister(0, 0)
			time.Sleep(time.Minute) // The connections time out with the entries that they hold.
			c.network.Heal()
			current := c.replaceDisks(old...)
			c.requireUnavailable(0)
			c.replaceDisks(current...)
			c.incrementRegister(0, 1)
		})
	}
}

func TestStoresThatHaveCaughtUpAfterRollbacksSurvivePowerLoss(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		for index := range c.hosts {
			c.requireQuiescence()
			old := c.copyDisk(index)
			c.incrementRegister(0, index)
			c.requireQuiescence()
			c.rollBackHost(index, old)
			c.waitUntilSettled(index+1, 0, 1, 2)
		}
		c.requireQuiescence()
		c.replaceDisks(c.copyDisk(0), c.copyDisk(1), c.copyDisk(2))
		c.incrementRegister(0, 3)
	})
}

func TestRollbackIsRememberedAcrossRestartWithoutWitnesses(t *testing.T) {
	t.Parallel()
	runCluster(t, 4, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		c.requireQuiescence()
		old := []*vfs.MemFS{c.copyDisk(0), c.copyDisk(1), c.copyDisk(2)}
		c.incrementRegister(0, 0)
		c.requireSuccess(c.getNode(3).CreateGroup(c.newContext(requestTimeout), testShard, c.getIDs(3, 0, 1, 2), nil))
		c.requireQuiescence()
		current := c.replaceDisks(old...)
		c.requireUnavailable(0)
		c.crashHost(3)
		c.replaceDisks(c.copyDisk(0), c.copyDisk(1), c.copyDisk(2))
		c.requireUnavailable(0)
		c.replaceDisks(current...)
		c.incrementRegister(0, 1)
	})
}
