package planner

import (
	"slices"
	"testing"
	"time"

	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/cluster/ownership/vmrecord"
)

// newMixedFleet prefers the type "other", which only i-1 has. The hosts of the type "small" run the guests.
func newMixedFleet() *fleet {
	f := newFleet()
	f.Specs[0].InstanceTypes = []string{"other", "small"}
	for _, offering := range slices.Clone(f.Offerings["main"]) {
		offering.InstanceType = "other"
		f.Offerings["main"] = append(f.Offerings["main"], offering)
	}
	for index := range f.Hosts {
		// These frequencies are within the tolerance.
		f.Hosts[index].Platform, f.Hosts[index].GuestCPUCount = vmrecord.Platform{Accelerator: "kvm", CPUVendor: "Intel", TSCKilohertz: int64(2400000 + index)}, 2
	}
	f.Hosts[0].Platform.CPUVendor, f.Hosts[0].GuestCPUCount = "AMD", 0
	f.updateInstance("i-1", func(instance *hostpool.Instance) { instance.Offering.InstanceType = "other" })
	return f
}

func TestPlanKeepsOnePlatform(t *testing.T) {
	terminateFirst := func(f *fleet, age time.Duration) {
		f.Hosts = f.Hosts[1:]
		f.updateInstance("i-1", func(instance *hostpool.Instance) {
			instance.State, instance.StateTime, instance.DrainReason = hostpool.StateTerminated, f.Now.Add(-age), hostpool.ReasonPlatform
		})
		(&hostpool.Machine{Records: f.Records, Specs: f.Specs, Now: f.Now}).PruneHistory()
	}
	failSmallType := func(f *fleet) {
		terminateFirst(f, 0)
		f.Specs[0].Lifecycles = []hostpool.Lifecycle{hostpool.Spot}
		f.addFailure(time.Second, hostpool.FailureNoCapacity, testZones...)
	}
	for name, test := range map[string]struct {
		change                     func(*fleet)
		expectedPlan, expectedType string
		isReported                 bool
	}{
		"replacement":               {func(*fleet) {}, "launch 1 spot a", "small", true},
		"after the join":            {func(f *fleet) { f.addHost("a", hostpool.Spot) }, "draining i-1 platform", "", true},
		"one platform":              {func(f *fleet) { f.Hosts[0].Platform.CPUVendor = "Intel"; f.setVMCount(17) }, "launch 1 spot a", "other", false},
		"unknown":                   {func(f *fleet) { f.Hosts[0].Platform = vmrecord.Platform{} }, "", "", false},
		"guest that cannot leave":   {func(f *fleet) { f.Hosts[0].GuestCPUCount = 1 }, "", "", true},
		"an hour after the drain":   {func(f *fleet) { terminateFirst(f, time.Hour) }, "launch 1 spot a", "small", false},
		"two days after the drain":  {func(f *fleet) { terminateFirst(f, 48*time.Hour) }, "launch 1 spot a", "other", false},
		"only headroom is missing":  {failSmallType, "short", "", false},
		"a VM has no room":          {func(f *fleet) { failSmallType(f); f.setVMCount(21); f.Specs[0].WaveHostCount = 0 }, "launch 1 spot a", "other", false},
		"operator changes the type": {func(f *fleet) { f.Specs[0].InstanceTypes = []string{"other"}; f.setVMCount(17) }, "launch 1 spot a", "other", true},
		"one type has both platforms": {func(f *fleet) {
			f.updateInstance("i-2", func(instance *hostpool.Instance) { instance.Offering.InstanceType = "other" })
		}, "", "", true},
	} {
		f := newMixedFleet()
		test.change(f)
		plan, launchedType := MakePlan(f.Input), ""
		if len(plan.Changes) > 0 && plan.Changes[0].Launch != nil {
			launchedType = plan.Changes[0].Launch.Offerings[0].InstanceType
		}
		mismatch := plan.Statuses["main"].PlatformMismatch
		if actual := describePlan(plan); actual != test.expectedPlan || launchedType != test.expectedType || (mismatch != "") != test.isReported {
			t.Errorf("%s: the plan is %q with type %q and mismatch %q, expected %q with %q and a mismatch: %t",
				name, actual, launchedType, mismatch, test.expectedPlan, test.expectedType, test.isReported)
		}
	}
}
