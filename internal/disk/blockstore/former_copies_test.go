package blockstore

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
)

// runTableLossVariants runs test with both values of options.losesOnlyTable.
func runTableLossVariants(t *testing.T, options clusterOptions, test func(*testing.T, *testCluster)) {
	for _, options.losesOnlyTable = range []bool{false, true} {
		t.Run(fmt.Sprint("losesOnlyTable=", options.losesOnlyTable), func(t *testing.T) { runCluster(t, options, test) })
	}
}

// loseTable restarts host without its stored table. Every block is then corrupt, and its last batch is the only bound on their stamps.
func (c *testCluster) loseTable(host hostNumber) {
	c.restartAfterDamage(host, c.listTableFaults()...)
}

func (c *testCluster) listTableFaults() []func(hostNumber) {
	if c.options.losesOnlyTable {
		return []func(hostNumber){c.zeroTable}
	}
	return []func(hostNumber){c.zeroTable, c.zeroJournalKey, c.zeroSlots}
}

func (c *testCluster) restartAfterDamage(host hostNumber, faults ...func(hostNumber)) {
	c.crashHost(host)
	c.startHost(host) // The replay commits the table.
	c.crashHost(host)
	for _, damageFiles := range faults {
		damageFiles(host)
	}
	c.startHost(host)
}

func (c *testCluster) zeroTable(host hostNumber) {
	path, _ := c.readFile(host, "index-")
	c.overwriteFile(host, path, make([]byte, 2*blockSize), blockSize)
}

func (c *testCluster) zeroJournalKey(host hostNumber) {
	path, _ := c.readFile(host, "index-")
	c.overwriteFile(host, path, make([]byte, blockSize), 0)
}

// evictPages causes table commits, which leave no entry page of extent 0 in memory.
func (c *testCluster) evictPages(device *Device) {
	for range 100 {
		c.writeBlock(device, testBlockCount-1, 1)
	}
}

func (c *testCluster) isolateHosts(numbers ...hostNumber) {
	for _, id := range c.getIDs(numbers...) {
		c.network.Isolate(id)
	}
}

// requireIntactDisk waits for three undamaged replicas, which must have value 1 in every block.
func (c *testCluster) requireIntactDisk() {
	c.t.Helper()
	c.waitUntilReplicasAreUndamaged()
	c.requireValueOnHosts(1, c.readRecord().ListCompleteHosts()...)
}

func (c *testCluster) waitUntilReplicasAreUndamaged() {
	c.t.Helper()
	c.waitUntil("three replicas are undamaged", func() bool {
		record := c.readRecord()
		hosts := record.ListCompleteHosts()
		return len(record.Replicas) == 3 && len(hosts) == 3 && !slices.ContainsFunc(hosts, func(host hostNumber) bool {
			return c.hosts[host].stop == nil || c.hosts[host].store.GetUsage().DamagedExtents > 0
		})
	})
}

// damageSourceOfIsolatedTailHolder zeroes the slots of host 1 while host 4 has the tail, and starts the former holder 2.
func damageSourceOfIsolatedTailHolder(c *testCluster) (_ *Device, resumeRebuild func()) {
	device := c.attachDisk(1, 1)
	c.fillDisk(device, 1)
	release := c.blockRebuilds(4)
	c.crashHosts(2, 3)
	c.writeBlock(device, 0, 1)
	c.evictPages(device)
	c.isolateHosts(4)
	c.zeroSlots(1)
	c.startHost(2)
	return device, release
}

// damageHost1AndIsolateOthers leaves a write to extent 0 in flight on host 1 alone, which then loses every block.
func damageHost1AndIsolateOthers(c *testCluster) *Device {
	return interruptWriteAndDamageHost1(c, c.listTableFaults()...)
}

func interruptWriteAndDamageHost1(c *testCluster, faults ...func(hostNumber)) *Device {
	device := c.attachDisk(controlHosts[1], 1)
	c.fillDisk(device, 1)
	c.isolateHosts(2, 3)
	requireError(c.t, device.WriteAt(c.newContext(100*time.Millisecond), makeBlock(1), 0), context.DeadlineExceeded)
	c.restartAfterDamage(1, faults...)
	// Damage to a running host leaves it verified.
	status, err := c.getTestReplica(1).GetStatus()
	requireNoError(c.t, err)
	requireNoError(c.t, c.getTestReplica(1).MarkVerified(c.t.Context(), status.Generation, status.Fence))
	return device
}

