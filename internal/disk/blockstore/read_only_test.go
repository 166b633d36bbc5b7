package blockstore

import (
	"context"
	"fmt"
	"testing"
	"time"

	"evac/internal/disk/replicastore"
)

// fillFileSystems makes the storage of hosts fail at the fence of another disk, while testDisk is idle.
func (c *testCluster) fillFileSystems(hosts ...hostNumber) {
	c.createDisk(2, hosts...)
	for _, number := range hosts {
		c.hosts[number].isFull.Store(true)
	}
	device := c.getObserver().Attach(2, testSizeBytes, 1)
	time.Sleep(time.Second)
	device.Close()
}

func TestDiskLeavesThreeFullHoldersUnderNotice(t *testing.T) {
	holders := []hostNumber{1, 2, 3}
	for _, event := range []string{"blocked write", "takeover", "restart"} {
		t.Run(event, func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 6, pinsGroups: true, linkRate: slowLinkRate}, func(t *testing.T, c *testCluster) {
				device := c.attachDisk(4, 1)
				c.fillDisk(device, 1)
				c.writeBlock(device, 1, 2)
				c.fillFileSystems(holders...)
				switch event {
				case "blocked write":
					requireError(t, device.WriteAt(c.newContext(time.Second), makeBlock(3), 0), context.DeadlineExceeded)
				case "takeover":
					device = c.hosts[5].store.Attach(testDisk, testSizeBytes, 2)
				case "restart":
					for _, number := range holders {
						c.crashHost(number)
						c.hosts[number].isFull.Store(true)
						c.startHost(number)
					}
				}
				for _, number := range holders {
					c.setLeaving(number, true)
				}
				time.Sleep(30 * time.Second)
				c.crashHosts(holders...)
				c.requireBlock(device, 1, 2)
				c.requireBlock(device, testBlockCount-1, 1)
				c.writeBlock(device, 0, 4)
				c.waitUntilReplicasAre(4, 5, 6)
				c.requireIdenticalReplicas(device)
			})
		})
	}
}

func TestFullHoldersServeReadsAndAreReplacedAndFreed(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 6, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(4, 1)
		c.fillDisk(device, 1)
		c.fillFileSystems(1, 2, 3)
		requireNoError(t, device.ReadAt(c.newContext(time.Second), make([]byte, blockSize), 0))
		requireNoError(t, c.getObserver().DeleteDisk(t.Context(), 2))
		c.waitUntilReplicasAre(4, 5, 6)
		for number := range hostNumber(3) {
			c.waitUntil("the full host is empty", func() bool { return c.hosts[number+1].store.GetUsage().UsedBytes == 0 })
		}
		c.requireBlock(device, testBlockCount-1, 1)
	})
}

func TestReadOnlyReplicasAreNoEvidenceForRemoval(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		c.fillDisk(c.attachDisk(1, 1), 1)
		c.fillFileSystems(2, 3)
		c.setLeaving(1, true)
		time.Sleep(time.Minute)
		if record := c.readRecord(); !record.HasReplica(1) {
			t.Fatalf("record is %+v, expected it to keep the only writable replica", record)
		}
	})
}

// A writer that passed the old fences would get its batch acknowledged without the replica on host 4.
func TestRestartedReplicaRejectsSetVersionBelowItsLostFence(t *testing.T) {
	for _, isVerified := range []bool{false, true} {
		t.Run(fmt.Sprint("verified=", isVerified), func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 2, pinsGroups: true}, func(t *testing.T, c *testCluster) {
				device := c.attachDisk(1, 1)
				c.writeBlock(device, 0, 1)
				oldRecord, acknowledged := device.getState()
				oldFiles := c.copyDiskFiles(2)
				c.startHost(4)
				c.waitUntilReplicasAre(1, 2, 4)
				if c.crashHost(2); !isVerified {
					c.crashHosts(1, 4)
				}
				c.hosts[2].diskFS = oldFiles
				c.startHost(2)
				store := c.hosts[2].store
				c.waitUntil("the controller has compared the replicas", func() bool {
					status, err := store.handleSeal(t.Context(), 0, sealRequest{Disk: testDisk})
					return err == nil && status.Verified == isVerified
				})
				batch := replicastore.Batch{Stamp: replicastore.GetNextStamp(acknowledged), Previous: acknowledged}
				payload := replicastore.EncodeMessage(writeRequest{Disk: testDisk, Version: oldRecord.GetVersion(), Batch: batch}, nil)
				_, err := store.handleWrite(t.Context(), 0, payload)
				requireError(t, err, replicastore.ErrStaleSetVersion)
			})
		})
	}
}
