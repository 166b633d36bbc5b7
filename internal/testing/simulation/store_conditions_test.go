package simulation

import (
	"testing"
	"time"

	"evac/internal/disk/objectstore/objectstoretest"
)

func TestNothingIsCollectedWhileTheStoreIgnoresConditions(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		createSnapshot(b.Cluster, subjectVM, "first")
		time.Sleep(2 * time.Minute)
		prefix := readSubjectVM(b.Cluster, b.api).Id + "/"
		names := listObjectNames(b.Cluster, prefix)
		b.bucket.SetFaults(objectstoretest.Faults{IgnoresConditions: true})
		b.RequireNoError(getAPIHost(b.Cluster).DeleteVM(subjectVM))
		time.Sleep(5 * time.Minute)
		b.requireObjects(names)
		b.waitUntilBackupsFail(true)

		b.bucket.SetFaults(objectstoretest.Faults{})
		b.WaitUntil(time.Minute, func() error { return validateObjectCount(b.Cluster, prefix, 0) })
		b.waitUntilBackupsFail(false)
	})
}
