package planner

import (
	"strings"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/placement/diskrisk"
)

func TestSurplusDrainKeepsTheLinksThatDisksRequire(t *testing.T) {
	// Three disks on nine hosts need 10s of a link each. Their second copies take 20s with three hosts in a zone, and 30s with two.
	for name, test := range map[string]struct {
		notice          time.Duration
		isExempt        bool
		isDrainExpected bool
	}{
		"required hosts":    {25 * time.Second, false, false},
		"disks at risk now": {15 * time.Second, false, false},
		"long notice":       {40 * time.Second, false, true},
		"exempt cluster":    {25 * time.Second, true, true},
	} {
		f := newDiskFleet(9)
		for index := 0; index < 9; index += 3 {
			f.addDisk(9, index, index+1, index+2)
		}
		f.RiskHosts = map[ids.HostID]diskrisk.Host{}
		for index, host := range f.Hosts {
			if !test.isExempt {
				f.RiskHosts[host.ID] = diskrisk.Host{Zone: testZones[index%3], LinkBytesPerSecond: gibibyte, ExpectedNotice: test.notice}
			}
		}
		if plan := describePlan(MakePlan(f.Input)); strings.Contains(plan, "surplus") != test.isDrainExpected {
			t.Errorf("%s: the plan is %q, expected a surplus drain: %t", name, plan, test.isDrainExpected)
		}
	}
}
