package blockstore

import (
	"fmt"
	"testing"
	"time"
)

// Host 3 is revoked, and host 4 replaces it. Host 1 then crashes for good, and host 2 restarts.
func TestNewRebuildingReplicaConfirmsRestartedOneUnlessItIsOld(t *testing.T) {
	for _, isRolledBack := range []bool{false, true} {
		t.Run(fmt.Sprint("rollback=", isRolledBack), func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true, linkRate: slowLinkRate}, func(_ *testing.T, c *testCluster) {
				device := c.attachDisk(1, 1)
				c.fillDisk(device, 1)
				oldFiles := c.copyDiskFiles(2)
				c.setLeaving(3, true)
				c.waitUntil("host 3 is removed", func() bool { return !c.readRecord().HasReplica(3) })
				c.writeBlock(device, 0, 2)
				if c.crashHosts(1, 2, 3); isRolledBack {
					c.hosts[2].diskFS = oldFiles
				}
				if c.startHost(2); isRolledBack {
					c.requireUnavailableDisk(4)
				} else {
					c.requireBlock(c.attachDisk(4, 2), 0, 2)
				}
			})
		})
	}
}

// Host 3 has not restarted since its removal, and has exactly the batches to which host 2 is rolled back.
func TestResyncThatHasReceivedNoBatchConfirmsNoReplica(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		c.writeBlock(device, 0, 1)
		oldFiles := c.copyDiskFiles(2)
		c.network.Isolate(c.hosts[3].id)
		c.waitUntilReplicasAre(1, 2)
		c.writeBlock(device, 0, 2)
		c.hosts[3].store.incomingCopies.tryAcquire(t.Context(), 0) // A last copy delays the resync.
		c.network.Heal()
		c.waitUntil("host 3 is in the set again", func() bool { return c.readRecord().HasReplica(3) })
		c.crashHosts(1, 2)
		c.hosts[2].diskFS = oldFiles
		c.startHost(2)
		c.requireUnavailableDisk(3)
	})
}

func (c *testCluster) requireUnavailableDisk(host hostNumber) {
	c.t.Helper()
	if c.hosts[host].store.Attach(testDisk, testSizeBytes, 2).WaitUntilReady(c.newContext(time.Minute)) == nil {
		c.t.Fatalf("the attachment succeeded under record %+v, expected no trusted replica", c.readRecord())
	}
}
