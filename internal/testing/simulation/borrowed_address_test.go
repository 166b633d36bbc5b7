package simulation

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
)

// The generations of two shards are unrelated, so each must be compared with its own grant.
func TestVMWithBorrowedAddressRestartsWithoutRecoveredCatalog(t *testing.T) {
	for name, shardIndex := range map[string]int{"shard-of-name": 0, "shard-of-address": 1} {
		t.Run(name, func(t *testing.T) {
			options := newSmallNetworkOptions(t, 8)
			options.ConfigureMember = func(member *membership.Member) { member.OnDemand = member.Name < "host-5" }
			runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
				time.Sleep(5 * time.Second) // The shards move to the on-demand hosts.
				catalogHosts := c.ListHosts()[:5]
				setCordoned(c, true, catalogHosts...)
				for _, name := range append(listNamesInShard(subjectVM, 3), subjectVM) {
					c.RequireNoError(getAPIHost(c).CreateVM(&evacv1.VMSpec{Name: name}))
				}
				c.WaitUntilConverged()
				address := netip.MustParseAddr(requireUniqueRoutes(c)[subjectVM].Address)
				shards := slices.Compact([]catalog.Shard{catalog.GetShard(subjectVM), catalog.Shard(address.As4()[3] % catalog.ShardCount)})
				if len(shards) != 2 {
					t.Fatalf("address %s is not borrowed", address)
				}

				crashAndCopyData(catalogHosts[1:])
				time.Sleep(gossipTimeout + time.Second)
				groups := catalogHosts[0].GetNode().Groups
				c.RequireNoError(groups.ForceRecover(t.Context(), shards[shardIndex].GetGroup(), listHostIDs(c.ListRunningHosts())))
				for _, host := range catalogHosts {
					host.Start()
				}
				setCordoned(c, false, catalogHosts...)
				time.Sleep(time.Minute)
				record, _, _ := vmrecord.Type.GetLocal(getVMHosts(c, subjectVM).leader.GetNode().Groups, getSubjectID(c))
				if expected := groups.GetNewestGeneration(shards[1].GetGroup()); record.Address != address || record.AddressGeneration != expected {
					t.Errorf("the VM has address %s of generation %d, expected %s of %d", record.Address, record.AddressGeneration, address, expected)
				}

				for _, host := range catalogHosts {
					host.Crash()
				}
				if hosts := listShardHosts(c, subjectVM); len(hosts) > 2 {
					t.Fatalf("%d replicas of the VM's shard are running, expected no majority", len(hosts))
				}
				restartGuest(c, subjectVM, 2)
			})
		})
	}
}
