package replicastore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
)

const (
	entrySize  = BlockSize / ExtentBlockCount
	extentSize = (1 + ExtentBlockCount) * BlockSize
	// A run of at least minLongRunLength blocks is usually continued, so the file system allocates it best.
	minLongRunLength = 32
)

var zeroBlock [BlockSize]byte

// blockFile is the sparse file of one replica. It is not safe for concurrent modification.
type blockFile struct {
	file vfs.File
	// allocated has one bit per extent that has been written.
	allocated []uint64
	// length is the end offset of the last block written.
	length int64
}

func getEntryOffset(index int64) int64 {
	return index/ExtentBlockCount*extentSize + index%ExtentBlockCount*entrySize
}

func getDataOffset(index int64) int64 {
	return index/ExtentBlockCount*extentSize + (1+index%ExtentBlockCount)*BlockSize
}

// computeChecksum returns zero for an unwritten block, so that a hole in the file is valid.
func computeChecksum(index int64, stamp diskrecord.Stamp, data []byte) uint64 {
	if stamp.IsZero() && bytes.Equal(data, zeroBlock[:]) {
		return 0
	}
	var identity [24]byte
	binary.LittleEndian.PutUint64(identity[:], uint64(index))
	binary.LittleEndian.PutUint64(identity[8:], uint64(stamp.Epoch))
	binary.LittleEndian.PutUint64(identity[16:], stamp.Sequence)
	return xxh3.Hash(data) ^ xxh3.Hash(identity[:])
}

func decodeStamp(entry []byte) diskrecord.Stamp {
	return diskrecord.Stamp{
		Epoch:    ids.Epoch(binary.LittleEndian.Uint64(entry)),
		Sequence: binary.LittleEndian.Uint64(entry[8:]),
	}
}

func (f *blockFile) isAllocated(extent int64) bool {
	return extent/64 < int64(len(f.allocated)) && f.allocated[extent/64]&(1<<(extent%64)) != 0
}

// findAllocatedExtent returns the lowest allocated extent that is not less than first.
func (f *blockFile) findAllocatedExtent(first int64) (int64, bool) {
	for extent := first; extent/64 < int64(len(f.allocated)); extent = (extent/64 + 1) * 64 {
		if word := f.allocated[extent/64] >> (extent % 64); word != 0 {
			return extent + int64(bits.TrailingZeros64(word)), true
		}
	}
	return 0, false
}

// writeBlocks writes valid blocks with two writes per contiguous run.
func (f *blockFile) writeBlocks(blocks []Block) error {
	var entries, data []byte
	for start := 0; start < len(blocks); {
		first := blocks[start].Index
		end := start + 1
		for end < len(blocks) && blocks[end].Index == first+int64(end-start) && blocks[end].Index%ExtentBlockCount != 0 {
			end++
		}
		entries, data = entries[:0], slices.Grow(data[:0], (end-start)*BlockSize)
		for _, block := range blocks[start:end] {
			content := block.Data
			if len(content) == 0 {
				content = zeroBlock[:]
			}
			checksum := computeChecksum(block.Index, block.Stamp, content)
			if block.Corrupt {
				checksum = ^checksum
			}
			for _, field := range [...]uint64{uint64(block.Stamp.Epoch), block.Stamp.Sequence, checksum, 0} {
				entries = binary.LittleEndian.AppendUint64(entries, field)
			}
			data = append(data, content...)
		}
		extent := first / ExtentBlockCount
		if end-start < minLongRunLength {
			if !f.isAllocated(extent) {
				f.allocateRange(extent*extentSize, BlockSize)
			}
			f.allocateRange(getDataOffset(first), len(data))
		}
		if _, err := f.file.WriteAt(data, getDataOffset(first)); err != nil {
			return fmt.Errorf("write block %d: %w", first, err)
		}
		if _, err := f.file.WriteAt(entries, getEntryOffset(first)); err != nil {
			return fmt.Errorf("write entry of block %d: %w", first, err)
		}
		for extent/64 >= int64(len(f.allocated)) {
			f.allocated = append(f.allocated, 0)
		}
		f.allocated[extent/64] |= 1 << (extent % 64)
		f.length = max(f.length, getDataOffset(first)+int64(len(data)))
		start = end
	}
	return nil
}

// allocateRange keeps ext4 from choosing the size of the allocation. For a block of a large file it
// sets aside up to 8 MiB, so that scattered writes to sparse files use up the free space. Syncs then
// take minutes or fail with ENOSPC (journal/wave-overload.md).
func (f *blockFile) allocateRange(offset int64, length int) {
	_ = f.file.Preallocate(offset, int64(length)) // The write reports the errors that matter.
}

// readBlocks reads count blocks from first on and verifies their checksums. A block that the
// device cannot read is corrupt.
func (f *blockFile) readBlocks(first, count int64) []Block {
	blocks := make([]Block, count)
	for index := range blocks {
		blocks[index].Index = first + int64(index)
	}
	for remaining := blocks; len(remaining) > 0; {
		runLength := min(int64(len(remaining)), ExtentBlockCount-remaining[0].Index%ExtentBlockCount)
		if f.isAllocated(remaining[0].Index / ExtentBlockCount) {
			f.readRun(remaining[:runLength])
		}
		remaining = remaining[runLength:]
	}
	return blocks
}

func (f *blockFile) readRun(run []Block) {
	entries, entryErr := f.readRange(getEntryOffset(run[0].Index), len(run)*entrySize)
	data, dataErr := f.readRange(getDataOffset(run[0].Index), len(run)*BlockSize)
	for position := range run {
		block, entry := &run[position], entries[position*entrySize:]
		content := data[position*BlockSize : (position+1)*BlockSize]
		block.Stamp = decodeStamp(entry)
		switch {
		case entryErr != nil || dataErr != nil,
			computeChecksum(block.Index, block.Stamp, content) != binary.LittleEndian.Uint64(entry[16:]):
			block.Corrupt = true
		case !block.Stamp.IsZero():
			block.Data = content
		}
	}
}

// readStamps returns the unverified stamps of extent, or nil if it is not allocated.
func (f *blockFile) readStamps(extent int64) ([]diskrecord.Stamp, error) {
	if !f.isAllocated(extent) {
		return nil, nil
	}
	entries, err := f.readRange(extent*extentSize, BlockSize)
	if err != nil {
		return nil, fmt.Errorf("read entries of extent %d: %w: %w", extent, ErrStorageFailed, err)
	}
	stamps := make([]diskrecord.Stamp, ExtentBlockCount)
	for position := range stamps {
		stamps[position] = decodeStamp(entries[position*entrySize:])
	}
	return stamps, nil
}

// readRange returns length bytes, of which those after the end of the file are zero.
func (f *blockFile) readRange(offset int64, length int) ([]byte, error) {
	buffer := make([]byte, length)
	_, err := f.file.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return buffer, err
}

func computeDigest(stamps []diskrecord.Stamp) uint64 {
	encoded := make([]byte, 0, ExtentBlockCount*16)
	for _, stamp := range stamps {
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(stamp.Epoch))
		encoded = binary.LittleEndian.AppendUint64(encoded, stamp.Sequence)
	}
	return xxh3.Hash(encoded)
}
