package planner

import (
	"net/netip"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog/hostpool"
)

// addDisk puts a copy of sizeGibibytes on each host of hostIndexes.
func (f *fleet) addDisk(sizeGibibytes int64, hostIndexes ...int) {
	disk := Disk{ID: ids.VMID(len(f.Disks) + 1), SizeBytes: sizeGibibytes * gibibyte}
	f.Disks, f.Demand = append(f.Disks, disk), f.Demand.Merge(Demand{Resources: Resources{DiskBytes: 3 * disk.SizeBytes}, LargestDiskBytes: disk.SizeBytes})
	for _, index := range hostIndexes {
		f.Hosts[index].Replicas = append(f.Hosts[index].Replicas, disk.ID)
		f.Hosts[index].AvailableDiskBytes -= disk.SizeBytes
	}
}

// newDiskFleet has hostCount empty hosts, no headroom, and a surplus that has lasted.
func newDiskFleet(hostCount int) *fleet {
	f := newFleet()
	for index := len(f.Hosts); index < hostCount; index++ {
		f.addHost(testZones[index%3], hostpool.Spot)
	}
	for index := range f.Hosts {
		f.Hosts[index].AvailableDiskBytes = hostCapacity.DiskBytes
	}
	f.Demand, f.Specs[0].WaveHostCount, f.SurplusSince = Demand{}, 0, map[string]time.Time{"main": f.Now.Add(-time.Hour)}
	return f
}

func TestPlanKeepsThreeCopiesOfEachDisk(t *testing.T) {
	// The sums of these disks fit on five hosts, and their copies need six.
	fillHosts := func(f *fleet) {
		f.addDisk(52, 0, 1, 2)
		f.addDisk(51, 3, 4, 5)
		f.addDisk(1, 0, 1, 2)
	}
	setDraining := func(f *fleet) {
		f.updateInstance("i-1", func(i *hostpool.Instance) { i.State, i.DrainTime = hostpool.StateDraining, f.Now })
	}
	revoke := func(f *fleet) { f.Hosts[0].Condition = Revoked }
	type steps = []func(*fleet)
	for name, test := range map[string]struct {
		hostCount int
		steps     steps
		expected  string
	}{
		"no successor":             {6, steps{fillHosts}, ""},
		"deletion":                 {6, steps{fillHosts, func(f *fleet) { f.Specs[0].IsDeleting = true }}, "short"},
		"one successor":            {7, steps{fillHosts, func(f *fleet) { f.Specs[0].IsDeleting = true }}, "draining i-1 deletion"},
		"notice":                   {6, steps{fillHosts, revoke}, "launch 1 spot a"},
		"launch in flight":         {6, steps{fillHosts, revoke, func(f *fleet) { f.addPendingLaunch(0) }}, ""},
		"silent host":              {6, steps{fillHosts, func(f *fleet) { f.Hosts = f.Hosts[1:] }}, "launch 1 spot a; silent i-1"},
		"operator's drain":         {6, steps{fillHosts, func(f *fleet) { f.Hosts[0].Condition = Draining }}, "launch 1 spot a"},
		"drain without successor":  {6, steps{fillHosts, setDraining}, "resume i-1"},
		"spot is empty":            {6, steps{fillHosts, revoke, func(f *fleet) { f.addFailure(0, hostpool.FailureNoCapacity, testZones...) }}, "launch 1 on-demand a"},
		"space that disks require": {7, steps{fillHosts}, ""},
		"surplus":                  {6, steps{func(f *fleet) { f.addDisk(10, 0, 1, 2) }}, "draining i-1 surplus; draining i-2 surplus"},
		"disk that fits no host":   {6, steps{func(f *fleet) { f.addDisk(101) }}, ""},
		"refusal of a larger disk": {6, steps{func(f *fleet) {
			f.addDisk(52, 0, 1, 2)
			f.Hosts[0].Refused = []Resources{{1, 60 * gibibyte}}
		}}, "launch 2 spot a; launch 1 spot b; launch 1 spot c"},
	} {
		f := newDiskFleet(test.hostCount)
		for _, step := range test.steps {
			step(f)
		}
		if actual := describePlan(MakePlan(f.Input)); actual != test.expected {
			t.Errorf("%s: the plan is %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestInstanceWithANodeIsNeitherAbandonedNorSilent(t *testing.T) {
	for state, expected := range map[hostpool.InstanceState]string{hostpool.StateLaunched: "unknown i-1", hostpool.StateUnknown: ""} {
		f, address := newFleet(), netip.MustParseAddr("10.0.0.1")
		f.updateInstance("i-1", func(i *hostpool.Instance) { i.State, i.Address = state, address })
		f.Hosts[0].Instance, f.NodeAddresses = "", map[netip.Addr]bool{address: true}
		if actual := describePlan(MakePlan(f.Input)); actual != expected {
			t.Errorf("the plan for a %s instance is %q, expected %q", state, actual, expected)
		}
	}
}

// The fleet has 400 hosts and 6,000 disks, and 40 notices.
func BenchmarkPlanOfALargeFleet(b *testing.B) {
	f := newDiskFleet(400)
	f.Specs[0].Limits.MaxHosts, f.Specs[0].Limits.LaunchBurst = 500, 500
	for index := range 6000 {
		f.addDisk(2, index%400, (index+1)%400, (index+2)%400)
	}
	for index := range 40 {
		f.Hosts[10*index].Condition = Revoked
	}
	f.Specs[0].WaveHostCount = 40
	for b.Loop() {
		MakePlan(f.Input)
	}
}
