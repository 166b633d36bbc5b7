package diskservice

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement"
	"evac/internal/disk/diskclient"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
	"evac/internal/network/transport/simnet"
)

func isClosed(record diskrecord.Record) bool { return !record.Log.IsOpen() }

func hasThreeMembers(record diskrecord.Record) bool { return len(record.Log.Members) == 3 }

// writeForDuration overwrites block 1 every 50 ms. It returns the last value, and the durations in descending order.
func (c *testCluster) writeForDuration(device *diskclient.Device, duration time.Duration) (value uint64, durations []time.Duration) {
	c.Helper()
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(50 * time.Millisecond) {
		value++
		durations = append(durations, c.writeBlock(device, 1, value))
	}
	slices.Sort(durations)
	slices.Reverse(durations)
	return value, durations
}

func TestWritesAndDiscardsOfAnyLengthAreRead(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4}, func(c *testCluster) {
		const extentBytes = replicastore.ExtentBytes
		device, ctx := c.attachDisk(c.hosts[3], 1), c.newContext()
		expected, actual := make([]byte, testSizeBytes), make([]byte, testSizeBytes)
		for index := range testBlockCount - 3 {
			copy(expected[(index+3)*blockSize:], makeBlock(uint64(index+1)))
		}
		c.requireSuccess(device.WriteAt(ctx, expected[3*blockSize:], 3*blockSize))
		c.requireSuccess(device.DiscardRange(ctx, extentBytes-blockSize, 4*extentBytes))
		clear(expected[extentBytes-blockSize:][:4*extentBytes])
		if c.requireSuccess(device.ReadAt(ctx, actual, 0)); !bytes.Equal(actual, expected) {
			c.Error("the disk differs from what was written")
		}
		expectedRanges := []diskclient.Range{{Offset: blockSize, Length: extentBytes - blockSize}, {Offset: 4 * extentBytes, Length: 4 * extentBytes}}
		c.waitUntilRecord("only the extents with data are allocated", func(diskrecord.Record) bool {
			ranges, err := device.ListAllocatedRanges(ctx, blockSize, testSizeBytes-blockSize)
			return err == nil && slices.Equal(ranges, expectedRanges)
		})
		c.requireErrorClass(device.WriteAt(ctx, makeBlock(1), testSizeBytes), replicastore.ErrInvalidArgument)
		c.requireErrorClass(device.ReadAt(ctx, makeBlock(1), 1), replicastore.ErrInvalidArgument)
	})
}

func TestGrowthReservesSpaceAndAppliesToTheNextDevice(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3}, func(c *testCluster) {
		service, confirm := c.hosts[0].service, func() error { return nil }
		c.writeBlock(c.attachDisk(c.hosts[0], 1), 0, 7)
		c.requireErrorClass(service.GrowDisk(c.newContext(), testDisk, 5*testSizeBytes, confirm), placement.ErrNoCapacity)
		c.requireErrorClass(service.GrowDisk(c.newContext(), testDisk, 3*testSizeBytes, func() error { return context.Canceled }), context.Canceled)
		c.requireSuccess(service.GrowDisk(c.newContext(), testDisk, 2*testSizeBytes, confirm))
		if sizeBytes := c.readRecord().SizeBytes; sizeBytes != 2*testSizeBytes {
			c.Errorf("the size is %d", sizeBytes)
		}
		device := service.Attach(testDisk, 2*testSizeBytes, 2)
		c.requireBlock(device, testBlockCount+1, 0)
		c.writeBlock(device, testBlockCount+1, 8)
		c.requireBlock(device, testBlockCount+1, 8)
		c.requireBlock(device, 0, 7)
	})
}

func TestOnlyAnImportAttachesAfterAnUnfinishedOne(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3}, func(c *testCluster) {
		client := c.hosts[0].service.Client
		interrupted := client.AttachForImport(testDisk, testSizeBytes, 1)
		c.writeBlock(interrupted, 0, 7)
		c.requireErrorClass(client.Attach(testDisk, testSizeBytes, 2).WaitUntilReady(c.newContext()), diskprotocol.ErrPartialImport)
		c.requireErrorClass(interrupted.FinishImport(c.newContext()), diskrecord.ErrStaleEpoch)
		repeated := client.AttachForImport(testDisk, testSizeBytes, 3)
		c.writeBlock(repeated, 0, 8)
		c.requireSuccess(repeated.FinishImport(c.newContext()))
		c.requireBlock(c.attachDisk(c.hosts[1], 4), 0, 8)
	})
}

