package blockstore

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/disk/replicastore"
)

// changeRecord commits the result of buildCommand for the current version.
func (c *testCluster) changeRecord(buildCommand func(diskrecord.Version) diskrecord.Command) {
	c.t.Helper()
	_, err := c.getObserver().proposeCommand(c.t.Context(), testDisk, buildCommand(c.readRecord().GetVersion()))
	requireNoError(c.t, err)
}

func (c *testCluster) getStatus(host hostNumber) replicastore.Status {
	c.t.Helper()
	status, err := c.getTestReplica(host).GetStatus()
	requireNoError(c.t, err)
	return status
}

func (c *testCluster) waitUntilComplete(host hostNumber) {
	c.t.Helper()
	c.waitUntil(fmt.Sprint("host ", host, " is complete"), func() bool { return slices.Contains(c.readRecord().ListCompleteHosts(), host) })
}

// blockRebuilds stops the second and third copies on host until release is called.
func (c *testCluster) blockRebuilds(host hostNumber) (release func()) {
	_, releaseFirst, _ := c.hosts[host].store.incomingCopies.TryAcquire(c.t.Context(), copyrank.First, 0)
	return releaseFirst
}

// startUnacknowledgedWrite stores value in the block on every replica except those on unreachedHosts. The device runs on writer.
func (c *testCluster) startUnacknowledgedWrite(device *Device, writer hostNumber, index int64, value uint64, unreachedHosts ...hostNumber) {
	c.t.Helper()
	for _, host := range unreachedHosts {
		c.setBlocked(writer, host, true)
	}
	requireError(c.t, device.WriteAt(c.newContext(100*time.Millisecond), makeBlock(value), index*blockSize), context.DeadlineExceeded)
	c.crashHost(writer)
}

func TestGapStartIsStored(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		c.fillDisk(device, 1)
		c.crashHost(3)
		c.writeBlock(device, 0, 2)
		c.startHost(3)
		release := c.blockRebuilds(3)
		c.waitUntil("host 3 has a gap", func() bool {
			c.writeBlock(device, 1, 3)
			return !c.getStatus(3).First.IsZero()
		})
		if status := c.getStatus(3); status.GapStart.Stamp.IsZero() {
			t.Fatalf("status is %+v, expected a GapStart", status)
		}
		release()
		c.crashHost(3)
		c.startHost(3)
		c.waitUntilReplicasAre(1, 2, 3)
		c.requireIdenticalReplicas(device)
	})
}

// Eight later removals drop host 2 from Record.FormerHosts.
func TestLostDiskFindsMergeSourceThatRecordOmits(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true, linkRate: slowLinkRate}, func(t *testing.T, c *testCluster) {
		loseLastCompleteReplica(c)
		absentHosts := []ids.HostID{201, 202, 203, 204, 205, 206, 207, 208}
		c.changeRecord(func(expected diskrecord.Version) diskrecord.Command {
			return diskrecord.AddReplicas(expected, absentHosts...)
		})
		c.changeRecord(func(expected diskrecord.Version) diskrecord.Command {
			return diskrecord.RemoveReplicas(expected, diskrecord.Stamp{}, absentHosts...)
		})
		if c.startHost(2); slices.Contains(c.readRecord().FormerHosts, c.hosts[2].id) {
			t.Fatal("the record still lists host 2")
		}
		c.waitUntilComplete(4)
		c.waitUntil("the disk is not lost", func() bool { return !c.readRecord().Lost })
		c.requireBlock(c.attachDisk(4, 2), 0, 2)
	})
}

func TestRestartedTailHolderMergesAfterItHasReachedTrustedReplica(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true, linkRate: slowLinkRate / 4}, func(_ *testing.T, c *testCluster) {
		device := prepareDegradedDisk(c)
		c.crashHost(4)
		c.startHost(4)
		release := c.blockRebuilds(4)
		time.Sleep(2 * time.Second)
		c.writeBlock(device, 1, 3)
		c.crashHost(1)
		release()
		c.startHost(2)
		c.waitUntilComplete(4)
		c.waitUntil("the disk is not lost", func() bool { return !c.readRecord().Lost })
		c.requireBlock(c.attachDisk(4, 2), 1, 3)
	})
}

