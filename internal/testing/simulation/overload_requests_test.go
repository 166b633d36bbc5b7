package simulation

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	evacv1 "evac/api/evac/v1"
	"evac/internal/agent"
	"evac/internal/network/transport/simnet"
	"evac/internal/operator/apiserver"
)

// delayRaftSyncs returns an Options.ConfigureNode with which each sync of a Raft log takes the nanoseconds in syncDelay.
func delayRaftSyncs(syncDelay *atomic.Int64) func(*Host, *agent.NodeConfig) {
	return func(_ *Host, config *agent.NodeConfig) {
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData; isSync && strings.HasSuffix(operation.Path, ".log") {
				time.Sleep(time.Duration(syncDelay.Load()))
			}
			return nil
		}))
	}
}

func TestCreationsCompleteAtTheirFirstAttemptWhileAllHostsAreLate(t *testing.T) {
	const vmCount = 6
	t.Parallel()
	for name, fault := range map[string]overload{
		"links":   {slowdown: simnet.Slowdown{MinQueueDelay: 300 * time.Millisecond}},
		"storage": {syncDelay: 2200 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			var syncDelay atomic.Int64
			runParallelCluster(t, Options{GroupSize: 3, HostCount: 5, ConfigureNode: delayRaftSyncs(&syncDelay)}, func(t *testing.T, c *Cluster) {
				setFault := func(fault overload) {
					syncDelay.Store(int64(fault.syncDelay))
					for _, host := range c.ListHosts() {
						host.SetSlowdown(fault.slowdown)
					}
				}
				setFault(fault)
				time.Sleep(5 * time.Second)
				var creations sync.WaitGroup
				for index := range vmCount {
					creations.Go(func() {
						spec := &evacv1.VMSpec{Name: fmt.Sprint("vm-", index), Driver: driverName, MemoryBytes: DefaultMemoryBytes, DiskBytes: DefaultDiskBytes}
						if _, err := CallAPI(c.ListHosts()[index%5], (*apiserver.Server).CreateVM, &evacv1.CreateVMRequest{Spec: spec}); err != nil {
							t.Errorf("create VM %s: %v", spec.Name, err)
						}
					})
				}
				creations.Wait()
				setFault(overload{})
				c.WaitUntilConverged()
				if count := countAllLogLines(c, "removing a disk replica"); count > 0 {
					t.Errorf("%d replicas of abandoned attempts were removed, expected none", count)
				}
			})
		})
	}
}
