package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
)

func listHostIDs(hosts []*Host) (hostIDs []ids.HostID) {
	for _, host := range hosts {
		hostIDs = append(hostIDs, host.GetID())
	}
	return hostIDs
}

func TestDeadVoterAndRestartedVoterRecoverUnaided(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 3)
		hosts := getVMHosts(c, subjectVM)
		moveVM(c, subjectVM, hosts.leader)
		hosts.leader.EraseData()
		time.Sleep(3 * time.Second)
		for _, restarted := range hosts.listFollowers()[:2] {
			restarted.Crash()
			restarted.Start()
		}
		waitUntilBootCount(c, subjectVM, 2, restartLimit)
		c.WaitUntilConverged()
	})
}

func TestPowerLossWithOneHostMissingRecoversUnaided(t *testing.T) {
	for _, hostCount := range []int{5, 9} {
		t.Run(fmt.Sprint("hosts=", hostCount), func(t *testing.T) {
			runParallelCluster(t, Options{GroupSize: 5, HostCount: hostCount}, func(_ *testing.T, c *Cluster) {
				names := createVMs(c, 6)
				missing := getVMHosts(c, subjectVM).replicas[0]
				returning := listOtherHosts(c, missing)
				for _, host := range c.ListHosts() {
					host.Crash()
				}
				for _, host := range returning {
					host.Start()
				}
				time.Sleep(15 * time.Second)
				for _, name := range names {
					requireBootCount(c, name, 2)
				}
				c.WaitUntilConverged()
			})
		})
	}
}

func TestBootFromOldCopyDoesNotInvalidateCurrentDirectory(t *testing.T) {
	runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		host := getVMHosts(c, subjectVM).replicas[0]
		expectedID, oldData := host.GetID(), host.CopyData()
		c.RequireNoError(host.MigrateVM(subjectVM, nil))
		c.WaitUntilConverged()
		host.Crash()
		currentData := host.CopyData()
		host.ReplaceData(oldData)
		host.Start()
		time.Sleep(2 * time.Second)
		host.ReplaceData(currentData)
		host.Start()
		time.Sleep(restartLimit)
		c.WaitUntilConverged()
		if host.GetID() != expectedID {
			t.Errorf("%s has ID %s, expected %s", host.Name, host.GetID(), expectedID)
		}
	})
}

// The old copies agree with each other, so the disk's own comparison of its replicas would accept them.
func TestAllHoldersOnOldCopiesServeNothingUntilCurrentDirectoriesReturn(t *testing.T) {
	runParallelCluster(t, Options{}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		holders := getVMHosts(c, subjectVM).replicas
		moveVM(c, subjectVM, holders[0])
		restartHolders := func(data map[*Host]*vfs.MemFS) map[*Host]*vfs.MemFS {
			previous := map[*Host]*vfs.MemFS{}
			for _, host := range holders {
				host.Crash()
				previous[host] = host.CopyData()
			}
			for _, host := range holders {
				host.ReplaceData(cmp.Or(data[host], previous[host]))
				host.Start()
			}
			return previous
		}
		old := restartHolders(nil)
		c.WaitUntilConverged()
		time.Sleep(restartLimit)
		current := restartHolders(old)
		time.Sleep(2 * restartLimit)
		restartHolders(current)
		c.WaitUntilConverged()
	})
}

// TestRandomPowerLossWithOneLostDirectory takes its seeds as TestRandomFaultsKeepInvariants does, and runs a
// tenth as many.
func TestRandomPowerLossWithOneLostDirectory(t *testing.T) {
	t.Parallel()
	for offset := range 1 + getSetting(t, "EVAC_SIMULATION_SEED_COUNT", 1)/10 {
		seed := getFirstSeed(t) + uint64(offset)
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			RunCluster(t, Options{Seed: seed, GroupSize: 5, HostCount: 5 + offset%2}, func(_ *testing.T, c *Cluster) {
				createVMs(c, 4)
				e := &episode{Cluster: c, random: c.NewRandom(1), busyNames: map[string]bool{}}
				lost := e.drawHost()
				data := []*vfs.MemFS{lost.CopyData(), vfs.NewCrashableMem()}[e.random.IntN(2)]
				e.planMigration()
				e.planCreates()
				e.addAction(func() {
					lost.ReplaceData(data)
					for _, host := range c.ListHosts() {
						host.Crash()
					}
				})
				e.runActions(100 * time.Millisecond)
				restoreCluster(c)
			})
		})
	}
}