// Host 4 has copied every block, and host 1 crashes before the promotion.
func TestFinishedRebuildPromotesItselfWithoutSource(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true, linkRate: slowLinkRate}, func(t *testing.T, c *testCluster) {
		prepareDegradedDisk(c)
		worker, replica := c.hosts[4].store.getWorker(testDisk), c.getTestReplica(4)
		c.waitUntil("the copy has begun", func() bool { return worker.copiedBytes.Load() > 0 })
		for _, host := range controlHosts {
			c.setBlocked(4, host, true)
		}
		c.waitUntil("every extent is copied", func() bool { return replica.FinishRebuild(t.Context(), c.getStatus(4).Generation) == nil })
		c.crashHost(1)
		c.network.Heal()
		c.waitUntilComplete(4)
		c.startHost(5)
		c.requireBlock(c.attachDisk(4, 2), testBlockCount-1, 1)
	})
}

// Hosts 1 and 2 are under notice, and host 3 has missed a write that only they and the new replicas have.
func TestEarliestRebuildStaysWhileOnlyFormerCopyOutlastsNotices(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 5, pinsGroups: true, linkRate: slowLinkRate / 8}, func(_ *testing.T, c *testCluster) {
		device := c.attachDisk(controlHosts[1], 1)
		c.fillDisk(device, 1)
		c.setLeaving(1, true)
		c.setLeaving(2, true)
		c.waitUntil("two rebuilds have begun", func() bool { return len(c.readRecord().Replicas) == 5 })
		c.crashHost(3)
		c.writeBlock(device, 0, 2)
		c.writeBlock(device, 1, 2) // A later rebuild receives the last batch.
		c.startHost(6)
		c.startHost(7)
		c.setLeaving(4, true)
		c.setLeaving(5, true)
		c.waitUntil("hosts 6 and 7 are in the set", func() bool { return c.readRecord().HasReplica(6) && c.readRecord().HasReplica(7) })
		time.Sleep(3 * time.Second)
		c.crashHosts(1, 2, controlHosts[1])
		c.startHost(3)
		c.waitUntilComplete(6)
		c.requireBlock(c.attachDisk(6, 2), 0, 2)
	})
}

// Only host 2 stores a write to block 5, which a takeover discards. Host 1, which has the earlier value, then crashes.
func TestMergeWithDiscardedBatchLosesOnlyItsBlocks(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true, linkRate: slowLinkRate / 8}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(controlHosts[1], 1)
		c.fillDisk(device, 1)
		c.blockRebuilds(4)
		c.crashHost(3)
		c.writeBlock(device, 0, 2)
		c.waitUntil("host 4 is in the set", func() bool { return c.readRecord().HasReplica(4) })
		c.writeBlock(device, 1, 3)
		c.setBlocked(2, 4, true) // A rebuild that waits for its turn may still be fetching the last batch.
		c.startUnacknowledgedWrite(device, controlHosts[1], 5, 4, 1, 4)
		c.crashHost(2)
		c.setBlocked(2, 4, false)
		device = c.attachDisk(1, 2)
		c.writeBlock(device, 2, 5)
		c.crashHost(1)
		c.crashHost(4)
		c.startHost(4)
		c.startHost(2)
		requireNoError(t, c.getObserver().ForceRecoverDisk(c.newContext(5*time.Minute), testDisk))
		device = c.attachDisk(4, 3)
		for index, expected := range []uint64{2, 3, 5, 1, 1} {
			c.requireBlock(device, int64(index), expected)
		}
		c.requireBlock(device, 5, 1) // Host 2 has an undo log.
	})
}

func TestForcedRecoveryFailsUntilMergeHasEnded(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true, linkRate: slowLinkRate / 8}, func(t *testing.T, c *testCluster) {
		loseLastCompleteReplica(c)
		c.startHost(2)
		c.setLeaving(2, true) // It would otherwise join, and need only the tail.
		requireError(t, c.getObserver().ForceRecoverDisk(c.newContext(15*time.Second), testDisk), context.DeadlineExceeded)
		requireNoError(t, c.getObserver().ForceRecoverDisk(c.newContext(5*time.Minute), testDisk))
		if record := c.readRecord(); record.Lost || !slices.Contains(record.ListCompleteHosts(), 4) {
			t.Fatalf("record is %+v, expected a usable disk", record)
		}
	})
}

// Host 2 answers before two writes, and host 1 after them.
func TestSurveyAsksAgainBeforeItCallsReplicaOutdated(t *testing.T) {
	newStatus := func(sequence uint64, isVerified bool) replicastore.Status {
		state := replicastore.State{Progress: diskrecord.Stamp{Epoch: 1, Sequence: sequence}, Acknowledged: diskrecord.Stamp{Epoch: 1, Sequence: sequence - 1}}
		return replicastore.Status{State: state, Verified: isVerified}
	}
	for _, isRolledBack := range []bool{false, true} {
		requestCount := 0
		result := collectSurvey(diskrecord.NewRecord(testSizeBytes, []ids.HostID{1, 2}), func(host ids.HostID) (replicastore.Status, error) {
			if host == 2 {
				if requestCount++; requestCount == 1 || isRolledBack {
					return newStatus(5, false), nil
				}
			}
			return newStatus(7, true), nil
		})
		if slices.Contains(result.invalid, 2) != isRolledBack {
			t.Errorf("invalid replicas are %v with isRolledBack=%t", result.invalid, isRolledBack)
		}
	}
}

