package blockstore

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/objectstore/objectstoretest"
)

func TestWritesContinueOnLeavingHostsIfNoOtherHasRoom(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		_, err := c.hosts[4].store.ReserveSpace(8 * testSizeBytes)
		requireNoError(t, err)
		device := c.attachDisk(3, 1)
		c.setLeaving(1, true)
		c.setLeaving(2, true)
		time.Sleep(time.Second)
		if first, second := c.writeBlock(device, 0, 1), c.writeBlock(device, 0, 2); first > 3*time.Second || second > 100*time.Millisecond {
			t.Fatalf("the writes took %s and %s, expected only the first to wait for another host", first, second)
		}
	})
}

func TestSecondHostWithoutRoomDoesNotStopDiskThatNeverHadTwoCopies(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 1, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		c.writeBlock(device, 0, 1)
		c.options.capacityBytes = blockSize
		c.startHost(2)
		if duration := c.writeBlock(device, 0, 2); duration > 3*time.Second {
			t.Fatalf("the write took %s, expected at most 3 s", duration)
		}
	})
}

func TestCrashedHolderJustifiesNoRemovalOfSecondCopy(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(controlHosts[1], 1)
		c.blockRebuilds(4)
		c.setLeaving(3, true)
		c.waitUntil("host 4 has replaced host 3", func() bool { return slices.Equal(c.readRecord().ListHosts(), []hostNumber{1, 2, 4}) })
		c.writeBlock(device, 0, 1)
		c.network.Isolate(c.hosts[1].id)
		written := make(chan error, 1)
		go func() { written <- device.WriteAt(t.Context(), makeBlock(2), 0) }()
		time.Sleep(time.Second)
		c.crashHost(2)
		time.Sleep(2 * time.Second)
		if !c.readRecord().HasReplica(1) {
			t.Fatal("host 1 was removed on the confirmation of the crashed host 2")
		}
		c.network.Heal()
		requireNoError(t, <-written)
	})
}

func TestLeaderAddsNoReplicaThatWriterCannotReach(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 9, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		for _, host := range []hostNumber{2, 5, 8} {
			c.setBlocked(1, host, true)
			c.setBlocked(host, 1, true)
		}
		c.writeBlock(device, 0, 1)
		for range 300 {
			time.Sleep(200 * time.Millisecond)
			if duration := c.writeBlock(device, 0, 2); duration > time.Second {
				t.Fatalf("a write took %s after the removal of the unreachable replica", duration)
			}
		}
		if hosts := c.readRecord().ListCompleteHosts(); len(hosts) != 3 {
			t.Fatalf("complete replicas are on %v, expected three hosts", hosts)
		}
	})
}

func TestHungDeviceDelaysOneReadAndLosesItsReplica(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		c.fillDisk(device, 1)
		c.hosts[1].isStalled.Store(true)
		c.hosts[1].stallsReads.Store(true)
		start := time.Now()
		for index := range int64(4) {
			c.requireBlock(device, index, 1)
		}
		if duration := time.Since(start); duration > 2*readTimeout || slices.Contains(c.readRecord().ListCompleteHosts(), 1) {
			t.Fatalf("four reads took %s under record %+v, expected one timeout and the removal of host 1", duration, c.readRecord())
		}
	})
}

func TestFailedWriteOfWholeExtentMakesReplicasReadOnly(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		record, head := c.attachDisk(1, 1).getState()
		c.hosts[2].isFull.Store(true)
		batch := buildBatch([]pendingWrite{{data: slices.Repeat(makeBlock(1), extentBytes/blockSize)}}, head)
		if err := c.getTestReplica(2).WriteBatch(t.Context(), record.GetVersion(), batch, true); err == nil || c.hosts[2].store.GetUsage().WriteError == nil {
			t.Fatalf("the write returned %v and left host 2 writable", err)
		}
	})
}

func TestUndeletableReplicaIsNotCountedOnceItIsRedundant(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		c.fillDisk(device, 1)
		c.hosts[3].isFull.Store(true)
		c.hosts[3].failsRemovals.Store(true)
		c.writeBlock(device, 0, 2)
		c.setLeaving(3, true)
		c.waitUntil("host 3 counts no replica", func() bool { return len(c.hosts[3].store.GetUsage().Replicas) == 0 })
		if len(c.hosts[3].store.engine.ListReplicas()) == 0 {
			t.Fatal("the files were deleted despite the fault")
		}
	})
}

func TestFormerCopyOfGrownDiskStaysWithinCapacity(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		c.fillDisk(device, 1)
		_, err := c.hosts[3].store.ReserveSpace(7 * testSizeBytes)
		requireNoError(t, err)
		c.network.Isolate(c.hosts[3].id)
		c.writeBlock(device, 0, 2)
		requireNoError(t, c.getObserver().GrowDisk(t.Context(), testDisk, 2*testSizeBytes, func() error { return nil }))
		c.network.Heal()
		time.Sleep(2 * auditInterval)
		if usage := c.hosts[3].store.GetUsage(); usage.UsedBytes > usage.CapacityBytes {
			t.Fatalf("host 3 uses %d of %d bytes", usage.UsedBytes, usage.CapacityBytes)
		}
	})
}

