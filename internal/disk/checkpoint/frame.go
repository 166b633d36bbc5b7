package checkpoint

import (
	"fmt"
	"slices"

	"github.com/klauspost/compress/snappy"

	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
)

// A frame ends with the extent that takes it to one of these sizes.
const (
	minFrameDataBytes  = 128 << 10
	minFrameRangeCount = 2048
)

// frameEntry locates a frame, which has blocks of the extents from First up to End.
type frameEntry struct {
	_                   struct{} `cbor:",toarray"`
	First, End          int64
	Offset, LengthBytes int64
}

type frameHeader struct {
	// Discards each lie within one extent, and include the corrupt blocks.
	Discards []replicastore.BlockRange `cbor:"1,keyasint,omitempty"`
}

// frameBuilder collects the blocks of a frame. The zero value is empty.
type frameBuilder struct {
	header     frameHeader
	blocks     []replicastore.Block
	first, end int64
	message    []byte
}

func (f *frameBuilder) isEmpty() bool { return len(f.blocks)+len(f.header.Discards) == 0 }

func (f *frameBuilder) isFull() bool {
	return len(f.blocks)*blockSize >= minFrameDataBytes || len(f.header.Discards) >= minFrameRangeCount
}

// addExtent retains the data of blocks.
func (f *frameBuilder) addExtent(extent int64, blocks []replicastore.Block) {
	if f.end = extent + 1; f.isEmpty() {
		f.first = extent
	}
	for position, block := range blocks {
		switch {
		case len(block.Data) > 0:
			f.blocks = append(f.blocks, block)
		case position > 0 && len(blocks[position-1].Data) == 0 && blocks[position-1].Index+1 == block.Index && blocks[position-1].Stamp == block.Stamp &&
			blocks[position-1].Corrupt == block.Corrupt:
			f.header.Discards[len(f.header.Discards)-1].Count++
		default:
			f.header.Discards = append(f.header.Discards, replicastore.BlockRange{First: block.Index, Count: 1, Stamp: block.Stamp, Corrupt: block.Corrupt})
		}
	}
}

// appendFrame appends the frame to object, and empties f.
func (f *frameBuilder) appendFrame(object []byte) ([]byte, frameEntry) {
	f.message = replicastore.AppendBlocks(replicastore.AppendHeader(f.message[:0], f.header), f.blocks)
	object = slices.Grow(object, snappy.MaxEncodedLen(len(f.message)))
	compressed := snappy.Encode(object[len(object):cap(object)], f.message)
	entry := frameEntry{First: f.first, End: f.end, Offset: int64(len(object)), LengthBytes: int64(len(compressed))}
	f.header, f.blocks = frameHeader{}, nil
	return object[:len(object)+len(compressed)], entry
}

func parseFrame(compressed []byte) (header frameHeader, blocks []replicastore.Block, err error) {
	message, err := decompressData(compressed)
	if err == nil {
		header, blocks, err = replicastore.DecodeMessage[frameHeader](message)
	}
	if err != nil {
		return frameHeader{}, nil, fmt.Errorf("%w: %w", objectstore.ErrDamaged, err)
	}
	return header, blocks, nil
}

// decodeFrame returns the blocks of the extents from first up to end, in no particular order.
func decodeFrame(compressed []byte, first, end int64) ([]replicastore.Block, error) {
	header, blocks, err := parseFrame(compressed)
	if err != nil {
		return nil, err
	}
	isOutside := func(index int64) bool {
		return index < first*replicastore.ExtentBlockCount || index >= end*replicastore.ExtentBlockCount
	}
	for _, discard := range header.Discards {
		for offset := int64(0); offset < min(discard.Count, replicastore.ExtentBlockCount) && !isOutside(discard.First); offset++ {
			blocks = append(blocks, replicastore.Block{Index: discard.First + offset, Stamp: discard.Stamp, Corrupt: discard.Corrupt})
		}
	}
	return slices.DeleteFunc(blocks, func(block replicastore.Block) bool { return isOutside(block.Index) }), nil
}
