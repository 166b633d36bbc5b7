package blockstore

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/disk/replicastore"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
)

// restartFullHoldersAfterLossOfObjects returns the device of epoch 2. Every recorded replica is backed. If clearsFormerHosts
// is set, the record does not name the full copies, as after a recovery without a replica of the disk group.
func restartFullHoldersAfterLossOfObjects(c *testCluster, clearsFormerHosts bool) *Device {
	c.backNewReplicas()
	c.crashHosts(1, 2, 3)
	device := c.attachDisk(4, 2)
	c.writeBlock(device, 5, 3)
	c.waitUntil("the full replicas are removed", func() bool { return len(c.readRecord().ListFullHosts()) == 0 })
	if clearsFormerHosts {
		_, err := c.getObserver().proposeCommand(c.newContext(time.Minute), testDisk, diskrecord.ClearFormerHosts(c.readRecord().GetVersion()))
		requireNoError(c.t, err)
	}
	loseBlockObjects(c)
	c.startHost(1)
	c.startHost(3)
	time.Sleep(2 * time.Minute)
	return device
}

func TestFormerFullCopiesSupplyLostObjects(t *testing.T) {
	runCheckpointCluster(t, func(t *testing.T, c *testCluster, _ *Device) {
		c.checkBlock(t, restartFullHoldersAfterLossOfObjects(c, false), testBlockCount-1, 1)
	})
}

func TestUnrecordedFullCopiesSupplyLostObjects(t *testing.T) {
	runCheckpointCluster(t, func(t *testing.T, c *testCluster, _ *Device) {
		device := restartFullHoldersAfterLossOfObjects(c, true)
		c.checkBlock(t, device, testBlockCount-1, 1)
		c.checkBlock(t, device, 5, 3)
	})
}

// crashAllHostsWhileBacked leaves full copies on hosts 1 to 3, and returns the host of a backed one. The bucket stays silent.
func crashAllHostsWhileBacked(c *testCluster) hostNumber {
	c.backNewReplicas()
	backed := subtractHosts(c.readRecord().ListCompleteHosts(), 1, 2, 3)[0]
	c.crashHosts(1, 2, 3, 4, 5, 6, 7)
	c.crashHosts(controlHosts...)
	return backed
}

// recoverWithoutGroup starts hosts, and recovers the disk from their copies.
func recoverWithoutGroup(c *testCluster, hosts ...hostNumber) {
	for _, host := range hosts {
		c.startHost(host)
	}
	time.Sleep(10 * time.Second)
	store := c.hosts[hosts[0]].store
	requireNoError(c.t, store.RebuildGroup(c.newContext(time.Minute), testDisk, c.getIDs(hosts...), c.getIDs(hosts[0]), c.selectAutomatically(store, hosts...)))
	requireNoError(c.t, store.ForceRecoverDisk(c.newContext(time.Minute), testDisk))
}

// recoverWithoutObjects returns the host of the backed replica from which the disk is recovered. Host 1 then returns with a full copy.
func recoverWithoutObjects(c *testCluster) hostNumber {
	backed := crashAllHostsWhileBacked(c)
	c.deleteBlockObjects()
	c.options.bucket.SetFaults(objectstoretest.Faults{})
	recoverWithoutGroup(c, backed)
	c.startHost(1)
	time.Sleep(2 * time.Minute)
	return backed
}

func TestFullCopySuppliesLostObjectsAfterRecoveryFromBackedReplica(t *testing.T) {
	runCheckpointCluster(t, func(_ *testing.T, c *testCluster, _ *Device) {
		backed := recoverWithoutObjects(c)
		c.requireFilledDisk(c.attachDisk(backed, 1+RecoveryEpochGap))
	})
}

