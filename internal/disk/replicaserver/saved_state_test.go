package replicaserver

import (
	"testing"

	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
)

func TestCopyOfACrashSafeDiskDemandsNoSavedState(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		server := c.hosts[3].server
		_, err := server.ReserveSpace(2*testSizeBytes + blockSize)
		c.requireSuccess(err)
		for _, test := range []struct {
			demand              copyrank.Demand
			expectedUrgentBytes int64
		}{
			{copyrank.Demand{Rank: copyrank.Second, IsCrashSafe: true}, 0},
			{copyrank.Demand{Rank: copyrank.First, IsCrashSafe: true}, 0},
			{copyrank.Demand{Rank: copyrank.Second}, testSizeBytes},
		} {
			addition := diskprotocol.PrepareRequest{Disk: testDisk, SizeBytes: testSizeBytes, Version: c.record.GetVersion(), Demand: test.demand}
			c.requireErrorClass(c.prepareReplica(c.hosts[3], addition), replicastore.ErrNoCapacity)
			if usage := server.GetUsage(); usage.DemandedBytes != testSizeBytes || usage.UrgentDemandedBytes != test.expectedUrgentBytes {
				c.Fatalf("the usage after %+v is %+v, expected an urgent demand of %d bytes", test.demand, usage, test.expectedUrgentBytes)
			}
		}
	})
}
