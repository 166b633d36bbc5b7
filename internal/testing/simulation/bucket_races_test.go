package simulation

import (
	"cmp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/disk/objectstore"
	"evac/internal/operator/apiserver"
)

func TestSnapshotDuringAReplacementIsInheritedDespiteAnOutageOfTheStore(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		createSnapshot(b.Cluster, subjectVM, "first")
		time.Sleep(time.Minute)
		vm := readSubjectVM(b.Cluster, b.api)
		var putCount atomic.Int32
		var isDown atomic.Bool
		snapshotResult := make(chan error, 1)
		b.setHook(func(operation objectstore.Operation, name string) error {
			if operation != objectstore.OperationPut || !strings.Contains(name, vm.Id) || !strings.HasSuffix(name, ".head") {
				return nil
			} else if isDown.Load() {
				return objectstore.ErrUnavailable
			} else if putCount.Add(1) == 2 {
				request := &evacv1.CreateSnapshotRequest{Name: subjectVM, Snapshot: "second"}
				snapshotResult <- getError(CallAPI(getAPIHost(b.Cluster), (*apiserver.Server).CreateSnapshot, request))
				isDown.Store(true)
			}
			return nil
		})
		b.AllowDeletion(subjectVM)
		_, _ = b.api.ReplaceVM(b.t.Context(), &evacv1.ReplaceVMRequest{Spec: vm.Spec, Stopped: true}) // The cluster completes it after the outage.
		b.clearHook()
		b.RequireNoError(<-snapshotResult)
		time.Sleep(2 * time.Minute)
		if readSubjectVM(b.Cluster, b.api).Id == vm.Id {
			t.Error("the VM has not been replaced")
		}
		b.RequireNoError(b.restoreSnapshot("second"))
		b.requireDisk(1)
	})
}

func TestLastRunningAgentWritesTheHeartbeatBeforeGossipHasDroppedTheOthers(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 7, HasObjectStore: true}, func(t *testing.T, c *Cluster) {
		time.Sleep(time.Minute)
		// A leader of the settings would write for as long as it believes that it leads.
		candidates := slices.DeleteFunc(slices.Clone(c.ListHosts()), func(host *Host) bool { return host.GetNode().API.Catalog.IsSettingsLeader() })
		survivor := slices.MaxFunc(candidates, func(a, b *Host) int { return cmp.Compare(a.GetID(), b.GetID()) })
		for _, host := range listOtherHosts(c, survivor) {
			host.Crash()
		}
		crashTime := time.Now()
		time.Sleep(7 * time.Second)
		if !slices.ContainsFunc(c.bucket.ListObjects(), func(object objectstore.ObjectInfo) bool {
			return strings.HasSuffix(object.Name, "heartbeat") && object.ModifiedTime.After(crashTime.Add(time.Second))
		}) {
			t.Error("the heartbeat has not been written in the 7 s after the loss of all other hosts")
		}
	})
}
