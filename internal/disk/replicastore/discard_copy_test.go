package replicastore

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"evac/internal/cluster/ownership/diskrecord"
)

// missDiscard returns a replica whose gap has a discard of the first two extents, and its content before that gap.
func missDiscard(t *testing.T, fileSystem vfs.FS) (replica, source *Replica, former modelDisk) {
	replica, source = openTestReplica(t, fileSystem, State{Rebuilding: true}), createTestReplica(t, State{})
	first, second := makeDiscard(1, 0, 2*ExtentBlockCount), makeBatch(2, ExtentBlockCount)
	writeBatches(t, source, first, second, makeDiscard(3, 0, 2*ExtentBlockCount), makeBatch(4))
	writeBatches(t, replica, first, second, makeBatch(4))
	return replica, source, former.applyBatch(first).applyBatch(second)
}

func TestResyncTakesMissedDiscardFromSummary(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica, source, former := missDiscard(t, vfs.NewMem())
		generation := getStatus(t, replica).Generation
		if pending, err := replica.PlanRebuild(t.Context(), generation, summarizeReplica(t, source)); err != nil || len(pending) > 0 {
			t.Fatalf("extents %v are pending with error %v, expected none", pending, err)
		}
		requireEqualReplicas(t, replica, source)
		requireNoError(t, replica.RestoreFormerImage(t.Context(), generation))
		requireEqualReplicas(t, replica, createModelReplica(t, former, makeStamp(2)))
	})
}

// The write arrives between the plan and its commit, while the former image is saved.
func TestWriteDuringCopyOfDiscardLeavesExtentPending(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var written atomic.Pointer[Replica]
		replica, source, _ := missDiscard(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if strings.Contains(operation.Path, "former-") && written.Load() != nil {
				writeBatches(t, written.Swap(nil), makeBatch(5, ExtentBlockCount+1))
			}
			return nil
		})))
		written.Store(replica)
		generation := getStatus(t, replica).Generation
		pending, err := replica.PlanRebuild(t.Context(), generation, summarizeReplica(t, source))
		if err != nil || len(pending) != 1 {
			t.Fatalf("extents %v are pending with error %v, expected the written one", pending, err)
		}
		requireError(t, replica.FinishRebuild(t.Context(), generation), ErrIncomplete)
		requireNoError(t, replica.CommitExtents(t.Context(), stageFrom(t, replica, source, pending[0].Extent, diskrecord.Stamp{}, AcceptNoLoss)))
		writeBatches(t, source, makeBatch(5, ExtentBlockCount+1))
		requireEqualReplicas(t, replica, source)
	})
}

// Batch 5 follows the gap of the target, so the discard must not replace the extent that it has written.
func TestTailCopyTakesMissedDiscardFromSummary(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica, source, _ := missDiscard(t, vfs.NewMem())
		writeBatches(t, replica, makeBatch(5, 1))
		isCopied, err := replica.CopyTailDiscards(t.Context(), getStatus(t, replica).Generation, summarizeReplica(t, source).Extents)
		requireNoError(t, err)
		if sequences := readSequences(t, replica); isCopied[0] || !isCopied[1] || len(sequences) != 1 || sequences[1] != 5 {
			t.Fatalf("extents %v are copied and blocks %v have data, expected extent 1 and block 1", isCopied, sequences)
		}
	})
}
