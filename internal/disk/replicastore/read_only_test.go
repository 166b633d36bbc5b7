package replicastore

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestReadOnlyFileSystemServesEveryAcknowledgedBatch(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		h := newFaultyHost(t, random)
		initial := openEngine(t, h.memory)
		createReplica(t, initial, 1)
		initial.Close()
		h.runUntilCrash()
		engine := openEngine(t, errorfs.Wrap(h.memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			switch operation.Kind {
			case errorfs.OpFileWriteAt, errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpRemove, errorfs.OpRename:
				return syscall.EROFS
			default:
				return nil
			}
		})))
		expected := readFiles(t, engine.directory)
		time.Sleep(2 * recoveryInterval)
		replica, err := engine.GetReplica(1)
		requireNoError(t, err)
		requireError(t, deleteReplica(t, replica), syscall.EROFS)
		if status := getStatus(t, replica); h.checkContent(replica) > 0 || !status.IsReadOnly || status.Progress.IsBefore(h.durable) {
			t.Fatalf("the replica is damaged, or has status %+v after batch %s was acknowledged", status, h.durable)
		}
		if !maps.EqualFunc(readFiles(t, engine.directory), expected, bytes.Equal) {
			t.Fatal("the files have changed")
		}
	})
}

// runOnFullFileSystem passes a read-only replica at batch 1. Its engine is writable when freeSpace returns.
func runOnFullFileSystem(t *testing.T, test func(t *testing.T, replica *Replica, freeSpace func())) {
	synctest.Test(t, func(t *testing.T) {
		var isFull atomic.Bool
		engine := openEngine(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull.Load() && operation.Kind == errorfs.OpFileWriteAt {
				return syscall.ENOSPC
			}
			return nil
		})))
		replica := createReplica(t, engine, 1)
		writeBatches(t, replica, makeBatch(1, 3))
		isFull.Store(true)
		requireError(t, writeBatch(t.Context(), replica, makeBatch(2, 4)), syscall.ENOSPC)
		time.Sleep(2*recoveryInterval + time.Second)
		test(t, engine.ListReplicas()[0], func() {
			isFull.Store(false)
			time.Sleep(recoveryInterval)
			requireNoError(t, engine.GetWriteError())
		})
	})
}

func TestDeletionOnFullFileSystemRemovesFilesPermanently(t *testing.T) {
	runOnFullFileSystem(t, func(t *testing.T, replica *Replica, freeSpace func()) {
		engine := replica.engine
		requireNoError(t, deleteReplica(t, replica))
		for _, step := range []func(){synctest.Wait, freeSpace} {
			step()
			if files, err := engine.directory.findOrphans(nil); err != nil || len(files) > 0 || engine.GetUsedBytes() > 0 {
				t.Fatalf("files %v remain with error %v, and %d bytes are used", files, err, engine.GetUsedBytes())
			}
		}
	})
}

func TestDeletionOnFullFileSystemOutlastsPowerLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewCrashableMem()
		written := createReplica(t, openEngine(t, memory), 1)
		writeBatches(t, written, makeBatch(1, 3))
		written.engine.Close()
		earlierFiles := readFiles(t, directory{memory, testDirectory})
		engine, err := Open(newTestConfig(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt {
				return syscall.ENOSPC
			}
			return nil
		}))))
		requireNoError(t, err)
		defer engine.Close()
		requireNoError(t, deleteReplica(t, engine.ListReplicas()[0]))
		restarted := openEngine(t, memory.CrashClone(vfs.CrashCloneCfg{}))
		if names := slices.Sorted(maps.Keys(readFiles(t, restarted.directory))); !slices.Equal(names, []string{"journal-0", "journal-1", manifestName}) {
			t.Fatalf("the directory has the files %v, expected none of the deleted replica", names)
		}
		// The marker of the deletion does not apply to files that an operator has put back.
		restored := directory{memory.CrashClone(vfs.CrashCloneCfg{}), testDirectory}
		for name, content := range earlierFiles {
			requireNoError(t, restored.replaceFile(name, content))
		}
		if sequences := readSequences(t, createReplica(t, openEngine(t, restored.fs), 1)); sequences[3] != 1 {
			t.Fatalf("the restored replica has the blocks %v, expected block 3", sequences)
		}
	})
}
