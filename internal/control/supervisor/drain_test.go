package supervisor

import (
	"testing"
	"time"

	"evac/internal/cluster/ownership/vmrecord"
)

func TestFindDrainEnd(t *testing.T) {
	start := time.Now()
	for _, test := range []struct {
		age                      time.Duration
		clientCount              int
		isCountKnown, isExpected bool
	}{
		{minDrainTime - 1, 0, true, false},
		{minDrainTime, 0, true, true},
		{minDrainTime, 1, true, false},
		{minDrainTime, 0, false, false},
		{time.Hour, 1, false, true},
	} {
		if reason := findDrainEnd(vmrecord.Drain{StartTime: start, EndTime: start.Add(time.Hour)}, test.clientCount, test.isCountKnown, start.Add(test.age)); (reason != "") != test.isExpected {
			t.Errorf("%+v: the reason is %q", test, reason)
		}
	}
}
