package simulation

import (
	"bytes"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/operator/apiserver"
	"evac/internal/testing/knownbug"
)

// Two copies of one data directory stand for the two sides, so that no random generation decides which prevails.
func TestClusterRestoreStartsNoVMOnTheHistoryOfAnAbandonedRecovery(t *testing.T) {
	t.Parallel()
	const prevailingValue, abandonedValue, latestValue = 3, 0, 5 // The oracle lets a guest boot from zeros.
	source := runBackupClusterWithOptions(t, Options{HostCount: 1}, nil, func(b *backupCluster) {
		host := b.ListHosts()[0]
		recoverVM := func() {
			b.RequireNoError(getError(CallAPI(host, (*apiserver.Server).RecoverGroups, &evacv1.RecoverGroupsRequest{Vm: subjectVM})))
		}
		b.createFilledVM(1)
		firstData, secondData := host.CopyData(), host.CopyData()
		b.fillDisk(2)
		time.Sleep(2 * time.Minute)

		b.startFromOldDirectory(firstData)
		recoverVM()
		b.fillDisk(prevailingValue)
		firstData = host.CopyData()

		b.startFromOldDirectory(secondData)
		recoverVM()
		b.fillDisk(abandonedValue)
		b.RequireNoError(host.StartVM(subjectVM))
		time.Sleep(publicationTime)

		b.startFromOldDirectory(firstData)
		b.fillDisk(latestValue)
		time.Sleep(time.Minute)
		b.waitUntilBackupsFail(true)
	})
	runBackupCluster(t, source, func(b *backupCluster) {
		restoreErr := getError(b.restoreBackup())
		time.Sleep(publicationTime)
		state := readSubjectVM(b.Cluster, b.api).State
		b.RequireNoError(getAPIHost(b.Cluster).StopVM(subjectVM))
		content, _, err := exportSubjectDisk(b.Cluster, b.api)
		b.RequireNoError(err)
		knownbug.ExpectFailure(t, "restore-after-two-recoveries", func(t testing.TB) {
			if restoreErr == nil && state == evacv1.VMState_VM_STATE_RUNNING && bytes.HasSuffix(content, []byte{abandonedValue}) {
				t.Errorf("the restore succeeded with bytes of %d and a VM in %v, expected bytes of %d or an error", abandonedValue, state, latestValue)
			}
		})
	})
}
