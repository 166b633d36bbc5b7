package replicastore

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"evac/internal/base/durable"
)

// minDirectBlockCount is the length from which a transfer bypasses the page cache. Cached bulk writes
// would delay the syncs of the guests' writes, and take memory from the guests.
const minDirectBlockCount = 32

// slotBuffer has the content of one slot, and the alignment that direct I/O requires.
type slotBuffer [slotBytes]byte

var slotBuffers = sync.Pool{New: func() any {
	storage := make([]byte, slotBytes+BlockSize)
	padding := -uintptr(unsafe.Pointer(&storage[0])) % BlockSize
	return (*slotBuffer)(storage[padding:])
}}

func acquireSlotBuffer() *slotBuffer { return slotBuffers.Get().(*slotBuffer) }
func (b *slotBuffer) releaseBuffer() { slotBuffers.Put(b) }
func (b *slotBuffer) getPage() *page { return (*page)(b[:]) }

// getBlocks takes the index of the first block in the disk or in the extent.
func (b *slotBuffer) getBlocks(first, count int64) []byte {
	return b[getOffsetInSlot(first):][:count*BlockSize]
}

func getOffsetInSlot(index int64) int64 { return (1 + index%ExtentBlockCount) * BlockSize }

// storageFile is a file whose failed sync is never followed by a successful one. It is safe for concurrent use.
type storageFile struct {
	vfs.File
	name   string
	direct directFile
	writes writeTimer
	// writeCount counts the finished writes.
	writeCount atomic.Uint64
	// syncLock is held during a sync, and guards the remaining fields.
	syncLock    chan struct{}
	syncedCount uint64
	// syncErr is kept because the kernel reports a failed writeback only once.
	syncErr error
}

// openStorageFile opens or creates a file, and drops its cached pages. After a failed writeback they
// can differ from the device, and on ext4 a rewrite of a cached page may never become readable.
func (d directory) openStorageFile(name string) (*storageFile, error) {
	file, err := durable.OpenFile(d.fs, d.getPath(name))
	if err != nil {
		return nil, err
	}
	f := &storageFile{File: file, name: name, syncLock: make(chan struct{}, 1)}
	length, err := f.getLength()
	if err == nil && length > 0 {
		// A killed process leaves unsynced writes, which must be durable before they are relied on.
		err = file.SyncData()
	}
	if err == nil {
		err = dropCachedPages(file)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", name, err), file.Close())
	}
	return f, nil
}

// dropCachedPages also disables readahead, which could cache a slot while it is being written directly.
func dropCachedPages(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	return errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM))
}

func (f *storageFile) getLength() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// Close closes both descriptors.
func (f *storageFile) Close() error {
	f.direct.closeIfUnused()
	return f.File.Close()
}

// readRange fills buffer. The bytes after the end of the file are zero.
func (f *storageFile) readRange(buffer []byte, offset int64) error {
	return readPadded(f.File, buffer, offset)
}

// readAligned is readRange for a part of a slotBuffer.
func (f *storageFile) readAligned(buffer []byte, offset int64) error {
	if len(buffer) >= minDirectBlockCount*BlockSize {
		if direct := f.direct.acquireFile(f.Fd(), f.name); direct != nil {
			defer f.direct.releaseFile()
			return readPadded(direct, buffer, offset)
		}
	}
	return f.readRange(buffer, offset)
}

func readPadded(source io.ReaderAt, buffer []byte, offset int64) error {
	length, err := source.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		clear(buffer[length:])
		return nil
	}
	return err
}

// writeRange writes to the page cache.
func (f *storageFile) writeRange(data []byte, offset int64) error {
	return f.writeTo(f.File, data, offset)
}

// writeAligned writes a part of a slotBuffer to the device.
func (f *storageFile) writeAligned(data []byte, offset int64) error {
	if direct := f.direct.acquireFile(f.Fd(), f.name); direct != nil {
		defer f.direct.releaseFile()
		return f.writeTo(direct, data, offset)
	}
	return f.writeRange(data, offset)
}

func (f *storageFile) writeTo(destination io.WriterAt, data []byte, offset int64) error {
	defer f.writeCount.Add(1)
	defer f.writes.endWrite(f.writes.beginWrite())
	if _, err := destination.WriteAt(data, offset); err != nil {
		return fmt.Errorf("write %d bytes at offset %d of %s: %w", len(data), offset, f.name, err)
	}
	return nil
}

// allocateRange keeps ext4 from choosing the size of the allocation. For a block of a large file it
// sets aside up to 8 MiB, so that scattered writes to sparse files use up the free space. Syncs then
// take minutes or fail with ENOSPC (journal/performance/wave-overload.md).
func (f *storageFile) allocateRange(offset int64, length int) {
	defer f.writes.endWrite(f.writes.beginWrite())
	_ = f.Preallocate(offset, int64(length)) // The write reports the errors that matter.
}

// syncWrites makes the finished writes durable. Concurrent calls share a sync.
func (f *storageFile) syncWrites() error {
	requiredCount := f.writeCount.Load()
	f.syncLock <- struct{}{}
	defer func() { <-f.syncLock }()
	if f.syncErr == nil && f.syncedCount < requiredCount {
		f.syncedCount = f.writeCount.Load()
		defer f.writes.endWrite(f.writes.beginWrite())
		if err := f.SyncData(); err != nil {
			f.syncErr = fmt.Errorf("sync %s: %w", f.name, err)
		}
	}
	return f.syncErr
}
