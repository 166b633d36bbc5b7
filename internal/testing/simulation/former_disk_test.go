package simulation

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
)

func TestSnapshotRestoreSparesADiskThatCannotBeUploaded(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		createSnapshot(b.Cluster, subjectVM, "good")
		b.failRequests(objectstore.OperationPut, ".blocks", objectstore.ErrUnavailable)
		b.fillDisk(2)
		requireErrorCode(b.Cluster, connect.CodeUnavailable, b.restoreSnapshot("good"))
		b.requireDisk(2)
		b.clearHook()
		b.RequireNoError(b.restoreSnapshot("good"))
		b.requireDisk(1)
		if snapshots := listSnapshots(b.Cluster, subjectVM); len(snapshots) != 1 {
			b.t.Errorf("the snapshots are %v, expected only the restored one", snapshots)
		}
	})
}

// The disk has two ranges of a copy. Since the snapshot, each has got other data, a hole and data in a hole.
func TestDiskReturnsIfAnObjectThatItSharesWithTheSnapshotIsLost(t *testing.T) {
	const extentBytes, diskBytes = replicastore.ExtentBytes, 18 * replicastore.ExtentBytes
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		spec := newSubjectSpec()
		spec.DiskBytes = diskBytes
		b.RequireNoError(getError(b.api.CreateVM(b.t.Context(), &evacv1.CreateVMRequest{Spec: spec, Stopped: true})))
		expected, node := make([]byte, diskBytes), getAPIHost(b.Cluster).GetNode()
		fillRanges := func(value byte, length int64, offsets ...int64) {
			record, err := node.API.Provisioner.BeginImport(b.t.Context(), parseVMID(readSubjectVM(b.Cluster, b.api)), vmrecord.NewImportID(), "", func(vmrecord.Record) error { return nil })
			b.RequireNoError(err)
			device := node.Disks.Attach(record.ID, diskBytes, record.Epoch)
			defer device.Close()
			for _, offset := range offsets {
				if data := bytes.Repeat([]byte{value}, int(length)); copy(expected[offset:], data) > 0 && value == 0 {
					b.RequireNoError(device.DiscardRange(b.t.Context(), offset, length))
				} else {
					b.RequireNoError(device.WriteAt(b.t.Context(), data, offset))
				}
			}
			b.RequireNoError(getError(vmrecord.Type.Propose(b.t.Context(), node.Groups, record.ID, vmrecord.FinishImport(record.ImportID))))
			time.Sleep(publicationTime)
		}
		fillRanges(1, extentBytes, 0, extentBytes)
		intactNames := listObjectNames(b.Cluster, ".blocks")
		fillRanges(2, extentBytes, 16*extentBytes)
		createSnapshot(b.Cluster, subjectVM, "good")
		lostNames := slices.DeleteFunc(listObjectNames(b.Cluster, ".blocks"), func(name string) bool { return slices.Contains(intactNames, name) })
		fillRanges(3, 4096, 8192, 5*extentBytes, 16*extentBytes+8192, 17*extentBytes)
		fillRanges(0, 4096, extentBytes+4096, 16*extentBytes+4096)
		var readCount atomic.Int32
		b.setHook(func(_ objectstore.Operation, name string) error {
			if !slices.Contains(lostNames, name) {
				return nil
			} else if vm, _ := getAPIHost(b.Cluster).GetVM(subjectVM); vm.GetImportState() == evacv1.ImportState_IMPORT_STATE_INCOMPLETE && readCount.Add(1) == 2 {
				time.Sleep(3 * time.Second) // The index has been read, and the first range is copied meanwhile.
				b.bucket.EditObject(name, removeContent)
			}
			return nil
		})
		if err := b.restoreSnapshot("good"); err == nil || !strings.Contains(err.Error(), "has its former content") {
			b.t.Fatalf("the restore returned %v, expected an error and the former content", err)
		}
		if content, _, err := exportSubjectDisk(b.Cluster, b.api); err != nil || !bytes.Equal(content, expected) {
			b.t.Errorf("the export has runs of the bytes %v and error %v, expected %v", slices.Compact(content), err, slices.Compact(expected))
		}
	})
}

func TestDiskReturnsAlthoughALaterCheckpointHasReplacedTheSavedOne(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		createSnapshot(b.Cluster, subjectVM, "good")
		snapshotObject := listObjectNames(b.Cluster, ".blocks")[0]
		b.fillDisk(2)
		b.rewriteCheckpoint()
		var isLost atomic.Bool
		b.setHook(func(_ objectstore.Operation, name string) error {
			if name != snapshotObject {
				return nil
			} else if vm, _ := getAPIHost(b.Cluster).GetVM(subjectVM); vm.GetImportState() == evacv1.ImportState_IMPORT_STATE_INCOMPLETE && !isLost.Swap(true) {
				b.rewriteCheckpoint()
				b.bucket.EditObject(name, removeContent)
			}
			return nil
		})
		if err := b.restoreSnapshot("good"); err == nil || !strings.Contains(err.Error(), "has its former content") {
			b.t.Fatalf("the restore returned %v, expected an error and the former content", err)
		}
		b.requireDisk(2)
		disk, err := diskrecord.Type.Read(b.t.Context(), getAPIHost(b.Cluster).GetNode().Groups, parseVMID(readSubjectVM(b.Cluster, b.api)))
		if err != nil || slices.ContainsFunc(disk.Checkpoints.Pins, diskrecord.Pin.IsHold) {
			b.t.Errorf("the pins are %+v with error %v, expected no hold", disk.Checkpoints.Pins, err)
		}
	})
}
