package simulation

import (
	"fmt"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/operator/apiserver"
	"evac/internal/testing/knownbug"
)

// The only survivor has a disk replica, and has missed the deletion.
func TestBucketListsAVMThatARecoveryHasRevived(t *testing.T) {
	runParallelCluster(t, Options{HasObjectStore: true, HostCount: 3, GroupSize: 3}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		time.Sleep(publicationTime)
		survivor := c.ListHosts()[0]
		survivor.Isolate()
		c.RequireNoError(getAPIHost(c, survivor).DeleteVM(subjectVM))
		c.WaitUntil(publicationTime, func() error { return validateObjectCount(c, checkpoint.DeletionPrefix, 1) })
		for _, host := range listOtherHosts(c, survivor) {
			host.Terminate()
		}
		c.Heal()
		time.Sleep(gossipTimeout)
		(&episode{Cluster: c, random: c.NewRandom(0)}).recoverCluster()
		c.RequireNoError(getError(survivor.GetVM(subjectVM)))
		time.Sleep(publicationTime)
		if listing, err := CallAPI(survivor, (*apiserver.Server).ListBackups, &evacv1.ListBackupsRequest{Source: backupSource}); len(listing.GetVms()) != 1 {
			t.Errorf("the listing is %v with error %v, expected the revived VM", listing, err)
		}
	})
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

func TestClusterRestoreOmitsAVMThatWasDeletedDuringAnUnfinishedOutage(t *testing.T) {
	t.Parallel()
	source := runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		b.bucket.SetFaults(objectstoretest.Faults{IsDown: true})
		b.RequireNoError(getAPIHost(b.Cluster).DeleteVM(subjectVM))
		time.Sleep(time.Minute)
	})
	runBackupCluster(t, source, func(b *backupCluster) {
		response, _ := b.restoreBackup()
		knownbug.ExpectFailure(t, "deletion-during-store-outage", func(t testing.TB) {
			if response.GetRestored() {
				t.Errorf("VM %s was restored, expected it to stay deleted", subjectVM)
			}
		})
	})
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
