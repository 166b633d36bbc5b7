package simulation

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"evac/internal/agent"
	"evac/internal/base/failpoint"
)

// stallStarts returns an Options.ConfigureNode that delays the first access to the replicas by duration while isStalling is set.
func stallStarts(isStalling *atomic.Bool, duration time.Duration) func(*Host, *agent.NodeConfig) {
	return func(_ *Host, config *agent.NodeConfig) {
		if !isStalling.Load() {
			return
		}
		stall := sync.OnceFunc(func() { time.Sleep(duration) })
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if strings.Contains(operation.Path, "/disks/") {
				stall()
			}
			return nil
		}))
	}
}

func TestHeartbeatsOfASlowStartKeepTheNotice(t *testing.T) {
	const notice, stallDuration = 2 * time.Minute, 10 * time.Second
	t.Parallel()
	var isStalling atomic.Bool
	RunCluster(t, Options{ConfigureNode: stallStarts(&isStalling, stallDuration)}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		owner := getVMHosts(c, subjectVM).owner
		ownerID, monitor := owner.GetNode().Supervisor.Local.Host, getAPIHost(c, owner).GetNode().Liveness
		defer monitor.Watch(ownerID)()
		owner.SetFailpoint(failpoint.Precopy, &failpoint.Rule{MaxHold: time.Minute})
		c.RequireNoError(owner.Revoke(notice))
		time.Sleep(time.Second)
		isStalling.Store(true)
		var start sync.WaitGroup
		start.Go(func() { restartAgents(agentRestartDelay, owner) })
		time.Sleep(stallDuration / 2)
		if status := monitor.GetStatus(ownerID); status.Suspect || !status.Leaving || status.Deadline.IsZero() {
			t.Errorf("the starting host has the status %+v, expected heartbeats with its notice", status)
		}
		start.Wait()
		isStalling.Store(false)
		waitUntilEmpty(c, time.Minute, owner)
		requireBootCount(c, subjectVM, 1)
	})
}

func TestGuestWaitsForAnAgentThatRecoversItsFilesSlowlyButNotForGood(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		stallDuration time.Duration
		bootCount     int
	}{"slow": {12 * time.Second, 1}, "stalled": {45 * time.Second, 2}} {
		t.Run(name, func(t *testing.T) {
			var isStalling atomic.Bool
			runParallelCluster(t, Options{ConfigureNode: stallStarts(&isStalling, test.stallDuration)}, func(t *testing.T, c *Cluster) {
				createVMs(c, 1)
				owner := getVMHosts(c, subjectVM).owner
				if test.bootCount > 1 {
					owner.AllowRestarts()
				}
				isStalling.Store(true)
				startTime := time.Now()
				if restartAgents(agentRestartDelay, owner); time.Since(startTime) < test.stallDuration {
					t.Fatalf("the start took %v, expected at least %v", time.Since(startTime), test.stallDuration)
				}
				requireBootCount(c, subjectVM, test.bootCount)
				isStalling.Store(false)
				c.WaitUntilConverged()
				requireBootCount(c, subjectVM, test.bootCount)
			})
		})
	}
}
