package blockstore

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/disk/replicastore"
)

func (c *testCluster) restartOneHolderAfterFailedAttachment() {
	device := c.attachDisk(controlHosts[1], 1)
	c.writeBlock(device, 0, 1)
	c.crashHosts(1, 2, 3)
	requireError(c.t, device.WriteAt(c.t.Context(), makeBlock(2), 0), ErrDiskLost)
	c.waitUntil("the final stamp is recorded", func() bool { return c.readRecord().IsAcknowledgedFinal() })
	requireError(c.t, c.getObserver().Attach(testDisk, testSizeBytes, 2).WaitUntilReady(c.t.Context()), ErrDiskLost)
	c.startHost(1)
	c.startHost(4)
}

func TestFailedAttachmentKeepsFinalStamp(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		c.restartOneHolderAfterFailedAttachment()
		c.waitUntil("the disk is not lost", func() bool { return !c.readRecord().Lost })
		c.requireBlock(c.attachDisk(1, 3), 0, 1)
	})
}

func TestOperatorRecoversSnapshotsThatPrecedeCheckpoint(t *testing.T) {
	runCheckpointCluster(t, func(t *testing.T, c *testCluster, device *Device) {
		snapshots := map[hostNumber]*vfs.MemFS{1: c.copyDiskFiles(1), 2: c.copyDiskFiles(2), 3: c.copyDiskFiles(3)}
		c.writeBlock(device, 0, 3)
		c.pinCheckpoint("later")
		c.crashHosts(1, 2, 3, controlHosts[1])
		for host, files := range snapshots {
			c.hosts[host].diskFS = files
			c.startHost(host)
		}
		c.waitUntil("the disk is lost", func() bool { return c.readRecord().Lost })
		requireNoError(t, c.recoverFromCheckpoint(c.getObserver(), false, 1, 2, 3))
		device = c.attachDisk(1, 2)
		for index, expected := range map[int64]uint64{0: 3, 1: 1, 5: 2} {
			c.requireBlock(device, index, expected)
		}
		c.waitUntil("three replicas are full", func() bool { return len(c.readRecord().ListFullHosts()) == 3 && len(c.readRecord().Replicas) == 3 })
		c.requireIdenticalReplicas(device)
	})
}

func TestDamagedCheckpointReplacesNoOutdatedReplica(t *testing.T) {
	runCheckpointCluster(t, func(t *testing.T, c *testCluster, device *Device) {
		data := make([]byte, testSizeBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It never fails.
		c.pinCheckpoint("earlier")
		oldFiles := c.copyDiskFiles(1)
		requireNoError(t, device.WriteAt(t.Context(), data, 0))
		c.pinCheckpoint("later")
		c.crashHosts(1, 2, 3, controlHosts[1])
		for _, object := range c.options.bucket.ListObjects() {
			if object.SizeBytes > testSizeBytes/8 {
				c.options.bucket.EditObject(object.Name, func(stored []byte) []byte { return append([]byte{^stored[0]}, stored[1:]...) })
			}
		}
		c.hosts[1].diskFS = oldFiles
		c.startHost(1)
		c.waitUntil("the disk is lost", func() bool { return c.readRecord().Lost })
		requireError(t, c.recoverFromCheckpoint(c.hosts[1].store, false, 1), objectstore.ErrDamaged)
		if status := c.getStatus(1); status.AbsentExtentCount > 0 {
			t.Errorf("the replica has lost %d extents", status.AbsentExtentCount)
		}
	})
}

func TestHostReadsOneCheckpointAtATime(t *testing.T) {
	runCheckpointCluster(t, func(t *testing.T, c *testCluster, device *Device) {
		requireNoError(t, device.WriteAt(t.Context(), slices.Repeat([]byte{1}, blockSize), 0))
		reader := c.openCheckpoint(c.pinCheckpoint("latest"))
		c.options.bucket.SetFaults(objectstoretest.Faults{Latency: time.Second})
		defer c.options.bucket.SetFaults(objectstoretest.Faults{})
		const readerCount = 8
		var reads errgroup.Group
		store, startTime := c.getObserver(), time.Now()
		for range readerCount {
			reads.Go(func() error { return store.readObjects(t.Context(), reader, new(sync.Map)) })
		}
		requireNoError(t, reads.Wait())
		if elapsed := time.Since(startTime); elapsed < readerCount*time.Second {
			t.Errorf("%d calls took %v, expected at least 1 s each", readerCount, elapsed)
		}
	})
}

func TestLostGroupIsRebuiltFromResyncingCopy(t *testing.T) {
	newStamp := func(sequence uint64) diskrecord.Stamp { return diskrecord.Stamp{Epoch: 1, Sequence: sequence} }
	for gapStart, isUsable := range map[uint64]bool{4: false, 5: true} {
		record, ok := buildRecord(testSizeBytes, map[ids.HostID]replicastore.Status{
			1: {State: replicastore.State{Rebuilding: true, GapStart: replicastore.OptionalStamp{Stamp: newStamp(gapStart)}, Base: newStamp(7), First: newStamp(8), Progress: newStamp(9)}},
			2: {State: replicastore.State{Rebuilding: true, Base: newStamp(5), First: newStamp(6), Progress: newStamp(9)}},
		}, 1, isWholeCopy)
		if ok != isUsable || ok && (!record.HasReplica(2) || !slices.Contains(record.FormerHosts, 1)) {
			t.Errorf("the result is %+v and %t for a source that is whole as of batch %d", record, ok, gapStart)
		}
	}
}

func TestRevokedHostKeepsLastFullReplicaUntilDeadlineIsNear(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true, linkRate: slowLinkRate}, func(t *testing.T, c *testCluster) {
		c.writeBlock(c.attachDisk(1, 1), 0, 1)
		statuses := map[ids.HostID]replicastore.Status{c.hosts[2].id: c.getStatus(2), 4: {AbsentExtentCount: 1000}}
		for notice, expected := range map[time.Duration]bool{time.Minute: true, releaseTime: false} {
			c.hosts[2].monitor.SetLeaving(true, time.Now().Add(notice))
			time.Sleep(time.Second)
			if c.hosts[2].store.mustAwaitFullCopy(c.hosts[2].id, statuses, []ids.HostID{4}) != expected {
				t.Errorf("with a notice of %s, the result is not %t", notice, expected)
			}
		}
	})
}

