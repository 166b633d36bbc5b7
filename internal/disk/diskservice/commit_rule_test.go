package diskservice

import (
	"context"
	"fmt"
	"testing"
	"time"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskclient"
	"evac/internal/disk/diskprotocol"
)

// The tests of this file hold a writer in the states that random faults reach too rarely.

func (c *testCluster) partitionHost(host *testHost, others ...*testHost) {
	for _, other := range others {
		c.network.SetBlocked(host.id, other.id, true)
		c.network.SetBlocked(other.id, host.id, true)
	}
}

// requireBlockedIO fails the test if device completes a write or a read within a second.
func (c *testCluster) requireBlockedIO(device *diskclient.Device) {
	c.Helper()
	for _, perform := range []func(context.Context, []byte, int64) error{device.ReadAt, device.WriteAt} {
		ctx, cancel := context.WithTimeout(c.Context(), time.Second)
		c.requireErrorClass(perform(ctx, makeBlock(8), 0), context.DeadlineExceeded)
		cancel()
	}
}

func TestMemberIsNeededUntilItsRemovalIsCommitted(t *testing.T) {
	// Host 0 is the first to be read. Only a read of another one shows the rule apart from the commit limit.
	for _, hostIndex := range []int{0, 2} {
		t.Run(fmt.Sprint("host", hostIndex), func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 4}, func(c *testCluster) {
				device := c.attachDisk(c.hosts[3], 1)
				c.partitionHost(c.hosts[3], append(c.controlHosts, c.hosts[hostIndex])...)
				c.requireBlockedIO(device)
			})
		})
	}
}

func TestMemberIsNeededFromItsProposalOn(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4}, func(c *testCluster) {
		device := c.attachDisk(c.hosts[3], 1)
		c.hosts[0].isStalled.Store(true)
		c.writeBlock(device, 0, 7)
		c.partitionHost(c.hosts[3], c.controlHosts...)
		c.hosts[0].repairStorage()
		time.Sleep(1600 * time.Millisecond) // The writer proposes the member's return after a second.
		c.partitionHost(c.hosts[3], c.hosts[0])
		c.requireBlockedIO(device)
	})
}

func TestSealAloneRejectsTheEarlierWriter(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4}, func(c *testCluster) {
		stale := c.attachDisk(c.hosts[3], 1)
		c.writeBlock(stale, 0, 7)
		c.partitionHost(c.hosts[3], c.controlHosts...)
		seal := diskprotocol.StatusRequest{Disk: testDisk, Version: diskrecord.Version{Epoch: 2, AttachCount: 1}, MustSeal: true}
		_, err := diskprotocol.StatusMethod.Call(c.newContext(), c.hosts[1].config.Transport, c.hosts[0].id, seal)
		c.requireSuccess(err)
		c.requireBlockedIO(stale)
	})
}

func TestRestartedMembersRejectTheEarlierWriterWithoutASeal(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 5}, func(c *testCluster) {
		stale := c.attachDisk(c.hosts[3], 1)
		c.writeBlock(stale, 0, 7)
		c.network.Isolate(c.hosts[3].id)
		current := c.attachDisk(c.hosts[4], 2)
		c.writeBlock(current, 0, 9)
		current.Close()
		for _, host := range c.hosts[:3] {
			c.crashHost(host)
			c.startHost(host)
		}
		c.partitionHost(c.hosts[3], c.controlHosts...)
		c.network.EndIsolation(c.hosts[3].id)
		for range 10 { // The connections to the earlier processes fail first.
			c.requireBlockedIO(stale)
		}
	})
}

func TestRecoveredEntrySurvivesTheOnlyMemberThatHadIt(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 5}, func(c *testCluster) {
		stale := c.attachDisk(c.hosts[3], 1)
		c.partitionHost(c.hosts[3], append(c.controlHosts, c.hosts[1], c.hosts[2])...)
		c.partitionHost(c.hosts[0], c.hosts[1], c.hosts[2])
		c.requireBlockedIO(stale)
		c.crashHost(c.hosts[3])
		current := c.attachDisk(c.hosts[4], 2)
		c.requireBlock(current, 0, 8)
		c.crashHost(c.hosts[0])
		c.requireBlock(current, 0, 8)
	})
}
