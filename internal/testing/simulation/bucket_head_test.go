package simulation

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"

	evacv1 "evac/api/evac/v1"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
)

func TestClusterRestoreFindsACloneAfterTheLossOfAnyObjectOfItsSpec(t *testing.T) {
	t.Parallel()
	source := runBackupCluster(t, nil, func(b *backupCluster) { b.createClone() })
	for _, object := range source.ListObjects() {
		if !strings.Contains(object.Name, "vms/") {
			continue
		}
		remains := source.CloneObjects()
		remains.EditObject(object.Name, removeContent)
		runBackupCluster(t, remains, func(b *backupCluster) {
			if response, err := b.restoreBackup(); !response.GetRestored() {
				b.t.Errorf("the restore without object %s returned %v, expected the clone", object.Name, err)
			}
		})
	}
}

// The two histories run in turn, as the sides of a partition do at once. The cluster is lost before the first has seen
// the last checkpoint of the second.
func TestLaterCheckpointOfOneHistoryDoesNotHideTheOther(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, runTwoRecoveries(t, func(b *backupCluster, secondData *vfs.MemFS) {
		b.startFromOldDirectory(secondData)
		b.RequireNoError(b.ListHosts()[0].StopVM(subjectVM))
		b.fillDisk(secondHistoryValue)
		b.RequireNoError(b.importBootSector())
		time.Sleep(publicationTime)
	}), (*backupCluster).requireReportedLoss)
}

// recordWrites returns the contents that the bucket of a cluster with a running VM has, second by second.
func recordWrites(t *testing.T, duration time.Duration, beginFault func(*backupCluster)) (states []*objectstoretest.Bucket) {
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(0)
		b.RequireNoError(getAPIHost(b.Cluster).StartVM(subjectVM))
		time.Sleep(publicationTime)
		for beginFault(b); len(states) < int(duration/time.Second); time.Sleep(time.Second) {
			states = append(states, b.bucket.CloneObjects())
		}
	})
	return states
}

// replayWrites repeats states in bucket, and returns a channel that is closed after the last one.
func replayWrites(bucket *objectstoretest.Bucket, states []*objectstoretest.Bucket) <-chan struct{} {
	done := make(chan struct{})
	go func() {
		defer close(done)
		for _, state := range states {
			for _, object := range state.ListObjects() {
				state.EditObject(object.Name, func(data []byte) []byte {
					bucket.EditObject(object.Name, func([]byte) []byte { return slices.Clone(data) })
					return data
				})
			}
			time.Sleep(time.Second)
		}
	}()
	return done
}

func TestClusterRestoreStartsNoVMUntilItsSourceHasEnded(t *testing.T) {
	for name, beginFault := range map[string]func(*backupCluster){
		"healthy source": func(*backupCluster) {},
		"source without a majority": func(b *backupCluster) {
			for _, host := range b.ListHosts()[1:] {
				host.Crash()
			}
			time.Sleep(gossipTimeout)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			states := recordWrites(t, time.Minute, beginFault)
			source := states[0].CloneObjects()
			runBackupCluster(t, source, func(b *backupCluster) {
				done := replayWrites(source, states)
				defer func() { <-done }()
				for range 2 {
					requireErrorCode(b.Cluster, connect.CodeFailedPrecondition, getError(b.restoreBackup()))
					if state := readSubjectVM(b.Cluster, b.api).State; state != evacv1.VMState_VM_STATE_STOPPED {
						b.t.Fatalf("the state of the VM is %v, expected it to be stopped", state)
					}
				}
				<-done
				b.RequireNoError(getError(b.restoreBackup()))
				waitUntilState(b.Cluster, subjectVM, evacv1.VMState_VM_STATE_RUNNING, "", time.Minute)
			})
		})
	}
}

func TestClusterRestoreStartsNoVMOnACheckpointThatItsSourceHasSinceReplaced(t *testing.T) {
	t.Parallel()
	var source *objectstoretest.Bucket
	final := runBackupCluster(t, nil, func(b *backupCluster) {
		b.createBusyVM()
		source = b.bucket.CloneObjects()
		time.Sleep(publicationTime)
	})
	runBackupCluster(t, source, func(b *backupCluster) {
		b.AllowLostWrites(subjectVM)
		// The source writes for the last time during a copy that outlasts the timeout of its heartbeat.
		var hasEnded atomic.Bool
		b.setHook(func(_ objectstore.Operation, name string) error {
			if strings.HasSuffix(name, ".blocks") && !hasEnded.Swap(true) {
				<-replayWrites(source, []*objectstoretest.Bucket{final})
				time.Sleep(time.Minute)
			}
			return nil
		})
		requireErrorCode(b.Cluster, connect.CodeFailedPrecondition, getError(b.restoreBackup()))
		if response, err := b.restoreBackup(); !response.GetRestored() {
			b.t.Errorf("the repetition returned %v with error %v, expected a copy of the later checkpoint", response, err)
		}
	})
}

// replaceSubjectVM leaves a stopped VM with an empty disk of diskBytes.
func (b *backupCluster) replaceSubjectVM(diskBytes int64) error {
	vm := readSubjectVM(b.Cluster, b.api)
	b.AllowDeletion(subjectVM)
	vm.Spec.DiskBytes = diskBytes
	return getError(b.api.ReplaceVM(b.t.Context(), &evacv1.ReplaceVMRequest{Spec: vm.Spec, Stopped: true, VmId: vm.Id, Revision: vm.Revision}))
}