func TestLagTimeoutStartsAgainAfterWriterHasAdvancedReplica(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 2, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		diskController, record := newController(c.getObserver(), testDisk), c.readRecord()
		hosts := c.getIDs(1, 2)
		// No replica has the trusted progress, so the controller cannot advance the other one itself.
		ahead := replicastore.Status{State: replicastore.State{Progress: diskrecord.Stamp{Epoch: 1}}}
		lagging := survey{current: hosts, trusted: hosts[:1], statuses: map[ids.HostID]replicastore.Status{hosts[0]: ahead}}
		diskController.advanceLaggingReplicas(t.Context(), record, lagging)
		diskController.advanceLaggingReplicas(t.Context(), record, survey{current: hosts, trusted: hosts})
		if time.Sleep(2 * lagTimeout); !diskController.advanceLaggingReplicas(t.Context(), record, lagging) {
			t.Fatal("a replica that lags a second time gets no time to advance")
		}
	})
}

func TestRestartedReadOnlyReplicaIsVerifiedByBatch(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 2, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		c.fillDisk(device, 1)
		c.crashHost(2)
		requireError(t, device.WriteAt(c.newContext(time.Second), makeBlock(2), 0), context.DeadlineExceeded)
		c.hosts[2].isFull.Store(true)
		c.startHost(2)
		time.Sleep(10 * time.Second)
		c.crashHost(1)
		c.startHost(3)
		c.waitUntilComplete(3)
	})
}

// Only host 1 stores the last batch. It misses the survey of a takeover, which host 3 then delays because it is full.
func TestTakeoverKeepsReplicaThatIsAheadOfItsFirstHead(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(controlHosts[1], 1)
		c.fillDisk(device, 1)
		c.startUnacknowledgedWrite(device, controlHosts[1], 5, 2, 2, 3)
		c.hosts[2].isFull.Store(true)
		c.hosts[3].isFull.Store(true)
		c.setBlocked(controlHosts[2], 1, true)
		device = c.hosts[controlHosts[2]].store.Attach(testDisk, testSizeBytes, 2)
		time.Sleep(4 * time.Second)
		c.network.Heal()
		c.setLeaving(1, true)
		c.hosts[2].isFull.Store(false)
		requireNoError(t, device.WaitUntilReady(c.newContext(time.Minute)))
		if record := c.readRecord(); !slices.Contains(record.ListCompleteHosts(), 1) {
			t.Fatalf("record is %+v, expected host 1 to be complete", record)
		}
		c.requireBlock(device, 5, 2)
	})
}

// The only other host cannot join again once it is removed.
func TestWriterDoesNotDiscardIntactSecondCopy(t *testing.T) {
	for _, isLeaving := range []bool{true, false} {
		runCluster(t, clusterOptions{hostCount: 2, pinsGroups: true}, func(t *testing.T, c *testCluster) {
			device := c.attachDisk(controlHosts[1], 1)
			c.fillDisk(device, 1)
			record, head := device.getState()
			c.startUnacknowledgedWrite(device, controlHosts[1], 5, 2, 1)
			// An attachment has chosen the head of host 1, and has ended after its first batch.
			c.changeRecord(func(diskrecord.Version) diskrecord.Command { return diskrecord.Attach(record.Owner, 2, 1, 0) })
			first := replicastore.Batch{Stamp: diskrecord.Stamp{Epoch: 2, Sequence: 1 << replicastore.WriterShift}, Previous: head, Acknowledged: head}
			requireNoError(t, c.getTestReplica(1).WriteBatch(t.Context(), c.readRecord().GetVersion(), first, true))
			c.setLeaving(2, isLeaving)
			device = c.hosts[1].store.Attach(testDisk, testSizeBytes, 3)
			if err := device.WaitUntilReady(c.newContext(time.Minute)); (err != nil) != isLeaving || !c.readRecord().HasReplica(2) {
				t.Fatalf("the attachment returned %v under record %+v with isLeaving=%t, expected host 2 to stay", err, c.readRecord(), isLeaving)
			}
		})
	}
}

