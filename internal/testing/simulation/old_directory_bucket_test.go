package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	evacv1 "evac/api/evac/v1"
	"evac/internal/disk/checkpointer"
	"evac/internal/disk/objectstore"
	"evac/internal/operator/apiserver"
)

// startFromOldDirectory restarts the only host from data.
func (b *backupCluster) startFromOldDirectory(data *vfs.MemFS) {
	host := b.ListHosts()[0]
	b.AllowLostChanges()
	host.ReplaceData(data)
	host.Start()
	time.Sleep(publicationTime)
	b.api = startAPINetwork(b.Cluster).newClient(&sendGate{}, host)
}

// overwriteOldDisk leaves a later history with the snapshot "later" (bytes of 2) in the bucket, and then writes bytes of 3
// to the disk of the old directory. It fails the test if that removes an object of the later history.
func (b *backupCluster) overwriteOldDisk() {
	data := b.ListHosts()[0].CopyData()
	b.failRequests(objectstore.OperationPut, ".blocks", objectstore.ErrUnavailable) // The import gets a single checkpoint.
	b.fillDisk(2)
	b.clearHook()
	createSnapshot(b.Cluster, subjectVM, "later")
	time.Sleep(2 * time.Minute)
	laterNames := listObjectNames(b.Cluster, ".")
	b.startFromOldDirectory(data)
	b.fillDisk(3)
	time.Sleep(3 * time.Minute)
	b.requireObjects(laterNames)
}

func (b *backupCluster) requireObjects(expectedNames []string) {
	b.t.Helper()
	names := listObjectNames(b.Cluster, "")
	if missing := slices.DeleteFunc(expectedNames, func(name string) bool { return slices.Contains(names, name) }); len(missing) > 0 {
		b.t.Fatalf("the objects %v were deleted", missing)
	}
}

func TestOldDirectoryOfASoleVoterLeavesLaterCheckpointsAlone(t *testing.T) {
	t.Parallel()
	requireRestoredDisk(t, runBackupClusterWithOptions(t, Options{HostCount: 1}, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		b.overwriteOldDisk()
		b.waitUntilBackupsFail(true)
	}), 2)
}

func TestOldDirectoryOfASoleVoterKeepsACheckpointThatLooksUncommitted(t *testing.T) {
	t.Parallel()
	runBackupClusterWithOptions(t, Options{HostCount: 1}, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		createSnapshot(b.Cluster, subjectVM, "earlier")
		b.overwriteOldDisk()
	})
}

func TestRecoveryResumesTheCheckpointsOfAnOldDirectory(t *testing.T) {
	t.Parallel()
	requireRestoredDisk(t, runBackupClusterWithOptions(t, Options{HostCount: 1}, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		b.overwriteOldDisk()
		laterNames := listObjectNames(b.Cluster, ".")
		if _, err := CallAPI(getAPIHost(b.Cluster), (*apiserver.Server).RecoverGroups, &evacv1.RecoverGroupsRequest{Vm: subjectVM}); !errors.Is(err, checkpointer.ErrOutdatedRecord) {
			b.t.Fatalf("the recovery without a source returned %v, expected ErrOutdatedRecord", err)
		}
		b.recoverSubjectVM()
		b.waitUntilBackupsFail(false)
		time.Sleep(3 * time.Minute)
		b.requireObjects(laterNames)
	}), 3)
}

func TestOldDirectoryOfASoleVoterKeepsLaterImagesListed(t *testing.T) {
	t.Parallel()
	runBackupClusterWithOptions(t, Options{HostCount: 1}, nil, func(b *backupCluster) {
		time.Sleep(publicationTime)
		data := b.ListHosts()[0].CopyData()
		stream, err := b.api.ImportImage(b.t.Context())
		b.RequireNoError(err)
		b.RequireNoError(stream.Send(&evacv1.ImportImageRequest{Name: "base", SizeBytes: 4096, Data: []byte{1}, ZeroBytes: 4095}))
		b.RequireNoError(getError(stream.CloseAndReceive()))
		time.Sleep(publicationTime)
		b.startFromOldDirectory(data)
		if time.Sleep(time.Minute); len(b.listBackups().Images) != 1 {
			b.t.Fatalf("the listing is %v, expected the image", b.listBackups())
		}
		editObjects(b.bucket, ".manifest", nil, removeContent) // The cluster that knows the image has collected it.
		if time.Sleep(time.Minute); len(b.listBackups().Images) != 0 {
			b.t.Errorf("the listing is %v, expected no image", b.listBackups())
		}
	})
}
