package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/vmrecord"
)

func TestVMEvictedBeforeItsBootMayUseReserve(t *testing.T) {
	// Each host has room for one VM, and for a second in its reserve.
	runParallelCluster(t, Options{HostCount: 4, MemoryBytes: 2 * DefaultMemoryBytes}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 4)
		owner := getVMHosts(c, subjectVM).owner
		apiHost := getAPIHost(c, owner)
		c.RequireNoError(apiHost.StopVM(subjectVM))
		c.WaitUntilConverged()
		// The only host with room gets the VM and crashes before the boot commits.
		go func() { _ = apiHost.StartVM(subjectVM) }()
		for start := time.Now(); len(owner.GetNode().Supervisor.ListInstances()) == 0 && time.Since(start) < time.Second; {
			time.Sleep(20 * time.Microsecond)
		}
		owner.Crash()
		waitUntilEvent(c, subjectVM, vmrecord.EventEvicted, vmrecord.CauseHostFailure)
		waitUntilBootCount(c, subjectVM, 2, restartLimit)
		restoreCluster(c)
	})
}

func TestNewLeaderPostponesSummaryWhileVoterIsUnderNotice(t *testing.T) {
	runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
		hosts := createVMApartFromVoters(c)
		getPublishedLeader := func() ids.HostID {
			entry, err := (&catalog.Client{Groups: hosts.owner.GetNode().Groups}).GetEntry(t.Context(), subjectVM)
			c.RequireNoError(err)
			return entry.Leader
		}
		// A constant latency delivers the heartbeat with the notice before the leadership.
		c.network.SetLatency(time.Millisecond, time.Millisecond)
		// The voter stays while another host evacuates VMs.
		for _, host := range listOtherHosts(c, hosts.leader) {
			host.GetNode().Liveness.SetMigrating(true)
		}
		revoked := hosts.leader.GetID()
		c.RequireNoError(hosts.leader.Revoke(2 * time.Minute))
		time.Sleep(2 * time.Second)
		if leader := getVMHosts(c, subjectVM).leader; leader == hosts.leader || getPublishedLeader() != revoked {
			t.Errorf("the leader is %s and the catalog has %s, expected a new leader and still %s", leader.GetID(), getPublishedLeader(), revoked)
		}
		c.WaitUntil(6*time.Second, func() error {
			if getPublishedLeader() == revoked {
				return fmt.Errorf("the catalog still has leader %s", revoked)
			}
			return nil
		})
	})
}

func TestMinorityOfVotersUnderNoticeYieldsToMigrations(t *testing.T) {
	for revokedCount, isDelayExpected := range map[int]bool{2: true, 3: false} {
		t.Run(fmt.Sprint("revoked=", revokedCount), func(t *testing.T) {
			runParallelCluster(t, Options{GroupSize: 5, HostCount: 9}, func(t *testing.T, c *Cluster) {
				name := createVMs(c, 1)[0]
				c.WaitUntilConverged()
				for _, host := range c.ListHosts() {
					host.GetNode().Liveness.SetMigrating(true)
				}
				hosts := getVMHosts(c, name)
				revoked := slices.DeleteFunc(hosts.voters, func(host *Host) bool { return host == hosts.owner })[:revokedCount]
				hasRevokedVoter := func() bool {
					return slices.ContainsFunc(getVMHosts(c, name).voters, func(host *Host) bool { return slices.Contains(revoked, host) })
				}
				for _, host := range revoked {
					c.RequireNoError(host.Revoke(2 * time.Minute))
				}
				if time.Sleep(7 * time.Second); hasRevokedVoter() != isDelayExpected {
					t.Errorf("a revoked host votes 7 s after its notice: %t, expected %t", !isDelayExpected, isDelayExpected)
				}
				if time.Sleep(16 * time.Second); hasRevokedVoter() {
					t.Error("a revoked host without VMs votes 23 s after its notice")
				}
			})
		})
	}
}

