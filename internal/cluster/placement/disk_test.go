package placement

import (
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/placement/copyrank"
)

func TestConcessionOfADiskHost(t *testing.T) {
	const sizeBytes = 10
	first := DiskRequest{SizeBytes: sizeBytes, TimeToDeadline: time.Minute, MinLifetime: 70 * time.Second}
	second, third := first, DiskRequest{SizeBytes: sizeBytes, Keep: []ids.HostID{1, 2}}
	second.Keep = []ids.HostID{1}
	optional := third
	optional.IsOptional = true
	// buildFullLoad returns a host that copies of rank fill.
	buildFullLoad := func(rank copyrank.Rank, report hoststate.Report) DiskLoad {
		load := DiskLoad{CapacityBytes: sizeBytes, UsedBytes: sizeBytes, Host: report}
		load.Occupancy[rank] = sizeBytes
		return load
	}
	staying, draining := hoststate.Report{}, hoststate.Report{Departure: hoststate.Draining}
	terminate := func(notice time.Duration) hoststate.Report {
		return hoststate.Report{Departure: hoststate.Terminating, TimeToDeadline: notice}
	}
	for name, test := range map[string]struct {
		request  DiskRequest
		load     DiskLoad
		expected concession
	}{
		"free capacity":                    {third, DiskLoad{CapacityBytes: sizeBytes}, concedesNothing},
		"third beside standby copies":      {third, buildFullLoad(copyrank.Standby, staying), concedesStandbyCopies},
		"optional beside standby copies":   {optional, buildFullLoad(copyrank.Standby, staying), cannotPlace},
		"second beside third copies":       {second, buildFullLoad(copyrank.Third, staying), concedesThirdCopies},
		"second beside second copies":      {second, buildFullLoad(copyrank.Second, staying), cannotPlace},
		"first beside second copies":       {first, buildFullLoad(copyrank.Second, staying), concedesSecondCopies},
		"first beside first copies":        {first, buildFullLoad(copyrank.First, staying), cannotPlace},
		"second after an I/O error":        {second, DiskLoad{CapacityBytes: sizeBytes, HasStorageFailed: true}, concedesStorageBackoff},
		"third after an I/O error":         {third, DiskLoad{CapacityBytes: sizeBytes, HasStorageFailed: true}, cannotPlace},
		"second on a draining host":        {second, DiskLoad{CapacityBytes: sizeBytes, Host: draining}, concedesLeavingHost},
		"third on a draining host":         {third, DiskLoad{CapacityBytes: sizeBytes, Host: draining}, cannotPlace},
		"later deadline":                   {first, DiskLoad{CapacityBytes: sizeBytes, Host: terminate(time.Hour)}, concedesLeavingHost},
		"similar deadline":                 {first, DiskLoad{CapacityBytes: sizeBytes, Host: terminate(65 * time.Second)}, cannotPlace},
		"beside a copy that lasts as long": {DiskRequest{SizeBytes: sizeBytes, TimeToDeadline: 2 * time.Minute, MinLifetime: time.Minute}, buildFullLoad(copyrank.Second, terminate(2*time.Minute)), cannotPlace},
		"first on a full draining host":    {first, buildFullLoad(copyrank.Second, draining), concedesSecondCopiesOnLeavingHost},
	} {
		if actual := test.request.getConcession(diskCandidate{load: test.load}); actual != test.expected {
			t.Errorf("%s: the concession is %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestLeavingHostMustOutlastTheShortestLivedRequiredHost(t *testing.T) {
	const unlimited, drain = hoststate.UnlimitedLifetime, hoststate.DrainLifetime
	for name, test := range map[string]struct {
		lifetimes []time.Duration
		expected  time.Duration
	}{
		"all revoked":      {[]time.Duration{time.Minute, 3 * time.Minute, 2 * time.Minute}, 2*time.Minute + minLifetimeGain},
		"one stays":        {[]time.Duration{unlimited, time.Minute}, time.Minute + minLifetimeGain},
		"two last":         {[]time.Duration{unlimited, drain, time.Minute}, 0},
		"one revoked left": {[]time.Duration{0, time.Minute}, time.Minute + minLifetimeGain},
		"one staying left": {[]time.Duration{0, unlimited}, drain},
		"none left":        {[]time.Duration{0, 0}, 0},
	} {
		if actual := ComputeMinLifetime(test.lifetimes, 2); actual != test.expected {
			t.Errorf("%s: the minimum lifetime is %v, expected %v", name, actual, test.expected)
		}
	}
}
