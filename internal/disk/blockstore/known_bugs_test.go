package blockstore

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/testing/knownbug"
)

// checkBlock reports to t unless the block has one of values.
func (c *testCluster) checkBlock(t testing.TB, device *Device, index int64, values ...uint64) {
	data := make([]byte, blockSize)
	if err := device.ReadAt(c.newContext(10*time.Second), data, index*blockSize); err != nil {
		t.Errorf("read block %d: %v", index, err)
	} else if !slices.ContainsFunc(values, func(value uint64) bool { return bytes.Equal(data, makeBlock(value)) }) {
		c.t.Errorf("block %d has none of the values %v", index, values) // A wrong value is no known bug.
	}
}

func TestFormerCopiesRepairBlocksAfterTakeoverFromDamagedReplica(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		damageHost1AndIsolateOthers(c).Close()
		c.crashHosts(2, 3)
		c.network.Heal()
		device := c.attachDisk(4, 2)
		c.waitUntilReplicasAre(1, 4)
		c.startHost(2)
		c.startHost(3)
		time.Sleep(time.Minute)
		for index := int64(1); index < testBlockCount; index++ {
			c.requireBlock(device, index, 1)
		}
		knownbug.ExpectFailure(t, "takeover-from-damaged-replica", func(t testing.TB) { c.checkBlock(t, device, 0, 1) })
	})
}

// discardWriteOfFullReplicas returns a device on a backed replica, whose takeover has discarded value 3 of blocks 7 to 9.
func discardWriteOfFullReplicas(c *testCluster) (device *Device, backedHosts []hostNumber) {
	device = c.attachDisk(1, 2)
	c.backNewReplicas()
	backedHosts = subtractHosts(c.readRecord().ListHosts(), 1, 2, 3)
	for _, host := range backedHosts {
		c.setBlocked(1, host, true)
	}
	requireError(c.t, device.WriteAt(c.newContext(20*time.Millisecond), slices.Repeat(makeBlock(3), 3), 7*blockSize), context.DeadlineExceeded)
	c.crashHosts(1, 2, 3)
	return c.attachDisk(backedHosts[0], 3), backedHosts
}

// loseBlockObjects returns once the loss is recorded and the full replica on host 2 is back.
func loseBlockObjects(c *testCluster) {
	c.deleteBlockObjects()
	c.options.bucket.SetFaults(objectstoretest.Faults{})
	c.waitUntil("the record reports the lost objects", func() bool { return c.readRecord().Checkpoints.NeedsRewrite })
	c.startHost(2)
}

func TestFullReplicaSuppliesValueBeforeDiscardedWriteAfterSecondAttachment(t *testing.T) {
	runCheckpointCluster(t, func(t *testing.T, c *testCluster, _ *Device) {
		_, backedHosts := discardWriteOfFullReplicas(c)
		device := c.attachDisk(backedHosts[1], 4)
		loseBlockObjects(c)
		c.requireBlock(device, 6, 1)
		c.requireBlock(device, 7, 1)
	})
}
