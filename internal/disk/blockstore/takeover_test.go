package blockstore

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/disk/replicastore"
)

// prepareDegradedDisk returns a device whose record has host 1 complete and host 4 rebuilding.
func prepareDegradedDisk(c *testCluster) *Device {
	device := c.attachDisk(1, 1)
	c.fillDisk(device, 1)
	c.crashHost(2)
	c.crashHost(3)
	c.writeBlock(device, 0, 2)
	if record := c.readRecord(); !slices.Equal(record.ListCompleteHosts(), []hostNumber{1}) || !record.HasReplica(4) {
		c.t.Fatalf("record is %+v, expected one complete and one rebuilding replica", record)
	}
	return device
}

func TestTakeoverKeepsBatchesThatOnlyRebuildingReplicaHas(t *testing.T) {
	for _, test := range []struct {
		batchCount uint64
		// downtime is that of both hosts. If it is zero, host 4 stays up.
		downtime   time.Duration
		hasWitness bool
	}{{1, 0, false}, {2, 0, false}, {20, 15 * time.Second, false}, {1, 0, true}, {20, 15 * time.Second, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true, linkRate: 128 << 10, hasWitness: test.hasWitness}, func(t *testing.T, c *testCluster) {
				device := prepareDegradedDisk(c)
				snapshot := c.hosts[1].diskFS.CrashClone(vfs.CrashCloneCfg{})
				for index := range test.batchCount {
					c.writeBlock(device, 0, 3+index)
				}
				if test.hasWitness {
					time.Sleep(2 * witnessInterval)
				}
				if c.crashHost(1); test.downtime > 0 {
					c.crashHost(4)
					time.Sleep(test.downtime)
					c.startHost(4)
				}
				c.hosts[1].diskFS = snapshot
				c.startHost(1)
				// The disk may be unavailable until the two replicas are merged.
				if device = c.hosts[4].store.Attach(testDisk, testSizeBytes, 2); device.WaitUntilReady(c.newContext(time.Minute)) == nil {
					c.requireBlock(device, 0, 2+test.batchCount)
				}
				c.waitUntil("host 4 has a complete replica", func() bool {
					record := c.readRecord()
					return !record.Lost && slices.Contains(record.ListCompleteHosts(), 4)
				})
				device = c.attachDisk(1, 3)
				c.requireBlock(device, 0, 2+test.batchCount)
				c.requireBlock(device, testBlockCount-1, 1)
			})
		})
	}
}

// The undo log restores the batch.
func TestTakeoverDoesNotReplicateCorruptBatchInFlight(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		interruptWrite(c, 2)
		c.corruptBlock(1, 0)
		device := c.attachDisk(2, 2)
		c.requireBlock(device, 0, 2)
		c.waitUntilReplicasAre(1, 2, 3)
		c.requireIdenticalReplicas(device)
	})
}

// Host 1 has four batches in flight, host 2 two and host 3 none. Each overwrites a block of its predecessor.
func TestTakeoverCompletesEveryBatchInFlight(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(4, 1)
		c.fillDisk(device, 1)
		time.Sleep(time.Second)
		version := c.readRecord().SetVersion
		c.setBlocked(4, 3, true)
		for index := range int64(maxRoundCount - 1) {
			c.setBlocked(4, 2, index >= 2)
			err := device.WriteAt(c.newContext(20*time.Millisecond), bytes.Repeat(makeBlock(uint64(2+index)), 2), index*blockSize)
			requireError(t, err, context.DeadlineExceeded)
		}
		requireError(t, device.DiscardRange(c.newContext(20*time.Millisecond), 3*blockSize, 2*extentBytes), context.DeadlineExceeded)
		c.crashHost(4)
		device = c.attachDisk(3, 2)
		for index, expected := range map[int64]uint64{0: 2, 1: 3, 2: 4, 3: 0, 200: 0, 258: 0, 259: 1} {
			c.requireBlock(device, index, expected)
		}
		if c.requireIdenticalReplicas(device); c.readRecord().SetVersion != version {
			t.Errorf("the takeover changed the replica set to %+v", c.readRecord())
		}
	})
}

func TestWriteDoesNotWaitForTheBatchBeforeIt(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4}, func(t *testing.T, c *testCluster) {
		const latency = 10 * time.Millisecond
		device := c.attachDisk(4, 1)
		c.network.SetLatency(latency, latency)
		var writes sync.WaitGroup
		for index := range int64(maxRoundCount) {
			writes.Go(func() {
				if duration := c.writeBlock(device, index, 1); duration >= 3*latency {
					t.Errorf("write %d took %v of simulated time, expected one round trip", index, duration)
				}
			})
			time.Sleep(time.Millisecond)
		}
		writes.Wait()
	})
}

// The batches stand for rebuilds from a replica that had missed the survey and was ahead.
func TestTakeoverChoosesAnotherHeadIfEveryReplicaHasAdvancedSinceItsSurvey(t *testing.T) {
	for _, hasCrash := range []bool{false, true} {
		runCluster(t, clusterOptions{hostCount: 2, pinsGroups: true}, func(t *testing.T, c *testCluster) {
			const latency = 101 * time.Millisecond // No message arrives at the time of a poll.
			device := c.attachDisk(1, 1)
			c.writeBlock(device, 0, 1)
			_, head := device.getState()
			c.network.SetLatency(latency, latency)
			device = c.getObserver().Attach(testDisk, testSizeBytes, 2)
			stamp := replicastore.GetNextStamp(head)
			for number := range hostNumber(2) {
				replica := c.getTestReplica(number + 1)
				c.waitUntil("the survey has sealed the replica", func() bool {
					status, _ := replica.GetStatus()
					return status.Fence.Epoch == 2
				})
				batch := replicastore.Batch{Stamp: stamp, Previous: head, IsMerged: true, Blocks: []replicastore.Block{{Stamp: stamp, Data: makeBlock(2)}}}
				requireNoError(t, replica.CatchUp(t.Context(), batch))
			}
			if hasCrash {
				time.Sleep(latency) // Its answer to the survey arrives, but the first batch does not.
				c.crashHost(2)
				c.startHost(3)
			}
			c.requireBlock(device, 0, 2)
			if record := c.readRecord(); record.AttachCount != 2 || !record.HasReplica(1) || !hasCrash && record.SetVersion != 1 {
				t.Fatalf("record is %+v, expected two attachments and no removal of a running host", record)
			}
		})
	}
}

// The takeover removes hosts 2 and 3 with two batches that no record names as acknowledged.
func TestRemovedReplicaIsMergedAfterSeveralTakeovers(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true, linkRate: slowLinkRate}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(controlHosts[1], 1)
		c.fillDisk(device, 1)
		c.setBlocked(3, controlHosts[1], true)
		for index := range int64(2) {
			requireError(t, device.WriteAt(c.newContext(100*time.Millisecond), makeBlock(1), index*blockSize), context.DeadlineExceeded)
		}
		device.Close()
		c.crashHosts(2, 3)
		c.writeBlock(c.attachDisk(1, 2), 0, 2)
		c.writeBlock(c.attachDisk(1, 3), 0, 3)
		if c.crashHost(1); len(c.readRecord().ListTailHolders()) != 1 {
			t.Fatalf("record is %+v, expected one tail holder", c.readRecord())
		}
		c.startHost(2)
		device = c.attachDisk(4, 4)
		c.requireBlock(device, 0, 3)
		c.requireBlock(device, testBlockCount-1, 1)
	})
}
