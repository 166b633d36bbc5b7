package simulation

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/agent"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/control/backup"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/network/linksched"
	"evac/internal/operator/problems"
)

// failReadsDuringImport fails the reads of objectName while subjectVM has an incomplete import.
func (b *backupCluster) failReadsDuringImport(objectName string, readErr error) {
	b.setHook(func(_ objectstore.Operation, name string) error {
		if name == objectName {
			if vm, _ := getAPIHost(b.Cluster).GetVM(subjectVM); vm.GetImportState() == evacv1.ImportState_IMPORT_STATE_INCOMPLETE {
				return readErr
			}
		}
		return nil
	})
}

// runFailedRestoreTest calls test after the copy of snapshot "good" (bytes of 1) over a disk (bytes of 2) has met readErr.
func runFailedRestoreTest(t *testing.T, readErr error, test func(*backupCluster)) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		createSnapshot(b.Cluster, subjectVM, "good")
		snapshotObject := listObjectNames(b.Cluster, ".blocks")[0]
		b.fillDisk(2)
		b.rewriteCheckpoint()
		b.failReadsDuringImport(snapshotObject, readErr)
		if b.restoreSnapshot("good") == nil {
			b.t.Fatal("the restore succeeded without its object")
		}
		b.clearHook()
		test(b)
	})
}

// rewriteCheckpoint leaves a latest checkpoint that shares no object with a snapshot.
func (b *backupCluster) rewriteCheckpoint() {
	groups, vm := getAPIHost(b.Cluster).GetNode().Groups, parseVMID(readSubjectVM(b.Cluster, b.api))
	disk, err := diskrecord.Type.Read(b.t.Context(), groups, vm)
	b.RequireNoError(err)
	b.RequireNoError(getError(diskrecord.Type.Propose(b.t.Context(), groups, vm, diskrecord.RequestRewrite(disk.Checkpoints.Latest.Version))))
	time.Sleep(publicationTime)
}

func TestSnapshotOutlastsItsUnfinishedRestore(t *testing.T) {
	runFailedRestoreTest(t, objectstore.ErrUnavailable, func(b *backupCluster) {
		requireErrorCode(b.Cluster, connect.CodeFailedPrecondition, getError(b.api.DeleteSnapshot(b.t.Context(), &evacv1.DeleteSnapshotRequest{Name: subjectVM, Snapshot: "good"})))
		time.Sleep(3 * time.Minute)
		b.RequireNoError(b.restoreSnapshot("good"))
		b.RequireNoError(b.deleteSnapshot("good"))
		b.requireDisk(1)
	})
}

func TestDiskReturnsIfItsSnapshotIsLostDuringTheCopy(t *testing.T) {
	runFailedRestoreTest(t, objectstore.ErrNotFound, func(b *backupCluster) { b.requireDisk(2) })
}

// stallNextRequest delays one request for an object whose name contains part.
func (b *backupCluster) stallNextRequest(part string, delay time.Duration) {
	var hasStalled atomic.Bool
	b.setHook(func(_ objectstore.Operation, name string) error {
		if strings.Contains(name, part) && !hasStalled.Swap(true) {
			time.Sleep(delay)
		}
		return nil
	})
}

func TestCopyOfASnapshotOutlastsItsDeletion(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		createSnapshot(b.Cluster, subjectVM, "good")
		snapshotObject := listObjectNames(b.Cluster, ".blocks")[0]
		b.rewriteCheckpoint()
		b.stallNextRequest(snapshotObject, 3*time.Minute)
		stream, err := b.api.ImportImage(b.t.Context())
		b.RequireNoError(err)
		b.RequireNoError(stream.Send(&evacv1.ImportImageRequest{Name: "copy", SourceVm: subjectVM, SourceSnapshot: "good"}))
		time.Sleep(time.Second)
		b.RequireNoError(b.deleteSnapshot("good"))
		b.RequireNoError(getError(stream.CloseAndReceive()))
		if time.Sleep(2 * time.Minute); len(listObjectNames(b.Cluster, snapshotObject)) > 0 {
			b.t.Errorf("object %s has outlasted its snapshot and its reader", snapshotObject)
		}
	})
}

func TestSnapshotThatOverlapsAnImportIsRefused(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		b.stallNextRequest("vms/", 5*time.Second)
		result := make(chan error)
		go func() {
			result <- getError(b.api.CreateSnapshot(b.t.Context(), &evacv1.CreateSnapshotRequest{Name: subjectVM, Snapshot: "mixed"}))
		}()
		time.Sleep(time.Second)
		b.startHalfImport(2)
		if err, snapshots := <-result, listSnapshots(b.Cluster, subjectVM); err == nil || len(snapshots) > 0 {
			b.t.Errorf("the call returned %v and left %v, expected an error and no snapshot", err, snapshots)
		}
	})
}

func TestSnapshotAfterAGrowthHasTheNewSize(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		createSnapshot(b.Cluster, subjectVM, "small")
		spec := readSubjectVM(b.Cluster, b.api).Spec
		spec.DiskBytes *= 2
		b.RequireNoError(getError(b.api.UpdateVM(b.t.Context(), &evacv1.UpdateVMRequest{Spec: spec})))
		createSnapshot(b.Cluster, subjectVM, "large")
		stream, err := b.api.ImportImage(b.t.Context())
		b.RequireNoError(err)
		b.RequireNoError(stream.Send(&evacv1.ImportImageRequest{Name: "copy", SourceVm: subjectVM, SourceSnapshot: "large"}))
		if response, err := stream.CloseAndReceive(); response.GetImage().GetSizeBytes() != spec.DiskBytes {
			b.t.Errorf("the copy of the snapshot is %v with error %v, expected %d bytes", response, err, spec.DiskBytes)
		}
	})
}

