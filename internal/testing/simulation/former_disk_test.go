package simulation

import (
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/objectstore"
	"evac/internal/format/version"
)

// runAtEachVersion calls test once per supported cluster version.
func runAtEachVersion(t *testing.T, test func(*testing.T, version.Number)) {
	for number := version.Supported.Min; number <= version.Supported.Max; number++ {
		t.Run(version.Range{Min: number, Max: number}.String(), func(t *testing.T) {
			t.Parallel()
			test(t, number)
		})
	}
}

func TestSnapshotRestoreSparesADiskThatCannotBeUploaded(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, number version.Number) {
		runBackupClusterAtVersion(t, number, nil, func(b *backupCluster) {
			b.createFilledVM(1)
			createSnapshot(b.Cluster, subjectVM, "good")
			b.failRequests(objectstore.OperationPut, ".blocks", objectstore.ErrUnavailable)
			b.fillDisk(2)
			requireErrorCode(b.Cluster, connect.CodeUnavailable, b.restoreSnapshot("good"))
			b.requireDisk(2)
			b.clearHook()
			b.RequireNoError(b.restoreSnapshot("good"))
			b.requireDisk(1)
			if snapshots := listSnapshots(b.Cluster, subjectVM); len(snapshots) != 1 {
				b.t.Errorf("the snapshots are %v, expected only the restored one", snapshots)
			}
		})
	})
}

// runDeletionRaceAtVersion2 calls test with the result of a restore (bytes of 1 over bytes of 2) whose copy reads its
// first object after a concurrent deletion of the snapshot has been collected. That read returns readErr unless it is nil.
func runDeletionRaceAtVersion2(t *testing.T, readErr error, test func(*backupCluster, error)) {
	t.Parallel()
	runBackupClusterAtVersion(t, version.V2, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		snapshot := createSnapshot(b.Cluster, subjectVM, "good")
		snapshotObject := listObjectNames(b.Cluster, ".blocks")[0]
		b.fillDisk(2)
		b.rewriteCheckpoint()
		groups, vm := getAPIHost(b.Cluster).GetNode().Groups, parseVMID(readSubjectVM(b.Cluster, b.api))
		// The copy reads the object's index, discards the disk, and then reads the blocks.
		var mu sync.Mutex
		readCount := 0
		b.setHook(func(_ objectstore.Operation, name string) error {
			if name != snapshotObject {
				return nil
			} else if current, _ := getAPIHost(b.Cluster).GetVM(subjectVM); current.GetImportState() != evacv1.ImportState_IMPORT_STATE_INCOMPLETE {
				return nil
			}
			mu.Lock()
			readCount++
			isFirst := readCount == 1
			mu.Unlock()
			if isFirst { // This is the delayed proposal of a deletion that has read the VM's record before the import.
				return getError(diskrecord.Type.Propose(b.t.Context(), groups, vm, diskrecord.RemovePinOfVersion("snapshot/good", snapshot.Version, 0)))
			} else if readErr == nil {
				time.Sleep(8 * time.Second)
				b.bucket.EditObject(snapshotObject, removeContent)
			}
			return readErr
		})
		err := b.restoreSnapshot("good")
		b.clearHook()
		test(b, err)
	})
}

func TestDiskReturnsIfItsSnapshotIsDeletedAtVersion2(t *testing.T) {
	runDeletionRaceAtVersion2(t, nil, func(b *backupCluster, restoreErr error) {
		if snapshots := listSnapshots(b.Cluster, subjectVM); restoreErr == nil || len(snapshots) > 0 {
			b.t.Fatalf("the restore returned %v and left %v, expected an error and no snapshot", restoreErr, snapshots)
		}
		b.requireDisk(2)
	})
}

func TestInterruptedRestoreKeepsTheFormerDiskAtVersion2(t *testing.T) {
	runDeletionRaceAtVersion2(t, objectstore.ErrUnavailable, func(b *backupCluster, restoreErr error) {
		time.Sleep(3 * time.Minute)
		snapshots := listSnapshots(b.Cluster, subjectVM)
		if restoreErr == nil || len(snapshots) != 1 || !strings.HasPrefix(snapshots[0].Name, "before-restore-") {
			b.t.Fatalf("the restore returned %v and left %v, expected an error and a snapshot of the former disk", restoreErr, snapshots)
		}
		b.RequireNoError(b.restoreSnapshot(snapshots[0].Name))
		b.requireDisk(2)
	})
}
