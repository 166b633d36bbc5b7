package replicastore

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
)

const (
	// The disk has two table chunks, and ends within an extent.
	copyBlockCount = (chunkRowCount+9)*ExtentBlockCount + 40
	copySizeBytes  = copyBlockCount * BlockSize
)

var testWriter = diskrecord.Writer{Epoch: 1}

func newCopyConfig(fileSystem vfs.FS) Config {
	return Config{FS: fileSystem, Directory: testDirectory, CapacityBytes: 4 * copySizeBytes, SegmentBytes: 64 * BlockSize}
}

// openCopy returns the copy of disk 1, which it creates with sizeBytes if there is none.
func openCopy(t testing.TB, fileSystem vfs.FS, sizeBytes int64) *Copy {
	t.Helper()
	return openCopyWithConfig(t, newCopyConfig(fileSystem), sizeBytes)
}

func openCopyWithConfig(t testing.TB, config Config, sizeBytes int64) *Copy {
	t.Helper()
	c, err := openEngineWithConfig(t, config).CreateCopy(t.Context(), 1, sizeBytes)
	requireNoError(t, err)
	return c
}

func createTestCopy(t testing.TB) *Copy {
	t.Helper()
	return openCopy(t, vfs.NewMem(), copySizeBytes)
}

// reopenCopy closes the engine of c and returns the copy after a replay.
func reopenCopy(t testing.TB, c *Copy) *Copy {
	t.Helper()
	c.replica.engine.Close()
	return openCopyWithConfig(t, c.replica.engine.config, BlockSize)
}

func getCopyStatus(t testing.TB, c *Copy) CopyStatus {
	t.Helper()
	status, err := c.GetStatus()
	requireNoError(t, err)
	return status
}

func makeEntry(sequence uint64, indexes ...int64) LogEntry {
	batch := makeBatch(sequence, indexes...)
	return LogEntry{Stamp: batch.Stamp, Previous: batch.Previous, Blocks: batch.Blocks}
}

func makeDiscardEntry(sequence uint64, first, count int64) LogEntry {
	entry := makeEntry(sequence)
	entry.Discards = []BlockRange{{First: first, Count: count, Stamp: entry.Stamp}}
	return entry
}

// appendEntries leaves entries pending.
func appendEntries(t testing.TB, c *Copy, entries ...LogEntry) {
	t.Helper()
	for _, entry := range entries {
		requireNoError(t, c.Append(t.Context(), entry.Stamp.GetWriter(), diskrecord.Stamp{}, entry))
	}
}

func commitEntries(t testing.TB, c *Copy, entries ...LogEntry) {
	t.Helper()
	appendEntries(t, c, entries...)
	requireNoError(t, c.Commit(t.Context(), entries[len(entries)-1].Stamp))
}

// describeBlockAt returns the sequence of the value of a block, "zero at" that sequence, "corrupt" or "unavailable".
func describeBlockAt(t testing.TB, c *Copy, commitPoint uint64, index int64) string {
	t.Helper()
	blocks, err := c.ReadBlocks(makeStamp(commitPoint), index, 1)
	requireNoError(t, err)
	switch block := blocks[0]; {
	case block.Corrupt:
		return "corrupt"
	case block.Unavailable:
		return "unavailable"
	case len(block.Data) == 0:
		return fmt.Sprint("zero at ", block.Stamp.Sequence)
	case !isSameBlock(block, makeBlock(index, block.Stamp)):
		return "wrong data"
	}
	return fmt.Sprint(blocks[0].Stamp.Sequence)
}

func requireBlocksAt(t testing.TB, c *Copy, commitPoint uint64, expected map[int64]string) {
	t.Helper()
	for index, description := range expected {
		if actual := describeBlockAt(t, c, commitPoint, index); actual != description {
			t.Errorf("block %d at commit point %d is %q, expected %q", index, commitPoint, actual, description)
		}
	}
}

// listNeededWrites returns the holes and the lost blocks of c.
func listNeededWrites(c *Copy) (coverage.Set, error) {
	status, err := c.GetStatus()
	if err != nil {
		return nil, err
	}
	lost, err := c.ListLostBlocks(0, coverage.EndOfDisk)
	return lost.Union(status.Coverage.Holes), err
}

// transferOffer passes the answer to request through its wire form.
func transferOffer(source *Copy, request FillRequest) (Offer, error) {
	offer, err := source.ReadOffer(request)
	if err != nil {
		return offer, err
	}
	received, blocks, err := DecodeMessage[Offer](EncodeMessage(offer, offer.Blocks))
	received.Blocks = blocks
	return received, err
}

// fillCopy makes one pass over the needed writes of target, and returns the bytes of data that it has received.
func fillCopy(t testing.TB, target, source *Copy) (dataBytes int) {
	t.Helper()
	needed, err := listNeededWrites(target)
	requireNoError(t, err)
	for len(needed) > 0 {
		request := target.RequestFill(needed, MaxOfferBytes)
		offer, err := transferOffer(source, request)
		requireNoError(t, err)
		requireNoError(t, target.MergeOffer(t.Context(), request, offer))
		for _, block := range offer.Blocks {
			dataBytes += len(block.Data)
		}
		needed = needed.SelectBlocks(offer.End, coverage.EndOfDisk)
	}
	return dataBytes
}
