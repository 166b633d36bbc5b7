package blockstore

import (
	"testing"
	"time"
)

// A controller reads its local record. That lacks committed changes on a deposed leader, and on a
// new leader that has not applied its log again after a power loss.
func TestOutdatedControllerCannotVerifyRolledBackReplica(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		c.writeBlock(device, 0, 1)
		outdatedRecord, err := c.getObserver().readRecord(t.Context(), testDisk)
		requireNoError(t, err)
		c.crashHost(3)
		c.writeBlock(device, 0, 2)
		c.waitUntilReplicasAre(1, 2)
		snapshot := c.copyDiskFiles(1)
		c.writeBlock(device, 0, 3)
		c.crashHosts(1, 2)
		c.hosts[1].diskFS = snapshot
		c.startHost(1)
		c.startHost(3)
		time.Sleep(5 * time.Second)

		// Host 3 is no witness for host 1, because it was removed before the last two writes.
		result := newController(c.getObserver(), testDisk).inspectReplicas(c.newContext(time.Minute), outdatedRecord)
		if len(result.statuses) != 2 {
			t.Fatalf("%d replicas answered, expected those of hosts 1 and 3", len(result.statuses))
		}
		device = c.hosts[1].store.Attach(testDisk, testSizeBytes, 2)
		requireError(t, device.ReadAt(c.newContext(time.Minute), makeBlock(0), 0), ErrDiskLost)
		c.requireDiskStaysLost(1, 4)
		c.startHost(2)
		c.waitUntil("the disk is not lost", func() bool { return !c.readRecord().Lost })
		device = c.attachDisk(1, 5)
		c.requireBlock(device, 0, 3)
	})
}
