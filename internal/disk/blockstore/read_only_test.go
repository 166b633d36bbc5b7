package blockstore

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
)

// fillFileSystems makes the storage of hosts fail at the fence of another disk, while testDisk is idle.
func (c *testCluster) fillFileSystems(hosts ...hostNumber) {
	c.createDisk(2, hosts...)
	for _, number := range hosts {
		c.hosts[number].isFull.Store(true)
	}
	device := c.getObserver().Attach(2, testSizeBytes, 1)
	time.Sleep(time.Second)
	device.Close()
}

func TestDiskLeavesThreeFullHoldersUnderNotice(t *testing.T) {
	holders := []hostNumber{1, 2, 3}
	for _, event := range []string{"blocked write", "takeover", "restart"} {
		t.Run(event, func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 6, pinsGroups: true, linkRate: slowLinkRate}, func(t *testing.T, c *testCluster) {
				device := c.attachDisk(4, 1)
				c.fillDisk(device, 1)
				c.writeBlock(device, 1, 2)
				c.fillFileSystems(holders...)
				switch event {
				case "blocked write":
					requireError(t, device.WriteAt(c.newContext(time.Second), makeBlock(3), 0), context.DeadlineExceeded)
				case "takeover":
					device = c.hosts[5].store.Attach(testDisk, testSizeBytes, 2)
				case "restart":
					for _, number := range holders {
						c.crashHost(number)
						c.hosts[number].isFull.Store(true)
						c.startHost(number)
					}
				}
				for _, number := range holders {
					c.setLeaving(number, true)
				}
				time.Sleep(30 * time.Second)
				c.crashHosts(holders...)
				c.requireBlock(device, 1, 2)
				c.requireBlock(device, testBlockCount-1, 1)
				c.writeBlock(device, 0, 4)
				c.waitUntilReplicasAre(4, 5, 6)
				c.requireIdenticalReplicas(device)
			})
		})
	}
}

func TestFullHoldersServeReadsAndAreReplacedAndFreed(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 6, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(4, 1)
		c.fillDisk(device, 1)
		c.fillFileSystems(1, 2, 3)
		requireNoError(t, device.ReadAt(c.newContext(time.Second), make([]byte, blockSize), 0))
		requireNoError(t, c.getObserver().DeleteDisk(t.Context(), 2))
		c.waitUntilReplicasAre(4, 5, 6)
		for number := range hostNumber(3) {
			c.waitUntil("the full host is empty", func() bool { return c.hosts[number+1].store.GetUsage().UsedBytes == 0 })
		}
		c.requireBlock(device, testBlockCount-1, 1)
	})
}

func TestFailedWriteStartsReplacementOfFullHolders(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 6}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(4, 1)
		c.fillDisk(device, 1)
		time.Sleep(workqueue.AlignDelay(auditInterval) + time.Second)
		for number := range hostNumber(3) {
			c.hosts[number+1].isFull.Store(true)
		}
		if duration, limit := c.writeBlock(device, 0, 2), 2*withdrawalDelay; duration > limit {
			t.Fatalf("the write took %s, expected at most %s", duration, limit)
		}
		c.requireBlock(device, 1, 1)
	})
}

func TestReadOnlyReplicasAreNoEvidenceForRemoval(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		c.fillDisk(c.attachDisk(1, 1), 1)
		c.fillFileSystems(2, 3)
		c.setLeaving(1, true)
		time.Sleep(time.Minute)
		if record := c.readRecord(); !record.HasReplica(1) {
			t.Fatalf("record is %+v, expected it to keep the only writable replica", record)
		}
	})
}

// A writer that passed the old fences would get its batch acknowledged without the replica on host 4.
func TestRestartedReplicaRejectsSetVersionBelowItsLostFence(t *testing.T) {
	for _, isVerified := range []bool{false, true} {
		t.Run(fmt.Sprint("verified=", isVerified), func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 2, pinsGroups: true}, func(t *testing.T, c *testCluster) {
				device := c.attachDisk(1, 1)
				c.writeBlock(device, 0, 1)
				oldRecord, acknowledged := device.getState()
				oldFiles := c.copyDiskFiles(2)
				c.startHost(4)
				c.waitUntilReplicasAre(1, 2, 4)
				if c.crashHost(2); !isVerified {
					c.crashHosts(1, 4)
				}
				c.hosts[2].diskFS = oldFiles
				c.startHost(2)
				store := c.hosts[2].store
				c.waitUntil("the controller has compared the replicas", func() bool {
					status, err := store.handleSeal(t.Context(), 0, sealRequest{Disk: testDisk})
					return err == nil && status.Verified == isVerified
				})
				batch := replicastore.Batch{Stamp: replicastore.GetNextStamp(acknowledged), Previous: acknowledged}
				payload := replicastore.EncodeMessage(writeRequest{Disk: testDisk, Version: oldRecord.GetVersion(), Batch: batch}, nil)
				_, err := store.handleWrite(t.Context(), 0, payload)
				requireError(t, err, replicastore.ErrStaleSetVersion)
			})
		})
	}
}

