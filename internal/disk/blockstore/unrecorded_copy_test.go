package blockstore

import (
	"testing"
	"time"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/testing/knownbug"
)

// restartFullHoldersAfterLossOfObjects returns the device of epoch 2. Every recorded replica is backed. If clearsFormerHosts
// is set, the record does not name the full copies, as after a recovery without a replica of the disk group.
func restartFullHoldersAfterLossOfObjects(c *testCluster, clearsFormerHosts bool) *Device {
	c.backNewReplicas()
	c.crashHosts(1, 2, 3)
	device := c.attachDisk(4, 2)
	c.writeBlock(device, 5, 3)
	c.waitUntil("the full replicas are removed", func() bool { return len(c.readRecord().ListFullHosts()) == 0 })
	if clearsFormerHosts {
		_, err := c.getObserver().proposeCommand(c.newContext(time.Minute), testDisk, diskrecord.ClearFormerHosts(c.readRecord().GetVersion()))
		requireNoError(c.t, err)
	}
	loseBlockObjects(c)
	c.startHost(1)
	c.startHost(3)
	time.Sleep(2 * time.Minute)
	return device
}

func TestFormerFullCopiesSupplyLostObjects(t *testing.T) {
	runCheckpointCluster(t, func(t *testing.T, c *testCluster, _ *Device) {
		c.checkBlock(t, restartFullHoldersAfterLossOfObjects(c, false), testBlockCount-1, 1)
	})
}

func TestUnrecordedFullCopiesSupplyLostObjects(t *testing.T) {
	runCheckpointCluster(t, func(t *testing.T, c *testCluster, _ *Device) {
		device := restartFullHoldersAfterLossOfObjects(c, true)
		knownbug.ExpectFailure(t, "recovery-from-backed-replica", func(t testing.TB) { c.checkBlock(t, device, testBlockCount-1, 1) })
	})
}
