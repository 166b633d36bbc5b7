package simulation

import (
	"strings"
	"sync"
	"testing"
	"time"

	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
)

// The store ignores the conditions of puts, and answers "not found" for each object of the head until that is written.
func TestInheritedSnapshotOutlastsWrongRepliesForItsHead(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		createSnapshot(b.Cluster, subjectVM, "first")
		replacedID := readSubjectVM(b.Cluster, b.api).Id
		b.RequireNoError(b.replaceSubjectVM(filledDiskBytes))
		b.bucket.SetFaults(objectstoretest.Faults{IgnoresConditions: true})
		var writtenNames sync.Map
		b.setHook(func(operation objectstore.Operation, name string) error {
			if operation == objectstore.OperationPut {
				writtenNames.Store(name, nil)
			}
			if _, isWritten := writtenNames.Load(name); !isWritten && strings.Contains(name, replacedID) && strings.HasSuffix(name, ".head") {
				return objectstore.ErrNotFound
			}
			return nil
		})
		time.Sleep(2 * time.Minute)
		b.clearHook()
		t, err := b.t, b.restoreSnapshot("first")
		if err != nil {
			t.Errorf("the restore of the snapshot returned %v, and the bucket has the blocks %v; expected a success", err, listObjectNames(b.Cluster, ".blocks"))
		}
	})
}
