package replicastore

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"testing"
	"testing/synctest"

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

func openEngine(t testing.TB, fileSystem vfs.FS) *Engine {
	t.Helper()
	return openEngineWithConfig(t, newTestConfig(fileSystem))
}

// openEngineWithConfig returns an engine that is closed at the end of the test at the latest. It panics outside a synctest bubble,
// because in real time a busy machine exceeds stallTimeout.
func openEngineWithConfig(t testing.TB, config Config) *Engine {
	t.Helper()
	synctest.Wait()
	engine, err := Open(config)
	requireNoError(t, err)
	t.Cleanup(engine.Close)
	return engine
}

// testBatch is one entry, or one batch of format version 3.
type testBatch struct {
	Stamp, Previous, Acknowledged diskrecord.Stamp
	Ranges                        []BlockRange
	Blocks                        []Block
}

// createReplica returns the files of the copy of disk, which it creates if there is none.
func createReplica(t testing.TB, engine *Engine, disk ids.VMID) *Replica {
	t.Helper()
	c, err := engine.CreateCopy(t.Context(), disk, testSizeBytes)
	requireNoError(t, err)
	return c.replica
}

func createTestReplica(t testing.TB) *Replica {
	t.Helper()
	return createReplica(t, openEngine(t, vfs.NewMem()), 1)
}

// reopenReplica closes the engine of replica and returns the replica after a replay.
func reopenReplica(t testing.TB, replica *Replica) *Replica {
	t.Helper()
	replica.engine.Close()
	reopened, err := openEngineWithConfig(t, replica.engine.config).GetReplica(replica.GetDisk())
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

func makeBatch(sequence uint64, indexes ...int64) testBatch {
	batch := testBatch{Stamp: makeStamp(sequence), Previous: makeStamp(sequence - 1)}
	for _, index := range indexes {
		batch.Blocks = append(batch.Blocks, makeBlock(index, batch.Stamp))
	}
	return batch
}

func makeDiscard(sequence uint64, first, count int64) testBatch {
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

// writeBatch stores and commits batch.
func writeBatch(ctx context.Context, replica *Replica, batch testBatch) error {
	if replica.NeedsConversion() {
		return replica.appendLegacyBatch(ctx, batch)
	}
	c, entry := replica.copy.Load(), LogEntry{Stamp: batch.Stamp, Previous: batch.Previous, Discards: batch.Ranges, Blocks: batch.Blocks}
	if err := c.Append(ctx, batch.Stamp.GetWriter(), diskrecord.Stamp{}, entry); err != nil {
		return err
	}
	return c.Commit(ctx, batch.Stamp)
}

func writeBatches(t testing.TB, replica *Replica, batches ...testBatch) {
	t.Helper()
	for _, batch := range batches {
		requireNoError(t, writeBatch(t.Context(), replica, batch))
	}
}

// readStoredBlocks returns the applied blocks of extent, with or without a proof.
func readStoredBlocks(t testing.TB, replica *Replica, extent int64) []Block {
	t.Helper()
	blocks, _, _, err := replica.readExtent(extent, acquireSlotBuffer(), selectAllBlocks)
	requireNoError(t, err)
	return blocks
}

func readAllBlocks(t testing.TB, replica *Replica) (blocks []Block) {
	t.Helper()
	for extent := range countExtents(testBlockCount) {
		blocks = append(blocks, readStoredBlocks(t, replica, extent)...)
	}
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
