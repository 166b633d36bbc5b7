package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/agent"
	"evac/internal/cluster/membership"
	"evac/internal/format/version"
	"evac/internal/operator/apiserver"
)

func waitUntilVersions(c *Cluster, current, next version.Number, outdatedHosts ...string) {
	c.t.Helper()
	c.WaitUntil(10*time.Second, func() error {
		for _, host := range c.ListRunningHosts() {
			status, err := CallAPI(host, (*apiserver.Server).GetStatus, &evacv1.GetStatusRequest{})
			actual, adopted := status.GetVersions(), host.GetNode().API.Transport.GetVersions().GetClusterVersion()
			if err != nil || adopted != current || actual.ClusterVersion != uint32(current) || actual.NextClusterVersion != uint32(next) ||
				!slices.Equal(actual.OutdatedHosts, outdatedHosts) {
				return errors.Join(err, fmt.Errorf("%s uses version %d and reports %v, expected version %d, next version %d and outdated hosts %v",
					host.Name, adopted, actual, current, next, outdatedHosts))
			}
		}
		return nil
	})
}

func TestRollingUpgradeRaisesTheClusterVersionAfterTheDowngradeWindow(t *testing.T) {
	const window = 70 * time.Second
	current := version.Supported.Max
	next, isUpgraded := current+1, map[string]bool{}
	options := Options{
		HostCount: 4, GatewayCount: 1, GroupSize: 5,
		ConfigureMember: func(member *membership.Member) {
			if isUpgraded[member.Name] {
				member.Versions.Max = next
			}
		},
		ConfigureNode: func(_ *Host, config *agent.NodeConfig) { config.DowngradeWindow = window },
	}
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		names, hosts := createVMs(c, 2), c.ListHosts()
		installRelease := func(host *Host, isNext bool) {
			c.RequireNoError(host.GetNode().Controller.DrainForShutdown(t.Context(), 10*time.Minute))
			host.Crash()
			isUpgraded[host.Name] = isNext
			host.Start()
			c.WaitUntilConverged()
		}
		for _, host := range hosts {
			installRelease(host, true)
		}
		members := hosts[0].GetNode().API.Members.ListMembers()
		gateway := members[slices.IndexFunc(members, func(member membership.Member) bool { return member.Role == membership.RoleGateway })]
		waitUntilVersions(c, current, 0, gateway.Name)
		gateway.Versions.Max = next
		c.members.Join(gateway)
		waitUntilVersions(c, current, next)

		// A downgrade within the window holds the version for as long as that host lives.
		old := hosts[3]
		installRelease(old, false)
		time.Sleep(window)
		waitUntilVersions(c, current, 0, old.Name)

		// A host that stays down for the whole window is not waited for.
		c.RequireNoError(old.GetNode().Controller.DrainForShutdown(t.Context(), 10*time.Minute))
		old.Crash()
		time.Sleep(gossipTimeout + window - time.Second)
		waitUntilVersions(c, current, next)
		waitUntilVersions(c, next, 0)
		old.Start()
		select {
		case err := <-old.GetNode().VersionRefusal:
			if !errors.Is(err, version.ErrUnsupported) {
				t.Errorf("the old host stopped with %v, expected ErrUnsupported", err)
			}
		case <-time.After(2 * time.Second):
			t.Fatal("the old host still runs")
		}
		old.Crash()
		if err := old.TryStart(); !errors.Is(err, version.ErrUnsupported) {
			t.Fatalf("the second start of the old release returned %v, expected ErrUnsupported", err)
		}
		isUpgraded[old.Name] = true
		restoreCluster(c)
		waitUntilVersions(c, next, 0)
		for _, name := range names {
			requireBootCount(c, name, 1)
		}
	})
}
