package evacuation

import (
	"slices"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
)

func newNamedVM(name string, id ids.VMID, seconds float64, changes ...func(*VM)) *VM {
	vm := newVM(id, seconds, changes...)
	vm.Record.Spec.Name = name
	return vm
}

// testMembers has two hosts with the local link rate, and one with a quarter of it.
var testMembers = []membership.Member{
	{ID: 1, Role: membership.RoleAgent, Alive: true, LinkBytesPerSecond: testRate}, {ID: 2, Role: membership.RoleAgent, Alive: true, LinkBytesPerSecond: testRate},
	{ID: 3, Role: membership.RoleAgent, Alive: true, LinkBytesPerSecond: testRate / 4},
}

func TestForecastCountsEveryResource(t *testing.T) {
	small, large := newNamedVM("small", 1, 2), newNamedVM("large", 2, 5)
	for name, test := range map[string]struct {
		vms      []*VM
		cpuRate  float64
		expected []string
	}{
		"everything fits":       {[]*VM{small, large}, 1, nil},
		"no measured CPU rate":  {[]*VM{small, large}, 0, nil},
		"CPU time for one":      {[]*VM{small, large}, 0.01, []string{"large"}},
		"CPU time for none":     {[]*VM{small, large}, 0.001, []string{"small", "large"}},
		"the uplink":            {[]*VM{small, newNamedVM("large", 2, 8)}, 1, []string{"large"}},
		"a slow target":         {[]*VM{small, newNamedVM("large", 2, 5, setTarget(3, 0.25))}, 1, []string{"large"}},
		"a target that is busy": {[]*VM{small, newNamedVM("large", 2, 5, func(vm *VM) { vm.Target.WaitTime = 5 * time.Second })}, 1, []string{"large"}},
		"no capacity":           {[]*VM{small, newNamedVM("large", 2, 5, func(vm *VM) { vm.IsUnplaced = true })}, 1, []string{"large"}},
	} {
		const notice = 10 * time.Second
		forecast := newSnapshot(notice, test.vms...).buildForecast(testMembers, test.cpuRate, func(vm *VM) ids.HostID { return vm.Target.Host })
		isTooLong := forecast.Duration > notice-StopMargin
		if !slices.Equal(forecast.VMsAtRisk, test.expected) || isTooLong != (len(test.expected) > len(forecast.UnplacedVMs)) {
			t.Errorf("%s: the forecast is %+v, expected %q at risk", name, forecast, test.expected)
		}
	}
}

func TestGuestIsWarnedOnlyIfNoTargetCanSaveIt(t *testing.T) {
	setSoleTarget := func(vm *VM) { vm.LacksOtherTarget = true }
	setWaiting := func(vm *VM) { vm.Target.WaitTime = 8 * time.Second }
	for name, test := range map[string]struct {
		vms      []*VM
		expected bool
	}{
		"a slow reservation":           {[]*VM{newVM(1, 5, setTarget(3, 0.25))}, false},
		"a slow target":                {[]*VM{newVM(1, 5, setTarget(3, 0.25), setStarted)}, false},
		"a slow sole target":           {[]*VM{newVM(1, 5, setTarget(3, 0.25), setStarted, setSoleTarget)}, true},
		"a slow sole target for two":   {[]*VM{newVM(1, 2, setTarget(3, 0.25), setStarted, setSoleTarget), newVM(2, 1, setTarget(3, 0.25), setStarted)}, true},
		"a target granted to others":   {[]*VM{newVM(1, 5, setStarted, setWaiting)}, false},
		"the sole one is granted away": {[]*VM{newVM(1, 5, setStarted, setWaiting, setSoleTarget)}, true},
		"the uplink":                   {[]*VM{newVM(1, 10)}, true},
	} {
		snapshot := newSnapshot(10*time.Second, test.vms...)
		if actual := snapshot.findLateVMs(snapshot.buildPlan(), testMembers)[test.vms[0]]; actual != test.expected {
			t.Errorf("%s: the first VM is late: %t, expected %t", name, actual, test.expected)
		}
	}
}
