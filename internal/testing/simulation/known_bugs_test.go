package simulation

import (
	"maps"
	"slices"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/failpoint"
	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/supervisor"
	"evac/internal/testing/knownbug"
)

func TestEveryGroupSurvivesACrashInAPartitionBetweenTwoZones(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 9, GroupSize: 5}, func(t *testing.T, c *Cluster) {
		createVMs(c, 24)
		hosts := c.ListHosts()
		c.BlockZonePair(hosts[1].Zone, hosts[2].Zone)
		before := listLedGroups(c)
		// The crashed host is the only voter of some group in the zone that connects the other two.
		index := slices.IndexFunc(hosts, func(host *Host) bool { return host.Zone == hosts[0].Zone && isOnlyConnectingVoter(c, host, before) })
		if index < 0 {
			t.Fatal("no group has two voters in each of the partitioned zones")
		}
		hosts[index].Crash()
		time.Sleep(30 * time.Second)
		knownbug.ExpectFailure(t, "crash-in-a-partial-partition", func(t testing.TB) {
			if after := listLedGroups(c); len(after) < len(before) {
				t.Errorf("%d groups have a leader, expected all %d", len(after), len(before))
			}
		})
		restoreCluster(c)
	})
}

func isOnlyConnectingVoter(c *Cluster, host *Host, groups map[ids.GroupID][]ids.HostID) bool {
	for _, voters := range groups {
		zoneCounts := map[string]int{}
		for _, other := range listOtherHosts(c, host) {
			if slices.Contains(voters, other.GetID()) {
				zoneCounts[other.Zone]++
			}
		}
		if slices.Contains(voters, host.GetID()) && zoneCounts[host.Zone] == 0 && !slices.Contains(slices.Collect(maps.Values(zoneCounts)), 3) {
			return true
		}
	}
	return false
}

func TestVMThatMovesToALeavingHostKeepsTheCapacityForItsOnwardMove(t *testing.T) {
	options := slowMoveOptions
	options.MemoryBytes = 10 * DefaultMemoryBytes
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		const memoryBytes = 6 * DefaultMemoryBytes
		source, target := createVMsWithSoleTarget(c, &evacv1.VMSpec{Name: subjectVM, MemoryBytes: memoryBytes})
		c.AllowRestart(subjectVM)
		source.SetFailpoint(failpoint.Cutover, &failpoint.Rule{MaxHold: 2 * time.Second})
		c.RequireNoError(source.Revoke(10 * time.Minute))
		waitUntilOutgoing(c, source, func(status *supervisor.MigrationStatus) bool { return status.SentBytes > memoryBytes*3/4 })
		setCordoned(c, false, c.ListHosts()[0])
		c.RequireNoError(target.Revoke(time.Minute))
		waitUntilOutgoing(c, source, func(status *supervisor.MigrationStatus) bool { return status.Held })
		_ = getAPIHost(c).CreateVM(&evacv1.VMSpec{Name: "competitor", MemoryBytes: memoryBytes}) // A refusal would be right.
		time.Sleep(time.Minute)
		knownbug.ExpectFailure(t, "move-without-onward-capacity", func(t testing.TB) {
			if hasEvent(c, subjectVM, vmrecord.EventEvicted) {
				t.Error("the VM was stopped at the deadline of its target, although its source still runs")
			}
		})
	})
}