// recoverTwiceIndependently returns the host of a backed replica, from which the second recovery continues. The first has
// continued on host 1 from files that lack value 4 of block 9, and has uploaded a checkpoint if hasUpload is set.
// That value is written under writerEpoch.
func recoverTwiceIndependently(c *testCluster, writerEpoch ids.Epoch, losesObjects, hasUpload bool) hostNumber {
	oldFiles := c.copyDiskFiles(1)
	device := c.attachDisk(controlHosts[1], writerEpoch)
	c.writeBlock(device, 9, 4)
	for range 3 { // A rebuild copies the last batches, even if the checkpoint has them.
		c.writeBlock(device, 5, 2)
	}
	c.pinCheckpoint("later")
	backed := crashAllHostsWhileBacked(c)
	if losesObjects {
		c.deleteBlockObjects()
	}
	if hasUpload {
		c.options.bucket.SetFaults(objectstoretest.Faults{})
	}
	spare := subtractHosts([]hostNumber{4, 5}, backed)[0]
	c.hosts[1].diskFS, c.hosts[spare].diskFS = oldFiles, vfs.NewCrashableMem()
	recoverWithoutGroup(c, 1, spare)
	c.writeBlock(c.attachDisk(1, 3+RecoveryEpochGap), 0, 5)
	if hasUpload {
		_, err := c.hosts[1].store.PinCheckpoint(c.newContext(time.Minute), testDisk, "abandoned")
		requireNoError(c.t, err)
	}
	c.crashHosts(1, spare)
	c.hosts[1].groupFS = vfs.NewCrashableMem() // Otherwise either recovery can prevail.
	c.options.bucket.SetFaults(objectstoretest.Faults{})
	recoverWithoutGroup(c, backed)
	return backed
}

func requireBlocksOfSecondRecovery(c *testCluster, host hostNumber) {
	time.Sleep(2 * time.Minute)
	device := c.attachDisk(host, 2*RecoveryEpochGap)
	c.requireBlock(device, 9, 4)
	c.requireBlock(device, 0, 1)
}

// The second epoch is that of a writer after a recovery, in the range that the independent recovery uses too.
var divergenceTestEpochs = []ids.Epoch{2, 1 + RecoveryEpochGap}

func TestCopyOfIndependentRecoverySuppliesNoOutdatedBlock(t *testing.T) {
	for _, writerEpoch := range divergenceTestEpochs {
		runCheckpointCluster(t, func(_ *testing.T, c *testCluster, _ *Device) {
			backed := recoverTwiceIndependently(c, writerEpoch, true, false)
			c.startHost(1)
			time.Sleep(2 * time.Minute)
			if block := c.readLocalBlocks(backed)[9]; block.IsIntact() {
				c.t.Fatalf("block 9 has the value of batch %s, expected it to stay absent", block.Stamp)
			}
			c.startHost(2)
			requireBlocksOfSecondRecovery(c, backed)
		})
	}
}

func TestCheckpointOfIndependentRecoverySuppliesNoOutdatedBlock(t *testing.T) {
	for _, writerEpoch := range divergenceTestEpochs {
		runCheckpointCluster(t, func(_ *testing.T, c *testCluster, _ *Device) {
			backed := recoverTwiceIndependently(c, writerEpoch, false, true)
			c.hosts[2].diskFS = vfs.NewCrashableMem()
			c.startHost(2)
			requireBlocksOfSecondRecovery(c, backed)
		})
	}
}

func TestFullCopySuppliesLostObjectsAfterSecondRecovery(t *testing.T) {
	runCheckpointCluster(t, func(_ *testing.T, c *testCluster, _ *Device) {
		c.writeBlock(c.attachDisk(controlHosts[1], 1+RecoveryEpochGap), 5, 2)
		backed := recoverWithoutObjects(c)
		c.requireBlock(c.attachDisk(backed, 1+2*RecoveryEpochGap), testBlockCount-1, 1)
	})
}

// The bounds precede the first recovery, and the only checkpoint in the bucket follows it.
func TestReplicaThatStaysBackedAcrossTwoRecoveriesUsesLaterCheckpoint(t *testing.T) {
	runCheckpointCluster(t, func(t *testing.T, c *testCluster, _ *Device) {
		backed := crashAllHostsWhileBacked(c)
		c.options.bucket.SetFaults(objectstoretest.Faults{})
		c.deleteBlockObjects()
		recoverWithoutGroup(c, 1, 2)
		c.writeBlock(c.attachDisk(1, 1+RecoveryEpochGap), 5, 2)
		_, err := c.hosts[1].store.PinCheckpoint(c.newContext(time.Minute), testDisk, "later")
		requireNoError(t, err)
		c.crashHosts(1, 2)
		c.hosts[3].diskFS = vfs.NewCrashableMem()
		recoverWithoutGroup(c, backed, 3)
		time.Sleep(2 * time.Minute)
		c.requireFilledDisk(c.attachDisk(backed, 1+2*RecoveryEpochGap))
	})
}

