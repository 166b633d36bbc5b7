package testbed

import (
	"testing"

	"github.com/prometheus/procfs"

	"evac/internal/testing/drill/history"
)

func TestProcessorMonitorJudgesEachInterval(t *testing.T) {
	var monitor processorMonitor
	for index, step := range []struct {
		reading  procfs.CPUStat
		expected string
	}{
		{procfs.CPUStat{User: 100}, ""},
		{procfs.CPUStat{User: 107, Idle: 1}, ""},
		{procfs.CPUStat{User: 111, SoftIRQ: 3.9, Idle: 1.1}, history.SymptomNoIdleTime},
		{procfs.CPUStat{User: 112, SoftIRQ: 3.9, Idle: 6.1, Steal: 2}, history.SymptomStolenTime},
	} {
		var symptom string
		for _, saturation := range monitor.recordReading(step.reading, history.Time(1+index)) {
			symptom += saturation.Symptom
		}
		if symptom != step.expected {
			t.Errorf("reading %d has symptom %q, expected %q", index, symptom, step.expected)
		}
	}
}