func TestRepeatedPowerLossErasesNoHost(t *testing.T) {
	runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
		createVMs(c, 3)
		expected, random := listHostIDs(c.ListHosts()), c.NewRandom(1)
		for range 15 {
			for _, host := range c.ListHosts() {
				if random.IntN(4) > 0 {
					host.Crash()
				}
			}
			for _, host := range c.ListHosts() {
				host.Start()
			}
			time.Sleep(time.Millisecond << random.IntN(12))
		}
		c.WaitUntilConverged()
		if actual := listHostIDs(c.ListHosts()); !slices.Equal(actual, expected) {
			t.Errorf("host IDs are %v, expected %v", actual, expected)
		}
	})
}

func TestZoneThatReturnsLastFromNetworkOutageRestartsNothing(t *testing.T) {
	runParallelCluster(t, Options{}, func(_ *testing.T, c *Cluster) {
		names := createVMs(c, 6)
		lateZone := getVMHosts(c, subjectVM).owner.Zone
		for _, host := range c.ListHosts() {
			host.IsolateBriefly()
		}
		time.Sleep(20 * time.Second)
		c.Heal()
		for _, host := range c.ListHosts() {
			if host.Zone == lateZone {
				host.IsolateBriefly()
			}
		}
		time.Sleep(3 * time.Second)
		restoreCluster(c)
		for _, name := range names {
			requireBootCount(c, name, 1)
		}
	})
}

func TestGroupSizeOfRunningClusterChanges(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 2)
		absent := c.AddHost()
		absent.Crash()
		c.RequireNoError(getAPIHost(c).SetGroupSize(5))
		restoreCluster(c)
		createVMs(c, 3)
		c.RequireNoError(absent.SetGroupSize(3))
		c.WaitUntilConverged()
		if absent.SetGroupSize(4) == nil {
			c.RequireNoError(errors.New("group size 4 was accepted"))
		}
	})
}

// The survivor was replaced while it was down, so the lost voters are a whole configuration without it.
// They return while they cannot reach it.
func TestLostVotersThatReturnAfterRecoveryAreFenced(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 9}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		survivor := getVMHosts(c, subjectVM).replicas[0]
		group := survivor.GetNode().Disks.GetUsage().Replicas[0].GetGroup(ids.KindVM)
		survivor.Crash()
		c.WaitUntilConverged()
		lost := getVMHosts(c, subjectVM).voters
		for _, host := range lost {
			host.Crash()
		}
		c.AllowLostWrites(subjectVM)
		// Former voters that still run would tell the survivor of its removal.
		for _, host := range c.ListRunningHosts() {
			c.BlockLink(survivor, host)
		}
		survivor.Start()
		time.Sleep(gossipTimeout)
		for _, kind := range vmGroupKinds {
			c.RequireNoError(survivor.GetNode().Groups.ForceRecover(c.t.Context(), ids.VMID(group.Key).GetGroup(kind), nil))
		}
		c.Heal()
		time.Sleep(time.Second)
		survivor.Crash()
		for _, host := range lost {
			host.Start()
		}
		c.WaitUntil(time.Second, func() error {
			for _, host := range lost {
				if slices.ContainsFunc(host.GetNode().Groups.ListLocalGroups(), func(info multiraft.GroupInfo) bool {
					return info.Group.Key == group.Key && info.Generation == 0
				}) {
					return fmt.Errorf("%s has a replica of the first generation", host.Name)
				}
			}
			return nil
		})
	})
}

// WaitUntilConverged accepts a group without cordoned hosts, so it would not notice their removal.
func TestCordonedVotersKeepTheirVotes(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		setCordoned(c, true, c.ListHosts()...)
		time.Sleep(time.Minute)
		for _, host := range c.ListHosts() {
			for _, info := range host.GetNode().Groups.ListLocalGroups() {
				if len(info.Voters) != 5 {
					t.Errorf("group %s has voters %v, expected 5", info.Group, info.Voters)
				}
			}
		}
	})
}
