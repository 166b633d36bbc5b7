package simulation

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/operator/apiserver"
)

// planPartialFaults draws a lasting fault under which every host keeps sending heartbeats.
func (e *episode) planPartialFaults() []string {
	plans := []string{e.drawPlan(e.planZonePairPartition, e.planStalledRaftVolume, e.planSlowHost)}
	for range 1 + e.random.IntN(4) {
		plans = append(plans, e.drawPlan(e.planMigration, e.planMigration, e.planGuestExit, e.planStopAndStart, e.planUpdates))
	}
	return plans
}

// planZonePairPartition permits only the restarts of VMs that have most of their voters in one of the zones at its start.
func (e *episode) planZonePairPartition() {
	hosts, outage := e.drawHostOrder(), e.drawDuration(2*maxOutage)
	zones := []string{hosts[0].Zone, hosts[slices.IndexFunc(hosts, func(host *Host) bool { return host.Zone != hosts[0].Zone })].Zone}
	e.addAction(func() {
		for _, zone := range zones {
			e.allowEvictionsBy(listHostIDs(e.listZoneHosts(zone)))
		}
		e.BlockZonePair(zones[0], zones[1])
		time.Sleep(outage)
		e.Heal()
	})
}

func (e *episode) planStalledRaftVolume() {
	host, outage := e.drawHost(), e.drawDuration(maxOutage)
	e.addAction(func() {
		host.SetStorageFault(StorageFault{IsLogStalled: true})
		time.Sleep(outage)
		host.SetStorageFault(StorageFault{})
	})
	e.drawPlan(e.planNoHostFault, e.planRevocation)
}

func TestPartitionBetweenTwoZonesRestartsNoVM(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 9}, func(_ *testing.T, c *Cluster) {
		names, hosts := createVMs(c, 12), c.ListHosts()
		for index, name := range names {
			moveVM(c, name, hosts[index%3])
		}
		c.BlockZonePair(hosts[1].Zone, hosts[2].Zone)
		time.Sleep(15 * time.Second)
		c.RequireNoError(hosts[0].Revoke(2 * time.Minute))
		waitUntilNoVote(c, time.Minute, hosts[0])
		time.Sleep(15 * time.Second)
		for _, name := range names {
			requireBootCount(c, name, 1)
		}
		restoreCluster(c)
	})
}

func TestVMRestartsAfterRebootOfOwnerThatIsCutFromLeader(t *testing.T) {
	runParallelCluster(t, Options{}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		hosts := getVMHosts(c, subjectVM)
		owner := getAPIHost(c, hosts.voters...)
		moveVM(c, subjectVM, owner)
		c.BlockLink(owner, hosts.leader)
		time.Sleep(10 * time.Second)
		owner.Crash()
		owner.Start()
		waitUntilBootCount(c, subjectVM, 2, restartLimit)
		restoreCluster(c)
	})
}

func TestCutLinkBetweenTargetAndLeaderDoesNotProlongPause(t *testing.T) {
	runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		hosts := getVMHosts(c, subjectVM)
		target := getAPIHost(c, hosts.voters...)
		source := getAPIHost(c, target, hosts.leader)
		moveVM(c, subjectVM, source)
		c.BlockLink(target, hosts.leader)
		result, err := CallAPI(source, (*apiserver.Server).MigrateVM, &evacv1.MigrateVMRequest{Name: subjectVM, TargetHost: target.Name})
		if c.RequireNoError(err); result.GetPause().AsDuration() >= 200*time.Millisecond {
			t.Errorf("the pause took %v, expected less than 200 ms", result.GetPause().AsDuration())
		}
		restoreCluster(c)
	})
}

func TestMigrationRefusesTargetThatMostVotersCannotReach(t *testing.T) {
	runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
		c.DisableRelays()
		createVMs(c, 1)
		hosts := getVMHosts(c, subjectVM)
		target := getAPIHost(c, hosts.voters...)
		source := hosts.voters[slices.IndexFunc(hosts.voters, func(host *Host) bool { return host != hosts.leader })]
		moveVM(c, subjectVM, source)
		for _, voter := range hosts.voters {
			if voter != source {
				c.BlockLink(target, voter)
			}
		}
		if err := source.MigrateVM(subjectVM, target); err == nil || !strings.Contains(err.Error(), "no contact") {
			t.Errorf("the migration returned %v, expected a refusal for lack of contact", err)
		}
		time.Sleep(restartLimit)
		requireBootCount(c, subjectVM, 1)
		restoreCluster(c)
	})
}

