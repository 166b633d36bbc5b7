package health

import (
	"testing"

	"evac/internal/cluster/membership"
)

func TestVolumeConditionsHaveTheBitsOfTheirKinds(t *testing.T) {
	if expected := membership.ConditionSet(1<<KindStorageFailed | 1<<KindStorageStalled | 1<<KindReplicaStorageFull); membership.VolumeConditions != expected {
		t.Errorf("membership.VolumeConditions is %b, expected %b", membership.VolumeConditions, expected)
	}
}
