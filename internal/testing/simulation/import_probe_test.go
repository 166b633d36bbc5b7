package simulation

import (
	"bytes"
	"testing"
	"time"

	"connectrpc.com/connect"

	evacv1 "evac/api/evac/v1"
	"evac/internal/disk/objectstore"
)

// createUnreadableClone creates a stopped clone with one block of ones, every fetch of which returns readErr.
func (b *backupCluster) createUnreadableClone(readErr error) {
	stream, err := b.api.ImportImage(b.t.Context())
	b.RequireNoError(err)
	b.RequireNoError(stream.Send(&evacv1.ImportImageRequest{Name: "base", SizeBytes: 4096, Data: bytes.Repeat([]byte{1}, 4096)}))
	b.RequireNoError(getError(stream.CloseAndReceive()))
	b.failRequests(objectstore.OperationGet, ".blocks", readErr)
	spec := newSubjectSpec()
	spec.Image = "base"
	b.RequireNoError(getError(b.api.CreateVM(b.t.Context(), &evacv1.CreateVMRequest{Spec: spec, Stopped: true})))
}

func (b *backupCluster) importBootSector() error {
	return startImport(b.t.Context(), b.Cluster, b.api, 512, &evacv1.ImportDiskRequest{Data: bytes.Repeat([]byte{2}, 512)})()
}

func (b *backupCluster) importPaddedBootSector() (image []byte) {
	image = append(bytes.Repeat([]byte{2}, 512), make([]byte, 4096-512)...)
	b.RequireNoError(startImport(b.t.Context(), b.Cluster, b.api, 4096, &evacv1.ImportDiskRequest{Data: image})())
	return image
}

func (b *backupCluster) requireDiskPrefix(expected []byte) {
	b.t.Helper()
	content, _, err := exportSubjectDisk(b.Cluster, b.api)
	if b.RequireNoError(err); !bytes.HasPrefix(content, expected) {
		b.t.Errorf("the disk begins with %v, expected %v", content[:len(expected)], expected)
	}
}

func TestImportMustCoverABlockWhoseObjectIsLost(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createUnreadableClone(objectstore.ErrNotFound)
		requireErrorCode(b.Cluster, connect.CodeFailedPrecondition, b.importBootSector())
		padded := b.importPaddedBootSector()
		b.clearHook()
		b.requireDiskPrefix(padded)
	})
}

func TestLostObjectOfTheLastExtentLeavesTheDiskAttachable(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createUnreadableClone(objectstore.ErrNotFound)
		time.Sleep(time.Minute) // It exceeds the time after which an unavailable disk is reported as lost.
		padded := b.importPaddedBootSector()
		time.Sleep(time.Minute)
		b.clearHook()
		b.requireDiskPrefix(padded)
	})
}

func TestImportThatCannotReadItsLastBlockChangesNothing(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createUnreadableClone(objectstore.ErrUnavailable)
		if b.importBootSector() == nil {
			b.t.Fatal("the import succeeded without the rest of its last block")
		}
		b.clearHook()
		b.requireDiskPrefix(bytes.Repeat([]byte{1}, 4096))
	})
}

func TestFailedOverwriteOfAnUnreachableDiskLeavesItUsable(t *testing.T) {
	t.Parallel()
	runBackupClusterWithOptions(t, Options{HostCount: 5}, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		createSnapshot(b.Cluster, subjectVM, "old")
		b.fillDisk(2)
		b.RequireNoError(getAPIHost(b.Cluster).SetGroupSize(5))
		b.WaitUntilConverged()
		holders := getVMHosts(b.Cluster, subjectVM).replicas
		survivor := getAPIHost(b.Cluster, holders...)
		b.api = startAPINetwork(b.Cluster).newClient(&sendGate{}, survivor)
		for _, holder := range holders {
			holder.Crash()
		}
		time.Sleep(gossipTimeout)
		b.AllowLostChanges()
		b.RequireNoError(getError(b.api.RecoverGroups(b.t.Context(), &evacv1.RecoverGroupsRequest{All: true})))
		if importErr, restoreErr := b.sendImage(3, filledDiskBytes)(), b.restoreSnapshot("old"); importErr == nil || restoreErr == nil {
			b.t.Fatalf("the import returned %v and the restore %v, expected two errors", importErr, restoreErr)
		}
		for _, holder := range holders {
			holder.Start()
		}
		time.Sleep(time.Minute)
		b.requireDisk(2)
	})
}
