package testbed

import (
	"testing"

	"github.com/prometheus/procfs"

	"evac/internal/testing/drill/history"
)

func TestMachineMonitorJudgesEachInterval(t *testing.T) {
	var monitor machineMonitor
	for index, step := range []struct {
		reading   procfs.CPUStat
		dropCount uint64
		expected  string
	}{
		{procfs.CPUStat{User: 100}, 5, ""},
		{procfs.CPUStat{User: 107, Idle: 1}, 5, ""},
		{procfs.CPUStat{User: 111, SoftIRQ: 3.9, Idle: 1.1}, 5, history.SymptomNoIdleTime},
		{procfs.CPUStat{User: 112, SoftIRQ: 3.9, Idle: 6.1, Steal: 2}, 5, history.SymptomStolenTime},
		{procfs.CPUStat{User: 112, SoftIRQ: 3.9, Idle: 9, Steal: 2}, 6, history.SymptomDroppedPackets},
	} {
		var symptom string
		for _, saturation := range monitor.recordReading(step.reading, step.dropCount, history.Time(1+index)) {
			symptom += saturation.Symptom
		}
		if symptom != step.expected {
			t.Errorf("reading %d has symptom %q, expected %q", index, symptom, step.expected)
		}
	}
}
