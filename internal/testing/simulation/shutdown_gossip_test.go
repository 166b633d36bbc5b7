package simulation

import (
	"sync/atomic"
	"testing"
	"time"

	"evac/internal/cluster/membership"
)

// joiningDirectory lists no member until hasJoined is set.
type joiningDirectory struct {
	membership.Directory
	hasJoined *atomic.Bool
}

func (d joiningDirectory) ListMembers() []membership.Member {
	if !d.hasJoined.Load() {
		return nil
	}
	return d.Directory.ListMembers()
}

func TestShutdownBeforeGossipHasJoinedMovesGuests(t *testing.T) {
	runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		host := getVMHosts(c, subjectVM).owner
		controller, hasJoined := host.GetNode().Controller, &atomic.Bool{}
		controller.Members = joiningDirectory{controller.Members, hasJoined}
		time.AfterFunc(2*time.Second, func() { hasJoined.Store(true) })
		c.RequireNoError(controller.DrainForShutdown(t.Context(), time.Minute))
		if instances := host.GetNode().Supervisor.ListInstances(); len(instances) > 0 {
			t.Fatalf("the drain has ended with %d guests on the host, expected none", len(instances))
		}
		requireBootCount(c, subjectVM, 1)
	})
}
