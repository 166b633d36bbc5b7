package replicaserver

import (
	"context"
	"testing"
	"time"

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

func TestThirdCopyYieldsBeforeASavedState(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		host := c.hosts[0]
		usage := host.server.GetUsage()
		_, err := host.server.RestoreReservation(usage.CapacityBytes - usage.UsedBytes)
		c.requireSuccess(err)
		for sizeBytes, expectedUrgentBytes := range map[int64]int64{testSizeBytes: 0, testSizeBytes + blockSize: blockSize} {
			addition := diskprotocol.PrepareRequest{Disk: testDisk + 1, SizeBytes: sizeBytes, Version: c.record.GetVersion(), Demand: copyrank.Demand{Rank: copyrank.Second}}
			ctx, cancel := context.WithTimeout(c.Context(), reservationWaitTime/2)
			_, _ = diskprotocol.PrepareMethod.Call(ctx, c.control.node.Transport, host.id, addition) // It waits for the reservation.
			if cancel(); host.server.GetUsage().UrgentDemandedBytes != expectedUrgentBytes {
				c.Fatalf("the usage is %+v, expected an urgent demand of %d bytes", host.server.GetUsage(), expectedUrgentBytes)
			}
			time.Sleep(demandLifetime + time.Second)
		}
	})
}
