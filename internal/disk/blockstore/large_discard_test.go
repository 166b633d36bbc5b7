package blockstore

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
)

// A disk of largeExtentCount extents exceeds every limit of what a rebuilding replica can undo.
const (
	largeExtentCount = 300
	largeSizeBytes   = largeExtentCount * extentBytes
)

// runLargeCluster passes a device on writer for a disk of largeSizeBytes in sparse files.
func runLargeCluster(t *testing.T, writer hostNumber, test func(*testing.T, *testCluster, *Device)) {
	options := clusterOptions{hostCount: 4, pinsGroups: true, capacityBytes: 2 * largeSizeBytes, directory: t.TempDir()}
	runCluster(t, options, func(t *testing.T, c *testCluster) {
		requireNoError(t, c.growDisk(largeSizeBytes))
		device := c.hosts[writer].store.Attach(testDisk, largeSizeBytes, 1)
		requireNoError(t, device.WaitUntilReady(c.newContext(time.Minute)))
		test(t, c, device)
	})
}

// writeEveryExtent writes value to the first block of each extent.
func (c *testCluster) writeEveryExtent(device *Device, value uint64) {
	var writers sync.WaitGroup
	for extent := range int64(largeExtentCount) {
		writers.Go(func() {
			if err := device.WriteAt(c.newContext(time.Minute), makeBlock(value), extent*extentBytes); err != nil {
				c.t.Errorf("write to extent %d: %v", extent, err)
			}
		})
	}
	writers.Wait()
}

// Host 4 has the tail, and alone stores discards of the whole disk. Host 1 crashes after the takeover, and host 2 has the older blocks.
func TestTailSurvivesTakeoverThatDiscardsLargeDiscards(t *testing.T) {
	for _, discardBytes := range []int64{largeSizeBytes, 10 * extentBytes} {
		runLargeCluster(t, 4, func(t *testing.T, c *testCluster, device *Device) {
			c.fillDisk(device, 1)
			release := c.blockRebuilds(4)
			c.crashHosts(2, 3)
			c.writeEveryExtent(device, 2)
			base := c.getStatus(4).Base
			c.setBlocked(4, 1, true)
			for offset := int64(0); offset < largeSizeBytes; offset += discardBytes {
				go device.DiscardRange(t.Context(), offset, discardBytes) //nolint:errcheck // The takeover ends it.
			}
			time.Sleep(100 * time.Millisecond)
			device.Close()
			// The survey of the takeover misses host 4, which returns before its removal.
			c.setBlocked(4, controlHosts[1], true)
			c.hosts[controlHosts[1]].store.Attach(testDisk, largeSizeBytes, 2)
			time.Sleep(4 * time.Second)
			c.setBlocked(4, controlHosts[1], false)
			c.waitUntil("host 4 has the takeover's batch", func() bool { return c.getStatus(4).Progress.Epoch == 2 })
			if current := c.getStatus(4).Base; current != base {
				t.Errorf("the gap of host 4 ends at %s, expected %s", current, base)
			}
			c.crashHost(1)
			c.network.Heal()
			c.startHost(2)
			release()
			c.waitUntilComplete(4)
			device = c.attachGrownDisk(largeSizeBytes, 3)
			for extent := range int64(largeExtentCount) {
				c.requireBlock(device, extent*replicastore.ExtentBlockCount, 2)
			}
			c.requireBlock(device, 1, 1)
		})
	}
}

// startBlockedRebuild replaces host 2 by host 4, which has the last batch of device and copies nothing until release.
func (c *testCluster) startBlockedRebuild(device *Device) (acknowledged diskrecord.Stamp, release func()) {
	c.fillDisk(device, 1)
	release = c.blockRebuilds(4)
	c.crashHost(2)
	c.waitUntil("the device knows that host 4 has joined", func() bool {
		c.writeBlock(device, 1, 2)
		record, _ := device.getState()
		return record.HasReplica(c.hosts[4].id)
	})
	c.writeBlock(device, 1, 2)
	_, acknowledged = device.getState()
	return acknowledged, release
}

func TestRebuildCopiesValuesThatLargeDiscardInFlightHasReplaced(t *testing.T) {
	runLargeCluster(t, 3, func(t *testing.T, c *testCluster, device *Device) {
		acknowledged, release := c.startBlockedRebuild(device)
		c.setBlocked(3, 1, true)
		requireError(t, device.DiscardRange(c.newContext(100*time.Millisecond), 0, largeSizeBytes), context.DeadlineExceeded)
		c.crashHost(3)
		release()
		c.waitUntilReplicasAre(1, 4)
		blocks, status, err := c.getTestReplica(4).ReadEarlierBlocks([]int64{0}, acknowledged)
		requireNoError(t, err)
		if !acknowledged.IsBefore(status.Progress) || !bytes.Equal(blocks[0].Data, makeBlock(1)) {
			t.Fatalf("replica at %s has block 0 as of %s with Corrupt=%t, expected a later progress and value 1", status.Progress, acknowledged, blocks[0].Corrupt)
		}
	})
}

// The discard is queued as a whole, as if host 4 had joined since its submission.
func TestQueuedDiscardIsSplitOnlyBesideRebuildingReplica(t *testing.T) {
	const first, end = 5, (largeExtentCount-1)*replicastore.ExtentBlockCount + 1
	for isRebuilding, expectedBatchCount := range map[bool]uint64{false: 1, true: 13} {
		runLargeCluster(t, 1, func(t *testing.T, c *testCluster, device *Device) {
			if isRebuilding {
				defer c.blockRebuilds(4)()
				c.crashHosts(2, 3)
			}
			c.writeEveryExtent(device, 1)
			c.fillDisk(device, 1)
			c.writeBlock(device, end, 1)
			_, before := device.getState()
			requireNoError(t, device.submitWrites(t.Context(), pendingWrite{first: first, count: end - first}))
			if _, after := device.getState(); after.Sequence-before.Sequence != expectedBatchCount {
				t.Errorf("the discard took the batches from %s to %s, expected %d", before, after, expectedBatchCount)
			}
			for index := int64(replicastore.ExtentBlockCount); index < end; index += replicastore.ExtentBlockCount {
				c.requireBlock(device, index, 0)
			}
			for index, expected := range map[int64]uint64{first - 1: 1, first: 0, end: 1} {
				c.requireBlock(device, index, expected)
			}
		})
	}
}
