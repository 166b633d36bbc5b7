package evacuation

import (
	"testing"
	"time"
)

func TestDeadlineOverridesTheHomeZone(t *testing.T) {
	const copyTime = 55 * time.Second
	for name, test := range map[string]struct {
		zoneEvacuation
		expected bool
	}{
		"a full host with 120 s":       {zoneEvacuation{copyTime, 120 * time.Second, 93, 40}, true},
		"with 30 s":                    {zoneEvacuation{copyTime, 30 * time.Second, 93, 1}, false},
		"two sources for each target":  {zoneEvacuation{copyTime, 120 * time.Second, 1, 2}, false},
		"the same in a drain":          {zoneEvacuation{copyTime, noDeadline, 1, 2}, true},
		"a zone without a target":      {zoneEvacuation{0, noDeadline, 0, 1}, false},
		"past the deadline":            {zoneEvacuation{time.Millisecond, -time.Second, 3, 1}, false},
		"from a host of another zone":  {zoneEvacuation{copyTime, 120 * time.Second, 1, 0}, true},
		"a small host with only 30 s":  {zoneEvacuation{time.Second, 30 * time.Second, 2, 1}, false},
		"a long copy in a long notice": {zoneEvacuation{7 * time.Minute, 10 * time.Minute, 2, 1}, false},
	} {
		if fits := test.fitsDeadline(); fits != test.expected {
			t.Errorf("%s: the evacuation fits: %t, expected %t", name, fits, test.expected)
		}
	}
}

func TestReturnMustPayWithinFourHours(t *testing.T) {
	for name, test := range map[string]struct {
		returnCandidate
		expected bool
	}{
		"busy":                    {returnCandidate{trafficRate: 5e6, moveBytes: 10e9, hasHomeGateway: true}, true},
		"quiet":                   {returnCandidate{trafficRate: 5e5, moveBytes: 10e9, hasHomeGateway: true}, false},
		"quiet with a standby":    {returnCandidate{trafficRate: 5e5, moveBytes: 1e9, hasHomeGateway: true}, true},
		"idle":                    {returnCandidate{hasHomeGateway: true}, false},
		"before its standby":      {returnCandidate{trafficRate: 5e6, moveBytes: 10e9, hasHomeGateway: true, isStandbyFilling: true}, false},
		"without a gateway there": {returnCandidate{trafficRate: 5e6, moveBytes: 10e9}, false},
	} {
		if isWorthwhile := test.isWorthwhile(); isWorthwhile != test.expected {
			t.Errorf("%s: the return is worthwhile: %t, expected %t", name, isWorthwhile, test.expected)
		}
	}
}
