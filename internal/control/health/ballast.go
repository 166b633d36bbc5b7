package health

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"evac/internal/base/durable"
	"evac/internal/base/removal"
)

const (
	ballastFileName = "ballast"
	// The ballast has maxBallastBytes, or the size of its file system divided by ballastDivisor if that is less.
	maxBallastBytes = 32 << 20
	ballastDivisor  = 16
	// ballastStepBytes is small, because other writers take what one write leaves of it.
	ballastStepBytes = 128 << 10
	// writeProbeBytes at the start of the file are never released.
	writeProbeBytes = 4096
)

// Ballast is a file without content that holds space for the Raft store, whose failure would end the agent and its
// guests, and for the marks of the disk replicas, without which those refuse writes. The space is released only to a write that has failed: whatever filled the
// file system would take it if it were released at a threshold. It is safe for concurrent use.
type Ballast struct {
	file      vfs.File
	fullBytes int64

	mu        sync.Mutex
	sizeBytes int64
}

// OpenBallast opens or creates the ballast of directory. The caller must call Close.
func OpenBallast(files vfs.FS, directory string) (*Ballast, error) {
	file, err := durable.OpenFile(files, files.PathJoin(directory, ballastFileName))
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	b := &Ballast{file: file, sizeBytes: info.Size()}
	if usage, err := files.GetDiskUsage(directory); err == nil && file.Fd() != vfs.InvalidFd {
		b.fullBytes = int64(min(maxBallastBytes, usage.TotalBytes/ballastDivisor))
		// This also fills the holes that a sparse copy of the directory has.
		b.allocateSpace()
	}
	return b, nil
}

// Close keeps the file.
func (b *Ballast) Close() error { return b.file.Close() }

func (b *Ballast) allocateSpace() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := unix.Fallocate(int(b.file.Fd()), 0, 0, b.fullBytes); err == nil {
		b.sizeBytes = max(b.sizeBytes, b.fullBytes)
	} else if errors.Is(err, errors.ErrUnsupported) {
		b.fullBytes = 0
	}
}

func (b *Ballast) getMissingBytes() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return max(b.fullBytes-b.sizeBytes, 0)
}

// releaseSpace reports whether it has freed any.
func (b *Ballast) releaseSpace() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.sizeBytes <= writeProbeBytes {
		return false
	}
	b.sizeBytes = max(b.sizeBytes-ballastStepBytes, writeProbeBytes)
	return removal.BallastFiles.TruncateFile(b.file, b.sizeBytes) == nil
}

func isOutOfSpace(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

func (b *Ballast) retryWhileFull(operation func() error) error {
	for {
		if err := operation(); !isOutOfSpace(err) || !b.releaseSpace() {
			return err
		}
	}
}

// probeWrite overwrites and syncs one block.
func (b *Ballast) probeWrite() error {
	if _, err := b.file.WriteAt(make([]byte, writeProbeBytes), 0); err != nil {
		return err
	}
	return b.file.SyncData()
}

// WrapFS returns files with creations and writes that use up the ballast before they fail for lack of space.
func (b *Ballast) WrapFS(files vfs.FS) vfs.FS { return ballastFS{files, b} }

type ballastFS struct {
	vfs.FS
	ballast *Ballast
}

func (f ballastFS) openFile(open func() (vfs.File, error)) (vfs.File, error) {
	opened := ballastFile{ballast: f.ballast}
	if err := f.ballast.retryWhileFull(func() (err error) {
		opened.File, err = open()
		return err
	}); err != nil {
		return nil, err
	}
	return opened, nil
}

func (f ballastFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.Create(path, category) })
}

func (f ballastFS) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.ReuseForWrite(oldPath, newPath, category) })
}

func (f ballastFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.OpenReadWrite(path, category, options...) })
}

// ballastFile does not repeat a sync, because a failed one may have dropped its data.
type ballastFile struct {
	vfs.File
	ballast *Ballast
}

func (f ballastFile) Write(data []byte) (writtenBytes int, err error) {
	err = f.ballast.retryWhileFull(func() error {
		byteCount, err := f.File.Write(data[writtenBytes:])
		writtenBytes += byteCount
		return err
	})
	return writtenBytes, err
}

func (f ballastFile) WriteAt(data []byte, offset int64) (writtenBytes int, err error) {
	err = f.ballast.retryWhileFull(func() (err error) {
		writtenBytes, err = f.File.WriteAt(data, offset)
		return err
	})
	return writtenBytes, err
}

func (f ballastFile) Preallocate(offset, length int64) error {
	return f.ballast.retryWhileFull(func() error { return f.File.Preallocate(offset, length) })
}
