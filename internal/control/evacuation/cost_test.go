package evacuation

import (
	"math"
	"testing"
	"time"

	"evac/internal/control/supervisor"
	"evac/internal/memory/migration"
	"evac/internal/memory/standby"
)

func TestStartingATransferDoesNotPutItAtRisk(t *testing.T) {
	vm := newVM(1, 8)
	vm.Profile.CompressionRatio = 0.5
	snapshot := newSnapshot(5*time.Second, vm)
	waitingBytes := snapshot.buildPlan().Bytes
	for _, phase := range []supervisor.Phase{supervisor.PhasePreparing, supervisor.PhasePrecopy, supervisor.PhasePostcopy} {
		vm.Outgoing = &supervisor.MigrationStatus{Phase: phase, Progress: migration.Progress{RemainingBytes: vm.Profile.NonZeroBytes}}
		if plan := snapshot.buildPlan(); len(plan.Saved) != 1 || plan.Bytes != waitingBytes || plan.Bytes < vm.Profile.NonZeroBytes/2 {
			t.Errorf("phase %d: the plan is %+v, expected one saved VM of %d bytes", phase, plan, waitingBytes)
		}
	}
}

func TestProjectionIncludesPagesOfSlowLoads(t *testing.T) {
	const rate = 900.0
	for _, test := range []struct {
		name            string
		loads           []pendingLoad
		expectedSeconds float64
	}{
		{"unlimited", []pendingLoad{{1, 9000, 0, 9000}, {2, 9000, 0, 9000}}, 2000 / rate},
		{"faster than the transfers", []pendingLoad{{1, 9000, 9000, 9000}, {2, 9000, 9000, 9000}}, 2000 / rate},
		{"two slow holders", []pendingLoad{{1, 9000, 500, 9000}, {2, 9000, 500, 9000}}, 20000 / (rate + 1000)},
		{"one shared holder", []pendingLoad{{1, 9000, 500, 9000}, {1, 9000, 500, 9000}}, 20000 / (rate + 500)},
	} {
		transfers := []Transfer{{Bytes: 1000}, {Bytes: 1000}}
		addReclaimedBytes(transfers, test.loads, rate)
		if seconds := float64(transfers[0].Bytes+transfers[1].Bytes) / rate; math.Abs(seconds-test.expectedSeconds) > 0.01 {
			t.Errorf("%s: projected %.3f s, expected %.3f s", test.name, seconds, test.expectedSeconds)
		}
	}
}

func TestLoadBoundFollowsSizesAndRates(t *testing.T) {
	createVM := func(currentBytes, loadRate int64, isHolderIneligible bool) *VM {
		vm := newVM(1, 10)
		vm.Profile.WorkingSetBytes = 9e6
		vm.Standby = standby.Status{Holder: 1, CurrentBytes: currentBytes, LoadBytesPerSecond: loadRate, IsHolderIneligible: isHolderIneligible}
		return vm
	}
	fast, slow, partial := createVM(91e6, 355e6, false), createVM(91e6, 82e6, false), createVM(50e6, 82e6, false)
	for name, test := range map[string]struct {
		vms          []*VM
		expectedWait time.Duration
	}{
		"fast disk":                   {[]*VM{fast}, 250 * time.Millisecond},
		"slow disk":                   {[]*VM{slow}, 994 * time.Millisecond},
		"the faster load ends first":  {[]*VM{slow, fast}, 250*time.Millisecond + planInterval},
		"stable pages cover the load": {[]*VM{partial}, 0},
		"a VM without a copy":         {[]*VM{slow, createVM(0, 0, false)}, 0},
	} {
		var byteCount int64
		for _, vm := range test.vms {
			byteCount += vm.estimateWireBytes(testRate)
		}
		if wait := newSnapshot(time.Hour, test.vms...).estimateLoadBound() - EstimateDuration(byteCount, testRate); (wait - test.expectedWait).Abs() > time.Millisecond {
			t.Errorf("%s: the link waits for %v, expected %v", name, wait, test.expectedWait)
		}
	}
	if bound := newSnapshot(time.Hour, createVM(91e6, testRate, true), fast).estimateLoadBound(); bound < 10*time.Second {
		t.Errorf("a VM whose holder is full takes %v, less than its pages need on one link", bound)
	}
}

func TestAdoptedCopyCostsOnlyItsVerification(t *testing.T) {
	vm := newVM(1, 0)
	vm.Standby = standby.Status{Holder: 1, CurrentBytes: 2 * standby.VerifiedBytesPerSecond, LoadBytesPerSecond: testRate, IsResident: true}
	vm.Profile.NonZeroBytes = vm.Standby.CurrentBytes
	snapshot := newSnapshot(time.Hour, vm)
	planBytes, expectedBytes := snapshot.buildPlan().Bytes, standby.EstimateHashBytes(vm.Standby.CurrentBytes)
	if bound := snapshot.estimateLoadBound(); planBytes != expectedBytes || bound != 2*time.Second+minSetupTime {
		t.Errorf("the plan has %d bytes and a bound of %v, expected %d bytes and 2 s after the setup", planBytes, bound, expectedBytes)
	}
}
