package simulation

import (
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/network/transport/simnet"
)

// A create that times out deletes its replicas, and may then fail to destroy the disk's group.
func TestDiskOfFailedCreateIsNotReportedLost(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 3}, func(t *testing.T, c *Cluster) {
		var hosts []ids.HostID
		for _, host := range c.ListHosts() {
			hosts = append(hosts, host.GetID())
		}
		vm, groups := ids.New[ids.VMID](), getAPIHost(c).GetNode().Groups
		c.RequireNoError(diskrecord.Type.Create(t.Context(), groups, vm, hosts, diskrecord.NewLogRecord(DefaultDiskBytes, hosts)))
		time.Sleep(10 * time.Second)
		if record, err := diskrecord.Type.Read(t.Context(), groups, vm); err != nil || record.Lost {
			t.Errorf("Lost is %t and the error %v, expected false and nil", record.Lost, err)
		}
	})
}

func TestDiskIsNotReportedLostBesideSlowReplicaHosts(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 9, GroupSize: 3}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		c.AllowRestart(subjectVM)
		replicaHosts := getVMHosts(c, subjectVM).replicas
		for _, host := range replicaHosts {
			host.SetSlowdown(simnet.Slowdown{StallPeriod: 4 * time.Second})
		}
		wasReportedLost := false
		for range 20 {
			time.Sleep(time.Second)
			vm, _ := listOtherHosts(c, replicaHosts...)[0].GetVM(subjectVM) // A failed call reports no loss.
			wasReportedLost = wasReportedLost || vm.GetState() == evacv1.VMState_VM_STATE_DISK_LOST
		}
		if wasReportedLost {
			t.Error("the disk was reported lost, although all of its replica hosts run")
		}
		for _, host := range replicaHosts {
			host.SetSlowdown(simnet.Slowdown{})
		}
		restoreCluster(c)
	})
}
