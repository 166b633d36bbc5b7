package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"evac/internal/base/failpoint"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/supervisor"
	"evac/internal/memory/migration"
)

func TestSlowCommitDoesNotProlongPause(t *testing.T) {
	runParallelCluster(t, Options{Workload: BusyWorkload, ConfigureNode: disableStandby}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		source := getVMHosts(c, subjectVM).owner
		for _, host := range c.ListHosts() {
			host.SetStorageFault(StorageFault{SyncDelay: 150 * time.Millisecond})
		}
		c.RequireNoError(source.MigrateVM(subjectVM, getAPIHost(c, source)))
		requireShortPacketGaps(c, 50*time.Millisecond, subjectVM)
		for _, host := range c.ListHosts() {
			host.SetStorageFault(StorageFault{})
		}
		c.WaitUntilConverged()
	})
}

// runGuestAheadOfCommit returns when the guest runs on a target that reaches no voter of its VM.
func runGuestAheadOfCommit(c *Cluster, workload Workload) (source, target *Host) {
	c.DisableRelays()
	createVMs(c, 1)
	voters := getVMHosts(c, subjectVM).voters
	others := listOtherHosts(c, voters...)
	source, target = others[0], others[1]
	moveVM(c, subjectVM, source)
	setWorkload(c, subjectVM, workload)
	source.SetFailpoint(failpoint.Cutover, &failpoint.Rule{})
	c.tasks.Go(func() { _ = source.MigrateVM(subjectVM, target) }) // The callers check the VM.
	waitUntilOutgoing(c, source, func(status *supervisor.MigrationStatus) bool { return status.Held })
	for _, voter := range getVMHosts(c, subjectVM).voters {
		c.BlockLink(target, voter)
	}
	source.SetFailpoint(failpoint.Cutover, nil)
	c.SetWorkload(subjectVM, IdleWorkload)
	c.WaitUntil(time.Second, func() error {
		if hosts := c.ListGuestHosts(subjectVM); !slices.Equal(hosts, []*Host{target}) {
			return fmt.Errorf("the guest runs on %d hosts, expected only on %s", len(hosts), target.Name)
		}
		return nil
	})
	return source, target
}

// An abort, or a resume of the source, would discard what the guest has done on the target.
func TestGuestThatRunsAheadOfItsCommitKeepsItsMemory(t *testing.T) {
	for name, injectFault := range map[string]func(c *Cluster, source, target *Host){
		"the source commits": func(c *Cluster, _, target *Host) {
			c.WaitUntil(restartLimit, func() error {
				vm, err := getAPIHost(c, target).GetVM(subjectVM)
				if err == nil && vm.Host != target.Name {
					err = fmt.Errorf("the owner is %s, expected %s", vm.Host, target.Name)
				}
				return err
			})
		},
		"the source's agent restarts": func(_ *Cluster, source, _ *Host) { restartAgents(100*time.Millisecond, source) },
		"the target's agent restarts": func(c *Cluster, _, target *Host) {
			target.KillAgent()
			c.Heal()
			target.Start()
		},
		"both agents restart": func(c *Cluster, source, target *Host) {
			source.KillAgent()
			target.KillAgent()
			c.Heal()
			target.Start()
			source.Start()
		},
	} {
		for kind, workload := range map[string]Workload{"pre-copy": BusyWorkload, "post-copy": HotWorkload} {
			t.Run(name+"/"+kind, func(t *testing.T) {
				runParallelCluster(t, Options{GroupSize: 3, ConfigureNode: disableStandby}, func(t *testing.T, c *Cluster) {
					source, target := runGuestAheadOfCommit(c, workload)
					injectFault(c, source, target)
					restoreCluster(c)
					requireBootCount(c, subjectVM, 1)
					if owner := getVMHosts(c, subjectVM).owner; owner != target {
						t.Errorf("the owner is %s, expected the target %s", owner.Name, target.Name)
					}
				})
			})
		}
	}
}

// The oracle reports a packet of the target that passes a gateway after the next boot has begun.
func TestGuestThatRunsAheadOfItsCommitIsFencedWhenTheSourceEnds(t *testing.T) {
	for name, endSource := range map[string]func(*Host){
		"crash": (*Host).Crash,
		"deadline": func(source *Host) {
			source.GetNode().Supervisor.StopInstances(vmrecord.CauseMissedDeadline, func(migration.Key) string { return "test" })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runParallelCluster(t, Options{GroupSize: 3, ConfigureNode: disableStandby}, func(_ *testing.T, c *Cluster) {
				source, _ := runGuestAheadOfCommit(c, BusyWorkload)
				c.AllowRestart(subjectVM)
				endSource(source)
				waitUntilBootCount(c, subjectVM, 2, supervisor.SyncInterval+restartLimit)
				restoreCluster(c)
			})
		})
	}
}
