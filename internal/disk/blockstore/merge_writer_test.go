package blockstore

import (
	"context"
	"testing"
	"time"
)

// replaceHost3ByWaitingRebuild writes value 2 to block 0 until host 4 has a batch. Its rebuild waits for release.
func replaceHost3ByWaitingRebuild(c *testCluster, device *Device) (release func()) {
	release = c.blockRebuilds(4)
	c.crashHost(3)
	c.waitUntil("host 4 has a batch", func() bool {
		c.writeBlock(device, 0, 2)
		return c.readRecord().HasReplica(4) && !c.getStatus(4).Progress.IsZero()
	})
	return release
}

// attachBesideTailHolder returns a device whose disk has one complete replica, on host 1. Host 2 has a removed copy,
// and host 4 has the later writes: value 3 of block 1. Rebuilds on host 4 are blocked until its restart.
func attachBesideTailHolder(c *testCluster) *Device {
	device := c.attachDisk(controlHosts[1], 1)
	c.fillDisk(device, 1)
	replaceHost3ByWaitingRebuild(c, device)
	c.crashHost(2)
	c.writeBlock(device, 1, 3)
	return device
}

func TestWriterOutlastsLastCompleteReplicaBesideRestartedTailHolder(t *testing.T) {
	for name, sendRequest := range map[string]func(*testCluster, *Device){
		"write": func(c *testCluster, device *Device) { c.writeBlock(device, 2, 4) },
		"read":  func(c *testCluster, device *Device) { c.requireBlock(device, 2, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(_ *testing.T, c *testCluster) {
				device := attachBesideTailHolder(c)
				c.crashHosts(1, 4)
				c.startHost(4)
				c.startHost(2)
				sendRequest(c, device)
				c.requireBlock(device, 0, 2)
				c.requireBlock(device, 1, 3)
				c.requireBlock(device, testBlockCount-1, 1)
			})
		})
	}
}

func attachBesideRolledBackTailHolder(c *testCluster) *Device {
	device := attachBesideTailHolder(c)
	outdatedFiles := c.copyDiskFiles(4)
	c.writeBlock(device, 1, 4)
	c.crashHosts(1, 4)
	c.hosts[4].diskFS = outdatedFiles
	c.startHost(4)
	c.startHost(2)
	return device
}

func TestRolledBackTailHolderDoesNotMergeBesideRunningWriter(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := attachBesideRolledBackTailHolder(c)
		requireError(t, device.WriteAt(c.newContext(2*time.Minute), makeBlock(5), 0), ErrDiskLost)
	})
}

func TestReadDoesNotVerifyRolledBackTailHolder(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := attachBesideRolledBackTailHolder(c)
		requireError(t, device.ReadAt(c.newContext(2*time.Minute), makeBlock(0), blockSize), ErrDiskLost)
	})
}

// The full volume keeps host 4 from storing the batch that would record its gap.
func TestWriterDoesNotVerifyTailHolderThatLacksItsLastBatch(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := attachBesideRolledBackTailHolder(c)
		c.hosts[4].isFull.Store(true)
		requireError(t, device.WriteAt(c.newContext(lossTimeout/2), makeBlock(5), 0), context.DeadlineExceeded)
		if status := c.getStatus(4); status.Verified {
			t.Errorf("the replica at %s is verified, although it lacks an acknowledged write", status.Progress)
		}
	})
}
