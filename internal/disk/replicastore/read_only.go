package replicastore

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A replay writes, so it fails for as long as a file system is full or read-only. The engine then replays
// into memory, and serves the result without accepting a record. See journal/disks/read-only-replicas.md.

func isWriteFailure(err error) bool {
	return slices.ContainsFunc([]error{syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS, syscall.EIO}, func(cause error) bool { return errors.Is(err, cause) })
}

// GetWriteError returns nil while the replicas accept changes, and otherwise an ErrStorageFailed.
func (e *Engine) GetWriteError() error {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.journal.getError()
}

// overlayFS opens files whose writes stay in memory, and fail once journal has stopped.
type overlayFS struct {
	vfs.FS
	journal *journal
}

// OpenReadWrite returns an empty file in memory if path does not exist.
func (o overlayFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := o.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = vfs.NewMem().OpenReadWrite(o.PathBase(path), category)
	}
	if err != nil {
		return nil, err
	}
	// The replays that follow run beside this one's replicas, and must find the same content.
	_, _ = file.SyncData(), dropCachedPages(file)
	return &overlayFile{File: file, journal: o.journal, blocks: map[int64][]byte{}}, nil
}

// overlayFile requires offsets and lengths that are multiples of BlockSize. It is safe for concurrent
// use once journal has stopped.
type overlayFile struct {
	vfs.File
	journal *journal
	// blocks has the written blocks by offset.
	blocks map[int64][]byte
}

func (f *overlayFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.journal.getError(); err != nil {
		return 0, err
	}
	for start := 0; start < len(data); start += BlockSize {
		f.blocks[offset+int64(start)] = slices.Clone(data[start : start+BlockSize])
	}
	return len(data), nil
}

func (f *overlayFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := readPadded(f.File, buffer, offset); err != nil {
		return 0, err
	}
	for start := 0; start < len(buffer); start += BlockSize {
		copy(buffer[start:], f.blocks[offset+int64(start)])
	}
	return len(buffer), nil
}

// Fd keeps direct I/O from bypassing the blocks in memory.
func (f *overlayFile) Fd() uintptr                  { return vfs.InvalidFd }
func (f *overlayFile) Preallocate(_, _ int64) error { return nil }
func (f *overlayFile) SyncData() error              { return nil }

// lockDirectory excludes replays until unlock is called. It does not wait for a stalled one.
func (e *Engine) lockDirectory(ctx context.Context, timeout time.Duration) (unlock func(), err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, errStalled)
	defer cancel()
	if e.directoryLock.Acquire(ctx, 1) != nil {
		return nil, context.Cause(ctx)
	}
	return func() { e.directoryLock.Release(1) }, nil
}

// deleteWithoutRecord frees the space that a record would need. An empty file, which needs no block, then marks the deletion
// until the next manifest. If the process ends without either, the replica returns with every written extent damaged.
func (r *Replica) deleteWithoutRecord(ctx context.Context, deletion *change, prepare prepareFunc) error {
	unlock, err := r.engine.lockDirectory(ctx, stallTimeout)
	if err != nil {
		return err
	}
	defer unlock()
	status, err := r.GetStatus()
	if err == nil {
		_, err = prepare(&status)
	}
	if err != nil {
		return err
	}
	// A replica that cannot be unlinked stays in service, because its evidence may not hold at the next replay.
	if err := r.engine.directory.removeReplicaFiles(deletion.permit, r.identity.FileID, r.GetDisk()); err != nil {
		return r.describeStorageFailure(err)
	}
	r.engine.unrecordedDeletions = append(r.engine.unrecordedDeletions, r.identity)
	if err := r.engine.directory.createDeletionMarker(r.identity.FileID); err != nil {
		r.engine.config.Logger.Warn("the deletion of a disk replica is not durable yet", "disk", r.GetDisk(), "error", err)
	}
	return r.applyChange(deletion)
}

// inheritState makes previous fail, and takes over what it knew beyond its files. No other goroutine has r.
func (r *Replica) inheritState(previous *Replica) {
	previous.submitMu.Lock()
	previous.setError(previous.journal.getError())
	previous.submitMu.Unlock()
	if successor, predecessor := r.copy.Load(), previous.copy.Load(); successor != nil && predecessor != nil {
		successor.inheritIncarnation(predecessor)
	}
}
