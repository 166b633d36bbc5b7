package standby

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"evac/internal/base/removal"
	"evac/internal/base/workqueue"
	"evac/internal/memory"
)

const (
	// maxSeparateRuns is the number of runs up to which separate writes are cheaper than reading
	// and writing the whole block.
	maxSeparateRuns = 3

	truncationStepBytes = 64 << 20
	truncationInterval  = 100 * time.Millisecond
)

// pageFile is the encrypted file of one copy. Calls of writePages must not overlap; all others may. A read of
// a page that is being written returns arbitrary bytes, which the hashes of a load detect.
type pageFile struct {
	fs        vfs.FS
	path      string
	pageCount uint32
	// isDropped makes reads and writes fail while the file waits for its removal.
	isDropped atomic.Bool
	rawKey    []byte
	key       cipher.Block

	versionMu sync.Mutex
	versions  []blockVersion

	// mu is held for reading during I/O, and for writing to set file to nil.
	mu   sync.RWMutex
	file vfs.File
}

func createPageFile(files vfs.FS, path string, pageCount uint32) (*pageFile, error) {
	return openPageFile(files, path, pageCount, newFileKey())
}

// openPageFile creates the file if it is missing. No page counts as written.
func openPageFile(files vfs.FS, path string, pageCount uint32, rawKey []byte) (*pageFile, error) {
	key, err := aes.NewCipher(rawKey)
	if err != nil {
		return nil, err
	}
	file, err := files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		if err := unix.Fchmod(int(descriptor), 0o600); err != nil {
			return nil, errors.Join(fmt.Errorf("set mode of %s: %w", path, err), file.Close(), removal.StandbyFiles.RemoveFile(files, path))
		}
		// The page cache would take the memory of guests, and its writeback would delay the syncs
		// of disk replicas. A file system without direct I/O refuses the flag and still works.
		_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)
	}
	versions := make([]blockVersion, (pageCount+blockPages-1)/blockPages)
	return &pageFile{fs: files, path: path, pageCount: pageCount, rawKey: rawKey, key: key, versions: versions, file: file}, nil
}

func (f *pageFile) getVersion(block uint32) blockVersion {
	f.versionMu.Lock()
	defer f.versionMu.Unlock()
	return f.versions[block]
}

// getWrittenMask returns the pages of block that were ever written.
func (f *pageFile) getWrittenMask(block uint32) uint64 {
	version := f.getVersion(block)
	return ^version.selectPages(0)
}

// newBlockBuffer returns blockBytes that are aligned for direct I/O.
func newBlockBuffer() []byte { return alignBlockBuffer(make([]byte, blockBytes+memory.PageSize)) }

// alignBlockBuffer returns a part of buffer, which has a page more than blockBytes.
func alignBlockBuffer(buffer []byte) []byte {
	return buffer[-uintptr(unsafe.Pointer(&buffer[0]))%memory.PageSize:][:blockBytes]
}

// takeFile makes all later reads and writes fail.
func (f *pageFile) takeFile() vfs.File {
	f.mu.Lock()
	defer f.mu.Unlock()
	file := f.file
	f.file = nil
	return file
}

// removeFile frees a large file in steps until ctx ends, because freeing it at once delays the
// syncs of other files by about 20 ms per GiB.
func (f *pageFile) removeFile(ctx context.Context) error {
	file := f.takeFile()
	if info, err := file.Stat(); err == nil {
		for size := info.Size() - truncationStepBytes; size > 0; size -= truncationStepBytes {
			if removal.StandbyFiles.TruncateFile(file, size) != nil || workqueue.Sleep(ctx, truncationInterval) != nil {
				break
			}
		}
	}
	return errors.Join(file.Close(), removal.StandbyFiles.RemoveFile(f.fs, f.path))
}

// getSpan returns the byte offsets in the block of the first page and of the end of the last page.
func (s selection) getSpan() (start, end int) {
	return bits.TrailingZeros64(s.mask) * memory.PageSize, bits.Len64(s.mask) * memory.PageSize
}

// readSpanLocked reads the ciphertext of pages to their offsets in buffer, and zeros beyond the end of the
// file. It reads the pages in between too, because one request is faster than several.
func (f *pageFile) readSpanLocked(pages selection, buffer []byte) error {
	if pages.mask == 0 {
		return nil
	}
	start, end := pages.getSpan()
	length, err := f.file.ReadAt(buffer[start:end], int64(pages.block)*blockBytes+int64(start))
	if errors.Is(err, io.EOF) {
		clear(buffer[start+length : end])
		return nil
	}
	return err
}

