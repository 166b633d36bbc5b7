package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/operator/apiserver"
)

// recoverGroups rebuilds the groups of a VM, or the catalog if name is empty.
func recoverGroups(c *Cluster, name string) ([]string, error) {
	c.AllowRestart(name)
	c.Logf("recover the groups of %q", name)
	response, err := CallAPI(getAPIHost(c), (*apiserver.Server).RecoverGroups, &evacv1.RecoverGroupsRequest{Vm: name})
	c.Logf("recovered %v, error %v", response.GetRecoveredGroups(), err)
	return response.GetRecoveredGroups(), err
}

func requireRecovery(c *Cluster, name string) []string {
	c.t.Helper()
	groups, err := recoverGroups(c, name)
	c.RequireNoError(err)
	return groups
}

// waitUntilPendingEntry returns once a creation has registered its name.
func waitUntilPendingEntry(c *Cluster, name string) {
	c.WaitUntil(time.Second, func() error {
		for _, host := range c.ListRunningHosts() {
			if len((&catalog.Client{Groups: host.GetNode().Groups}).ListPendingEntries(catalog.GetShard(name))) > 0 {
				return nil
			}
		}
		return fmt.Errorf("no host has a pending entry for VM %s", name)
	})
}

func TestAbandonedCreationIsRemovedAndFreesName(t *testing.T) {
	for name, isMemberLost := range map[string]bool{"members-return": false, "member-is-gone": true} {
		t.Run(name, func(t *testing.T) {
			runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
				// The creator reaches one of the three hosts that it chooses, and then crashes.
				hosts := c.ListHosts()
				creator := hosts[3]
				setCordoned(c, true, hosts[3:]...)
				time.Sleep(time.Second)
				c.SetTrigger(0, func() {
					c.BlockLink(creator, hosts[1])
					c.BlockLink(creator, hosts[2])
				})
				result := make(chan error, 1)
				go func() { result <- creator.CreateVM(&evacv1.VMSpec{Name: subjectVM}) }()
				waitUntilPendingEntry(c, subjectVM)
				time.Sleep(time.Second)
				creator.Crash()
				if <-result == nil {
					t.Fatal("the creation succeeded")
				}
				if isMemberLost {
					hosts[1].EraseData()
				}
				setCordoned(c, false, hosts...)
				restoreCluster(c)
				createVMs(c, 1)
			})
		})
	}
}

// runClusterWithSeparateCatalog runs test with the catalog on hosts 0 to 4, which it prefers because
// they are on-demand. They are cordoned, so VMs are created on hosts 5 to 7.
func runClusterWithSeparateCatalog(t *testing.T, test func(*testing.T, *Cluster)) {
	spotHosts := []string{"host-5", "host-6", "host-7"}
	options := Options{HostCount: 8, ZoneCount: 1, ConfigureMember: func(member *membership.Member) {
		member.OnDemand = !slices.Contains(spotHosts, member.Name)
	}}
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		time.Sleep(5 * time.Second) // The shards leave the spot hosts that joined early.
		setCordoned(c, true, c.ListHosts()[:5]...)
		test(t, c)
	})
}

// The creator loses its links to the chosen hosts before it creates the VM group. It reaches the
// catalog and removes the entry, while the other groups elect leaders and quiesce.
func TestGroupsThatMissedPurgeOfAbandonedCreationAreRemoved(t *testing.T) {
	for name, isMemberLost := range map[string]bool{"members-stay": false, "member-is-gone": true} {
		t.Run(name, func(t *testing.T) {
			runClusterWithSeparateCatalog(t, func(t *testing.T, c *Cluster) {
				c.DisableRelays()
				creator, chosen := c.ListHosts()[0], c.ListHosts()[5:]
				time.Sleep(time.Second)
				for _, host := range chosen {
					defer host.GetNode().Groups.OnChange(ids.KindDisk, func(ids.GroupID) { c.BlockLink(creator, host) })()
				}
				if creator.CreateVM(&evacv1.VMSpec{Name: subjectVM}) == nil {
					t.Fatal("the creation succeeded")
				}
				if isMemberLost {
					chosen[0].EraseData()
				}
				setCordoned(c, false, c.ListHosts()...)
				time.Sleep(restartLimit)
				for _, host := range chosen {
					host.Start()
				}
				c.WaitUntilConverged()
			})
		})
	}
}

