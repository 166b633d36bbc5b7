package replicastore

import (
	"maps"
	"testing"
	"testing/synctest"
)

func TestIndexDamageOfOpenReplicaIsRepairedBeforeReplay(t *testing.T) {
	for name, blocks := range map[string]struct{ first, count int64 }{"journal key": {0, 1}, "table chunk": {1, 2}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				replica := createTestReplica(t)
				writeBatches(t, replica, makeBatch(1, 0, 1))
				replica = reopenReplica(t, replica)
				requireNoError(t, replica.VerifyIndex())
				if count := replica.GetDamagedExtentCount(); count != 0 {
					t.Fatalf("%d extents of an intact replica are reported", count)
				}
				requireNoError(t, replica.files.index.writeRange(make([]byte, blocks.count*BlockSize), blocks.first*BlockSize))
				requireNoError(t, replica.VerifyIndex())
				if count := replica.GetDamagedExtentCount(); count != 1 {
					t.Errorf("%d extents are reported, expected 1", count)
				}
				synctest.Wait()
				writeBatches(t, replica, makeBatch(2, 1))
				expected := readSequences(t, replica)
				corruptBlock(t, replica, 1) // Only the journal has the block, as after a power loss.
				if actual := readSequences(t, reopenReplica(t, replica)); !maps.Equal(actual, expected) {
					t.Errorf("the blocks have sequences %v, expected %v", actual, expected)
				}
			})
		})
	}
}
