package blockstore

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"
)

// requireDiskAfterInterruptedWrite requires the acknowledged value 1 in every block, except that block 0 may have the
// unacknowledged value 2. It returns the value of block 0.
func (c *testCluster) requireDiskAfterInterruptedWrite(device *Device) uint64 {
	c.t.Helper()
	data, value := makeBlock(0), uint64(1)
	requireNoError(c.t, device.ReadAt(c.newContext(time.Minute), data, 0))
	if bytes.Equal(data, makeBlock(2)) {
		value = 2
	}
	c.requireBlock(device, 0, value)
	for index := int64(1); index < testBlockCount; index++ {
		c.requireBlock(device, index, 1)
	}
	return value
}

// requireDataOrCorruption requires that a read of block index returns expected or ErrCorrupt.
func (c *testCluster) requireDataOrCorruption(device *Device, index int64, expected []byte) {
	c.t.Helper()
	data := make([]byte, blockSize)
	err := device.ReadAt(c.newContext(time.Minute), data, index*blockSize)
	if !errors.Is(err, ErrCorrupt) && (err != nil || !bytes.Equal(data, expected)) {
		c.t.Fatalf("block %d begins with %x (error: %v), expected %x or ErrCorrupt", index, data[:8], err, expected[:8])
	}
}

// requireRepairedReplicas waits for three undamaged replicas, which must have the content of device.
func (c *testCluster) requireRepairedReplicas(device *Device) {
	c.t.Helper()
	c.waitUntilReplicasAreUndamaged()
	c.requireIdenticalReplicas(device)
}

// Host 1 is a batch ahead and has lost only its table, so its undo log supplies that batch to the restarted host 2.
// If host 3 is removed, it lacks the acknowledged value of block 1.
func TestRestartedReplicaReceivesBatchThatUndoLogRestores(t *testing.T) {
	runBesideDamagedLastBatch(t, true, func(_ *testing.T, c *testCluster, absence host3Absence) {
		device := c.attachDisk(2, 2)
		value := c.requireDiskAfterInterruptedWrite(device)
		if !absence.isRemoved {
			c.startHost(3)
		}
		c.requireRepairedReplicas(device)
		c.requireBlock(device, 0, value)
		c.requireDiskAfterInterruptedWrite(device)
	})
}

// Host 2 returns with files that lack the acknowledged value of block 1, and host 1 has lost its table.
func TestBatchThatUndoLogRestoresDoesNotConfirmRolledBackReplica(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true, losesOnlyTable: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		c.fillDisk(device, 1)
		c.writeBlock(device, 1, 3)
		oldFiles := c.copyDiskFiles(2)
		c.writeBlock(device, 1, 1)
		c.crashHosts(2, 3)
		requireError(t, device.WriteAt(c.newContext(100*time.Millisecond), makeBlock(2), 0), context.DeadlineExceeded)
		c.loseTable(1)
		c.hosts[2].diskFS = oldFiles
		c.startHost(2)
		device = c.attachDisk(2, 2)
		c.requireDataOrCorruption(device, 1, makeBlock(1))
		c.startHost(3)
		c.requireRepairedReplicas(device)
		c.requireDiskAfterInterruptedWrite(device)
	})
}

// Host 1 has lost only the data of its write in flight, and restarts after lagTimeout has expired for host 2.
func TestUndoLogRestoresCorruptBatchWhenDamagedHostRestarts(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true, hasWitness: true}, func(_ *testing.T, c *testCluster) {
		restartHost1WithCorruptBatch(c)
		c.startHost(3)
		c.waitUntil("the disk is not lost", func() bool { return !c.readRecord().Lost })
		device := c.attachDisk(2, 2)
		c.requireBlock(device, 0, 2)
		c.requireDiskAfterInterruptedWrite(device)
		c.requireRepairedReplicas(device)
	})
}

// Host 3 has missed a batch. The undo logs of hosts 1 and 2 record which blocks that batch wrote.
func TestUndoLogProvesFormerCopyCurrentAfterLossOfBothTables(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true, losesOnlyTable: true}, func(_ *testing.T, c *testCluster) {
		device := c.attachDisk(controlHosts[1], 1)
		c.fillDisk(device, 1)
		c.crashHost(3)
		c.writeBlock(device, 0, 2)
		c.loseTable(1)
		c.loseTable(2)
		c.startHost(3)
		c.startHost(4)
		time.Sleep(2 * time.Minute)
		c.requireBlock(device, 0, 2)
		c.requireDiskAfterInterruptedWrite(device)
		c.requireRepairedReplicas(device)
	})
}
