package replicastore

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// slowReleaseFS blocks, until released is closed, the operations in which a real file system frees
// the blocks of the first data file: a hole punch, and the later of its removal and its Close.
type slowReleaseFS struct {
	vfs.FS
	path           string
	isBlocking     atomic.Bool
	referenceCount atomic.Int32
	released       chan struct{}
}

type slowReleaseFile struct {
	vfs.File
	fileSystem *slowReleaseFS
}

func (f *slowReleaseFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	if err != nil || f.path != "" || !strings.Contains(path, replicaNamePrefix) {
		return file, err
	}
	f.path = path
	f.referenceCount.Store(2)
	return slowReleaseFile{file, f}, nil
}

func (f *slowReleaseFS) dropReference() {
	if f.referenceCount.Add(-1) == 0 {
		<-f.released
	}
}

func (f *slowReleaseFS) Remove(path string) error {
	if path == f.path {
		f.dropReference()
	}
	return f.FS.Remove(path)
}

func (f slowReleaseFile) Close() error {
	f.fileSystem.dropReference()
	return f.File.Close()
}

// Fd precedes each hole punch.
func (f slowReleaseFile) Fd() uintptr {
	if f.fileSystem.isBlocking.Load() {
		<-f.fileSystem.released
	}
	return vfs.InvalidFd
}

func TestReleaseOfSpaceDoesNotStallOtherDisks(t *testing.T) {
	for name, releaseSpace := range map[string]func(*testing.T, *Replica){
		"discard":  func(t *testing.T, replica *Replica) { writeBatches(t, replica, makeDiscard(2, 0, testBlockCount)) },
		"deletion": func(t *testing.T, replica *Replica) { requireNoError(t, deleteReplica(t, replica)) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fileSystem := &slowReleaseFS{FS: vfs.NewMem(), released: make(chan struct{})}
				defer close(fileSystem.released)
				engine := openEngine(t, fileSystem)
				replica := createReplica(t, engine, 1)
				writeBatches(t, replica, makeBatch(1, listIndexes(0, testBlockCount)...))
				other := createReplica(t, engine, 2)
				fileSystem.isBlocking.Store(true)
				releaseSpace(t, replica)
				for sequence := range uint64(4 * engine.config.SegmentBytes / BlockSize) {
					writeBatches(t, other, makeBatch(sequence+1, 0))
				}
			})
		})
	}
}
