package simulation

import (
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
)

func TestCollectionContinuesAfterRecoveryOfDeletedSnapshot(t *testing.T) {
	t.Parallel()
	runBackupClusterWithOptions(t, Options{HostCount: 5}, nil, func(b *backupCluster) {
		replaceCheckpoint := func(value byte) {
			b.fillDisk(value)
			time.Sleep(2 * time.Minute)
		}
		b.createFilledVM(1)
		createSnapshot(b.Cluster, subjectVM, "first")
		b.recoverFromOutdatedVoter(func() {
			b.RequireNoError(getError(b.api.DeleteSnapshot(b.t.Context(), &evacv1.DeleteSnapshotRequest{Name: subjectVM, Snapshot: "first"})))
			replaceCheckpoint(2)
		})
		b.api = startAPINetwork(b.Cluster).newClient(&sendGate{}, getAPIHost(b.Cluster))
		replaceCheckpoint(3)
		earlierCount := len(listObjectNames(b.Cluster, ".manifest"))
		replaceCheckpoint(4)
		replaceCheckpoint(5)
		laterCount := len(listObjectNames(b.Cluster, ".manifest"))
		if laterCount > earlierCount {
			b.t.Errorf("the bucket has %d manifests, expected at most the earlier %d", laterCount, earlierCount)
		}
		listing, err := b.api.ListSnapshots(b.t.Context(), &evacv1.ListSnapshotsRequest{Name: subjectVM})
		if b.RequireNoError(err); len(listing.Snapshots) > 0 {
			b.t.Errorf("the snapshots are %v, expected none", listing.Snapshots)
		}
	})
}
