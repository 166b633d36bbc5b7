package replicastore

import "testing"

func TestResyncOfUnfinishedReplicaIsNoFirstCopy(t *testing.T) {
	replica := createTestReplica(t, State{Rebuilding: true, IsFirstCopy: true})
	writeBatches(t, replica, makeBatch(1, 0))
	if !getStatus(t, replica).IsFirstCopy {
		t.Fatal("a batch cleared IsFirstCopy")
	}
	requireNoError(t, replica.BeginRebuild(t.Context(), testVersion))
	if getStatus(t, replica).IsFirstCopy {
		t.Fatal("IsFirstCopy is set after BeginRebuild")
	}
}
