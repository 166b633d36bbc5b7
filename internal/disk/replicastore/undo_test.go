package replicastore

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/cluster/ownership/diskrecord"
)

// openTestReplica returns the replica of disk 1, which it creates with state if there is none.
func openTestReplica(t *testing.T, fileSystem vfs.FS, state State) *Replica {
	t.Helper()
	return createReplica(t, openEngine(t, fileSystem), state)
}

// checkDiskAsOf copies source to a new replica whose first batch follows head. It compares the blocks that source
// supplies with expected, and returns the indexes of the others.
func checkDiskAsOf(t *testing.T, source *Replica, head diskrecord.Stamp, expected modelDisk) (missing []int64) {
	t.Helper()
	target := createTestReplica(t, State{Rebuilding: true})
	defer target.engine.Close()
	writeBatches(t, target, Batch{Stamp: diskrecord.Stamp{Epoch: 1000}, Previous: head})
	for extent := range target.GetExtentCount() {
		staged := stageFrom(t, target, source, extent, diskrecord.Stamp{}, AcceptNoLoss)
		requireNoError(t, target.CommitExtents(t.Context(), staged))
		for _, block := range staged[0].Missing {
			missing = append(missing, block.Index)
		}
	}
	for _, block := range readAllBlocks(t, target) {
		if !slices.Contains(missing, block.Index) && !isSameBlock(block, expected.getBlock(block.Index)) {
			t.Fatalf("block %d as of %s has stamp %s, expected the value of %s", block.Index, head, block.Stamp, expected[block.Index].stamp)
		}
	}
	return missing
}

// listPossibleHeads returns the batches that a takeover may choose beside a replica with status.
func (h *faultyHost) listPossibleHeads(status Status) (heads []diskrecord.Stamp) {
	for stamp := range h.disks {
		if !stamp.IsZero() && !stamp.IsBefore(status.Acknowledged) && status.HasAncestor(stamp) {
			heads = append(heads, stamp)
		}
	}
	return heads
}

func TestReplicaSuppliesEveryPossibleHeadAfterPowerLoss(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		h := newFaultyHost(t, random)
		for range 5 {
			h.runUntilCrash()
			replica := openTestReplica(t, h.memory.CrashClone(vfs.CrashCloneCfg{}), State{})
			status := getStatus(t, replica)
			if damagedCount := h.checkContent(replica); damagedCount > 0 || status.Rebuilding || status.Progress.IsBefore(h.durable) {
				t.Fatalf("%d damaged blocks and status %+v after batch %s was acknowledged", damagedCount, status, h.durable)
			}
			if random.IntN(2) == 0 {
				replica = reopenReplica(t, replica) // The undo log then comes from the manifest alone.
			}
			for _, head := range h.listPossibleHeads(status) {
				for _, index := range checkDiskAsOf(t, replica, head, h.disks[head]) {
					if !status.Acknowledged.IsBefore(h.disks[head][index].stamp) && !h.hasFailedRead {
						t.Fatalf("the replica at %s lacks the acknowledged value of block %d as of %s", status.Progress, index, head)
					}
				}
			}
			replica.engine.Close()
		}
	})
}

func TestDamagedReplicaSuppliesNoWrongValueAndOmitsNoChange(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		h := newFaultyHost(t, random)
		openEngine(t, h.memory).Close()
		h.runUntilCrash()
		older := readFiles(t, directory{h.memory, testDirectory})
		h.runUntilCrash()
		for range 1 + random.IntN(3) {
			damageFile(t, random, directory{h.memory, testDirectory}, older)
		}
		replica := openTestReplica(t, h.memory, State{})
		h.checkContent(replica)
		status := getStatus(t, replica)
		for _, head := range h.listPossibleHeads(status) {
			checkDiskAsOf(t, replica, head, h.disks[head])
			merged, _, err := replica.ReadChanges(head)
			requireNoError(t, err)
			follower := createModelReplica(t, h.disks[head], head)
			requireNoError(t, follower.CatchUp(t.Context(), merged))
			h.checkContent(follower)
			for _, block := range readAllBlocks(t, follower) {
				if block.Corrupt && !head.IsBefore(h.disks[status.Progress][block.Index].stamp) {
					t.Fatalf("the batches after %s make block %d corrupt, which they have not written", head, block.Index)
				}
			}
		}
		requireNoError(t, replica.RepairFromUndoLog(t.Context()))
		h.checkContent(replica)
	})
}