func TestDeadlineEndsFailoverTimeoutUnderLeaderThatNeverHeardOwner(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(_ *testing.T, c *Cluster) {
		const notice = 30 * time.Second
		c.RequireNoError(getAPIHost(c).CreateVM(&evacv1.VMSpec{Name: subjectVM, FailoverTimeout: durationpb.New(time.Hour)}))
		c.WaitUntilConverged()
		owner := getVMHosts(c, subjectVM).owner
		others := listOtherHosts(c, owner)
		setCordoned(c, true, others...)
		c.RequireNoError(owner.Revoke(notice))
		time.Sleep(2 * time.Second)
		owner.Crash()
		setCordoned(c, false, others...)
		time.Sleep(10 * time.Second)
		for _, host := range others {
			host.Crash()
			host.Start()
		}
		time.Sleep(10 * time.Second)
		requireBootCount(c, subjectVM, 1)
		waitUntilBootCount(c, subjectVM, 2, notice)
		restoreCluster(c)
	})
}

// The full volumes leave only the owner's zone for the replica that the partition costs the disk.
func TestVotersDoNotFollowReplicasIntoOneZoneDuringPartition(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		hosts := getVMHosts(c, subjectVM)
		cut := slices.DeleteFunc(slices.Clone(hosts.voters), func(host *Host) bool { return host == hosts.leader })
		moveVM(c, subjectVM, cut[0])
		full := slices.DeleteFunc(listOtherHosts(c, hosts.voters...), func(host *Host) bool { return host.Zone == cut[0].Zone })
		for _, host := range full {
			host.SetStorageFault(StorageFault{IsFullAtWrite: true})
		}
		c.BlockZonePair(cut[0].Zone, cut[1].Zone)
		time.Sleep(30 * time.Second)
		if !slices.Contains(getVMHosts(c, subjectVM).voters, cut[1]) {
			t.Errorf("%s has lost the only vote of zone %s", cut[1].Name, cut[1].Zone)
		}
		for _, host := range full {
			host.SetStorageFault(StorageFault{})
		}
		restoreCluster(c)
	})
}

// The crashed host is in the zone that connects the other two, or in one of those.
func TestEveryGroupReplacesAHostThatCrashesInAPartitionBetweenTwoZones(t *testing.T) {
	for crashedIndex, name := range []string{"connecting zone", "cut zone"} {
		t.Run(name, func(t *testing.T) {
			runParallelCluster(t, Options{HostCount: 9, GroupSize: 5}, func(t *testing.T, c *Cluster) {
				createVMs(c, 8)
				hosts := c.ListHosts()
				c.BlockZonePair(hosts[1].Zone, hosts[2].Zone)
				time.Sleep(15 * time.Second)
				before := listLedGroups(c)
				hosts[crashedIndex].Crash()
				time.Sleep(30 * time.Second)
				after := listLedGroups(c)
				for group, voters := range before {
					if len(after[group]) != len(voters) || slices.Contains(after[group], hosts[crashedIndex].GetID()) {
						t.Errorf("group %s has voters %v, expected a replacement of %s", group, after[group], hosts[crashedIndex].GetID())
					}
				}
				restoreCluster(c)
			})
		})
	}
}

// listLedGroups returns the voters of each group that has a leader.
func listLedGroups(c *Cluster) map[ids.GroupID][]ids.HostID {
	voters := map[ids.GroupID][]ids.HostID{}
	for _, host := range c.ListRunningHosts() {
		for _, info := range host.GetNode().Groups.ListLocalGroups() {
			if info.IsLeader {
				voters[info.Group] = info.Voters
			}
		}
	}
	return voters
}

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
		if after := listLedGroups(c); len(after) < len(before) {
			t.Errorf("%d groups have a leader, expected all %d", len(after), len(before))
		}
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
