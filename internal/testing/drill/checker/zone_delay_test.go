package checker

import (
	"slices"
	"strings"
	"testing"
	"time"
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
