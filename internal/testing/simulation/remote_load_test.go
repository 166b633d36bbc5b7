package simulation

import (
	"fmt"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/control/evacuation"
)

// The holders are cordoned, so every VM loads its pages onto one new host, whose link has time for four of them.
func TestRemoteLoadsOntoOneTargetSaveTheVMsThatFit(t *testing.T) {
	const vmCount, memoryBytes, linkRate, notice = 6, 8 * DefaultMemoryBytes, 8e6, 4500 * time.Millisecond
	options := Options{GroupSize: 3, HostCount: 4, MemoryBytes: 4 * vmCount * memoryBytes, DiskBytes: 256 << 20, LinkBytesPerSecond: linkRate}
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		source := c.ListHosts()[0]
		var specs []*evacv1.VMSpec
		for index := range vmCount {
			specs = append(specs, &evacv1.VMSpec{Name: fmt.Sprint("vm-", index), MemoryBytes: memoryBytes})
		}
		important := specs[vmCount-1]
		important.Priority = 1
		createVMsOn(c, source, specs...)
		setCordoned(c, false, c.ListHosts()...)
		time.Sleep(10 * time.Second)
		for _, spec := range specs {
			waitUntilStandbyFilled(c, spec.Name)
			c.AllowRestart(spec.Name)
		}
		setCordoned(c, true, listOtherHosts(c, source)...)
		c.AddHost()
		time.Sleep(2 * time.Second)
		c.RequireNoError(source.Revoke(notice + evacuation.StopMargin))
		time.Sleep(notice + restartLimit)
		liveCount := 0
		for _, spec := range specs {
			if c.GetVMStats(spec.Name).BootCount == 1 {
				liveCount++
			}
		}
		if t.Logf("%d of %d VMs stayed live", liveCount, vmCount); liveCount < 3 {
			t.Error("expected at least 3 live VMs")
		}
		requireBootCount(c, important.Name, 1)
	})
}
