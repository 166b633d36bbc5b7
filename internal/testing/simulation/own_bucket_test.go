package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	evacv1 "evac/api/evac/v1"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
)

func TestRestoreFromTheOwnBucketWarnsAgainstADeletion(t *testing.T) {
	for name, createVM := range map[string]func(*backupCluster){
		"imported": func(b *backupCluster) { b.createFilledVM(1) },
		"running":  func(b *backupCluster) { createVMs(b.Cluster, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runBackupCluster(t, nil, func(b *backupCluster) {
				createVM(b)
				time.Sleep(publicationTime)
				if _, err := b.restoreBackup(); connect.CodeOf(err) != connect.CodeFailedPrecondition || !strings.Contains(err.Error(), "do not delete") {
					b.t.Errorf("the restore returned %v, expected a warning against the deletion of the VM", err)
				}
			})
		})
	}
}

// copyObjects adds the objects of source under prefix to the cluster's bucket.
func (b *backupCluster) copyObjects(source *objectstoretest.Bucket, prefix string) {
	ctx, store, priority := b.t.Context(), source.OpenStore(nil), objectstore.FixedPriority(0)
	objects, err := store.List(ctx, prefix)
	b.RequireNoError(err)
	for _, object := range objects {
		data, err := store.Get(ctx, object.Name, priority)
		b.RequireNoError(err)
		b.RequireNoError(b.bucket.OpenStore(nil).Put(ctx, object.Name, data, priority))
	}
}

// addLostVM copies the only VM of source to the cluster's bucket.
func (b *backupCluster) addLostVM(source *objectstoretest.Bucket) {
	time.Sleep(time.Minute) // Each cluster's clock starts at the same time.
	b.copyObjects(source, "vms/")
	b.copyObjects(source, b.listBackups().Vms[0].Id)
}

// buildBucketWithReusedName returns a bucket with a lost VM (bytes of 1) and a later one of an equal spec (bytes of 2).
func buildBucketWithReusedName(t *testing.T) *objectstoretest.Bucket {
	lost := runBackupCluster(t, nil, func(b *backupCluster) { b.createFilledVM(1) })
	return runBackupCluster(t, nil, func(b *backupCluster) {
		b.addLostVM(lost)
		b.createFilledVM(2)
	})
}

func (b *backupCluster) restoreByID(vm *evacv1.VM) error {
	return getError(b.api.RestoreBackup(b.t.Context(), &evacv1.RestoreBackupRequest{Source: backupSource, SourceVmId: vm.Id}))
}

func TestRestoreByIDRefusesTheCopyOfAnotherVM(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, buildBucketWithReusedName(t), func(b *backupCluster) {
		listing := b.listBackups()
		vms := slices.Concat(listing.EarlierVms, listing.Vms)
		for index, vm := range vms {
			b.RequireNoError(b.restoreByID(vm))
			requireErrorCode(b.Cluster, connect.CodeFailedPrecondition, b.restoreByID(vms[1-index]))
			b.RequireNoError(b.restoreByID(vm))
			b.requireDisk(byte(index + 1))
			b.RequireNoError(getAPIHost(b.Cluster).DeleteVM(subjectVM))
		}
	})
}

func TestCopyKeepsItsSourceThroughASnapshotRestore(t *testing.T) {
	source := buildBucketWithReusedName(t)
	access := proto.CloneOf(backupSource)
	access.Url = otherBucketURL
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.otherBucket.Store(source)
		listing, err := b.api.ListBackups(b.t.Context(), &evacv1.ListBackupsRequest{Source: access})
		b.RequireNoError(err)
		restoreVM := func(vm *evacv1.VM) error {
			return getError(b.api.RestoreBackup(b.t.Context(), &evacv1.RestoreBackupRequest{Source: access, SourceVmId: vm.Id}))
		}
		b.RequireNoError(restoreVM(listing.EarlierVms[0]))
		createSnapshot(b.Cluster, subjectVM, "copied")
		b.RequireNoError(b.restoreSnapshot("copied"))
		b.RequireNoError(restoreVM(listing.EarlierVms[0]))
		requireErrorCode(b.Cluster, connect.CodeFailedPrecondition, restoreVM(listing.Vms[0]))
	})
}