func TestTakeoverFencesTheEarlierWriter(t *testing.T) {
	for _, isWrite := range []bool{false, true} {
		t.Run(map[bool]string{false: "read", true: "write"}[isWrite], func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 4}, func(c *testCluster) {
				stale := c.attachDisk(c.hosts[0], 1)
				c.writeBlock(stale, 0, 1)
				// The stale writer still reaches its own replica, which is not sealed.
				c.network.Isolate(c.hosts[0].id)
				current := c.attachDisk(c.hosts[3], 2)
				c.requireBlock(current, 0, 1)
				c.writeBlock(current, 0, 2)
				time.AfterFunc(time.Second, c.network.Heal)
				perform := map[bool]func(context.Context, []byte, int64) error{false: stale.ReadAt, true: stale.WriteAt}[isWrite]
				c.requireErrorClass(perform(c.newContext(), makeBlock(3), 0), diskrecord.ErrStaleEpoch)
				<-stale.Failed()
				c.requireBlock(current, 0, 2)
				c.requireErrorClass(c.hosts[1].service.Attach(testDisk, testSizeBytes, 1).WaitUntilReady(c.newContext()), diskrecord.ErrStaleEpoch)
			})
		})
	}
}

func TestHandoffNeedsOneCommitAndNoReplica(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 5}, func(c *testCluster) {
		source := c.attachDisk(c.hosts[3], 1)
		c.writeBlock(source, 0, 1)
		time.Sleep(5 * time.Second) // The leader of an unsettled disk may close the log of the stopped source first.
		before := c.readRecord()
		for _, host := range c.hosts[:3] {
			c.network.SetBlocked(c.hosts[4].id, host.id, true)
		}
		target := c.hosts[4].service.AttachAfterHandoff(testDisk, testSizeBytes, 2, source.Stop())
		c.requireSuccess(target.WaitUntilReady(c.newContext()))
		if after := c.readRecord(); after.SetVersion != before.SetVersion+1 {
			c.Errorf("the handoff has changed the version from %s to %s", before.GetVersion(), after.GetVersion())
		}
		c.network.Heal()
		c.requireBlock(target, 0, 1)
		c.writeBlock(target, 0, 2)
		c.requireBlock(c.attachDisk(c.hosts[3], 3), 0, 2)
	})
}

func TestSilentMemberDelaysOneWriteAndReturns(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4}, func(c *testCluster) {
		device := c.attachDisk(c.hosts[3], 1)
		c.writeBlock(device, 0, 7)
		c.network.Isolate(c.hosts[0].id)
		value, durations := c.writeForDuration(device, 2*time.Second)
		c.network.Heal()
		if c.Logf("the longest writes took %v", durations[:2]); durations[0] > 300*time.Millisecond || durations[1] > 20*time.Millisecond {
			c.Errorf("the longest writes took %v", durations[:2])
		}
		c.waitUntilRecord("the member has returned", hasThreeMembers)
		c.waitUntilReplicasAre(c.hosts[:3]...)
		device.Close()
		c.waitUntilRecord("the log is closed", isClosed)
		c.crashHost(c.hosts[1])
		c.crashHost(c.hosts[2])
		device = c.attachDisk(c.hosts[3], 2)
		c.requireBlock(device, 0, 7)
		c.requireBlock(device, 1, value)
	})
}

func TestCrashedOrPausedMemberDelaysNoWriteByOver300Milliseconds(t *testing.T) {
	for name, stopHost := range map[string]func(*testCluster, *testHost){
		"crashed": (*testCluster).crashHost,
		"paused":  func(c *testCluster, host *testHost) { c.network.Isolate(host.id); host.isStalled.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 4}, func(c *testCluster) {
				device := c.attachDisk(c.hosts[1], 1)
				c.writeBlock(device, 0, 7)
				stopHost(c, c.hosts[0])
				// The time covers the removal, the commit limit and the replacement.
				if _, durations := c.writeForDuration(device, 20*time.Second); durations[0] > 300*time.Millisecond {
					c.Errorf("the longest writes took %v", durations[:3])
				}
				c.waitUntilRecord("a spare has joined", hasThreeMembers)
			})
		})
	}
}

func TestSlowReplicaIsReplacedWithoutAStorm(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4}, func(c *testCluster) {
		device := c.attachDisk(c.hosts[1], 1)
		c.hosts[0].syncDelay.Store(int64(700 * time.Millisecond))
		c.writeForDuration(device, 32*time.Second) // replicalag.Detector needs 30 s.
		_, durations := c.writeForDuration(device, time.Minute)
		delayedCount := slices.IndexFunc(durations, func(duration time.Duration) bool { return duration < 20*time.Millisecond })
		if c.Logf("%d writes were delayed, by up to %v", delayedCount, durations[0]); delayedCount > 6 || durations[0] > 300*time.Millisecond {
			c.Errorf("the longest writes took %v", durations[:delayedCount])
		}
		c.waitUntilReplicasAre(c.hosts[1:]...)
	})
}

