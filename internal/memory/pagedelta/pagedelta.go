// Package pagedelta encodes a page as the blocks that differ from an older version on another host.
//
// The host that has the old version sends its signature. The host that has the new version answers
// with a patch, so it stores neither old pages nor their hashes. Integers are little-endian:
//
//	signature: one uint32 hash per block
//	patch:     block mask (uint32) | hash of the new page (uint64) | the blocks of the mask
//
// A signature is only a hint. A patched page counts only if it has the hash in the patch, so a
// collision of block hashes, or an old version that is damaged or has changed, costs only time.
package pagedelta

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/zeebo/xxh3"

	"evac/internal/memory"
)

const (
	// BlockBytes is the unit of a patch; journal/migration/page-deltas.md explains the size.
	BlockBytes = 128
	blockCount = memory.PageSize / BlockBytes
	// SignatureBytes is the length of a signature.
	SignatureBytes = 4 * blockCount
	// HeaderBytes is the length of a patch without blocks.
	HeaderBytes = 12
)

// Codec must have the same Seed on both hosts. Each transfer should draw a new one.
type Codec struct{ Seed uint64 }

func getBlock(page []byte, index int) []byte { return page[index*BlockBytes:][:BlockBytes] }

func (c Codec) hashBlock(page []byte, index int) uint32 {
	return uint32(xxh3.HashSeed(getBlock(page, index), c.Seed))
}

func (c Codec) hashPage(page []byte) uint64 { return xxh3.HashSeed(page[:memory.PageSize], c.Seed) }

// AppendSignature appends the signature of page.
func (c Codec) AppendSignature(buffer, page []byte) []byte {
	for index := range blockCount {
		buffer = binary.LittleEndian.AppendUint32(buffer, c.hashBlock(page, index))
	}
	return buffer
}

// AppendPatch appends the patch from the version that has signature to page, which must not change
// during the call. The patch is shorter than a page. If every block differs, it appends nothing and returns false.
func (c Codec) AppendPatch(buffer, page, signature []byte) ([]byte, bool) {
	var mask uint32
	for index := range blockCount {
		if c.hashBlock(page, index) != binary.LittleEndian.Uint32(signature[4*index:]) {
			mask |= 1 << index
		}
	}
	if bits.OnesCount32(mask) == blockCount {
		return buffer, false
	}
	return c.appendBlocks(buffer, page, mask), true
}

func (c Codec) appendBlocks(buffer, page []byte, mask uint32) []byte {
	buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(buffer, mask), c.hashPage(page))
	for ; mask != 0; mask &= mask - 1 {
		buffer = append(buffer, getBlock(page, bits.TrailingZeros32(mask))...)
	}
	return buffer
}

// SplitPatch returns the patch at the start of data, and the bytes after it.
func SplitPatch(data []byte) (patch, rest []byte, err error) {
	length := HeaderBytes
	if len(data) >= length {
		length += BlockBytes * bits.OnesCount32(binary.LittleEndian.Uint32(data))
	}
	if len(data) < length {
		return nil, nil, fmt.Errorf("page patch has %d bytes, expected %d", len(data), length)
	}
	return data[:length], data[length:], nil
}

// MatchesPage reports whether page already is the version that patch, from SplitPatch, leads to.
func (c Codec) MatchesPage(page, patch []byte) bool {
	return c.hashPage(page) == binary.LittleEndian.Uint64(patch[4:])
}

// ApplyPatch writes the blocks of patch, from SplitPatch, to page. If it returns false, page is
// neither the old nor the new version.
func (c Codec) ApplyPatch(page, patch []byte) bool {
	blocks := patch[HeaderBytes:]
	for mask := binary.LittleEndian.Uint32(patch); mask != 0; mask &= mask - 1 {
		blocks = blocks[copy(getBlock(page, bits.TrailingZeros32(mask)), blocks):]
	}
	return c.MatchesPage(page, patch)
}
