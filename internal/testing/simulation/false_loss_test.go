package simulation

import (
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
)

// A create that times out deletes its replicas, and may then fail to destroy the disk's group.
func TestDiskOfFailedCreateIsNotReportedLost(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 3}, func(t *testing.T, c *Cluster) {
		var hosts []ids.HostID
		for _, host := range c.ListHosts() {
			hosts = append(hosts, host.GetID())
		}
		vm, groups := ids.New[ids.VMID](), getAPIHost(c).GetNode().Groups
		c.RequireNoError(diskrecord.Type.Create(t.Context(), groups, vm, hosts, diskrecord.NewRecord(DefaultDiskBytes, hosts)))
		time.Sleep(10 * time.Second)
		if record, err := diskrecord.Type.Read(t.Context(), groups, vm); err != nil || record.Lost {
			t.Errorf("Lost is %t and the error %v, expected false and nil", record.Lost, err)
		}
	})
}
