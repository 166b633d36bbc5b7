package planner

import (
	"strings"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/placement/diskrisk"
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
