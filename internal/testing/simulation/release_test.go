package simulation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/placement"
	"evac/internal/control/hostcontrol"
	"evac/internal/control/notice"
	"evac/internal/operator/apiserver"
)

func isReleased(host *Host) bool {
	return host.GetNode().Controller.GetStatus(hostcontrol.StatusRequest{}).Released
}

func drainHost(host *Host) { host.GetNode().Controller.ApplyChange(hostcontrol.Change{Drain: true}) }

// requireRedundancyOnRunningHosts checks that every group has three or more voters, and that all voters and all disk
// replicas are on running hosts.
func requireRedundancyOnRunningHosts(t *testing.T, c *Cluster, names []string, minReplicaCount int) {
	t.Helper()
	running, groupCount := listHostIDs(c.ListRunningHosts()), 0
	for _, host := range c.ListRunningHosts() {
		for _, info := range host.GetNode().Groups.ListLocalGroups() {
			if !info.IsLeader {
				continue
			}
			groupCount++
			if len(info.Voters) < placement.MinVoterCount || slices.ContainsFunc(info.Voters, func(voter ids.HostID) bool { return !slices.Contains(running, voter) }) {
				t.Errorf("group %s has voters %v, expected at least %d and only hosts of %v", info.Group, info.Voters, placement.MinVoterCount, running)
			}
		}
	}
	if expected := catalog.ShardCount + 3*len(names); groupCount != expected {
		t.Errorf("%d groups have a leader, expected %d", groupCount, expected)
	}
	for _, name := range names {
		replicas := getVMHosts(c, name).replicas
		if len(replicas) < minReplicaCount || slices.ContainsFunc(replicas, func(host *Host) bool { return !host.IsRunning() }) {
			t.Errorf("VM %s has %d disk replicas, expected at least %d and only running hosts", name, len(replicas), minReplicaCount)
		}
	}
}

func TestRevokedHostsKeepGroupsAliveUntilSuccessorsArrive(t *testing.T) {
	for _, counts := range []struct{ hostCount, revokedCount, replicaCount int }{{3, 1, 2}, {3, 2, 3}, {6, 5, 3}} {
		t.Run(fmt.Sprintf("%d-of-%d", counts.revokedCount, counts.hostCount), func(t *testing.T) {
			runParallelCluster(t, Options{HostCount: counts.hostCount}, func(t *testing.T, c *Cluster) {
				names, hosts := createVMs(c, 2), c.ListHosts()
				revoked := hosts[:counts.revokedCount]
				for _, host := range revoked {
					c.RequireNoError(host.Revoke(2 * time.Minute))
				}
				time.Sleep(20 * time.Second)
				// Each group keeps three voters, so a further revoked host may be released. It then ends at once.
				for _, host := range revoked {
					if isReleased(host) {
						host.EraseData()
					}
				}
				requireRedundancyOnRunningHosts(t, c, names, counts.replicaCount)
				hosts[len(hosts)-1].EraseData()
				time.Sleep(10 * time.Second)
				for range 3 {
					c.AddHost()
				}
				waitUntilReleased(c, time.Minute, slices.DeleteFunc(slices.Clone(revoked), func(host *Host) bool { return !host.IsRunning() })...)
				for _, host := range revoked {
					host.EraseData()
				}
				c.WaitUntilConverged()
			})
		})
	}
}

func TestRevokedHostsWithoutSuccessorsGiveUpVotesBeforeDeadline(t *testing.T) {
	runParallelCluster(t, Options{}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 2)
		revoked := c.ListHosts()[1:]
		for _, host := range revoked {
			c.RequireNoError(host.Revoke(30 * time.Second))
		}
		time.Sleep(30 * time.Second)
		for _, host := range revoked {
			host.EraseData()
		}
		restoreCluster(c)
	})
}

func TestDrainedHostKeepsQuorumWhenOneOfThreeHostsCrashes(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Second, 10 * time.Second} {
		t.Run(fmt.Sprint("delay=", delay), func(t *testing.T) {
			runParallelCluster(t, Options{HostCount: 3, GroupSize: 5}, func(t *testing.T, c *Cluster) {
				createVMs(c, 1)
				owner := getVMHosts(c, subjectVM).owner
				crashed, drained := listOtherHosts(c, owner)[0], listOtherHosts(c, owner)[1]
				crashed.Crash()
				time.Sleep(delay)
				drainHost(drained)
				time.Sleep(time.Minute)
				if _, err := owner.GetVM(subjectVM); err != nil || isReleased(drained) {
					t.Errorf("GetVM returned %v with 2 of 3 hosts running, and released is %t", err, isReleased(drained))
				}
			})
		})
	}
}