// readPages returns the contents of pages in a part of buffer, which is from newBlockBuffer.
func (f *pageFile) readPages(pages selection, buffer []byte) ([]byte, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if f.file == nil || f.isDropped.Load() {
		return nil, fmt.Errorf("read %s: %w", f.path, fs.ErrClosed)
	}
	if pages.mask == 0 {
		return nil, nil
	}
	version := f.getVersion(pages.block)
	if err := f.readSpanLocked(selection{block: pages.block, mask: pages.mask &^ version.selectPages(0)}, buffer); err != nil {
		return nil, err
	}
	version.applyKeystream(f.key, pages, buffer)
	start, _ := pages.getSpan()
	end := start
	for offset, length := range pages.iterateRuns() {
		if offset != end {
			copy(buffer[end:], buffer[offset:offset+length])
		}
		end += length
	}
	return buffer[start:end], nil
}

// isWrittenWhole reports whether a write of pages has so many runs that it replaces the whole block, which also
// keeps the file's extents long.
func (s selection) isWrittenWhole() bool {
	return bits.OnesCount64(s.mask&^(s.mask<<1)) > maxSeparateRuns || s.countPages() > blockPages/2
}

// blockImage is the buffer of one write.
type blockImage struct {
	// buffer is from newBlockBuffer.
	buffer []byte
	// version is nil unless buffer holds the ciphertext of the block that will be written, as of that version.
	version *blockVersion
}

// readImage is readPages into contents, and also returns the image of the block in buffer, which saves the next
// write its read. It must not overlap writePages.
func (f *pageFile) readImage(pages selection, contents, buffer []byte) (blockImage, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if f.file == nil || f.isDropped.Load() {
		return blockImage{}, fmt.Errorf("read %s: %w", f.path, fs.ErrClosed)
	}
	version := f.getVersion(pages.block)
	if err := f.readKeptPagesLocked(selection{block: pages.block, mask: ^version.selectPages(0)}, buffer); err != nil {
		return blockImage{}, err
	}
	for offset, length := range pages.iterateRuns() {
		version.transformRun(f.key, pages.block, offset, contents[:length], buffer[offset:])
		contents = contents[length:]
	}
	return blockImage{buffer: buffer, version: &version}, nil
}

// readKeptPagesLocked clears the rest of buffer, whose plaintext must not reach the file in place of an unwritten page.
func (f *pageFile) readKeptPagesLocked(kept selection, buffer []byte) error {
	start, end := kept.getSpan()
	clear(buffer[:min(start, end)])
	clear(buffer[end:])
	return f.readSpanLocked(kept, buffer)
}

// writePages stores contents by way of image.
func (f *pageFile) writePages(pages selection, contents []byte, image blockImage) error {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if f.file == nil || f.isDropped.Load() {
		return fmt.Errorf("write %s: %w", f.path, fs.ErrClosed)
	}
	blockOffset := int64(pages.block) * blockBytes
	buffer := image.buffer[:min(blockBytes, int64(f.pageCount)*memory.PageSize-blockOffset)]
	version := f.getVersion(pages.block)
	kept := selection{block: pages.block, mask: ^version.selectPages(0) &^ pages.mask}
	isExhausted := version.selectPages(maxPageVersion)&pages.mask != 0
	isWhole := isExhausted || pages.isWrittenWhole()
	if isWhole && (image.version == nil || *image.version != version) {
		if err := f.readKeptPagesLocked(kept, buffer); err != nil {
			return err
		}
	}
	for offset, length := range pages.iterateRuns() {
		contents = contents[copy(buffer[offset:offset+length], contents):]
	}
	if isExhausted {
		if version.generation == math.MaxUint32 {
			return fmt.Errorf("write %s: block %d has used all %d generations", f.path, pages.block, version.generation)
		}
		version.applyKeystream(f.key, kept, buffer)
		version, pages.mask = blockVersion{generation: version.generation + 1}, pages.mask|kept.mask
	}
	version.advancePages(pages.mask)
	version.applyKeystream(f.key, pages, buffer)
	f.versionMu.Lock()
	f.versions[pages.block] = version
	f.versionMu.Unlock()
	if isWhole {
		_, err := f.file.WriteAt(buffer, blockOffset)
		return err
	}
	for offset, length := range pages.iterateRuns() {
		if _, err := f.file.WriteAt(buffer[offset:offset+length], blockOffset+int64(offset)); err != nil {
			return err
		}
	}
	return nil
}