func TestRemovedReplicasRepairBlocksThatTheOnlySourceHasLost(t *testing.T) {
	for _, outage := range []time.Duration{15 * time.Second, 3 * time.Minute} {
		t.Run(fmt.Sprint("outage=", outage), func(t *testing.T) {
			t.Parallel()
			runTableLossVariants(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(_ *testing.T, c *testCluster) {
				device := damageHost1AndIsolateOthers(c)
				c.startHost(4)
				c.setBlocked(controlHosts[1], 4, true) // The rebuild sees the corrupt batch before the writer's.
				time.Sleep(time.Second)
				c.setBlocked(controlHosts[1], 4, false)
				c.startHost(5)
				time.AfterFunc(outage, c.network.Heal)
				if outage < lossTimeout {
					c.requireBlock(device, 1, 1)
				}
				time.Sleep(outage)
				c.requireIntactDisk()
			})
		})
	}
}

// The replicas that could prove the blocks of hosts 2 and 3 current are replaced before those hosts return.
func TestLaterReplicasInheritTheBoundsOfCorruptBlocks(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(controlHosts[1], 1)
		c.fillDisk(device, 1)
		c.evictPages(device)
		c.zeroSlots(1)
		c.crashHosts(2, 3)
		c.writeBlock(device, 0, 1)
		c.waitUntilReplicasAre(1, 4)
		requireError(t, device.ReadAt(c.newContext(time.Minute), makeBlock(0), blockSize), ErrCorrupt)
		for range 3 {
			c.writeBlock(device, 0, 1)
		}
		c.startHost(5)
		c.startHost(6)
		c.setLeaving(1, true)
		c.setLeaving(4, true)
		c.waitUntilReplicasAre(5, 6)
		c.crashHosts(1, 4)
		c.startHost(2)
		c.requireIntactDisk()
	})
}

func TestTakeoverWaitsForReplicasThatACorruptBatchWouldOverwrite(t *testing.T) {
	runTableLossVariants(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(_ *testing.T, c *testCluster) {
		damageHost1AndIsolateOthers(c).Close()
		c.startHost(4)
		time.AfterFunc(15*time.Second, c.network.Heal)
		c.requireBlock(c.attachDisk(4, 2), 1, 1)
		c.requireIntactDisk()
	})
}

// No writer follows, so nothing ever sends the last batch of host 1 to the others.
func TestDamagedReplicaThatIsAheadIsReplacedInsteadOfTheOthers(t *testing.T) {
	for _, restarted := range [][]hostNumber{nil, {2, 3}} {
		t.Run(fmt.Sprint("restarted=", restarted), func(t *testing.T) {
			runTableLossVariants(t, clusterOptions{hostCount: 5, pinsGroups: true}, func(_ *testing.T, c *testCluster) {
				interruptWrite(c, 2)
				c.crashHosts(restarted...)
				c.loseTable(1)
				for _, number := range restarted {
					c.startHost(number)
				}
				c.requireIntactDisk()
			})
		})
	}
}

// host3Absence describes host 3 and the spare host 4. A removed host 3 returns before the test unless it is stopped.
type host3Absence struct{ isRemoved, hasSpareHost, isStopped bool }

// runBesideDamagedLastBatch runs test while host 1 is a batch ahead and has lost its table, and host 2 has restarted. A removed
// host 3 has missed a write of value 1. With losesOnlyTable, it has value 3 in that block.
func runBesideDamagedLastBatch(t *testing.T, losesOnlyTable bool, test func(*testing.T, *testCluster, host3Absence)) {
	for _, absence := range []host3Absence{{true, false, false}, {true, true, false}, {false, false, false}, {false, true, false}, {true, true, true}} {
		t.Run(fmt.Sprintf("%+v", absence), func(t *testing.T) {
			t.Parallel()
			runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true, hasWitness: true, losesOnlyTable: losesOnlyTable}, func(t *testing.T, c *testCluster) {
				device, missedIndex := c.attachDisk(1, 1), int64(0)
				c.fillDisk(device, 1)
				if absence.isRemoved && losesOnlyTable {
					missedIndex = 1
					c.writeBlock(device, missedIndex, 3)
				}
				if c.crashHost(3); absence.isRemoved {
					c.writeBlock(device, missedIndex, 1)
				}
				c.crashHost(2)
				requireError(t, device.WriteAt(c.newContext(100*time.Millisecond), makeBlock(2), 0), context.DeadlineExceeded)
				c.loseTable(1)
				if c.startHost(2); absence.hasSpareHost {
					c.startHost(4)
				}
				if absence.isRemoved && !absence.isStopped {
					c.startHost(3)
				}
				test(t, c, absence)
			})
		})
	}
}

