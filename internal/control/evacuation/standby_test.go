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

func TestVMWaitsLongerForRoomIfNoFullCopyFitsAfterwards(t *testing.T) {
	if timeout := computeRoomTimeout(11*time.Second, 30*time.Second); timeout != 15*time.Second {
		t.Errorf("the timeout beside a possible full copy is %v, expected 15s", timeout)
	}
	if timeout := computeRoomTimeout(8*time.Second, 10*time.Second); timeout <= 6*time.Second || timeout >= 7*time.Second {
		t.Errorf("the timeout without a possible full copy is %v, expected 6s to 7s", timeout)
	}
}
