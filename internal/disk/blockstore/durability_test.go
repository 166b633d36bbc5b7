package blockstore

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/replicastore"
)

// slowLinkRate makes the rebuild of a filled testDisk take over six seconds.
const slowLinkRate = 256 << 10

func (c *testCluster) crashHosts(numbers ...hostNumber) {
	for _, number := range numbers {
		c.crashHost(number)
	}
}

func (c *testCluster) copyDiskFiles(number hostNumber) *vfs.MemFS {
	return c.hosts[number].diskFS.CrashClone(vfs.CrashCloneCfg{})
}

// startHostWithFiles starts a new host, with a new ID, on the given replica files.
func (c *testCluster) startHostWithFiles(number hostNumber, diskFS *vfs.MemFS) {
	c.hosts[number] = &testHost{groupFS: vfs.NewCrashableMem(), diskFS: diskFS}
	c.startHost(number)
}

func (c *testCluster) requireQuarantine(number hostNumber) {
	c.t.Helper()
	if usage := c.hosts[number].store.GetUsage(); !slices.Equal(usage.Quarantined, []ids.VMID{testDisk}) || usage.UsedBytes != testSizeBytes {
		c.t.Fatalf("host %s has usage %+v, expected one quarantined replica of %d bytes", number, usage, testSizeBytes)
	}
}

func TestFailingReplicasDoNotWithdrawToOneCopy(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		c.fillDisk(c.attachDisk(1, 1), 1)
		// The writes of another disk make the storage fail while testDisk is idle.
		c.createDisk(2, 2, 3)
		c.hosts[2].isFull.Store(true)
		c.hosts[3].isFull.Store(true)
		c.hosts[2].store.Attach(2, testSizeBytes, 1)
		time.Sleep(2 * time.Minute)
		if hosts := c.readRecord().ListCompleteHosts(); len(hosts) < 2 {
			t.Fatalf("complete replicas are on %v, expected at least two hosts", hosts)
		}
		c.crashHost(1)
		c.hosts[2].isFull.Store(false)
		c.hosts[3].isFull.Store(false)
		c.requireBlock(c.attachDisk(2, 2), testBlockCount-1, 1)
	})
}

func TestIntermittentlyFullStorageAndOneCrashLoseNoWrite(t *testing.T) {
	const hostCount = 6
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runCluster(t, clusterOptions{seed: seed, hostCount: hostCount, pinsGroups: true, linkRate: slowLinkRate}, func(t *testing.T, c *testCluster) {
				device, acknowledged := c.attachDisk(controlHosts[0], 1), uint64(1)
				c.fillDisk(device, acknowledged)
				ctx, cancel := context.WithCancel(t.Context())
				var writer sync.WaitGroup
				writer.Go(func() {
					// Even and odd values have their own blocks, so the interrupted write hides no loss.
					for workqueue.Sleep(ctx, 200*time.Millisecond) == nil && device.WriteAt(ctx, makeBlock(acknowledged+1), int64(acknowledged+1)%2*blockSize) == nil {
						acknowledged++
					}
				})
				for step := 0; step < 20 && len(c.readRecord().ListCompleteHosts()) > 1; step++ {
					for number := range hostNumber(hostCount) {
						c.hosts[number+1].isFull.Store(c.random.IntN(2) == 0)
					}
					time.Sleep(time.Duration(c.random.Int64N(int64(20 * time.Second))))
				}
				c.crashHost(c.readRecord().ListCompleteHosts()[0])
				cancel()
				writer.Wait()
				device.Close()
				for number := range hostNumber(hostCount) {
					c.hosts[number+1].isFull.Store(false)
				}
				time.Sleep(time.Minute)
				c.waitUntil("the disk is not lost", func() bool { return !c.readRecord().Lost })
				device = c.attachDisk(controlHosts[1], 2)
				c.requireBlock(device, int64(acknowledged%2), acknowledged)
				c.requireBlock(device, testBlockCount-1, 1)
			})
		})
	}
}

// loseLastCompleteReplica removes hosts 2 and 3, writes value 2 to block 0 on hosts 1 and 4, and crashes
// host 1 before host 4 is complete. It returns the files that hosts 2 and 3 had before their last write.
func loseLastCompleteReplica(c *testCluster) (oldFiles [2]*vfs.MemFS) {
	device := c.attachDisk(1, 1)
	c.fillDisk(device, 1)
	oldFiles = [2]*vfs.MemFS{c.copyDiskFiles(2), c.copyDiskFiles(3)}
	for range 3 {
		c.writeBlock(device, testBlockCount-1, 3)
	}
	c.writeBlock(device, 1, 1)
	c.crashHosts(2, 3)
	c.writeBlock(device, 0, 2)
	c.crashHost(1)
	if record := c.readRecord(); !slices.Equal(record.ListCompleteHosts(), []hostNumber{1}) || !record.HasReplica(4) {
		c.t.Fatalf("record is %+v, expected host 1 complete and host 4 rebuilding", record)
	}
	return oldFiles
}

