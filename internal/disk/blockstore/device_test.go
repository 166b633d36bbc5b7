package blockstore

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/ids"
	"evac/internal/disk/replicalag"
	"evac/internal/disk/replicastore"
)

func TestDeviceReadsItsWritesAndRejectsInvalidRanges(t *testing.T) {
	for hostCount := 1; hostCount <= 3; hostCount++ {
		runCluster(t, clusterOptions{hostCount: hostCount}, func(t *testing.T, c *testCluster) {
			device := c.attachDisk(1, 1)
			c.requireBlock(device, 5, 0)
			c.fillDisk(device, 1)
			c.writeBlock(device, 5, 2)
			c.requireBlock(device, 5, 2)
			c.requireBlock(device, testBlockCount-1, 1)
			c.requireIdenticalReplicas(device)
			for _, offset := range []int64{-blockSize, 1, testSizeBytes} {
				requireError(t, device.WriteAt(t.Context(), makeBlock(1), offset), ErrInvalidArgument)
				requireError(t, device.ReadAt(t.Context(), makeBlock(1), offset), ErrInvalidArgument)
			}
			device.Close()
			requireError(t, device.WriteAt(t.Context(), makeBlock(1), 0), ErrClosed)
		})
	}
}

func TestStaleOwnerCanNeitherWriteNorRead(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4}, func(t *testing.T, c *testCluster) {
		first := c.attachDisk(1, 1)
		c.writeBlock(first, 0, 1)
		second := c.attachDisk(4, 7)
		requireError(t, first.WriteAt(t.Context(), makeBlock(2), 0), ErrStaleEpoch)
		<-first.Failed()
		c.waitUntil("a rejection is counted", func() bool { return c.hosts[1].store.GetUsage().StaleWritesRejected == 1 })
		c.requireBlock(second, 0, 1)

		third := c.attachDisk(4, 7)
		c.writeBlock(third, 0, 3)
		requireError(t, second.ReadAt(t.Context(), makeBlock(0), 0), ErrStaleEpoch)
		requireError(t, c.hosts[2].store.Attach(testDisk, testSizeBytes, 6).WaitUntilReady(t.Context()), ErrStaleEpoch)
	})
}

func TestCrashOfReplicaStallsWritesBriefly(t *testing.T) {
	// Host 1 also leads the group.
	for _, crashed := range []hostNumber{1, 2} {
		runCluster(t, clusterOptions{hostCount: 6}, func(t *testing.T, c *testCluster) {
			device := c.attachDisk(6, 1)
			c.fillDisk(device, 1)
			c.crashHost(crashed)
			if stall := c.writeBlock(device, 0, 2); stall >= 3*time.Second {
				t.Errorf("write took %v of simulated time, expected less than 3s", stall)
			}
			c.waitUntilReplicasAre(append(subtractHosts([]hostNumber{1, 2, 3}, crashed), crashed+3)...)
			c.requireIdenticalReplicas(device)
		})
	}
}

func TestNoticeToAllHoldersMovesDiskWithoutStall(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 7, linkRate: 1 << 20}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(7, 1)
		c.fillDisk(device, 1)
		for host := range hostNumber(3) {
			c.setLeaving(host+1, true)
		}
		time.Sleep(time.Millisecond)
		for index := range int64(300) {
			if stall := c.writeBlock(device, index, 2); stall >= 200*time.Millisecond {
				t.Fatalf("write %d took %v of simulated time, expected less than 200ms", index, stall)
			}
			if record, _ := device.getState(); len(subtractHosts(c.convertRecord(record).ListHosts(), 1, 2, 3)) < 2 {
				t.Fatalf("write %d was acknowledged by hosts %v", index, record.ListHosts())
			}
			time.Sleep(10 * time.Millisecond)
		}
		c.waitUntilReplicasAre(4, 5, 6)
		c.requireIdenticalReplicas(device)
		for host := range hostNumber(3) {
			c.waitUntil("the leaving host is empty", func() bool { return c.hosts[host+1].store.GetUsage().UsedBytes == 0 })
		}
	})
}

