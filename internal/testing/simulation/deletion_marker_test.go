package simulation

import (
	"fmt"
	"maps"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/control/recovery"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/disk/vmhead"
	"evac/internal/operator/apiserver"
)

// The only survivor has a disk replica, and has missed the deletion. The operator gives up the store, which does not answer.
func TestBucketListsAVMThatARecoveryHasRevived(t *testing.T) {
	runParallelCluster(t, Options{HasObjectStore: true, HostCount: 3, GroupSize: 3}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		time.Sleep(publicationTime)
		survivor := c.ListHosts()[0]
		survivor.Isolate()
		c.RequireNoError(getAPIHost(c, survivor).DeleteVM(subjectVM))
		c.WaitUntil(publicationTime, func() error { return validateHeadCount(c, vmhead.Head.IsDeleted, 1) })
		for _, host := range listOtherHosts(c, survivor) {
			host.Terminate()
		}
		c.Heal()
		time.Sleep(gossipTimeout)
		c.bucket.SetFaults(objectstoretest.Faults{IsDown: true})
		(&episode{Cluster: c, random: c.NewRandom(0)}).recoverCluster(recovery.ObjectStoreName)
		c.bucket.SetFaults(objectstoretest.Faults{})
		c.RequireNoError(getError(survivor.GetVM(subjectVM)))
		time.Sleep(publicationTime)
		if listing, err := CallAPI(survivor, (*apiserver.Server).ListBackups, &evacv1.ListBackupsRequest{Source: backupSource}); len(listing.GetVms()) != 1 {
			t.Errorf("the listing is %v with error %v, expected the revived VM", listing, err)
		}
	})
}

func validateHeadCount(c *Cluster, isCounted func(vmhead.Head) bool, expectedCount int) error {
	heads, err := vmhead.LoadHeads(c.t.Context(), c.bucket.CloneObjects().OpenStore(nil))
	if maps.DeleteFunc(heads, func(_ ids.VMID, head vmhead.Head) bool { return !isCounted(head) }); err == nil && len(heads) != expectedCount {
		return fmt.Errorf("the selected heads are %+v, expected %d", heads, expectedCount)
	}
	return err
}

// validateOnlyTombstonesRemain accepts the objects of the cluster itself, and heads without a spec.
func validateOnlyTombstonesRemain(c *Cluster) error {
	if names := listObjectNames(c, ""); len(names) != 3+len(listObjectNames(c, vmhead.Prefix)) {
		return fmt.Errorf("the bucket has %v, expected only heads, the cluster's ID, its heartbeat and the index of the images", names)
	}
	return validateHeadCount(c, func(head vmhead.Head) bool { return head.HasDocument() || !head.IsDeleted() }, 0)
}

func validateObjectCount(c *Cluster, part string, expectedCount int) error {
	if names := listObjectNames(c, part); len(names) != expectedCount {
		return fmt.Errorf("the objects with %q are %v, expected %d", part, names, expectedCount)
	}
	return nil
}

func TestClusterRestoreOmitsAVMThatWasDeletedUnderStoreFaults(t *testing.T) {
	for name, deleteVM := range map[string]func(*backupCluster){
		"late put of the spec": func(b *backupCluster) {
			b.bucket.SetFaults(objectstoretest.Faults{LateEffectDelay: 15 * time.Second})
			b.RequireNoError(getAPIHost(b.Cluster).IncrementLabel(readSubjectVM(b.Cluster, b.api)))
			time.Sleep(3 * time.Second)
			b.bucket.SetFaults(objectstoretest.Faults{})
			b.RequireNoError(getAPIHost(b.Cluster).DeleteVM(subjectVM))
			time.Sleep(20 * time.Second)
		},
		"slow store": func(b *backupCluster) {
			b.bucket.SetFaults(objectstoretest.Faults{Latency: time.Second})
			b.RequireNoError(getAPIHost(b.Cluster).DeleteVM(subjectVM))
		},
		"outage that outlasts the agents": func(b *backupCluster) {
			b.failRequests(objectstore.OperationPut, "", objectstore.ErrUnavailable)
			b.RequireNoError(getAPIHost(b.Cluster).DeleteVM(subjectVM))
			for _, host := range b.ListHosts() {
				host.Crash()
			}
			restoreCluster(b.Cluster)
			time.Sleep(time.Minute)
			b.waitUntilBackupsFail(true)
			b.clearHook()
			b.waitUntilBackupsFail(false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireNoBackups(t, runBackupCluster(t, nil, func(b *backupCluster) {
				b.createFilledVM(1)
				waitForCollection()
				deleteVM(b)
			}))
		})
	}
}

// The bucket has the same bytes with and without the deletion, so only the response can tell that a restore would undo it.
func TestDeletionReportsWhetherTheBucketHasIt(t *testing.T) {
	for _, isStoreDown := range []bool{false, true} {
		t.Run(fmt.Sprint("store is down: ", isStoreDown), func(t *testing.T) {
			t.Parallel()
			runBackupCluster(t, nil, func(b *backupCluster) {
				b.createFilledVM(1)
				b.bucket.SetFaults(objectstoretest.Faults{IsDown: isStoreDown})
				b.AllowDeletion(subjectVM)
				response, err := b.api.DeleteVM(b.t.Context(), &evacv1.DeleteVMRequest{Name: subjectVM})
				isStored := validateHeadCount(b.Cluster, vmhead.Head.IsDeleted, 1) == nil
				if b.RequireNoError(err); isStored == isStoreDown || isStored != (response.Deletion.GetObjectStoreError() == "") {
					b.t.Errorf("the response is %v, and the bucket has the deletion: %t", response, isStored)
				}
			})
		})
	}
}

func TestBucketListsAVMThatAnOldDirectoryHasRevived(t *testing.T) {
	t.Parallel()
	requireRestoredDisk(t, runBackupClusterWithOptions(t, Options{HostCount: 1}, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		waitForCollection()
		data := b.ListHosts()[0].CopyData()
		b.RequireNoError(getAPIHost(b.Cluster).DeleteVM(subjectVM))
		b.startFromOldDirectory(data)
		b.fillDisk(2)
		time.Sleep(2 * time.Minute)
	}), 2)
}
