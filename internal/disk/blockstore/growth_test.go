package blockstore

import (
	"bytes"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/placement"
)

const (
	// The grown disk ends within an extent, in a table chunk that its first replicas have no room for.
	grownBlockCount = 20000
	grownSizeBytes  = grownBlockCount * blockSize
)

func (c *testCluster) growDisk(sizeBytes int64) error {
	return c.getObserver().GrowDisk(c.newContext(time.Minute), testDisk, sizeBytes, func() error { return nil })
}

func (c *testCluster) attachGrownDisk(sizeBytes int64, epoch ids.Epoch) *Device {
	device := c.hosts[controlHosts[1]].store.Attach(testDisk, sizeBytes, epoch)
	requireNoError(c.t, device.WaitUntilReady(c.newContext(time.Minute)))
	return device
}

func (c *testCluster) requireOnEveryReplica(index int64, value uint64) {
	c.t.Helper()
	for _, host := range c.readRecord().ListCompleteHosts() {
		replica, err := c.hosts[host].store.engine.GetReplica(testDisk)
		requireNoError(c.t, err)
		blocks, _, err := replica.ReadBlocks(index, 1)
		if requireNoError(c.t, err); !bytes.Equal(blocks[0].Data, makeBlock(value)) {
			c.t.Fatalf("block %d on host %s has stamp %s, expected value %d", index, host, blocks[0].Stamp, value)
		}
	}
}

func TestGrowthReachesReplicasThatCrashedOrWereRemoved(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true, capacityBytes: 2 * grownSizeBytes}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(controlHosts[1], 1)
		c.fillDisk(device, 1)
		c.crashHost(3)
		c.writeBlock(device, 0, 2)
		c.waitUntilReplicasAre(1, 2)
		requireNoError(t, c.growDisk(grownSizeBytes))
		for _, host := range []hostNumber{1, 2} { // Neither has a record with the size yet.
			c.crashHost(host)
			c.startHost(host)
		}
		c.writeBlock(device, 1, 3)
		requireError(t, device.WriteAt(t.Context(), makeBlock(9), testSizeBytes), ErrInvalidArgument)
		device = c.attachGrownDisk(grownSizeBytes, 2)
		c.requireBlock(device, testBlockCount, 0)
		c.writeBlock(device, grownBlockCount-1, 4)
		c.startHost(3)
		c.waitUntilReplicasAre(1, 2, 3)
		c.requireIdenticalReplicas(device)
		c.requireOnEveryReplica(1, 3)
		c.requireOnEveryReplica(grownBlockCount-1, 4)
		for host := range hostNumber(3) {
			if usedBytes := c.hosts[host+1].store.GetUsage().UsedBytes; usedBytes != grownSizeBytes {
				t.Fatalf("host %d uses %d bytes, expected %d", host+1, usedBytes, grownSizeBytes)
			}
		}
	})
}

func TestRefusedGrowthChangesNothing(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true, capacityBytes: 2 * grownSizeBytes}, func(t *testing.T, c *testCluster) {
		release, err := c.hosts[3].store.ReserveSpace(grownSizeBytes + blockSize)
		requireNoError(t, err)
		requireError(t, c.growDisk(grownSizeBytes), placement.ErrNoCapacity)
		if c.readRecord().SizeBytes != testSizeBytes {
			t.Fatalf("record is %+v, expected its first size", c.readRecord())
		}
		releaseOther, err := c.hosts[1].store.ReserveSpace(grownSizeBytes + blockSize)
		requireNoError(t, err)
		release()
		releaseOther()
		requireNoError(t, c.growDisk(grownSizeBytes))
		_, err = c.hosts[1].store.ReserveSpace(grownSizeBytes + blockSize)
		requireError(t, err, ErrNoCapacity)
	})
}

func TestAttachmentRepeatsALostGrowth(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true, capacityBytes: 2 * grownSizeBytes}, func(t *testing.T, c *testCluster) {
		c.writeBlock(c.attachGrownDisk(grownSizeBytes, 1), grownBlockCount-1, 1)
		if c.requireOnEveryReplica(grownBlockCount-1, 1); c.readRecord().SizeBytes != grownSizeBytes {
			t.Fatalf("record is %+v, expected %d bytes", c.readRecord(), grownSizeBytes)
		}
	})
}

func TestSmallerCheckpointsBackAGrownDisk(t *testing.T) {
	runCheckpointCluster(t, func(t *testing.T, c *testCluster, _ *Device) {
		const partialBytes, finalBytes = testSizeBytes + 3*blockSize, 2 * testSizeBytes
		requireNoError(t, c.growDisk(partialBytes))
		c.writeBlock(c.attachGrownDisk(partialBytes, 2), testBlockCount, 3)
		small := c.pinCheckpoint("small")
		expectedSmall := c.readCheckpoint(small)
		requireNoError(t, c.growDisk(finalBytes))
		device := c.attachGrownDisk(finalBytes, 3)
		c.writeBlock(device, 2*testBlockCount-1, 4)
		if latest := c.readRecord().Checkpoints.Latest; latest.Version != small.Version || len(expectedSmall) != partialBytes {
			t.Fatalf("checkpoint is %+v, expected %+v with %d bytes", latest, small, partialBytes)
		}
		c.revokeFirstHolders()
		c.waitUntil("the holders have no files", func() bool { return c.countReplicaFiles(1, 2, 3) == 0 })
		c.waitUntilFull()
		c.requireFilledDisk(device)
		c.requireBlock(device, testBlockCount+3, 0)
		c.requireOnEveryReplica(testBlockCount, 3)
		c.requireOnEveryReplica(2*testBlockCount-1, 4)
		expected := make([]byte, finalBytes)
		requireNoError(t, device.ReadAt(t.Context(), expected, 0))
		if !bytes.Equal(c.readCheckpoint(c.pinCheckpoint("large")), expected) || !bytes.Equal(c.readCheckpoint(small), expected[:partialBytes]) {
			t.Fatal("a checkpoint differs from the disk")
		}
	})
}