func TestFailedLocalDiskRemovesReplica(t *testing.T) {
	for name, injectFault := range map[string]func(*testHost){
		"stalled": func(host *testHost) { host.isStalled.Store(true) },
		"full":    func(host *testHost) { host.isFull.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 4}, func(t *testing.T, c *testCluster) {
				device := c.attachDisk(1, 1)
				c.fillDisk(device, 1)
				injectFault(c.hosts[1])
				if stall := c.writeBlock(device, 0, 2); stall >= 3*time.Second {
					t.Errorf("write took %v of simulated time, expected less than 3s", stall)
				}
				c.waitUntilReplicasAre(2, 3, 4)
				c.requireBlock(device, 0, 2)
				c.requireIdenticalReplicas(device)
			})
		})
	}
}

func TestOwnerThatCannotReceiveRemovesNoReplica(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		for host := range c.hosts {
			c.setBlocked(host, 1, host != 1)
		}
		requireError(t, device.WriteAt(c.newContext(20*time.Second), makeBlock(1), 0), context.DeadlineExceeded)
		if hosts := c.readRecord().ListCompleteHosts(); !slices.Contains(hosts, 2) || !slices.Contains(hosts, 3) {
			t.Fatalf("complete replicas are on %v, expected hosts 2 and 3", hosts)
		}
		c.network.Heal()
		c.writeBlock(device, 0, 2)
		c.waitUntilReplicasAre(1, 2, 3)
		c.requireIdenticalReplicas(device)
	})
}

func TestPowerLossOfAllHostsKeepsAcknowledgedWrites(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		c.fillDisk(device, 1)
		c.writeBlock(device, 9, 2)
		for host := range hostNumber(3) {
			c.network.Crash(c.hosts[host+1].id)
		}
		for host := range hostNumber(3) {
			c.crashHost(host + 1)
		}
		for host := range hostNumber(3) {
			c.startHost(host + 1)
		}
		device = c.attachDisk(2, 2)
		c.requireBlock(device, 9, 2)
		c.requireIdenticalReplicas(device)
	})
}

// interruptWrite leaves a write of value on host 1 alone, and crashes its owner, host 4.
func interruptWrite(c *testCluster, value uint64) {
	device := c.attachDisk(4, 1)
	c.fillDisk(device, 1)
	c.setBlocked(4, 2, true)
	c.setBlocked(4, 3, true)
	requireError(c.t, device.WriteAt(c.newContext(100*time.Millisecond), makeBlock(value), 0), context.DeadlineExceeded)
	c.crashHost(4)
	if !bytes.Equal(c.readLocalBlocks(1)[0].Data, makeBlock(value)) {
		c.t.Fatal("host 1 did not receive the write")
	}
}

func TestInterruptedWriteStaysOnceRead(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 5, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		interruptWrite(c, 2)
		c.requireBlock(c.attachDisk(1, 2), 0, 2)
		c.crashHost(1)
		c.requireBlock(c.attachDisk(2, 3), 0, 2)
	})
}

func TestInterruptedWriteOnUnreachedReplicaNeverAppears(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		interruptWrite(c, 2)
		c.crashHost(1)
		c.requireBlock(c.attachDisk(2, 2), 0, 1)
		c.startHost(1)
		c.waitUntilReplicasAre(1, 2, 3)
		device := c.attachDisk(1, 3)
		c.requireBlock(device, 0, 1)
		c.requireIdenticalReplicas(device)
	})
}

func TestLostFenceRequestLosesNoAcknowledgedWrite(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 5, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		first := c.attachDisk(4, 1)
		c.writeBlock(first, 0, 1)
		c.setBlocked(5, 1, true)
		second := c.hosts[5].store.Attach(testDisk, testSizeBytes, 2)
		c.waitUntil("host 2 is fenced", func() bool {
			status, err := c.hosts[2].store.handleSeal(t.Context(), 0, sealRequest{Disk: testDisk})
			return err == nil && status.Fence.Epoch == 2
		})
		requireError(t, first.WriteAt(t.Context(), makeBlock(2), 0), ErrStaleEpoch)
		c.requireBlock(second, 0, 1)
		c.network.Heal()
		c.waitUntil("the disk has three complete replicas", func() bool { return len(c.readRecord().ListCompleteHosts()) == 3 })
		c.requireIdenticalReplicas(second)
	})
}

