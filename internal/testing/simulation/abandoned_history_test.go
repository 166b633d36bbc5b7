package simulation

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	evacv1 "evac/api/evac/v1"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/disk/vmhead"
	"evac/internal/operator/apiserver"
)

const firstHistoryValue, secondHistoryValue = 3, 0 // The oracle lets a guest boot from zeros.

func (b *backupCluster) recoverSubjectVM() {
	b.RequireNoError(getError(CallAPI(b.ListHosts()[0], (*apiserver.Server).RecoverGroups, &evacv1.RecoverGroupsRequest{Vm: subjectVM, Sources: []string{b.ListHosts()[0].Name}})))
}

// runTwoRecoveries calls finish once the first of two independent recoveries has prevailed. Two copies of one data
// directory stand for the two sides, so that no random generation decides that.
func runTwoRecoveries(t *testing.T, finish func(b *backupCluster, secondData *vfs.MemFS)) *objectstoretest.Bucket {
	return runBackupClusterWithOptions(t, Options{HostCount: 1}, nil, func(b *backupCluster) {
		host := b.ListHosts()[0]
		b.createFilledVM(1)
		firstData, secondData := host.CopyData(), host.CopyData()
		b.fillDisk(2)
		time.Sleep(2 * time.Minute)

		b.startFromOldDirectory(firstData)
		b.recoverSubjectVM()
		b.fillDisk(firstHistoryValue)
		firstData = host.CopyData()

		b.startFromOldDirectory(secondData)
		b.recoverSubjectVM()
		b.fillDisk(secondHistoryValue)
		b.RequireNoError(host.StartVM(subjectVM))
		time.Sleep(publicationTime)
		secondData = host.CopyData()

		b.startFromOldDirectory(firstData)
		finish(b, secondData)
	})
}

func TestClusterRestoreStartsNoVMOnTheHistoryOfAnAbandonedRecovery(t *testing.T) {
	for name, finish := range map[string]func(*backupCluster, *vfs.MemFS){
		"idle disk": func(*backupCluster, *vfs.MemFS) {},
		"later writes": func(b *backupCluster, _ *vfs.MemFS) {
			b.fillDisk(5)
			time.Sleep(time.Minute)
			b.waitUntilBackupsFail(true)
		},
		"recovery without a checkpoint": func(b *backupCluster, _ *vfs.MemFS) {
			b.failRequests(objectstore.OperationPut, ".blocks", objectstore.ErrUnavailable)
			b.recoverSubjectVM()
			time.Sleep(2 * time.Minute)
		},
		"damaged object of the head": func(b *backupCluster, _ *vfs.MemFS) {
			b.failRequests(objectstore.OperationPut, vmhead.Prefix, objectstore.ErrUnavailable)
			editObjects(b.bucket, vmhead.Prefix, listObjectNames(b.Cluster, ".copy.head"), flipFirstByte)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runBackupCluster(t, runTwoRecoveries(t, finish), (*backupCluster).requireReportedLoss)
		})
	}
}

func TestClusterRestoreAcceptsTheHistoryThatAnOperatorHasChosen(t *testing.T) {
	t.Parallel()
	requireRestoredDisk(t, runTwoRecoveries(t, func(b *backupCluster, _ *vfs.MemFS) {
		b.recoverSubjectVM()
		time.Sleep(time.Minute)
	}), firstHistoryValue)
}

func TestReportOfADivergenceEnds(t *testing.T) {
	for name, endDivergence := range map[string]func(*backupCluster, *vfs.MemFS){
		"return of the later history": (*backupCluster).startFromOldDirectory,
		"deletion":                    func(b *backupCluster, _ *vfs.MemFS) { b.RequireNoError(getAPIHost(b.Cluster).DeleteVM(subjectVM)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runTwoRecoveries(t, func(b *backupCluster, secondData *vfs.MemFS) {
				hasDiverged := func(head vmhead.Head) bool { return head.Divergence.Version != 0 }
				b.RequireNoError(validateHeadCount(b.Cluster, hasDiverged, 1))
				endDivergence(b, secondData)
				b.WaitUntil(3*time.Minute, func() error { return validateHeadCount(b.Cluster, hasDiverged, 0) })
			})
		})
	}
}
