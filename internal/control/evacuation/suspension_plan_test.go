package evacuation

import (
	"slices"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/control/supervisor"
	"evac/internal/memory/standby"
)

func TestPlanSuspensions(t *testing.T) {
	const shutdownTime = 10 * time.Second
	setSearching := func(vm *VM) {
		vm.Running, vm.Target, vm.SearchTime, vm.Save = true, Target{}, minSearchTime, standby.SaveOption{IsPossible: true}
	}
	setUnplaced := func(vm *VM) { setSearching(vm); vm.IsUnplaced = true }
	setSavable := func(holder ids.HostID) func(*VM) {
		return func(vm *VM) { vm.Running, vm.Save = true, standby.SaveOption{IsPossible: true, Holder: holder} }
	}
	setImportant := func(vm *VM) { vm.Record.Spec.Priority = 1 }
	for name, test := range map[string]struct {
		timeToStop               time.Duration
		vms                      []*VM
		expected, due            []ids.VMID
		maySuspendOthers, isLate bool
	}{
		"room may still appear":         {timeToStop: time.Minute, vms: []*VM{newVM(1, 1, setUnplaced)}, expected: []ids.VMID{1}},
		"others yield first":            {timeToStop: 20 * time.Second, vms: []*VM{newVM(1, 1, setUnplaced)}, expected: []ids.VMID{1}, maySuspendOthers: true},
		"the shutdown would begin":      {timeToStop: shutdownTime, vms: []*VM{newVM(1, 1, setUnplaced)}, expected: []ids.VMID{1}, due: []ids.VMID{1}, maySuspendOthers: true},
		"a host is making room":         {timeToStop: shutdownTime, vms: []*VM{newVM(1, 1, setSearching)}, expected: []ids.VMID{1}, maySuspendOthers: true},
		"that room comes too late":      {timeToStop: shutdownTime / 2, vms: []*VM{newVM(1, 1, setSearching)}, expected: []ids.VMID{1}, due: []ids.VMID{1}, maySuspendOthers: true},
		"a long transfer begins early":  {timeToStop: time.Minute, vms: []*VM{newVM(1, 25, setUnplaced)}, expected: []ids.VMID{1}, due: []ids.VMID{1}, maySuspendOthers: true},
		"only the higher priority fits": {timeToStop: shutdownTime, vms: []*VM{newVM(1, 6, setUnplaced), newVM(2, 7, setUnplaced, setImportant)}, expected: []ids.VMID{2}, due: []ids.VMID{2}, maySuspendOthers: true},
		"a live move precedes":          {timeToStop: shutdownTime, vms: []*VM{newVM(1, 6, setUnplaced), newVM(2, 7)}, maySuspendOthers: true},
		"the copy has most pages": {timeToStop: shutdownTime, expected: []ids.VMID{1}, due: []ids.VMID{1}, maySuspendOthers: true,
			vms: []*VM{newVM(1, 30, setUnplaced, func(vm *VM) { vm.Save.CurrentBytes = 28 * testRate })}},
		"its first search has not ended": {timeToStop: time.Minute, expected: []ids.VMID{1}, maySuspendOthers: true,
			vms: []*VM{newVM(1, 25, setSearching, func(vm *VM) { vm.IsSearchPending = true })}},
		"that search takes a quarter of the time": {timeToStop: time.Minute, expected: []ids.VMID{1}, due: []ids.VMID{1}, maySuspendOthers: true,
			vms: []*VM{newVM(1, 25, setSearching, func(vm *VM) { vm.IsSearchPending, vm.SearchTime = true, 20*time.Second })}},
		"only one holder is busy": {timeToStop: time.Minute, expected: []ids.VMID{1, 2}, due: []ids.VMID{1}, vms: []*VM{
			newVM(1, 1, setUnplaced, setSavable(3), func(vm *VM) { vm.HolderLease.Offer.UnsharedRate = testRate / 25 }), newVM(2, 1, setUnplaced, setSavable(4)),
		}},
		"its migration was canceled": {timeToStop: time.Minute, expected: []ids.VMID{1}, due: []ids.VMID{1},
			vms: []*VM{newVM(1, 1, setSavable(2), func(vm *VM) { vm.WasCanceledAsLate = true })}},
		"late on another target": {timeToStop: shutdownTime, isLate: true, vms: []*VM{newVM(1, 1, setSavable(2), setStarted)}, expected: []ids.VMID{1}, due: []ids.VMID{1}, maySuspendOthers: true},
		"late on the holder":     {timeToStop: shutdownTime, isLate: true, vms: []*VM{newVM(1, 1, setSavable(1), setStarted)}, maySuspendOthers: true},
		"no holder exists":       {timeToStop: shutdownTime, maySuspendOthers: true, vms: []*VM{newVM(1, 1, setUnplaced, func(vm *VM) { vm.Save.IsPossible = false })}},
		"a holder is unlikely": {timeToStop: shutdownTime, due: []ids.VMID{1}, maySuspendOthers: true,
			vms: []*VM{newVM(1, 1, setUnplaced, func(vm *VM) { vm.Save.IsUnlikely = true })}},
	} {
		t.Run(name, func(t *testing.T) {
			snapshot := newSnapshot(test.timeToStop+StopMargin, test.vms...)
			snapshot.IsRevoked = true
			planned := snapshot.planSuspensions(snapshot.buildPlan(), map[*VM]bool{test.vms[0]: test.isLate}, snapshot.getFleetRates(nil), shutdownTime)
			var expected, due []ids.VMID
			for _, vm := range test.vms {
				if planned.expected[vm] {
					expected = append(expected, vm.Key.VM)
				}
				if slices.Contains(planned.due, vm) {
					due = append(due, vm.Key.VM)
				}
			}
			if !slices.Equal(expected, test.expected) || !slices.Equal(due, test.due) || (planned.waitTimes != nil) != test.maySuspendOthers {
				t.Errorf("suspensions %v are expected and %v due, and maySuspendOthers is %t; the test has %+v", expected, due, planned.waitTimes != nil, test)
			}
		})
	}
}

func TestPreemptionSuspendsNoMoreVMsThanNeeded(t *testing.T) {
	var instances []supervisor.InstanceStatus
	for index, sizeBytes := range []int64{1, 4, 4} {
		instance := supervisor.InstanceStatus{Running: true}
		instance.Key.VM, instance.Record.Spec.Priority, instance.Record.Spec.MemoryBytes = ids.VMID(index), int32(index), sizeBytes
		instances = append(instances, instance)
	}
	if selected := selectPreempted(instances, 4); len(selected) != 1 || selected[0].Key.VM != 1 {
		t.Errorf("%d VMs are selected, expected only that of priority 1", len(selected))
	}
}

func TestForecastKeepsTheTimeOfAVMThatIsBeingSuspended(t *testing.T) {
	const copyTime = 5 * time.Second
	snapshot := newSnapshot(copyTime / 2)
	snapshot.Suspending = []*VM{newVM(1, copyTime.Seconds())}
	if forecast := snapshot.buildForecast(nil, 0, nil); len(forecast.VMsAtRisk) != 1 || forecast.Duration < copyTime {
		t.Errorf("the forecast is %+v, expected one VM at risk and a duration of at least %v", forecast, copyTime)
	}
}
