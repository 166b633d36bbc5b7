package replicastore

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// badSectorFS fails the reads of one block of one file until that block is written. If failsAllReads is set, the first
// such failure is that of the whole device.
type badSectorFS struct {
	vfs.FS
	name                  string
	offset                int64
	failsAllReads         bool
	hasFailed, isRemapped atomic.Bool
}

type badSectorFile struct {
	vfs.File
	fs       *badSectorFS
	isTarget bool
	position int64
}

func (f *badSectorFS) wrapFile(path string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &badSectorFile{File: file, fs: f, isTarget: f.PathBase(path) == f.name}, nil
}

func (f *badSectorFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	return f.wrapFile(path, file, err)
}

func (f *badSectorFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	return f.wrapFile(path, file, err)
}

func (f *badSectorFile) overlapsSector(data []byte, offset int64) bool {
	return f.isTarget && offset < f.fs.offset+BlockSize && f.fs.offset < offset+int64(len(data))
}

func (f *badSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.overlapsSector(buffer, offset) && !f.fs.isRemapped.Load() || f.fs.failsAllReads && f.fs.hasFailed.Load() {
		f.fs.hasFailed.Store(true)
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func (f *badSectorFile) Read(buffer []byte) (int, error) {
	length, err := f.ReadAt(buffer, f.position)
	f.position += int64(length)
	return length, err
}

func (f *badSectorFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.overlapsSector(data, offset) {
		f.fs.isRemapped.Store(true)
	}
	return f.File.WriteAt(data, offset)
}

func TestBadSectorDamagesOnlyItsReplicaAndFailedDeviceDamagesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica := createTestReplica(t)
		intact := createReplica(t, replica.engine, 2)
		writeBatches(t, intact, makeBatch(1, 3))
		writeBatches(t, replica, makeBatch(1, 0, 1))
		replica = reopenReplica(t, replica)
		writeBatches(t, replica, makeBatch(2, 1)) // Its replay reads an entry page.
		replica.engine.Close()
		files, affectedNames := readFiles(t, replica.engine.directory), map[string]bool{}
		for _, name := range []string{replica.files.index.name, replica.files.data[0].name, getJournalName(0)} {
			for offset := int64(0); offset < min(int64(len(files[name])), 8*BlockSize); offset += BlockSize {
				for _, failsAllReads := range []bool{false, true} {
					faulty := &badSectorFS{FS: vfs.NewMem(), name: name, offset: offset, failsAllReads: failsAllReads}
					requireNoError(t, faulty.MkdirAll(testDirectory, 0o700))
					for name, content := range files {
						requireNoError(t, directory{faulty.FS, testDirectory}.replaceFile(name, content))
					}
					if err := checkBadSector(t, faulty); err != nil {
						t.Errorf("sector at %d of %s, failsAllReads=%t: %v", offset, name, failsAllReads, err)
					}
					affectedNames[name] = affectedNames[name] || faulty.hasFailed.Load()
				}
			}
		}
		if slices.Contains(slices.Collect(maps.Values(affectedNames)), false) {
			t.Errorf("the failed reads by file are %v, expected one in each", affectedNames)
		}
	})
}

func checkBadSector(t *testing.T, faulty *badSectorFS) error {
	engine, err := Open(newTestConfig(faulty))
	if faulty.failsAllReads {
		if err == nil {
			engine.Close()
		}
		engine, err = Open(newTestConfig(faulty.FS))
	}
	if err != nil {
		return err
	}
	defer engine.Close()
	replicas := engine.ListReplicas()
	if err := engine.GetWriteError(); err != nil || len(replicas) != 2 || readSequences(t, replicas[1])[3] != 1 {
		return errors.Join(err, fmt.Errorf("the engine has %d replicas, expected two writable ones and block 3 on the second", len(replicas)))
	}
	progress := getStatus(t, replicas[0]).Progress
	for index, expected := range []Block{makeBlock(0, makeStamp(1)), makeBlock(1, progress)} {
		block := readAllBlocks(t, replicas[0])[index]
		if (block.IsIntact() || faulty.failsAllReads) && !isSameBlock(block, expected) || faulty.failsAllReads && progress != makeStamp(2) {
			return fmt.Errorf("block %d has stamp %s and Corrupt=%t at progress %s", index, block.Stamp, block.Corrupt, progress)
		}
	}
	return nil
}

func TestWriteReplacesEntryPageInBadSector(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica := createTestReplica(t)
		writeBatches(t, replica, makeBatch(1, 0, 1))
		replica = reopenReplica(t, replica)
		file, offset := replica.files.locatePage(replica.table.getRow(0))
		replica.engine.Close()
		replica = createReplica(t, openEngine(t, &badSectorFS{FS: replica.engine.config.FS, name: file.name, offset: offset}), 1)
		writeBatches(t, replica, makeBatch(2, 1))
		if blocks := readAllBlocks(t, reopenReplica(t, replica)); !blocks[0].Corrupt || !isSameBlock(blocks[1], makeBlock(1, makeStamp(2))) {
			t.Fatalf("block 0 has Corrupt=%t and block 1 has stamp %s, expected a corrupt block and batch 2", blocks[0].Corrupt, blocks[1].Stamp)
		}
	})
}
