package simulation

import (
	"errors"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/supervisor"
)

// runMixedSizeCluster has two sources, a target with capacity for either VM, and one with capacity for the small VM only.
func runMixedSizeCluster(t *testing.T, body func(t *testing.T, c *Cluster, hosts []*Host)) {
	sizes := []int64{16, 16, 9, 4, 1}
	options := slowMoveOptions
	options.HostCount, options.ConfigureNode = len(sizes), disableStandby
	options.ConfigureMember = func(member *membership.Member) {
		member.MemoryBytes, sizes = sizes[0]*DefaultMemoryBytes, sizes[1:]
	}
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) { body(t, c, c.ListHosts()) })
}

func requireLiveMoveWithoutWarning(t *testing.T, c *Cluster, name string, target *Host) {
	waitUntilOnlyGuestIsOn(c, name, time.Minute, target)
	requireBootCount(c, name, 1)
	if hasEvent(c, name, vmrecord.EventRestartExpected) {
		t.Errorf("VM %s was warned of a restart, expected no warning", name)
	}
}

func TestLargeVMIsNotWarnedWhileASmallOneArrivesOnItsOnlyTarget(t *testing.T) {
	runMixedSizeCluster(t, func(t *testing.T, c *Cluster, hosts []*Host) {
		createVMsOn(c, hosts[0], &evacv1.VMSpec{Name: "large", MemoryBytes: 8 * DefaultMemoryBytes})
		createVMsOn(c, hosts[1], &evacv1.VMSpec{Name: "small", MemoryBytes: 3 * DefaultMemoryBytes})
		setCordoned(c, false, hosts[2])
		c.RequireNoError(hosts[1].Revoke(2 * time.Minute))
		waitUntilOutgoing(c, hosts[1], func(status *supervisor.MigrationStatus) bool { return status.SentBytes > 0 })
		setCordoned(c, false, hosts[3])
		c.RequireNoError(hosts[0].Revoke(2 * time.Minute))
		requireLiveMoveWithoutWarning(t, c, "large", hosts[2])
		requireLiveMoveWithoutWarning(t, c, "small", hosts[3])
	})
}

func TestLargeVMIsWarnedIfTheArrivingOneHasNoOtherHost(t *testing.T) {
	runMixedSizeCluster(t, func(t *testing.T, c *Cluster, hosts []*Host) {
		createVMsOn(c, hosts[0], &evacv1.VMSpec{Name: "large", MemoryBytes: 8 * DefaultMemoryBytes})
		createVMsOn(c, hosts[1], &evacv1.VMSpec{Name: "small", MemoryBytes: 3 * DefaultMemoryBytes})
		setCordoned(c, false, hosts[2])
		c.RequireNoError(hosts[1].Revoke(2 * time.Minute))
		waitUntilOutgoing(c, hosts[1], func(status *supervisor.MigrationStatus) bool { return status.SentBytes > 0 })
		c.RequireNoError(hosts[0].Revoke(2 * time.Minute))
		c.WaitUntil(5*time.Second, func() error {
			if !hasEvent(c, "large", vmrecord.EventRestartExpected) {
				return errors.New("VM large has no warning of a restart")
			}
			return nil
		})
	})
}
