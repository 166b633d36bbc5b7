package blockstore

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore/objectstoretest"
)

// Hosts 1 and 2 send both disks, to different receivers. Disk 1 has the older copy, but can wait for the drain of host 3.
func TestSendersServeLastCopyWithEarlierDeadlineFirst(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true, linkRate: lastCopyLinkRate, directory: t.TempDir()}, func(t *testing.T, c *testCluster) {
		requireNoError(t, c.getObserver().DeleteDisk(t.Context(), testDisk))
		limitSpace := func(host hostNumber, freeBytes int64) {
			_, err := c.hosts[host].store.ReserveSpace(c.hosts[host].store.GetUsage().CapacityBytes - freeBytes)
			requireNoError(t, err)
		}
		limitSpace(3, lastCopySizeBytes)
		c.createFilledDisk(1, 1, 2, 3)
		// One more block keeps disk 2 off host 4.
		const sizeBytes = lastCopySizeBytes + blockSize
		ctx := c.newContext(time.Hour)
		requireNoError(t, c.getObserver().CreateDisk(ctx, 2, sizeBytes, c.getIDs(1, 2)))
		requireNoError(t, c.getObserver().Attach(2, sizeBytes, 1).WriteAt(ctx, slices.Repeat(makeBlock(2), sizeBytes/blockSize), 0))
		time.Sleep(30 * time.Second)
		c.giveNotice(time.Time{}, 3)
		deadline := time.Now().Add(lastCopyLinkTime * 75 / 100)
		c.giveNotice(deadline, 1, 2)
		c.options.linkRate *= 4 // Each receiver can take all uplinks.
		c.startHost(4)
		limitSpace(4, lastCopySizeBytes)
		c.waitUntil("host 4 receives disk 1", func() bool { return c.hosts[4].store.GetUsage().CopiedBytes > 0 })
		c.startHost(5)
		c.requireLastingCopyAt(deadline, 2)
	})
}

// The fetch of the whole disk needs twice the time for which the full replicas stay.
func TestDamagedObjectIsFoundBeforeLastFullReplicaLeaves(t *testing.T) {
	options := clusterOptions{hostCount: 14, pinsGroups: true, linkRate: lastCopyLinkRate, directory: t.TempDir(), bucket: objectstoretest.NewBucket()}
	runCluster(t, options, func(t *testing.T, c *testCluster) {
		const disk, sizeBytes = ids.VMID(1), 2 * lastCopySizeBytes
		ctx, expected := c.newContext(time.Hour), make([]byte, sizeBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(expected) // It never fails.
		requireNoError(t, c.getObserver().CreateDisk(ctx, disk, sizeBytes, c.getIDs(1, 2, 3)))
		requireNoError(t, c.getObserver().config.Groups.SetMembers(ctx, disk.GetGroup(ids.KindDisk), c.getIDs(controlHosts...)))
		device := c.getObserver().Attach(disk, sizeBytes, 1)
		requireNoError(t, device.WriteAt(ctx, expected, 0))
		time.Sleep(5 * time.Minute)
		record, err := c.getObserver().readRecord(ctx, disk)
		requireNoError(t, err)
		objects := c.openCheckpoint(record.Checkpoints.Latest).Manifest.Objects
		damaged := objects[slices.IndexFunc(objects, func(object checkpoint.Object) bool {
			return slices.ContainsFunc(object.Spans, func(span checkpoint.Span) bool { return span.End == sizeBytes/extentBytes })
		})]
		for _, object := range options.bucket.ListObjects() {
			if strings.HasSuffix(object.Name, damaged.Name) {
				options.bucket.EditObject(object.Name, func(data []byte) []byte {
					data[len(data)/2] ^= 1
					return data
				})
			}
		}
		deadline := time.Now().Add(releaseTime + 25*time.Second)
		c.giveNotice(deadline, 1, 2, 3)
		time.Sleep(time.Until(deadline))
		c.crashHosts(1, 2, 3)
		actual := make([]byte, sizeBytes)
		if requireNoError(t, device.ReadAt(c.newContext(10*time.Minute), actual, 0)); !slices.Equal(actual, expected) {
			t.Error("the disk has other content than was written")
		}
	})
}

func TestCheckpointFollowsWritesOfDiskShortOfCopies(t *testing.T) {
	for name, revoked := range map[string][]hostNumber{"one lasting copy": {2, 3}, "no destination": {1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true, bucket: objectstoretest.NewBucket(), checkpointInterval: time.Hour}, func(t *testing.T, c *testCluster) {
				device := c.attachDisk(controlHosts[1], 1)
				c.fillDisk(device, 1)
				c.pinCheckpoint("filled")
				c.writeBlock(device, 5, 2)
				time.Sleep(time.Second)
				c.giveNotice(time.Now().Add(time.Minute), revoked...)
				time.Sleep(5 * time.Second)
				if stored := c.readCheckpoint(c.readRecord().Checkpoints.Latest); !slices.Equal(stored[5*blockSize:6*blockSize], makeBlock(2)) {
					t.Error("the latest checkpoint lacks the last write")
				}
			})
		})
	}
}

// All four copies begin on host 4, whose link needs longer for them than the notice lasts.
func TestLastCopiesSpreadOverFreeLinksWithinAShortNotice(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 7, pinsGroups: true, linkRate: testSizeBytes}, func(t *testing.T, c *testCluster) {
		disks := []ids.VMID{1, 2, 3, 4}
		requireNoError(t, c.getObserver().DeleteDisk(t.Context(), testDisk))
		for _, disk := range disks {
			c.createDisk(disk, 1, 2, 3)
			requireNoError(t, c.getObserver().Attach(disk, testSizeBytes, 1).WriteAt(c.newContext(time.Minute), slices.Repeat(makeBlock(1), testBlockCount), 0))
		}
		c.requireLastingCopyAt(c.revokeHolders(3*time.Second), disks...)
	})
}
