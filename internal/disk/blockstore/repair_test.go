package blockstore

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/disk/replicastore"
)

func TestReturningReplicaCopiesOnlyChangedBlocks(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		c.fillDisk(device, 1)
		c.crashHost(3)
		for index := range int64(5) {
			c.writeBlock(device, index*70, 2)
		}
		time.Sleep(time.Minute)
		c.startHost(3)
		c.waitUntilReplicasAre(1, 2, 3)
		c.requireIdenticalReplicas(device)
		if copied := c.hosts[3].store.GetUsage().CopiedBytes; copied > 5*blockSize {
			t.Fatalf("resync copied %d bytes for 5 changed blocks", copied)
		}
	})
}

func TestRebuildSurvivesMigrationsAndNeedsNoOwner(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, linkRate: 256 << 10}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(2, 1)
		c.fillDisk(device, 1)
		c.setLeaving(1, true)
		for epoch := ids.Epoch(2); epoch < 8; epoch++ {
			time.Sleep(300 * time.Millisecond)
			device = c.attachDisk(hostNumber(2+epoch%2), epoch)
			c.writeBlock(device, int64(epoch)*40, uint64(epoch))
		}
		device.Close()
		c.waitUntilReplicasAre(2, 3, 4)
		c.requireIdenticalReplicas(c.attachDisk(4, 10))
		if copied := c.hosts[4].store.GetUsage().CopiedBytes; copied > testSizeBytes {
			t.Fatalf("rebuild copied %d bytes of a disk of %d", copied, testSizeBytes)
		}
	})
}

func TestRebuildDoesNotPropagateCorruption(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4}, func(t *testing.T, c *testCluster) {
		c.fillDisk(c.attachDisk(4, 1), 1)
		c.corruptBlock(2, 4)
		c.corruptBlock(3, 5)
		c.setLeaving(1, true)
		c.waitUntilReplicasAre(2, 3, 4)
		for _, block := range c.readLocalBlocks(4) {
			if !bytes.Equal(block.Data, makeBlock(1)) {
				t.Fatalf("block %d of the new replica differs from the written value", block.Index)
			}
		}
	})
}

func TestPartialReplicaNeverServes(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true, linkRate: 256 << 10}, func(t *testing.T, c *testCluster) {
		c.fillDisk(c.attachDisk(2, 1), 1)
		c.setLeaving(1, true)
		c.waitUntil("the rebuild has begun", func() bool { return c.hosts[4].store.GetUsage().CopiedBytes > 0 })
		for host := range hostNumber(4) {
			c.crashHost(host + 1)
		}
		c.startHost(4)
		requireError(t, c.hosts[4].store.Attach(testDisk, testSizeBytes, 2).WaitUntilReady(c.newContext(2*time.Minute)), ErrDiskLost)

		c.startHost(2)
		c.startHost(3)
		c.waitUntil("the disk is no longer lost", func() bool { return !c.readRecord().Lost })
		device := c.attachDisk(4, 3)
		c.requireBlock(device, testBlockCount-1, 1)
		c.waitUntilReplicasAre(2, 3, 4)
		c.requireIdenticalReplicas(device)
	})
}

func TestControllerFixesZoneSpreadOnce(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 6}, func(t *testing.T, c *testCluster) {
		setCordoned := func(isCordoned bool) {
			c.hosts[6].directory.UpdateLocal(func(member *membership.Member) { member.Cordoned = isCordoned })
		}
		c.fillDisk(c.attachDisk(1, 1), 1)
		setCordoned(true)
		c.setLeaving(3, true)
		c.waitUntilReplicasAre(1, 2, 4)
		setCordoned(false)
		c.waitUntilReplicasAre(1, 2, 6)
		c.waitUntil("the replaced replica is deleted", func() bool { return c.hosts[4].store.GetUsage().UsedBytes == 0 })
		before := c.readRecord()
		time.Sleep(3 * time.Minute)
		if after := c.readRecord(); after.GetVersion() != before.GetVersion() {
			t.Fatalf("record changed from %+v to %+v", before, after)
		}
	})
}

