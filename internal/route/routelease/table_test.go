package routelease

import (
	"maps"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
)

const testVM ids.VMID = 7

var testAddress = netip.MustParseAddr("10.200.0.7")

func newTestVouch(epoch ids.Epoch, configIndex uint64, voters, outgoingVoters []ids.HostID) vouch {
	return vouch{VM: testVM, Address: testAddress, Owner: ids.HostID(epoch), Epoch: epoch, Voters: voters, OutgoingVoters: outgoingVoters, ConfigIndex: configIndex}
}

func applyVouch(table *Table, v vouch, hosts ...ids.HostID) {
	for _, host := range hosts {
		table.applyReply(host, time.Now(), heartbeatReply{Updated: []vouch{v}})
	}
}

// advanceTime lets time pass for a gateway that is not frozen.
func advanceTime(table *Table, duration time.Duration) {
	for ; duration > 0; duration -= HeartbeatInterval {
		time.Sleep(min(duration, HeartbeatInterval))
		table.recordTick()
	}
}

func expectVerdict(t *testing.T, table *Table, epoch ids.Epoch, expected Verdict) {
	t.Helper()
	if _, verdict := table.ObserveOwner(testVM, ids.HostID(epoch), epoch); verdict != expected {
		t.Errorf("epoch %d has verdict %d, expected %d", epoch, verdict, expected)
	}
}

func TestRouteNeedsAgreeingMajorityOfBothHalves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newTable()
		joint := newTestVouch(1, 5, []ids.HostID{3, 4, 5}, []ids.HostID{1, 2, 3})
		applyVouch(table, joint, 3, 4, 5, 9)
		applyVouch(table, newTestVouch(1, 4, []ids.HostID{1, 2, 3}, nil), 1)
		expectVerdict(t, table, 1, VerdictNoLease)
		applyVouch(table, joint, 2)
		expectVerdict(t, table, 1, VerdictAccepted)
	})
}

func TestLeaseRunsFromOldestSendTimeOfMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, sendTime := newTable(), time.Now()
		v := newTestVouch(1, 1, []ids.HostID{1, 2, 3}, nil)
		advanceTime(table, time.Second)
		table.applyReply(1, sendTime, heartbeatReply{Updated: []vouch{v}})
		applyVouch(table, v, 2)
		table.applyReply(1, time.Now(), heartbeatReply{Withdrawn: []ids.VMID{testVM}})
		advanceTime(table, LeaseDuration-time.Second-time.Nanosecond)
		table.applyReply(2, time.Now(), heartbeatReply{})
		expectVerdict(t, table, 1, VerdictAccepted)
		advanceTime(table, time.Nanosecond)
		expectVerdict(t, table, 1, VerdictNoLease)
	})
}

func TestHigherEpochSwitchesRouteAheadOfVouches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newTable()
		v := newTestVouch(1, 1, []ids.HostID{1}, nil)
		applyVouch(table, v, 1)
		expectVerdict(t, table, 2, VerdictAccepted)
		applyVouch(table, v, 1)
		expectVerdict(t, table, 1, VerdictStale)
		if route, ok := table.GetRoute(testAddress); !ok || route.Owner != 2 {
			t.Errorf("route is %+v, %t", route, ok)
		}
	})
}

func TestLeaseOutlastsALateTickButNotItsDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, sendTime := newTable(), time.Now()
		applyVouch(table, newTestVouch(1, 1, []ids.HostID{1}, nil), 1)
		time.Sleep(LeaseDuration - time.Millisecond)
		expectVerdict(t, table, 1, VerdictAccepted)
		table.recordTick()
		expectVerdict(t, table, 1, VerdictAccepted)
		time.Sleep(time.Second)
		expectVerdict(t, table, 1, VerdictNoLease)
		// The reply has waited in the frozen gateway.
		table.applyReply(1, sendTime.Add(HeartbeatInterval), heartbeatReply{})
		expectVerdict(t, table, 1, VerdictNoLease)
		table.applyReply(1, time.Now(), heartbeatReply{})
		expectVerdict(t, table, 1, VerdictAccepted)
	})
}

func TestReusedAddressBelongsToNewVMAndOldRouteIsRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newTable()
		applyVouch(table, newTestVouch(9, 1, []ids.HostID{1}, nil), 1)
		advanceTime(table, time.Millisecond)
		successor := newTestVouch(1, 1, []ids.HostID{2}, nil)
		successor.VM = testVM + 1
		applyVouch(table, successor, 2)
		if route, _ := table.GetRoute(testAddress); route.VM != successor.VM {
			t.Errorf("route is %+v", route)
		}
		expectVerdict(t, table, 9, VerdictNoLease)
		table.removeAgent(1)
		advanceTime(table, 2*routeRetention)
		if len(table.routes) != 1 || table.routesByAddress[testAddress].VM != successor.VM {
			t.Errorf("routes are %+v", table.routes)
		}
	})
}

