package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/disk/vmhead"
)

func TestClusterRestoreReportsADiskWhoseFirstUploadWasUnfinished(t *testing.T) {
	t.Parallel()
	source := runBackupCluster(t, nil, func(b *backupCluster) {
		b.setHook(func(operation objectstore.Operation, name string) error {
			if operation == objectstore.OperationPut && !strings.Contains(name, "vms/") {
				return objectstore.ErrUnavailable
			}
			return nil
		})
		b.RequireNoError(getAPIHost(b.Cluster).CreateVM(newSubjectSpec()))
		b.WaitUntilConverged()
		setWorkload(b.Cluster, subjectVM, BusyWorkload)
		time.Sleep(publicationTime)
	})
	runBackupCluster(t, source, (*backupCluster).requireReportedLoss)
}

func TestClusterRestoreDoesNotTakeASnapshotForALostLatestCheckpoint(t *testing.T) {
	t.Parallel()
	var oldestManifests []string
	source := runBackupCluster(t, nil, func(b *backupCluster) {
		b.createBusyVM()
		oldestManifests = listObjectNames(b.Cluster, fmt.Sprintf("/%016x-", listSnapshots(b.Cluster, subjectVM)[0].Version))
	})
	editObjects(source, ".manifest", oldestManifests, removeContent)
	runBackupCluster(t, source, (*backupCluster).requireReportedLoss)
}

func TestRepeatedClusterRestoreReplacesAnEarlierCheckpoint(t *testing.T) {
	t.Parallel()
	var latestObject string
	source := runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		createSnapshot(b.Cluster, subjectVM, "old")
		b.fillDisk(2)
		names := listObjectNames(b.Cluster, ".blocks")
		latestObject = names[len(names)-1]
	})
	// The selection of a checkpoint reads an object at most once, so only the copy meets a later failure.
	for intactReadCount := range 2 {
		runBackupCluster(t, source, func(b *backupCluster) {
			intactReads := make(chan struct{}, intactReadCount)
			b.setHook(func(_ objectstore.Operation, name string) error {
				if name != latestObject {
					return nil
				}
				select {
				case intactReads <- struct{}{}:
					return nil
				default:
					return objectstore.ErrDamaged
				}
			})
			b.requireReportedLoss()
			b.requireDisk(1)
			b.clearHook()
			b.RequireNoError(getError(b.restoreBackup()))
			b.requireDisk(2)
		})
	}
}

func TestClusterRestoreOrdersTheManifestsOfOneVersion(t *testing.T) {
	t.Parallel()
	requireRestoredDisk(t, runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		createSnapshot(b.Cluster, subjectVM, "old")
		b.fillDisk(2)
		store, prefix := b.bucket.OpenStore(nil), checkpoint.GetDiskPrefix(parseVMID(readSubjectVM(b.Cluster, b.api)))
		names, err := checkpoint.ListNames(b.t.Context(), store, prefix)
		b.RequireNoError(err)
		names = checkpoint.ListManifests(names)
		earlier, err := store.Get(b.t.Context(), names[len(names)-1], oraclePriority)
		b.RequireNoError(err)
		// An upload whose commit has failed leaves such a manifest.
		b.RequireNoError(store.Put(b.t.Context(), fmt.Sprintf("%s%016x-ZZZZZZZZZZZZZZZZ.manifest", prefix, checkpoint.GetVersion(names[0])), earlier, oraclePriority))
	}), 2)
}

func TestClusterRestoreOmitsADeletedVM(t *testing.T) {
	t.Parallel()
	source := runBackupCluster(t, nil, func(b *backupCluster) {
		b.createBusyVM()
		waitForCollection()
		b.RequireNoError(getAPIHost(b.Cluster).DeleteVM(subjectVM))
		if time.Sleep(publicationTime); validateHeadCount(b.Cluster, vmhead.Head.HasDocument, 1) != nil {
			b.t.Fatal("the document was collected before the loss of the cluster")
		}
	})
	requireNoBackups(t, source)
}

// waitForCollection returns just after a collection of the objects of deleted VMs.
func waitForCollection() {
	time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(time.Minute + time.Second)))
}

func requireNoBackups(t *testing.T, source *objectstoretest.Bucket) {
	runBackupCluster(t, source, func(b *backupCluster) {
		if vms := b.listBackups().Vms; len(vms) > 0 {
			b.t.Errorf("the bucket has the VMs %v, expected none", vms)
		}
	})
}

func TestClusterRestoreDetectsAnImportThatTheDocumentLacks(t *testing.T) {
	t.Parallel()
	source := runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		b.failRequests(objectstore.OperationPut, "vms/", objectstore.ErrUnavailable)
		b.startHalfImport(2)
		time.Sleep(publicationTime)
	})
	runBackupCluster(t, source, func(b *backupCluster) {
		b.requireReportedLoss()
		b.requireDisk(1)
	})
}

func TestMetadataInTheBucketIsRepaired(t *testing.T) {
	for name, edit := range map[string]func([]byte) []byte{"lost": removeContent, "damaged": flipFirstByte} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireRestoredDisk(t, runBackupCluster(t, nil, func(b *backupCluster) {
				b.createFilledVM(1)
				for _, part := range []string{"vms/", "cluster", "images/index"} {
					editObjects(b.bucket, part, nil, edit)
				}
				time.Sleep(time.Minute)
				for _, name := range []string{"cluster", "images/index"} {
					b.RequireNoError(getError(b.bucket.OpenStore(nil).Get(b.t.Context(), name, oraclePriority)))
				}
			}), 1)
		})
	}
}

