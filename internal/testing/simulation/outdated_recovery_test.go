package simulation

import (
	"slices"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/testing/knownbug"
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

func TestRecoveryFromOutdatedHolderTakesTheLaterCheckpoint(t *testing.T) {
	t.Parallel()
	bucket := runBackupClusterWithOptions(t, Options{HostCount: 5, GroupSize: 5}, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		if response := b.recoverFromOutdatedHost(true, nil); len(response.Failures) > 0 {
			b.t.Fatalf("the recovery has the failures %v", response.Failures)
		}
		b.requireGrownDisk()
	})
	runBackupCluster(t, bucket, (*backupCluster).restoreGrownDisk)
}

func TestRecoveryBesideASilentStoreServesNoOutdatedHolder(t *testing.T) {
	t.Parallel()
	runBackupClusterWithOptions(t, Options{HostCount: 5, GroupSize: 5}, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		b.recoverFromOutdatedHost(true, func() { b.bucket.SetFaults(objectstoretest.Faults{Latency: time.Hour}) })
		content, _, err := exportSubjectDisk(b.Cluster, b.api)
		b.bucket.SetFaults(objectstoretest.Faults{})
		t := b.t
		knownbug.ExpectFailure(t, "recovery-behind-the-bucket", func(t testing.TB) {
			if err == nil && content[0] != 2 {
				t.Errorf("the disk has bytes of %d, expected 2 or an error", content[0])
			}
		})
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
				if labels := readSubjectVM(b.Cluster, b.api).Spec.Labels; getUpdateCount(labels) != 1 {
					b.t.Errorf("the restored VM has the labels %v, expected those of its last update", labels)
				}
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
