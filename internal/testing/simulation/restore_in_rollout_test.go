package simulation

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/disk/objectstore"
)

func TestClusterRestoreStartsAVMWhoseRolloutWasSavingItsDisk(t *testing.T) {
	t.Parallel()
	source := runBackupCluster(t, nil, func(b *backupCluster) {
		stream, err := b.api.ImportImage(b.t.Context())
		b.RequireNoError(err)
		b.RequireNoError(stream.Send(&evacv1.ImportImageRequest{Name: "next", SizeBytes: 4096, ZeroBytes: 4096}))
		b.RequireNoError(getError(stream.CloseAndReceive()))
		b.createBusyVM()
		b.failRequests(objectstore.OperationGet, ".blocks", objectstore.ErrUnavailable)
		spec := readSubjectVM(b.Cluster, b.api).Spec
		spec.Image = "next"
		b.RequireNoError(getError(b.api.BeginRollout(b.t.Context(), &evacv1.BeginRolloutRequest{Spec: spec, RolloutId: "a", DrainTimeout: durationpb.New(0)})))
		time.Sleep(publicationTime)
	})
	runBackupCluster(t, source, func(b *backupCluster) {
		b.RequireNoError(getError(b.restoreBackup()))
		b.AllowLostWrites(subjectVM)
		if state := readSubjectVM(b.Cluster, b.api).State; state == evacv1.VMState_VM_STATE_STOPPED {
			t.Errorf("the state of the VM is %v, expected it to be started", state)
		}
	})
}
