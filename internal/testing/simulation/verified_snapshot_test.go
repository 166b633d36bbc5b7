package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/disk/objectstore"
)

func TestSnapshotOverADamagedObjectOutlastsAnImmediateReplacement(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.damageSharedObject()
		createSnapshot(b.Cluster, subjectVM, "second")
		b.RequireNoError(b.replaceSubjectVM(filledDiskBytes))
		time.Sleep(publicationTime)
		b.RequireNoError(b.restoreSnapshot("second"))
		b.requireDisk(1)
	})
}

func TestSnapshotOverADamagedObjectIsTakenAgainAfterAWrite(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		damagedNames, written := b.damageSharedObject(), make(chan struct{})
		b.setHook(func(operation objectstore.Operation, name string) error {
			if operation == objectstore.OperationGet && slices.Contains(damagedNames, name) {
				<-written
			}
			return nil
		})
		result := make(chan error, 1)
		go func() {
			result <- getError(b.api.CreateSnapshot(b.t.Context(), &evacv1.CreateSnapshotRequest{Name: subjectVM, Snapshot: "second"}))
		}()
		time.Sleep(time.Second)
		snapshotCount, err := len(listSnapshots(b.Cluster, subjectVM)), b.sendImage(2, filledDiskBytes)()
		close(written)
		if b.RequireNoError(errors.Join(err, <-result)); snapshotCount != 1 {
			b.t.Fatalf("the VM had %d snapshots before the write, expected only the earlier one", snapshotCount)
		}
		b.fillDisk(3)
		b.RequireNoError(b.restoreSnapshot("second"))
		b.requireDisk(2)
	})
}
