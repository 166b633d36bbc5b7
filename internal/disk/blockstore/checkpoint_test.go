package blockstore

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/checkpointer"
	"evac/internal/disk/objectstore/objectstoretest"
)

// runCheckpointCluster runs test once testDisk is filled with 1 and has a checkpoint, and block 5 has then become 2.
func runCheckpointCluster(t *testing.T, test func(*testing.T, *testCluster, *Device)) {
	runPacedCheckpointCluster(t, 0, test)
}

func runPacedCheckpointCluster(t *testing.T, linkRate int64, test func(*testing.T, *testCluster, *Device)) {
	runCheckpointClusterWithOptions(t, clusterOptions{linkRate: linkRate}, test)
}

func runCheckpointClusterWithOptions(t *testing.T, options clusterOptions, test func(*testing.T, *testCluster, *Device)) {
	options.hostCount, options.pinsGroups, options.bucket = 7, true, objectstoretest.NewBucket()
	runCluster(t, options, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(controlHosts[1], 1)
		c.fillDisk(device, 1)
		c.pinCheckpoint("filled")
		requireNoError(t, c.getObserver().UnpinCheckpoint(t.Context(), testDisk, "filled"))
		c.writeBlock(device, 5, 2)
		test(t, c, device)
	})
}

func (c *testCluster) pinCheckpoint(id string) diskrecord.Checkpoint {
	c.t.Helper()
	pinned, err := c.getObserver().PinCheckpoint(c.newContext(time.Minute), testDisk, id)
	requireNoError(c.t, err)
	return pinned
}

func (c *testCluster) openCheckpoint(stored diskrecord.Checkpoint) *checkpoint.Reader {
	c.t.Helper()
	reader, err := checkpoint.Open(c.t.Context(), c.getObserver().GetObjectStore(), stored.Manifest, getFetchPriority)
	requireNoError(c.t, err)
	return reader
}

func (c *testCluster) readCheckpoint(stored diskrecord.Checkpoint) []byte {
	c.t.Helper()
	reader := c.openCheckpoint(stored)
	data := make([]byte, reader.Manifest.SizeBytes)
	requireNoError(c.t, reader.ReadAt(c.t.Context(), data, 0))
	return data
}

func (c *testCluster) waitUntilFull() {
	c.t.Helper()
	c.waitUntil("three replicas are full", func() bool {
		record := c.readRecord()
		return len(record.Replicas) == 3 && len(record.ListFullHosts()) == 3 && len(record.FormerHosts) == 0
	})
}

func (c *testCluster) requireFilledDisk(device *Device) {
	c.t.Helper()
	expected, actual := bytes.Repeat(makeBlock(1), testBlockCount), make([]byte, testSizeBytes)
	copy(expected[5*blockSize:], makeBlock(2))
	if requireNoError(c.t, device.ReadAt(c.newContext(time.Minute), actual, 0)); !bytes.Equal(actual, expected) {
		c.t.Fatal("the disk has other content than was written")
	}
}

func (c *testCluster) countReplicaFiles(hosts ...hostNumber) (replicaCount int) {
	for _, host := range hosts {
		replicaCount += len(c.hosts[host].store.GetUsage().Replicas)
	}
	return replicaCount
}

func (c *testCluster) sumCopiedBytes() (byteCount int64) {
	for _, host := range c.hosts {
		byteCount += host.store.GetUsage().CopiedBytes
	}
	return byteCount
}

func (c *testCluster) revokeFirstHolders() {
	for _, host := range []hostNumber{1, 2, 3} {
		c.setLeaving(host, true)
	}
}

