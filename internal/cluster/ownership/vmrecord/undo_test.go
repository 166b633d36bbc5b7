package vmrecord

import (
	"reflect"
	"testing"
)

func TestUndoRevertsOnlyWhatItsRolloutHasChanged(t *testing.T) {
	former := Spec{Image: "v1", MemoryBytes: 1, Priority: 1, SnapshotSchedule: SnapshotSchedule{KeepCount: 1}, Labels: map[string]string{"release": "1", "old": "a"}}
	applied := Spec{Image: "v2", MemoryBytes: 2, Priority: 2, SnapshotSchedule: SnapshotSchedule{KeepCount: 1}, Labels: map[string]string{"release": "2", "new": "a"}}
	changed := applied
	changed.Priority, changed.SnapshotSchedule.KeepCount, changed.Ingress = 3, 28, []string{"tcp/22"}
	changed.Labels = map[string]string{"release": "2", "new": "a", "later": ""}
	withChanges := changed
	withChanges.Image, withChanges.MemoryBytes, withChanges.Labels = "v1", 1, map[string]string{"release": "1", "old": "a", "later": ""}
	withProtections := former
	withProtections.SnapshotSchedule, withProtections.Ingress = changed.SnapshotSchedule, changed.Ingress
	for name, test := range map[string]struct {
		current  Spec
		applied  *Spec
		expected Spec
	}{
		"no later change":      {applied, &applied, former},
		"later changes":        {changed, &applied, withChanges},
		"rollout of version 4": {changed, nil, withProtections},
	} {
		record := Record{Spec: test.current, Rollout: &Rollout{FormerSpec: &former, AppliedSpec: test.applied}}
		if actual := record.GetUndoTarget().RevertSpec(test.current); !reflect.DeepEqual(actual, test.expected) {
			t.Errorf("%s: the spec is %+v, expected %+v", name, actual, test.expected)
		}
	}
}