func TestRemovedReplicaIsMergedWithLaterBatches(t *testing.T) {
	for _, restartsTailHolder := range []bool{false, true} {
		runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true, linkRate: slowLinkRate}, func(t *testing.T, c *testCluster) {
			loseLastCompleteReplica(c)
			if restartsTailHolder {
				c.crashHost(4)
				c.startHost(4)
			}
			c.startHost(2)
			if restartsTailHolder {
				time.Sleep(time.Minute)
				if record := c.readRecord(); !record.Lost {
					t.Fatalf("record is %+v, expected no merge with batches that may have been rolled back", record)
				}
				requireNoError(t, c.getObserver().ForceRecoverDisk(t.Context(), testDisk))
			}
			c.waitUntilReplicasAre(2, 4)
			device := c.attachDisk(4, 2)
			c.requireBlock(device, 0, 2)
			c.requireBlock(device, testBlockCount-2, 1)
			c.requireBlock(device, testBlockCount-1, 3)
			c.requireIdenticalReplicas(device)
		})
	}
}

func TestRemovedReplicaThatLacksBatchesIsNotMerged(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true, linkRate: slowLinkRate}, func(t *testing.T, c *testCluster) {
		oldFiles := loseLastCompleteReplica(c)
		c.hosts[2].diskFS, c.hosts[3].diskFS = oldFiles[0], oldFiles[1]
		c.startHost(2)
		c.startHost(3)
		time.Sleep(time.Minute)
		requireError(t, c.getObserver().ForceRecoverDisk(t.Context(), testDisk), ErrDiskLost)
		requireError(t, c.hosts[4].store.Attach(testDisk, testSizeBytes, 2).WaitUntilReady(c.newContext(time.Minute)), ErrDiskLost)
	})
}

func TestLeavingHostsKeepCopiesUntilTwoOthersHaveThem(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		c.fillDisk(c.attachDisk(3, 1), 1)
		c.setLeaving(1, true)
		c.setLeaving(2, true)
		time.Sleep(20 * time.Second)
		if hosts := c.readRecord().ListCompleteHosts(); len(hosts) != 3 {
			t.Errorf("complete replicas are on %v without a successor, expected all three hosts", hosts)
		}
		c.crashHost(3)
		time.Sleep(10 * time.Second)
		c.startHost(4)
		c.startHost(5)
		c.waitUntilReplicasAre(4, 5)
		c.crashHosts(1, 2)
		c.requireBlock(c.attachDisk(4, 2), testBlockCount-1, 1)
	})
}

func TestUrgentCopiesDisplaceOnlyThirdCopies(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 6, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		others := []ids.VMID{1, 2}
		for _, disk := range others {
			c.createDisk(disk, 4, 5, 6)
			c.writeBlock(c.hosts[4].store.Attach(disk, testSizeBytes, 1), 0, 1)
		}
		for _, number := range []hostNumber{4, 5, 6} {
			usage := c.hosts[number].store.GetUsage()
			_, err := c.hosts[number].store.ReserveSpace(usage.CapacityBytes - usage.UsedBytes)
			requireNoError(t, err)
		}
		c.writeBlock(c.attachDisk(1, 1), 0, 1)
		for number := range hostNumber(3) {
			c.setLeaving(number+1, true)
		}
		time.Sleep(30 * time.Second)
		c.crashHosts(1, 2, 3)
		for _, disk := range append(others, testDisk) {
			if record, err := c.getObserver().readRecord(t.Context(), disk); err != nil || len(subtractHosts(record.ListCompleteHosts(), c.getIDs(1, 2, 3)...)) != 2 {
				t.Fatalf("disk %s has record %+v with error %v, expected two lasting copies", disk, record, err)
			}
			c.requireBlock(c.hosts[5].store.Attach(disk, testSizeBytes, 2), 0, 1)
		}
	})
}

func TestOnlyRepairUsesDiskReserve(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		store := c.hosts[4].store
		store.config.ReserveFraction = 0.99
		requireError(t, c.getObserver().CreateDisk(t.Context(), 2, testSizeBytes, c.getIDs(4)), ErrNoCapacity)
		_, err := store.ReserveSpace(testSizeBytes)
		requireError(t, err, ErrNoCapacity)
		c.setLeaving(1, true)
		c.waitUntilReplicasAre(2, 3, 4)
	})
}

func TestHostRefusesThirdCopiesForGrowingTimeAfterStorageFailures(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		store := c.hosts[4].store
		prepareReplica := func(rank copyrank.Rank) error {
			_, err := store.handlePrepare(t.Context(), 0, prepareRequest{Disk: 2, SizeBytes: testSizeBytes, Demand: copyrank.Demand{Rank: rank}})
			return err
		}
		for delay := minStorageBackoff; delay < maxBackoff; delay *= 2 {
			store.admission.recordStorageFailure()
			time.Sleep(delay - time.Second)
			requireError(t, prepareReplica(copyrank.Third), replicastore.ErrStorageFailed)
			requireNoError(t, prepareReplica(copyrank.Second))
			time.Sleep(time.Second)
			requireNoError(t, prepareReplica(copyrank.Third))
		}
	})
}

