package standby

import (
	"bytes"
	"context"
	"crypto/aes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/memory"
)

// Every write has the same plaintext, so a repeated keystream would repeat a ciphertext block.
func TestFilesHoldNoPlaintextAndRepeatNoKeystream(t *testing.T) {
	const pageCount = blockPages + 9
	plaintext := bytes.Repeat([]byte("guest page bytes"), blockBytes/aes.BlockSize)
	seen := map[[aes.BlockSize]byte]bool{[aes.BlockSize]byte(plaintext): true}
	for range 2 {
		file, err := createPageFile(vfs.NewMem(), testFileName, pageCount)
		requireSuccess(t, err)
		random, buffer, stored := rand.New(rand.NewPCG(1, 1)), newBlockBuffer(), make([]byte, pageCount*memory.PageSize)
		for range 12 * maxPageVersion {
			pages := selection{block: random.Uint32N(2), mask: random.Uint64N(1 << 9)}
			copy(buffer, plaintext)
			requireSuccess(t, file.writePages(pages, plaintext[:pages.getSizeBytes()], blockImage{buffer: buffer}))
			_, _ = file.file.ReadAt(stored, 0) // The file may be shorter.
			if bytes.Contains(stored, plaintext[:aes.BlockSize]) {
				t.Fatalf("the file has plaintext after a write of %+v", pages)
			}
			for _, page := range pages.appendPages(nil) {
				for ciphertext := range slices.Chunk(stored[page*memory.PageSize:][:memory.PageSize], aes.BlockSize) {
					if seen[[aes.BlockSize]byte(ciphertext)] {
						t.Fatalf("page %d repeats the ciphertext %x", page, ciphertext)
					}
					seen[[aes.BlockSize]byte(ciphertext)] = true
				}
			}
			written := selection{block: pages.block, mask: file.getWrittenMask(pages.block)}
			if actual, err := file.readPages(written, buffer); err != nil || !bytes.Equal(actual, plaintext[:written.getSizeBytes()]) || pages.mask&^written.mask != 0 {
				t.Fatalf("the pages %+v do not decrypt after a write of %+v: %v", written, pages, err)
			}
		}
		if version := file.getVersion(0); version.generation < 2 || file.getWrittenMask(0) != 1<<9-1 {
			t.Errorf("block 0 has the version %+v, expected 9 pages and at least generation 2", version)
		}
		requireSuccess(t, file.removeFile(context.Background()))
	}
}

func BenchmarkBlockEncryption(b *testing.B) {
	key, err := newFileCipher()
	requireSuccess(b, err)
	pages, buffer := selection{mask: ^uint64(0)}, newBlockBuffer()
	var version blockVersion
	version.advancePages(pages.mask)
	version.advancePages(0x0101010101010101)
	b.SetBytes(blockBytes)
	for b.Loop() {
		version.applyKeystream(key, pages, buffer)
	}
}