func TestHoldersAreReleasedAfterCopyingOnlyTheTail(t *testing.T) {
	runPacedCheckpointCluster(t, 16<<10, func(t *testing.T, c *testCluster, device *Device) {
		c.options.bucket.SetFaults(objectstoretest.Faults{Latency: 2 * time.Second})
		c.revokeFirstHolders()
		if time.Sleep(5 * time.Second); c.countReplicaFiles(1, 2, 3) < 3 || len(c.readRecord().ListCompleteHosts()) < 5 {
			t.Fatalf("record is %+v, expected backed replicas beside those of the hosts without a deadline", c.readRecord())
		}
		deadline := time.Now().Add(releaseTime + 5*time.Second)
		for host := range hostNumber(3) {
			c.hosts[host+1].monitor.SetLeaving(true, deadline)
		}
		if time.Sleep(4 * time.Second); c.countReplicaFiles(1, 2, 3) < 3 {
			t.Fatalf("record is %+v, expected the full replicas until releaseTime before their deadline", c.readRecord())
		}
		c.waitUntil("the holders have no files", func() bool { return c.countReplicaFiles(1, 2, 3) == 0 })
		if hosts := c.readRecord().ListFullHosts(); len(hosts) > 0 || time.Until(deadline) < releaseTime/2 {
			t.Fatalf("the holders were kept until %s before their deadline, with full replicas on %v", time.Until(deadline), hosts)
		}
		c.requireFilledDisk(device)
		c.waitUntilFull()
		if c.requireIdenticalReplicas(device); c.sumCopiedBytes() > 3*blockSize {
			t.Fatalf("%d bytes were copied between hosts, expected at most one block for each replica", c.sumCopiedBytes())
		}
		if usage := c.hosts[4].store.GetUsage(); usage.CorruptBlocksRepaired+usage.DamagedExtentsFound > 0 {
			t.Fatalf("the fetch was counted as damage: %+v", usage)
		}
	})
}

func TestBackedReplicasSurviveAnOutageOfTheStoreAndSupplyEachOther(t *testing.T) {
	runCheckpointCluster(t, func(t *testing.T, c *testCluster, device *Device) {
		c.options.bucket.SetFaults(objectstoretest.Faults{Latency: time.Hour})
		c.revokeFirstHolders()
		c.waitUntil("three more replicas are complete", func() bool { return len(c.readRecord().ListCompleteHosts()) == 6 })
		if time.Sleep(2 * time.Second); c.countReplicaFiles(1, 2, 3) < 3 {
			t.Fatal("a full replica was released although the checkpoint is not confirmed")
		}
		device.Close()
		for _, host := range []hostNumber{1, 2, 3, 4} {
			c.crashHost(host)
		}
		device = c.attachDisk(controlHosts[2], 2)
		c.writeBlock(device, 300, 1)
		c.requireBlock(device, 5, 2)
		c.waitUntilReplicasAre(5, 6, 7)
		if err := device.ReadAt(c.newContext(time.Minute), make([]byte, blockSize), 0); err == nil || errors.Is(err, ErrCorrupt) {
			t.Fatalf("the read of an absent block returned %v, expected it to wait", err)
		}
		c.options.bucket.SetFaults(objectstoretest.Faults{})
		c.requireFilledDisk(device)
		c.waitUntilFull()
		c.requireIdenticalReplicas(device)
	})
}

func TestSilentStoreIsReportedAndReplacedByPeersAfterOneStall(t *testing.T) {
	runCheckpointCluster(t, func(t *testing.T, c *testCluster, device *Device) {
		c.options.bucket.SetFaults(objectstoretest.Faults{Latency: time.Hour})
		pinCtx := c.newContext(12 * time.Second)
		_, _ = c.getObserver().PinCheckpoint(pinCtx, testDisk, "unanswered")
		<-pinCtx.Done()
		var failureDuration time.Duration
		for _, host := range c.hosts {
			failureDuration = max(failureDuration, host.store.GetCheckpointUsage().FailureDuration)
		}
		if failureDuration < 10*time.Second {
			t.Errorf("FailureDuration is %v after an upload of 12 s, expected at least 10 s", failureDuration)
		}
		c.revokeFirstHolders()
		if time.Sleep(20 * time.Second); c.countReplicaFiles(1, 2, 3) > 0 {
			t.Fatalf("record is %+v after 20 s, expected full replicas on the staying hosts", c.readRecord())
		}
		c.requireFilledDisk(device)
	})
}

func TestBrokenStoreCostsOnlyTimeWhileAFullReplicaLives(t *testing.T) {
	editObjects := func(edit func([]byte) []byte) func(*objectstoretest.Bucket) {
		return func(bucket *objectstoretest.Bucket) {
			for _, object := range bucket.ListObjects() {
				if strings.HasSuffix(object.Name, ".blocks") {
					bucket.EditObject(object.Name, edit)
				}
			}
		}
	}
	for name, breakStore := range map[string]func(*objectstoretest.Bucket){
		"down":       func(bucket *objectstoretest.Bucket) { bucket.SetFaults(objectstoretest.Faults{IsDown: true}) },
		"throttling": func(bucket *objectstoretest.Bucket) { bucket.SetFaults(objectstoretest.Faults{ThrottleFraction: 1}) },
		"deleted":    editObjects(func([]byte) []byte { return nil }),
		"truncated":  editObjects(func(data []byte) []byte { return data[:len(data)/2] }),
		"damaged":    editObjects(func(data []byte) []byte { return append([]byte{^data[0]}, data[1:]...) }),
	} {
		t.Run(name, func(t *testing.T) {
			runCheckpointCluster(t, func(t *testing.T, c *testCluster, device *Device) {
				breakStore(c.options.bucket)
				c.revokeFirstHolders()
				c.waitUntil("the holders have no files", func() bool { return c.countReplicaFiles(1, 2, 3) == 0 })
				c.waitUntilFull()
				c.requireFilledDisk(device)
				c.requireIdenticalReplicas(device)
				c.options.bucket.SetFaults(objectstoretest.Faults{})
				if data := c.readCheckpoint(c.pinCheckpoint("rewritten")); !bytes.Equal(data[4*blockSize:6*blockSize], append(makeBlock(1), makeBlock(2)...)) {
					t.Fatal("the next checkpoint has other content than was written")
				}
			})
		})
	}
}

