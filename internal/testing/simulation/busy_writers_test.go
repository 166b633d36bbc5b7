package simulation

import (
	"testing"
	"time"

	"evac/internal/cluster/membership"
	"evac/internal/control/hostcontrol"
)

func TestBusyWritersOfOneHostAreSeparatedOnce(t *testing.T) {
	options := Options{GroupSize: 3, HostCount: 3, DiskBytes: 16 << 20, LinkBytesPerSecond: 400e3, Workload: Workload{Interval: 20 * time.Second, DirtyPageCount: 1}}
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		names, source := createVMs(c, 6), c.ListHosts()[0]
		busy := source.GetNode().Supervisor.ListInstances()
		for _, instance := range busy {
			c.SetWorkload(instance.Record.Spec.Name, Workload{Interval: time.Second, DirtyPageCount: DefaultMemoryBytes / 4096 / 15})
		}
		// The notice suffices for a full copy of two VMs, but its goal does not.
		notice := 2600 * time.Millisecond * DefaultMemoryBytes / 400e3
		for _, host := range c.ListHosts() {
			host.GetNode().Controller.Members.UpdateLocal(func(member *membership.Member) { member.ExpectedNotice = notice })
		}
		time.Sleep(5 * time.Minute)
		epochSum := 0
		for _, host := range c.ListHosts() {
			for _, instance := range host.GetNode().Supervisor.ListInstances() {
				epochSum += int(instance.Key.Epoch)
			}
		}
		if remaining := source.GetNode().Supervisor.ListInstances(); len(busy) != 2 || len(remaining) != 1 || epochSum != len(names)+1 {
			t.Errorf("%d of %d busy VMs remain after %d moves, expected 1 of 2 after 1: %+v", len(remaining), len(busy), epochSum-len(names), source.GetNode().Controller.GetStatus(hostcontrol.StatusRequest{}))
		}
	})
}
