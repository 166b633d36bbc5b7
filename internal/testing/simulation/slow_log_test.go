package simulation

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"evac/internal/agent"
)

// Each Raft volume completes its syncs once per period, at its own offset. No host reports a stall.
func TestVMsRestartAlthoughAllRaftSyncsAreSlow(t *testing.T) {
	const period, timeout = 3 * time.Second, 3 * time.Minute
	var isSlow atomic.Bool
	delaySyncs := func(host *Host, config *agent.NodeConfig) {
		offset := time.Duration(host.cluster.NewRandom(uint64(config.Transport.GetHost())).Int64N(int64(period)))
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
			if now := time.Now().Add(offset); isSlow.Load() && isSync && strings.HasPrefix(operation.Path, dataDirectory+"/raft/") && strings.HasSuffix(operation.Path, ".log") {
				time.Sleep(now.Truncate(period).Add(period).Sub(now))
			}
			return nil
		}))
	}
	runParallelCluster(t, Options{HostCount: 7, GroupSize: 5, ConfigureNode: delaySyncs}, func(t *testing.T, c *Cluster) {
		names, owner := createVMs(c, 6), c.ListHosts()[0]
		for _, name := range names {
			moveVM(c, name, owner)
		}
		isSlow.Store(true)
		time.Sleep(5 * time.Second)
		owner.Crash()
		deadline := time.Now().Add(timeout)
		for _, name := range names {
			waitUntilBootCount(c, name, 2, max(time.Second, time.Until(deadline)))
		}
		t.Logf("all VMs have restarted after %v", timeout-time.Until(deadline))
		isSlow.Store(false)
		restoreCluster(c)
	})
}
