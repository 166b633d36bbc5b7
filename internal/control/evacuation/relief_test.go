package evacuation

import (
	"slices"
	"strings"
	"testing"

	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/supervisor"
)

func TestVMOutsideItsHomeZoneRelievesItsHostFirst(t *testing.T) {
	var instances []supervisor.InstanceStatus
	for index, name := range []string{"large", "medium", "small"} {
		instances = append(instances, supervisor.InstanceStatus{Record: vmrecord.Record{Spec: vmrecord.Spec{Name: name, MemoryBytes: int64(3 - index)}}})
	}
	for awayNames, expected := range map[string][]string{"": {"small"}, "small large": {"small"}, "large medium": {"medium", "small"}} {
		var actual []string
		for _, instance := range listReliefCandidates(instances, func(instance supervisor.InstanceStatus) bool {
			return strings.Contains(awayNames, instance.Record.Spec.Name)
		}) {
			actual = append(actual, instance.Record.Spec.Name)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("with %q outside their home zones the candidates are %q, expected %q", awayNames, actual, expected)
		}
	}
}