func TestSlowWriterRemovesNoReplica(t *testing.T) {
	for name, disturb := range map[string]func(c *testCluster, writer *testHost){
		"partitioned": func(c *testCluster, writer *testHost) {
			c.network.Isolate(writer.id)
			time.AfterFunc(3*time.Second, c.network.Heal)
		},
		"starved": func(c *testCluster, writer *testHost) {
			c.network.SetSlowdown(writer.id, simnet.Slowdown{StallPeriod: 900 * time.Millisecond})
		},
		"lossy": func(c *testCluster, writer *testHost) {
			c.network.SetSlowdown(writer.id, simnet.Slowdown{LossFraction: 0.1})
		},
		"all storage is slow": func(c *testCluster, _ *testHost) {
			for index, host := range c.hosts {
				host.syncDelay.Store(int64(time.Duration(index+1) * 400 * time.Millisecond))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 5}, func(c *testCluster) {
				device := c.attachDisk(c.hosts[0], 1)
				c.writeBlock(device, 0, 1)
				before := c.readRecord()
				disturb(c, c.hosts[0])
				c.writeForDuration(device, time.Minute)
				c.network.Heal()
				if after := c.readRecord(); after.GetVersion() != before.GetVersion() {
					c.Errorf("the record has changed from %+v to %+v", before, after)
				}
			})
		})
	}
}

func TestRevokedReplicasAreReplacedUnderLoad(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 6, linkRate: 8e6}, func(c *testCluster) {
		device := c.attachDisk(c.hosts[3], 1)
		c.requireSuccess(device.WriteAt(c.newContext(), bytes.Repeat(makeBlock(7), testBlockCount), 0))
		for _, host := range c.hosts[:3] {
			host.setNotice(time.Now().Add(time.Minute))
		}
		value, _ := c.writeForDuration(device, 10*time.Second)
		c.waitUntilReplicasAre(c.hosts[3:]...)
		for _, host := range c.hosts[:4] {
			c.crashHost(host)
		}
		device = c.attachDisk(c.hosts[4], 2)
		c.requireBlock(device, 1, value)
		c.requireBlock(device, testBlockCount-1, 7)
	})
}

func TestEachShortageOfStayingHostsDelaysOneWrite(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3}, func(c *testCluster) {
		// The cordon of a control host ends, but it has no capacity for the replica that the writer waits for.
		spare := c.controlHosts[1]
		release, err := spare.service.ReserveSpace(spare.config.CapacityBytes)
		c.requireSuccess(err)
		defer release()
		spare.config.Members.UpdateLocal(func(member *membership.Member) { member.Cordoned = false })
		device := c.attachDisk(c.hosts[0], 1)
		for range 2 {
			for _, host := range c.hosts[1:] {
				host.setNotice(time.Now().Add(time.Hour))
			}
			time.Sleep(100 * time.Millisecond)
			if first, second := c.writeBlock(device, 0, 7), c.writeBlock(device, 0, 8); first < time.Second || first > 3*time.Second || second > 20*time.Millisecond {
				c.Errorf("the writes took %v and %v, expected about 2 s and no delay", first, second)
			}
			for _, host := range c.hosts[1:] {
				host.setNotice(time.Time{})
			}
			c.writeForDuration(device, 5*time.Second)
		}
	})
}

func TestWriterContinuesOnSparesAfterTwoCrashes(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 5}, func(c *testCluster) {
		device := c.attachDisk(c.hosts[0], 1)
		c.writeBlock(device, 0, 7)
		c.crashHost(c.hosts[1])
		c.crashHost(c.hosts[2])
		if duration := c.writeBlock(device, 1, 8); duration > 3*time.Second {
			c.Errorf("the write took %v", duration)
		}
		c.waitUntilReplicasAre(c.hosts[0], c.hosts[3], c.hosts[4])
		c.crashHost(c.hosts[0])
		c.requireBlock(c.attachDisk(c.hosts[3], 2), 0, 7)
	})
}

func TestWriterThatMissesTheRecordMessageAddsANewReplica(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4}, func(c *testCluster) {
		c.crashHost(c.hosts[3])
		c.members.SetAlive(c.hosts[3].id, false)
		c.writeBlock(c.attachDisk(c.hosts[0], 1), 0, 7)
		c.hosts[2].setNotice(time.Now().Add(10 * time.Second))
		c.waitUntilRecord("two replicas are left", func(record diskrecord.Record) bool { return len(record.Replicas) == 2 })
		time.Sleep(time.Minute) // The writer learns the outcome, and stops reading the record.
		c.hosts[0].config.Transport.HandleMessage(diskprotocol.RecordMessageName, func(ids.HostID, []byte) {})
		c.startHost(c.hosts[3])
		c.waitUntilRecord("the new replica is a member", hasThreeMembers)
	})
}

