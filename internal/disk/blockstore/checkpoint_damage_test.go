package blockstore

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/checkpointer"
	"evac/internal/disk/objectstore/objectstoretest"
)

// backNewReplicas replaces the first holders, and stalls the store so that their successors fetch no block.
func (c *testCluster) backNewReplicas() {
	c.t.Helper()
	c.options.bucket.SetFaults(objectstoretest.Faults{Latency: time.Hour})
	c.revokeFirstHolders()
	c.waitUntil("three more replicas are complete", func() bool { return len(c.readRecord().ListCompleteHosts()) == 6 })
}

func (c *testCluster) loseFullReplicas(whileBacked func()) {
	c.t.Helper()
	c.backNewReplicas()
	c.crashHosts(1, 2, 3)
	whileBacked()
	c.options.bucket.SetFaults(objectstoretest.Faults{})
}

func (c *testCluster) deleteBlockObjects() {
	for _, object := range c.options.bucket.ListObjects() {
		if strings.HasSuffix(object.Name, ".blocks") {
			c.options.bucket.EditObject(object.Name, func([]byte) []byte { return nil })
		}
	}
}

func (c *testCluster) waitForCheckpointAfter(earlier diskrecord.Checkpoint) {
	c.t.Helper()
	c.waitUntil("a later checkpoint is committed", func() bool { return earlier.Stamp.IsBefore(c.readRecord().Checkpoints.Latest.Stamp) })
}

func TestObjectThatTheStoreDamagesOnArrivalIsNotCommitted(t *testing.T) {
	runCheckpointCluster(t, func(t *testing.T, c *testCluster, device *Device) {
		c.options.bucket.SetFaults(objectstoretest.Faults{DamagesPuts: true})
		time.Sleep(5 * time.Second)
		if !slices.ContainsFunc([]hostNumber{1, 2, 3}, func(host hostNumber) bool {
			usage := c.hosts[host].store.GetCheckpointUsage()
			return slices.Contains(usage.FailingDisks, testDisk) && usage.FailureDuration > 0 && usage.Failure != ""
		}) {
			t.Error("no host reports that the uploads fail")
		}
		c.loseFullReplicas(func() {})
		c.requireFilledDisk(device)
	})
}

func TestDiskOutlastsTheLossOfAnyOneManifestObject(t *testing.T) {
	for index := range 2 {
		runCheckpointCluster(t, func(t *testing.T, c *testCluster, device *Device) {
			c.loseFullReplicas(func() {
				var names []string
				for _, object := range c.options.bucket.ListObjects() {
					if strings.HasSuffix(object.Name, ".manifest") {
						names = append(names, object.Name)
					}
				}
				c.options.bucket.EditObject(names[min(index, len(names)-1)], func([]byte) []byte { return nil })
			})
			c.requireFilledDisk(device)
			c.waitUntilFull()
		})
	}
}

func TestDamageInTheStoreIsRepairedAlthoughNobodyReadsIt(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, scrubInterval: time.Minute, bucket: objectstoretest.NewBucket()}, func(t *testing.T, c *testCluster) {
		device, expected := c.attachDisk(1, 1), make([]byte, testSizeBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(expected) // It never fails.
		requireNoError(t, device.WriteAt(t.Context(), expected, 0))
		damaged := c.pinCheckpoint("damaged")
		for _, object := range c.options.bucket.ListObjects() {
			if strings.HasSuffix(object.Name, ".blocks") {
				c.options.bucket.EditObject(object.Name, func(data []byte) []byte {
					data[len(data)/3] ^= 1
					return data
				})
			}
		}
		c.waitUntil("the disk is uploaded again", func() bool { return c.readRecord().Checkpoints.Latest.Version > damaged.Version })
		if !bytes.Equal(c.readCheckpoint(c.readRecord().Checkpoints.Latest), expected) {
			t.Fatal("the next checkpoint has other content than was written")
		}
	})
}

