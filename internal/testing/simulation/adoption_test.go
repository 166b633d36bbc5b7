package simulation

import (
	"fmt"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
)

func TestResidentCopiesSaveVMsWhoseFullCopyExceedsTheNotice(t *testing.T) {
	const memoryBytes, linkRate, notice = 6 << 20, 1e6, 5 * time.Second
	options := Options{GroupSize: 3, HostCount: 4, MemoryBytes: 8 * memoryBytes, DiskBytes: 8 * memoryBytes, LinkBytesPerSecond: linkRate, Workload: Workload{Interval: time.Second, DirtyPageCount: 1}}
	runParallelCluster(t, options, func(_ *testing.T, c *Cluster) {
		// At most four VMs transfer at once, so one waits for the link.
		names, source := []string{"first", "second", "third", "fourth", "fifth"}, c.ListHosts()[0]
		for _, name := range names {
			createVMsOn(c, source, &evacv1.VMSpec{Name: name, MemoryBytes: memoryBytes})
		}
		setCordoned(c, false, c.ListHosts()...)
		// The handshakes of a migration then span several plans.
		c.network.SetLatency(10*time.Millisecond, 10*time.Millisecond)
		c.WaitUntil(2*time.Minute, func() error {
			for _, instance := range source.GetNode().Supervisor.ListInstances() {
				if status := instance.Standby; !status.IsResident || status.CurrentBytes < instance.Profile.NonZeroBytes*95/100 {
					return fmt.Errorf("VM %s has the standby status %+v", instance.Record.Spec.Name, status)
				}
			}
			return nil
		})
		// CurrentBytes includes the uploads in flight.
		time.Sleep(10 * time.Second)
		c.RequireNoError(source.Revoke(notice))
		waitUntilEmpty(c, notice-time.Second, source)
		for _, name := range names {
			requireBootCount(c, name, 1)
		}
	})
}
