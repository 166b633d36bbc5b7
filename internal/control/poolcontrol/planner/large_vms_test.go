package planner

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/control/poolcontrol/provider"
)

// addLargeType makes a type with 16 GiB the pool's second choice, in the zone a.
func (f *fleet) addLargeType() {
	f.Specs[0].InstanceTypes = append(f.Specs[0].InstanceTypes, "large")
	for _, lifecycle := range f.Specs[0].Lifecycles {
		offering := hostpool.Offering{InstanceType: "large", Zone: "a", Lifecycle: lifecycle}
		f.Offerings["main"] = append(f.Offerings["main"], provider.Offering{Offering: offering, MemoryBytes: 16 * gibibyte, DiskBytes: hostCapacity.DiskBytes})
	}
}

func TestLaunchHoldsTheVMThatLacksAHost(t *testing.T) {
	const largeBytes = 10 * gibibyte
	leave := func(f *fleet) { f.Hosts[0].UnplacedBytes, f.Hosts[0].Unplaced = largeBytes, []int64{largeBytes} }
	addLargeLaunch := func(f *fleet, launch hostpool.Launch) {
		launch.ID, launch.Pool, launch.Count, launch.Time = 1, "main", 1, f.Now
		launch.Offerings = []hostpool.Offering{{InstanceType: "large", Zone: "a", Lifecycle: hostpool.Spot}}
		f.Records.Launches[1] = launch
	}
	refuse := func(memoryBytes int64) func(*fleet) {
		return func(f *fleet) {
			f.Hosts[0].Refused = []Resources{{memoryBytes, 1}}
			for index := range f.Hosts {
				f.Hosts[index].ReserveBytes = hostCapacity.MemoryBytes / 8
			}
		}
	}
	for name, test := range map[string]struct {
		edit     func(*fleet)
		expected string
	}{
		"unplaced":              {leave, "1 spot large"},
		"refused":               {refuse(largeBytes), "1 spot large"},
		"fits only the reserve": {refuse(15 * gibibyte), ""},
		"two suspended":         {func(f *fleet) { f.WaitingBytes = []int64{largeBytes, largeBytes} }, "2 spot large"},
		"two share a host":      {func(f *fleet) { f.WaitingBytes = []int64{largeBytes, 5 * gibibyte} }, "1 spot large"},
		"launch in flight":      {func(f *fleet) { leave(f); addLargeLaunch(f, hostpool.Launch{}) }, ""},
		"large spot is empty": {func(f *fleet) {
			leave(f)
			addLargeLaunch(f, hostpool.Launch{EndTime: f.Now, Failures: []hostpool.Failure{{Kind: hostpool.FailureNoCapacity}}})
		}, "1 on-demand large"},
	} {
		f := newFleet()
		f.addLargeType()
		test.edit(f)
		var launches []string
		for _, change := range MakePlan(f.Input).Changes {
			launch := change.Launch
			launches = append(launches, fmt.Sprint(launch.Count, " ", launch.Offerings[0].Lifecycle, " ", launch.Offerings[0].InstanceType))
		}
		if actual := strings.Join(launches, "; "); actual != test.expected {
			t.Errorf("%s: the launches are %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestEachVMOfAnAntiAffinityGroupKeepsAHostAfterAWave(t *testing.T) {
	for groupSize, expected := range map[int]string{3: "draining i-1 surplus", 4: "", 5: "launch 1 spot a"} {
		f := newFleet()
		f.setVMCount(groupSize)
		f.LargestGroupSize, f.SurplusSince = groupSize, map[string]time.Time{"main": f.Now.Add(-time.Hour)}
		if actual := describePlan(MakePlan(f.Input)); actual != expected {
			t.Errorf("with a group of %d VMs the plan is %q, expected %q", groupSize, actual, expected)
		}
	}
}

func TestDeletedPoolKeepsOnlyTheHostsOfAnAntiAffinityGroup(t *testing.T) {
	f := newFleet()
	f.setVMCount(5)
	f.LargestGroupSize, f.Specs[0].IsDeleting = 5, true
	if actual, expected := describePlan(MakePlan(f.Input)), "draining i-1 deletion"; actual != expected {
		t.Errorf("the plan is %q, expected %q", actual, expected)
	}
}

func TestUnansweredLaunchesNeitherMultiplyUnderThrottlingNorBlockAfterTheirExpiry(t *testing.T) {
	for name, test := range map[string]struct {
		age         time.Duration
		isThrottled bool
		expected    string
	}{
		"silent":                {time.Minute, false, "short"},
		"throttled":             {time.Minute, true, ""},
		"expired":               {4 * time.Minute, false, "launch 1 spot a"},
		"throttled and expired": {4 * time.Minute, true, "launch 1 spot a"},
	} {
		f := newFleet()
		f.Hosts[0].Condition, f.ThrottledLaunches = Revoked, map[hostpool.LaunchID]bool{1: test.isThrottled}
		for range maxFailureCount {
			f.addPendingLaunch(test.age)
		}
		if actual := describePlan(MakePlan(f.Input)); actual != test.expected {
			t.Errorf("%s: the plan is %q, expected %q", name, actual, test.expected)
		}
	}
}
