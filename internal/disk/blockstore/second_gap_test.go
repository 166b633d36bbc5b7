package blockstore

import (
	"context"
	"testing"
	"time"
)

// reconnectTailHolderAfterTakeover returns the device of epoch 3. Host 4 has the tail, with value 2 in block 0, and
// host 2 has the older blocks. The last complete replica has crashed during a takeover, while host 4 was cut off.
func reconnectTailHolderAfterTakeover(c *testCluster, hasDiscardedWrite bool) *Device {
	device := c.attachDisk(4, 1)
	c.fillDisk(device, 1)
	release := c.blockRebuilds(4)
	c.crashHosts(2, 3)
	c.writeBlock(device, 0, 2)
	c.requireBlock(device, 0, 2)
	time.Sleep(2 * time.Second)
	c.isolateHosts(4)
	if hasDiscardedWrite {
		requireError(c.t, device.WriteAt(c.newContext(100*time.Millisecond), makeBlock(3), blockSize), context.DeadlineExceeded)
	}
	c.startHost(5)
	c.isolateHosts(4)
	releaseSuccessor := c.blockRebuilds(5)
	c.hosts[5].store.Attach(testDisk, testSizeBytes, 2)
	time.Sleep(2 * time.Second)
	c.crashHost(1)
	c.network.Heal()
	time.Sleep(5 * time.Second)
	c.startHost(2)
	release()
	releaseSuccessor()
	time.Sleep(2 * time.Minute)
	return c.hosts[5].store.Attach(testDisk, testSizeBytes, 3)
}

func TestReturningTailHolderMergesAfterTakeover(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		c.checkBlock(t, reconnectTailHolderAfterTakeover(c, false), 0, 2)
	})
}

// The takeover's batch reaches the holder in nine of ten clusters, so every one of clusterCount must recover.
func TestReturningTailHolderWithDiscardedWriteMergesAfterTakeover(t *testing.T) {
	const clusterCount = 8
	for range clusterCount {
		runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
			device := reconnectTailHolderAfterTakeover(c, true)
			requireNoError(t, device.WaitUntilReady(c.newContext(time.Minute)))
			c.requireBlock(device, 0, 2)
			c.checkBlock(t, device, 1, 1, 3)
		})
	}
}