// The host has the replicas of a deleted VM again, and none of the tombstones.
func TestRolledBackHostDoesNotReviveDeletedVM(t *testing.T) {
	runClusterWithSeparateCatalog(t, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		host := getVMHosts(c, subjectVM).leader
		backup := host.CopyData()
		c.RequireNoError(host.DeleteVM(subjectVM))
		c.WaitUntilConverged()
		time.Sleep(time.Minute) // The notices of the removal end.
		host.ReplaceData(backup)
		host.Start()
		host.Isolate()
		time.Sleep(time.Minute)
		restoreCluster(c)
	})
}

func TestCreateSucceedsAlthoughChosenHostCrashes(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 4, ZoneCount: 4}, func(_ *testing.T, c *Cluster) {
		hosts := c.ListHosts()
		setCordoned(c, true, hosts[3])
		time.Sleep(time.Second)
		c.SetTrigger(0, hosts[1].Crash)
		time.AfterFunc(time.Second, func() { setCordoned(c, false, hosts[3]) })
		c.RequireNoError(hosts[3].CreateVM(&evacv1.VMSpec{Name: subjectVM}))
		restoreCluster(c)
	})
}

func TestRecoveryOfHealthyGroupsChangesNothing(t *testing.T) {
	runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		if groups := slices.Concat(requireRecovery(c, ""), requireRecovery(c, subjectVM)); len(groups) > 0 {
			t.Errorf("groups %v were rebuilt", groups)
		}
		c.WaitUntilConverged()
		requireBootCount(c, subjectVM, 1)
	})
}

func TestRecoveryFromCurrentSurvivorKeepsWritesAndIsReported(t *testing.T) {
	for name, restartsSurvivor := range map[string]bool{"running-survivor": false, "restarted-survivor": true} {
		t.Run(name, func(t *testing.T) {
			runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
				createVMs(c, 1)
				hosts := getVMHosts(c, subjectVM)
				replicas := hosts.replicas
				for _, host := range slices.DeleteFunc(hosts.voters, func(host *Host) bool { return host == replicas[0] }) {
					host.EraseData()
					host.Start()
				}
				if restartsSurvivor {
					replicas[0].Crash()
					replicas[0].Start()
				}
				time.Sleep(restartLimit)
				if vm, err := getAPIHost(c).GetVM(subjectVM); err == nil && (vm.State == evacv1.VMState_VM_STATE_RUNNING || vm.StateReason == "" || vm.Groups[0].Leader != "") {
					t.Errorf("GetVM returned %v without a majority", vm)
				}
				requireRecovery(c, "")
				request := &evacv1.RecoverGroupsRequest{Vm: subjectVM, DryRun: true}
				planned, err := CallAPI(getAPIHost(c), (*apiserver.Server).RecoverGroups, request)
				if c.RequireNoError(err); hasFailure(planned, "may have been rolled back") != restartsSurvivor {
					t.Errorf("the dry run returned %v, expected a doubt exactly about a restarted survivor", planned)
				}
				if request.DryRun = false; restartsSurvivor {
					request.Sources = []string{replicas[0].Name}
				}
				c.AllowRestart(subjectVM)
				response, err := CallAPI(getAPIHost(c), (*apiserver.Server).RecoverGroups, request)
				if c.RequireNoError(err); len(response.RecoveredGroups) != len(vmGroupKinds) {
					t.Errorf("groups %v were rebuilt, expected all three", response.RecoveredGroups)
				}
				waitUntilEvent(c, subjectVM, vmrecord.EventRecovered, vmrecord.CauseRecovery)
				c.WaitUntilConverged()
			})
		})
	}
}

// The survivor missed its removal from the disk and many writes. Nothing that is left can show
// that, so the recovery needs a named source, and must say that it may have lost writes.
func TestRecoveryFromStaleSurvivorWarnsOfOldData(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 3}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		owner := getVMHosts(c, subjectVM).owner
		survivor := getAPIHost(c, owner)
		survivor.Crash()
		time.Sleep(restartLimit)
		for _, host := range listOtherHosts(c, survivor) {
			host.EraseData()
		}
		for _, host := range c.ListHosts() {
			host.Start()
		}
		time.Sleep(restartLimit)
		requireBootCount(c, subjectVM, 1)
		c.AllowLostWrites(subjectVM)
		requireRecovery(c, "")
		recoverFromUnprovenCopy(c, subjectVM, survivor)
		c.WaitUntilConverged()
		events, err := survivor.ListEvents(subjectVM)
		c.RequireNoError(err)
		if !slices.ContainsFunc(events, func(event *evacv1.Event) bool {
			return event.Type == string(vmrecord.EventRecovered) && event.Message == vmrecord.RecoveryWarning
		}) {
			t.Errorf("no event warns of lost writes: %v", events)
		}
	})
}

