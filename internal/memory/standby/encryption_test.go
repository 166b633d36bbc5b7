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

// The buffers of an upload come from a pool, so they start with the plaintext of other guests.
func TestWritesThroughImagesLeakNoBufferAndKeepOtherPages(t *testing.T) {
	const pageCount = blockPages + 9
	foreign := bytes.Repeat([]byte("foreign VM bytes"), blockBytes/aes.BlockSize)
	for seed := range uint64(8) {
		file, err := createPageFile(vfs.NewMem(), testFileName, pageCount)
		requireSuccess(t, err)
		random, expected, stored := rand.New(rand.NewPCG(seed, 1)), make([]byte, pageCount*memory.PageSize), make([]byte, pageCount*memory.PageSize)
		newPooledBuffer := func() []byte { return append(newBlockBuffer()[:0], foreign...) }
		selectPages := func(block uint32) selection {
			mask := random.Uint64() >> (block * (blockPages - 9))
			for range random.IntN(4) {
				mask &= random.Uint64()
			}
			return selection{block: block, mask: mask | 1<<4}
		}
		getExpected := func(pages selection) (contents []byte) {
			for _, page := range pages.appendPages(nil) {
				contents = append(contents, expected[page*memory.PageSize:][:memory.PageSize]...)
			}
			return contents
		}
		writePages := func(pages selection, image blockImage) {
			for _, page := range pages.appendPages(nil) {
				copy(expected[page*memory.PageSize:], bytes.Repeat(append([]byte("this VM's bytes"), byte(random.Uint32())), memory.PageSize/aes.BlockSize))
			}
			requireSuccess(t, file.writePages(pages, getExpected(pages), image))
		}
		for step := range 3 * maxPageVersion {
			queried, contents := selectPages(random.Uint32N(2)), newPooledBuffer()
			image, err := file.readImage(queried, contents, newPooledBuffer())
			if err != nil || !bytes.HasPrefix(contents, getExpected(queried)) {
				t.Fatalf("seed %d, step %d: the patch bases of %+v are wrong: %v", seed, step, queried, err)
			}
			if random.IntN(3) == 0 { // This write outdates the image.
				writePages(selectPages(queried.block), blockImage{buffer: newPooledBuffer()})
			}
			patched := selection{block: queried.block, mask: queried.mask & selectPages(queried.block).mask}
			writePages(patched, image)
			_, _ = file.file.ReadAt(stored, 0) // The file may be shorter.
			if bytes.Contains(stored, []byte("foreign VM")) || bytes.Contains(stored, []byte("this VM's")) {
				t.Fatalf("seed %d, step %d: the file has plaintext after a write of %+v", seed, step, patched)
			}
			all := selection{block: queried.block, mask: ^uint64(0) >> (queried.block * (blockPages - 9))}
			if actual, err := file.readPages(all, newPooledBuffer()); err != nil || !bytes.Equal(actual, getExpected(all)) {
				t.Fatalf("seed %d, step %d: block %d is wrong after a write of %+v: %v", seed, step, all.block, patched, err)
			}
		}
		requireSuccess(t, file.removeFile(t.Context()))
	}
}

func BenchmarkBlockEncryption(b *testing.B) {
	key, err := aes.NewCipher(newFileKey())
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
