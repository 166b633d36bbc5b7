package multiraft

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// logFailureFS reports an error of a write-ahead log to the store instead of Pebble, which ends the process with an
// unrecoverable error if it meets one while it rotates the log. Every later call of the store returns that error, so
// nothing is acknowledged. No log is written or created afterwards, so the damaged tail stays the last one.
type logFailureFS struct {
	vfs.FS
	store *store
}

func (f logFailureFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(name, func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f logFailureFS) ReuseForWrite(oldName, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(name, func() (vfs.File, error) { return f.FS.ReuseForWrite(oldName, name, category) })
}

func (f logFailureFS) openFile(name string, open func() (vfs.File, error)) (vfs.File, error) {
	if !strings.HasSuffix(name, ".log") {
		return open()
	}
	file := logFile{store: f.store}
	err := file.runUnlessFailed(func() error {
		opened, err := open()
		if err == nil {
			file.File = opened
		}
		return err
	})
	if file.File == nil {
		file.File, err = vfs.NewMem().Create("discarded", vfs.WriteCategoryUnspecified)
	}
	return file, err
}

func (f logFailureFS) Unwrap() vfs.FS { return f.FS }

type logFile struct {
	vfs.File
	store *store
}

// runUnlessFailed always returns nil.
func (f logFile) runUnlessFailed(operation func() error) error {
	if f.store.health.Err() == nil {
		if err := operation(); err != nil {
			f.store.recordFailure(err)
		}
	}
	return nil
}

func (f logFile) Write(data []byte) (int, error) {
	return len(data), f.runUnlessFailed(func() error {
		_, err := f.File.Write(data)
		return err
	})
}

func (f logFile) Sync() error     { return f.runUnlessFailed(f.File.Sync) }
func (f logFile) SyncData() error { return f.runUnlessFailed(f.File.SyncData) }

func (f logFile) SyncTo(length int64) (isFullSync bool, _ error) {
	_ = f.runUnlessFailed(func() (err error) {
		isFullSync, err = f.File.SyncTo(length)
		return err
	})
	return isFullSync, nil
}

func (f logFile) Close() error {
	if err := f.File.Close(); err != nil {
		f.store.recordFailure(err)
	}
	return nil
}
