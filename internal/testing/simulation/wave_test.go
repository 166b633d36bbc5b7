package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/membership"
)

// The links need 80 s for a host's memory. The spared host is empty, in the home zone of every VM, and would be the first choice.
func TestVMsAvoidTheHostsThatAWaveHasSparedSoFar(t *testing.T) {
	options := Options{GroupSize: 5, HostCount: 12, GatewayCount: 3, HasGatewayZones: true, MemoryBytes: 80e6, LinkBytesPerSecond: 1e6, ConfigureNode: disableStandby}
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		for zone, prefix := range zonePrefixes {
			c.RequireNoError(createPools(c, zone, prefix))
		}
		zoneHosts := listHostsInZone(c, "zone-1")
		spared, crashed, revoked := zoneHosts[0], zoneHosts[1], zoneHosts[2:]
		var names []string
		for index := range 6 {
			names = append(names, fmt.Sprint("vm-", index))
			c.RequireNoError(getAPIHost(c).CreateVM(&evacv1.VMSpec{Name: names[index], Zone: "zone-1"}))
			c.WaitUntilConverged()
			moveVM(c, names[index], zoneHosts[1+index%3])
		}
		// In a full fleet, every host watches a sample of each zone.
		for _, host := range c.ListHosts() {
			for _, watched := range zoneHosts {
				host.GetNode().Liveness.Watch(watched.GetID())
			}
		}
		time.Sleep(2 * time.Second)
		c.WaitUntilConverged()
		for _, host := range revoked {
			c.RequireNoError(host.Revoke(5 * time.Minute))
		}
		// A long notice keeps the VMs in their home zone only if that is safe.
		waitUntilEmpty(c, time.Minute, revoked...)
		crashed.Crash()
		for _, name := range names {
			waitUntilOnlyGuestIsOn(c, name, 2*restartLimit, c.ListRunningHosts()...)
		}
		if count := len(spared.GetNode().Supervisor.ListInstances()); count > 1 {
			t.Errorf("%s has received %d of %d VMs, expected at most the one that left before the second notice", spared.Name, count, len(names))
		}
	})
}

// Any other target would need 13 s for the large VM's pages.
func TestFullStandbyHolderMakesRoomForAVMThatNoOtherTargetReceivesInTime(t *testing.T) {
	const largeBytes, notice = 16 * DefaultMemoryBytes, 10 * time.Second
	options := Options{GroupSize: 3, HostCount: 6, MemoryBytes: 2 * largeBytes, DiskBytes: 256 << 20, LinkBytesPerSecond: 1e6, Workload: Workload{Interval: time.Second, DirtyPageCount: 1}}
	options.ConfigureMember = func(member *membership.Member) { member.ExpectedNotice = 10 * time.Minute }
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		source := c.ListHosts()[0]
		setCordoned(c, true, listOtherHosts(c, source)...)
		c.RequireNoError(source.CreateVM(&evacv1.VMSpec{Name: "large", MemoryBytes: largeBytes}))
		setCordoned(c, false, c.ListHosts()...)
		holder := waitUntilStandbyFilled(c, "large")
		setCordoned(c, true, listOtherHosts(c, holder)...)
		residents := []string{"resident-0", "resident-1", "resident-2"}
		for _, name := range residents {
			c.RequireNoError(holder.CreateVM(&evacv1.VMSpec{Name: name, MemoryBytes: largeBytes / 2}))
		}
		setCordoned(c, false, listOtherHosts(c, source)...)
		time.Sleep(time.Minute)
		c.RequireNoError(source.Revoke(notice))
		waitUntilOnlyGuestIsOn(c, "large", notice-time.Second, holder)
		for _, name := range slices.Concat(residents, []string{"large"}) {
			requireBootCount(c, name, 1)
		}
	})
}