// requireSnapshotAtOneWrite pins a checkpoint while device, whose content is initial, writes increasing values from 3 on.
// The writer stops only after pin has returned, so the whole upload is concurrent with writes.
func (c *testCluster) requireSnapshotAtOneWrite(device *Device, initial []byte, pin func(context.Context) (diskrecord.Checkpoint, error)) {
	getIndex := func(value uint64) int64 { return rand.New(rand.NewPCG(value, 0)).Int64N(device.sizeBytes / blockSize) }
	var acknowledged atomic.Uint64
	var hasPinReturned atomic.Bool
	var writer sync.WaitGroup
	writer.Go(func() {
		for value := uint64(3); !hasPinReturned.Load(); value++ {
			c.writeBlock(device, getIndex(value), value)
			acknowledged.Store(value)
		}
	})
	time.Sleep(2 * time.Second)
	minValue := acknowledged.Load()
	pinned, err := pin(c.newContext(15 * time.Minute))
	maxValue := acknowledged.Load()
	hasPinReturned.Store(true)
	writer.Wait()
	requireNoError(c.t, err)
	actual, lastValue := c.readCheckpoint(pinned), uint64(0)
	for block := range slices.Chunk(actual, blockSize) {
		lastValue = max(lastValue, binary.LittleEndian.Uint64(block))
	}
	for value := uint64(3); value <= lastValue; value++ {
		copy(initial[getIndex(value)*blockSize:], makeBlock(value))
	}
	if lastValue < minValue || lastValue >= maxValue {
		c.t.Fatalf("the last write in the checkpoint is %d, expected at least %d and less than %d", lastValue, minValue, maxValue)
	}
	if !bytes.Equal(actual, initial) {
		c.t.Fatalf("the checkpoint differs from the disk after write %d", lastValue)
	}
}

func TestUploadWhosePinEndsIsStillTheDiskAtOneWrite(t *testing.T) {
	const disk, sizeBytes = 0xb16, 4 * testSizeBytes
	options := clusterOptions{hostCount: 3, linkRate: 128 << 10, bucket: objectstoretest.NewBucket()}
	runCluster(t, options, func(t *testing.T, c *testCluster) {
		options.bucket.SetFaults(objectstoretest.Faults{IsDown: true})
		requireNoError(t, c.getObserver().CreateDisk(t.Context(), disk, sizeBytes, c.getIDs(1, 2, 3)))
		device, initial := c.hosts[1].store.Attach(disk, sizeBytes, 1), make([]byte, sizeBytes)
		for offset := 0; offset < sizeBytes; offset += blockSize {
			binary.LittleEndian.PutUint64(initial[offset+8:], uint64(offset))
			_, _ = rand.NewChaCha8([32]byte(initial[offset:])).Read(initial[offset+8 : offset+blockSize]) // It never fails.
		}
		requireNoError(t, device.WriteAt(t.Context(), initial, 0))
		var interruptions sync.WaitGroup
		defer interruptions.Wait()
		interruptions.Go(func() {
			time.Sleep(3 * time.Second)
			options.bucket.SetFaults(objectstoretest.Faults{})
			for range 30 {
				time.Sleep(time.Second)
				for host := range hostNumber(3) {
					replica, err := c.hosts[host+1].store.engine.GetReplica(disk)
					requireNoError(t, err)
					pin, err := replica.PinChanges(func(int64) diskrecord.Stamp { return diskrecord.Stamp{} })
					requireNoError(t, err)
					pin.Release()
				}
			}
		})
		c.network.SetLatency(20*time.Millisecond, 60*time.Millisecond)
		c.requireSnapshotAtOneWrite(device, initial, func(ctx context.Context) (pinned diskrecord.Checkpoint, err error) {
			for err = diskrecord.ErrNoCheckpoint; errors.Is(err, diskrecord.ErrNoCheckpoint); time.Sleep(100 * time.Millisecond) {
				pinned, err = c.hosts[1].store.PinLatestCheckpoint(ctx, disk, "first")
			}
			return pinned, err
		})
	})
}

