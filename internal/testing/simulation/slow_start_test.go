package simulation

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"evac/internal/agent"
)

func TestGuestWaitsForAnAgentThatRecoversItsFilesSlowlyButNotForGood(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		stallDuration time.Duration
		bootCount     int
	}{"slow": {12 * time.Second, 1}, "stalled": {45 * time.Second, 2}} {
		t.Run(name, func(t *testing.T) {
			var isStalling atomic.Bool
			stallFirstAccess := func(_ *Host, config *agent.NodeConfig) {
				if !isStalling.Load() {
					return
				}
				stall := sync.OnceFunc(func() { time.Sleep(test.stallDuration) })
				config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if strings.Contains(operation.Path, "/disks/") {
						stall()
					}
					return nil
				}))
			}
			runParallelCluster(t, Options{ConfigureNode: stallFirstAccess}, func(t *testing.T, c *Cluster) {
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
