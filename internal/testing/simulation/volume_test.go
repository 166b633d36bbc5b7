package simulation

import (
	"errors"
	"testing"
	"time"

	"evac/internal/base/durable"
)

const disksPath, unmountedPath = dataDirectory + "/disks", dataDirectory + "/unmounted"

// replaceDirectory crashes host and renames its directory sourcePath to targetPath.
func replaceDirectory(c *Cluster, host *Host, sourcePath, targetPath string) {
	host.Crash()
	data := host.CopyData()
	c.RequireNoError(errors.Join(data.RemoveAll(targetPath), data.Rename(sourcePath, targetPath), durable.SyncDirectory(data, dataDirectory)))
	host.ReplaceData(data)
}

// Without a mount point, an agent cannot tell a late volume from a removed directory, and starts.
func TestLateVolumesWithoutMountPointsLoseNoWrite(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 3, GroupSize: 5}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 2)
		for _, host := range c.ListHosts() {
			replaceDirectory(c, host, disksPath, unmountedPath)
		}
		for _, host := range c.ListHosts() {
			host.Start()
		}
		for _, host := range c.ListHosts() {
			time.Sleep(30 * time.Second)
			replaceDirectory(c, host, unmountedPath, disksPath)
			host.Start()
		}
		c.WaitUntilConverged()
	})
}

// Each host was refilled while its volume was absent. The volumes then hide every current replica at once.
func TestReturningVolumesServeNoOldData(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 3, GroupSize: 5}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		for _, host := range c.ListHosts() {
			replaceDirectory(c, host, disksPath, unmountedPath)
			restoreCluster(c)
		}
		time.Sleep(restartLimit)
		bootCount := c.GetVMStats(subjectVM).BootCount
		for _, host := range c.ListHosts() {
			replaceDirectory(c, host, unmountedPath, disksPath)
		}
		for _, host := range c.ListHosts() {
			host.Start()
		}
		time.Sleep(time.Minute)
		requireBootCount(c, subjectVM, bootCount)
		consentToProvenLoss(c, c.ListHosts()[0])
		c.WaitUntilConverged()
	})
}
