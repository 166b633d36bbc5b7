package slidingwindow

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPeakLastsOneToTwoPeriods(t *testing.T) {
	for age, expected := range map[time.Duration]int{0: 7, time.Second: 7, 2*time.Second - 1: 7, 2 * time.Second: 0} {
		synctest.Test(t, func(t *testing.T) {
			var peak Peak
			peak.AdvancePeriod(time.Second)
			peak.Current = 7
			time.Sleep(age)
			if isNewPeriod := peak.AdvancePeriod(time.Second); isNewPeriod != (age >= time.Second) || peak.GetMax() != expected {
				t.Errorf("after %v: new period %t and maximum %d, expected maximum %d", age, isNewPeriod, peak.GetMax(), expected)
			}
		})
	}
}
