package replicastore

import (
	"maps"
	"testing"
	"testing/synctest"

	"evac/internal/cluster/ownership/diskrecord"
)

func TestWriteRejectsStaleVersionsAndGaps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, replica := t.Context(), createTestReplica(t, State{})
		sealed := diskrecord.Version{Epoch: 2, AttachCount: 1, SetVersion: 5}
		_, err := replica.Seal(ctx, sealed)
		requireNoError(t, err)
		requireError(t, replica.WriteBatch(ctx, diskrecord.Version{Epoch: 1, AttachCount: 1, SetVersion: 9}, makeBatch(1, 0), true), diskrecord.ErrStaleEpoch)
		requireError(t, replica.WriteBatch(ctx, diskrecord.Version{Epoch: 2, AttachCount: 1, SetVersion: 4}, makeBatch(1, 0), true), ErrStaleSetVersion)
		requireError(t, replica.BeginRebuild(ctx, diskrecord.Version{Epoch: 2, AttachCount: 1, SetVersion: 4}), ErrStaleSetVersion)
		requireError(t, replica.WriteBatch(ctx, sealed, makeBatch(2, 0), true), ErrDiverged)
		requireError(t, replica.WriteBatch(ctx, sealed, makeBatch(1, testBlockCount), true), ErrInvalidArgument)
		requireError(t, replica.WriteBatch(ctx, sealed, makeBatch(1, 3, 3), true), ErrInvalidArgument)
		requireError(t, replica.WriteBatch(ctx, sealed, makeDiscard(1, 1, testBlockCount), true), ErrInvalidArgument)
		if actual := readSequences(t, replica); len(actual) != 0 {
			t.Fatalf("rejected writes left blocks %v", actual)
		}
	})
}

func TestPipelinedBatchWaitsForItsPredecessorAndObeysTheFence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica := createTestReplica(t, State{})
		startPipelined := func(sequence uint64) <-chan error {
			batch, result := makeBatch(sequence, 0), make(chan error, 1)
			batch.IsPipelined = true
			go func() { result <- replica.WriteBatch(t.Context(), testVersion, batch, true) }()
			synctest.Wait()
			return result
		}
		second := startPipelined(2)
		writeBatches(t, replica, makeBatch(1, 0, 1))
		requireNoError(t, <-second)
		writeBatches(t, replica, makeBatch(1, 0, 1)) // A repetition changes nothing.
		requireError(t, <-startPipelined(4), ErrOutOfOrder)
		fourth := startPipelined(4)
		_, err := replica.Seal(t.Context(), diskrecord.Version{Epoch: 2})
		requireNoError(t, err)
		requireError(t, <-fourth, diskrecord.ErrStaleEpoch)
		if actual, expected := readSequences(t, replica), map[int64]uint64{0: 2, 1: 1}; !maps.Equal(actual, expected) {
			t.Fatalf("blocks are %v, expected %v", actual, expected)
		}
	})
}

func TestMergedBatchRejectsReplicaThatIsAheadAndSparesIntactBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, follower := createTestReplica(t, State{}), createTestReplica(t, State{})
		writeBatches(t, source, makeBatch(1, 0), makeBatch(2, 1))
		writeBatches(t, follower, makeBatch(1, 0))
		corruptBlock(t, source, 0)
		merged, _, err := source.ReadChanges(diskrecord.Stamp{})
		requireNoError(t, err)
		if !merged.SpreadsCorruption(makeStamp(0)) || merged.SpreadsCorruption(makeStamp(1)) {
			t.Fatalf("ranges are %+v, expected block 0 as corrupt", merged.Ranges)
		}
		writeBatches(t, follower, merged, makeBatch(3, 2))
		if actual, expected := readSequences(t, follower), map[int64]uint64{0: 1, 1: 2, 2: 3}; !maps.Equal(actual, expected) {
			t.Fatalf("blocks are %v, expected %v", actual, expected)
		}
		requireError(t, follower.WriteBatch(t.Context(), testVersion, merged, true), ErrDiverged)
	})
}

func TestProbeVerifiesReplicaOnlyWithoutBatchesInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica := createTestReplica(t, State{})
		writeBatches(t, replica, makeBatch(1, 0))
		replica = reopenReplica(t, replica)
		requireError(t, replica.WriteBatch(t.Context(), testVersion, Batch{Previous: makeStamp(2)}, true), ErrDiverged)
		for _, isPipelined := range []bool{true, false} {
			writeBatches(t, replica, Batch{Previous: makeStamp(1), Acknowledged: makeStamp(1), IsPipelined: isPipelined})
			if status := getStatus(t, replica); status.Verified == isPipelined || status.Acknowledged.IsZero() != isPipelined {
				t.Fatalf("status is %+v after a probe with IsPipelined %t", status, isPipelined)
			}
		}
	})
}
