package blockstore

import (
	"bytes"
	"context"
	"testing"
	"time"
)

func TestRebuildCopiesValueThatWriteInFlightHasReplaced(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(3, 1)
		c.fillDisk(device, 1)
		release := c.blockRebuilds(4)
		c.crashHost(2)
		c.waitUntil("host 4 has joined", func() bool { return c.readRecord().HasReplica(4) })
		c.writeBlock(device, 1, 2)
		_, acknowledged := device.getState()
		c.setBlocked(3, 1, true)
		requireError(t, device.WriteAt(c.newContext(100*time.Millisecond), makeBlock(3), 0), context.DeadlineExceeded)
		c.crashHost(3)
		release()
		c.waitUntilReplicasAre(1, 4)
		blocks, status, err := c.getTestReplica(4).ReadEarlierBlocks([]int64{0}, acknowledged)
		requireNoError(t, err)
		if !acknowledged.IsBefore(status.Progress) || !bytes.Equal(blocks[0].Data, makeBlock(1)) {
			t.Fatalf("replica at %s has block 0 as of %s with Corrupt=%t, expected a later progress and value 1", status.Progress, acknowledged, blocks[0].Corrupt)
		}
	})
}
