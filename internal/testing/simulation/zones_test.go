package simulation

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/operator/apiserver"
)

// createGroups creates the three members of each group concurrently, and returns their names.
func createGroups(c *Cluster, groupCount int) (groups [][]string) {
	c.t.Helper()
	for index := range groupCount {
		var names []string
		var creations sync.WaitGroup
		for member := range 3 {
			spec := &evacv1.VMSpec{Name: fmt.Sprintf("g%d-%d", index, member), AntiAffinityGroup: fmt.Sprint("g", index)}
			names = append(names, spec.Name)
			creations.Go(func() {
				if err := getAPIHost(c).CreateVM(spec); err != nil {
					c.reportViolation("create %s: %v", spec.Name, err)
				}
			})
		}
		creations.Wait()
		groups = append(groups, names)
	}
	return groups
}

// checkNoZoneMajority requires each member to have one guest, in a zone of its own.
func checkNoZoneMajority(c *Cluster, groups [][]string) error {
	for _, names := range groups {
		var zones []string
		for _, name := range names {
			for _, host := range c.ListGuestHosts(name) {
				zones = append(zones, host.Zone)
			}
		}
		if slices.Sort(zones); len(zones) != len(names) || len(slices.Compact(slices.Clone(zones))) != len(names) {
			return fmt.Errorf("the guests of %v are in zones %v", names, zones)
		}
	}
	return nil
}

// EVAC_SIMULATION_GROUP_COUNT selects the number of groups.
func TestGroupsStaySpreadOverZonesThroughWaves(t *testing.T) {
	groupCount := getSetting(t, "EVAC_SIMULATION_GROUP_COUNT", 3)
	options := Options{
		GroupSize: 5, HostCount: 9, LogLevel: slog.LevelInfo, LinkBytesPerSecond: 100e6,
		MemoryBytes: int64(groupCount+2) * DefaultMemoryBytes, DiskBytes: int64(groupCount+2) * 4 * DefaultMemoryBytes,
	}
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		groups := createGroups(c, groupCount)
		time.Sleep(time.Second)
		c.RequireNoError(checkNoZoneMajority(c, groups))
		// The last two waves take a whole zone, which forces a majority into another.
		for wave, hostCount := range []int{1, 2, 3, 3} {
			zone := c.ListHosts()[wave].Zone
			revoked := slices.DeleteFunc(c.ListHosts(), func(host *Host) bool { return host.Zone != zone })[:hostCount]
			for _, host := range revoked {
				c.RequireNoError(host.Revoke(30 * time.Second))
			}
			time.Sleep(25 * time.Second)
			if err := checkNoZoneMajority(c, groups); (err == nil) != (hostCount < 3) {
				t.Fatalf("after wave %d of %d hosts, the check for a majority returned %v", wave, hostCount, err)
			}
			startTime := time.Now()
			for _, host := range revoked {
				host.Terminate()
				c.AddHostInZone(zone)
			}
			if hostCount == 3 {
				requirePlannedMajorityLoss(c, groupCount)
			}
			c.WaitUntil(2*time.Minute, func() error { return checkNoZoneMajority(c, groups) })
			t.Logf("wave %d: no majority %v after the replacements", wave, time.Since(startTime))
			c.WaitUntilConverged()
		}
		for _, name := range slices.Concat(groups...) {
			requireBootCount(c, name, 1)
		}
	})
}

// requirePlannedMajorityLoss requires the plans of all zones to name expectedCount groups together.
func requirePlannedMajorityLoss(c *Cluster, expectedCount int) {
	c.t.Helper()
	var groups, zones []string
	for _, host := range c.ListHosts() {
		if !slices.Contains(zones, host.Zone) {
			zones = append(zones, host.Zone)
			request := &evacv1.PlanEvacuationRequest{Zones: []string{host.Zone}, Notice: durationpb.New(time.Minute)}
			// A zone whose hosts have just been replaced may not answer, and has no VM.
			plan, _ := CallAPI(getAPIHost(c), (*apiserver.Server).PlanEvacuation, request)
			groups = append(groups, plan.GetGroupsLosingMajority()...)
		}
	}
	if len(groups) != expectedCount {
		c.t.Fatalf("the plans name groups %v, expected %d", groups, expectedCount)
	}
}

