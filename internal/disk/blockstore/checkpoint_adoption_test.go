package blockstore

import (
	"slices"
	"testing"

	"evac/internal/cluster/ownership/diskrecord"
)

func TestAdoptedReplicaWithAbsentBlocksIsRecordedAsBacked(t *testing.T) {
	runCheckpointCluster(t, func(t *testing.T, c *testCluster, device *Device) {
		c.backNewReplicas()
		device.Close()
		store, host := c.getObserver(), c.hosts[4].id
		record, err := store.readRecord(t.Context(), testDisk)
		requireNoError(t, err)
		record, err = store.proposeCommand(t.Context(), testDisk, diskrecord.RemoveReplicas(record.GetVersion(), diskrecord.Stamp{}, host))
		requireNoError(t, err)
		requireNoError(t, store.adoptReplica(t.Context(), testDisk, record, host, c.getStatus(4)))
		record, err = store.readRecord(t.Context(), testDisk)
		if requireNoError(t, err); !slices.Contains(record.ListCompleteHosts(), host) || slices.Contains(record.ListFullHosts(), host) {
			t.Errorf("the replicas are %+v, expected a backed one on host %s", record.Replicas, host)
		}
	})
}
