package replicaserver

import (
	"testing"
	"time"

	"evac/internal/cluster/placement"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
)

func TestOnlyReplicasOfExistingDisksUseTheReserve(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		host := c.hosts[3]
		c.requireSuccess(c.prepareReplica(host, diskprotocol.PrepareRequest{Disk: 1, SizeBytes: 2 * testSizeBytes}))
		c.requireErrorClass(c.prepareReplica(host, diskprotocol.PrepareRequest{Disk: 2, SizeBytes: testSizeBytes}), replicastore.ErrNoCapacity)
		_, err := host.server.ReserveSpace(testSizeBytes)
		c.requireErrorClass(err, replicastore.ErrNoCapacity)
		c.addReplicas(host)

		c.hosts[4].setNotice(time.Minute)
		addition := diskprotocol.PrepareRequest{Disk: testDisk, SizeBytes: testSizeBytes, Version: c.record.GetVersion()}
		c.requireErrorClass(c.prepareReplica(c.hosts[4], addition), replicastore.ErrNoCapacity)
	})
}

func TestReplicaDisplacesAReservation(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		server := c.hosts[3].server
		release, err := server.ReserveSpace(2*testSizeBytes + blockSize)
		c.requireSuccess(err)
		addition := diskprotocol.PrepareRequest{Disk: testDisk, SizeBytes: testSizeBytes, Version: c.record.GetVersion(), Demand: copyrank.Demand{Rank: copyrank.Surplus}}
		c.requireErrorClass(c.prepareReplica(c.hosts[3], addition), replicastore.ErrNoCapacity)
		go func() {
			if server.GetDemandSignal().Wait(c.Context(), time.Second); server.GetUsage().DemandedBytes == testSizeBytes {
				release()
			}
		}()
		addition.Demand.Rank = copyrank.Second
		c.requireSuccess(c.prepareReplica(c.hosts[3], addition))
	})
}

func TestReservedGrowthExpires(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		host := c.hosts[0]
		reserveGrowth := func(sizeBytes int64) error {
			_, err := diskprotocol.ReserveGrowthMethod.Call(c.Context(), c.control.node.Transport, host.id, diskprotocol.GrowthRequest{Disk: testDisk, SizeBytes: sizeBytes})
			return err
		}
		c.requireErrorClass(reserveGrowth(3*testSizeBytes), placement.ErrNoCapacity)
		c.requireSuccess(reserveGrowth(2 * testSizeBytes))
		creation := diskprotocol.PrepareRequest{Disk: 1, SizeBytes: testSizeBytes}
		c.requireErrorClass(c.prepareReplica(host, creation), replicastore.ErrNoCapacity)
		time.Sleep(additionTimeout + time.Second)
		c.requireSuccess(c.prepareReplica(host, creation))
	})
}