func TestCopyUnderNewHostIDIsQuarantinedAndAdoptedUnlessOld(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		c.writeBlock(device, 0, 1)
		c.crashHost(3)
		c.waitUntilReplicasAre(1, 2, 4)
		c.writeBlock(device, 0, 2)
		c.crashHosts(1, 2, 4)

		c.startHostWithFiles(5, c.hosts[3].diskFS)
		time.Sleep(2 * time.Minute)
		c.requireQuarantine(5)
		requireError(t, c.getObserver().ForceRecoverDisk(t.Context(), testDisk), ErrDiskLost)

		c.startHostWithFiles(6, c.hosts[2].diskFS)
		time.Sleep(2 * time.Minute)
		c.requireQuarantine(6)
		requireNoError(t, c.getObserver().ForceRecoverDisk(t.Context(), testDisk))
		c.waitUntilReplicasAre(5, 6)
		device = c.attachDisk(5, 2)
		c.requireBlock(device, 0, 2)
		c.requireIdenticalReplicas(device)
	})
}

func TestQuarantinedCopyIsFreedOnlyAtFullStrengthOrDeletion(t *testing.T) {
	for name, provideEvidence := range map[string]func(*testCluster){
		"full strength": func(c *testCluster) { c.startHost(4) },
		"deletion":      func(c *testCluster) { requireNoError(c.t, c.getObserver().DeleteDisk(c.t.Context(), testDisk)) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(_ *testing.T, c *testCluster) {
				c.writeBlock(c.attachDisk(1, 1), 0, 1)
				c.crashHost(3)
				c.startHostWithFiles(5, c.hosts[3].diskFS)
				c.hosts[5].directory.UpdateLocal(func(member *membership.Member) { member.Cordoned = true })
				time.Sleep(2 * time.Minute)
				c.requireQuarantine(5)
				provideEvidence(c)
				c.waitUntil("the quarantined copy is freed", func() bool { return c.hosts[5].store.GetUsage().UsedBytes == 0 })
			})
		})
	}
}

func TestSingleReturningHolderRevivesLostDiskUnlessOld(t *testing.T) {
	for name, restoreHolder := range map[string]func(*testCluster){
		"same host ID": func(c *testCluster) { c.startHost(2) },
		"new host ID":  func(c *testCluster) { c.startHostWithFiles(6, c.hosts[2].diskFS) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
				device := c.attachDisk(4, 1)
				c.writeBlock(device, 0, 1)
				oldFiles := c.copyDiskFiles(1)
				c.writeBlock(device, 0, 2)
				c.crashHosts(1, 2, 3)
				c.waitUntil("the idle device fails", func() bool { return device.Err() != nil })
				requireError(t, device.Err(), ErrDiskLost)
				c.startHostWithFiles(5, oldFiles)
				time.Sleep(time.Minute)
				if record := c.readRecord(); !record.Lost {
					t.Fatalf("record is %+v, expected a disk that an old copy does not revive", record)
				}
				requireError(t, c.getObserver().ForceRecoverDisk(t.Context(), testDisk), ErrDiskLost)
				restoreHolder(c)
				c.waitUntil("the disk is no longer lost", func() bool { return !c.readRecord().Lost })
				c.requireBlock(c.attachDisk(4, 2), 0, 2)
			})
		})
	}
}

func TestPreparedReplicaIsFreedWhenItsGroupCannotBeReached(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4}, func(t *testing.T, c *testCluster) {
		store := c.hosts[4].store
		_, err := store.handlePrepare(t.Context(), 0, prepareRequest{Disk: testDisk, SizeBytes: testSizeBytes, GroupHosts: c.getIDs(1, 2, 3)})
		requireNoError(t, err)
		c.network.Isolate(c.hosts[4].id)
		c.waitUntil("the unused replica is freed", func() bool { return store.GetUsage().UsedBytes == 0 })
	})
}

func TestReplicaIsFreedOnHostThatMissedItsRemoval(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 6}, func(_ *testing.T, c *testCluster) {
		c.writeBlock(c.attachDisk(1, 1), 0, 1)
		c.network.Isolate(c.hosts[3].id)
		c.setLeaving(1, true)
		c.setLeaving(2, true)
		c.waitUntilReplicasAre(4, 5, 6)
		time.Sleep(time.Minute)
		c.crashHosts(1, 2)
		c.network.Heal()
		c.waitUntil("the removed replica is freed", func() bool { return c.hosts[3].store.GetUsage().UsedBytes == 0 })
	})
}

func TestMergeSourceIsNotOverwrittenBeforeItsReplacementIsComplete(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true, linkRate: slowLinkRate / 4}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		c.fillDisk(device, 1)
		c.crashHosts(2, 3)
		c.writeBlock(device, 0, 2)
		c.startHost(2)
		c.waitUntil("host 2 is in the set again", func() bool { return c.readRecord().HasReplica(2) })
		if record := c.readRecord(); !slices.Contains(record.ListCompleteHosts(), 4) {
			t.Fatalf("record is %+v, expected host 4 to be complete before the resync of host 2", record)
		}
	})
}
