package directory

import (
	"context"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/network/transport"
	"evac/internal/network/transport/simnet"
)

func createTransport(t *testing.T, network *simnet.Network, host ids.HostID) *transport.Transport {
	created, err := network.NewTransport(host)
	if err != nil {
		t.Fatal(err)
	}
	return created
}

func TestFollowerReceivesMoreLabelsThanFitOneMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New(1)
		defer network.Close()
		var source Directory
		labels := map[string]string{"app": "client", "padding": strings.Repeat("x", (16<<20)/catalog.ShardCount)}
		for shard := range catalog.Shard(catalog.ShardCount) {
			vm := catalog.ListedVM{Name: "vm", Address: netip.AddrFrom4([4]byte{10, 0, 0, byte(shard)}), Labels: labels}
			source.storeListing(shard, catalog.Listing{Digest: 1, VMs: []catalog.ListedVM{vm}})
		}
		source.serveChanges(createTransport(t, network, 1))
		follower := Follower{Transport: createTransport(t, network, 2), gateway: 1}
		follower.Refresh(t.Context())
		if addresses := follower.FindAddresses([]vmrecord.Label{{Key: "app", Value: "client"}}); len(addresses) != catalog.ShardCount {
			t.Errorf("the label has %d addresses, expected %d", len(addresses), catalog.ShardCount)
		}
	})
}

// Gossip still lists the frozen gateway. Each follower makes its own random choice.
func TestFollowerLeavesFrozenGatewayAfterOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frozenGateway, runningGateway, followerCount = 1, 2, 64
		network, members := simnet.New(1), membership.NewStatic()
		defer network.Close()
		members.Join(membership.Member{ID: frozenGateway, Role: membership.RoleGateway})
		members.Join(membership.Member{ID: runningGateway, Role: membership.RoleGateway})
		changesMethod.Handle(createTransport(t, network, frozenGateway), func(ctx context.Context, _ ids.HostID, _ digests) (map[catalog.Shard]catalog.Listing, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
		var source Directory
		for shard := range catalog.Shard(catalog.ShardCount) {
			source.storeListing(shard, catalog.Listing{Digest: 1})
		}
		source.serveChanges(createTransport(t, network, runningGateway))
		for index := range ids.HostID(followerCount) {
			host := runningGateway + 1 + index
			follower := NewFollower(createTransport(t, network, host), members.Join(membership.Member{ID: host}))
			follower.Refresh(t.Context())
			time.Sleep(PollInterval)
			if follower.Refresh(t.Context()); follower.getDigests() != source.getDigests() {
				t.Fatalf("follower %d has digests %v after two polls, expected those of the running gateway", index, follower.getDigests())
			}
		}
	})
}
