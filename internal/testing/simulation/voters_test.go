package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"evac/internal/agent"
)

// waitUntilNoVote waits until no leader counts any of hosts among its voters.
func waitUntilNoVote(c *Cluster, timeout time.Duration, hosts ...*Host) {
	c.t.Helper()
	c.WaitUntil(timeout, func() error {
		for _, other := range listOtherHosts(c, hosts...) {
			for _, info := range other.GetNode().Groups.ListLocalGroups() {
				for _, host := range hosts {
					if info.IsLeader && slices.Contains(slices.Concat(info.Voters, info.OutgoingVoters), host.GetID()) {
						return fmt.Errorf("%s votes in %+v", host.Name, info)
					}
				}
			}
		}
		return nil
	})
}

// Only the Raft log stalls, so the health check does not notice. The stalled host is the last one of its zone.
func TestStalledLearnerDoesNotBlockReplacementOfVoters(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 9}, func(_ *testing.T, c *Cluster) {
		hosts := c.ListHosts()
		stalled, lost := hosts[1], []*Host{hosts[4], hosts[7]}
		setCordoned(c, true, stalled)
		createVMs(c, 6)
		setCordoned(c, false, stalled)
		stalled.SetStorageFault(StorageFault{IsLogStalled: true})
		for _, host := range lost {
			host.Crash()
			waitUntilNoVote(c, 20*time.Second, host)
		}
		stalled.SetStorageFault(StorageFault{})
		restoreCluster(c)
	})
}

func TestHostWithStalledRaftVolumeGivesUpItsVotes(t *testing.T) {
	stallProbes := func(host *Host, config *agent.NodeConfig) {
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			for p := host.process.Load(); p != nil && p.ctx.Err() == nil && p.storageFault.Load().IsLogStalled && operation.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(operation.Path, "/ballast"); {
				time.Sleep(50 * time.Millisecond)
			}
			return nil
		}))
	}
	runParallelCluster(t, Options{ConfigureNode: stallProbes}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 3)
		hosts := getVMHosts(c, subjectVM)
		stalled := hosts.replicas[0]
		stalled.SetStorageFault(StorageFault{IsLogStalled: true})
		waitUntilNoVote(c, 30*time.Second, stalled)
		stalled.SetStorageFault(StorageFault{})
		restoreCluster(c)
	})
}

func TestVMKeepsItsRouteWhenMostVotersAreCutFromGateways(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 9}, func(_ *testing.T, c *Cluster) {
		names := createVMs(c, 3)
		voters := getVMHosts(c, subjectVM).voters
		cut := voters[:len(voters)/2+1]
		cutFromGateways(c, c.gateways, cut...)
		waitUntilNoVote(c, outageLimit, cut...)
		waitUntilServed(c, names, time.Now().Add(outageLimit), listOtherHosts(c, cut...)...)
		restoreCluster(c)
	})
}
