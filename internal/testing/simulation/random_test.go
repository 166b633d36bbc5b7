package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/failpoint"
)

const (
	episodeCount = 4
	// nameCount VMs would need more memory than the hosts offer to new VMs.
	nameCount = 14
)

// TestRandomFaultsKeepInvariants runs EVAC_SIMULATION_SEED_COUNT seeds from EVAC_SIMULATION_SEED.
// Membership changes, partitions and pauses together gave split brain and stale reads in
// https://jepsen.io/analyses/redis-raft-1b3fbf6.
func TestRandomFaultsKeepInvariants(t *testing.T) {
	t.Parallel()
	for offset := range getSetting(t, "EVAC_SIMULATION_SEED_COUNT", 2) {
		seed := getFirstSeed(t) + uint64(offset)
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			// A host admits two new VMs and a third displaced one, and a zone has room for every disk.
			options := Options{Seed: seed, AllowWaitingVMs: true, HostCount: 6, MemoryBytes: 3 * DefaultMemoryBytes, DiskBytes: (nameCount/2 + 1) * DefaultDiskBytes}
			options.GroupSize = chooseGroupSize(t, seed)
			RunCluster(t, options, func(_ *testing.T, c *Cluster) {
				createVMs(c, 4)
				backups := map[*Host]*vfs.MemFS{}
				for index := range uint64(episodeCount) {
					e := &episode{Cluster: c, random: c.NewRandom(1<<32 + index), backups: backups, busyNames: map[string]bool{}}
					e.runEpisode()
				}
			})
		})
	}
}

// episode is a set of overlapping actions, after which the cluster must converge. All random
// choices are made before the first action starts, so that they depend only on the seed.
//
// Either any hosts crash with their data intact, or the hosts of one zone lose theirs. Both
// together can leave a group without a verifiable majority, which needs RecoverGroups.
type episode struct {
	*Cluster
	random  *rand.Rand
	backups map[*Host]*vfs.MemFS
	actions []func()
	// busyNames holds the VMs that already have a call which changes their intent.
	busyNames map[string]bool
}

func (e *episode) runEpisode() {
	for _, host := range e.ListHosts() {
		host.SetFailpoint(failpoint.StaleInstance, &failpoint.Rule{MaxHold: e.drawDuration(5 * time.Second)})
		if e.random.IntN(2) == 0 || e.backups[host] == nil {
			e.backups[host] = host.CopyData()
		}
	}
	hostFaults := []func(){e.planCrashes, e.planCrashes, e.planPowerLoss, e.planDataLoss, e.planDataLoss, e.planRevocation, e.planRevocation, e.planSilentDamage, func() {}}
	hostFaults[e.random.IntN(len(hostFaults))]()
	others := []func(){
		e.planNetworkFault, e.planNetworkFault, e.planMigration, e.planMigration, e.planGuestExit, e.planStopAndStart, e.planCreates, e.planDelete,
		e.planStorageFaults, e.planCordons,
	}
	for range 1 + e.random.IntN(5) {
		others[e.random.IntN(len(others))]()
	}
	// A short window makes the actions meet within one protocol run.
	window := []time.Duration{20 * time.Millisecond, 500 * time.Millisecond, 8 * time.Second}[e.random.IntN(3)]
	var running sync.WaitGroup
	for _, action := range e.actions {
		delay := e.drawDuration(window)
		running.Go(func() {
			time.Sleep(delay)
			action()
		})
	}
	running.Wait()
	for _, host := range e.ListHosts() {
		host.Start()
	}
	setCordoned(e.Cluster, false, e.ListHosts()...) // A host that was down has kept its cordon.
	restoreCluster(e.Cluster)
}

func (e *episode) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(1 + e.random.Int64N(int64(limit)))
}

// drawOutage returns durations on both sides of failure detection.
func (e *episode) drawOutage() time.Duration {
	return e.drawDuration([]time.Duration{time.Second, 6 * time.Second, 20 * time.Second}[e.random.IntN(3)])
}

func (e *episode) drawHost() *Host { return e.ListHosts()[e.random.IntN(e.options.HostCount)] }

func (e *episode) listZoneHosts(zone string) []*Host {
	return slices.DeleteFunc(e.ListHosts(), func(host *Host) bool { return host.Zone != zone })
}