func TestCheckpointRepairsABlockThatIsCorruptOnEveryReplica(t *testing.T) {
	runCheckpointCluster(t, func(t *testing.T, c *testCluster, device *Device) {
		for host := range hostNumber(3) {
			c.corruptBlock(host+1, 200)
		}
		c.waitUntil("the block is readable", func() bool { return device.ReadAt(t.Context(), make([]byte, blockSize), 200*blockSize) == nil })
		c.requireFilledDisk(device)
	})
}

func TestPinReplacesAManifestThatWasLostAfterItWasRead(t *testing.T) {
	runCheckpointCluster(t, func(t *testing.T, c *testCluster, _ *Device) {
		expected := c.readCheckpoint(c.pinCheckpoint("first"))
		for _, object := range c.options.bucket.ListObjects() {
			if strings.HasSuffix(object.Name, ".manifest") {
				c.options.bucket.EditObject(object.Name, func([]byte) []byte { return nil })
			}
		}
		if !bytes.Equal(c.readCheckpoint(c.pinCheckpoint("second")), expected) {
			t.Fatal("the second checkpoint differs from the first")
		}
	})
}

func TestLastFullReplicaFillsTheBackedOnesBeforeItIsResynchronized(t *testing.T) {
	runCheckpointCluster(t, func(t *testing.T, c *testCluster, device *Device) {
		c.options.bucket.SetFaults(objectstoretest.Faults{Latency: time.Hour})
		c.revokeFirstHolders()
		c.waitUntil("three more replicas are complete", func() bool { return len(c.readRecord().ListCompleteHosts()) == 6 })
		for _, host := range []hostNumber{1, 2, 3, 4} {
			c.crashHost(host)
		}
		c.writeBlock(device, 300, 1)
		c.options.bucket.SetFaults(objectstoretest.Faults{IsDown: true})
		c.waitUntil("the full replicas have left the set", func() bool { return len(c.readRecord().ListFullHosts()) == 0 })
		c.startHost(1)
		c.waitUntil("three replicas are full", func() bool { return len(c.readRecord().ListFullHosts()) == 3 })
		c.requireFilledDisk(device)
	})
}

func TestPinnedCheckpointIsTheDiskAtOneWriteAndOutlastsCompaction(t *testing.T) {
	runCheckpointCluster(t, func(t *testing.T, c *testCluster, device *Device) {
		c.network.SetLatency(time.Millisecond, 5*time.Millisecond)
		c.options.bucket.SetFaults(objectstoretest.Faults{Latency: 30 * time.Millisecond})
		initial := bytes.Repeat(makeBlock(1), testBlockCount)
		copy(initial[5*blockSize:], makeBlock(2))
		c.requireSnapshotAtOneWrite(device, initial, func(ctx context.Context) (diskrecord.Checkpoint, error) {
			return c.getObserver().PinCheckpoint(ctx, testDisk, "snapshot")
		})

		requireNoError(t, c.getObserver().UnpinCheckpoint(t.Context(), testDisk, "snapshot"))
		c.waitUntil("only the latest checkpoint is stored", func() bool {
			return len(c.options.bucket.ListObjects()) == 2+len(c.openCheckpoint(c.readRecord().Checkpoints.Latest).Manifest.Objects)
		})
		expected := c.options.bucket.ListObjects()
		requireNoError(t, c.getObserver().DeleteDisk(t.Context(), testDisk))
		if time.Sleep(2 * time.Minute); !slices.Equal(c.options.bucket.ListObjects(), expected) {
			t.Fatalf("the deleted disk has left %v, expected all of %v, which its VM may retain", c.options.bucket.ListObjects(), expected)
		}
	})
}

