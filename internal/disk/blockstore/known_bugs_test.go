package blockstore

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/disk/replicastore"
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

// attachBesideDamagedReplica requires every block but the first, to which host 1 alone had a write in flight.
func attachBesideDamagedReplica(c *testCluster, faults ...func(hostNumber)) *Device {
	interruptWriteAndDamageHost1(c, faults...).Close()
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
	return device
}

func TestFormerCopiesRepairBlocksAfterTakeoverFromDamagedReplica(t *testing.T) {
	for _, damage := range []string{"table", "table and key", "table and slots"} {
		t.Run(damage, func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(_ *testing.T, c *testCluster) {
				faults := map[string][]func(hostNumber){"table and key": {c.zeroJournalKey}, "table and slots": {c.zeroSlots}}[damage]
				c.requireBlock(attachBesideDamagedReplica(c, append(faults, c.zeroTable)...), 0, 1)
			})
		})
	}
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

// Host 4 stores every batch, but its rebuild never starts.
func TestFormerHolderIsResynchronizedBesideStalledTailHolder(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		c.fillDisk(device, 1)
		c.blockRebuilds(4)
		c.crashHosts(2, 3)
		c.writeBlock(device, 0, 2)
		c.startHost(2)
		time.Sleep(5 * time.Minute)
		c.writeBlock(device, 0, 4)
		c.requireIdenticalReplicas(device)
		if hosts := c.readRecord().ListCompleteHosts(); !slices.Contains(hosts, 2) {
			t.Errorf("complete replicas are on %v, expected one on host 2", hosts)
		}
	})
}

// Host 3 has copied every block that it lacked, and cannot read the record to end its resync before its sources crash.
func TestResyncThatHasEveryBlockCompletesWithoutSource(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true, linkRate: slowLinkRate}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		c.fillDisk(device, 1)
		c.crashHost(3)
		c.fillDisk(device, 2)
		for range 3 {
			c.writeBlock(device, 0, 2)
		}
		c.startHost(3)
		c.waitUntil("host 3 copies its gap", func() bool {
			worker := c.hosts[3].store.getWorker(testDisk)
			return worker != nil && worker.copiedBytes.Load() > 0 && !c.getStatus(3).First.IsZero()
		})
		for _, host := range controlHosts {
			c.setBlocked(3, host, true)
		}
		c.waitUntil("host 3 has every block", func() bool {
			return !slices.ContainsFunc(c.readLocalBlocks(3), func(block replicastore.Block) bool { return !bytes.Equal(block.Data, makeBlock(2)) })
		})
		c.crashHosts(1, 2)
		c.network.Heal()
		time.Sleep(time.Minute)
		err := c.getObserver().ForceRecoverDisk(c.newContext(time.Minute), testDisk)
		requireNoError(t, err)
		c.startHost(4)
		device = c.attachDisk(3, 2)
		for index := range int64(testBlockCount) {
			c.requireBlock(device, index, 2)
		}
	})
}

// The faults are those of TestResyncDoesNotOverwriteMergeSourceWithUndetectedDamage, but host 4 is cut off beyond lossTimeout.
func TestFormerCopyRepairsBlocksAfterLongAbsenceOfTailHolder(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device, release := damageSourceOfIsolatedTailHolder(c)
		time.Sleep(4 * lossTimeout)
		c.network.Heal()
		release()
		time.Sleep(time.Minute)
		for index := range int64(testBlockCount) {
			c.checkBlock(t, device, index, 1)
		}
	})
}

func TestLeaderThatIsCutFromWriterAddsNoUnreachableReplica(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 9, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		c.cutLeaderFromHost(1)
		for _, host := range []hostNumber{2, 5, 8} {
			c.setBlocked(1, host, true)
			c.setBlocked(host, 1, true)
		}
		c.writeBlock(device, 0, 1)
		removalVersion, maxDuration := c.readRecord().RemovalVersion, time.Duration(0)
		for range 300 {
			time.Sleep(200 * time.Millisecond)
			maxDuration = max(maxDuration, c.writeBlock(device, 0, 2))
		}
		c.requireBlock(device, 0, 2)
		hasRemoval := c.readRecord().RemovalVersion != removalVersion
		if hasRemoval || maxDuration > time.Second {
			t.Errorf("the slowest write took %s with hasRemoval=%t, expected at most 1 s and no further removal", maxDuration, hasRemoval)
		}
	})
}