func TestMembersOfGroupCutOverOneAtATime(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5, HostCount: 9, LinkBytesPerSecond: 100e6}, func(t *testing.T, c *Cluster) {
		names := createGroups(c, 1)[0]
		c.WaitUntilConverged()
		for _, name := range names {
			c.RequireNoError(getVMHosts(c, name).owner.Revoke(2 * time.Minute))
		}
		time.Sleep(10 * time.Second)
		events, err := getAPIHost(c).ListEvents("")
		c.RequireNoError(err)
		var times []time.Time
		for _, event := range events {
			if event.Type == string(vmrecord.EventMigrated) {
				times = append(times, event.Time.AsTime())
			}
		}
		slices.SortFunc(times, time.Time.Compare)
		if len(times) != 3 || min(times[1].Sub(times[0]), times[2].Sub(times[1])) < 200*time.Millisecond {
			t.Errorf("the cutovers were at %v, expected three that are 200 ms apart", times)
		}
	})
}

func TestFailoverTimeoutOutlastsZonePartition(t *testing.T) {
	runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
		var names []string
		for index := range 6 {
			names = append(names, fmt.Sprint("vm-", index))
			c.RequireNoError(getAPIHost(c).CreateVM(&evacv1.VMSpec{Name: names[index], FailoverTimeout: durationpb.New(30 * time.Second)}))
		}
		c.WaitUntilConverged()
		owner := getVMHosts(c, names[0]).owner
		c.Partition(slices.DeleteFunc(c.ListHosts(), func(host *Host) bool { return host.Zone != owner.Zone })...)
		time.Sleep(20 * time.Second)
		restoreCluster(c)
		for _, name := range names {
			requireBootCount(c, name, 1)
		}

		getVMHosts(c, names[0]).owner.Crash()
		time.Sleep(28 * time.Second)
		requireBootCount(c, names[0], 1)
		waitUntilBootCount(c, names[0], 2, 8*time.Second)
		restoreCluster(c)

		// An owner who changes their mind ends the wait.
		getVMHosts(c, names[0]).owner.Crash()
		time.Sleep(6 * time.Second)
		updateVMSpec(c, names[0], func(spec *evacv1.VMSpec) { spec.FailoverTimeout = nil })
		waitUntilBootCount(c, names[0], 3, 4*time.Second)
		restoreCluster(c)
	})
}

// No voter lasts for the whole timeout. Its owner's earlier partition must not count.
func TestFailoverTimeoutExpiresWhileVotersAreReplaced(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3, HostCount: 4}, func(_ *testing.T, c *Cluster) {
		const timeout, replacementInterval = 30 * time.Second, 5 * time.Second
		c.RequireNoError(getAPIHost(c).CreateVM(&evacv1.VMSpec{Name: subjectVM, FailoverTimeout: durationpb.New(timeout)}))
		c.WaitUntilConverged()
		owner := getVMHosts(c, subjectVM).owner
		c.Partition(owner)
		time.Sleep(timeout / 2)
		restoreCluster(c)

		// The timeout counts from a voter's last contact, which precedes the crash.
		var silence time.Duration
		for _, voter := range getVMHosts(c, subjectVM).voters {
			silence = max(silence, min(voter.GetNode().Liveness.GetStatus(owner.GetID()).Silence, workqueue.TickInterval))
		}
		owner.Terminate()
		for start := time.Now(); time.Since(start) < timeout+replacementInterval; {
			if silence+time.Since(start) < timeout {
				requireBootCount(c, subjectVM, 1)
			}
			time.Sleep(replacementInterval)
			oldest := c.ListHosts()[0]
			c.AddHostInZone(oldest.Zone)
			c.RequireNoError(oldest.Revoke(time.Minute))
			waitUntilReleased(c, time.Minute, oldest)
			oldest.Terminate()
		}
		waitUntilBootCount(c, subjectVM, 2, replacementInterval)
	})
}
