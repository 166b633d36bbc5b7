package blockstore

import (
	"context"
	"fmt"
	"testing"
	"time"
)

func (c *testCluster) requireInitialReplicaSet() {
	c.t.Helper()
	if record := c.readRecord(); record.RemovalVersion != 0 || len(record.Replicas) != 3 {
		c.t.Fatalf("record is %+v, expected no change of the replica set", record)
	}
}

func TestPowerLossWithBatchInFlightKeepsThreeCopies(t *testing.T) {
	for _, hasTakeover := range []bool{false, true} {
		t.Run(fmt.Sprint("takeover=", hasTakeover), func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 5, pinsGroups: true}, func(_ *testing.T, c *testCluster) {
				interruptWrite(c, 2)
				c.crashHosts(1, 2, 3)
				if hasTakeover {
					c.hosts[5].store.Attach(testDisk, testSizeBytes, 2)
					time.Sleep(100 * time.Millisecond)
				}
				for number := range hostNumber(3) {
					c.startHost(number + 1)
				}
				time.Sleep(time.Minute)
				c.requireInitialReplicaSet()
				c.crashHosts(1, 2)
				c.startHost(4)
				c.requireBlock(c.attachDisk(3, 3), 0, 2)
			})
		})
	}
}

// interruptWriteBeforeHost1 leaves value 2 of block 0 in flight on hosts 2 and 3.
func interruptWriteBeforeHost1(c *testCluster) {
	device := c.attachDisk(4, 1)
	c.fillDisk(device, 1)
	c.setBlocked(4, 1, true)
	requireError(c.t, device.WriteAt(c.newContext(100*time.Millisecond), makeBlock(2), 0), context.DeadlineExceeded)
	c.crashHost(4)
}

func TestTakeoverKeepsTwoLateReplicasThatAreAhead(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 5, pinsGroups: true}, func(_ *testing.T, c *testCluster) {
		interruptWriteBeforeHost1(c)
		for _, host := range []*testHost{c.hosts[2], c.hosts[3]} {
			host.isStalled.Store(true)
			time.AfterFunc(3*time.Second, func() { host.isStalled.Store(false) })
		}
		c.requireIdenticalReplicas(c.attachDisk(5, 2))
		c.requireInitialReplicaSet()
	})
}

func TestTakeoverSurvivesCrashOfOnlyReplicaThatItReached(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 5, pinsGroups: true}, func(_ *testing.T, c *testCluster) {
		interruptWriteBeforeHost1(c)
		c.setBlocked(5, 2, true)
		c.setBlocked(5, 3, true)
		device := c.hosts[5].store.Attach(testDisk, testSizeBytes, 2)
		time.Sleep(500 * time.Millisecond)
		for _, number := range controlHosts { // The device can remove no replica.
			c.setBlocked(5, number, true)
		}
		time.Sleep(10 * time.Second)
		c.crashHost(1)
		time.Sleep(5 * time.Second)
		c.network.Heal()
		c.requireBlock(device, testBlockCount-1, 1)
		c.waitUntilReplicasAre(2, 3, 5)
		c.requireIdenticalReplicas(device)
	})
}
