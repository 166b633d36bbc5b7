package replicastore

import "testing"

func TestOnlyAResyncAfterABatchEndsTheFirstCopy(t *testing.T) {
	replica := createTestReplica(t, State{Rebuilding: true, IsFirstCopy: true})
	requireNoError(t, replica.BeginRebuild(t.Context(), testVersion))
	writeBatches(t, replica, makeBatch(1, 0))
	if !getStatus(t, replica).IsFirstCopy {
		t.Fatal("a repeated preparation or a batch cleared IsFirstCopy")
	}
	requireNoError(t, replica.BeginRebuild(t.Context(), testVersion))
	if getStatus(t, replica).IsFirstCopy {
		t.Fatal("IsFirstCopy is set after BeginRebuild")
	}
}
