package evacuation

import (
	"testing"
	"time"
)

func TestFullCopyIsRiskyIfItTakesOverAThirdOfTheTime(t *testing.T) {
	for _, row := range []struct {
		copyTime, timeToDeadline time.Duration
		expected                 bool
	}{
		{3 * time.Second, 10 * time.Second, false},
		{5 * time.Second, 10 * time.Second, true},
		{8 * time.Second, 30 * time.Second, false},
		{8 * time.Second, 0, false},
	} {
		if actual := isFullCopyRisky(row.copyTime, row.timeToDeadline); actual != row.expected {
			t.Errorf("isFullCopyRisky is %t for %+v", actual, row)
		}
	}
}
