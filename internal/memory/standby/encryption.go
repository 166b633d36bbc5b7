package standby

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"

	"evac/internal/memory"
)

// Files are encrypted with AES-256-CTR. Each has a random key that exists only in memory, so the
// disk of a revoked host reveals which pages were stored, but not their contents. The counter block is,
// in big-endian order:
//
//	generation of the block (uint32) | version of the page (uint32) | file offset / 16 (uint64)
//
// Every write of a page increases its version, and when that is exhausted, the whole block is written
// under the next generation. No keystream is thus used twice. The files carry no authentication tags,
// because the source's hash of each page decides whether the page is used.
const (
	keyBytes       = 32
	versionBits    = 4
	maxPageVersion = 1<<versionBits - 1
)

// blockVersion is the encryption state of one block. A page with version 0 was never written.
type blockVersion struct {
	generation uint32
	// pageVersions holds two pages per byte.
	pageVersions [blockPages / 2]byte
}

func newFileKey() []byte {
	key := make([]byte, keyBytes)
	_, _ = rand.Read(key) // It never returns an error.
	return key
}

func (v *blockVersion) getPageVersion(index int) byte {
	return v.pageVersions[index/2] >> (index % 2 * versionBits) & maxPageVersion
}

// selectPages returns the mask of the pages that have pageVersion.
func (v *blockVersion) selectPages(pageVersion byte) (mask uint64) {
	for index := range blockPages {
		if v.getPageVersion(index) == pageVersion {
			mask |= 1 << index
		}
	}
	return mask
}

// advancePages increases the versions of the pages of mask, which must be less than maxPageVersion.
func (v *blockVersion) advancePages(mask uint64) {
	for index := range blockPages {
		v.pageVersions[index/2] += byte(mask>>index&1) << (index % 2 * versionBits)
	}
}

// applyKeystream encrypts or decrypts pages, which lie at their offsets in buffer.
func (v *blockVersion) applyKeystream(key cipher.Block, pages selection, buffer []byte) {
	for offset, length := range pages.iterateRuns() {
		v.transformRun(key, pages.block, offset, buffer[offset:][:length], buffer[offset:])
	}
}

// transformRun fills output with the encryption or decryption of input, which starts at offset in block. It clears
// the pages that were never written.
func (v *blockVersion) transformRun(key cipher.Block, block uint32, offset int, output, input []byte) {
	for len(output) > 0 {
		pageVersion, length := v.getPageVersion(offset/memory.PageSize), memory.PageSize
		for length < len(output) && v.getPageVersion((offset+length)/memory.PageSize) == pageVersion {
			length += memory.PageSize
		}
		if pageVersion == 0 {
			clear(output[:length])
		} else {
			var counter [aes.BlockSize]byte
			binary.BigEndian.PutUint32(counter[:], v.generation)
			binary.BigEndian.PutUint32(counter[4:], uint32(pageVersion))
			binary.BigEndian.PutUint64(counter[8:], (uint64(block)*blockBytes+uint64(offset))/aes.BlockSize)
			cipher.NewCTR(key, counter[:]).XORKeyStream(output, input[:length])
		}
		offset, output, input = offset+length, output[length:], input[length:]
	}
}
