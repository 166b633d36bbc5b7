package apiserver

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/operator/clusterstate"
)

// generateSnapshot returns 400 spot hosts in three zones with 6,000 running VMs. revokedCount hosts of one zone have a notice.
func generateSnapshot(revokedCount int) *clusterstate.Snapshot {
	const hostCount, vmCount = 400, 6000
	static, random := membership.NewStatic(), rand.New(rand.NewPCG(1, 2))
	snapshot, hosts := &clusterstate.Snapshot{GroupSize: 5, Time: time.Now()}, make([]clusterstate.Host, hostCount)
	for index := range hosts {
		hosts[index] = clusterstate.Host{IsReachable: true, Member: membership.Member{
			ID: ids.HostID(index + 1), Name: fmt.Sprint("host-", index), Role: membership.RoleAgent, Zone: fmt.Sprint(index % 3),
			DiskBytes: 2 << 40, LinkBytesPerSecond: 3e9, ExpectedNotice: 2 * time.Minute,
		}}
		hosts[index].Status.Revoked, snapshot.Members = index%3 == 0 && index/3 < revokedCount, static.Join(hosts[index].Member)
	}
	snapshot.SetHosts(hosts)
	for index := range vmCount {
		entry := catalog.Entry{State: catalog.EntryActive, Summary: catalog.Summary{GroupsConverged: true}}
		for position := range snapshot.GroupSize {
			host := ids.HostID(1 + position%3 + 3*random.IntN(hostCount/3))
			if entry.Voters = append(entry.Voters, host); position < 3 {
				entry.DiskReplicas = append(entry.DiskReplicas, catalog.DiskReplica{Host: host, Complete: true})
			}
		}
		spec := vmrecord.Spec{Name: fmt.Sprint("vm-", index), MemoryBytes: 1 << 30, DiskBytes: 1 << 30, Driver: defaultDriver, Labels: map[string]string{"app": "lobby"}}
		address := netip.AddrFrom4([4]byte{10, 200, byte(index >> 8), byte(index)})
		entry.Record = vmrecord.NewRecord(ids.VMID(random.Uint64()), spec, address, vmrecord.Owner{Host: entry.Voters[index%3], Name: "host"}, time.Now())
		entry.Record.Booted = true
		shard := &snapshot.Shards[catalog.GetShard(spec.Name)]
		shard.Voters, shard.Entries = entry.Voters, append(shard.Entries, entry)
	}
	return snapshot
}

func BenchmarkStatusOfLargeFleet(b *testing.B) {
	for _, revokedCount := range []int{0, 80} {
		b.Run(fmt.Sprint("revoked=", revokedCount), func(b *testing.B) {
			generated := generateSnapshot(revokedCount)
			for b.Loop() {
				snapshot := *generated
				summarizeSnapshot(&snapshot)
			}
		})
	}
}

func BenchmarkListingOfLargeFleet(b *testing.B) {
	snapshot, server := generateSnapshot(0), &Server{}
	server.Members, server.Catalog = snapshot.Members, &catalog.Client{}
	for b.Loop() {
		response := &evacv1.ListVMsResponse{}
		for vm := range snapshot.ListVMs() {
			response.Vms = append(response.Vms, server.convertVM(*vm))
		}
		if _, err := proto.Marshal(response); err != nil {
			b.Fatal(err)
		}
	}
}