func TestOnlyAnUnusedDiskIsRecoveredWithoutAReplica(t *testing.T) {
	for _, isUsed := range []bool{false, true} {
		t.Run(fmt.Sprint("is_used=", isUsed), func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 5, pinsGroups: true}, func(t *testing.T, c *testCluster) {
				if isUsed {
					c.writeBlock(c.attachDisk(1, 1), 0, 1)
				}
				c.crashHosts(1, 2, 3)
				c.waitUntil("the disk is lost", func() bool { return c.readRecord().Lost })
				requireError(t, c.getObserver().ForceRecoverDisk(t.Context(), testDisk), ErrDiskLost)
				err := c.getObserver().RecoverUnusedDisk(c.newContext(time.Minute), testDisk)
				if isUsed {
					requireError(t, err, ErrDiskLost)
					return
				}
				requireNoError(t, err)
				c.waitUntilReplicasAre(4, 5)
				c.requireBlock(c.attachDisk(4, 1), 0, 0)
			})
		})
	}
}

// restartLastHolder leaves a disk whose only running holder, host 1, is unverified.
func restartLastHolder(c *testCluster) {
	c.crashHosts(1, 2, 3)
	c.startHost(1)
}

func TestDiskWithOnlyOneRestartedHolderIsReportedLost(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		c.fillDisk(c.attachDisk(2, 1), 1)
		restartLastHolder(c)
		requireError(t, c.hosts[4].store.Attach(testDisk, testSizeBytes, 2).WaitUntilReady(c.newContext(2*lossTimeout)), ErrDiskLost)
		c.startHost(2)
		c.waitUntil("the disk is not lost", func() bool { return !c.readRecord().Lost })
		c.requireBlock(c.attachDisk(4, 3), 0, 1)
	})
}

func TestIdleWriterVerifiesLastHolderAfterItsRestart(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 5, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(controlHosts[1], 1)
		c.fillDisk(device, 1)
		time.Sleep(time.Second)
		restartLastHolder(c)
		c.waitUntil("hosts 4 and 5 are complete", func() bool {
			record := c.readRecord()
			if record.Lost {
				t.Fatalf("record %+v reports a loss, although the writer can verify host 1", record)
			}
			return len(subtractHosts([]hostNumber{4, 5}, record.ListCompleteHosts()...)) == 0
		})
		c.requireBlock(device, 0, 1)
	})
}

