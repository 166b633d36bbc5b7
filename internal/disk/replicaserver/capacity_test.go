package replicaserver

import (
	"slices"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/placement"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/cluster/placement/diskrisk"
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
		addition.Demand.Rank = copyrank.Third
		c.requireErrorClass(c.prepareReplica(c.hosts[3], addition), replicastore.ErrNoCapacity)
		if usage := server.GetUsage(); usage.DemandedBytes != testSizeBytes || usage.UrgentDemandedBytes != 0 {
			c.Fatalf("the usage is %+v, expected a demand that is not urgent", usage)
		}
		time.Sleep(demandLifetime + time.Second)
		server.GetDemandSignal().Wait(c.Context(), time.Second)
		go func() {
			if server.GetDemandSignal().Wait(c.Context(), time.Second); server.GetUsage().UrgentDemandedBytes == testSizeBytes {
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

func TestHostReportsTheDisksThatShareAllTheirHostsWithASubject(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		host := c.hosts[0]
		announceDisk := func(disk ids.VMID, hosts []*testHost) (shared []ids.VMID) {
			subject := placement.SharedDisk{Disk: diskrisk.Disk{ID: disk, Hosts: listIDs(hosts), Bytes: blockSize}}
			disks, err := placement.SharedDisksMethod.Call(c.Context(), c.control.node.Transport, host.id, placement.SharedDisksRequest{Subject: subject, IsAnnouncement: true})
			c.requireSuccess(err)
			for _, disk := range placement.SelectDisks(disks, false) {
				shared = append(shared, disk.ID)
			}
			return slices.Sorted(slices.Values(shared))
		}
		if shared := announceDisk(1, c.hosts[:2]); len(shared) > 0 {
			c.Errorf("the disks on two of the hosts are %v, expected none", shared)
		}
		if shared := announceDisk(2, c.hosts[:3]); !slices.Equal(shared, []ids.VMID{1, testDisk}) {
			c.Errorf("the disks on all three hosts are %v, expected the announced and the stored one", shared)
		}
	})
}