func TestSnapshotOfAbandonedWriteDoesNotHideLaterCheckpoint(t *testing.T) {
	runCheckpointCluster(t, func(t *testing.T, c *testCluster, _ *Device) {
		c.backNewReplicas()
		backed := subtractHosts(c.readRecord().ListCompleteHosts(), 1, 2, 3)[0]
		oldFiles := map[hostNumber]*vfs.MemFS{1: c.copyDiskFiles(1), 2: c.copyDiskFiles(2), 3: vfs.NewCrashableMem(), backed: c.copyDiskFiles(backed)}
		c.options.bucket.SetFaults(objectstoretest.Faults{})
		c.writeBlock(c.attachDisk(controlHosts[1], 2), 9, 4)
		c.pinCheckpoint("abandoned")
		c.crashHosts(1, 2, 3, 4, 5, 6, 7)
		c.crashHosts(controlHosts...)
		for host, files := range oldFiles {
			c.hosts[host].diskFS, c.hosts[host].groupFS = files, vfs.NewCrashableMem()
		}
		recoverWithoutGroup(c, 1, 2)
		c.writeBlock(c.attachDisk(1, 1+RecoveryEpochGap), 5, 2)
		_, err := c.hosts[1].store.PinCheckpoint(c.newContext(time.Minute), testDisk, "later")
		requireNoError(t, err)
		c.crashHosts(1, 2)
		recoverWithoutGroup(c, backed, 3)
		time.Sleep(2 * time.Minute)
		c.requireFilledDisk(c.attachDisk(backed, 1+2*RecoveryEpochGap))
	})
}

func TestOnlyCheckpointIsNotUsedIfItLacksLocalWrite(t *testing.T) {
	runCheckpointCluster(t, func(t *testing.T, c *testCluster, device *Device) {
		c.writeBlock(device, 5, 6) // The independent recovery keeps this value, and the backed replica has a later one.
		backed := recoverTwiceIndependently(c, 2, true, true)
		time.Sleep(2 * time.Minute)
		c.startHost(2)
		requireBlocksOfSecondRecovery(c, backed)
	})
}

func TestOnlyCheckpointIsNotUsedIfItLacksAbsentWrite(t *testing.T) {
	for _, writerEpoch := range divergenceTestEpochs {
		runCheckpointCluster(t, func(t *testing.T, c *testCluster, _ *Device) {
			backed := recoverTwiceIndependently(c, writerEpoch, true, true)
			time.Sleep(2 * time.Minute)
			if block := c.readLocalBlocks(backed)[9]; block.IsIntact() {
				t.Fatalf("block 9 has the value of batch %s, expected it to stay absent", block.Stamp)
			}
			if failure := c.hosts[backed].store.GetCheckpointUsage().Failure; !strings.Contains(failure, errForeignCheckpoints.Error()) {
				t.Errorf("the reported failure is %q, expected %q", failure, errForeignCheckpoints)
			}
			c.startHost(2)
			requireBlocksOfSecondRecovery(c, backed)
		})
	}
}

// Both recoveries continue from one state under one epoch, and write the same blocks in the same order.
func TestEqualStampsOfIndependentRecoverySupplyNoBlock(t *testing.T) {
	runCheckpointCluster(t, func(t *testing.T, c *testCluster, _ *Device) {
		writeBlocks := func(host hostNumber, value uint64) {
			device := c.attachDisk(host, 1+RecoveryEpochGap)
			for index := range int64(8) {
				c.writeBlock(device, 8+index, value)
			}
			_, err := c.hosts[host].store.PinCheckpoint(c.newContext(time.Minute), testDisk, "written")
			requireNoError(t, err)
		}
		oldFiles := c.copyDiskFiles(1)
		writeBlocks(controlHosts[1], 4)
		backed := crashAllHostsWhileBacked(c)
		c.deleteBlockObjects()
		c.options.bucket.SetFaults(objectstoretest.Faults{})
		spare := subtractHosts([]hostNumber{4, 5}, backed)[0]
		c.hosts[1].diskFS, c.hosts[spare].diskFS = oldFiles, vfs.NewCrashableMem()
		recoverWithoutGroup(c, 1, spare)
		writeBlocks(1, 5)
		c.crashHosts(1, spare)
		c.hosts[1].groupFS = vfs.NewCrashableMem()
		recoverWithoutGroup(c, backed)
		c.startHost(1)
		time.Sleep(2 * time.Minute)
		for _, block := range c.readLocalBlocks(backed)[8:16] {
			if bytes.Equal(block.Data, makeBlock(5)) {
				t.Fatalf("block %d has the value that the other recovery has written in batch %s", block.Index, block.Stamp)
			}
		}
		c.startHost(2)
		time.Sleep(2 * time.Minute)
		device := c.attachDisk(backed, 1+2*RecoveryEpochGap)
		for index := range int64(8) {
			c.requireBlock(device, 8+index, 4)
		}
	})
}

