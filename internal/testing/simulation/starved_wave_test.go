package simulation

import (
	"maps"
	"slices"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
	"evac/internal/control/hostcontrol"
	"evac/internal/control/notice"
	"evac/internal/network/transport/simnet"
	"evac/internal/testing/knownbug"
)

// countGroupsThatEndWithWave gives four of a VM's five voters a notice of 15 s, while every host runs once per stallPeriod and
// syncs slowly. It returns the number of groups whose majority still needs one of them at the deadline.
func countGroupsThatEndWithWave(c *Cluster, stallPeriod time.Duration) int {
	const noticeDuration = 15 * time.Second
	for _, name := range createVMs(c, 8) {
		c.AllowRestart(name)
	}
	revoked := getVMHosts(c, subjectVM).voters[:4]
	for _, host := range c.ListHosts() {
		host.SetSlowdown(simnet.Slowdown{StallPeriod: stallPeriod})
		host.SetStorageFault(StorageFault{SyncDelay: stallPeriod / 2})
	}
	for _, host := range revoked {
		host.GetNode().Controller.ApplyChange(hostcontrol.Change{Cloud: &notice.Notice{Deadline: time.Now().Add(noticeDuration)}})
	}
	time.Sleep(noticeDuration)
	lacksMajority := func(voters []ids.HostID) bool {
		endingCount := len(slices.DeleteFunc(slices.Clone(revoked), func(host *Host) bool { return !slices.Contains(voters, host.GetID()) }))
		return len(voters) > 0 && 2*endingCount >= len(voters)
	}
	newest := map[ids.GroupID]multiraft.GroupInfo{}
	for _, host := range c.ListHosts() {
		host.SetStorageFault(StorageFault{})
		for _, info := range host.GetNode().Groups.ListLocalGroups() {
			if info.ConfigIndex > newest[info.Group].ConfigIndex {
				newest[info.Group] = info
			}
		}
	}
	maps.DeleteFunc(newest, func(_ ids.GroupID, info multiraft.GroupInfo) bool {
		return !lacksMajority(info.Voters) && !lacksMajority(info.OutgoingVoters)
	})
	return len(newest)
}

func TestGroupsLeaveStarvedHostsWithinShortNotice(t *testing.T) {
	t.Parallel()
	RunCluster(t, Options{HostCount: 10, GroupSize: 5}, func(t *testing.T, c *Cluster) {
		if count := countGroupsThatEndWithWave(c, 200*time.Millisecond); count > 0 {
			t.Errorf("%d groups lose their majority at the deadline, expected none", count)
		}
	})
}

func TestGroupsLeaveSeverelyStarvedHostsWithinShortNotice(t *testing.T) {
	t.Parallel()
	RunCluster(t, Options{HostCount: 10, GroupSize: 5}, func(t *testing.T, c *Cluster) {
		count := countGroupsThatEndWithWave(c, 1200*time.Millisecond)
		knownbug.ExpectFailure(t, "votes-miss-short-notice-on-starved-hosts", func(t testing.TB) {
			if count > 0 {
				t.Errorf("%d groups lose their majority at the deadline, expected none", count)
			}
		})
	})
}