// The holders have lost their replica files, but the record still names them as the only complete replicas.
func TestRecordedLastHolderIsNotReleased(t *testing.T) {
	runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
		loseDisk(c)
		holders := getVMHosts(c, subjectVM).replicas
		for _, host := range holders {
			drainHost(host)
		}
		time.Sleep(time.Minute)
		vm, err := getAPIHost(c, holders...).GetVM(subjectVM)
		c.RequireNoError(err)
		if !slices.ContainsFunc(vm.DiskReplicas, func(replica *evacv1.DiskReplica) bool {
			return replica.Complete && !isReleased(c.FindHost(replica.Host))
		}) {
			t.Errorf("every host that the record names as complete is released; the VM is %s", vm.State)
		}
		c.RequireNoError(getAPIHost(c).DeleteVM(subjectVM))
		waitUntilReleased(c, restartLimit, holders...)
	})
}

// Every agent receives one SIGTERM, as at an orderly power-off of the site, and all return with intact data.
func TestClusterRecoversFromSimultaneousShutdown(t *testing.T) {
	for _, hostCount := range []int{3, 6} {
		t.Run(fmt.Sprint("hosts=", hostCount), func(t *testing.T) {
			runParallelCluster(t, Options{HostCount: hostCount}, func(t *testing.T, c *Cluster) {
				for _, name := range createVMs(c, 3) {
					c.AllowRestart(name)
				}
				var shutdowns sync.WaitGroup
				random := c.NewRandom(1)
				for _, host := range c.ListHosts() {
					delay := time.Duration(random.IntN(2000)) * time.Millisecond
					host.AllowRestarts()
					shutdowns.Go(func() {
						time.Sleep(delay)
						_ = host.GetNode().Controller.DrainForShutdown(t.Context(), time.Minute)
						host.Crash()
					})
				}
				shutdowns.Wait()
				restoreCluster(c)
			})
		})
	}
}

func TestStoppedClusterStartsWithoutOneHost(t *testing.T) {
	for _, hostCount := range []int{5, 6} {
		t.Run(fmt.Sprint("hosts=", hostCount), func(t *testing.T) {
			runParallelCluster(t, Options{HostCount: hostCount, GroupSize: 5}, func(t *testing.T, c *Cluster) {
				names, hosts := createVMs(c, 3), c.ListHosts()
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				var shutdowns sync.WaitGroup
				for _, host := range hosts {
					host.AllowRestarts()
					shutdowns.Go(func() { _ = host.GetNode().Controller.DrainForShutdown(ctx, 10*time.Minute) })
					time.Sleep(100 * time.Millisecond)
				}
				time.Sleep(5 * time.Second)
				lost := hosts[slices.IndexFunc(hosts, func(host *Host) bool { return !host.GetNode().Controller.GetState().IsLeaving() })]
				for _, host := range hosts {
					host.Crash()
				}
				shutdowns.Wait()
				for _, host := range hosts {
					if host != lost {
						host.Start()
					}
				}
				for _, name := range names {
					waitUntilBootCount(c, name, 2, time.Minute)
				}
				restoreCluster(c)
			})
		})
	}
}

// Two hosts stay, and one of them crashes before a successor arrives.
func TestRevokedHostIsThirdVoter(t *testing.T) {
	for name, prepareGroups := range map[string]func(*Cluster, *Host){
		"of-new-VM": func(c *Cluster, revoked *Host) {
			c.RequireNoError(getAPIHost(c, revoked).CreateVM(&evacv1.VMSpec{Name: "new"}))
		},
		"after-its-outage": func(c *Cluster, revoked *Host) {
			revoked.Isolate()
			time.Sleep(restartLimit)
			c.Heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runParallelCluster(t, Options{HostCount: 3, GroupSize: 3}, func(_ *testing.T, c *Cluster) {
				createVMs(c, 1)
				hosts := c.ListHosts()
				c.RequireNoError(hosts[0].Revoke(2 * time.Minute))
				time.Sleep(2 * time.Second)
				prepareGroups(c, hosts[0])
				time.Sleep(3 * time.Second)
				hosts[1].Terminate()
				c.AddHost()
				c.AddHost()
				waitUntilReleased(c, time.Minute, hosts[0])
				hosts[0].Terminate()
				c.WaitUntilConverged()
			})
		})
	}
}

func TestFailedVoterThatOneGroupHasRemovedLeavesAllThree(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 3, GroupSize: 3}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		hosts, vm := c.ListHosts(), getSubjectID(c)
		hosts[2].Crash()
		time.Sleep(restartLimit)
		groups := hosts[0].GetNode().Groups
		c.RequireNoError(groups.SetMembers(t.Context(), vm.GetGroup(ids.KindAddress), listHostIDs(hosts[:2])))
		c.WaitUntil(time.Minute, func() error {
			if info, _ := groups.GetLocalInfo(vm.GetGroup(ids.KindVM)); len(info.Voters) != 2 {
				return fmt.Errorf("the VM group has voters %v, expected the two of the address group", info.Voters)
			}
			return nil
		})
	})
}