// The VMs need 7 s of the link. A cutover that suspended the other transfers during its round trips would double that.
func TestSlowRoundTripsToTheGroupsDoNotIdleALinkThatIsShortOfTime(t *testing.T) {
	const vmCount, notice = 12, 14 * time.Second
	options := Options{GroupSize: 3, HostCount: 9, MemoryBytes: 2 * vmCount * DefaultMemoryBytes, DiskBytes: 64 << 20, LinkBytesPerSecond: 2e6, ConfigureNode: disableStandby}
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		c.network.SetLatency(12*time.Millisecond, 13*time.Millisecond)
		source := c.ListHosts()[0]
		var specs []*evacv1.VMSpec
		for index := range vmCount {
			specs = append(specs, &evacv1.VMSpec{Name: fmt.Sprint("vm-", index)})
		}
		createVMsOn(c, source, specs...)
		setCordoned(c, false, c.ListHosts()...)
		time.Sleep(10 * time.Second)
		c.RequireNoError(source.Revoke(notice))
		waitUntilEmpty(c, notice, source)
		for _, spec := range specs {
			waitUntilOnlyGuestIsOn(c, spec.Name, restartLimit, listOtherHosts(c, source)...)
			requireBootCount(c, spec.Name, 1)
		}
	})
}

// A request to the paused holder takes a second to fail.
func TestSilentStandbyHolderDelaysOnlyItsOwnVM(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5, HostCount: 9}, func(t *testing.T, c *Cluster) {
		source := c.ListHosts()[0]
		setCordoned(c, true, listOtherHosts(c, source)...)
		for _, name := range []string{"delayed", "other"} {
			c.RequireNoError(source.CreateVM(&evacv1.VMSpec{Name: name}))
		}
		setCordoned(c, false, c.ListHosts()...)
		silent, cordoned := waitUntilStandbyFilled(c, "delayed"), waitUntilStandbyFilled(c, "other")
		if silent == cordoned {
			t.Fatalf("%s holds both copies", silent.Name)
		}
		setCordoned(c, true, cordoned)
		silent.IsolateBriefly()
		c.RequireNoError(source.Revoke(time.Minute))
		c.WaitUntil(700*time.Millisecond, func() error {
			for _, instance := range source.GetNode().Supervisor.ListInstances() {
				if instance.Record.Spec.Name == "other" && instance.Outgoing == nil {
					return errors.New("the migration of the other VM has not begun")
				}
			}
			return nil
		})
		time.Sleep(time.Second)
		silent.EndIsolation()
		waitUntilEmpty(c, 30*time.Second, source)
		requireBootCount(c, "delayed", 1)
	})
}

// The VMs need 4 s of the link. Each rise of the latency would otherwise lower the estimates of all links.
func TestHostMeetsItsDeadlineWhileTheLatencyKeepsChanging(t *testing.T) {
	const vmCount, notice = 4, 10 * time.Second
	options := Options{GroupSize: 3, MemoryBytes: 64 * DefaultMemoryBytes, DiskBytes: 64 << 20, LinkBytesPerSecond: 6e6, ConfigureNode: disableStandby}
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		source := c.ListHosts()[0]
		var specs []*evacv1.VMSpec
		for index := range vmCount {
			specs = append(specs, &evacv1.VMSpec{Name: fmt.Sprint("vm-", index), MemoryBytes: 7 * DefaultMemoryBytes})
		}
		createVMsOn(c, source, specs...)
		setCordoned(c, false, c.ListHosts()...)
		time.Sleep(time.Minute)
		c.RequireNoError(source.Revoke(notice))
		for step := range notice / (250 * time.Millisecond) {
			latency := [...]time.Duration{8, 20, 2, 12, 30, 4}[step%6] * time.Millisecond
			c.network.SetLatency(latency, latency*5/4)
			time.Sleep(250 * time.Millisecond)
		}
		for _, spec := range specs {
			waitUntilOnlyGuestIsOn(c, spec.Name, time.Second, listOtherHosts(c, source)...)
			requireBootCount(c, spec.Name, 1)
		}
		if count := countEventsSince(c, time.Time{}, "suspended"); count > 0 {
			t.Errorf("%d VMs were suspended, expected none", count)
		}
	})
}
