package simulation

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/disk/vmhead"
	"evac/internal/operator/apiserver"
)

func loadHead(c *Cluster, vm ids.VMID) vmhead.Head {
	head, err := vmhead.Load(c.t.Context(), getAPIHost(c).GetNode().API.Provisioner.Images.Objects.GetStore(), vm)
	c.RequireNoError(err)
	return head
}

func TestRetentionDoesNotOverwriteAHeadThatReadsAsDamaged(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		vm := getSubjectID(b.Cluster)
		b.bucket.SetFaults(objectstoretest.Faults{DamageFraction: 1})
		// The faults end with the first put, so that its verification succeeds.
		b.setHook(func(operation objectstore.Operation, name string) error {
			if operation == objectstore.OperationPut && strings.HasSuffix(name, ".head") {
				b.bucket.SetFaults(objectstoretest.Faults{})
			}
			return nil
		})
		_, err := getAPIHost(b.Cluster).GetNode().API.Provisioner.RetainObjects(b.t.Context(), vmrecord.Record{ID: vm, Spec: vmrecord.Spec{Name: subjectVM}})
		b.bucket.SetFaults(objectstoretest.Faults{})
		if head := loadHead(b.Cluster, vm); !head.HasDocument() {
			b.t.Errorf("RetainObjects returned %v and left the head %+v, expected one with the spec", err, head)
		}
	})
}

func TestRepairOfAHeadThatReadsAsDamagedKeepsItsRetention(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		vm := getSubjectID(b.Cluster)
		endTime, err := getAPIHost(b.Cluster).GetNode().API.Provisioner.RetainObjects(b.t.Context(), vmrecord.Record{ID: vm, Spec: vmrecord.Spec{Name: subjectVM}})
		b.RequireNoError(err)
		var isRepaired atomic.Bool
		b.setHook(func(operation objectstore.Operation, name string) error {
			if !strings.HasSuffix(name, ".head") || isRepaired.Load() {
				return nil
			} else if operation == objectstore.OperationPut {
				isRepaired.Store(true)
				return nil
			}
			return objectstore.ErrDamaged
		})
		time.Sleep(time.Minute)
		if head := loadHead(b.Cluster, vm); !head.HasDocument() || head.Retention.EndTime.Before(endTime.Truncate(time.Second)) {
			b.t.Errorf("the head is %+v, expected the spec and a retention until %v", head, endTime)
		}
	})
}

func TestSnapshotDuringAReplacementIsInheritedFromASilentDiskGroup(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		createSnapshot(b.Cluster, subjectVM, "first")
		time.Sleep(time.Minute)
		vm, spec, groups := getSubjectID(b.Cluster), readSubjectVM(b.Cluster, b.api).Spec, getAPIHost(b.Cluster).GetNode().API.Groups
		var putCount atomic.Int32
		snapshotResult := make(chan error, 1)
		b.setHook(func(operation objectstore.Operation, name string) error {
			if operation == objectstore.OperationPut && strings.HasSuffix(name, ".head") && putCount.Add(1) == 2 {
				request := &evacv1.CreateSnapshotRequest{Name: subjectVM, Snapshot: "second"}
				snapshotResult <- getError(CallAPI(getAPIHost(b.Cluster), (*apiserver.Server).CreateSnapshot, request))
			}
			return nil
		})
		// The disk's group ends with the commit of the deletion, before any host has read its pins again.
		for _, host := range b.ListHosts() {
			hostGroups := host.GetNode().API.Groups
			defer hostGroups.OnChange(ids.KindVM, func(ids.GroupID) {
				if record, _, _ := vmrecord.Type.GetLocal(hostGroups, vm); record.Intent == vmrecord.IntentDeleted {
					go func() { _ = groups.PurgeGroup(b.t.Context(), vm.GetGroup(ids.KindDisk), b.listOtherIDs()) }()
				}
			})()
		}
		b.AllowDeletion(subjectVM)
		b.RequireNoError(getError(b.api.ReplaceVM(b.t.Context(), &evacv1.ReplaceVMRequest{Spec: spec, Stopped: true})))
		b.RequireNoError(<-snapshotResult)
		time.Sleep(2 * time.Minute)
		b.RequireNoError(b.restoreSnapshot("second"))
		b.requireDisk(1)
	})
}

func TestBlockedVMWithAnIntactDiskGroupUploadsAndDeletesNothing(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		createSnapshot(b.Cluster, subjectVM, "first")
		b.fillDisk(2)
		vm, groups := getSubjectID(b.Cluster), getAPIHost(b.Cluster).GetNode().API.Groups
		block := vmrecord.RecoveryOutcome{Block: &vmrecord.RecoveryBlock{Reason: "the object store did not answer"}}
		b.RequireNoError(getError(vmrecord.Type.Propose(b.t.Context(), groups, vm, vmrecord.ApplyRecovery(1000, block))))
		time.Sleep(time.Second)
		names := strings.Join(listObjectNames(b.Cluster, vm.String()+"/"), " ")
		// The first command makes an upload due, and the second a collection.
		disk, err := diskrecord.Type.Read(b.t.Context(), groups, vm)
		b.RequireNoError(err)
		for _, command := range []diskrecord.Command{diskrecord.RequestRewrite(disk.Checkpoints.Latest.Version), diskrecord.RemovePin(disk.Checkpoints.Pins[0].ID)} {
			b.RequireNoError(getError(diskrecord.Type.Propose(b.t.Context(), groups, vm, command)))
		}
		time.Sleep(5 * time.Minute)
		if actual := strings.Join(listObjectNames(b.Cluster, vm.String()+"/"), " "); actual != names {
			b.t.Errorf("the objects of the disk are %s, expected %s", actual, names)
		}
		b.RequireNoError(getError(b.api.RecoverGroups(b.t.Context(), &evacv1.RecoverGroupsRequest{Vm: subjectVM})))
		createSnapshot(b.Cluster, subjectVM, "second")
		b.requireDisk(2)
	})
}
