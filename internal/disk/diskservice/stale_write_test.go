package diskservice

import (
	"slices"
	"testing"
	"time"

	"evac/internal/base/failpoint"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskclient"
)

func TestHeldWriterSendsAWriteThatAReplicaRejects(t *testing.T) {
	// Each function supersedes stale, and returns the result of its write.
	for name, supersedeWriter := range map[string]func(c *testCluster, stale *diskclient.Device) error{
		"after a rejected read": func(c *testCluster, stale *diskclient.Device) error {
			c.attachDisk(c.hosts[4], 7)
			c.requireErrorClass(stale.ReadAt(c.newContext(), makeBlock(0), 0), diskrecord.ErrStaleEpoch)
			return stale.WriteAt(c.newContext(), makeBlock(2), 0)
		},
		"after a partition from the members": func(c *testCluster, stale *diskclient.Device) error {
			c.attachDisk(c.hosts[4], 7)
			c.partitionHost(c.hosts[3], c.hosts[:3]...)
			time.AfterFunc(8*time.Second, c.network.Heal)
			return stale.WriteAt(c.newContext(), makeBlock(2), 0)
		},
		"that some members have acknowledged": func(c *testCluster, stale *diskclient.Device) error {
			c.partitionHost(c.hosts[3], append(c.controlHosts, c.hosts[2])...)
			ctx, result := c.newContext(), make(chan error, 1)
			go func() { result <- stale.WriteAt(ctx, makeBlock(2), blockSize) }()
			time.Sleep(100 * time.Millisecond)
			c.attachDisk(c.hosts[4], 7)
			c.network.Heal()
			c.partitionHost(c.hosts[3], c.hosts[2])
			return <-result
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 5}, func(c *testCluster) {
				stale := c.attachDisk(c.hosts[3], 1)
				c.writeBlock(stale, 0, 1)
				c.requireSuccess(c.hosts[3].failpoints.Configure(failpoint.StaleInstance, &failpoint.Rule{}))
				c.requireErrorClass(supersedeWriter(c, stale), diskrecord.ErrStaleEpoch)
				<-stale.Failed()
				if !slices.ContainsFunc(c.hosts, func(host *testHost) bool { return host.service.GetUsage().StaleWritesRejected > 0 }) {
					c.Error("no replica has rejected the write")
				}
				c.requireBlock(c.attachDisk(c.hosts[4], 8), 0, 1)
			})
		})
	}
}