func TestRestoreOfAnEarlierVMRefusesADiskWithoutASource(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, buildBucketWithReusedName(t), func(b *backupCluster) {
		b.createFilledVM(2)
		requireErrorCode(b.Cluster, connect.CodeFailedPrecondition, getError(b.restoreBackup()))
		requireErrorCode(b.Cluster, connect.CodeFailedPrecondition, b.restoreByID(b.listBackups().EarlierVms[0]))
	})
}

func TestNewVMDoesNotHideALostOneOfItsName(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, buildBucketWithReusedName(t), func(b *backupCluster) {
		listing := b.listBackups()
		vms := slices.Concat(listing.Vms, listing.EarlierVms)
		if len(listing.Vms) != 1 || len(listing.EarlierVms) != 1 {
			b.t.Fatalf("the listing is %v, expected one VM and an earlier one", listing)
		}
		b.RequireNoError(getError(b.api.RestoreBackup(b.t.Context(), &evacv1.RestoreBackupRequest{Source: backupSource, SourceVmId: vms[0].Id, NewName: "other"})))
		b.RequireNoError(getError(b.api.RestoreBackup(b.t.Context(), &evacv1.RestoreBackupRequest{Source: backupSource, SourceVmId: vms[1].Id})))
		_, err := b.api.RestoreBackup(b.t.Context(), &evacv1.RestoreBackupRequest{Source: backupSource, SourceVmId: vms[0].Id})
		requireErrorCode(b.Cluster, connect.CodeFailedPrecondition, err)
		b.requireDisk(1)
	})
}

func TestDeletionOfARestoredVMDoesNotListItsSourceAgain(t *testing.T) {
	t.Parallel()
	lost := runBackupCluster(t, nil, func(b *backupCluster) { b.createFilledVM(1) })
	requireNoBackups(t, runBackupCluster(t, nil, func(b *backupCluster) {
		b.addLostVM(lost)
		b.RequireNoError(getError(b.restoreBackup()))
		b.RequireNoError(getAPIHost(b.Cluster).DeleteVM(subjectVM))
		time.Sleep(2 * time.Minute)
	}))
}

// buildBucketWithUnfinishedCopy returns a bucket with a lost VM (bytes of 1) and its copy, which has no checkpoint.
func buildBucketWithUnfinishedCopy(t *testing.T) *objectstoretest.Bucket {
	lost := runBackupCluster(t, nil, func(b *backupCluster) { b.createFilledVM(1) })
	return runBackupCluster(t, nil, func(b *backupCluster) {
		b.addLostVM(lost)
		b.failRequests(objectstore.OperationPut, ".blocks", objectstore.ErrUnavailable)
		b.RequireNoError(getError(b.restoreBackup()))
		time.Sleep(publicationTime)
	})
}

func TestRestoreTakesTheSourceOfACopyWithoutACheckpoint(t *testing.T) {
	t.Parallel()
	requireRestoredDisk(t, buildBucketWithUnfinishedCopy(t), 1)
}

// runReturnOfASource loses and restores a VM, calls endCopy, and then loses the copy while the source returns.
func runReturnOfASource(t *testing.T, endCopy func(*backupCluster)) *objectstoretest.Bucket {
	t.Parallel()
	return runBackupClusterWithOptions(t, Options{HostCount: 1}, nil, func(b *backupCluster) {
		time.Sleep(publicationTime)
		dataWithoutVM := b.ListHosts()[0].CopyData()
		b.createFilledVM(1)
		dataWithVM := b.ListHosts()[0].CopyData()
		b.startFromOldDirectory(dataWithoutVM)
		b.RequireNoError(getError(b.restoreBackup()))
		endCopy(b)
		b.startFromOldDirectory(dataWithVM)
		time.Sleep(time.Minute)
	})
}

func TestSourceThatHasReturnedIsRestoredAgain(t *testing.T) {
	requireRestoredDisk(t, runReturnOfASource(t, func(b *backupCluster) { b.RequireNoError(getAPIHost(b.Cluster).DeleteVM(subjectVM)) }), 1)
}

func TestSourceThatHasReturnedIsListedBesideItsLostCopy(t *testing.T) {
	runBackupCluster(t, runReturnOfASource(t, func(*backupCluster) { time.Sleep(publicationTime) }), func(b *backupCluster) {
		if listing := b.listBackups(); len(listing.EarlierVms) != 1 {
			b.t.Errorf("the listing is %v, expected the source as an earlier VM", listing)
		}
	})
}

