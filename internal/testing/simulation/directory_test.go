package simulation

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	evacv1 "evac/api/evac/v1"
	"evac/internal/agent"
	"evac/internal/agent/datadir"
	"evac/internal/base/durable"
)

// emptyDiskDirectory crashes host and leaves only fileNames in its directory of disk replicas.
func emptyDiskDirectory(c *Cluster, host *Host, fileNames ...string) {
	host.Crash()
	data := host.CopyData()
	path := datadir.Disks.GetPath(data, dataDirectory)
	c.RequireNoError(errors.Join(data.RemoveAll(path), durable.CreateDirectory(data, path)))
	for _, name := range fileNames {
		c.RequireNoError(durable.ReplaceFile(data, data.PathJoin(path, name), nil))
	}
	host.ReplaceData(data)
}

func TestLateVolumesOfAllHoldersLoseNoWrite(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 3}, func(t *testing.T, c *Cluster) {
		createVMs(c, 2)
		volumes := map[*Host]*vfs.MemFS{}
		for _, host := range c.ListHosts() {
			host.Crash()
			volumes[host] = host.CopyData()
			emptyDiskDirectory(c, host)
			if err := host.TryStart(); !errors.Is(err, datadir.ErrRefused) {
				t.Errorf("the start of %s returned %v, expected ErrRefused", host.Name, err)
			}
		}
		time.Sleep(15 * time.Second)
		// An agent that has started keeps running, and its next manifest would replace that of the volume.
		for host, data := range volumes {
			names, err := data.List(diskDirectory)
			c.RequireNoError(err)
			for _, name := range names {
				path := data.PathJoin(diskDirectory, name)
				content, err := durable.ReadFile(data, path)
				c.RequireNoError(errors.Join(err, durable.ReplaceFile(host.files.Load(), path, content)))
			}
			host.Start()
		}
		c.WaitUntil(time.Minute, func() error { return getAPIHost(c).CreateVM(&evacv1.VMSpec{Name: "writer"}) })
		time.Sleep(30 * time.Second)
		crashAndCopyData(c.ListHosts())
		restoreCluster(c)
	})
}

func TestAcceptedEmptyVolumeIsRefilled(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 3}, func(t *testing.T, c *Cluster) {
		createVMs(c, 2)
		host := c.ListHosts()[1]
		formerID := host.GetID()
		emptyDiskDirectory(c, host, datadir.AcceptFile)
		host.Start()
		c.WaitUntilConverged()
		if count := len(host.GetNode().Disks.GetUsage().Replicas); host.GetID() != formerID || count != 2 {
			t.Errorf("host %s holds %d replicas, expected host %s with 2", host.GetID(), count, formerID)
		}
	})
}

func TestOwnerThatFailsEveryStartIsReplaced(t *testing.T) {
	var failingHosts sync.Map // The clusters of all group sizes share it.
	errStart := errors.New("the last step of the start failed")
	options := Options{ConfigureNode: func(host *Host, config *agent.NodeConfig) {
		if _, isFailing := failingHosts.Load(host); isFailing {
			config.Announce = func() error {
				time.Sleep(200 * time.Millisecond)
				return errStart
			}
		}
	}}
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		name := createVMs(c, 1)[0]
		owner := getVMHosts(c, name).owner
		owner.Crash()
		failingHosts.Store(owner, nil)
		for start := time.Now(); time.Since(start) < restartLimit; time.Sleep(800 * time.Millisecond) {
			if err := owner.TryStart(); !errors.Is(err, errStart) {
				t.Fatalf("the start returned %v, expected the injected error", err)
			}
		}
		if getVMHosts(c, name).owner == owner {
			t.Errorf("%s still owns the VM after %v", owner.Name, restartLimit)
		}
		failingHosts.Delete(owner)
		restoreCluster(c)
		requireBootCount(c, name, 2)
	})
}

// The record soon stops naming the host, but its files may go only once three other copies have been verified.
func TestHostIsNotReleasedWithQuarantinedReplica(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3, HostCount: 4}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		host := getVMHosts(c, subjectVM).replicas[0]
		host.Crash()
		data := host.CopyData()
		c.RequireNoError(errors.Join(data.Remove(diskDirectory+"/manifest"), durable.ReplaceFile(data, diskDirectory+"/manifest.damaged", nil)))
		host.ReplaceData(data)
		host.Start()
		if count := len(host.GetNode().Disks.GetUsage().Quarantined); count != 1 {
			t.Fatalf("the host has %d quarantined replicas, expected 1", count)
		}
		drainHost(host)
		waitUntilReleased(c, time.Minute, host)
		if disks := host.GetNode().Disks.GetUsage().Quarantined; len(disks) > 0 {
			t.Errorf("the host is released with quarantined replicas of %v", disks)
		}
	})
}
