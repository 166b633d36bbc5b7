package simulation

import (
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"evac/api/client"
	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/operator/apiserver"
	"evac/internal/operator/problems"
)

func TestRepeatedClusterRestoreTakesTheLatestSpec(t *testing.T) {
	t.Parallel()
	var source *objectstoretest.Bucket
	final := runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		source = b.bucket.CloneObjects()
		updateVMSpec(b.Cluster, subjectVM, func(spec *evacv1.VMSpec) { spec.DiskBytes = 2 * filledDiskBytes })
		b.RequireNoError(getAPIHost(b.Cluster).IncrementLabel(readSubjectVM(b.Cluster, b.api)))
		b.fillDisk(2)
	})
	runBackupCluster(t, source, func(b *backupCluster) {
		b.RequireNoError(getError(b.restoreBackup()))
		<-replayWrites(source, []*objectstoretest.Bucket{final})
		time.Sleep(time.Minute)
		b.restoreGrownDisk()
		b.requireUpdatedSpec()
	})
}

func TestRepeatedClusterRestoreReportsAStartedVMThatItsSourceHasOvertaken(t *testing.T) {
	for name, changeSource := range map[string]func(*backupCluster){
		"another spec": func(b *backupCluster) {
			b.RequireNoError(getAPIHost(b.Cluster).IncrementLabel(readSubjectVM(b.Cluster, b.api)))
		},
		"a later checkpoint": func(b *backupCluster) { setWorkload(b.Cluster, subjectVM, BusyWorkload) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var source *objectstoretest.Bucket
			final := runBackupCluster(t, nil, func(b *backupCluster) {
				b.createBusyVM()
				source = b.bucket.CloneObjects()
				changeSource(b)
				time.Sleep(publicationTime)
			})
			runBackupCluster(t, source, func(b *backupCluster) {
				b.RequireNoError(getError(b.restoreBackup()))
				b.AllowLostWrites(subjectVM)
				b.RequireNoError(getError(b.restoreBackup()))
				<-replayWrites(source, []*objectstoretest.Bucket{final})
				if _, err := b.restoreBackup(); err == nil || !strings.Contains(err.Error(), name) {
					b.t.Fatalf("the repetition returned %v, expected that the bucket has %s", err, name)
				}
			})
		})
	}
}

func TestClusterRestoreStartsNoVMOfASourceWithoutAHeartbeat(t *testing.T) {
	t.Parallel()
	source := runBackupCluster(t, nil, func(b *backupCluster) { b.createBusyVM() })
	editObjects(source, "heartbeat", nil, removeContent)
	runBackupCluster(t, source, func(b *backupCluster) {
		requireErrorCode(b.Cluster, connect.CodeFailedPrecondition, getError(b.restoreBackup()))
		if state := readSubjectVM(b.Cluster, b.api).State; state != evacv1.VMState_VM_STATE_STOPPED {
			b.t.Fatalf("the state of the VM is %v, expected it to be stopped", state)
		}
	})
}

func TestClusterRestoreOfAStoppedVMFailsBesideItsRunningSource(t *testing.T) {
	t.Parallel()
	var states []*objectstoretest.Bucket
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		for range 10 {
			states = append(states, b.bucket.CloneObjects())
			time.Sleep(5 * time.Second)
		}
	})
	runBackupCluster(t, states[0], func(b *backupCluster) {
		replayed := replayWrites(states[0], states[1:])
		if _, err := b.restoreBackup(); err == nil || !strings.Contains(err.Error(), "still running") {
			b.t.Errorf("the restore returned %v, expected that its source is still running", err)
		}
		<-replayed
		time.Sleep(time.Minute)
		b.RequireNoError(getError(b.restoreBackup()))
	})
}

func TestSnapshotRestoreTellsARunningVMFromOtherRefusals(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createBusyVM()
		if err := b.restoreSnapshot("old"); client.GetRefusal(err) != client.RefusalNotStopped {
			b.t.Errorf("the restore of a running VM returned %v, expected the refusal %s", err, client.RefusalNotStopped)
		}
		b.RequireNoError(b.replaceSubjectVM(readSubjectVM(b.Cluster, b.api).Spec.DiskBytes / 2))
		b.RequireNoError(getAPIHost(b.Cluster).StartVM(subjectVM))
		if err := b.restoreSnapshot("old"); err == nil || client.GetRefusal(err) != "" {
			b.t.Errorf("the restore of a larger snapshot returned %v, expected a failure that no stop ends", err)
		}
	})
}

func TestRetentionReplacesTheLostHeadOfAVMWithoutALeader(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		survivor, vm := getAPIHost(b.Cluster), getSubjectID(b.Cluster)
		record, _, _ := vmrecord.Type.GetLocal(survivor.GetNode().Groups, vm)
		for _, host := range listOtherHosts(b.Cluster, survivor) {
			host.Crash()
		}
		time.Sleep(gossipTimeout)
		editObjects(b.bucket, ".head", nil, flipFirstByte)
		endTime, err := survivor.GetNode().API.Provisioner.RetainObjects(b.t.Context(), record)
		b.RequireNoError(err)
		if head := loadHead(b.Cluster, vm); head.Document.Spec.Name != subjectVM || head.Retention.EndTime.Before(endTime.Truncate(time.Second)) {
			b.t.Errorf("the head is %+v, expected the spec and a retention until %v", head, endTime)
		}
	})
}

func TestDeletionOfAVMWithAForkedCopyNeedsConsent(t *testing.T) {
	runSilentVolumeCluster(t, func(t *testing.T, s silentVolumeCluster) {
		s.RequireNoError(getError(s.recoverFromSource(s.survivor.Name)))
		s.Heal()
		time.Sleep(15 * time.Minute)
		waitUntilProblem(s.Cluster, problems.KindDiskForked, true)
		if err := getError(CallAPI(s.survivor, (*apiserver.Server).DeleteVM, &evacv1.DeleteVMRequest{Name: subjectVM})); err == nil || !strings.Contains(err.Error(), "forked") {
			t.Fatalf("the deletion returned %v, expected a refusal that names the forked copy", err)
		}
		s.RequireNoError(s.survivor.DeleteVM(subjectVM))
	})
}
