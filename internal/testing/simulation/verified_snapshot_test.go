package simulation

import (
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/disk/objectstore/objectstoretest"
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

func TestSnapshotOfABusyDiskOverADamagedObjectIsTakenAgain(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.RequireNoError(getAPIHost(b.Cluster).CreateVM(newSubjectSpec()))
		time.Sleep(publicationTime)
		setWorkload(b.Cluster, subjectVM, BusyWorkload)
		time.Sleep(10 * time.Second)
		createSnapshot(b.Cluster, subjectVM, "first")
		time.Sleep(publicationTime)
		editObjects(b.bucket, ".blocks", nil, flipFirstByte)
		b.bucket.SetFaults(objectstoretest.Faults{Latency: 200 * time.Millisecond}) // The guest writes during the verification.
		createSnapshot(b.Cluster, subjectVM, "second")
		b.bucket.SetFaults(objectstoretest.Faults{})
		time.Sleep(publicationTime)
		if snapshot := listSnapshots(b.Cluster, subjectVM)[1]; snapshot.State != evacv1.SnapshotState_SNAPSHOT_STATE_VERIFIED {
			b.t.Errorf("the snapshot is %v, expected it to be verified", snapshot)
		}
		stream, err := b.api.ExportDisk(b.t.Context(), &evacv1.ExportDiskRequest{Name: subjectVM, Snapshot: "second"})
		b.RequireNoError(err)
		defer stream.Close()
		for stream.Receive() {
		}
		b.RequireNoError(stream.Err())
	})
}
