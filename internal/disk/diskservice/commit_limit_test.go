package diskservice

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskclient"
	"evac/internal/disk/diskprotocol"
)

// attachWithTwoMembers returns a device on host 0 that has removed host 2 from the log, and has then written 7 to block 0.
func (c *testCluster) attachWithTwoMembers() *diskclient.Device {
	c.Helper()
	device := c.attachDisk(c.hosts[0], 1)
	c.network.Isolate(c.hosts[2].id)
	c.writeBlock(device, 0, 7)
	if log := c.readRecord().Log; len(log.Members) != 2 || !log.HasCommitLimit {
		c.Fatalf("the log is %+v, expected two members and a commit limit", log)
	}
	return device
}

func TestLastMemberIsTrustedAfterAPowerLossUnlessItIsRolledBack(t *testing.T) {
	for name, isRolledBack := range map[string]bool{"current": false, "rolled back": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 4}, func(c *testCluster) {
				device := c.attachWithTwoMembers()
				snapshot := c.hosts[1].diskFS.CrashClone(vfs.CrashCloneCfg{})
				c.writeBlock(device, 0, 8)
				for _, host := range c.hosts {
					c.crashHost(host)
				}
				if c.network.Heal(); isRolledBack {
					c.hosts[1].diskFS = snapshot
				}
				for _, host := range c.hosts[1:] {
					c.startHost(host)
				}
				if isRolledBack {
					c.requireErrorClass(c.hosts[3].service.Attach(testDisk, testSizeBytes, 2).WaitUntilReady(c.newContext()), diskprotocol.ErrDiskLost)
					c.startHost(c.hosts[0])
					c.waitUntilRecord("the disk is no longer lost", func(record diskrecord.Record) bool { return !record.Lost })
				}
				c.requireBlock(c.attachDisk(c.hosts[3], 3), 0, 8)
			})
		})
	}
}

func TestCommitLimitHoldsFromItsProposalOn(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4}, func(c *testCluster) {
		device := c.attachDisk(c.hosts[3], 1)
		c.partitionHost(c.hosts[3], c.controlHosts...)
		c.hosts[0].isStalled.Store(true)
		time.AfterFunc(3*time.Second, c.hosts[0].repairStorage) // The writer has proposed its removal by then.
		ctx, cancel := context.WithTimeout(c.Context(), 5*time.Second)
		defer cancel()
		c.requireErrorClass(device.WriteAt(ctx, makeBlock(8), 0), context.DeadlineExceeded)
	})
}

func TestCommitLimitEndsWhenAThirdMemberJoins(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3}, func(c *testCluster) {
		device := c.attachWithTwoMembers()
		c.network.Heal()
		c.waitUntilRecord("the commit limit has ended", func(record diskrecord.Record) bool { return !record.Log.HasCommitLimit })
		time.Sleep(time.Second) // The writer learns the outcome.
		c.partitionHost(c.hosts[0], c.controlHosts...)
		c.writeBlock(device, 0, 8)
	})
}

func TestMemberIsTrustedAloneAfterAReplayOfItsJournal(t *testing.T) {
	for name, attachDisk := range map[string]func(*testCluster) *diskclient.Device{
		"two members": (*testCluster).attachWithTwoMembers,
		"three members": func(c *testCluster) *diskclient.Device {
			device := c.attachDisk(c.hosts[0], 1)
			c.writeBlock(device, 0, 7)
			return device
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 4}, func(c *testCluster) {
				device := attachDisk(c)
				c.partitionHost(c.hosts[0], c.controlHosts...) // The writer can record neither another incarnation nor a commit limit.
				c.hosts[1].isFull.Store(true)
				ctx, cancel := context.WithTimeout(c.Context(), time.Second)
				defer cancel()
				c.requireErrorClass(device.WriteAt(ctx, makeBlock(8), blockSize), context.DeadlineExceeded)
				c.crashHost(c.hosts[0])
				c.crashHost(c.hosts[2])
				c.hosts[1].repairStorage()
				c.network.Heal()
				c.requireBlock(c.attachDisk(c.hosts[1], 2), 0, 7)
			})
		})
	}
}

func TestCommitLimitsOfAnIdleHostAreNotPaced(t *testing.T) {
	const diskCount, writesPerDisk = 8, 50
	runCluster(t, clusterOptions{hostCount: 2, configure: func(config *Config) { config.CapacityBytes = (diskCount + 1) * testSizeBytes }}, func(c *testCluster) {
		var devices []*diskclient.Device
		for index := range ids.VMID(diskCount) {
			c.requireSuccess(c.hosts[0].service.CreateDisk(c.newContext(), testDisk+1+index, testSizeBytes, listIDs(c.hosts...)))
			devices = append(devices, c.hosts[0].service.Attach(testDisk+1+index, testSizeBytes, 1))
			c.writeBlock(devices[index], 0, 1)
		}
		startTime := time.Now()
		c.requireSuccess(workqueue.RunForEach(devices, func(device *diskclient.Device) (err error) {
			for range writesPerDisk {
				err = errors.Join(err, device.WriteAt(c.Context(), makeBlock(0), 0))
			}
			return err
		}))
		if rate := diskCount * writesPerDisk / time.Since(startTime).Seconds(); rate < 1000 {
			c.Errorf("the host has made %.0f writes per second of simulated time", rate)
		}
	})
}
