package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/backup"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/disk/vmhead"
	"evac/internal/memory/standby"
	"evac/internal/operator/apiserver"
	"evac/internal/operator/problems"
)

func waitUntilStatus(c *Cluster, description string, accepts func(*evacv1.GetStatusResponse) bool) {
	c.t.Helper()
	c.WaitUntil(time.Minute, func() error {
		if status, err := CallAPI(getAPIHost(c), (*apiserver.Server).GetStatus, &evacv1.GetStatusRequest{}); err != nil || !accepts(status) {
			return errors.Join(err, fmt.Errorf("the status is %v, expected %s", status, description))
		}
		return nil
	})
}

func hasProblem(status *evacv1.GetStatusResponse, kind problems.Kind) bool {
	return slices.ContainsFunc(status.Problems, func(problem *evacv1.Problem) bool { return problem.Kind == string(kind) })
}

func TestStoreSettingReturnsWithAHostAfterARecoveryWithoutIt(t *testing.T) {
	runParallelCluster(t, Options{HasObjectStore: true, GroupSize: 3, HostCount: 3}, func(t *testing.T, c *Cluster) {
		lost := c.ListHosts()
		time.Sleep(time.Second)
		for _, host := range lost {
			host.Crash()
		}
		added := c.AddHost()
		time.Sleep(gossipTimeout)
		c.AllowLostChanges()
		c.RequireNoError(getError(CallAPI(added, (*apiserver.Server).RecoverGroups, &evacv1.RecoverGroupsRequest{All: true})))
		for _, host := range lost {
			host.Start()
		}
		c.WaitUntil(time.Minute, func() error { return getError(added.GetNode().Objects.RequireStore(t.Context())) })
	})
}

func TestRestoreOfASnapshotWithADamagedByteSparesTheDisk(t *testing.T) {
	options := backupOptions
	options.Workload = BusyWorkload
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		name, host := createVMs(c, 1)[0], getAPIHost(c)
		createSnapshot(c, name, "a")
		time.Sleep(2 * checkpointInterval)
		createSnapshot(c, name, "b")
		c.RequireNoError(host.StopVM(name))
		for _, object := range listObjectNames(c, ".blocks")[1:] { // A listing is followed by a read of the first one.
			c.bucket.EditObject(object, func(data []byte) []byte { return append([]byte{^data[0]}, data[1:]...) })
		}
		if _, err := CallAPI(host, (*apiserver.Server).RestoreSnapshot, &evacv1.RestoreSnapshotRequest{Name: name, Snapshot: "b"}); err == nil {
			t.Fatal("a damaged snapshot was restored")
		}
		c.RequireNoError(host.StartVM(name)) // The oracle checks the disk at the boot.
		c.WaitUntilConverged()
	})
}

func TestStatusReportsWhatTheStoreDoesNotProtect(t *testing.T) {
	options := Options{HasObjectStore: true, GroupSize: 5, Workload: BusyWorkload, ConfigureMember: setNoticeForDisks(0.1)}
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		c.bucket.SetFaults(objectstoretest.Faults{Latency: 9 * time.Second})
		name := createVMs(c, 1)[0]
		waitUntilStatus(c, "a disk at risk before any upload has failed", func(status *evacv1.GetStatusResponse) bool {
			return slices.Contains(status.AtRiskDisks, name) && !hasProblem(status, problems.KindCheckpointsFailing)
		})
		c.bucket.SetFaults(objectstoretest.Faults{IsDown: true})
		waitUntilStatus(c, "failing checkpoints", func(status *evacv1.GetStatusResponse) bool {
			return hasProblem(status, problems.KindCheckpointsFailing)
		})
		c.RequireNoError(getAPIHost(c).StopVM(name))
		c.bucket.SetFaults(objectstoretest.Faults{})
		waitUntilStatus(c, "no risk", func(status *evacv1.GetStatusResponse) bool {
			return len(status.AtRiskDisks) == 0 && !hasProblem(status, problems.KindCheckpointsFailing)
		})

		c.bucket.SetFaults(objectstoretest.Faults{Latency: 9 * time.Second})
		vm, err := getAPIHost(c).GetVM(name)
		c.RequireNoError(err)
		c.FindHost(vm.DiskReplicas[0].Host).Terminate()
		waitUntilStatus(c, "a degraded disk with three complete replicas", func(status *evacv1.GetStatusResponse) bool {
			current, err := getAPIHost(c).GetVM(name)
			return err == nil && len(current.DiskReplicas) == 3 && slices.Contains(status.DegradedDisks, name) && hasProblem(status, problems.KindDiskShortOfCopies) &&
				!slices.ContainsFunc(current.DiskReplicas, func(replica *evacv1.DiskReplica) bool {
					return !replica.Complete || replica.Host == vm.DiskReplicas[0].Host
				})
		})
		c.bucket.SetFaults(objectstoretest.Faults{})
		waitUntilStatus(c, "no degraded disk", func(status *evacv1.GetStatusResponse) bool { return len(status.DegradedDisks) == 0 })
	})
}

