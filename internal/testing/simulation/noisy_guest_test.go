package simulation

import (
	"fmt"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/control/evacuation"
	"evac/internal/control/lifecycle"
)

func waitUntilEmpty(c *Cluster, timeout time.Duration, hosts ...*Host) {
	c.t.Helper()
	c.WaitUntil(timeout, func() error {
		for _, host := range hosts {
			if count := len(host.GetNode().Supervisor.ListInstances()); count > 0 {
				return fmt.Errorf("%s has %d guests", host.Name, count)
			}
		}
		return nil
	})
}

// Each noisy guest would use twice its link. The transfers need 3.3 s of a free one.
func TestGuestThatSaturatesALinkIsSlowedForTheDeadline(t *testing.T) {
	const notice = 7 * time.Second
	for name, test := range map[string]struct {
		workload   Workload
		isOnSource bool
	}{
		"disk writes on the source": {Workload{Interval: time.Millisecond}, true},
		"packets on the source":     {Workload{Interval: 10 * time.Millisecond, PacketBytes: 20000}, true},
		"disk writes to the target": {Workload{Interval: time.Millisecond}, false},
	} {
		t.Run(name, func(t *testing.T) {
			runParallelCluster(t, Options{GroupSize: 3, HostCount: 5, LinkBytesPerSecond: 1e6, ConfigureNode: disableStandby}, func(t *testing.T, c *Cluster) {
				source, target := c.ListHosts()[0], c.ListHosts()[2]
				// The target is the only host of its zone, so it holds a replica of every disk.
				noisyHosts := []*Host{source}
				if !test.isOnSource {
					noisyHosts = listOtherHosts(c, source, target)
				}
				for _, host := range noisyHosts {
					createVMsOn(c, host, &evacv1.VMSpec{Name: "noisy-" + host.Name, MemoryBytes: DefaultMemoryBytes})
				}
				createVMsOn(c, source, &evacv1.VMSpec{Name: subjectVM, MemoryBytes: 3 * DefaultMemoryBytes, Priority: 1})
				setCordoned(c, false, target)
				for _, host := range noisyHosts {
					setWorkload(c, "noisy-"+host.Name, test.workload)
				}
				c.RequireNoError(source.Revoke(notice))
				time.Sleep(2 * time.Second)
				for _, instance := range source.GetNode().Supervisor.ListInstances() {
					if name := instance.Record.Spec.Name; (instance.Interference == lifecycle.InterferenceLinkLimited) != (name != subjectVM) {
						t.Errorf("VM %s has the interference %q", name, instance.Interference)
					}
				}
				waitUntilEmpty(c, notice-2*time.Second-evacuation.StopMargin-100*time.Millisecond, source)
				requireBootCount(c, subjectVM, 1)
			})
		})
	}
}
