package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/operator/apiserver"
)

// The host's storage stalls once the disk's record names its stale replica.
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
			if disk := getDisk(); disk.Log.HasMember(survivor.GetID()) || !disk.Log.IsOpen() && disk.HasReplica(survivor.GetID()) {
				return fmt.Errorf("host %s receives the writes", survivor.Name)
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
		defer groups.OnChange(ids.KindDisk, func(ids.GroupID) { survivor.SetDiskStalled(!getDisk().Recovery.End.IsZero()) })()
		response, err := CallAPI(survivor, (*apiserver.Server).RecoverGroups, &evacv1.RecoverGroupsRequest{Vm: subjectVM, AllowFormerCopy: true})
		if err == nil || !strings.Contains(err.Error(), "may have taken effect, and "+survivor.Name+" had left the replica set") {
			b.t.Errorf("the recovery returned %v and %v, expected an error that names host %s", response, err, survivor.Name)
		}
	})
}
