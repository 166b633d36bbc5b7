package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
)

// recoverFromOutdatedHost leaves only a voter that has missed a growth of the disk, an import of bytes of 2 and a change of the
// labels. It has a replica of the disk if isHolder is set. beforeRecovery may be nil.
func (b *backupCluster) recoverFromOutdatedHost(isHolder bool, beforeRecovery func()) *evacv1.RecoverGroupsResponse {
	time.Sleep(publicationTime)
	hosts := getVMHosts(b.Cluster, subjectVM)
	survivor := hosts.voters[slices.IndexFunc(hosts.voters, func(host *Host) bool { return slices.Contains(hosts.replicas, host) == isHolder })]
	survivor.Crash()
	time.Sleep(time.Minute)
	b.api = startAPINetwork(b.Cluster).newClient(&sendGate{}, getAPIHost(b.Cluster))
	updateVMSpec(b.Cluster, subjectVM, func(spec *evacv1.VMSpec) { spec.DiskBytes = 2 * filledDiskBytes })
	b.fillDisk(2)
	b.RequireNoError(getAPIHost(b.Cluster).IncrementLabel(readSubjectVM(b.Cluster, b.api)))
	time.Sleep(2 * time.Minute)
	b.AllowLostChanges()
	b.AllowLostWrites(subjectVM)
	for _, host := range b.ListRunningHosts() {
		host.Crash()
	}
	survivor.Start()
	b.AddHost()
	b.AddHost()
	time.Sleep(time.Minute)
	if beforeRecovery != nil {
		beforeRecovery()
	}
	response := recoverAll(b.Cluster)
	time.Sleep(3 * time.Minute)
	b.api = startAPINetwork(b.Cluster).newClient(&sendGate{}, getAPIHost(b.Cluster))
	return response
}

func (b *backupCluster) requireGrownDisk() {
	b.t.Helper()
	content, _, err := exportSubjectDisk(b.Cluster, b.api)
	if b.RequireNoError(err); !slices.Equal(content, append(slices.Repeat([]byte{2}, filledDiskBytes), make([]byte, filledDiskBytes)...)) {
		b.t.Fatalf("the disk has %d bytes, expected %d of 2 and as many zeros, and has the runs %v", len(content), filledDiskBytes, slices.Compact(content))
	}
}

func (b *backupCluster) restoreGrownDisk() {
	b.RequireNoError(getError(b.restoreBackup()))
	b.requireGrownDisk()
}

func TestRecoveryFromOutdatedHolderAdvisesTheLaterCheckpoint(t *testing.T) {
	t.Parallel()
	bucket := runBackupClusterWithOptions(t, Options{HostCount: 5, GroupSize: 5}, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		b.requireAdvisedSource(b.recoverFromOutdatedHost(true, nil), "checkpoint")
		time.Sleep(3 * time.Minute)
		b.requireGrownDisk()
	})
	runBackupCluster(t, bucket, (*backupCluster).restoreGrownDisk)
}

func TestRecoveryBesideASilentStoreServesNoOutdatedHolder(t *testing.T) {
	for name, faults := range map[string]objectstoretest.Faults{"silent": {Latency: time.Hour}, "refusing": {IsDown: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bucket := runBackupClusterWithOptions(t, Options{HostCount: 5, GroupSize: 5}, nil, func(b *backupCluster) {
				b.createFilledVM(1)
				response := b.recoverFromOutdatedHost(true, func() { b.bucket.SetFaults(faults) })
				b.requireBlocked(response, "object store")
				b.requireBlocked(recoverAll(b.Cluster), "object store")
				b.bucket.SetFaults(objectstoretest.Faults{})
				storedObjects := b.bucket.ListObjects()
				time.Sleep(3 * time.Minute)
				isOfVM := func(object objectstore.ObjectInfo) bool {
					return strings.Contains(object.Name, getSubjectID(b.Cluster).String())
				}
				for _, object := range b.bucket.ListObjects() {
					if isOfVM(object) && !slices.Contains(storedObjects, object) {
						b.t.Errorf("the blocked VM has stored the object %s", object.Name)
					}
				}
				b.requireAdvisedSource(recoverAll(b.Cluster), "checkpoint")
				b.requireGrownDisk()
				b.requireUpdatedSpec()
				time.Sleep(3 * time.Minute)
			})
			runBackupCluster(t, bucket, (*backupCluster).restoreGrownDisk)
		})
	}
}

