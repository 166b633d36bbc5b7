package simulation

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/network/transport/simnet"
	"evac/internal/operator/apiserver"
)

// overload describes a fault of all hosts.
type overload struct {
	slowdown  simnet.Slowdown
	syncDelay time.Duration
	// revokedCount hosts get a notice when it begins.
	revokedCount int
}

func countAllLogLines(c *Cluster, message string) int {
	return strings.Count(string(c.log.copyBytes()), message)
}

func TestOverloadCreatesNoWorkAndEndsWithItsCause(t *testing.T) {
	const runningCount, stoppedCount, overloadTime, recoveryLimit = 9, 72, 40 * time.Second, time.Minute
	const maxReplicaCount = (runningCount + stoppedCount) / 3
	// The links keep this limit throughout, so that the agents' own traffic can prolong the overload.
	const packetsPerSecond = 400
	t.Parallel()
	for name, fault := range map[string]overload{
		"CPUs":           {slowdown: simnet.Slowdown{StallPeriod: 5 * time.Second}},
		"links":          {slowdown: simnet.Slowdown{MinQueueDelay: 1500 * time.Millisecond}},
		"storage":        {syncDelay: 1500 * time.Millisecond},
		"CPUs in a wave": {slowdown: simnet.Slowdown{StallPeriod: 2 * time.Second}, revokedCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			var syncDelay atomic.Int64
			runParallelCluster(t, Options{GroupSize: 5, HostCount: 9, DiskBytes: 64 << 20, ConfigureNode: delayRaftSyncs(&syncDelay)}, func(t *testing.T, c *Cluster) {
				names := createVMs(c, runningCount)
				createStoppedVMs(c, stoppedCount)
				setFault := func(fault overload) {
					fault.slowdown.PacketsPerSecond = packetsPerSecond
					syncDelay.Store(int64(fault.syncDelay))
					for _, host := range c.ListHosts() {
						host.SetSlowdown(fault.slowdown)
					}
				}
				revoked := c.ListHosts()[:fault.revokedCount]
				for _, host := range revoked {
					c.RequireNoError(host.Revoke(overloadTime + recoveryLimit))
				}
				setFault(fault)
				time.Sleep(overloadTime)
				setFault(overload{})
				endTime := time.Now()
				waitUntilReleased(c, recoveryLimit, revoked...)
				waitUntilHealthy(c)
				c.WaitUntilConverged()
				// After a wave, the disks also move to better hosts.
				elapsed, replicaCount := time.Since(endTime), countAllLogLines(c, "added disk replicas")+countAllLogLines(c, "NeverWritten")
				if len(revoked) == 0 && (elapsed > recoveryLimit || replicaCount > maxReplicaCount) {
					t.Errorf("the cluster converged after %v and %d new replicas, expected at most %v and %d", elapsed, replicaCount, recoveryLimit, maxReplicaCount)
				}
				for _, name := range names {
					requireBootCount(c, name, 1)
				}
			})
		})
	}
}

func createStoppedVMs(c *Cluster, count int) {
	for index := range count {
		request := &evacv1.CreateVMRequest{Spec: &evacv1.VMSpec{Name: fmt.Sprint("stopped-", index), Driver: driverName, MemoryBytes: DefaultMemoryBytes, DiskBytes: DefaultDiskBytes}, Stopped: true}
		c.RequireNoError(getError(CallAPI(getAPIHost(c), (*apiserver.Server).CreateVM, request)))
	}
	c.WaitUntilConverged()
}