// drawName prefers the VMs that were created first.
func (e *episode) drawName() string {
	return fmt.Sprintf("vm-%d", e.random.IntN([]int{4, 4, nameCount}[e.random.IntN(3)]))
}

func (e *episode) claimName(name string) bool {
	isFree := !e.busyNames[name]
	e.busyNames[name] = true
	return isFree
}

func (e *episode) addAction(action func()) { e.actions = append(e.actions, action) }

func (e *episode) planCrashes() {
	for range 1 + e.random.IntN(3) {
		host, outage := e.drawHost(), e.drawOutage()
		e.addAction(func() {
			host.Crash()
			time.Sleep(outage)
			host.Start()
		})
	}
}

func (e *episode) planPowerLoss() {
	outages := make([]time.Duration, e.options.HostCount)
	for index := range outages {
		outages[index] = e.drawOutage()
	}
	e.addAction(func() {
		var starts sync.WaitGroup
		for index, host := range e.ListHosts() {
			host.Crash()
			starts.Go(func() {
				time.Sleep(outages[index])
				host.Start()
			})
		}
		starts.Wait()
	})
}

func (e *episode) planDataLoss() {
	host, outage, isRollback := e.drawHost(), e.drawOutage(), e.random.IntN(2) == 0
	e.addAction(func() {
		if isRollback {
			host.ReplaceData(e.backups[host])
		} else {
			host.EraseData()
		}
		time.Sleep(outage)
		host.Start()
	})
}

func (e *episode) planRevocation() {
	hosts := e.listZoneHosts(e.drawHost().Zone)
	for _, host := range hosts[:1+e.random.IntN(len(hosts))] {
		notice, outage := e.drawOutage(), e.drawOutage()
		e.addAction(func() {
			host.AllowRestarts()
			if err := host.Revoke(notice); err != nil {
				e.reportViolation("revoke %s: %v", host.Name, err)
			}
			time.Sleep(notice)
			host.EraseData()
			time.Sleep(outage)
			host.Start()
		})
	}
}

func (e *episode) planNetworkFault() {
	host, outage := e.drawHost(), e.drawOutage()
	faults := []func(){host.Isolate, host.BlockInput, host.BlockOutput, func() { e.Partition(e.listZoneHosts(host.Zone)...) }}
	inject := faults[e.random.IntN(len(faults))]
	e.addAction(func() {
		inject()
		time.Sleep(outage)
		e.Heal()
	})
}

// The API calls below may fail. The cluster records which states their results allow.

func (e *episode) planMigration() {
	caller, name, moveCount := e.drawHost(), e.drawName(), 1+e.random.IntN(3)
	workload := []Workload{BusyWorkload, HotWorkload}[e.random.IntN(2)]
	e.addAction(func() {
		setWorkload(e.Cluster, name, workload)
		defer e.SetWorkload(name, IdleWorkload)
		defer time.AfterFunc(2*time.Second, func() { e.SetWorkload(name, IdleWorkload) }).Stop()
		for range moveCount {
			_ = caller.MigrateVM(name, nil)
		}
	})
}

func (e *episode) planGuestExit() {
	name := e.drawName()
	e.addAction(func() { e.KillGuests(name, nil) })
}

func (e *episode) planStopAndStart() {
	caller, name, pause, staysStopped := e.drawHost(), e.drawName(), e.drawDuration(time.Second), e.random.IntN(4) == 0
	if e.claimName(name) {
		e.addAction(func() {
			e.stopWithDelayedCopy(caller, name)
			if !staysStopped {
				time.Sleep(pause)
				_ = caller.StartVM(name)
			}
		})
	}
}

func (e *episode) planCreates() {
	for index := range nameCount {
		if caller, name := e.drawHost(), fmt.Sprintf("vm-%d", index); e.random.IntN(3) > 0 && e.claimName(name) {
			e.addAction(func() { _ = caller.CreateVM(&evacv1.VMSpec{Name: name}) })
		}
	}
}

func (e *episode) planDelete() {
	if caller, name := e.drawHost(), e.drawName(); e.claimName(name) {
		e.addAction(func() { e.deleteWithDelayedCopy(caller, name) })
	}
}