// Host 1 is a batch ahead and has lost every block, host 2 has restarted, and host 3 is absent.
func TestRestartedReplicaBehindCorruptBatchIsKeptUntilItIsTrusted(t *testing.T) {
	runBesideDamagedLastBatch(t, false, func(t *testing.T, c *testCluster, absence host3Absence) {
		requireError(t, c.hosts[2].store.Attach(testDisk, testSizeBytes, 2).WaitUntilReady(c.newContext(2*time.Minute)), ErrDiskLost)
		time.Sleep(time.Minute)
		if c.requireValueOnHosts(1, 2); absence.isRemoved {
			requireNoError(t, c.getObserver().ForceRecoverDisk(t.Context(), testDisk))
		} else {
			c.startHost(3)
		}
		c.waitUntil("the disk is not lost", func() bool { return !c.readRecord().Lost })
		if absence.isStopped {
			c.requireIntactDisk() // No takeover drops the corrupt batch.
		}
		c.requireBlock(c.attachDisk(2, 3), 0, 1)
		c.requireIntactDisk()
	})
}

func restartHost1WithCorruptBatch(c *testCluster, faults ...func(hostNumber)) {
	device := c.attachDisk(1, 1)
	c.fillDisk(device, 1)
	c.crashHosts(2, 3)
	requireError(c.t, device.WriteAt(c.newContext(100*time.Millisecond), makeBlock(2), 0), context.DeadlineExceeded)
	c.restartAfterDamage(1, faults...)
	c.corruptBlock(1, 0)
	c.startHost(2)
	time.Sleep((lagTimeout + lossTimeout) / 2)
	c.crashHost(1)
	c.startHost(1)
	time.Sleep(2 * lossTimeout)
}

// The restart of host 1 resets its DamagedExtentCount after lagTimeout has expired for host 2.
func TestReplicaBehindCorruptBatchIsKeptWhenDamagedHostRestarts(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true, hasWitness: true}, func(t *testing.T, c *testCluster) {
		restartHost1WithCorruptBatch(c, c.zeroJournalKey) // The undo log would otherwise restore block 0.
		c.requireValueOnHosts(1, 2)
		c.startHost(3)
		c.waitUntil("the disk is not lost", func() bool { return !c.readRecord().Lost })
		c.requireBlock(c.attachDisk(2, 2), 0, 1)
	})
}

// The others have overwritten the value of block 0 that host 1 has lost.
func TestDamagedReplicaThatIsBehindIsReplaced(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 5, pinsGroups: true}, func(_ *testing.T, c *testCluster) {
		interruptWriteBeforeHost1(c)
		c.corruptBlock(1, 0)
		c.readLocalBlocks(1)
		c.waitUntil("host 1 has no damage", func() bool { return c.hosts[1].store.GetUsage().DamagedExtents == 0 })
		c.waitUntilReplicasAre(1, 2, 3)
		c.requireIdenticalReplicas(c.attachDisk(1, 2))
	})
}

// Host 3 has missed a batch, and nothing records any longer which blocks that batch wrote.
func TestFormerCopyIsKeptButNotServedUnlessProvenCurrent(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(controlHosts[1], 1)
		c.fillDisk(device, 1)
		c.crashHost(3)
		c.writeBlock(device, 0, 2)
		c.loseTable(1)
		c.loseTable(2)
		c.startHost(3)
		c.startHost(4)
		time.Sleep(2 * time.Minute)
		requireError(t, device.ReadAt(c.newContext(time.Second), makeBlock(0), 0), ErrCorrupt)
		c.requireQuarantine(3)
		c.requireValueOnHosts(1, 3)
		c.fillDisk(device, 1)
		c.requireIntactDisk()
		c.waitUntil("no copy is quarantined", func() bool { return len(c.hosts[3].store.GetUsage().Quarantined) == 0 })
	})
}

