package streammigration

import (
	"testing"

	"evac/internal/vm/driver"
)

func TestPostcopyIsChosenWhenPassesStopHalving(t *testing.T) {
	var passes passHistory
	for _, step := range []struct {
		progress driver.StreamProgress
		expected bool
	}{
		{driver.StreamProgress{PassCount: 1, RemainingBytes: 1000}, false},
		{driver.StreamProgress{PassCount: 1, RemainingBytes: 10}, false},
		{driver.StreamProgress{PassCount: 2, RemainingBytes: 500}, false},
		{driver.StreamProgress{PassCount: 2, RemainingBytes: 400}, false},
		{driver.StreamProgress{PassCount: 3, RemainingBytes: 251}, true},
	} {
		if isDiverging := passes.recordProgress(step.progress); isDiverging != step.expected {
			t.Fatalf("progress %+v gave %v, expected %v", step.progress, isDiverging, step.expected)
		}
	}
}
