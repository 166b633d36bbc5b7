package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	evacv1 "evac/api/evac/v1"
	"evac/internal/control/backup"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/operator/apiserver"
)

// requireRetained returns the only element of the list of retained objects, which must have the expected reason.
func requireRetained(c *Cluster, expected evacv1.RetentionReason) *evacv1.RetainedObjects {
	c.t.Helper()
	response, err := CallAPI(getAPIHost(c), (*apiserver.Server).ListRetainedObjects, &evacv1.ListRetainedObjectsRequest{})
	if c.RequireNoError(err); len(response.Retained) != 1 || response.Retained[0].Reason != expected || response.Retained[0].StoredBytes == 0 {
		c.t.Fatalf("the retained objects are %v, expected those of one VM with the reason %v", response.Retained, expected)
	}
	return response.Retained[0]
}

// deleteRetained also checks that the deletion needs consent, and empties the list.
func deleteRetained(c *Cluster, vmID string) {
	c.t.Helper()
	host, request := getAPIHost(c), &evacv1.DeleteRetainedObjectsRequest{VmId: vmID}
	requireErrorCode(c, connect.CodeFailedPrecondition, getError(CallAPI(host, (*apiserver.Server).DeleteRetainedObjects, request)))
	request.AcceptDataLoss = true
	c.RequireNoError(getError(CallAPI(host, (*apiserver.Server).DeleteRetainedObjects, request)))
	if _, err := CallAPI(host, (*apiserver.Server).DeleteRetainedObjects, request); !errors.Is(err, backup.ErrNotFound) {
		c.t.Fatalf("the repeated deletion returned %v, expected %v", err, backup.ErrNotFound)
	}
}

func TestLostDiskIsDeletedOnlyWithConsentAndKeepsItsCheckpoint(t *testing.T) {
	runParallelCluster(t, Options{HasObjectStore: true, Workload: BusyWorkload}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		createSnapshot(c, subjectVM, "first")
		loseDisk(c)
		time.Sleep(restartLimit)
		host := getAPIHost(c)
		vm, err := host.GetVM(subjectVM)
		c.RequireNoError(err)
		deletion := &evacv1.DeleteVMRequest{Name: subjectVM}
		requireErrorCode(c, connect.CodeFailedPrecondition, getError(CallAPI(host, (*apiserver.Server).DeleteVM, deletion)))
		requireErrorCode(c, connect.CodeFailedPrecondition, getError(CallAPI(host, (*apiserver.Server).ReplaceVM, &evacv1.ReplaceVMRequest{Spec: vm.Spec})))

		deletion.AcceptDataLoss = true
		c.bucket.SetFaults(objectstoretest.Faults{IsDown: true})
		requireErrorCode(c, connect.CodeUnavailable, getError(CallAPI(host, (*apiserver.Server).DeleteVM, deletion)))
		c.bucket.SetFaults(objectstoretest.Faults{})
		names := listObjectNames(c, vm.Id+"/")
		c.RequireNoError(host.DeleteVM(subjectVM))
		if time.Sleep(2 * time.Minute); !slices.Equal(listObjectNames(c, vm.Id+"/"), names) {
			t.Fatalf("the objects of the disk are %v, expected %v", listObjectNames(c, vm.Id+"/"), names)
		}
		if endTime := requireRetained(c, evacv1.RetentionReason_RETENTION_REASON_LOST_DISK).EndTime.AsTime(); time.Until(endTime) < 6*24*time.Hour {
			t.Errorf("the retention ends at %v, expected 7 days after %v", endTime, time.Now())
		}

		listing, err := CallAPI(host, (*apiserver.Server).ListBackups, &evacv1.ListBackupsRequest{Source: backupSource})
		if c.RequireNoError(err); len(listing.Vms) > 0 || len(listing.DeletedVms) != 1 {
			t.Errorf("the listing is %v, expected only a deleted VM", listing)
		}
		restored, err := CallAPI(host, (*apiserver.Server).RestoreBackup, &evacv1.RestoreBackupRequest{Source: backupSource, SourceVmId: vm.Id, NewName: "restored", Stopped: true})
		if c.RequireNoError(err); !restored.Restored {
			t.Errorf("the restore returned %v, expected a copy of the retained checkpoint", restored)
		}
		deleteRetained(c, vm.Id)
		c.WaitUntil(time.Minute, func() error { return validateObjectCount(c, vm.Id+"/", 0) })
	})
}

func TestHostWithACopyOfALostDiskIsRemovedOnlyWithConsent(t *testing.T) {
	runClusterWithSeparateCatalog(t, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		replicaHosts := getVMHosts(c, subjectVM).replicas
		c.AllowRestart(subjectVM)
		request := &evacv1.RemoveHostRequest{Host: replicaHosts[0].GetID().String()}
		for _, host := range replicaHosts {
			host.Crash()
		}
		removeHost := func() error { return getError(CallAPI(getAPIHost(c), (*apiserver.Server).RemoveHost, request)) }
		c.WaitUntil(10*time.Minute, func() error {
			if err := removeHost(); err == nil {
				t.Fatal("the host was removed")
			} else if !strings.Contains(err.Error(), "lost disk of VM "+subjectVM) {
				return err
			}
			return nil
		})
		request.AcceptDataLoss = true
		c.RequireNoError(removeHost())
	})
}

func TestObjectsFromBeforeARecoveryAreListedAndDeletedOnRequest(t *testing.T) {
	t.Parallel()
	requireRestoredDisk(t, runBackupClusterWithOptions(t, Options{HostCount: 1}, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		b.overwriteOldDisk()
		earlierNames := listObjectNames(b.Cluster, ".blocks")
		b.recoverSubjectVM()
		time.Sleep(2 * time.Minute)
		deleteRetained(b.Cluster, requireRetained(b.Cluster, evacv1.RetentionReason_RETENTION_REASON_BEFORE_RECOVERY).VmId)
		for _, name := range earlierNames {
			b.RequireNoError(validateObjectCount(b.Cluster, name, 0))
		}
	}), 3)
}