// Only the new replicas can store the write in flight, so they are ahead of their sources when the VM moves.
func TestTakeoverFinishesWhenRebuildsAreAheadOfFullHolders(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 6, pinsGroups: true, linkRate: slowLinkRate}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(4, 1)
		c.fillDisk(device, 1)
		c.fillFileSystems(1, 2, 3)
		requireError(t, device.WriteAt(c.newContext(time.Second), makeBlock(2), 0), context.DeadlineExceeded)
		for number := range hostNumber(3) {
			c.setLeaving(number+1, true)
		}
		c.waitUntil("the new replicas have the write", func() bool {
			return !slices.ContainsFunc([]hostNumber{4, 5, 6}, func(host hostNumber) bool {
				return !c.readRecord().HasReplica(host) || !c.getStatus(1).Progress.IsBefore(c.getStatus(host).Progress)
			})
		})
		device = c.hosts[5].store.Attach(testDisk, testSizeBytes, 2)
		requireNoError(t, device.WaitUntilReady(c.newContext(lossTimeout)))
		c.crashHosts(1, 2, 3)
		c.requireBlock(device, testBlockCount-1, 1)
		c.waitUntilReplicasAre(4, 5, 6)
		c.requireIdenticalReplicas(device)
	})
}

func TestWholeReplicaAheadOfItsSourceIsPromotedIfAttachmentDoesNotFinish(t *testing.T) {
	for _, test := range []struct {
		name        string
		injectFault func(*testCluster)
		timeout     time.Duration
	}{
		{"crash of the source", func(c *testCluster) { c.crashHost(1) }, lossTimeout / 3},
		{"notice to the source", func(c *testCluster) { c.setLeaving(1, true) }, lossTimeout / 3},
		{"no fault", func(*testCluster) {}, lossTimeout},
	} {
		t.Run(test.name, func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 1, pinsGroups: true}, func(t *testing.T, c *testCluster) {
				c.rebuildHost2AheadOfUnfinishedAttachment()
				time.Sleep(lossTimeout / 3)
				test.injectFault(c)
				time.Sleep(test.timeout)
				if record := c.readRecord(); !slices.Contains(record.ListCompleteHosts(), 2) {
					t.Fatalf("record is %+v, expected host 2 to be complete", record)
				}
				c.requireIdenticalBlocks(2, map[int64]uint64{0: 2, testBlockCount - 1: 1})
			})
		})
	}
}

// rebuildHost2AheadOfUnfinishedAttachment starts the rebuild of a new replica, which has a batch that host 1 lacks.
func (c *testCluster) rebuildHost2AheadOfUnfinishedAttachment() {
	device := c.attachDisk(controlHosts[1], 1)
	c.fillDisk(device, 1)
	c.startHost(2)
	defer c.blockRebuilds(2)()
	c.waitUntil("host 2 has a batch", func() bool {
		c.writeBlock(device, 0, 2)
		return c.readRecord().HasReplica(2) && !c.getStatus(2).Progress.IsZero()
	})
	c.writeBlock(device, 0, 2)
	c.startUnacknowledgedWrite(device, controlHosts[1], 5, 2, 1)
	c.changeRecord(func(diskrecord.Version) diskrecord.Command { return diskrecord.Attach(c.hosts[1].id, 2, 1, 0) })
}

func TestForcedRecoveryFailsWhileEveryHolderIsReadOnly(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		c.fillDisk(c.attachDisk(1, 1), 1)
		c.fillFileSystems(1, 2, 3)
		requireError(t, c.getObserver().ForceRecoverDisk(c.newContext(10*time.Second), testDisk), context.DeadlineExceeded)
		c.startHost(4)
		c.startHost(5)
		requireNoError(t, c.getObserver().ForceRecoverDisk(c.newContext(2*time.Minute), testDisk))
		c.requireBlock(c.attachDisk(4, 2), 0, 1)
	})
}

// No other host can take a copy, and the record keeps host 4 because it counts as the second one.
func TestFormerHolderIsResynchronizedBesideReadOnlyTailHolder(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		c.fillDisk(device, 1)
		c.blockRebuilds(4)
		c.crashHosts(2, 3)
		c.writeBlock(device, 0, 2)
		c.hosts[4].isFull.Store(true)
		requireError(t, device.WriteAt(c.newContext(15*time.Second), makeBlock(3), 0), context.DeadlineExceeded)
		c.startHost(2)
		c.waitUntilComplete(2)
		c.writeBlock(device, 0, 4)
		c.requireIdenticalReplicas(device)
	})
}
