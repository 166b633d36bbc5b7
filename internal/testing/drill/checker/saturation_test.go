package checker

import (
	"slices"
	"strings"
	"testing"
	"time"

	"evac/internal/testing/drill/history"
)

func TestOverloadedZoneDelayIsReported(t *testing.T) {
	for lateness, expected := range map[time.Duration]bool{200 * time.Microsecond: false, 8 * time.Millisecond: true} {
		r := newTestRun()
		for index := range r.HostUsages {
			r.HostUsages[index].DelayedPacketCount, r.HostUsages[index].DelayLateness = int64(index), time.Duration(index)*lateness
		}
		warnings := r.checkHistory().Warnings
		if slices.ContainsFunc(warnings, func(warning string) bool { return strings.Contains(warning, "zone delay") }) != expected {
			t.Errorf("a lateness of %v gave the warnings %q", lateness, warnings)
		}
	}
}

func TestSaturationIsReportedAndExcusesNothing(t *testing.T) {
	r := newTestRun()
	for _, seconds := range [][2]float64{{-9, -8}, {3, 5}, {4, 6}, {50, 51}} {
		r.Add(history.Saturation{Start: convertSeconds(seconds[0]), End: convertSeconds(seconds[1]), Component: "machine 7", Symptom: history.SymptomNoIdleTime})
	}
	expected := []SaturationResult{{"machine 7", history.SymptomNoIdleTime, 3, 3}}
	if result := r.checkHistory(); !result.Passed || !slices.Equal(result.Saturations, expected) {
		t.Errorf("passed is %t with saturations %+v, expected %+v", result.Passed, result.Saturations, expected)
	}
	r.Scenario.Expect.MaxPauseP99 = new(time.Nanosecond)
	if result := r.checkHistory(); result.Passed || !strings.Contains(result.FailedExpectations[0], "inconclusive") {
		t.Errorf("passed is %t with failed expectations %q", result.Passed, result.FailedExpectations)
	}
}
