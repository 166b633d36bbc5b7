package evacuation

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/network/linksched"
)

func TestMeterAttributesOnlyAvailableCapacityToTheTarget(t *testing.T) {
	for _, capacity := range []float64{375e3, 1.25e10} {
		for name, test := range map[string]struct {
			competing, lead, others float64
			isLimited, isStarved    bool
		}{
			"the lead fills the link":         {0, 0.95, 0, false, false},
			"two sources share the target":    {0, 0.5, 0.5, true, false},
			"the target's link has collapsed": {0, 0.1, 0, true, true},
			"another target is faster":        {0, 0.1, 0.9, true, true},
			"another target is as slow":       {0, 0.1, 0.1, true, false},
			"guests leave a few frames":       {0.8, 0.2, 0, false, false},
			"local repair takes the link":     {0.9, 0.01, 0, false, false},
		} {
			var meter linkMeter
			var measure transferMeasure
			startTime := time.Now()
			for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += planInterval {
				const frameBytes = 16 << 10
				countBytes := func(fraction float64) int64 {
					return int64(fraction*capacity*elapsed.Seconds()) / frameBytes * frameBytes
				}
				meter.addReading(meterReading{
					time: startTime.Add(elapsed), capacity: capacity, competingBytes: countBytes(test.competing),
					migrationBytes: countBytes(test.lead + test.others), lead: &measure, leadBytes: countBytes(test.lead), hasSeveralTargets: test.others > 0,
				}, planInterval)
				if measure.limitedRate > 0 && !test.isLimited || measure.starvedCount > safetyFactor && !test.isStarved {
					t.Fatalf("%s at %g bytes per second: the measure is %+v after %v", name, capacity, measure, elapsed)
				}
			}
			if (measure.limitedRate > 0) != test.isLimited || (measure.starvedCount > safetyFactor) != test.isStarved ||
				math.Abs(1-test.competing-test.lead-test.others-meter.idleFraction) > 1-sufficientFraction {
				t.Errorf("%s at %g bytes per second: the measure is %+v with %.2f idle", name, capacity, measure, meter.idleFraction)
			}
		}
	}
}

func TestMeterNeedsTwoFullSamplesOfAStall(t *testing.T) {
	var meter linkMeter
	var measure transferMeasure
	startTime := time.Now()
	for index := range int64(5) {
		// Guests leave a little over half of minSampleBytes per reading.
		meter.addReading(meterReading{
			time: startTime.Add(time.Duration(index) * time.Second), capacity: minSampleBytes, competingBytes: index * minSampleBytes * 2 / 5, lead: &measure,
		}, planInterval)
		if expected := index == 4; (meter.idleFraction > 0) != expected || (measure.limitedRate > 0) != expected {
			t.Errorf("reading %d gave %.2f idle and the measure %+v", index, meter.idleFraction, measure)
		}
	}
}

func TestRemoteLoadIsJudgedByWhatItsTargetReceives(t *testing.T) {
	for name, test := range map[string]struct {
		idleFraction float64
		others       linksched.Offer
		expected     time.Duration
	}{
		"alone":                 {1, linksched.Offer{}, 96 * time.Second},
		"beside a finished one": {1, linksched.Offer{LoadCount: 1}, 48 * time.Second},
		"beside a larger one":   {1, linksched.Offer{LoadCount: 1, LoadBytes: 100 * testRate}, 96 * time.Second},
		"on a busy local link":  {0, linksched.Offer{}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			m, vm := &managedMigration{reply: leaseReply{Offer: test.others}}, newVM(1, 0, addCopy(9, 0.1), setStarted)
			snapshot := newSnapshot(time.Minute, vm)
			snapshot.IdleFraction = test.idleFraction
			for range 4 {
				time.Sleep(time.Second)
				vm.Outgoing.DelegatedBytes -= testRate / 10
				vm.Outgoing.RemainingBytes, vm.Target.LoadDuration = vm.Outgoing.DelegatedBytes, 0
				m.measureLoad(vm, snapshot)
			}
			if actual := vm.Target.LoadDuration.Round(time.Second); actual != test.expected {
				t.Errorf("%s: the load takes %v, expected %v", name, actual, test.expected)
			}
		})
	}
}