func TestRolledBackReplicaIsNotTrustedAlone(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		c.fillDisk(device, 1)
		snapshot := c.hosts[1].diskFS.CrashClone(vfs.CrashCloneCfg{})
		c.fillDisk(device, 2)
		for host := range hostNumber(3) {
			c.crashHost(host + 1)
		}
		c.hosts[1].diskFS = snapshot
		c.startHost(1)
		device = c.hosts[1].store.Attach(testDisk, testSizeBytes, 2)
		requireError(t, device.WaitUntilReady(c.newContext(time.Minute)), ErrDiskLost)
		c.requireDiskStaysLost(1, 4)
		c.startHost(2)
		c.waitUntil("the disk is not lost", func() bool { return !c.readRecord().Lost })
		device = c.attachDisk(1, 5)
		c.requireBlock(device, 0, 2)
		c.waitUntilReplicasAre(1, 2)
		c.requireIdenticalReplicas(device)
	})
}

func TestForceRecoverDiskTrustsRestartedReplica(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		c.writeBlock(c.attachDisk(1, 1), 0, 1)
		for host := range hostNumber(3) {
			c.crashHost(host + 1)
		}
		requireError(t, c.getObserver().ForceRecoverDisk(t.Context(), testDisk), ErrDiskLost)
		c.startHost(1)
		time.Sleep(5 * time.Second)
		requireNoError(t, c.getObserver().ForceRecoverDisk(t.Context(), testDisk))
		c.requireBlock(c.attachDisk(1, 2), 0, 1)
	})
}

func TestCorruptBlockIsReadElsewhereAndRepaired(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		c.fillDisk(device, 1)
		c.corruptBlock(1, 4)
		c.requireBlock(device, 4, 1)
		c.waitUntil("the block is repaired", func() bool { return c.hosts[1].store.GetUsage().CorruptBlocksRepaired == 1 })
		c.requireIdenticalReplicas(device)

		for host := range hostNumber(3) {
			c.corruptBlock(host+1, 6)
		}
		requireError(t, device.ReadAt(t.Context(), makeBlock(0), 6*blockSize), ErrCorrupt)
		c.writeBlock(device, 6, 2)
		c.requireIdenticalReplicas(device)
	})
}

func TestScrubRepairsBlocksThatAreNeverRead(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		c.fillDisk(device, 1)
		c.corruptBlock(2, 4)
		c.corruptBlock(2, testBlockCount-1)
		time.Sleep(firstScrubDelay)
		c.waitUntil("the blocks are repaired", func() bool { return c.hosts[2].store.GetUsage().CorruptBlocksRepaired == 2 })
		c.requireIdenticalReplicas(device)
	})
}

func TestReadNeverReturnsUnacknowledgedWrite(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(4, 1)
		c.fillDisk(device, 1)
		// The read takes six round trips to host 1, and the write arrives after the second.
		c.network.SetLatency(10*time.Millisecond, 10*time.Millisecond)
		result := make(chan error, 1)
		ctx := c.newContext(time.Second)
		go func() { result <- device.ReadAt(ctx, make([]byte, testSizeBytes), 0) }()
		time.Sleep(45 * time.Millisecond)
		c.setBlocked(4, 2, true)
		requireError(t, device.WriteAt(ctx, makeBlock(2), testSizeBytes-blockSize), context.DeadlineExceeded)
		requireError(t, <-result, context.DeadlineExceeded)
	})
}

func TestIsolatedOwnerDoesNotReadItsOutdatedLocalReplica(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		first := c.attachDisk(1, 1)
		c.writeBlock(first, 0, 1)
		c.network.Isolate(c.hosts[1].id)
		c.writeBlock(c.attachDisk(2, 2), 0, 2)
		requireError(t, first.ReadAt(c.newContext(5*time.Second), makeBlock(0), 0), context.DeadlineExceeded)
	})
}

