package routelease

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/cluster/membership"
	"evac/internal/network/transport/simnet"
)

// largeFleet has one route for every six agents: five voters and an owner.
type largeFleet struct {
	client          *Client
	hosts           []ids.HostID
	heartbeatCounts []atomic.Int64
}

func getFleetAddress(routeIndex int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, 200, 1, byte(routeIndex)})
}

func startLargeFleet(t *testing.T, routeCount int) *largeFleet {
	network, members, random := simnet.New(1), membership.NewStatic(), rand.New(rand.NewPCG(1, 1))
	t.Cleanup(network.Close)
	f := &largeFleet{heartbeatCounts: make([]atomic.Int64, 6*routeCount)}
	for range f.heartbeatCounts {
		f.hosts = append(f.hosts, ids.HostID(random.Uint64()))
	}
	for index, host := range f.hosts {
		peers, err := network.NewTransport(host)
		if err != nil {
			t.Fatal(err)
		}
		log, group := newVouchLog(), f.hosts[index-index%6:]
		if index%6 < 5 {
			log.putVouch(vouch{VM: ids.VMID(1 + index/6), Address: getFleetAddress(index / 6), Owner: group[5], Epoch: 1, Voters: group[:5]})
		}
		heartbeatMethod.Handle(peers, func(_ context.Context, _ ids.HostID, request heartbeatRequest) (heartbeatReply, error) {
			f.heartbeatCounts[index].Add(1)
			return log.buildReply(request.Known), nil
		})
		members.Join(membership.Member{ID: host})
	}
	peers, err := network.NewTransport(1)
	if err != nil {
		t.Fatal(err)
	}
	f.client = StartClient(peers, members.Join(membership.Member{ID: 1, Role: membership.RoleGateway}), nil)
	t.Cleanup(f.client.Close)
	return f
}

// requireHeartbeatRates expects the full rate for the hosts of the first usedCount routes, and leases for all routes at all times.
func (f *largeFleet) requireHeartbeatRates(t *testing.T, usedCount int) {
	t.Helper()
	time.Sleep(2 * LeaseDuration)
	for index := range f.heartbeatCounts {
		f.heartbeatCounts[index].Store(0)
	}
	const tickCount = 5 * minIdleTickCount
	for range 10 * tickCount {
		time.Sleep(HeartbeatInterval / 10)
		if count := f.client.table.CountValidRoutes(); count != len(f.hosts)/6 {
			t.Fatalf("%d routes have leases, expected %d", count, len(f.hosts)/6)
		}
	}
	for index := range f.heartbeatCounts {
		expected := int64(tickCount)
		if index/6 >= usedCount {
			expected /= minIdleTickCount
		}
		if count := f.heartbeatCounts[index].Load(); count < expected-1 || count > expected+1 {
			t.Errorf("agent %d got %d heartbeats, expected %d", index, count, expected)
		}
	}
}

func TestOnlyHostsOfRoutesInUseGetEveryHeartbeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startLargeFleet(t, 20)
		f.requireHeartbeatRates(t, 0)
		f.client.SetPools(addresspool.Ranges{{First: getFleetAddress(0), Last: getFleetAddress(1)}})
		f.requireHeartbeatRates(t, 2)

		cache, ownerCount := f.client.table.NewCache(), &f.heartbeatCounts[6*2+5]
		previousCount := ownerCount.Load()
		_, hasRoute := cache.GetRoute(getFleetAddress(2), time.Now())
		_, verdict := cache.ObserveOwner(4, f.hosts[6*3+5], 1, time.Now())
		if time.Sleep(20 * time.Millisecond); !hasRoute || verdict != VerdictAccepted || ownerCount.Load() == previousCount {
			t.Errorf("the first packets have the results %t and %d and caused %d heartbeats to the owner, expected routes and a heartbeat", hasRoute, verdict, ownerCount.Load()-previousCount)
		}
		f.requireHeartbeatRates(t, 4)
		time.Sleep(useRetention)
		f.requireHeartbeatRates(t, 2)
	})
}

func TestNoAgentOfSmallFleetIsIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { startLargeFleet(t, 3).requireHeartbeatRates(t, 3) })
}

func TestIdleHeartbeatsDoNotGrowWithTheFleetAndAPacketRenewsALapsedLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const agentsPerIdleTick, routeCount, duration = 6, 20, 20 * time.Second
		f := startLargeFleet(t, routeCount)
		table := f.client.table
		table.mu.Lock()
		table.agentsPerIdleTick = agentsPerIdleTick
		table.mu.Unlock()
		countHeartbeats := func() (count int64) {
			for index := range f.heartbeatCounts {
				count += f.heartbeatCounts[index].Swap(0)
			}
			return count
		}
		time.Sleep(duration)
		countHeartbeats()
		time.Sleep(duration)
		if count, expected := countHeartbeats(), int64(agentsPerIdleTick*duration/HeartbeatInterval); count < expected*9/10 || count > expected*11/10 {
			t.Errorf("%d idle agents got %d heartbeats, expected %d", len(f.hosts), count, expected)
		}
		if count := table.CountValidRoutes(); count > routeCount/2 {
			t.Fatalf("%d of %d unused routes have leases, expected most to have lapsed", count, routeCount)
		}

		const servedCount = 4
		f.client.SetPools(addresspool.Ranges{{First: getFleetAddress(0), Last: getFleetAddress(servedCount - 1)}})
		if time.Sleep(20 * time.Millisecond); table.CountValidRoutes() < servedCount || !table.AreMostLeasesRenewed(HeartbeatInterval) {
			t.Errorf("%d routes have leases, expected new ones for the %d routes of the new pool", table.CountValidRoutes(), servedCount)
		}
		for index := range routeCount {
			table.GetRoute(getFleetAddress(index))
		}
		if time.Sleep(20 * time.Millisecond); table.CountValidRoutes() != routeCount {
			t.Errorf("%d routes have leases a round trip after their first packets, expected %d", table.CountValidRoutes(), routeCount)
		}
	})
}
