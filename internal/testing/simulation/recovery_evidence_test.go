package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/vmhead"
	"evac/internal/operator/apiserver"
)

func TestRemovalOfAHostThatARecoveryHasNotAskedNeedsConsent(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 4, GroupSize: 5}, func(t *testing.T, c *Cluster) {
		outdated := c.ListHosts()[3]
		time.Sleep(gossipTimeout)
		outdated.Crash()
		time.Sleep(gossipTimeout)
		createVMs(c, 1)
		lost := c.ListRunningHosts()
		crashAndCopyData(lost)
		outdated.Start()
		time.Sleep(gossipTimeout)
		c.AllowLostChanges()
		recoverAll(c)
		c.AddHost()
		c.AddHost()
		later := c.AddHost()
		time.Sleep(time.Minute)
		later.Crash()
		time.Sleep(5 * time.Minute)
		removeHost := func(host *Host) error {
			return getError(CallAPI(outdated, (*apiserver.Server).RemoveHost, &evacv1.RemoveHostRequest{Host: host.GetID().String()}))
		}
		for _, host := range lost {
			if err := removeHost(host); err == nil || !strings.Contains(err.Error(), "--accept-data-loss") {
				t.Fatalf("the removal of %s returned %v, expected that it needs consent", host.Name, err)
			}
		}
		c.RequireNoError(removeHost(later))
	})
}

func TestClusterRestoreKnowsOfALostCheckpointThatTheLeaderHasNotPublished(t *testing.T) {
	t.Parallel()
	var snapshotManifests []string
	source := runBackupCluster(t, nil, func(b *backupCluster) {
		b.RequireNoError(getAPIHost(b.Cluster).CreateVM(newSubjectSpec()))
		b.WaitUntilConverged()
		time.Sleep(publicationTime)
		version, disk := createSnapshot(b.Cluster, subjectVM, "old").Version, getSubjectID(b.Cluster)
		snapshotManifests = listObjectNames(b.Cluster, fmt.Sprintf("/%016x-", version))
		for b.getLatestDiskRecord(disk).Checkpoints.Latest.Version == version {
			time.Sleep(100 * time.Microsecond)
		}
		b.failRequests(objectstore.OperationPut, "", objectstore.ErrUnavailable)
	})
	editObjects(source, ".manifest", snapshotManifests, removeContent)
	runBackupCluster(t, source, (*backupCluster).requireReportedLoss)
}

func TestReturningDiskGroupOfABlockedVMUploadsAndDeletesNothing(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		vm, node := getSubjectID(b.Cluster), getAPIHost(b.Cluster).GetNode()
		names := listObjectNames(b.Cluster, vm.String()+"/")
		disk, err := diskrecord.Type.Read(b.t.Context(), node.Groups, vm)
		b.RequireNoError(err)
		// The upload begins before the leader of the VM can report the block, as it can after the return of the disk's hosts.
		blocked := make(chan struct{})
		b.setHook(func(operation objectstore.Operation, name string) error {
			if operation == objectstore.OperationPut && strings.HasSuffix(name, ".blocks") {
				<-blocked
			} else if operation == objectstore.OperationPut && strings.HasSuffix(name, ".manifest") {
				t.Errorf("the manifest %s is stored during the block", name)
			}
			return nil
		})
		b.RequireNoError(getError(diskrecord.Type.Propose(b.t.Context(), node.Groups, vm, diskrecord.RequestRewrite(disk.Checkpoints.Latest.Version))))
		time.Sleep(2 * time.Second)
		block := vmrecord.RecoveryOutcome{Block: &vmrecord.RecoveryBlock{Reason: "the object store did not answer"}}
		b.RequireNoError(getError(vmrecord.Type.Propose(b.t.Context(), node.Groups, vm, vmrecord.ApplyRecovery(1000, block))))
		close(blocked)
		time.Sleep(5 * time.Minute)
		if actual := listObjectNames(b.Cluster, vm.String()+"/"); !slices.Equal(actual, names) {
			t.Errorf("the objects of the disk are %s, expected %s", actual, names)
		}
		b.clearHook()
		b.RequireNoError(getError(b.api.RecoverGroups(b.t.Context(), &evacv1.RecoverGroupsRequest{Vm: subjectVM})))
		b.requireDisk(1)
	})
}

func TestRecoveryTakesNoHeadOfVersion4ForTheDeletionOfAVM(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 3, GroupSize: 3, HasObjectStore: true}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		time.Sleep(publicationTime)
		vm, hosts := getSubjectID(c), c.ListHosts()
		c.AllowRestart(subjectVM)
		crashAndCopyData(hosts[1:])
		time.Sleep(time.Minute)
		// Version 4 has stored this for a deletion, and also for evac cluster retained delete.
		c.RequireNoError(getError(vmhead.Update(t.Context(), c.bucket.OpenStore(nil), vm, func(head *vmhead.Head) error {
			head.DeletionTime = time.Now()
			return nil
		})))
		response, err := CallAPI(hosts[0], (*apiserver.Server).RecoverGroups, &evacv1.RecoverGroupsRequest{All: true, DryRun: true})
		if c.RequireNoError(err); !hasFailure(response, "evac vm recover "+vm.String()) {
			t.Errorf("the recovery returned %v, expected a refusal with the ID %s", response, vm)
		}
		restoreCluster(c)
	})
}
