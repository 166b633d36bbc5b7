package placement

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/network/transport/simnet"
)

func TestCordonThatGossipLacksMakesAHostTheLastChoice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Only the cordoned host is in another zone than the holder.
		const holder, cordoned, open ids.HostID = 1, 2, 4
		placer, network := newVoterPlacer(4, func(*membership.Member) {}), simnet.New(1)
		t.Cleanup(network.Close)
		for _, host := range []ids.HostID{cordoned, open} {
			var err error
			if placer.Transport, err = network.NewTransport(host); err != nil {
				t.Fatal(err)
			}
			DiskLoadMethod.Handle(placer.Transport, func(context.Context, ids.HostID, DiskLoadRequest) (DiskLoad, error) {
				return DiskLoad{CapacityBytes: 1 << 30, Host: hoststate.Report{IsCordoned: host == cordoned}}, nil
			})
		}
		request := DiskRequest{Disk: 1, SizeBytes: 1 << 20, Keep: []ids.HostID{holder}, Excluded: []ids.HostID{3}}
		for _, expected := range []ids.HostID{open, cordoned} {
			if hosts := placer.RankDiskHosts(t.Context(), request); !slices.Equal(hosts, []ids.HostID{expected}) {
				t.Errorf("the hosts for a second copy are %v without %v, expected %v", hosts, request.Excluded, expected)
			}
			request.Excluded = append(request.Excluded, expected)
		}
	})
}
