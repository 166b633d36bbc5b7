package standby

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
	"evac/internal/memory"
	"evac/internal/memory/migration"
)

const manifestEntryBytes = 16

// manifest describes a saved state. The VM's record has its SHA-256.
type manifest struct {
	// Seed keys the hashes of the pages.
	Seed uint64 `cbor:"1,keyasint,omitempty"`
	// Entries has, for each block of the memory, in little-endian order:
	//
	//	mask of the pages that may be non-zero (uint64) | hash of the hashes of those pages (uint64)
	Entries []byte `cbor:"2,keyasint,omitempty"`
	// GuestState is all that the guest needs besides its pages.
	GuestState []byte `cbor:"3,keyasint,omitempty"`
	// CompressionRatio is that of the guest's memory.Profile, or zero if it is unknown.
	CompressionRatio float64 `cbor:"4,keyasint,omitempty"`
}

// appendPageHashes appends hashBytes for each page of contents.
func appendPageHashes(hashes, contents []byte, seed uint64) []byte {
	for content := range slices.Chunk(contents, memory.PageSize) {
		hashes = binary.LittleEndian.AppendUint64(hashes, xxh3.HashSeed(content, seed))
	}
	return hashes
}

// appendBlock adds the entry of the next block.
func (f *manifest) appendBlock(mask uint64, pageHashes []byte) {
	f.Entries = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(f.Entries, mask), xxh3.Hash(pageHashes))
}

// decodeManifest returns ErrSavedStateLost unless encoded is the manifest of state, for a memory of pageCount pages.
func decodeManifest(encoded []byte, state vmrecord.SavedState, pageCount uint32) (decoded manifest, pages *memory.Bitmap, err error) {
	if sha256.Sum256(encoded) != state.Digest {
		return decoded, nil, fmt.Errorf("%w: its manifest has another digest", ErrSavedStateLost)
	}
	pages = memory.NewBitmap(pageCount)
	if decoded, err = wire.Decode[manifest](encoded); err != nil || len(decoded.Entries) != int(pages.GetWordCount())*manifestEntryBytes {
		return decoded, nil, fmt.Errorf("%w: its manifest does not describe %d pages", ErrSavedStateLost, pageCount)
	}
	for block := range pages.GetWordCount() {
		listed := selection{block: block, mask: binary.LittleEndian.Uint64(decoded.Entries[block*manifestEntryBytes:])}
		if listed.getEndPage() > uint64(pageCount) {
			return decoded, nil, fmt.Errorf("%w: block %d of its manifest exceeds %d pages", ErrSavedStateLost, block, pageCount)
		}
		addSelection(pages, listed)
	}
	return decoded, pages, nil
}

// estimateStateBytes returns the wire bytes of all pages of the encoded manifest. decodeManifest reports an invalid one.
func estimateStateBytes(encoded []byte) int64 {
	decoded, _ := wire.Decode[manifest](encoded)
	pageCount := 0
	for entries := decoded.Entries; len(entries) >= manifestEntryBytes; entries = entries[manifestEntryBytes:] {
		pageCount += bits.OnesCount64(binary.LittleEndian.Uint64(entries))
	}
	return migration.ConvertToWireBytes(memory.Profile{CompressionRatio: decoded.CompressionRatio}, int64(pageCount)*memory.PageSize)
}

// verifyBlock returns ErrSavedStateLost unless contents are the saved pages of block.
func (f *manifest) verifyBlock(block uint32, contents []byte) error {
	pageHashes := appendPageHashes(make([]byte, 0, blockPages*hashBytes), contents, f.Seed)
	if xxh3.Hash(pageHashes) != binary.LittleEndian.Uint64(f.Entries[block*manifestEntryBytes+8:]) {
		return fmt.Errorf("%w: block %d has another hash", ErrSavedStateLost, block)
	}
	return nil
}