func TestSupersededWriterCannotVerifyRolledBackReplica(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		superseded := c.attachDisk(4, 1)
		c.writeBlock(superseded, 0, 1)
		snapshot := c.hosts[1].diskFS.CrashClone(vfs.CrashCloneCfg{})
		c.writeBlock(c.attachDisk(2, 2), 0, 2)
		for host := range hostNumber(3) {
			c.crashHost(host + 1)
		}
		c.hosts[1].diskFS = snapshot
		c.startHost(1)
		// The batch continues the chain of the rolled-back replica, whose fence admits it.
		record, acknowledged := superseded.getState()
		request := writeRequest{Disk: testDisk, Version: record.GetVersion(), Batch: replicastore.Batch{Previous: acknowledged}}
		_, err := c.hosts[1].store.handleWrite(c.newContext(time.Minute), c.hosts[4].id, replicastore.EncodeMessage(request, nil))
		requireError(t, err, ErrStaleEpoch)

		device := c.hosts[1].store.Attach(testDisk, testSizeBytes, 3)
		requireError(t, device.WaitUntilReady(c.newContext(time.Minute)), ErrDiskLost)
		c.requireDiskStaysLost(1, 4)
		c.startHost(2)
		c.waitUntil("the disk is not lost", func() bool { return !c.readRecord().Lost })
		device = c.attachDisk(1, 5)
		c.requireBlock(device, 0, 2)
	})
}

func TestBriefStallOfTwoReplicasLeavesNoSingleCopy(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		c.fillDisk(device, 1)
		c.hosts[2].isStalled.Store(true)
		c.hosts[3].isStalled.Store(true)
		requireError(t, device.WriteAt(c.newContext(5*time.Second), makeBlock(2), blockSize), context.DeadlineExceeded)
		c.crashHost(1)
		c.hosts[2].isStalled.Store(false)
		c.hosts[3].isStalled.Store(false)
		c.requireBlock(c.attachDisk(2, 2), 0, 1)
	})
}

func TestSlowReplicaStaysUntilAnotherHostReplacesIt(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		c.fillDisk(device, 1)
		for _, host := range []hostNumber{2, 3, 4} {
			c.hosts[host].isStalled.Store(true)
		}
		requireError(t, device.WriteAt(c.newContext(time.Minute), makeBlock(2), blockSize), context.DeadlineExceeded)
		if hosts := c.readRecord().ListCompleteHosts(); len(hosts) != 2 {
			t.Errorf("hosts %v have complete replicas while no other host can store one, expected 2 hosts", hosts)
		}
		c.hosts[4].isStalled.Store(false)
		c.writeBlock(device, 0, 3)
		c.waitUntilReplicasAre(1, 4)
		c.requireIdenticalReplicas(device)
	})
}

func TestLateReplicaStaysWhileAllDisksAreSlow(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		version := c.readRecord().SetVersion
		for index := range 6 {
			for number := range hostNumber(3) {
				host, stall := c.hosts[number+1], time.Second
				if int(number) == index%3 {
					stall = 5 * time.Second
				}
				host.isStalled.Store(true)
				time.AfterFunc(stall, func() { host.isStalled.Store(false) })
			}
			c.writeBlock(device, 0, uint64(index))
		}
		if record := c.readRecord(); record.SetVersion != version {
			t.Errorf("record has changed to %+v", record)
		}
		time.Sleep(replicalag.MaxTimeout)
		c.hosts[2].isStalled.Store(true)
		if stall := c.writeBlock(device, 0, 1); stall >= 3*time.Second {
			t.Errorf("write took %v of simulated time with one stalled disk, expected less than 3s", stall)
		}
	})
}

func TestWindowLimitFollowsOnlySlowLinks(t *testing.T) {
	for linkRate, expected := range map[int64]int{0: maxWindowBlockCount, 1e6: minWindowBlockCount, 12_288_000: 40, 1250e6: maxWindowBlockCount} {
		if blockCount := computeMaxWindowBlockCount(linkRate); blockCount != expected {
			t.Errorf("limit at %d bytes per second is %d blocks, expected %d", linkRate, blockCount, expected)
		}
	}
}

func (c *testCluster) requireDiskStaysLost(host hostNumber, epoch ids.Epoch) {
	time.Sleep(2 * time.Minute)
	requireError(c.t, c.hosts[host].store.Attach(testDisk, testSizeBytes, epoch).WaitUntilReady(c.newContext(time.Minute)), ErrDiskLost)
}