func TestFillSkipsStoreThatIsKnownToBeSilent(t *testing.T) {
	runCheckpointCluster(t, func(t *testing.T, c *testCluster, _ *Device) {
		disks := []ids.VMID{2, 3, 4, 5, 6, 7, 8}
		for _, disk := range disks {
			c.createDisk(disk, 1, 2, 3)
			requireNoError(t, c.getObserver().Attach(disk, testSizeBytes, 1).WriteAt(t.Context(), makeBlock(1), 0))
			_, err := c.getObserver().PinCheckpoint(c.newContext(time.Minute), disk, "written")
			requireNoError(t, err)
		}
		c.options.bucket.SetFaults(objectstoretest.Faults{Latency: time.Hour})
		start := time.Now()
		c.revokeFirstHolders()
		c.waitUntil("host 1 has no replica", func() bool { return len(c.hosts[1].store.GetUsage().Replicas) == 0 })
		if duration := time.Since(start); duration > 25*time.Second {
			t.Fatalf("eight disks took %s to leave, expected one timeout of the store for all", duration)
		}
	})
}

// Hosts 1 and 2 have a deadline, and hosts 4 and 5 have no room.
func TestNoWriteIsAcknowledgedOnlyOnHostsWithDeadlines(t *testing.T) {
	for _, isRemovedBefore := range []bool{false, true} {
		t.Run(fmt.Sprint("is_removed_before=", isRemovedBefore), func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 5, pinsGroups: true}, func(t *testing.T, c *testCluster) {
				for _, host := range []hostNumber{4, 5} {
					_, err := c.hosts[host].store.ReserveSpace(8 * testSizeBytes)
					requireNoError(t, err)
				}
				device := c.attachDisk(controlHosts[1], 1)
				c.fillDisk(device, 1)
				if isRemovedBefore {
					c.network.Isolate(c.hosts[3].id)
					c.waitUntilReplicasAre(1, 2)
				}
				for _, host := range []hostNumber{1, 2} {
					c.hosts[host].monitor.SetLeaving(true, time.Now().Add(time.Minute))
				}
				time.Sleep(time.Second)
				c.network.Isolate(c.hosts[3].id)
				requireError(t, device.WriteAt(c.newContext(50*time.Second), makeBlock(2), 0), context.DeadlineExceeded)
				if isRemovedBefore {
					return
				}
				c.crashHosts(1, 2)
				c.network.Heal()
				c.startHost(6)
				c.waitUntilReplicasAre(3, 6)
				c.requireBlock(c.attachDisk(3, 2), 1, 1)
			})
		})
	}
}

// cutLeaderFromHost leaves the other voters in contact with host.
func (c *testCluster) cutLeaderFromHost(host hostNumber) {
	for _, voter := range controlHosts {
		c.hosts[voter].monitor.Watch(c.hosts[host].id)
		if _, info, _ := diskrecord.Type.GetLocal(c.hosts[voter].groups, testDisk); info.IsLeader {
			c.setBlocked(voter, host, true)
			c.setBlocked(host, voter, true)
		}
	}
}

func TestLeaderReportsNoLossWhileAnotherVoterHearsHolder(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		c.writeBlock(c.attachDisk(3, 1), 0, 1)
		for host := range hostNumber(3) {
			c.cutLeaderFromHost(host + 1)
		}
		if time.Sleep(2 * lossTimeout); c.readRecord().Lost {
			t.Fatal("the disk is reported lost, although only the leader is cut from its holders")
		}
		c.crashHosts(1, 2, 3)
		c.waitUntil("the disk is lost", func() bool { return c.readRecord().Lost })
	})
}

func TestLeaderRemovesNoReplicaThatAnotherVoterHears(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		c.writeBlock(c.attachDisk(3, 1), 0, 1)
		c.cutLeaderFromHost(3)
		if time.Sleep(20 * time.Second); !c.readRecord().HasReplica(3) {
			t.Fatal("host 3 was removed, although only the leader is cut from it")
		}
		c.crashHost(3)
		c.waitUntilReplicasAre(1, 2, 4)
	})
}

func TestHungDeviceDelaysTakeoverByOneTimeout(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 5, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(4, 1)
		c.fillDisk(device, 1)
		c.hosts[1].stallsReads.Store(true)
		c.hosts[1].isStalled.Store(true)
		c.startUnacknowledgedWrite(device, 4, 0, 2)
		start := time.Now()
		if c.attachDisk(5, 2); time.Since(start) > time.Duration(silentTickLimit)*roundTickInterval+time.Second/2 {
			t.Fatalf("the attachment took %s, expected the survey to count toward the timeout of the replica", time.Since(start))
		}
	})
}
