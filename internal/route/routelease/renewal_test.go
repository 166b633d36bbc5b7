package routelease

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
)

func TestNudgesDoNotMultiplyRenewals(t *testing.T) {
	const nudgeInterval, duration = 10 * time.Millisecond, 10 * time.Second
	synctest.Test(t, func(t *testing.T) {
		table, voters, renewalCount := newTable(), []ids.HostID{1, 2, 3}, 0
		applyVouch(table, newTestVouch(1, 1, voters, nil), voters...)
		table.getMinGeneration = func(ids.GroupID) multiraft.Generation {
			renewalCount++
			return 0
		}
		for range duration / nudgeInterval {
			advanceTime(table, nudgeInterval)
			for _, host := range voters {
				table.applyReply(host, time.Now(), heartbeatReply{})
			}
			expectVerdict(t, table, 1, VerdictAccepted)
		}
		if maxCount := 2 * int(duration/renewalAge); renewalCount > maxCount {
			t.Errorf("the route was renewed %d times, expected at most %d", renewalCount, maxCount)
		}
	})
}

func TestDeferredRenewalDoesNotShortenALease(t *testing.T) {
	voters := []ids.HostID{1, 2, 3}
	for name, lastReply := range map[string]*heartbeatReply{
		"silence": nil, "withdrawal": {Withdrawn: []ids.VMID{testVM}}, "snapshot": {IsSnapshot: true},
		"new configuration": {Updated: []vouch{newTestVouch(1, 2, []ids.HostID{1, 4, 5, 6, 7}, nil)}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				table := newTable()
				applyVouch(table, newTestVouch(1, 1, voters, nil), voters...)
				advanceTime(table, renewalAge/2)
				table.applyReply(1, time.Now(), heartbeatReply{})
				table.applyReply(2, time.Now(), heartbeatReply{})
				if advanceTime(table, time.Millisecond); lastReply != nil {
					table.applyReply(1, time.Now(), *lastReply)
				}
				advanceTime(table, LeaseDuration-2*time.Millisecond)
				expectVerdict(t, table, 1, VerdictAccepted)
				advanceTime(table, time.Millisecond)
				expectVerdict(t, table, 1, VerdictNoLease)
			})
		})
	}
}

// BenchmarkRenewals applies one round of replies in a fleet of 400 hosts and 6,000 VMs with five voters.
func BenchmarkRenewals(b *testing.B) {
	const hostCount, vmCount, voterCount = 400, 6000, 5
	table, sendTime, replies := newTable(), time.Now(), map[ids.HostID][]vouch{}
	for vm := range vmCount {
		v := vouch{VM: ids.VMID(1 + vm), Address: netip.AddrFrom4([4]byte{10, 200, byte(vm >> 8), byte(vm)}), Owner: ids.HostID(1 + vm%hostCount), Epoch: 1}
		for index := range voterCount {
			v.Voters = append(v.Voters, ids.HostID(1+(vm+index*(1+vm/hostCount))%hostCount))
		}
		for _, voter := range v.Voters {
			replies[voter] = append(replies[voter], v)
		}
	}
	for host, vouches := range replies {
		table.applyReply(host, sendTime, heartbeatReply{Updated: vouches})
	}
	for b.Loop() {
		for host := range ids.HostID(hostCount) {
			sendTime = sendTime.Add(HeartbeatInterval / hostCount)
			table.applyReply(1+host, sendTime, heartbeatReply{})
		}
	}
}