func TestLostObjectOfASnapshotIsRepairedIfTheDiskIsUnchanged(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		createSnapshot(b.Cluster, subjectVM, "good")
		snapshotObject := listObjectNames(b.Cluster, ".blocks")[0]
		b.rewriteCheckpoint()
		b.bucket.EditObject(snapshotObject, removeContent)
		time.Sleep(time.Hour + time.Minute)
		b.api = startAPINetwork(b.Cluster).newClient(&sendGate{}, getAPIHost(b.Cluster)) // The first token has expired.
		b.fillDisk(2)
		b.RequireNoError(b.restoreSnapshot("good"))
		b.requireDisk(1)
		b.waitUntilBackupsFail(false)
	})
}

// The disk is written after the snapshot, so no replica can repair it.
func TestStatusReportsALostObjectOfASnapshot(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		createSnapshot(b.Cluster, subjectVM, "good")
		snapshotObject := listObjectNames(b.Cluster, ".blocks")[0]
		b.fillDisk(2)
		b.rewriteCheckpoint()
		b.bucket.EditObject(snapshotObject, removeContent)
		time.Sleep(time.Hour)
		b.waitUntilBackupsFail(true)
		b.RequireNoError(b.deleteSnapshot("good"))
		b.waitUntilBackupsFail(false)
	})
}

// The creation lists the object but does not read it.
func TestRestoredScheduleIsReportedInAClusterWithoutAStore(t *testing.T) {
	t.Parallel()
	source := runBackupCluster(t, nil, func(b *backupCluster) {
		b.createScheduledVM()
		time.Sleep(2 * time.Minute)
	})
	runBackupCluster(t, source, func(b *backupCluster) {
		b.AllowLostWrites(subjectVM)
		b.RequireNoError(getError(b.restoreBackup()))
		b.waitUntilBackupsFail(true)
		b.RequireNoError(getAPIHost(b.Cluster).StopVM(subjectVM))
		b.waitUntilBackupsFail(false)
	})
}

func TestScheduleContinuesAtTheLimitOfSnapshots(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createScheduledVM()
		for index := range diskrecord.MaxPinCount - 2 {
			createSnapshot(b.Cluster, subjectVM, fmt.Sprint("s", index))
		}
		dueTime := time.Now().UTC().Truncate(time.Minute).Add(4 * time.Minute)
		time.Sleep(time.Until(dueTime) + publicationTime)
		snapshots := listSnapshots(b.Cluster, subjectVM)
		if name := snapshots[len(snapshots)-1].Name; len(snapshots) != diskrecord.MaxPinCount || name != backup.ScheduledPrefix+dueTime.Format(backup.TimeLayout) {
			b.t.Errorf("the last of %d snapshots is %s, expected that of %v", len(snapshots), name, dueTime)
		}
	})
}

func (b *backupCluster) createScheduledVM() {
	spec := newSubjectSpec()
	spec.SnapshotSchedule = &evacv1.SnapshotSchedule{Interval: durationpb.New(time.Minute), KeepCount: 2}
	b.RequireNoError(getAPIHost(b.Cluster).CreateVM(spec))
}

func TestStatusReportsFailingSnapshotsOfAnIdleDisk(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createScheduledVM()
		time.Sleep(publicationTime)
		b.failRequests(objectstore.OperationGet, "vms/", objectstore.ErrUnavailable)
		time.Sleep(time.Minute)
		b.waitUntilBackupsFail(true)
		b.clearHook()
		b.waitUntilBackupsFail(false)
	})
}

func (b *backupCluster) waitUntilBackupsFail(expected bool) {
	b.t.Helper()
	waitUntilStatus(b.Cluster, fmt.Sprint("failing checkpoints: ", expected), func(status *evacv1.GetStatusResponse) bool {
		return hasProblem(status, problems.KindCheckpointsFailing) == expected
	})
}

func TestHostThatMissedAChangeOfCredentialsLearnsThem(t *testing.T) {
	for name, fault := range map[string]struct{ begin, end func(*Host) }{
		"restart":   {(*Host).Crash, (*Host).Start},
		"partition": {(*Host).Isolate, func(host *Host) { host.cluster.Heal() }},
	} {
		var validKey atomic.Value
		options := Options{HasObjectStore: true, HostCount: 3, GroupSize: 3, ConfigureNode: func(host *Host, config *agent.NodeConfig) {
			config.OpenBucket = func(_ objectstore.Location, credentials objectstore.Credentials, _ *linksched.Scheduler) (objectstore.Bucket, error) {
				bucket := hookedBucket{host.cluster.bucket, &atomic.Pointer[requestHook]{}}
				bucket.hook.Store(new(requestHook(func(objectstore.Operation, string) error {
					if key := validKey.Load(); key != nil && key != credentials.AccessKeyID {
						return objectstore.ErrUnavailable
					}
					return nil
				})))
				return bucket, nil
			}
		}}
		t.Run(name, func(t *testing.T) {
			runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
				host := c.ListHosts()[2]
				fault.begin(host)
				time.Sleep(5 * time.Second)
				secrets := objectstore.Secrets{Key: objectstoretest.Key, Credentials: objectstore.Credentials{AccessKeyID: "new", SecretAccessKey: "secret"}}
				c.RequireNoError(getAPIHost(c, host).GetNode().Objects.Configure(t.Context(), objectStoreURL, secrets))
				validKey.Store("new")
				time.Sleep(5 * time.Second)
				fault.end(host)
				c.WaitUntil(8*time.Second, func() error {
					store, err := host.GetNode().Objects.RequireStore(t.Context())
					if err != nil {
						return err
					}
					return getError(store.GetOwner(t.Context()))
				})
			})
		})
	}
}
