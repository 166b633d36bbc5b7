package blockstore

import (
	"testing"
	"time"

	"evac/internal/disk/replicastore"
)

// The only replica has restarted, so it does not know that its last batch is acknowledged.
func TestDiskLeavesItsHostAlthoughItsLastWriteIsUnreadable(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 1, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		const notice, unreadableIndex = 30 * time.Second, replicastore.ExtentBlockCount - 1
		device := c.attachDisk(1, 1)
		c.writeBlock(device, 0, 1)
		c.writeBlock(device, unreadableIndex, 2)
		c.crashHost(1)
		c.startHost(1)
		c.hosts[1].unreadableDataOffset.Store((1 + unreadableIndex) * blockSize)
		if !c.readLocalBlocks(1)[unreadableIndex].Unavailable {
			t.Fatalf("block %d is readable", unreadableIndex)
		}
		c.startHost(2)
		c.startHost(3)
		c.setLeaving(1, true)
		c.hosts[1].monitor.SetLeaving(true, time.Now().Add(notice))
		time.Sleep(notice)
		c.crashHost(1)
		c.requireBlock(c.attachDisk(2, 2), 0, 1)
	})
}