func TestDiskIsUploadedAgainForAnObjectWhoseReadsStayInterrupted(t *testing.T) {
	t.Run("scrub", func(t *testing.T) {
		runInterruptedObjects(t, time.Minute, func(*testCluster) { time.Sleep(4 * time.Minute) })
	})
	t.Run("other read", func(t *testing.T) {
		runInterruptedObjects(t, 0, func(c *testCluster) {
			if _, err := c.hosts[1].store.getWorker(testDisk).fetchExtents(c.newContext(time.Minute), 0, 1, getFetchPriority); err == nil {
				c.t.Fatal("the fetch of an interrupted object has succeeded")
			}
		})
	})
}

func runInterruptedObjects(t *testing.T, scrubInterval time.Duration, readObjects func(*testCluster)) {
	runCluster(t, clusterOptions{hostCount: 3, scrubInterval: scrubInterval, bucket: objectstoretest.NewBucket()}, func(t *testing.T, c *testCluster) {
		c.fillDisk(c.attachDisk(1, 1), 1)
		interrupted := c.pinCheckpoint("interrupted")
		for _, object := range c.options.bucket.ListObjects() {
			c.options.bucket.SetInterrupted(object.Name, strings.HasSuffix(object.Name, ".blocks"))
		}
		readObjects(c)
		time.Sleep(3 * checkpointer.InterruptionTimeout)
		if latest := c.readRecord().Checkpoints.Latest; latest.Version == interrupted.Version || !bytes.Equal(c.readCheckpoint(latest), bytes.Repeat(makeBlock(1), testBlockCount)) {
			t.Fatalf("the latest checkpoint has version %d, expected a later one with the written content", latest.Version)
		}
	})
}

func TestDrainedHostThatWasRemovedKeepsTheLastFullCopy(t *testing.T) {
	runPacedCheckpointCluster(t, 16<<10, func(t *testing.T, c *testCluster, _ *Device) {
		c.options.bucket.SetFaults(objectstoretest.Faults{Latency: 2 * time.Second})
		c.revokeFirstHolders()
		c.waitUntil("the holders are removed, as by a writer", func() bool {
			record, err := c.getObserver().readRecord(t.Context(), testDisk)
			if err == nil && len(record.ListCompleteHosts()) >= 5 {
				record, err = c.getObserver().proposeCommand(t.Context(), testDisk, diskrecord.RemoveReplicas(record.GetVersion(), diskrecord.Stamp{}, c.getIDs(1, 2, 3)...))
			}
			return err == nil && !record.HasReplica(c.hosts[1].id)
		})
		c.waitUntil("the holders have no files", func() bool { return c.countReplicaFiles(1, 2, 3) == 0 })
		if !slices.ContainsFunc(c.readRecord().ListHosts(), func(host hostNumber) bool {
			status, err := c.getTestReplica(host).GetStatus()
			return err == nil && !status.Rebuilding && status.AbsentExtentCount == 0
		}) {
			t.Fatal("hosts without a deadline have deleted the last full copies")
		}
	})
}

