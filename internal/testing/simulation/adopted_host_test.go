package simulation

import (
	"fmt"
	"path"
	"strings"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/operator/apiserver"
)

// The recovery's last step, which accepts a later checkpoint in the bucket, cannot commit.
func TestRecoveryThatFailsAfterAdoptionNamesAdoptedHost(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createBusyVM()
		hosts := getVMHosts(b.Cluster, subjectVM)
		survivor := getAPIHost(b.Cluster, hosts.owner)
		vm, err := ids.Parse[ids.VMID](readSubjectVM(b.Cluster, b.api).Id)
		b.RequireNoError(err)
		groups := survivor.GetNode().Groups
		getDisk := func() diskrecord.Record {
			record, _, _ := diskrecord.Type.GetLocal(groups, vm)
			return record
		}
		b.AllowRestart(subjectVM)
		b.AllowLostWrites(subjectVM)
		b.AllowLostChanges()
		survivor.SetStorageFault(StorageFault{IsFullAtWrite: true})
		b.WaitUntil(time.Minute, func() error {
			if getDisk().HasReplica(survivor.GetID()) {
				return fmt.Errorf("host %s is in the replica set", survivor.Name)
			}
			return nil
		})
		for _, host := range listOtherHosts(b.Cluster, survivor) {
			host.Crash()
		}
		survivor.SetStorageFault(StorageFault{})
		time.Sleep(time.Minute)
		b.RequireNoError(getError(CallAPI(survivor, (*apiserver.Server).RecoverGroups, &evacv1.RecoverGroupsRequest{})))
		_ = getError(CallAPI(survivor, (*apiserver.Server).RecoverGroups, &evacv1.RecoverGroupsRequest{Vm: subjectVM})) // It rebuilds the groups.
		time.Sleep(time.Minute)
		laterManifest := path.Dir(listObjectNames(b.Cluster, ".manifest")[0]) + "/7000000000000000-0.manifest"
		b.RequireNoError(b.bucket.Put(t.Context(), laterManifest, strings.NewReader("x"), 1, nil, objectstore.Condition{}))
		const listDuration = time.Second
		b.bucket.SetFaults(objectstoretest.Faults{Latency: listDuration})
		go func() {
			for b.sleepUnlessClosed(listDuration / 10) {
				if !getDisk().Lost && b.sleepUnlessClosed(listDuration/2) {
					survivor.SetDiskStalled(true)
					return
				}
			}
		}()
		response, err := CallAPI(survivor, (*apiserver.Server).RecoverGroups, &evacv1.RecoverGroupsRequest{Vm: subjectVM, AllowFormerCopy: true})
		if err == nil || !strings.Contains(err.Error(), "adopted the former copy on host "+survivor.Name) {
			b.t.Errorf("the recovery returned %v and %v, expected an error that names host %s", response, err, survivor.Name)
		}
	})
}
