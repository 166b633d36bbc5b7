package evacuation

import (
	"testing"
	"time"

	"evac/internal/control/supervisor"
	"evac/internal/memory"
	"evac/internal/memory/standby"
)

func TestLoadBoundFollowsSizesAndRates(t *testing.T) {
	const linkRate, payloadRate = 10_000_000, payloadFraction * 10_000_000
	createInstance := func(currentBytes, loadRate int64, isHolderIneligible bool) supervisor.InstanceStatus {
		return supervisor.InstanceStatus{
			Profile: memory.Profile{NonZeroBytes: 100e6, WorkingSetBytes: 9e6, CompressionRatio: 1},
			Standby: standby.Status{Holder: 1, CurrentBytes: currentBytes, LoadBytesPerSecond: loadRate, IsHolderIneligible: isHolderIneligible},
		}
	}
	fast, slow, partial := createInstance(91e6, 355e6, false), createInstance(91e6, 82e6, false), createInstance(50e6, 82e6, false)
	for name, test := range map[string]struct {
		instances    []supervisor.InstanceStatus
		expectedWait time.Duration
	}{
		"fast disk":                   {[]supervisor.InstanceStatus{fast}, 250 * time.Millisecond},
		"slow disk":                   {[]supervisor.InstanceStatus{slow}, time.Second},
		"the faster load ends first":  {[]supervisor.InstanceStatus{slow, fast}, 250*time.Millisecond + turnTime},
		"stable pages cover the load": {[]supervisor.InstanceStatus{partial}, 0},
		"a VM without a copy":         {[]supervisor.InstanceStatus{slow, createInstance(0, 0, false)}, 0},
	} {
		var byteCount int64
		for _, instance := range test.instances {
			byteCount += estimateTransferBytes(instance, linkRate)
		}
		if wait := estimateLoadBound(test.instances, linkRate) - EstimateDuration(byteCount, linkRate); (wait - test.expectedWait).Abs() > time.Millisecond {
			t.Errorf("%s: the link waits for %v, expected %v", name, wait, test.expectedWait)
		}
	}
	remote := []supervisor.InstanceStatus{createInstance(91e6, linkRate, true), fast}
	if bound := estimateLoadBound(remote, linkRate).Seconds(); bound < 100e6/payloadRate {
		t.Errorf("a VM whose holder is full takes %.1f s, less than its pages need on one link", bound)
	}
}