func TestCheckpointsContinueAfterABlockOfTheTailIsCorruptOnEveryReplica(t *testing.T) {
	runCheckpointCluster(t, func(t *testing.T, c *testCluster, device *Device) {
		intact := c.pinCheckpoint("intact")
		requireNoError(t, c.getObserver().UnpinCheckpoint(t.Context(), testDisk, "intact"))
		c.options.bucket.SetFaults(objectstoretest.Faults{IsDown: true})
		c.writeBlock(device, 200, 3)
		c.writeBlock(device, 201, 4)
		c.writeBlock(device, 202, 5)
		for host := range hostNumber(3) {
			c.corruptBlock(host+1, 200)
		}
		c.options.bucket.SetFaults(objectstoretest.Faults{})
		c.waitForCheckpointAfter(intact)
		_, err := c.getObserver().PinCheckpoint(c.newContext(time.Minute), testDisk, "corrupt")
		requireError(t, err, diskrecord.ErrCorruptCheckpoint)
		c.loseFullReplicas(func() {})
		for range 2 { // The replicas are backed at first, and then full.
			requireError(t, device.ReadAt(c.newContext(time.Minute), make([]byte, blockSize), 200*blockSize), ErrCorrupt)
			c.requireBlock(device, 201, 4)
			c.waitUntil("three replicas are full", func() bool { return len(c.readRecord().ListFullHosts()) == 3 })
		}
		store := c.getObserver().GetObjectStore()
		names, err := checkpoint.ListNames(t.Context(), store, checkpoint.GetDiskPrefix(testDisk))
		requireNoError(t, err)
		intactNames := slices.DeleteFunc(checkpoint.ListManifests(names), func(name string) bool {
			manifest, err := checkpoint.LoadManifest(t.Context(), store, name, getFetchPriority)
			return err != nil || manifest.HasCorruptBlocks()
		})
		if slices.Index(intactNames, intact.Manifest) != 0 || !bytes.Equal(c.readCheckpoint(intact)[200*blockSize:][:blockSize], makeBlock(1)) {
			t.Fatalf("a restore would read the first of %v, expected the unchanged %s", intactNames, intact.Manifest)
		}
		c.writeBlock(device, 200, 6)
		if data := c.readCheckpoint(c.pinCheckpoint("overwritten")); !bytes.Equal(data[200*blockSize:202*blockSize], append(makeBlock(6), makeBlock(4)...)) {
			t.Fatal("the next checkpoint has other content than was written")
		}
		c.waitUntil("only the caller's pin remains", func() bool { return len(c.readRecord().Checkpoints.Pins) == 1 })
	})
}

func TestBlockIsNotCheckpointedAsCorruptWhileAReplicaHasIt(t *testing.T) {
	for intactHost := range hostNumber(3) {
		runCheckpointCluster(t, func(t *testing.T, c *testCluster, device *Device) {
			earlier := c.pinCheckpoint("earlier")
			c.writeBlock(device, 200, 3)
			c.writeBlock(device, 201, 4)
			for _, host := range subtractHosts([]hostNumber{1, 2, 3}, intactHost+1) {
				c.corruptBlock(host, 200)
			}
			c.waitForCheckpointAfter(earlier)
			if data := c.readCheckpoint(c.readRecord().Checkpoints.Latest); !bytes.Equal(data[200*blockSize:][:blockSize], makeBlock(3)) {
				t.Fatal("the checkpoint lacks the intact value")
			}
		})
	}
}

func TestBackedReplicasGrowWithinAnAbsentExtent(t *testing.T) {
	runCheckpointCluster(t, func(t *testing.T, c *testCluster, _ *Device) {
		const partialBytes, finalBytes = testSizeBytes + 3*blockSize, 2 * testSizeBytes
		requireNoError(t, c.growDisk(partialBytes))
		c.writeBlock(c.attachGrownDisk(partialBytes, 2), testBlockCount, 3)
		c.pinCheckpoint("partial")
		c.backNewReplicas()
		requireNoError(t, c.growDisk(finalBytes))
		device := c.attachGrownDisk(finalBytes, 3)
		c.writeBlock(device, testBlockCount+4, 4)
		c.crashHosts(1, 2, 3)
		for _, host := range subtractHosts(c.readRecord().ListHosts(), 1, 2, 3) {
			c.crashHost(host)
			c.startHost(host)
		}
		c.options.bucket.SetFaults(objectstoretest.Faults{})
		c.waitUntil("three replicas are full", func() bool { return len(c.readRecord().ListFullHosts()) == 3 })
		c.requireFilledDisk(device)
		for offset, value := range []uint64{3, 0, 0, 0, 4, 0} {
			c.requireBlock(device, testBlockCount+int64(offset), value)
		}
	})
}