// Only the rebuilding replica on host 4 has the last batch, so host 1 is trusted only after a takeover has sent it there.
func TestLostDiskReturnsWithRebuildThatIsAheadOfRestartedHolder(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(_ *testing.T, c *testCluster) {
		device := c.attachDisk(controlHosts[1], 1)
		c.fillDisk(device, 1)
		replaceHost3ByWaitingRebuild(c, device)
		c.writeBlock(device, 0, 2)
		c.startUnacknowledgedWrite(device, controlHosts[1], 1, 3, 1, 2)
		c.crashHosts(1, 2, 4)
		c.waitUntil("the disk is lost", func() bool { return c.readRecord().Lost })
		c.startHost(1)
		c.startHost(4)
		c.waitUntil("the disk is not lost", func() bool { return !c.readRecord().Lost })
		c.requireBlock(c.attachDisk(4, 2), 0, 2)
	})
}

// Host 2 has missed a write, and joins the set again without a source.
func TestForcedRecoveryTreatsMemberWithoutBatchAsFormerCopy(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
			device := c.attachDisk(1, 1)
			c.fillDisk(device, 1)
			c.crashHost(2)
			c.writeBlock(device, 0, 2)
			c.crashHosts(1, 3)
			c.startHost(2)
			c.prepareResync(2)
			c.waitUntil("host 2 is in the set", func() bool { return c.readRecord().HasReplica(2) })
			if isRestarted {
				c.crashHost(2)
				c.startHost(2)
			}
			c.waitUntil("the disk is lost", func() bool { return c.readRecord().Lost })
			requireError(t, c.getObserver().ForceRecoverDisk(c.newContext(time.Minute), testDisk), ErrDiskLost)
			c.recoverFromStaleReplica(2)
			c.requireBlock(c.attachDisk(2, epochAfterRecovery), 0, 1)
		})
	}
}

// Host 2 has received the stamp of an acknowledged batch that its former image lacks.
func TestOperatorAdoptsNoFormerImageThatIsKnownToBeOutdated(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		openGapOnHost2(c, attachBesideTailHolder(c))
		c.crashHosts(1, 4, controlHosts[1])
		c.waitUntil("the disk is lost", func() bool { return c.readRecord().Lost })
		if status := c.getStatus(2); !status.GetWholeProgress().IsBefore(status.Acknowledged) {
			t.Fatalf("host 2 has status %+v, expected an acknowledged batch after its former image", status)
		}
		requireError(t, c.getObserver().ForceRecoverDisk(c.newContext(time.Minute), testDisk), ErrDiskLost)
		c.requireProvenLoss(2)
		if blocks := c.readLocalBlocks(2); !slices.Equal(blocks[2].Data, makeBlock(4)) {
			t.Fatal("host 2 has lost the acknowledged value 4 of block 2")
		}
	})
}

// loseDiskAfterRemovalOfHost2 crashes every holder. No write has bypassed host 2, which has value 1 in every block.
func loseDiskAfterRemovalOfHost2(c *testCluster) {
	c.fillDisk(c.attachDisk(controlHosts[1], 1), 1)
	c.crashHost(2)
	c.waitUntil("host 2 is removed", func() bool { return !c.readRecord().HasReplica(2) })
	c.crashHosts(1, 3, controlHosts[1])
	c.waitUntil("the disk is lost", func() bool { return c.readRecord().Lost })
}

// Host 2 has the second of two batches in flight, so its former image has every acknowledged write.
func TestOperatorRestoresFormerImageAfterUnacknowledgedGap(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		loseDiskAfterRemovalOfHost2(c)
		c.startHost(2)
		c.prepareResync(2)
		missed := replicastore.GetNextStamp(c.getStatus(2).Progress)
		batch := replicastore.Batch{Stamp: replicastore.GetNextStamp(missed), Previous: missed}
		batch.Blocks = []replicastore.Block{{Stamp: batch.Stamp, Data: makeBlock(2)}}
		requireNoError(t, c.getTestReplica(2).CatchUp(t.Context(), batch))
		if status := c.getStatus(2); !status.HasUnfilledGap() {
			t.Fatalf("host 2 has status %+v, expected a gap", status)
		}
		c.recoverFromStaleReplica(2)
		c.startHost(4)
		c.waitUntilReplicasAre(2, 4)
		c.requireBlock(c.attachDisk(2, epochAfterRecovery), 0, 1)
	})
}