func TestCloneStartsFromItsOriginAndLeavesItUnchanged(t *testing.T) {
	const clone ids.VMID = 0xc107e
	runCheckpointCluster(t, func(t *testing.T, c *testCluster, _ *Device) {
		pinned := c.pinCheckpoint("origin")
		origin := c.readCheckpoint(pinned)
		c.options.bucket.SetFaults(objectstoretest.Faults{Latency: 2 * time.Second})
		requireNoError(t, c.getObserver().CloneDisk(t.Context(), clone, 2*testSizeBytes, c.openCheckpoint(pinned).Manifest, c.getIDs(4, 5, 6), c.getIDs(controlHosts[:2]...)...))
		c.setLeaving(4, true)
		device := c.hosts[7].store.Attach(clone, 2*testSizeBytes, 1)
		c.writeBlock(device, 6, 3)
		requireNoError(t, device.DiscardRange(t.Context(), 200*blockSize, blockSize))
		expected, actual := append(slices.Clone(origin), make([]byte, testSizeBytes)...), make([]byte, 2*testSizeBytes)
		copy(expected[6*blockSize:], makeBlock(3))
		copy(expected[200*blockSize:], makeBlock(0))
		for range 2 { // The replicas are backed at first, and then full.
			if requireNoError(t, device.ReadAt(t.Context(), actual, 0)); !bytes.Equal(actual, expected) {
				t.Fatal("the clone differs from its origin and its writes")
			}
			c.options.bucket.SetFaults(objectstoretest.Faults{})
			c.waitUntil("the clone is full", func() bool {
				record, err := c.getObserver().readRecord(t.Context(), clone)
				return err == nil && len(record.ListFullHosts()) == 3 && !record.HasReplica(c.hosts[4].id)
			})
		}
		requireNoError(t, c.getObserver().DeleteDisk(t.Context(), clone))
		if time.Sleep(time.Minute); !bytes.Equal(c.readCheckpoint(pinned), origin) {
			t.Fatal("the origin has changed")
		}
	})
}

func TestForcedRecoveryUploadsANewCheckpointAndDeletesNoEarlierObject(t *testing.T) {
	runCheckpointCluster(t, func(t *testing.T, c *testCluster, device *Device) {
		earlier := c.pinCheckpoint("lost")
		_, err := c.getObserver().proposeCommand(t.Context(), testDisk, diskrecord.SuspendCheckpoints(time.Now()))
		requireNoError(t, errors.Join(err, c.getObserver().UnpinCheckpoint(t.Context(), testDisk, "lost")))
		c.writeBlock(device, 6, 3)
		later := c.openCheckpoint(c.pinCheckpoint("later")).Manifest.ListObjectNames()
		time.Sleep(3 * checkpointer.MinSweepInterval)
		reader := c.openCheckpoint(earlier)
		if requireNoError(t, reader.Verify(t.Context())); slices.ContainsFunc(reader.Manifest.ListObjectNames(), func(name string) bool { return slices.Contains(later, name) }) {
			t.Fatal("the checkpoint after the recovery shares an object with an earlier one")
		}
	})
}

func TestOnlyAnOperatorContinuesCheckpointsAfterThoseOfAnotherRecovery(t *testing.T) {
	runCheckpointCluster(t, func(t *testing.T, c *testCluster, device *Device) {
		store, prefix := c.getObserver().GetObjectStore(), checkpoint.GetDiskPrefix(testDisk)
		abandoned := c.openCheckpoint(c.pinCheckpoint("common")).Manifest
		_, err := c.getObserver().proposeCommand(t.Context(), testDisk, diskrecord.SuspendCheckpoints(time.Now()))
		requireNoError(t, err)
		c.pinCheckpoint("recovered")
		// The other recovery is later, and its host's clock is ahead.
		writer := checkpoint.NewWriter(t.Context(), checkpoint.Destination{
			Store: store, Prefix: prefix, Version: uint64(time.Now().Add(time.Hour).UnixNano()), Priority: getFetchPriority,
		})
		defer writer.Abort()
		abandonedName, err := writer.PutManifest(abandoned)
		requireNoError(t, err)
		c.writeBlock(device, 6, 3)
		if _, err := c.getObserver().UploadCheckpoint(t.Context(), testDisk); !errors.Is(err, ErrOutdatedRecord) {
			t.Fatalf("the upload returned %v, expected %v", err, ErrOutdatedRecord)
		}
		requireNoError(t, c.getObserver().AcceptOutdatedRecord(t.Context(), testDisk))
		later := c.pinCheckpoint("later")
		if later.Version <= checkpoint.GetVersion(abandonedName) {
			t.Errorf("checkpoint %s precedes the abandoned %s", later.Manifest, abandonedName)
		}
		time.Sleep(3 * checkpointer.MinSweepInterval)
		_, err = checkpoint.LoadManifest(t.Context(), store, abandonedName, getFetchPriority)
		requireNoError(t, err)
	})
}