// uploadCheckpointAfterRecovery writes value 4 of block 9 under the epoch of a recovery.
func uploadCheckpointAfterRecovery(c *testCluster) {
	device := c.attachDisk(controlHosts[1], 1+RecoveryEpochGap)
	c.writeBlock(device, 9, 4)
	for range 3 { // A rebuild copies the last batches, even if the checkpoint has them.
		c.writeBlock(device, 5, 2)
	}
	c.pinCheckpoint("recovered")
}

// removeManifestLineages gives the stored manifests the form of version 2.
func removeManifestLineages(c *testCluster) {
	store := c.options.bucket.OpenStore(nil)
	objects, err := store.List(c.t.Context(), checkpoint.GetDiskPrefix(testDisk))
	requireNoError(c.t, err)
	for _, object := range objects {
		if !strings.HasSuffix(object.Name, ".manifest") {
			continue
		}
		data, err := store.Get(c.t.Context(), object.Name, objectstore.FixedPriority(linksched.ClassControl))
		requireNoError(c.t, err)
		encoded, err := snappy.Decode(nil, data[1:])
		requireNoError(c.t, err)
		manifest, err := wire.Decode[checkpoint.Manifest](encoded)
		requireNoError(c.t, err)
		manifest.Lineage = replicastore.Lineage{}
		data = append(data[:1], snappy.Encode(nil, wire.Encode(manifest))...)
		requireNoError(c.t, store.Put(c.t.Context(), object.Name, data, objectstore.FixedPriority(linksched.ClassControl)))
	}
}

func TestSurvivingRecordProvesCheckpointWithoutLineage(t *testing.T) {
	runCheckpointCluster(t, func(t *testing.T, c *testCluster, _ *Device) {
		uploadCheckpointAfterRecovery(c)
		removeManifestLineages(c)
		c.loseFullReplicas(func() {
			_, err := c.getObserver().proposeCommand(c.newContext(time.Minute), testDisk, diskrecord.SuspendCheckpoints(time.Now()))
			requireNoError(t, err)
			hosts := subtractHosts(c.readRecord().ListCompleteHosts(), 1, 2, 3)
			c.crashHosts(hosts...) // They have opened no checkpoint after that.
			for _, host := range hosts {
				c.startHost(host)
			}
		})
		time.Sleep(2 * time.Minute)
		c.requireBlock(c.attachDisk(4, 1+2*RecoveryEpochGap), 9, 4)
	})
}

func TestBackedReplicaUsesItsCheckpointAfterSecondRecovery(t *testing.T) {
	for _, isOfVersion2 := range []bool{true, false} {
		runCheckpointCluster(t, func(t *testing.T, c *testCluster, _ *Device) {
			if uploadCheckpointAfterRecovery(c); isOfVersion2 {
				removeManifestLineages(c)
			}
			backed := crashAllHostsWhileBacked(c)
			c.options.bucket.SetFaults(objectstoretest.Faults{})
			recoverWithoutGroup(c, backed)
			time.Sleep(2 * time.Minute)
			if isOfVersion2 {
				if block := c.readLocalBlocks(backed)[9]; block.IsIntact() {
					t.Fatalf("block 9 has the value of batch %s, expected none before the operator names the checkpoint", block.Stamp)
				}
				store := c.hosts[backed].store
				selection := c.selectSource(store, backed)
				selection.Base = new(c.describeLatestCheckpoint())
				requireNoError(t, c.executeSelection(store, selection))
				time.Sleep(2 * time.Minute)
			}
			if block := c.readLocalBlocks(backed)[9]; !bytes.Equal(block.Data, makeBlock(4)) {
				t.Errorf("block 9 has stamp %s and isIntact=%t, expected value 4", block.Stamp, block.IsIntact())
			}
		})
	}
}
