package simulation

import (
	"crypto/rand"
	"slices"
	"strings"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
)

func setInterrupted(bucket *objectstoretest.Bucket, isInterrupted func(name string) bool) {
	for _, object := range bucket.ListObjects() {
		bucket.SetInterrupted(object.Name, isInterrupted(object.Name))
	}
}

func TestClusterRestoreTakesTheCopyOfAnInterruptedManifest(t *testing.T) {
	t.Parallel()
	source := runBackupCluster(t, nil, func(b *backupCluster) { b.createFilledVM(1) })
	setInterrupted(source, func(name string) bool {
		return strings.HasSuffix(name, ".manifest") && !strings.Contains(name, ".copy")
	})
	requireRestoredDisk(t, source, 1)
}

func TestClusterRestorePassesOverAnInterruptedCheckpointUntilItCanBeRead(t *testing.T) {
	t.Parallel()
	var earlierNames []string
	// Random data makes the object so large that only the copy reads its beginning.
	latest := &evacv1.ImportDiskRequest{Data: make([]byte, 512<<10)}
	_, _ = rand.Read(latest.Data)
	source := runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		createSnapshot(b.Cluster, subjectVM, "earlier")
		earlierNames = listObjectNames(b.Cluster, ".blocks")
		b.RequireNoError(startImport(b.t.Context(), b.Cluster, b.api, len(latest.Data), latest)())
		time.Sleep(publicationTime)
	})
	setInterrupted(source, func(name string) bool {
		return strings.HasSuffix(name, ".blocks") && !slices.Contains(earlierNames, name)
	})
	runBackupCluster(t, source, func(b *backupCluster) {
		b.requireReportedLoss()
		b.requireDisk(1)
		setInterrupted(source, func(string) bool { return false })
		b.RequireNoError(getError(b.restoreBackup()))
		if content, _, err := exportSubjectDisk(b.Cluster, b.api); err != nil || !slices.Equal(content[:len(latest.Data)], latest.Data) {
			b.t.Errorf("the disk lacks the latest import (error: %v)", err)
		}
	})
}

func TestInterruptedMetadataIsStoredAgain(t *testing.T) {
	t.Parallel()
	requireRestoredDisk(t, runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		setInterrupted(b.bucket, func(name string) bool { return !strings.Contains(name, ".") || strings.HasSuffix(name, ".head") })
		createSnapshot(b.Cluster, subjectVM, "later")
		time.Sleep(time.Minute)
		b.waitUntilBackupsFail(false)
	}), 1)
}

// interruptReads interrupts each read for a minute, also those of objects that are stored meanwhile.
func (b *backupCluster) interruptReads() {
	b.setHook(func(objectstore.Operation, string) error {
		setInterrupted(b.bucket, func(string) bool { return true })
		return nil
	})
	time.Sleep(time.Minute)
	b.clearHook()
	setInterrupted(b.bucket, func(string) bool { return false })
}

func TestInterruptedReadsLeaveTheSpecOfAnImportedVMAlone(t *testing.T) {
	t.Parallel()
	requireRestoredDisk(t, runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		b.requireDisk(1) // The export starts another epoch.
		b.interruptReads()
	}), 1)
}

func TestInterruptedReadsKeepTheImagesOfAnotherHistoryListed(t *testing.T) {
	t.Parallel()
	runBackupClusterWithOptions(t, Options{HostCount: 1}, nil, func(b *backupCluster) {
		time.Sleep(publicationTime)
		data := b.ListHosts()[0].CopyData()
		b.importBaseImage(1, 4096)
		time.Sleep(publicationTime)
		b.startFromOldDirectory(data)
		if b.interruptReads(); len(b.listBackups().Images) != 1 {
			b.t.Errorf("the listing is %v, expected the image", b.listBackups())
		}
	})
}