func TestDocumentIsRepairedAfterALatePut(t *testing.T) {
	t.Parallel()
	requireRestoredDisk(t, runBackupCluster(t, nil, func(b *backupCluster) {
		b.bucket.SetFaults(objectstoretest.Faults{LateEffectDelay: time.Minute})
		b.createVMForImport()
		time.Sleep(publicationTime)
		b.bucket.SetFaults(objectstoretest.Faults{})
		b.fillDisk(1)
		time.Sleep(2 * time.Minute)
	}), 1)
}

func TestFailedReadOfADocumentLeavesItRestorable(t *testing.T) {
	t.Parallel()
	requireRestoredDisk(t, runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		b.failRequests(objectstore.OperationGet, "", objectstore.ErrThrottled)
		b.RequireNoError(getAPIHost(b.Cluster).IncrementLabel(readSubjectVM(b.Cluster, b.api)))
		time.Sleep(25 * time.Second)
	}), 1)
}

func TestImportedVMWithTheMostSnapshotsIsRestorable(t *testing.T) {
	t.Parallel()
	requireRestoredDisk(t, runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		for index := range diskrecord.MaxPinCount {
			createSnapshot(b.Cluster, subjectVM, fmt.Sprint("s", index))
		}
		b.fillDisk(2)
		b.RequireNoError(b.restoreSnapshot("s0"))
		time.Sleep(publicationTime)
	}), 1)
}

func TestUnreadableObjectCostsOnlyWhatItDescribes(t *testing.T) {
	t.Parallel()
	source := runBackupCluster(t, nil, func(b *backupCluster) { b.createFilledVM(1) })
	editObjects(source, "images/index", nil, flipFirstByte)
	editObjects(source, "cluster", nil, removeContent)
	requireRestoredDisk(t, source, 1)
	runBackupCluster(t, source, func(b *backupCluster) {
		b.failRequests(objectstore.OperationGet, "vms/", objectstore.ErrUnavailable)
		if listing := b.listBackups(); listing.ImagesError == "" || len(listing.VmErrors) != 1 {
			b.t.Errorf("the listing is %v, expected errors for the images and the VM", listing)
		}
	})
}

func TestClusterRestoreReturnsTheTimeOfTheContent(t *testing.T) {
	checkContentTime(t, restoreAfterSlowPuts(t))
}

// contentTimes has the time that a restore has returned, and an upper bound on that of its disk.
type contentTimes struct{ returned, upperBound time.Time }

func checkContentTime(t testing.TB, times contentTimes) {
	if times.returned.IsZero() || times.returned.After(times.upperBound) {
		t.Errorf("the time of the checkpoint is %v, expected at most %v", times.returned, times.upperBound)
	}
}

func restoreAfterSlowPuts(t *testing.T) (times contentTimes) {
	t.Parallel()
	const putDuration = 5 * time.Second
	source := runBackupCluster(t, nil, func(b *backupCluster) {
		b.createBusyVM()
		b.setHook(func(operation objectstore.Operation, name string) error {
			if operation == objectstore.OperationPut && strings.HasSuffix(name, ".blocks") {
				time.Sleep(putDuration)
			}
			return nil
		})
		time.Sleep(4 * putDuration)
	})
	for _, object := range source.ListObjects() {
		if bound := object.ModifiedTime.Add(-putDuration); checkpoint.IsManifestName(object.Name) && bound.After(times.upperBound) {
			times.upperBound = bound
		}
	}
	runBackupCluster(t, source, func(b *backupCluster) {
		response, err := b.api.RestoreBackup(b.t.Context(), &evacv1.RestoreBackupRequest{Source: backupSource, SourceVmId: b.listBackups().Vms[0].Id, Stopped: true})
		if b.RequireNoError(err); response.CheckpointTime != nil {
			times.returned = response.CheckpointTime.AsTime()
		}
	})
	return times
}

func TestClusterRestoreReportsADiskWhoseDocumentIsLost(t *testing.T) {
	t.Parallel()
	source := runBackupCluster(t, nil, func(b *backupCluster) { b.createFilledVM(1) })
	editObjects(source, "vms/", nil, removeContent)
	runBackupCluster(t, source, func(b *backupCluster) {
		if listing := b.listBackups(); len(listing.Vms) != 1 || listing.VmErrors[listing.Vms[0].Id] == "" {
			b.t.Errorf("the listing is %v, expected one VM with an error", listing)
		}
	})
}

// The document is never updated, as if the cluster were lost before that.
func TestClusterRestoreInfersALostCheckpointFromLaterBlocks(t *testing.T) {
	t.Parallel()
	var oldestManifests []string
	source := runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		createSnapshot(b.Cluster, subjectVM, "old")
		oldestManifests = listObjectNames(b.Cluster, ".manifest")
		earlier := b.bucket.CloneObjects()
		b.fillDisk(2)
		b.fillDisk(3)
		b.failRequests(objectstore.OperationPut, "vms/", objectstore.ErrUnavailable)
		b.copyObjects(earlier, vmhead.Prefix)
	})
	editObjects(source, ".manifest", oldestManifests, removeContent)
	runBackupCluster(t, source, (*backupCluster).requireReportedLoss)
}

func TestClusterRestoreReportsAFinishedImportThatHasNoCheckpointYet(t *testing.T) {
	t.Parallel()
	source := runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		b.failRequests(objectstore.OperationPut, ".blocks", objectstore.ErrUnavailable)
		b.fillDisk(2)
	})
	runBackupCluster(t, source, func(b *backupCluster) {
		b.requireReportedLoss()
		b.requireDisk(1)
	})
}