func TestResyncKeepsWhatDiscardedBatchesHaveReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica, filled := createTestReplica(t, State{}), makeBatch(1, listIndexes(0, testBlockCount)...)
		writeBatches(t, replica, filled, makeBatch(2, listIndexes(0, ExtentBlockCount+1)...), makeDiscard(3, 2*ExtentBlockCount, 4))
		requireNoError(t, replica.BeginRebuild(t.Context(), testVersion))
		previous := diskrecord.Stamp{Epoch: 2}
		writeBatches(t, replica, Batch{Stamp: GetNextStamp(previous), Previous: previous, Acknowledged: previous})
		if missing := checkDiskAsOf(t, reopenReplica(t, replica), filled.Stamp, modelDisk{}.applyBatch(filled)); len(missing) > 0 {
			t.Fatalf("blocks %v are missing", missing)
		}
	})
}

// Batch 3 replaces block 0 before the rebuild has copied it.
func TestRebuiltReplicaSuppliesNoValueFromItsGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, rebuilt := createTestReplica(t, State{}), createTestReplica(t, State{Rebuilding: true})
		writeBatches(t, source, makeBatch(1, 0), makeBatch(2), makeBatch(3, 0))
		writeBatches(t, rebuilt, makeBatch(2), makeBatch(3, 0))
		copyAllExtents(t, rebuilt, source, diskrecord.Stamp{}, AcceptNoLoss)
		requireNoError(t, rebuilt.FinishRebuild(t.Context(), getStatus(t, rebuilt).Generation))
		checkDiskAsOf(t, rebuilt, makeStamp(2), modelDisk{}.applyBatch(makeBatch(1, 0)))
	})
}

// Batch 3 replaces block 0 after the rebuild has copied it, and a takeover then discards that batch.
func TestRebuiltReplicaSuppliesValueBeforeBatchInFlight(t *testing.T) {
	for _, endGap := range []func(*Replica, context.Context, uint64) error{(*Replica).MarkGapFilled, (*Replica).CloseGap, (*Replica).FinishRebuild} {
		synctest.Test(t, func(t *testing.T) {
			source, rebuilt := createTestReplica(t, State{}), createTestReplica(t, State{Rebuilding: true})
			writeBatches(t, source, makeBatch(1, 0), makeBatch(2))
			writeBatches(t, rebuilt, makeBatch(2))
			copyAllExtents(t, rebuilt, source, diskrecord.Stamp{}, AcceptNoLoss)
			writeBatches(t, rebuilt, makeBatch(3, 0))
			requireNoError(t, endGap(rebuilt, t.Context(), getStatus(t, rebuilt).Generation))
			missing := checkDiskAsOf(t, rebuilt, makeStamp(2), modelDisk{}.applyBatch(makeBatch(1, 0)))
			if len(missing) > 0 {
				t.Errorf("blocks %v are missing", missing)
			}
		})
	}
}

func TestAcknowledgementReleasesUndoLogAndItsSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica := createTestReplica(t, State{})
		writeBatches(t, replica, makeBatch(1, listIndexes(0, 2*ExtentBlockCount)...), makeBatch(2, 0), makeDiscard(3, 0, 2*ExtentBlockCount))
		replica = reopenReplica(t, replica)
		_, stored, err := unpackManifest(readFiles(t, replica.engine.directory)[manifestName])
		if err != nil || bytes.Contains(stored, makeBlock(0, makeStamp(1)).Data) {
			t.Fatalf("the manifest has plaintext of the guest, or the error %v", err)
		}
		writeBatches(t, replica, Batch{Previous: makeStamp(3), Acknowledged: makeStamp(3)})
		synctest.Wait()
		if usedCount := replica.slots.files[0].used.Count(); usedCount > 0 || len(replica.undo) > 0 {
			t.Fatalf("%d slots and %d batches of the undo log remain, expected none", usedCount, len(replica.undo))
		}
	})
}