// The attachment of epoch 2 may have chosen the head of host 1, and would then reject a complete replica on host 2.
func TestReplicaAheadOfItsSourceIsNotPromotedDuringAttachment(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 2, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(controlHosts[1], 1)
		c.fillDisk(device, 1)
		c.startUnacknowledgedWrite(device, controlHosts[1], 5, 2, 1)
		c.changeRecord(func(diskrecord.Version) diskrecord.Command { return diskrecord.Attach(c.hosts[1].id, 2, 1, 0) })
		c.changeRecord(func(expected diskrecord.Version) diskrecord.Command {
			return diskrecord.DiscardReplicas(expected, diskrecord.Stamp{}, c.hosts[2].id)
		})
		time.Sleep(20 * time.Second)
		if replica, isMember := c.readRecord().GetReplica(2); !isMember || replica.Complete {
			t.Fatalf("record is %+v, expected host 2 to be rebuilding", c.readRecord())
		}
		c.attachDisk(1, 3)
		c.waitUntilReplicasAre(1, 2)
	})
}

// backOneReplica replaces host 3 by a replica that fetches nothing, and returns its host.
func (c *testCluster) backOneReplica() hostNumber {
	c.t.Helper()
	c.options.bucket.SetFaults(objectstoretest.Faults{Latency: 4 * time.Second})
	c.setLeaving(3, true)
	c.waitUntil("the successor is complete", func() bool { return len(subtractHosts(c.readRecord().ListCompleteHosts(), 1, 2, 3)) > 0 })
	return subtractHosts(c.readRecord().ListCompleteHosts(), 1, 2, 3)[0]
}

func TestResyncKeepsBlocksThatBackedSourceLacks(t *testing.T) {
	for _, hasFullSource := range []bool{true, false} {
		t.Run(fmt.Sprint("has_full_source=", hasFullSource), func(t *testing.T) {
			runPacedCheckpointCluster(t, 64<<10, func(t *testing.T, c *testCluster, device *Device) {
				backedHost := c.backOneReplica()
				c.crashHosts(2, 3)
				for extent := range int64(3) {
					c.writeBlock(device, extent*replicastore.ExtentBlockCount, 3)
				}
				if !hasFullSource {
					c.crashHost(1)
					c.writeBlock(device, 0, 3)
				}
				c.startHost(2)
				if c.prepareResync(2); !c.readRecord().HasReplica(2) {
					c.changeRecord(func(expected diskrecord.Version) diskrecord.Command {
						return diskrecord.AddReplicas(expected, c.hosts[2].id)
					})
				}
				c.waitUntilComplete(2)
				if status := c.getStatus(2); status.AbsentExtentCount > 0 || c.getStatus(backedHost).AbsentExtentCount == 0 {
					t.Fatalf("host 2 has status %+v, expected a full replica beside the backed one", status)
				}
				c.requireIdenticalBlocks(2, map[int64]uint64{0: 3, 1: 1, 5: 2, replicastore.ExtentBlockCount: 3, testBlockCount - 1: 1})
			})
		})
	}
}

func (c *testCluster) requireIdenticalBlocks(host hostNumber, expected map[int64]uint64) {
	c.t.Helper()
	blocks := c.readLocalBlocks(host)
	for index, value := range expected {
		if !slices.Equal(blocks[index].Data, makeBlock(value)) {
			c.t.Fatalf("block %d on host %s does not have value %d", index, host, value)
		}
	}
}

// An unacknowledged batch has overwritten blocks 7 and 8 on every full replica, and the store loses their previous values
// after the takeover. No discarded value appears and no read waits.
func TestUndoLogSuppliesEarlierValueThatStoreHasLost(t *testing.T) {
	runCheckpointCluster(t, func(_ *testing.T, c *testCluster, _ *Device) {
		device, _ := discardWriteOfFullReplicas(c)
		c.writeBlock(device, 8, 4)
		loseBlockObjects(c)
		for offset, expected := range []uint64{1, 1, 4, 1} {
			c.requireBlock(device, int64(6+offset), expected)
		}
	})
}

// The read makes one backed replica store the extent.
func TestBlockThatWasReadSinceTakeoverOutlastsItsObject(t *testing.T) {
	runCheckpointCluster(t, func(t *testing.T, c *testCluster, _ *Device) {
		device, _ := discardWriteOfFullReplicas(c)
		c.options.bucket.SetFaults(objectstoretest.Faults{})
		c.requireBlock(device, 9, 1)
		loseBlockObjects(c)
		c.waitUntil("a replica is full", func() bool { return len(c.readRecord().ListFullHosts()) > 0 })
		c.requireBlock(device, 9, 1)
	})
}
