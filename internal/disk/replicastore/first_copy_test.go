package replicastore

import "testing"

func TestOnlyAResyncAfterABatchEndsTheFirstCopy(t *testing.T) {
	replica := createTestReplica(t, State{Rebuilding: true, IsFollowingChain: true})
	requireNoError(t, replica.BeginRebuild(t.Context(), testVersion))
	writeBatches(t, replica, makeBatch(1, 0))
	if !getStatus(t, replica).IsFollowingChain {
		t.Fatal("a repeated preparation or a batch cleared IsFollowingChain")
	}
	requireNoError(t, replica.BeginRebuild(t.Context(), testVersion))
	if getStatus(t, replica).IsFollowingChain {
		t.Fatal("IsFollowingChain is set after BeginRebuild")
	}
}