// The catalog's survivor missed a creation and a deletion. The VM groups are the authority.
func TestCatalogRecoveredFromStaleSurvivorCatchesUpWithVMGroups(t *testing.T) {
	runClusterWithSeparateCatalog(t, func(t *testing.T, c *Cluster) {
		hosts := c.ListHosts()
		survivor, caller := hosts[0], hosts[5]
		createVMs(c, 3)
		survivor.Crash()
		lost := append(slices.Clone(hosts[1:5]), c.AddHost())
		c.WaitUntilConverged()
		setCordoned(c, true, lost...)
		c.RequireNoError(errors.Join(caller.DeleteVM("vm-0"), caller.DeleteVM("vm-1"), caller.StopVM("vm-2")))
		c.RequireNoError(errors.Join(caller.CreateVM(&evacv1.VMSpec{Name: "vm-1"}), caller.CreateVM(&evacv1.VMSpec{Name: "vm-3"})))
		c.WaitUntilConverged()
		for _, host := range lost {
			host.EraseData()
		}
		survivor.Start()
		time.Sleep(gossipTimeout)
		if groups := requireRecovery(c, ""); len(groups) == 0 {
			t.Error("no shard was rebuilt")
		}
		restoreCluster(c)
	})
}

// loseDisk destroys every complete replica of the VM's disk while its groups keep a majority.
func loseDisk(c *Cluster) {
	createVMs(c, 1)
	eraseReplicas(c, getVMHosts(c, subjectVM).replicas)
}

// eraseReplicas reboots hosts, which have all replicas of subjectVM, without their directories of disks.
func eraseReplicas(c *Cluster, hosts []*Host) {
	c.AllowRestart(subjectVM)
	for _, host := range hosts {
		host.Crash()
	}
	for _, host := range hosts {
		data := host.CopyData()
		c.RequireNoError(data.RemoveAll(dataDirectory + "/disks"))
		directory, err := data.OpenDir(dataDirectory)
		c.RequireNoError(err)
		c.RequireNoError(directory.Sync())
		host.ReplaceData(data)
		host.Start()
	}
	waitUntilState(c, subjectVM, evacv1.VMState_VM_STATE_DISK_LOST, "disk", time.Minute)
}

func TestVMWithLostDiskStaysDownAndCanBeDeleted(t *testing.T) {
	runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
		loseDisk(c)
		waitUntilEvent(c, subjectVM, vmrecord.EventDiskLost, "")
		// The catalog shards elect leaders after the three reboots, which is not the VM's doing.
		time.Sleep(restartLimit)
		before := c.stepCount.Load()
		time.Sleep(restartLimit)
		if count := c.stepCount.Load() - before; count > 100 {
			t.Errorf("the cluster took %d steps in %v for a VM that only waits", count, restartLimit)
		}
		if hosts := c.ListGuestHosts(subjectVM); len(hosts) > 0 {
			t.Errorf("the VM runs on %s", hosts[0].Name)
		}
		c.RequireNoError(getAPIHost(c).DeleteVM(subjectVM))
		c.WaitUntilConverged()
	})
}

func TestVMWhoseHostsAreAllGoneCanBeDeleted(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 9}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		voters := getVMHosts(c, subjectVM).voters
		// The owner survives, and is not the host that receives the call.
		moveVM(c, subjectVM, listOtherHosts(c, voters...)[1])
		c.WaitUntilConverged()
		for _, host := range voters {
			host.EraseData()
			host.Start()
		}
		time.Sleep(restartLimit)
		requireRecovery(c, "")
		c.RequireNoError(getAPIHost(c).DeleteVM(subjectVM))
		c.WaitUntilConverged()
	})
}

func TestNameOfDeletedVMStaysTakenUntilItsGuestIsFenced(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5, Workload: BusyWorkload}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		owner := getVMHosts(c, subjectVM).owner
		owner.BlockInput()
		c.RequireNoError(getAPIHost(c, owner).DeleteVM(subjectVM))
		deletionTime := time.Now()
		time.Sleep(time.Second)
		c.oracle.forEachVM(subjectVM, func(vm *vmModel) {
			if delay := vm.lastPacketTime.Sub(deletionTime); delay > 0 {
				c.t.Errorf("a packet passed a gateway %v after the deletion had returned", delay)
			}
		})
		restoreCluster(c)
	})
}