func TestObjectsOfAnUnlistedVMAreListedAndDeletedOnRequest(t *testing.T) {
	t.Parallel()
	lost := runBackupCluster(t, nil, func(b *backupCluster) { b.createFilledVM(1) })
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.addLostVM(lost)
		time.Sleep(2 * time.Minute)
		deleteRetained(b.Cluster, requireRetained(b.Cluster, evacv1.RetentionReason_RETENTION_REASON_UNLISTED_VM).VmId)
		b.WaitUntil(time.Minute, func() error { return validateObjectCount(b.Cluster, ".blocks", 0) })
	})
}

func TestSnapshotsOutlastAnOutageDuringTheirReplacement(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		vm := b.createClone()
		createSnapshot(b.Cluster, subjectVM, "first")
		b.RequireNoError(getError(b.api.DeleteImage(b.t.Context(), &evacv1.DeleteImageRequest{Name: "base"})))
		time.Sleep(publicationTime)
		// The outage begins once the head has the snapshots.
		remainingPuts := make(chan struct{}, 2)
		b.setHook(func(operation objectstore.Operation, name string) error {
			if operation != objectstore.OperationPut || !strings.Contains(name, vm.Id) {
				return nil
			}
			select {
			case remainingPuts <- struct{}{}:
				return nil
			default:
				return objectstore.ErrUnavailable
			}
		})
		b.AllowDeletion(subjectVM)
		vm.Spec.Image = ""
		response, err := b.api.ReplaceVM(b.t.Context(), &evacv1.ReplaceVMRequest{Spec: vm.Spec, Stopped: true})
		if b.RequireNoError(err); response.Deletion.GetObjectStoreError() == "" {
			b.t.Errorf("the response is %v, expected an error of the object store", response)
		}
		b.clearHook()
		time.Sleep(2 * time.Minute)
		b.RequireNoError(b.restoreSnapshot("first"))
		if content, _, err := exportSubjectDisk(b.Cluster, b.api); err != nil || content[0] != 1 {
			b.t.Errorf("the disk lacks the block of the deleted image (error: %v)", err)
		}
	})
}

func TestSnapshotsThatNoVMHasInheritedAreListedAndRestorable(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		createSnapshot(b.Cluster, subjectVM, "first")
		b.RequireNoError(b.replaceSubjectVM(filledDiskBytes))
		b.bucket.SetFaults(objectstoretest.Faults{IsDown: true})
		b.RequireNoError(getAPIHost(b.Cluster).DeleteVM(subjectVM))
		b.bucket.SetFaults(objectstoretest.Faults{})
		time.Sleep(2 * time.Minute)
		replacedID := requireRetained(b.Cluster, evacv1.RetentionReason_RETENTION_REASON_SNAPSHOTS).VmId
		b.RequireNoError(b.restoreByID(&evacv1.VM{Id: replacedID}))
		b.requireDisk(1)
		deleteRetained(b.Cluster, replacedID)
		b.WaitUntil(time.Minute, func() error { return validateObjectCount(b.Cluster, replacedID+"/", 0) })
	})
}

func waitUntilSnapshotStates(c *Cluster, expected ...evacv1.SnapshotState) {
	c.t.Helper()
	c.WaitUntil(publicationTime, func() error {
		snapshots := listSnapshots(c, subjectVM)
		if !slices.EqualFunc(snapshots, expected, func(snapshot *evacv1.Snapshot, state evacv1.SnapshotState) bool { return snapshot.State == state }) {
			return fmt.Errorf("the snapshots are %v, expected the states %v", snapshots, expected)
		}
		return nil
	})
}

func TestSnapshotThatSharesADamagedObjectIsNeverRestored(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		const unverified, verified, damaged = evacv1.SnapshotState_SNAPSHOT_STATE_UNVERIFIED, evacv1.SnapshotState_SNAPSHOT_STATE_VERIFIED, evacv1.SnapshotState_SNAPSHOT_STATE_DAMAGED
		b.damageSharedObject()
		// The disk is written before the verification, so no replica has the snapshot's content any more.
		b.failRequests(objectstore.OperationPut, ".head", objectstore.ErrUnavailable)
		request := &evacv1.CreateSnapshotRequest{Name: subjectVM, Snapshot: "damaged"}
		disks, disk := getAPIHost(b.Cluster).GetNode().Disks, parseVMID(readSubjectVM(b.Cluster, b.api))
		b.RequireNoError(getError(disks.PinCheckpoint(b.t.Context(), disk, checkpoint.SnapshotPinPrefix+request.Snapshot))) // As a schedule does.
		b.failRequests(objectstore.OperationGet, ".copy.manifest", objectstore.ErrUnavailable)
		waitUntilSnapshotStates(b.Cluster, verified, unverified)
		b.RequireNoError(b.sendImage(2, filledDiskBytes)())
		b.clearHook()
		time.Sleep(time.Minute)
		createSnapshot(b.Cluster, subjectVM, "later")
		waitUntilSnapshotStates(b.Cluster, verified, damaged, verified)
		b.waitUntilBackupsFail(true)
		requireErrorCode(b.Cluster, connect.CodeUnavailable, getError(b.api.CreateSnapshot(b.t.Context(), request)))
		requireErrorCode(b.Cluster, connect.CodeUnavailable, b.restoreSnapshot("damaged"))
		b.requireDisk(2)
		b.RequireNoError(b.deleteSnapshot("damaged"))
		b.waitUntilBackupsFail(false)
	})
}