func TestReplacementKeepsTheSnapshotsUntilTheyOrTheVMAreDeleted(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		createSnapshot(b.Cluster, subjectVM, "first")
		firstObjects := listObjectNames(b.Cluster, ".blocks")
		b.fillDisk(2)
		b.RequireNoError(b.replaceSubjectVM(filledDiskBytes))
		b.fillDisk(3)
		createSnapshot(b.Cluster, subjectVM, "second")
		b.RequireNoError(b.replaceSubjectVM(filledDiskBytes))
		time.Sleep(2 * time.Minute)
		for name, value := range map[string]byte{"first": 1, "second": 3} {
			b.RequireNoError(b.restoreSnapshot(name))
			b.requireDisk(value)
		}
		b.RequireNoError(b.deleteSnapshot("first"))
		b.WaitUntil(time.Minute, func() error { return validateObjectCount(b.Cluster, firstObjects[0], 0) })
		b.RequireNoError(b.restoreSnapshot("second"))
		b.RequireNoError(b.replaceSubjectVM(halfDiskBytes))
		requireErrorCode(b.Cluster, connect.CodeFailedPrecondition, b.restoreSnapshot("second"))
		b.RequireNoError(getAPIHost(b.Cluster).DeleteVM(subjectVM))
		b.WaitUntil(time.Minute, func() error { return validateObjectCount(b.Cluster, ".blocks", 0) })
	})
}

func TestReplacementIsRefusedWhileTheStoreCannotKeepTheSnapshots(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		createSnapshot(b.Cluster, subjectVM, "first")
		b.bucket.SetFaults(objectstoretest.Faults{IsDown: true})
		requireErrorCode(b.Cluster, connect.CodeUnavailable, b.replaceSubjectVM(filledDiskBytes))
		b.requireDisk(1)
	})
}

// damageSharedObject leaves a disk with bytes of 1, whose latest checkpoint has a damaged object that no confirmation reads.
func (b *backupCluster) damageSharedObject() (damagedNames []string) {
	b.createFilledVM(1)
	createSnapshot(b.Cluster, subjectVM, "first")
	firstObjects := listObjectNames(b.Cluster, ".blocks")
	part := &evacv1.ImportDiskRequest{Data: slices.Repeat([]byte{1}, 4096)}
	b.RequireNoError(startImport(b.t.Context(), b.Cluster, b.api, len(part.Data), part)())
	time.Sleep(publicationTime)
	editObjects(b.bucket, ".blocks", firstObjects, flipFirstByte)
	return slices.DeleteFunc(listObjectNames(b.Cluster, ".blocks"), func(name string) bool { return slices.Contains(firstObjects, name) })
}

func TestSnapshotThatSharesADamagedObjectIsRepairedFromAReplica(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.damageSharedObject()
		createSnapshot(b.Cluster, subjectVM, "second")
		time.Sleep(publicationTime)
		b.fillDisk(2)
		b.RequireNoError(b.restoreSnapshot("second"))
		b.requireDisk(1)
	})
}

func TestRetainedCheckpointOutlastsFaultyReads(t *testing.T) {
	for name, faults := range map[string]objectstoretest.Faults{"damage": {DamageFraction: 0.5}, "missing": {MissingFraction: 0.5}, "missing-unconditional": {MissingFraction: 0.5, IgnoresConditions: true}} {
		t.Run(name, func(t *testing.T) {
			runParallelCluster(t, Options{HasObjectStore: true, Workload: BusyWorkload}, func(t *testing.T, c *Cluster) {
				createVMs(c, 1)
				createSnapshot(c, subjectVM, "first")
				loseDisk(c)
				time.Sleep(restartLimit)
				vm, err := getAPIHost(c).GetVM(subjectVM)
				c.RequireNoError(err)
				names := listObjectNames(c, vm.Id+"/")
				c.RequireNoError(getAPIHost(c).DeleteVM(subjectVM))
				c.bucket.SetFaults(faults)
				time.Sleep(30 * time.Minute)
				c.bucket.SetFaults(objectstoretest.Faults{})
				if time.Sleep(2 * time.Minute); !slices.Equal(listObjectNames(c, vm.Id+"/"), names) {
					t.Fatalf("the disk has %d objects, expected %d", len(listObjectNames(c, vm.Id+"/")), len(names))
				}
			})
		})
	}
}

func TestInheritedSnapshotOutlastsDamagedReadsDuringACollection(t *testing.T) {
	for skipCount := range int32(8) {
		t.Run(fmt.Sprint(skipCount), func(t *testing.T) {
			t.Parallel()
			runBackupCluster(t, nil, func(b *backupCluster) {
				b.createFilledVM(1)
				createSnapshot(b.Cluster, subjectVM, "first")
				b.RequireNoError(b.replaceSubjectVM(filledDiskBytes))
				time.Sleep(7 * time.Second)
				var readCount atomic.Int32
				b.setHook(func(operation objectstore.Operation, name string) error {
					if operation == objectstore.OperationGet && strings.HasSuffix(name, ".head") && readCount.Add(1) == 2*skipCount+1 {
						b.bucket.SetFaults(objectstoretest.Faults{DamageFraction: 1})
					}
					return nil
				})
				time.Sleep(time.Minute)
				b.clearHook()
				b.bucket.SetFaults(objectstoretest.Faults{})
				time.Sleep(3 * time.Minute)
				if err := b.restoreSnapshot("first"); err != nil {
					t.Fatalf("the restore of the snapshot returned %v, and the store has the blocks %v", err, listObjectNames(b.Cluster, ".blocks"))
				}
			})
		})
	}
}
