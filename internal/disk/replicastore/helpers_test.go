package replicastore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/ids"
	"evac/internal/base/removal"
	"evac/internal/cluster/ownership/diskrecord"
)

const (
	testDirectory  = "/data/disks"
	testBlockCount = 2*ExtentBlockCount + 8
	testSizeBytes  = testBlockCount * BlockSize
)

var testVersion = diskrecord.Version{Epoch: 1, AttachCount: 1, SetVersion: 1}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

func requireError(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func newTestConfig(fileSystem vfs.FS) Config {
	return Config{FS: fileSystem, Directory: testDirectory, CapacityBytes: 16 * testSizeBytes, SegmentBytes: 16 * BlockSize}
}

// openEngine returns an engine that is closed at the end of the test at the latest.
func openEngine(t testing.TB, fileSystem vfs.FS) *Engine {
	t.Helper()
	engine, err := Open(newTestConfig(fileSystem))
	requireNoError(t, err)
	t.Cleanup(engine.Close)
	return engine
}

// createReplica returns the replica of disk 1.
func createReplica(t testing.TB, engine *Engine, state State) *Replica {
	t.Helper()
	replica, err := engine.CreateReplica(t.Context(), 1, testSizeBytes, state)
	requireNoError(t, err)
	return replica
}

func createTestReplica(t testing.TB, state State) *Replica {
	t.Helper()
	return createReplica(t, openEngine(t, vfs.NewMem()), state)
}

// releaseUndoLog has the effect of an acknowledgement of every batch on the undo log of replica.
func releaseUndoLog(replica *Replica) {
	replica.mu.Lock()
	defer replica.mu.Unlock()
	replica.releaseUndoLocked(func(diskrecord.Stamp) bool { return true })
}

// reopenReplica closes the engine of replica and returns the replica after a replay.
func reopenReplica(t testing.TB, replica *Replica) *Replica {
	t.Helper()
	replica.engine.Close()
	engine, err := Open(replica.engine.config)
	requireNoError(t, err)
	t.Cleanup(engine.Close)
	reopened, err := engine.GetReplica(replica.GetDisk())
	requireNoError(t, err)
	return reopened
}

func deleteReplica(t testing.TB, replica *Replica) error {
	return replica.Delete(t.Context(), func(Status) (removal.Permit, error) {
		disk := replica.GetDisk()
		return removal.Gate{}.Authorize(removal.NewDiskSubject(disk, 1), removal.Deletion{Group: disk.GetGroup(ids.KindDisk)})
	})
}

func getStatus(t testing.TB, replica *Replica) Status {
	t.Helper()
	status, err := replica.GetStatus()
	requireNoError(t, err)
	return status
}

func makeStamp(sequence uint64) diskrecord.Stamp {
	if sequence == 0 {
		return diskrecord.Stamp{}
	}
	return diskrecord.Stamp{Epoch: 1, Sequence: sequence}
}

// makeBlock returns a block whose data depends on its index and its stamp.
func makeBlock(index int64, stamp diskrecord.Stamp) Block {
	pattern := appendStamp(binary.LittleEndian.AppendUint64([]byte("guest/io"), uint64(index)), stamp)
	return Block{Index: index, Stamp: stamp, Data: bytes.Repeat(pattern, BlockSize/len(pattern))}
}

func makeBatch(sequence uint64, indexes ...int64) Batch {
	batch := Batch{Stamp: makeStamp(sequence), Previous: makeStamp(sequence - 1)}
	for _, index := range indexes {
		batch.Blocks = append(batch.Blocks, makeBlock(index, batch.Stamp))
	}
	return batch
}

func makeDiscard(sequence uint64, first, count int64) Batch {
	batch := makeBatch(sequence)
	batch.Ranges = []BlockRange{{First: first, Count: count, Stamp: batch.Stamp}}
	return batch
}

func listIndexes(first, end int64) (indexes []int64) {
	for index := first; index < end; index++ {
		indexes = append(indexes, index)
	}
	return indexes
}

func writeBatches(t testing.TB, replica *Replica, batches ...Batch) {
	t.Helper()
	for _, batch := range batches {
		requireNoError(t, replica.WriteBatch(t.Context(), testVersion, batch, false))
	}
}

func readAllBlocks(t testing.TB, replica *Replica) []Block {
	t.Helper()
	blocks, _, err := replica.ReadBlocks(0, testBlockCount)
	requireNoError(t, err)
	return blocks
}

// readSequences returns the batch that wrote each block with data.
func readSequences(t testing.TB, replica *Replica) map[int64]uint64 {
	t.Helper()
	sequences := make(map[int64]uint64)
	for _, block := range readAllBlocks(t, replica) {
		if !block.IsIntact() || block.Data != nil && !isSameBlock(block, makeBlock(block.Index, block.Stamp)) {
			t.Fatalf("block %d with stamp %s is not intact", block.Index, block.Stamp)
		}
		if block.Data != nil {
			sequences[block.Index] = block.Stamp.Sequence
		}
	}
	return sequences
}

func isSameBlock(a, b Block) bool {
	return a.Index == b.Index && a.Stamp == b.Stamp && a.Corrupt == b.Corrupt && a.Unavailable == b.Unavailable && bytes.Equal(a.Data, b.Data)
}

func summarizeReplica(t testing.TB, replica *Replica) Summary {
	t.Helper()
	summary, err := replica.SummarizeExtents(0, 1<<20)
	requireNoError(t, err)
	return summary
}

// requireEqualReplicas compares blocks, stamps and digests.
func requireEqualReplicas(t testing.TB, actual, expected *Replica) {
	t.Helper()
	expectedBlocks := readAllBlocks(t, expected)
	for index, block := range readAllBlocks(t, actual) {
		if !isSameBlock(block, expectedBlocks[index]) {
			t.Fatalf("block %d has stamp %s (intact: %t), expected the value with stamp %s", index, block.Stamp, block.IsIntact(), expectedBlocks[index].Stamp)
		}
	}
	listDigests := func(replica *Replica) []ExtentSummary {
		return slices.DeleteFunc(summarizeReplica(t, replica).Extents, func(listed ExtentSummary) bool { return listed.Digest == 0 })
	}
	if !slices.Equal(listDigests(actual), listDigests(expected)) {
		t.Fatalf("extents are %v, expected %v", listDigests(actual), listDigests(expected))
	}
}

// stageFrom performs all steps of a copy but the last.
func stageFrom(t testing.TB, target, source *Replica, extent int64, limit diskrecord.Stamp, policy LossPolicy) []StagedExtent {
	t.Helper()
	inventory, err := target.InspectExtent(extent, limit)
	requireNoError(t, err)
	var staged StagedExtent
	requireNoError(t, source.ReadDifference(inventory, func(difference Difference) error {
		expected, sent := EncodeMessage(difference.Status, difference.Blocks), difference.EncodeInPlace(AppendHeader(nil, difference.Status))
		if !bytes.Equal(sent, expected) {
			t.Fatalf("EncodeInPlace and EncodeMessage differ for extent %d", extent)
		}
		received, err := inventory.ReserveResponse(len(sent))
		requireNoError(t, err)
		defer inventory.ReleaseResponse()
		status, blocks, err := DecodeMessage[Status](append(received[:0], sent...))
		requireNoError(t, err)
		staged, err = target.StageExtent(inventory, blocks, status.Progress, policy)
		return err
	}))
	return []StagedExtent{staged}
}

// copyAllExtents returns the number of blocks that are still missing.
func copyAllExtents(t testing.TB, target, source *Replica, limit diskrecord.Stamp, policy LossPolicy) (missingCount int) {
	t.Helper()
	for extent := range target.GetExtentCount() {
		staged := stageFrom(t, target, source, extent, limit, policy)
		requireNoError(t, target.CommitExtents(t.Context(), staged))
		missingCount += len(staged[0].Missing)
	}
	return missingCount
}

func readFiles(t testing.TB, d directory) map[string][]byte {
	t.Helper()
	names, _ := d.fs.List(d.path) // A missing directory has no files.
	contents := make(map[string][]byte)
	for _, name := range names {
		var err error
		contents[name], err = d.readFile(name)
		requireNoError(t, err)
	}
	return contents
}

// corruptBlock changes the stored data of a block.
func corruptBlock(t testing.TB, replica *Replica, index int64) {
	t.Helper()
	replica.mu.RLock()
	defer replica.mu.RUnlock()
	file, offset := replica.files.locateSlot(replica.table.getRow(index / ExtentBlockCount).Slot)
	requireNoError(t, file.writeRange([]byte("corrupt"), offset+getOffsetInSlot(index)+100))
}
