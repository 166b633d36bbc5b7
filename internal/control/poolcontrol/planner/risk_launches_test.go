package planner

import (
	"slices"
	"strings"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/cluster/placement/diskrisk"
	"evac/internal/control/poolcontrol/provider"
)

func TestPoolPlansTheHostsThatDisksAtRiskNeed(t *testing.T) {
	// Three disks need 10s of a link each. Their second copies take 20s with three hosts in a zone, and 30s with two.
	for name, test := range map[string]struct {
		hostCount, expectedCount int
		notice                   time.Duration
	}{
		"too few links":          {6, 9, 25 * time.Second},
		"enough links":           {9, 9, 25 * time.Second},
		"no host would help":     {6, 3, 5 * time.Second},
		"long notice":            {6, 3, time.Minute},
		"more links than needed": {12, 9, 25 * time.Second},
	} {
		f := newDiskFleet(test.hostCount)
		for index := range 3 {
			first := 3 * index % test.hostCount
			f.addDisk(9, first, first+1, first+2)
		}
		f.RiskHosts = map[ids.HostID]diskrisk.Host{}
		for index, host := range f.Hosts {
			f.RiskHosts[host.ID] = diskrisk.Host{Zone: testZones[index%3], LinkBytesPerSecond: gibibyte, ExpectedNotice: test.notice}
		}
		plan := MakePlan(f.Input)
		status := plan.Statuses["main"]
		if status.PlannedHostCount != test.expectedCount || strings.Contains(describePlan(plan), "launch") != (test.expectedCount > test.hostCount) {
			t.Errorf("%s: the plan is %q for %d hosts, expected %d hosts", name, describePlan(plan), status.PlannedHostCount, test.expectedCount)
		}
	}
}

// newFleetWithSmallZone has three hosts in zones a and b, and two in zone c, which lack the space for two copies of every disk.
func newFleetWithSmallZone() *fleet {
	f := newDiskFleet(9)
	f.addDisk(40, 0, 1, 2)
	f.addDisk(40, 3, 4, 5)
	f.addDisk(40, 6, 7, 2)
	delete(f.Records.Instances, "i-9")
	f.Hosts, f.RiskHosts = f.Hosts[:8], map[ids.HostID]diskrisk.Host{}
	for index, host := range f.Hosts {
		f.RiskHosts[host.ID] = diskrisk.Host{Zone: testZones[index%3], LinkBytesPerSecond: gibibyte, ExpectedNotice: time.Hour}
	}
	f.SurplusSince = nil
	return f
}

func TestPoolLaunchesOnlyHostsThatReduceDiskRisk(t *testing.T) {
	failInSmallZone := func(f *fleet) { f.addFailure(time.Second, hostpool.FailureNoCapacity, "c") }
	for name, test := range map[string]struct {
		configure    func(*fleet)
		expectedPlan string
	}{
		"capacity in all zones":  {func(*fleet) {}, "launch 1 spot c"},
		"no capacity in zone c":  {failInSmallZone, "short"},
		"retry in zone c":        {func(f *fleet) { f.addFailure(retryInterval, hostpool.FailureNoCapacity, "c") }, "launch 1 spot c"},
		"pending host in zone a": {func(f *fleet) { f.addPendingLaunch(time.Second) }, "launch 1 spot c"},
		"fallback in zone c": {func(f *fleet) {
			failInSmallZone(f)
			f.Specs[0].Timing.FallbackAfter = time.Second
		}, "launch 1 on-demand c"},
		"zone c is not offered": {func(f *fleet) {
			f.Offerings["main"] = slices.DeleteFunc(f.Offerings["main"], func(offered provider.Offering) bool { return offered.Zone == "c" })
		}, ""},
		"type in zone c is too small": {func(f *fleet) {
			f.Specs[0].InstanceTypes = []string{"small", "tiny"}
			for index := range f.Offerings["main"] {
				if offered := &f.Offerings["main"][index]; offered.Zone == "c" {
					offered.InstanceType, offered.DiskBytes = "tiny", gibibyte
				}
			}
		}, ""},
		"recommendation in zone a": {func(f *fleet) {
			failInSmallZone(f)
			f.Hosts[0].Condition, f.Specs[0].Limits.MinHosts = Recommended, 8
		}, "launch 1 spot b; short"},
		"second pool in zone a": {func(f *fleet) {
			other := f.Specs[0]
			other.Name, other.Limits.MinHosts = "other", 1
			f.Specs, f.Offerings["other"], f.Records.Ledgers["other"] = append(f.Specs, other), f.Offerings["main"], f.Records.Ledgers["main"]
			f.updateInstance("i-1", func(instance *hostpool.Instance) { instance.Pool = "other" })
		}, "launch 1 spot c"},
	} {
		f := newFleetWithSmallZone()
		test.configure(f)
		if plan := describePlan(MakePlan(f.Input)); plan != test.expectedPlan {
			t.Errorf("%s: the plan is %q, expected %q", name, plan, test.expectedPlan)
		}
	}
}

func TestOnDemandHostThatEndsDiskRiskIsReplacedBeforeItsDrain(t *testing.T) {
	for name, test := range map[string]struct {
		lifecycles     []hostpool.Lifecycle
		hasSpotFailure bool
		expectedPlan   string
	}{
		"spot capacity":      {[]hostpool.Lifecycle{hostpool.OnDemand}, false, "launch 1 spot c"},
		"no spot capacity":   {[]hostpool.Lifecycle{hostpool.OnDemand}, true, ""},
		"joined replacement": {[]hostpool.Lifecycle{hostpool.OnDemand, hostpool.Spot}, false, "draining i-10 return_to_spot"},
	} {
		f := newFleetWithSmallZone()
		for _, lifecycle := range test.lifecycles {
			f.addHost("c", lifecycle)
			added := &f.Hosts[len(f.Hosts)-1]
			added.AvailableDiskBytes, f.RiskHosts[added.ID] = hostCapacity.DiskBytes, f.RiskHosts[3]
		}
		if test.hasSpotFailure {
			f.addFailure(time.Second, hostpool.FailureNoCapacity, "c")
		}
		if plan := describePlan(MakePlan(f.Input)); plan != test.expectedPlan {
			t.Errorf("%s: the plan is %q, expected %q", name, plan, test.expectedPlan)
		}
	}
}