func TestRecoveryBesideUnreadableObjectsServesNoOutdatedHolder(t *testing.T) {
	for name, injectFault := range map[string]func(*objectstoretest.Bucket){
		"missing": func(bucket *objectstoretest.Bucket) { bucket.SetFaults(objectstoretest.Faults{MissingFraction: 1}) },
		"damaged": func(bucket *objectstoretest.Bucket) { bucket.SetFaults(objectstoretest.Faults{DamageFraction: 1}) },
		"interrupted head": func(bucket *objectstoretest.Bucket) {
			setInterrupted(bucket, func(name string) bool { return strings.Contains(name, ".head") })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runBackupClusterWithOptions(t, Options{HostCount: 5, GroupSize: 5}, nil, func(b *backupCluster) {
				b.createFilledVM(1)
				b.requireBlocked(b.recoverFromOutdatedHost(true, func() { injectFault(b.bucket) }), "object store")
				b.bucket.SetFaults(objectstoretest.Faults{})
				setInterrupted(b.bucket, func(string) bool { return false })
				b.requireAdvisedSource(recoverAll(b.Cluster), "checkpoint")
				b.requireGrownDisk()
				b.requireUpdatedSpec()
			})
		})
	}
}

func TestHeadProvesTheWritesOfALostManifest(t *testing.T) {
	t.Parallel()
	runBackupClusterWithOptions(t, Options{HostCount: 5, GroupSize: 5}, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		b.requireBlocked(b.recoverFromOutdatedHost(true, func() { editObjects(b.bucket, ".manifest", nil, flipFirstByte) }), "latest checkpoint")
		response, err := b.api.RecoverGroups(b.t.Context(), &evacv1.RecoverGroupsRequest{All: true, Ignored: []string{"object-store"}})
		if b.RequireNoError(err); len(response.RecoveredVms) > 0 || !hasFailure(response, "lacks acknowledged") {
			b.t.Fatalf("the recovery returned %v, expected a failure for the writes that the replica lacks", response)
		}
	})
}

func TestRecoveryReadsManyCheckpointsFromASlowStore(t *testing.T) {
	t.Parallel()
	runBackupClusterWithOptions(t, Options{HostCount: 5, GroupSize: 5}, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		for index := range 4 {
			createSnapshot(b.Cluster, subjectVM, fmt.Sprint("snapshot-", index))
			b.fillDisk(1)
		}
		b.requireAdvisedSource(b.recoverFromOutdatedHost(true, func() { b.bucket.SetFaults(objectstoretest.Faults{Latency: time.Second}) }), "checkpoint")
		b.bucket.SetFaults(objectstoretest.Faults{})
		b.requireGrownDisk()
	})
}

func (b *backupCluster) requireUpdatedSpec() {
	b.t.Helper()
	if labels := readSubjectVM(b.Cluster, b.api).Spec.Labels; getUpdateCount(labels) != 1 {
		b.t.Errorf("the VM has the labels %v, expected those of its last update", labels)
	}
}

func TestRecoveryFromOutdatedVoterTakesTheLaterSpec(t *testing.T) {
	t.Parallel()
	bucket := runBackupClusterWithOptions(t, Options{HostCount: 5, GroupSize: 5}, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		b.recoverFromOutdatedHost(true, nil)
		b.requireUpdatedSpec()
	})
	runBackupCluster(t, bucket, func(b *backupCluster) {
		b.restoreGrownDisk()
		b.requireUpdatedSpec()
	})
}

func TestOperatorRestoresALostDiskFromItsCheckpoint(t *testing.T) {
	t.Parallel()
	runBackupClusterWithOptions(t, Options{HostCount: 5, GroupSize: 5}, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		if response := b.recoverFromOutdatedHost(false, nil); !hasFailure(response, "--source") {
			b.t.Fatalf("the recovery has the failures %v, expected one that offers a source", response.Failures)
		}
		b.RequireNoError(getError(b.recoverFromSource("checkpoint")))
		b.requireGrownDisk()
		b.requireUpdatedSpec()
	})
}

func TestRecoveryWithoutAReplicaLeavesTheBackupAlone(t *testing.T) {
	for name, createVM := range map[string]func(*backupCluster){
		"disk that seems unused": (*backupCluster).createVMForImport,
		"used disk":              func(b *backupCluster) { b.createFilledVM(1) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bucket := runBackupClusterWithOptions(t, Options{HostCount: 5, GroupSize: 5}, nil, func(b *backupCluster) {
				createVM(b)
				if response := b.recoverFromOutdatedHost(false, nil); !hasFailure(response, "disk") {
					b.t.Fatalf("the recovery has the failures %v, expected a lost disk", response.Failures)
				}
			})
			runBackupCluster(t, bucket, func(b *backupCluster) {
				b.restoreGrownDisk()
				b.requireUpdatedSpec()
			})
		})
	}
}

func TestUnusedDiskIsNotCreatedAgainBesideASilentStore(t *testing.T) {
	t.Parallel()
	runBackupClusterWithOptions(t, Options{HostCount: 5, GroupSize: 5}, nil, func(b *backupCluster) {
		b.createVMForImport()
		response := b.recoverFromOutdatedHost(false, func() { b.bucket.SetFaults(objectstoretest.Faults{Latency: time.Hour}) })
		if b.bucket.SetFaults(objectstoretest.Faults{}); !hasFailure(response, "object store") {
			b.t.Fatalf("the recovery has the failures %v, expected one of the object store", response.Failures)
		}
	})
}