func TestCreateAndDeleteLeaveNothingBehind(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3}, func(t *testing.T, c *testCluster) {
		ctx, store := c.newContext(time.Hour), c.getObserver()
		_, err := c.hosts[3].store.ReserveSpace(7 * testSizeBytes)
		requireNoError(t, err)
		requireError(t, store.CreateDisk(ctx, 2, testSizeBytes, c.getIDs(1, 2, 3)), ErrNoCapacity)
		requireError(t, store.CreateDisk(ctx, 2, testSizeBytes, c.getIDs(1, 1)), ErrInvalidArgument)
		requireError(t, store.CreateDisk(ctx, 2, 100, c.getIDs(1)), ErrInvalidArgument)
		device := c.attachDisk(1, 1)
		c.writeBlock(device, 0, 1)
		requireError(t, store.CreateDisk(ctx, testDisk, testSizeBytes, c.getIDs(1, 2, 3)), ErrDiskExists)
		c.requireBlock(device, 0, 1)
		if disks := c.hosts[1].store.GetUsage().Replicas; !slices.Equal(disks, []ids.VMID{testDisk}) {
			t.Fatalf("host 1 has replicas of %v, expected only %v", disks, testDisk)
		}

		c.crashHost(3)
		requireNoError(t, store.DeleteDisk(ctx, testDisk))
		requireNoError(t, store.DeleteDisk(ctx, testDisk))
		requireError(t, device.WriteAt(ctx, makeBlock(2), 0), ErrDiskLost)
		c.startHost(3)
		time.Sleep(2 * creationTimeout)
		for number, host := range c.hosts {
			if usage := host.store.GetUsage(); usage.UsedBytes != 0 {
				t.Errorf("host %s has usage %+v after the deletion", number, usage)
			}
		}
	})
}

func FuzzReadFrame(f *testing.F) {
	message := replicastore.EncodeMessage(replicastore.Inventory{Extent: 1}, []replicastore.Block{{Index: 128, Corrupt: true}})
	f.Add(append(binary.LittleEndian.AppendUint32(nil, uint32(len(message))), message...))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		var frames frameStream
		if _, blocks, _ := readFrame[replicastore.Inventory](bytes.NewReader(data), frames.reserveIncoming); len(blocks) > len(data) || len(frames.incoming) > maxFrameSize {
			t.Fatalf("%d bytes decoded to %d blocks in a buffer of %d bytes", len(data), len(blocks), len(frames.incoming))
		}
	})
}

func TestMostEndangeredDiskIsCopiedFirst(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 6, linkRate: 1 << 20}, func(t *testing.T, c *testCluster) {
		// Host 6 is the only one that can receive replicas of the other disks, which lose one copy.
		others := []ids.VMID{1, 2, 3, 4, 5}
		for _, disk := range others {
			c.createDisk(disk, 3, 4, 5)
			c.fillDisk(c.hosts[4].store.Attach(disk, testSizeBytes, 1), 1)
		}
		c.fillDisk(c.attachDisk(1, 1), 1)
		for host := range hostNumber(3) {
			c.setLeaving(host+1, true)
		}
		c.waitUntil("the disk that loses all copies has two new ones", func() bool {
			return len(subtractHosts(c.readRecord().ListCompleteHosts(), 1, 2, 3)) >= 2
		})
		countRepairedDisks := func() (count int) {
			for _, disk := range others {
				record, err := c.getObserver().readRecord(t.Context(), disk)
				if err == nil && slices.Contains(record.ListCompleteHosts(), c.hosts[6].id) {
					count++
				}
			}
			return count
		}
		if countRepairedDisks() == len(others) {
			t.Error("the background repairs completed before the urgent one")
		}
		c.waitUntil("the other disks are repaired", func() bool { return countRepairedDisks() == len(others) })
		c.waitUntilReplicasAre(4, 5, 6)
	})
}

