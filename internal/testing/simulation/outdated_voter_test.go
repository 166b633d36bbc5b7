package simulation

import (
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
)

// recoverFromOutdatedVoter applies change while a voter without a replica is off. Only that voter and the disk replicas of
// the other hosts then survive. It returns the recovered VM.
func (b *backupCluster) recoverFromOutdatedVoter(change func()) *evacv1.VM {
	b.RequireNoError(getAPIHost(b.Cluster).SetGroupSize(5))
	b.WaitUntilConverged()
	voter := getAPIHost(b.Cluster, append(getVMHosts(b.Cluster, subjectVM).replicas, getAPIHost(b.Cluster))...)
	voter.Crash()
	time.Sleep(gossipTimeout)
	change()
	others := b.ListRunningHosts()
	crashAndCopyData(others)
	voter.Start()
	startWithOnlyDisks(b.Cluster, others)
	time.Sleep(time.Minute)
	b.AllowLostChanges()
	followSourceAdvice(b.Cluster, recoverAll(b.Cluster)) // The voter's record knows nothing of the writer in change.
	vm, err := voter.GetVM(subjectVM)
	b.RequireNoError(err)
	return vm
}

func TestRecoveryKeepsGrowthThatItsSurvivorHasMissed(t *testing.T) {
	t.Parallel()
	runBackupClusterWithOptions(t, Options{HostCount: 5}, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		vm := b.recoverFromOutdatedVoter(func() {
			updateVMSpec(b.Cluster, subjectVM, func(spec *evacv1.VMSpec) { spec.DiskBytes = 2 * filledDiskBytes })
			b.fillDisk(2)
		})
		if vm.Spec.DiskBytes != 2*filledDiskBytes {
			b.t.Errorf("the disk has %d bytes, expected %d", vm.Spec.DiskBytes, 2*filledDiskBytes)
		}
	})
}

func TestRecoveryKeepsUnfinishedImportThatItsSurvivorHasMissed(t *testing.T) {
	t.Parallel()
	runBackupClusterWithOptions(t, Options{HostCount: 5}, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		vm := b.recoverFromOutdatedVoter(func() { b.startHalfImport(2) })
		if vm.ImportState != evacv1.ImportState_IMPORT_STATE_INCOMPLETE || getAPIHost(b.Cluster).StartVM(subjectVM) == nil {
			b.t.Errorf("the import state is %v, expected an incomplete import that refuses a start", vm.ImportState)
		}
		b.api = startAPINetwork(b.Cluster).newClient(&sendGate{}, getAPIHost(b.Cluster))
		b.fillDisk(3)
		b.requireDisk(3)
	})
}

func TestRecoveryKeepsFinishedImportThatItsSurvivorHasMissed(t *testing.T) {
	t.Parallel()
	runBackupClusterWithOptions(t, Options{HostCount: 5}, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		b.recoverFromOutdatedVoter(func() { b.fillDisk(2) })
		b.api = startAPINetwork(b.Cluster).newClient(&sendGate{}, getAPIHost(b.Cluster))
		b.requireDisk(2)
	})
}