func TestLeaderClosesTheLogOfADeadWriter(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4}, func(c *testCluster) {
		c.writeBlock(c.attachDisk(c.hosts[0], 1), 0, 7)
		c.crashHost(c.hosts[0])
		c.waitUntilRecord("the log is closed", isClosed)
		c.waitUntilReplicasAre(c.hosts[1:]...)
		c.requireBlock(c.attachDisk(c.hosts[3], 2), 0, 7)
	})
}

func TestWriterThatWasTakenForDeadContinues(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4}, func(c *testCluster) {
		device := c.attachDisk(c.hosts[0], 1)
		c.writeBlock(device, 0, 7)
		c.network.Isolate(c.hosts[0].id)
		var writers sync.WaitGroup
		for index := range int64(8) {
			time.Sleep(time.Millisecond)
			writers.Go(func() { c.writeBlock(device, index+1, 8) })
		}
		c.waitUntilRecord("the log is closed", isClosed)
		c.network.Heal()
		writers.Wait()
		for index := range int64(9) {
			c.requireBlock(device, index, 7+uint64(min(index, 1)))
		}
	})
}

func TestOneRestartedMemberIsNotTrustedAlone(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4}, func(c *testCluster) {
		c.writeBlock(c.attachDisk(c.hosts[0], 1), 0, 7)
		for _, host := range c.hosts {
			c.crashHost(host)
		}
		c.startHost(c.hosts[1])
		c.startHost(c.hosts[3])
		c.requireErrorClass(c.hosts[3].service.Attach(testDisk, testSizeBytes, 2).WaitUntilReady(c.newContext()), diskprotocol.ErrDiskLost)
		c.startHost(c.hosts[2])
		c.waitUntilRecord("the disk is no longer lost", func(record diskrecord.Record) bool { return !record.Lost })
		c.requireBlock(c.attachDisk(c.hosts[3], 3), 0, 7)
	})
}

func TestDeviceFailsWhenItsHistoryIsLost(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 6}, func(c *testCluster) {
		device := c.attachDisk(c.hosts[3], 1)
		c.writeBlock(device, 0, 7)
		for _, host := range c.hosts[:3] {
			c.crashHost(host)
		}
		c.requireErrorClass(device.ReadAt(c.newContext(), makeBlock(0), 0), diskprotocol.ErrDiskLost)
		// The device has recorded its final stamp, so one host suffices.
		c.waitUntilRecord("the log is closed", isClosed)
		c.startHost(c.hosts[0])
		c.waitUntilRecord("the disk is no longer lost", func(record diskrecord.Record) bool { return !record.Lost })
		c.requireBlock(c.attachDisk(c.hosts[3], 2), 0, 7)
	})
}

func TestDiskOfOneHostSurvivesARestart(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 1}, func(c *testCluster) {
		c.writeBlock(c.attachDisk(c.hosts[0], 1), 0, 7)
		c.crashHost(c.hosts[0])
		c.startHost(c.hosts[0])
		c.requireBlock(c.attachDisk(c.hosts[0], 2), 0, 7)
	})
}

func TestEndsOfManyWritersAreTrimmed(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3}, func(c *testCluster) {
		for index := range int64(10) {
			c.writeBlock(c.attachDisk(c.hosts[0], 1), index, 7)
		}
		c.waitUntilRecord("the ends are trimmed", func(record diskrecord.Record) bool { return len(record.Ends) < 4 })
		device := c.attachDisk(c.hosts[0], 2)
		for index := range int64(10) {
			c.requireBlock(device, index, 7)
		}
	})
}

func TestDeletionFailsTheDeviceAndFreesEveryHost(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4}, func(c *testCluster) {
		device := c.attachDisk(c.hosts[3], 1)
		c.writeBlock(device, 0, 7)
		c.requireSuccess(c.hosts[3].service.DeleteDisk(c.newContext(), testDisk))
		c.requireErrorClass(device.WriteAt(c.newContext(), makeBlock(8), 0), diskprotocol.ErrDiskLost)
		for _, host := range c.hosts {
			if usage := host.service.GetUsage(); usage.UsedBytes != 0 || len(usage.Replicas) > 0 {
				c.Errorf("%s has the usage %+v", host.name, usage)
			}
		}
	})
}