func TestRebuildOfLargeSparseDiskSpansSummaries(t *testing.T) {
	const (
		disk, sizeBytes = ids.VMID(2), 100 << 30
		writeCount      = minSummaryExtentCount + 20
		stride          = sizeBytes / blockSize / writeCount
	)
	runCluster(t, clusterOptions{hostCount: 4, linkRate: 128 << 10, directory: t.TempDir()}, func(t *testing.T, c *testCluster) {
		ctx := c.newContext(time.Hour)
		requireNoError(t, c.getObserver().CreateDisk(ctx, disk, sizeBytes, c.getIDs(1, 2, 3)))
		device := c.hosts[2].store.Attach(disk, sizeBytes, 1)
		var writes errgroup.Group
		for position := range int64(writeCount) {
			writes.Go(func() error { return device.WriteAt(ctx, makeBlock(uint64(position+1)), position*stride*blockSize) })
		}
		requireNoError(t, writes.Wait())
		c.setLeaving(1, true)
		c.waitUntil("host 4 has a complete replica", func() bool {
			record, _ := device.getState()
			return slices.Contains(record.ListCompleteHosts(), c.hosts[4].id)
		})
		replica, err := c.hosts[4].store.engine.GetReplica(disk)
		requireNoError(t, err)
		for position := range int64(writeCount) {
			if blocks, _, err := replica.ReadBlocks(position*stride, 1); err != nil || !bytes.Equal(blocks[0].Data, makeBlock(uint64(position+1))) {
				t.Fatalf("block %d of the new replica differs from the written value: %v", position*stride, err)
			}
		}
	})
}

func TestWaitingRebuildsMoveToFreeLinks(t *testing.T) {
	const (
		linkRate, diskCount = 256 << 10, 6
		copyTime            = time.Duration(testSizeBytes) * time.Second / linkRate
		// Headers and pacing take over 7% of a link, so one link cannot carry the copies in this time.
		singleLinkTime = diskCount * copyTime * 107 / 100
	)
	runCluster(t, clusterOptions{hostCount: 4, linkRate: linkRate}, func(t *testing.T, c *testCluster) {
		for disk := range ids.VMID(diskCount) {
			c.createDisk(disk+1, 1, 2, 3)
			c.fillDisk(c.hosts[2].store.Attach(disk+1, testSizeBytes, 1), 1)
		}
		// All rebuilds go to host 4. Host 7, in the same zone, joins only afterwards.
		start := time.Now()
		c.setLeaving(1, true)
		time.Sleep(time.Second)
		c.startHost(7)
		c.waitUntil("every disk has three complete replicas on staying hosts", func() bool {
			for disk := range ids.VMID(diskCount) {
				record, err := c.getObserver().readRecord(t.Context(), disk+1)
				if err != nil || len(subtractHosts(record.ListCompleteHosts(), c.hosts[1].id)) < 3 {
					return false
				}
			}
			return true
		})
		if elapsed := time.Since(start); elapsed > singleLinkTime {
			t.Errorf("%d copies of %v each took %v of simulated time on two links", diskCount, copyTime, elapsed)
		}
		movedCount := 0
		for disk := range ids.VMID(diskCount) {
			record, err := c.getObserver().readRecord(t.Context(), disk+1)
			if requireNoError(t, err); slices.Contains(record.ListCompleteHosts(), c.hosts[7].id) {
				movedCount++
			}
		}
		if t.Logf("host 7 has %d of %d copies after %v", movedCount, diskCount, time.Since(start)); movedCount < diskCount/3 {
			t.Errorf("expected at least %d copies on host 7", diskCount/3)
		}
	})
}

func TestZoneSpreadReturnsWithin30SecondsOfLongCordon(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 6}, func(t *testing.T, c *testCluster) {
		c.fillDisk(c.attachDisk(1, 1), 1)
		c.hosts[6].directory.UpdateLocal(func(member *membership.Member) { member.Cordoned = true })
		c.setLeaving(3, true)
		time.Sleep(85 * time.Second)
		c.hosts[6].directory.UpdateLocal(func(member *membership.Member) { member.Cordoned = false })
		time.Sleep(31 * time.Second)
		if c.hosts[6].store.GetUsage().UsedBytes == 0 {
			t.Error("the only usable host of the third zone has no replica")
		}
	})
}