// The store has lost the blocks, host 1 is the only recorded full replica and has lost them too, and host 2 was removed.
func TestBackedReplicasFillFromFormerCopyBesideDamagedFullReplica(t *testing.T) {
	checkFillBesideDamagedFullReplica(t, clusterOptions{})
}

func TestBackedReplicasFillFromFormerCopyBesideFullReplicaWithoutTable(t *testing.T) {
	checkFillBesideDamagedFullReplica(t, clusterOptions{losesOnlyTable: true})
}

func checkFillBesideDamagedFullReplica(t *testing.T, options clusterOptions) {
	runCheckpointClusterWithOptions(t, options, func(t *testing.T, c *testCluster, device *Device) {
		c.backNewReplicas()
		c.crashHosts(2, 3)
		c.loseTable(1)
		c.deleteBlockObjects()
		record, err := c.getObserver().readRecord(t.Context(), testDisk)
		requireNoError(t, err)
		_, err = c.getObserver().proposeCommand(t.Context(), testDisk, diskrecord.RemoveReplicas(record.GetVersion(), diskrecord.Stamp{}, c.getIDs(2, 3)...))
		requireNoError(t, err)
		c.startHost(2)
		c.setBlocked(1, 2, true) // Host 2 cannot repair host 1.
		c.setBlocked(2, 1, true)
		c.setLeaving(1, true)
		c.setLeaving(2, true)
		c.options.bucket.SetFaults(objectstoretest.Faults{})
		c.waitUntil("a new replica has no absent block", func() bool {
			return slices.ContainsFunc(c.readRecord().ListFullHosts(), func(host hostNumber) bool { return host > 3 })
		})
		c.requireFilledDisk(device)
	})
}

// takeOverBesideSilentFullReplicas returns the device of epoch 3. An unacknowledged batch has overwritten block 7
// with value 3 on every full replica, and the store has lost its previous value.
func takeOverBesideSilentFullReplicas(c *testCluster) *Device {
	device := c.attachDisk(1, 2)
	c.backNewReplicas()
	backedHosts := subtractHosts(c.readRecord().ListHosts(), 1, 2, 3)
	for _, host := range backedHosts {
		c.setBlocked(1, host, true)
	}
	requireError(c.t, device.WriteAt(c.newContext(20*time.Millisecond), makeBlock(3), 7*blockSize), context.DeadlineExceeded)
	c.crashHosts(1, 2, 3)
	c.deleteBlockObjects()
	c.options.bucket.SetFaults(objectstoretest.Faults{})
	c.waitUntil("the record reports the lost objects", func() bool { return c.readRecord().Checkpoints.NeedsRewrite })
	device = c.hosts[backedHosts[0]].store.Attach(testDisk, testSizeBytes, 3)
	time.Sleep(3 * time.Second)
	for _, host := range backedHosts {
		c.setBlocked(1, host, false)
	}
	for host := range hostNumber(3) {
		c.startHost(host + 1)
	}
	requireNoError(c.t, device.WaitUntilReady(c.newContext(time.Minute)))
	c.requireBlock(device, 8, 1)
	return device
}

// The undo log has the previous value. Either head is right, but the choice must be final.
func TestTakeoverBesideSilentFullReplicasChoosesOneValue(t *testing.T) {
	runCheckpointCluster(t, func(t *testing.T, c *testCluster, _ *Device) {
		device, data, expected := takeOverBesideSilentFullReplicas(c), makeBlock(0), uint64(3)
		if requireNoError(t, device.ReadAt(c.newContext(time.Minute), data, 7*blockSize)); slices.Equal(data, makeBlock(1)) {
			expected = 1
		}
		c.requireBlock(device, 7, expected)
		c.waitUntil("three replicas are full", func() bool {
			record := c.readRecord()
			return len(record.Replicas) == 3 && len(record.ListFullHosts()) == 3
		})
		c.requireIdenticalReplicas(device)
		c.requireBlock(c.attachDisk(1, 4), 7, expected)
	})
}