// The successor answers calls while its heartbeats are still missing, as just after a partition.
func TestGroupsKeepThreeVotersWhileSuccessorAppearsFailed(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 4, GroupSize: 3}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		hosts, vm := getVMHosts(c, subjectVM), getSubjectID(c)
		successor := getAPIHost(c, hosts.voters...)
		successor.AllowRestarts()
		successor.GetNode().Liveness.SetSuspended(true)
		getAPIHost(c, successor, hosts.leader).Isolate()
		time.Sleep(restartLimit)
		for _, kind := range vmGroupKinds {
			if info, _ := hosts.leader.GetNode().Groups.GetLocalInfo(vm.GetGroup(kind)); len(info.Voters) != 3 {
				t.Errorf("group %s has voters %v, expected 3", info.Group, info.Voters)
			}
		}
		successor.GetNode().Liveness.SetSuspended(false)
		restoreCluster(c)
	})
}

// Three of the four hosts that gossip the fence have just crashed.
func TestFencesArriveAlthoughMostOfTheirSourcesHaveCrashed(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 7, GroupSize: 3}, func(t *testing.T, c *Cluster) {
		group, voters := catalog.GetShard(subjectVM).GetGroup(), listShardHosts(c, subjectVM)
		for _, host := range voters[:3] {
			host.Terminate()
		}
		time.Sleep(gossipTimeout + time.Second)
		c.RequireNoError(voters[3].GetNode().Groups.ForceRecover(t.Context(), group, nil))
		time.Sleep(5 * time.Second)
		for _, host := range c.ListHosts()[1:] {
			host.Crash()
		}
		added := []*Host{c.AddHost(), c.AddHost(), c.AddHost()}
		time.Sleep(700 * time.Millisecond)
		for _, host := range added {
			if host.GetNode().Groups.GetFenceDigest() == 0 {
				t.Errorf("%s has no fence", host.Name)
			}
		}
	})
}

// The VM group has moved while the other two could not. No voter of it, and no summary, names their hosts.
func TestGroupsOfVMWithoutCommonHostAreColocatedAgain(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		c.RequireNoError(getAPIHost(c).StopVM(subjectVM))
		c.WaitUntilConverged()
		vm, successors := getSubjectID(c), listOtherHosts(c, getVMHosts(c, subjectVM).voters...)
		for _, host := range c.ListHosts() {
			host.GetNode().Reconciler.Close()
		}
		node := successors[0].GetNode()
		c.RequireNoError(node.Groups.SetMembers(t.Context(), vm.GetGroup(ids.KindVM), listHostIDs(successors)))
		time.Sleep(time.Second)
		record, info, _ := vmrecord.Type.GetLocal(node.Groups, vm)
		c.RequireNoError(node.API.Catalog.PublishVM(t.Context(), catalog.Summary{Record: record, Voters: info.Voters, ConfigIndex: info.ConfigIndex}))
		crashAndCopyData(c.ListHosts())
		startTime := time.Now()
		if restoreCluster(c); time.Since(startTime) > restartLimit {
			t.Errorf("the cluster converged after %v, expected at most %v", time.Since(startTime), restartLimit)
		}
	})
}

// Two voters fail just after a third has crashed, which is not suspect yet. They return, and a fourth crashes.
func TestRemovalThatWasPlannedWithoutQuorumDoesNotCommitLater(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 5, GroupSize: 5}, func(_ *testing.T, c *Cluster) {
		hosts := c.ListHosts()
		time.Sleep(time.Until(workqueue.GetNextTick(time.Now().Add(time.Second))) + 100*time.Millisecond)
		c.Partition(hosts[1:3]...)
		time.Sleep(3100 * time.Millisecond)
		hosts[3].Terminate()
		time.Sleep(4900 * time.Millisecond)
		c.Heal()
		time.Sleep(100 * time.Millisecond)
		hosts[4].Terminate()
		c.WaitUntilConverged()
	})
}