func TestObjectsOfADeletedVMAreCollectedAlthoughEveryHostRestarts(t *testing.T) {
	runParallelCluster(t, Options{HasObjectStore: true, GroupSize: 5, Workload: BusyWorkload}, func(t *testing.T, c *Cluster) {
		name := createVMs(c, 1)[0]
		c.WaitUntil(time.Minute, func() error {
			if len(listObjectNames(c, ".manifest")) == 0 || len(listObjectNames(c, "vms/")) == 0 {
				return fmt.Errorf("VM %s has no checkpoint or no document", name)
			}
			return nil
		})
		// An outage would abandon a standby pack in transit, so it begins when the guest has sent its last one.
		c.SetWorkload(name, Workload{Interval: BusyWorkload.Interval})
		time.Sleep(20 * time.Second)
		c.bucket.SetFaults(objectstoretest.Faults{IsDown: true})
		c.RequireNoError(getAPIHost(c).DeleteVM(name))
		c.WaitUntilConverged()
		for _, host := range c.ListHosts() {
			host.Crash()
			host.Start()
		}
		c.bucket.SetFaults(objectstoretest.Faults{})
		c.WaitUntil(2*time.Minute, func() error { return validateOnlyTombstonesRemain(c) })
	})
}

// An outage between the upload of a pack and its download leaves it in the bucket. It names no VM.
func TestAbandonedStandbyPackIsCollectedAtTheEndOfItsLifetime(t *testing.T) {
	runParallelCluster(t, Options{HasObjectStore: true, GroupSize: 3, HostCount: 3}, func(t *testing.T, c *Cluster) {
		c.RequireNoError(c.bucket.OpenStore(nil).Put(t.Context(), standby.PackPrefix+"abandoned", []byte("pages"), oraclePriority))
		time.Sleep(standby.PackLifetime - time.Second)
		if names := listObjectNames(c, standby.PackPrefix); len(names) != 1 {
			t.Errorf("the bucket has the packs %v, expected the one that a holder may still read", names)
		}
		time.Sleep(time.Minute)
		if names := listObjectNames(c, standby.PackPrefix); len(names) > 0 {
			t.Errorf("the bucket has the packs %v, expected none", names)
		}
	})
}

func TestClusterRestoreDoesNotStartAVMFromAnEarlierCheckpoint(t *testing.T) {
	runParallelCluster(t, Options{HasObjectStore: true, GroupSize: 5, Workload: BusyWorkload}, func(t *testing.T, c *Cluster) {
		name, host := createVMs(c, 1)[0], getAPIHost(c)
		createSnapshot(c, name, "old")
		kept := listObjectNames(c, ".blocks")
		time.Sleep(3 * checkpointInterval)
		vm, err := host.GetVM(name)
		c.RequireNoError(errors.Join(err, host.StopVM(name)))
		time.Sleep(3 * checkpointInterval)
		for _, object := range listObjectNames(c, ".blocks") {
			if !slices.Contains(kept, object) {
				c.bucket.EditObject(object, func([]byte) []byte { return nil })
			}
		}
		// The cluster's own objects stand for those of a lost one, in which the VM had another name.
		c.RequireNoError(getError(vmhead.Update(t.Context(), c.bucket.OpenStore(nil), parseVMID(vm), func(head *vmhead.Head) error {
			head.Document.Spec.Name, head.Document.IsRunning = "restored", true
			return nil
		})))
		source := backup.Source{URL: objectStoreURL, Secrets: objectstore.Secrets{Key: objectstoretest.Key}}
		result, err := host.GetNode().API.Backups.RestoreVM(t.Context(), source, parseVMID(vm), "", false)
		if !errors.Is(err, backup.ErrOutdated) || !result.IsRestored || result.Entry.Record.Intent != vmrecord.IntentStopped {
			t.Errorf("the restore returned %+v and %v, expected a stopped VM and %v", result, err, backup.ErrOutdated)
		}
	})
}
