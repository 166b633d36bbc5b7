package blockstore

import (
	"testing"
	"time"
)

// attachBesideTailHolder returns a device whose disk has one complete replica, on host 1. Host 2 has a removed copy,
// and host 4 has the later writes: value 3 of block 1. Rebuilds on host 4 are blocked until its restart.
func attachBesideTailHolder(c *testCluster) *Device {
	device := c.attachDisk(controlHosts[1], 1)
	c.fillDisk(device, 1)
	c.blockRebuilds(4)
	c.crashHost(3)
	c.waitUntil("host 4 has a batch", func() bool {
		c.writeBlock(device, 0, 2)
		return c.readRecord().HasReplica(4) && !c.getStatus(4).Progress.IsZero()
	})
	c.crashHost(2)
	c.writeBlock(device, 1, 3)
	return device
}

func TestWriterOutlastsLastCompleteReplicaBesideRestartedTailHolder(t *testing.T) {
	for name, sendRequest := range map[string]func(*testCluster, *Device){
		"write": func(c *testCluster, device *Device) { c.writeBlock(device, 2, 4) },
		"read":  func(c *testCluster, device *Device) { c.requireBlock(device, 2, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(_ *testing.T, c *testCluster) {
				device := attachBesideTailHolder(c)
				c.crashHosts(1, 4)
				c.startHost(4)
				c.startHost(2)
				sendRequest(c, device)
				c.requireBlock(device, 0, 2)
				c.requireBlock(device, 1, 3)
				c.requireBlock(device, testBlockCount-1, 1)
			})
		})
	}
}

func TestWriterDoesNotVerifyRolledBackTailHolder(t *testing.T) {
	for name, sendRequest := range map[string]func(*testCluster, *Device) error{
		"write": func(c *testCluster, device *Device) error {
			return device.WriteAt(c.newContext(2*time.Minute), makeBlock(5), 0)
		},
		"read": func(c *testCluster, device *Device) error {
			return device.ReadAt(c.newContext(2*time.Minute), makeBlock(0), blockSize)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
				device := attachBesideTailHolder(c)
				outdatedFiles := c.copyDiskFiles(4)
				c.writeBlock(device, 1, 4)
				c.crashHosts(1, 4)
				c.hosts[4].diskFS = outdatedFiles
				c.startHost(4)
				c.startHost(2)
				requireError(t, sendRequest(c, device), ErrDiskLost)
			})
		})
	}
}
