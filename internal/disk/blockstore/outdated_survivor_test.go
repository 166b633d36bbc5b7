package blockstore

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
)

// recoverGroupOnControlHost continues the disk's group from the first control host, which has missed later commits. A
// device that attaches at once must not get ahead of the recovery.
func (c *testCluster) recoverGroupOnControlHost(hosts ...hostNumber) *Device {
	for _, host := range append(hosts, controlHosts[0]) {
		c.startHost(host)
	}
	time.Sleep(10 * time.Second)
	store := c.getObserver()
	requireNoError(c.t, store.RebuildGroup(c.newContext(time.Minute), testDisk, c.getIDs(controlHosts[0]), nil, c.selectAutomatically(store, hosts...)))
	device := c.getObserver().Attach(testDisk, testSizeBytes, RecoveryEpochGap)
	time.Sleep(5 * time.Second)
	return device
}

// bypassHolders writes value 2 to block 0 after the crash of the first control host and of outdatedHosts.
func (c *testCluster) bypassHolders(device *Device, outdatedHosts ...hostNumber) {
	c.crashHost(controlHosts[0])
	c.crashHosts(outdatedHosts...)
	c.writeBlock(device, 0, 2)
	time.Sleep(2 * time.Minute)
	c.crashHosts(1, 2, 3, 4, 5, controlHosts[1], controlHosts[2])
}

// One write separates the copies, so no replica knows that it was acknowledged.
func TestRecoveryFromOutdatedRecordTakesLaterCopy(t *testing.T) {
	for _, outdatedHosts := range [][]hostNumber{{3}, {2, 3}} {
		t.Run(fmt.Sprint(outdatedHosts), func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 5, pinsGroups: true}, func(t *testing.T, c *testCluster) {
				device := c.attachDisk(1, 1)
				c.fillDisk(device, 1)
				c.bypassHolders(device, outdatedHosts...)
				c.startHostWithFiles(6, c.copyDiskFiles(1))
				device = c.recoverGroupOnControlHost(outdatedHosts...)
				requireNoError(t, c.getObserver().ForceRecoverDisk(c.newContext(time.Minute), testDisk))
				c.startHost(7)
				device.Close()
				device = c.attachDisk(6, RecoveryEpochGap+1)
				c.requireBlock(device, 0, 2)
				c.writeBlock(device, 1, 3)
				time.Sleep(2 * time.Minute)
				c.requireIdenticalReplicas(device)
			})
		})
	}
}

// The record of the survivor has the later copy as a rebuilding replica, or as a former one.
func TestRecoveryFromOutdatedRecordTakesCopyThatItNamesAsIncomplete(t *testing.T) {
	for _, isRebuilding := range []bool{false, true} {
		runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
			device := c.attachDisk(1, 1)
			c.fillDisk(device, 1)
			c.crashHost(2)
			c.writeBlock(device, 1, 3)
			time.Sleep(time.Second)
			if !isRebuilding {
				c.crashHost(controlHosts[0])
			}
			c.startHost(2)
			release := c.blockRebuilds(2)
			time.Sleep(time.Minute)
			c.crashHost(controlHosts[0])
			release()
			time.Sleep(time.Minute)
			c.startHost(4)
			c.startHost(5)
			c.bypassHolders(device, 3)
			c.recoverGroupOnControlHost(2, 3).Close()
			requireNoError(t, c.getObserver().ForceRecoverDisk(c.newContext(time.Minute), testDisk))
			c.requireBlock(c.attachDisk(2, RecoveryEpochGap+1), 0, 2)
		})
	}
}

func TestOperatorPrefersQuarantinedCopyToRolledBackMember(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		c.fillDisk(device, 1)
		oldFiles := c.copyDiskFiles(2)
		c.writeBlock(device, 0, 2)
		c.crashHosts(1, 2, 3)
		c.hosts[2].diskFS = oldFiles
		c.startHost(2)
		c.startHostWithFiles(4, c.copyDiskFiles(3))
		time.Sleep(2 * time.Minute)
		requireNoError(t, c.getObserver().ForceRecoverDisk(c.newContext(time.Minute), testDisk))
		c.requireBlock(c.attachDisk(4, 2), 0, 2)
	})
}

// Hosts 1 and 2 continue the disk in independent recoveries. The first has the higher epoch, and returns under a new host ID.
func TestRecoveryPrefersRecordedReplicaToAbandonedRecovery(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		c.fillDisk(c.attachDisk(1, 1), 1)
		c.crashHosts(1, 2, 3)
		c.crashHosts(controlHosts...)
		for _, host := range []hostNumber{1, 2} {
			recoverWithoutGroup(c, host, host+3)
			device := c.attachDisk(host, RecoveryEpochGap+10-ids.Epoch(host))
			c.waitUntil("the disk has two copies", func() bool { return len(c.hosts[host].store.getWorker(testDisk).getRecord().ListCompleteHosts()) == 2 })
			c.fillDisk(device, uint64(host)+1)
			c.crashHosts(host, host+3)
		}
		c.startHostWithFiles(6, c.copyDiskFiles(1))
		c.startHost(2)
		time.Sleep(10 * time.Second)
		store, ctx := c.hosts[2].store, c.newContext(5*time.Minute)
		if err := store.RebuildGroup(ctx, testDisk, c.getIDs(2, 6), nil, c.selectAutomatically(store, 2, 6)); !errors.Is(err, multiraft.ErrHasQuorum) {
			requireNoError(t, err)
		}
		requireNoError(t, store.ForceRecoverDisk(ctx, testDisk))
		c.requireBlock(c.attachDisk(2, 3*RecoveryEpochGap), 0, 3)
	})
}
