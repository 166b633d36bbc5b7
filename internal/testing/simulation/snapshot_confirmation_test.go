package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/disk/objectstore"
)

var errInterruptedRead = fmt.Errorf("%w: %w", objectstore.ErrUnavailable, objectstore.ErrInterrupted)

func (b *backupCluster) requestSnapshot(name string) error {
	return getError(b.api.CreateSnapshot(b.t.Context(), &evacv1.CreateSnapshotRequest{Name: subjectVM, Snapshot: name}))
}

func TestConfirmedSnapshotOutlastsAnOverlappingCallThatFindsDamage(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		disk := parseVMID(readSubjectVM(b.Cluster, b.api))
		var isDelayed atomic.Bool
		written := make(chan struct{})
		b.setHook(func(operation objectstore.Operation, name string) error {
			isUploaded := len(b.getLatestDiskRecord(disk).Checkpoints.Pins) > 0
			if operation != objectstore.OperationGet || !strings.HasSuffix(name, ".blocks") || !isUploaded || isDelayed.Swap(true) {
				return nil
			}
			<-written
			return objectstore.ErrNotFound
		})
		firstResult := make(chan error, 1)
		go func() { firstResult <- b.requestSnapshot("shared") }()
		b.WaitUntil(time.Minute, func() error {
			if !isDelayed.Load() {
				return errors.New("the first call has read no object")
			}
			return nil
		})
		b.RequireNoError(b.requestSnapshot("shared"))
		b.RequireNoError(b.sendImage(2, filledDiskBytes)())
		close(written)
		b.RequireNoError(<-firstResult)
		b.RequireNoError(b.restoreSnapshot("shared"))
		b.requireDisk(1)
	})
}

func TestInterruptedReadsDoNotCondemnASnapshot(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		createSnapshot(b.Cluster, subjectVM, "intact")
		b.fillDisk(2)
		b.failRequests(objectstore.OperationGet, ".blocks", errInterruptedRead)
		if err := b.requestSnapshot("intact"); err == nil || strings.Contains(err.Error(), "delete the snapshot") {
			t.Errorf("the repetition returned %v, expected an outage", err)
		}
		b.clearHook()
		b.RequireNoError(b.restoreSnapshot("intact"))
		b.requireDisk(1)
	})
}

// takeFirstScheduledSnapshot returns the first scheduled snapshot of a running VM, once that is verified.
func (b *backupCluster) takeFirstScheduledSnapshot() (snapshotName string) {
	spec := newSubjectSpec()
	spec.SnapshotSchedule = &evacv1.SnapshotSchedule{Interval: durationpb.New(time.Minute), KeepCount: 1}
	b.RequireNoError(getAPIHost(b.Cluster).CreateVM(spec))
	b.WaitUntilConverged()
	setWorkload(b.Cluster, subjectVM, BusyWorkload)
	time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(80 * time.Second)))
	snapshots := listSnapshots(b.Cluster, subjectVM)
	if len(snapshots) != 1 || snapshots[0].State != evacv1.SnapshotState_SNAPSHOT_STATE_VERIFIED {
		b.t.Fatalf("the snapshots are %v, expected a verified one", snapshots)
	}
	return snapshots[0].Name
}

func TestScheduleKeepsAVerifiedSnapshotUntilALaterOneIsVerified(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		verifiedName := b.takeFirstScheduledSnapshot()
		isKept := func() bool {
			return slices.ContainsFunc(listSnapshots(b.Cluster, subjectVM), func(snapshot *evacv1.Snapshot) bool { return snapshot.Name == verifiedName })
		}
		b.SetWorkload(subjectVM, Workload{Interval: time.Hour})
		time.Sleep(publicationTime)
		b.failRequests(objectstore.OperationGet, ".copy.manifest", objectstore.ErrUnavailable) // Only the verification reads it.
		if time.Sleep(time.Minute); len(listSnapshots(b.Cluster, subjectVM)) != 2 || !isKept() {
			b.t.Fatalf("the snapshots are %v, expected %s and an unverified one", listSnapshots(b.Cluster, subjectVM), verifiedName)
		}
		b.clearHook()
		if time.Sleep(2 * time.Minute); isKept() {
			t.Errorf("the snapshots are %v, expected that %s has expired", listSnapshots(b.Cluster, subjectVM), verifiedName)
		}
	})
}
