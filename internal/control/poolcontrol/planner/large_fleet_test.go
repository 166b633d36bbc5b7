package planner

import (
	"math/rand/v2"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/placement/diskrisk"
)

// newLargeFleet has 400 hosts and 6,000 disks of 1 GiB. Its VMs fill neededHostCount hosts. The second copies of the disks need
// 50 s of a link after notices in two zones.
func newLargeFleet(neededHostCount int, notice time.Duration) *fleet {
	const hostCount = 400
	f, random := newDiskFleet(hostCount), rand.New(rand.NewPCG(1, 2))
	f.Specs[0].Limits.MaxHosts, f.Specs[0].Limits.LaunchBurst = 2*hostCount, hostCount
	for range 6000 {
		f.addDisk(1, 3*random.IntN(hostCount/3), 1+3*random.IntN(hostCount/3), 2+3*random.IntN(hostCount/3))
	}
	f.Demand.MemoryBytes, f.RiskHosts = int64(neededHostCount)*hostCapacity.MemoryBytes, map[ids.HostID]diskrisk.Host{}
	for index := range f.Hosts {
		host := &f.Hosts[index]
		host.Capacity.DiskBytes, host.AvailableDiskBytes = 10*hostCapacity.DiskBytes, host.AvailableDiskBytes+9*hostCapacity.DiskBytes
		f.RiskHosts[host.ID] = diskrisk.Host{Zone: testZones[index%3], LinkBytesPerSecond: gibibyte, ExpectedNotice: notice}
	}
	return f
}

// The planned size is the one at which the first further drain would put a disk at risk, although the search skips most sizes.
func TestSurplusOfLargeFleetEndsAtTheHostsThatDisksNeed(t *testing.T) {
	f := newLargeFleet(300, time.Minute)
	f.SurplusSince = nil
	if count := MakePlan(f.Input).Statuses["main"].PlannedHostCount; count != 345 {
		t.Errorf("the pool plans %d hosts, expected 345", count)
	}
}

func BenchmarkPlanOfLargeFleet(b *testing.B) {
	for _, test := range []struct {
		name                          string
		neededHostCount, revokedCount int
		notice                        time.Duration
	}{
		{"steady", 400, 0, 2 * time.Minute},
		{"wave", 400, 40, 2 * time.Minute},
		{"surplus", 300, 0, 2 * time.Minute},
		{"surplus-that-disks-need", 300, 0, 60 * time.Second},
		{"disks-at-risk", 400, 0, 45 * time.Second},
	} {
		b.Run(test.name, func(b *testing.B) {
			f := newLargeFleet(test.neededHostCount, test.notice)
			for index := range test.revokedCount {
				f.Hosts[3*index].Condition = Revoked
			}
			var plan Plan
			for b.Loop() {
				plan = MakePlan(f.Input)
			}
			b.Logf("%d hosts: %s", plan.Statuses["main"].PlannedHostCount, describePlan(plan))
		})
	}
}
