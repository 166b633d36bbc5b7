package directory

import (
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/network/transport"
	"evac/internal/network/transport/simnet"
)

func TestFollowerReceivesMoreLabelsThanFitOneMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New(1)
		defer network.Close()
		newTransport := func(host ids.HostID) *transport.Transport {
			created, err := network.NewTransport(host)
			if err != nil {
				t.Fatal(err)
			}
			return created
		}
		var source Directory
		labels := map[string]string{"app": "client", "padding": strings.Repeat("x", transport.MaxVersion2PayloadBytes/catalog.ShardCount)}
		for shard := range catalog.Shard(catalog.ShardCount) {
			vm := catalog.ListedVM{Name: "vm", Address: netip.AddrFrom4([4]byte{10, 0, 0, byte(shard)}), Labels: labels}
			source.storeListing(shard, catalog.Listing{Digest: 1, VMs: []catalog.ListedVM{vm}})
		}
		source.serveChanges(newTransport(1))
		follower := Follower{Transport: newTransport(2), gateway: 1}
		follower.Refresh(t.Context())
		if addresses := follower.FindAddresses([]vmrecord.Label{{Key: "app", Value: "client"}}); len(addresses) != catalog.ShardCount {
			t.Errorf("the label has %d addresses, expected %d", len(addresses), catalog.ShardCount)
		}
	})
}