func TestRecordedLastHolderIsNotReleasedAfterRestartWithoutVotes(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
		loseDisk(c)
		holder := getVMHosts(c, subjectVM).replicas[0]
		drainHost(holder)
		time.Sleep(time.Minute)
		if groups := holder.GetNode().Groups.ListLocalGroups(); len(groups) > 0 || isReleased(holder) {
			t.Fatalf("%s has groups %v and released is %t, expected neither", holder.Name, groups, isReleased(holder))
		}
		holder.Crash()
		holder.Start()
		time.Sleep(restartLimit)
		if isReleased(holder) {
			t.Errorf("%s is released after a restart, although the disk's record names it", holder.Name)
		}
		c.RequireNoError(getAPIHost(c).DeleteVM(subjectVM))
		waitUntilReleased(c, restartLimit, holder)
	})
}

// The groups shrink to three voters, so two crashes end their majority.
func TestTwoCrashesAfterReleaseOfTwoOfFiveHostsLoseNoWrite(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 5, GroupSize: 5}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		hosts := c.ListHosts()
		for _, host := range hosts[3:] {
			c.RequireNoError(host.Revoke(2 * time.Minute))
		}
		waitUntilReleased(c, time.Minute, hosts[3:]...)
		for _, host := range hosts[1:] {
			host.EraseData()
			host.Start()
		}
		requireRecovery(c, "")
		requireRecovery(c, subjectVM)
		c.WaitUntilConverged()
	})
}

// Two hosts stay, and the catalog's third voter is cut off. One of the two crashes after the creation.
func TestNewVMSurvivesCrashWhileRevokedVoterIsIsolated(t *testing.T) {
	for name, hostCount := range map[string]int{"with-another-revoked-host": 4, "without-another-host": 3} {
		t.Run(name, func(t *testing.T) {
			runParallelCluster(t, Options{HostCount: hostCount, GroupSize: 3}, func(_ *testing.T, c *Cluster) {
				hosts := c.ListHosts()
				for index, host := range hosts[2:] {
					c.RequireNoError(host.Revoke(time.Duration(3-index) * time.Minute))
				}
				waitUntilReleased(c, time.Minute, hosts[3:]...)
				time.Sleep(time.Second)
				hosts[2].Isolate()
				time.AfterFunc(3*time.Second, c.Heal) // The creation waits for its third voter.
				c.RequireNoError(hosts[0].CreateVM(&evacv1.VMSpec{Name: subjectVM}))
				for _, released := range hosts[3:] {
					released.Terminate()
				}
				hosts[1].Terminate()
				c.Heal()
				c.AddHost()
				c.AddHost()
				waitUntilReleased(c, time.Minute, hosts[2])
				hosts[2].Terminate()
				restoreCluster(c)
			})
		})
	}
}

// The first crash is not yet detected when the notices arrive. Counting that voter would release two working ones.
func TestUndetectedCrashDoesNotCostLeavingVotersTheirVotes(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5, HostCount: 5}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		hosts := c.ListHosts()
		moveVM(c, subjectVM, hosts[2])
		c.AllowRestart(subjectVM)
		hosts[0].Crash()
		for _, host := range hosts[2:] {
			host.GetNode().Controller.ApplyChange(hostcontrol.Change{Cloud: &notice.Notice{Deadline: time.Now().Add(time.Minute)}})
		}
		time.Sleep(time.Second)
		hosts[1].Crash()
		time.Sleep(10 * time.Second)
		c.RequireNoError(getError(CallAPI(hosts[2], (*apiserver.Server).ListVMs, &evacv1.ListVMsRequest{})))
	})
}

// The second signal ends the context of the drain, and the agent then needs some time to exit.
func TestSecondSignalStartsNoDrain(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 5, GroupSize: 5}, func(_ *testing.T, c *Cluster) {
		names, hosts := createVMs(c, 3), c.ListHosts()
		for _, host := range hosts {
			host.AllowRestarts()
		}
		for _, host := range hosts {
			ctx, cancel := context.WithCancel(context.Background())
			time.AfterFunc(200*time.Millisecond, cancel)
			_ = host.GetNode().Controller.DrainForShutdown(ctx, 10*time.Minute) // The guests remain.
			time.Sleep(300 * time.Millisecond)
			host.Crash()
		}
		for _, host := range hosts[:len(hosts)-1] {
			host.Start()
		}
		for _, name := range names {
			waitUntilBootCount(c, name, 2, time.Minute)
		}
		c.RequireNoError(getError(CallAPI(hosts[0], (*apiserver.Server).ListVMs, &evacv1.ListVMsRequest{})))
		restoreCluster(c)
	})
}
