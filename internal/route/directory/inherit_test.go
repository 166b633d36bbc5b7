package directory

import (
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/network/transport/simnet"
)

func storeClient(d *Directory, shard catalog.Shard, number byte) {
	vm := catalog.ListedVM{Name: "vm", Address: netip.AddrFrom4([4]byte{10, 0, 0, number}), Labels: map[string]string{"app": "client"}}
	d.storeListing(shard, catalog.Listing{Digest: uint64(number), VMs: []catalog.ListedVM{vm}})
}

func requireClients(t *testing.T, d *Directory, expected ...byte) {
	t.Helper()
	var numbers []byte
	for _, address := range d.FindAddresses([]vmrecord.Label{{Key: "app", Value: "client"}}) {
		numbers = append(numbers, address.As4()[3])
	}
	if !slices.Equal(numbers, expected) {
		t.Errorf("the label has the addresses %v, expected %v", numbers, expected)
	}
}

// runFollowers passes two agents and two gateways, none of which knows a shard.
func runFollowers(t *testing.T, test func(t *testing.T, agents, gateways []*Follower)) {
	synctest.Test(t, func(t *testing.T) {
		network, members := simnet.New(1), membership.NewStatic()
		defer network.Close()
		var nodes []*Follower
		for index, role := range []membership.Role{membership.RoleAgent, membership.RoleAgent, membership.RoleGateway, membership.RoleGateway} {
			peers, err := network.NewTransport(ids.HostID(1 + index))
			if err != nil {
				t.Fatal(err)
			}
			nodes = append(nodes, NewFollower(peers, members.Join(membership.Member{ID: peers.GetHost(), Role: role})))
		}
		test(t, nodes[:2], nodes[2:])
	})
}

func TestInheritedListingsReplaceOnlyAnIdleCopy(t *testing.T) {
	runFollowers(t, func(t *testing.T, agents, _ []*Follower) {
		source, target := agents[0], agents[1]
		storeClient(&source.Directory, 0, 1)
		storeClient(&source.Directory, 1, 2)
		storeClient(&target.Directory, 0, 3)
		target.Refresh(t.Context())
		target.InheritListings(t.Context(), source.Transport.GetHost())
		requireClients(t, &target.Directory, 3, 2)
		time.Sleep(2 * idleAge)
		target.InheritListings(t.Context(), source.Transport.GetHost())
		requireClients(t, &target.Directory, 1, 2)
	})
}

func TestFollowerLeavesGatewayThatLacksAShard(t *testing.T) {
	runFollowers(t, func(t *testing.T, agents, gateways []*Follower) {
		storeClient(&gateways[1].Directory, 0, 1)
		agents[0].gateway = gateways[0].Transport.GetHost()
		for range 64 {
			agents[0].Refresh(t.Context())
			time.Sleep(PollInterval)
		}
		requireClients(t, &agents[0].Directory, 1)
	})
}