func TestDeltasReproduceVouchLogDespiteLostReplies(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		log, table := newVouchLog(), newTable()
		drawVM := rapid.Map(rapid.IntRange(1, 6), func(index int) ids.VMID { return ids.VMID(index) })
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) {
				log.putVouch(vouch{VM: drawVM.Draw(t, "vm"), Epoch: ids.Epoch(rapid.IntRange(1, 3).Draw(t, "epoch"))})
			},
			"withdraw": func(t *rapid.T) { log.withdrawVouch(drawVM.Draw(t, "vm")) },
			"overflow tombstones": func(*rapid.T) {
				for vm := range ids.VMID(maxTombstoneCount) {
					log.putVouch(vouch{VM: 100 + vm})
					log.withdrawVouch(100 + vm)
				}
			},
			"restart":    func(*rapid.T) { log = newVouchLog() },
			"lose reply": func(*rapid.T) { log.buildReply(table.buildRequest(1).Known) },
			"heartbeat": func(t *rapid.T) {
				table.applyReply(1, time.Now(), log.buildReply(table.buildRequest(1).Known))
				if !maps.EqualFunc(table.agents[1].routes, log.vouches, func(route *routeState, expected versionedVouch) bool {
					return route.vouches[1].agreesWith(&expected.vouch)
				}) {
					t.Fatalf("gateway has vouches for %v, expected %+v", slices.Sorted(maps.Keys(table.agents[1].routes)), log.vouches)
				}
			},
		})
	})
}

func FuzzApplyReply(f *testing.F) {
	f.Add(wire.Encode(heartbeatReply{Updated: []vouch{newTestVouch(1, 1, []ids.HostID{1, 2, 3}, []ids.HostID{4})}, Withdrawn: []ids.VMID{3}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		reply, err := wire.Decode[heartbeatReply](data)
		if err != nil {
			return
		}
		table := newTable()
		table.applyReply(1, time.Now(), reply)
		isVoter := slices.ContainsFunc(reply.Updated, func(v vouch) bool { return slices.Contains(v.Voters, 1) })
		if !isVoter && table.CountValidRoutes() > 0 {
			t.Fatalf("reply %+v of a non-voter validated a route", reply)
		}
	})
}

// BenchmarkHeartbeatRound measures one gateway's table work per interval for 400 agents and 6,000 VMs.
func BenchmarkHeartbeatRound(b *testing.B) {
	const agentCount = 400
	table := newTable()
	for vm := range ids.VMID(6000) {
		voters := []ids.HostID{ids.HostID(vm % agentCount), ids.HostID((vm + 1) % agentCount), ids.HostID((vm + 2) % agentCount)}
		applyVouch(table, vouch{VM: vm, Address: netip.AddrFrom4([4]byte{10, 200, byte(vm >> 8), byte(vm)}), Owner: 1, Voters: voters}, voters...)
	}
	for b.Loop() {
		table.recordTick()
		for agent := range ids.HostID(agentCount) {
			table.applyReply(agent, time.Now(), heartbeatReply{})
		}
	}
}

func TestOlderGenerationNeitherRenewsLeaseNorRaisesEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newTable()
		applyVouch(table, newTestVouch(5, 1<<52, []ids.HostID{4, 5}, nil), 4)
		applyVouch(table, newTestVouch(9, 1, []ids.HostID{1, 2, 3}, nil), 1, 2, 3)
		expectVerdict(t, table, 5, VerdictNoLease)
		applyVouch(table, newTestVouch(5, 1<<52, []ids.HostID{4, 5}, nil), 5)
		expectVerdict(t, table, 5, VerdictAccepted)
	})
}

func TestAddressStaysWithHigherAddressGeneration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newTable()
		current, returned := newTestVouch(1, 1, []ids.HostID{1}, nil), newTestVouch(9, 1, []ids.HostID{2}, nil)
		current.AddressGeneration, returned.VM = 1, current.VM+1
		requireRoute := func(expected vouch) {
			t.Helper()
			if route, _ := table.GetRoute(expected.Address); route.VM != expected.VM {
				t.Errorf("address %s leads to VM %s, expected %s", expected.Address, route.VM, expected.VM)
			}
		}
		applyVouch(table, current, 1)
		time.Sleep(time.Millisecond)
		applyVouch(table, returned, 2)
		requireRoute(current)
		if _, verdict := table.ObserveOwner(returned.VM, returned.Owner, returned.Epoch); verdict != VerdictNoLease {
			t.Errorf("a packet of the returned VM has verdict %d, expected VerdictNoLease", verdict)
		}
		time.Sleep(time.Millisecond)
		returned.Address, returned.AddressGeneration = current.Address.Next(), 1
		applyVouch(table, returned, 2)
		requireRoute(current)
		requireRoute(returned)
	})
}
