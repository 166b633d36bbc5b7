package simulation

import (
	"slices"
	"testing"
	"time"

	"evac/internal/cluster/catalog"
)

// planConnectionFault blocks TCP alone: between two zones, around one zone, or around one host.
func (e *episode) planConnectionFault() []string {
	hosts, outage := e.drawHostOrder(), e.drawDuration(3*maxOutage)
	first := drawElement(e, [][]*Host{hosts[:1], e.listZoneHosts(hosts[0].Zone)})
	second := slices.DeleteFunc(slices.Clone(hosts), func(host *Host) bool { return slices.Contains(first, host) })
	isRelayed := e.drawOneIn(2)
	if isRelayed {
		second = e.listZoneHosts(second[slices.IndexFunc(second, func(host *Host) bool { return host.Zone != hosts[0].Zone })].Zone)
	}
	e.addAction(func() {
		if !isRelayed {
			e.recordPartition(listHostIDs(first), first)
		}
		e.BlockConnections(first, second)
		time.Sleep(outage)
		e.Heal()
	})
	plans := []string{"ConnectionFault"}
	for range 1 + e.random.IntN(4) {
		plans = append(plans, e.drawPlan(e.planMigration, e.planMigration, e.planGuestExit, e.planStopAndStart, e.planUpdates))
	}
	return plans
}

// The host that is revoked last receives every leadership, and cannot connect to the replacements.
func TestNoticesLoseNothingIfLeaderCannotConnectToReplacements(t *testing.T) {
	const notice = 40 * time.Second
	for name, injectFault := range map[string]func(c *Cluster, leader *Host) (blocked []*Host){
		"blocked connections": func(_ *Cluster, leader *Host) []*Host { return []*Host{leader} },
		"no relays":           func(c *Cluster, leader *Host) []*Host { c.DisableRelays(); return []*Host{leader} },
		"no descriptors":      func(_ *Cluster, leader *Host) []*Host { leader.ExhaustDescriptors(); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			runParallelCluster(t, Options{HostCount: 3}, func(t *testing.T, c *Cluster) {
				names, revoked := createVMs(c, 4), c.ListHosts()
				deadline := time.Now().Add(notice)
				for _, host := range revoked {
					c.RequireNoError(host.Revoke(notice))
					time.Sleep(time.Second)
				}
				blocked := injectFault(c, revoked[2])
				if name != "blocked connections" {
					revoked[2].AllowRestarts()
				}
				for range revoked {
					c.BlockConnections(blocked, []*Host{c.AddHost()})
				}
				time.Sleep(time.Until(deadline))
				for _, host := range revoked {
					host.Terminate()
				}
				time.Sleep(restartLimit)
				if groupCount, expected := len(listLedGroups(c)), 3*len(names)+catalog.ShardCount; groupCount != expected {
					t.Fatalf("%d groups have a leader after the deadlines, expected %d", groupCount, expected)
				}
				c.Heal()
				c.WaitUntilConverged()
			})
		})
	}
}

func TestCrashBesideBlockedConnectionsBetweenTwoZonesRestartsVMs(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 6}, func(_ *testing.T, c *Cluster) {
		names, hosts := createVMs(c, 4), c.ListHosts()
		for _, name := range names[1:] {
			moveVM(c, name, hosts[2])
		}
		moveVM(c, names[0], hosts[0])
		c.BlockConnections([]*Host{hosts[0], hosts[3]}, []*Host{hosts[1], hosts[4]})
		time.Sleep(15 * time.Second)
		hosts[2].Crash()
		waitUntilServed(c, names, time.Now().Add(30*time.Second), listOtherHosts(c)...)
		requireBootCount(c, names[0], 1)
		restoreCluster(c)
	})
}

// The owner still has a connection to its neighbor, so it does not suspend its own heartbeats.
func TestOwnerWithoutConnectionsToOtherZonesIsEvicted(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 6}, func(_ *testing.T, c *Cluster) {
		names, hosts := createVMs(c, 1), c.ListHosts()
		zone := []*Host{hosts[0], hosts[3]}
		moveVM(c, subjectVM, zone[0])
		zone[0].AllowRestarts()
		others := listOtherHosts(c, zone...)
		c.BlockConnections(zone, others)
		waitUntilBootCount(c, subjectVM, 2, 40*time.Second)
		waitUntilServed(c, names, time.Now().Add(restartLimit), others...)
		restoreCluster(c)
	})
}

func TestEvacuationStaysLiveIfOnlyARelayPassesLargePacketsToHolder(t *testing.T) {
	runParallelCluster(t, Options{}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		holder, source := waitUntilStandbyFilled(c, subjectVM), getVMHosts(c, subjectVM).owner
		dropLargePackets(c, source, holder)
		c.RequireNoError(source.Revoke(time.Minute))
		waitUntilOnlyGuestIsOn(c, subjectVM, testNotice, listOtherHosts(c, source)...)
		requireBootCount(c, subjectVM, 1)
		restoreCluster(c)
	})
}
