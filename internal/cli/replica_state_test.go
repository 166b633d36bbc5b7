package cli

import (
	"testing"

	evacv1 "evac/api/evac/v1"
)

func TestDroppedReplicaIsNotDescribedAsRebuilding(t *testing.T) {
	for expected, replica := range map[string]*evacv1.DiskReplica{"rebuilding": {}, "complete": {Complete: true}, "dropped, to be removed": {Dropped: true}} {
		if state := describeReplicaState(replica); state != expected {
			t.Errorf("the state of %v is %q, expected %q", replica, state, expected)
		}
	}
}
