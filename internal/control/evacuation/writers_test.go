package evacuation

import (
	"testing"

	"evac/internal/control/supervisor"
	"evac/internal/memory/standby"
)

func TestOverloadedRefreshGivesAwayBusiestWriterThatFitsElsewhere(t *testing.T) {
	for _, test := range []struct {
		loads    []float64
		expected float64
	}{
		{[]float64{0.3, 0.3, 0.3}, 0},
		{[]float64{0.3, 0.5, 0.4, 0.1}, 0.5},
		{[]float64{0.9, 0.2, 0.1}, 0.2},
		{[]float64{3, 0.001}, 0},
	} {
		var instances []supervisor.InstanceStatus
		for _, load := range test.loads {
			instances = append(instances, supervisor.InstanceStatus{Movable: true, Standby: standby.Status{RefreshLoad: load}})
		}
		if selected, isOverloaded := selectBusyWriter(instances); selected.Standby.RefreshLoad != test.expected || isOverloaded != (test.expected > 0) {
			t.Errorf("selected %v of the loads %v, expected %v", selected.Standby.RefreshLoad, test.loads, test.expected)
		}
	}
}