func TestRestoreOfAnUnlistedVMFromTheOwnBucketIsRepeatable(t *testing.T) {
	t.Parallel()
	source := runBackupCluster(t, nil, func(b *backupCluster) { b.createFilledVM(1) })
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.addLostVM(source)
		b.setHook(func(operation objectstore.Operation, name string) error {
			if operation == objectstore.OperationGet && strings.HasSuffix(name, ".blocks") && getError(getAPIHost(b.Cluster).GetVM(subjectVM)) == nil {
				return objectstore.ErrUnavailable
			}
			return nil
		})
		requireErrorCode(b.Cluster, connect.CodeUnavailable, getError(b.restoreBackup()))
		b.clearHook()
		time.Sleep(publicationTime)
		b.RequireNoError(getError(b.restoreBackup()))
		b.requireDisk(1)
	})
}

// importBaseImage adds the image "base", which is zero after firstByte.
func (b *backupCluster) importBaseImage(firstByte byte, sizeBytes int64) {
	stream, err := b.api.ImportImage(b.t.Context())
	b.RequireNoError(err)
	b.RequireNoError(stream.Send(&evacv1.ImportImageRequest{Name: "base", SizeBytes: sizeBytes, Data: []byte{firstByte}, ZeroBytes: sizeBytes - 1}))
	b.RequireNoError(getError(stream.CloseAndReceive()))
}

// createClone returns a stopped VM that has only the blocks of its image.
func (b *backupCluster) createClone() *evacv1.VM {
	b.importBaseImage(1, 4096)
	spec := newSubjectSpec()
	spec.Image = "base"
	response, err := b.api.CreateVM(b.t.Context(), &evacv1.CreateVMRequest{Spec: spec, Stopped: true})
	b.RequireNoError(err)
	time.Sleep(publicationTime)
	return response.Vm
}

func TestClusterRestoreIgnoresTheManifestOfAFailedClone(t *testing.T) {
	t.Parallel()
	source := runBackupCluster(t, nil, func(b *backupCluster) { b.createClone() })
	editObjects(source, "vms/", nil, removeContent)
	runBackupCluster(t, source, func(b *backupCluster) {
		if listing := b.listBackups(); len(listing.Vms)+len(listing.VmErrors) > 0 {
			b.t.Errorf("the listing is %v, expected no VM", listing)
		}
	})
}

func TestCanceledCloneLeavesNoManifest(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		vm := b.createClone()
		expectedNames := listObjectNames(b.Cluster, ".manifest")
		// Only the VM's group refuses a revision from the future, which follows the allocation of the disk.
		request := &evacv1.ReplaceVMRequest{Spec: vm.Spec, Stopped: true, VmId: vm.Id, Revision: vm.Revision + 1}
		requireErrorCode(b.Cluster, connect.CodeAborted, getError(b.api.ReplaceVM(b.t.Context(), request)))
		if names := listObjectNames(b.Cluster, ".manifest"); len(names) != len(expectedNames) {
			b.t.Errorf("the manifests are %v, expected %v", names, expectedNames)
		}
	})
}

func TestClusterRestoreRefusesAnotherImageOfTheSameName(t *testing.T) {
	t.Parallel()
	source := runBackupCluster(t, nil, func(b *backupCluster) { b.createClone() })
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.otherBucket.Store(source)
		access := proto.CloneOf(backupSource)
		access.Url = otherBucketURL
		listing, err := b.api.ListBackups(b.t.Context(), &evacv1.ListBackupsRequest{Source: access})
		b.RequireNoError(err)
		request := &evacv1.RestoreBackupRequest{Source: access, SourceImageId: listing.Images[0].Id}
		for firstByte, sizeBytes := range []int64{4096, 8192, 4096} {
			b.importBaseImage(byte(firstByte), sizeBytes)
			requireErrorCode(b.Cluster, connect.CodeFailedPrecondition, getError(b.api.RestoreBackup(b.t.Context(), request)))
			b.RequireNoError(getError(b.api.DeleteImage(b.t.Context(), &evacv1.DeleteImageRequest{Name: "base"})))
		}
		for _, expected := range []bool{true, false} {
			if response, err := b.api.RestoreBackup(b.t.Context(), request); err != nil || response.Restored != expected {
				b.t.Errorf("the restore returned %v with error %v, expected restored: %t", response, err, expected)
			}
		}
	})
}