// Host 3 has only the first batch of a takeover that would have discarded the write. The next takeover keeps it.
func TestFormerCopyOfAbandonedTakeoverRepairsOnlyBlocksUpToItsHead(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		interruptWrite(c, 2)
		status, err := c.getTestReplica(3).GetStatus()
		requireNoError(t, err)
		stamp := diskrecord.Stamp{Epoch: 2, Sequence: 1 << replicastore.WriterShift}
		requireNoError(t, c.getTestReplica(3).CatchUp(t.Context(), replicastore.Batch{Stamp: stamp, Previous: status.Progress, Acknowledged: status.Progress}))
		c.crashHost(3)
		device := c.attachDisk(1, 3)
		c.requireBlock(device, 0, 2)
		for index := range int64(2) {
			c.corruptBlock(1, index)
			c.corruptBlock(2, index)
		}
		c.startHost(3)
		c.requireBlock(device, 1, 1)
		requireError(t, device.ReadAt(c.newContext(time.Minute), makeBlock(0), 0), ErrCorrupt)
	})
}

// Nothing has read the damage when host 2 returns, and host 4, which holds its tail, is cut off.
func TestResyncDoesNotOverwriteMergeSourceWithUndetectedDamage(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		_, resumeRebuild := damageSourceOfIsolatedTailHolder(c)
		time.Sleep(lossTimeout / 2)
		if status, err := c.getTestReplica(2).GetStatus(); err != nil || !isWholeCopy(status) {
			t.Fatalf("host 2 has status %+v with error %v, expected a whole copy", status, err)
		}
		c.network.Heal()
		resumeRebuild()
		c.requireIntactDisk()
	})
}

func TestDeviceSurvivesMergeAfterLastCompleteReplicaHasLostItsFiles(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true, linkRate: slowLinkRate}, func(t *testing.T, c *testCluster) {
		device, emptyFiles := c.attachDisk(controlHosts[1], 1), c.copyDiskFiles(4)
		c.fillDisk(device, 1)
		c.crashHosts(2, 3)
		c.writeBlock(device, 0, 2)
		c.crashHost(1)
		c.hosts[1].diskFS = emptyFiles
		c.startHost(1)
		time.Sleep(5 * time.Second)
		requireNoError(t, device.Err())
		c.startHost(2)
		c.requireBlock(device, 0, 2)
		c.requireBlock(device, testBlockCount-1, 1)
	})
}

// Host 1 finds its damage by itself. No read of the guest and no rebuild asks host 2, which cannot rejoin.
func TestLeavingFormerHolderRepairsLastCompleteReplica(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(_ *testing.T, c *testCluster) {
		device := attachBesideTailHolder(c)
		c.corruptBlock(1, 200)
		c.readLocalBlocks(1)
		c.startHost(2)
		c.setLeaving(2, true)
		time.Sleep(10 * time.Second)
		c.crashHost(2)
		c.requireBlock(device, 200, 1)
	})
}

// Host 2 has block 200 from before its gap, block 2 from after it, and an outdated block 1. Its resync never continues.
func TestUnfinishedResyncRepairsOnlyItsCurrentBlocks(t *testing.T) {
	for _, isLeaving := range []bool{false, true} {
		runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
			device := attachBesideTailHolder(c)
			openGapOnHost2(c, device)
			for _, index := range []int64{1, 2, 200} {
				c.corruptBlock(1, index)
			}
			c.readLocalBlocks(1)
			c.setLeaving(2, isLeaving)
			c.setBlocked(1, 4, true)
			time.Sleep(20 * time.Second)
			blocks := c.readLocalBlocks(1)
			if !blocks[1].Corrupt || !slices.Equal(blocks[2].Data, makeBlock(4)) || !slices.Equal(blocks[200].Data, makeBlock(1)) {
				t.Fatalf("blocks 1, 2 and 200 have Corrupt=%t, %t and %t, expected only the first", blocks[1].Corrupt, blocks[2].Corrupt, blocks[200].Corrupt)
			}
		})
	}
}
