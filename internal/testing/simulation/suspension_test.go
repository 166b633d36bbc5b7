package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/ownership/addressrecord"
	"evac/internal/route/routelease"
)

// separateHost blocks both directions between host and each of others.
func separateHost(c *Cluster, host ids.HostID, others ...ids.HostID) {
	c.blockTraffic([]ids.HostID{host}, others)
	c.blockTraffic(others, []ids.HostID{host})
}

// createVMApartFromVoters returns the hosts of a busy VM whose owner is not one of its voters.
func createVMApartFromVoters(c *Cluster) vmHosts {
	createVMs(c, 1)
	moveVM(c, subjectVM, getAPIHost(c, getVMHosts(c, subjectVM).voters...))
	setWorkload(c, subjectVM, BusyWorkload)
	return getVMHosts(c, subjectVM)
}

func getAddressRecord(host *Host) (address addressrecord.Record) {
	groups := host.GetNode().Groups
	for _, info := range groups.ListLocalGroups() {
		if info.Group.Kind == ids.KindAddress {
			address, _, _ = addressrecord.Type.GetLocal(groups, ids.VMID(info.Group.Key))
		}
	}
	return address
}

// The first gateway keeps hearing the old owner, and loses the voters after each of the delays.
func TestRouteLeaseExpiresDuringFailureTimeout(t *testing.T) {
	const maxRestartTime = liveness.SuspectTimeout + routelease.TakeoverDelay + 500*time.Millisecond
	for delay := 500 * time.Millisecond; delay < liveness.FailureTimeout; delay += 500 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			runParallelCluster(t, Options{}, func(_ *testing.T, c *Cluster) {
				hosts := createVMApartFromVoters(c)
				owner, gateway, address := hosts.owner, c.gateways[0].id, getAddressRecord(hosts.leader).Address
				others := c.listOtherIDs(owner.GetID(), gateway)
				owner.AllowRestarts()
				separateHost(c, owner.GetID(), others...)
				time.Sleep(delay)
				separateHost(c, gateway, others...)
				waitUntilBootCount(c, subjectVM, 2, maxRestartTime-delay)
				if route, ok := c.gateways[0].client.GetTable().GetRoute(address); ok && route.Owner == owner.GetID() {
					c.RequireNoError(fmt.Errorf("route %+v of the old owner is valid after the boot", route))
				}
				restoreCluster(c)
			})
		})
	}
}

func TestSuspendedRouteOfOwnerThatReturnsHasNoGap(t *testing.T) {
	runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
		hosts := createVMApartFromVoters(c)
		hosts.owner.IsolateBriefly()
		time.AfterFunc(2500*time.Millisecond, c.Heal)
		wasSuspended := false
		for range 600 {
			address := getAddressRecord(hosts.leader)
			wasSuspended = wasSuspended || address.Suspended
			if _, ok := c.gateways[0].client.GetTable().GetRoute(address.Address); !ok {
				c.RequireNoError(fmt.Errorf("address %+v has no route", address))
			}
			time.Sleep(10 * time.Millisecond)
		}
		if !wasSuspended {
			t.Error("the address was never suspended")
		}
		c.WaitUntilConverged()
		requireBootCount(c, subjectVM, 1)
	})
}

func TestRouteIsSuspendedOnlyByMajorityAndOncePerSilence(t *testing.T) {
	for extraCount, expectedChangeCount := range []uint64{0, 2} {
		t.Run([]string{"minority", "majority"}[extraCount], func(t *testing.T) {
			runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
				c.DisableRelays()
				hosts := createVMApartFromVoters(c)
				leaderIndex := slices.IndexFunc(hosts.voters, func(host *Host) bool {
					for _, info := range host.GetNode().Groups.ListLocalGroups() {
						if info.Group.Kind == ids.KindAddress && info.IsLeader {
							return true
						}
					}
					return false
				})
				leader := hosts.voters[leaderIndex]
				initialRevision := getAddressRecord(leader).Revision
				for offset := range len(hosts.voters)/2 + extraCount {
					c.BlockLink(hosts.owner, hosts.voters[(leaderIndex+offset)%len(hosts.voters)])
				}
				time.Sleep(2500 * time.Millisecond)
				// The first leader can have lost its vote together with the disk replica that the owner cannot reach.
				addresses := []addressrecord.Record{}
				for _, host := range c.ListHosts() {
					addresses = append(addresses, getAddressRecord(host))
				}
				address := slices.MaxFunc(addresses, func(a, b addressrecord.Record) int { return cmp.Compare(a.Revision, b.Revision) })
				if address.Suspended || address.Revision != initialRevision+expectedChangeCount {
					t.Errorf("address is %+v, expected %d changes since revision %d and no suspension", address, expectedChangeCount, initialRevision)
				}
				restoreCluster(c)
			})
		})
	}
}

// The new voter receives the owner's heartbeats, and starts to watch it during the suspension.
func TestNewVoterWithoutRoundTripResumesNoRoute(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3}, func(t *testing.T, c *Cluster) {
		hosts := createVMApartFromVoters(c)
		newVoter := getAPIHost(c, append(hosts.voters, hosts.owner)...)
		// The drain takes the catalog's votes from the owner, and the cordons keep the VM there.
		setCordoned(c, true, listOtherHosts(c, hosts.owner)...)
		drainHost(hosts.owner)
		hosts.owner.GetNode().Liveness.Watch(newVoter.GetID())
		time.Sleep(10 * time.Second)
		hosts.owner.BlockInput()
		time.Sleep(liveness.SuspectTimeout + 800*time.Millisecond)
		setCordoned(c, false, newVoter)
		drainHost(slices.DeleteFunc(hosts.voters, func(host *Host) bool { return host == hosts.leader })[0])
		time.Sleep(time.Second)
		if address := getAddressRecord(newVoter); !address.Suspended {
			t.Errorf("the address is %+v, expected a suspended one", address)
		}
	})
}
