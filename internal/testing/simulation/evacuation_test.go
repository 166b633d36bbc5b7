package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/agent"
	"evac/internal/base/failpoint"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/control/hostcontrol"
	"evac/internal/control/supervisor"
)

const testNotice = 10 * time.Second

func waitUntilReleased(c *Cluster, timeout time.Duration, hosts ...*Host) {
	c.t.Helper()
	c.WaitUntil(timeout, func() error {
		for _, host := range hosts {
			if status := host.GetNode().Controller.GetStatus(hostcontrol.StatusRequest{}); !status.Released {
				return fmt.Errorf("%s is not released: %+v", host.Name, status)
			}
		}
		return nil
	})
}

// waitUntilOutgoing returns as soon as accept holds for a migration from source.
func waitUntilOutgoing(c *Cluster, source *Host, accept func(*supervisor.MigrationStatus) bool) *supervisor.MigrationStatus {
	c.t.Helper()
	for start := time.Now(); time.Since(start) < testNotice; time.Sleep(200 * time.Microsecond) {
		for _, instance := range source.GetNode().Supervisor.ListInstances() {
			if instance.Outgoing != nil && accept(instance.Outgoing) {
				return instance.Outgoing
			}
		}
	}
	c.RequireNoError(fmt.Errorf("no migration from %s reached the expected state", source.Name))
	return nil
}

// VMs landed on a node that was itself being evacuated, and stayed there
// (https://github.com/canonical/lxd/issues/17170).
func TestNoVMStaysOnTargetThatIsRevokedDuringTransfer(t *testing.T) {
	for name, accept := range map[string]func(*supervisor.MigrationStatus) bool{
		"early":        func(status *supervisor.MigrationStatus) bool { return status.SentBytes > DefaultMemoryBytes/16 },
		"late":         func(status *supervisor.MigrationStatus) bool { return status.SentBytes > DefaultMemoryBytes*2/3 },
		"after-commit": func(status *supervisor.MigrationStatus) bool { return status.Phase > supervisor.PhaseCutover },
	} {
		t.Run(name, func(t *testing.T) {
			runParallelCluster(t, Options{}, func(_ *testing.T, c *Cluster) {
				createVMs(c, 1)
				source := getVMHosts(c, subjectVM).owner
				c.RequireNoError(source.Revoke(testNotice))
				target := c.FindHost(waitUntilOutgoing(c, source, accept).Target.Name)
				c.RequireNoError(target.Revoke(testNotice))
				waitUntilReleased(c, testNotice, source, target)
				source.EraseData()
				target.EraseData()
				restoreCluster(c)
				requireBootCount(c, subjectVM, 1)
			})
		})
	}
}

// Memory stress kept pre-copy from ever finishing (https://github.com/kubevirt/kubevirt/issues/3504).
func TestVMThatOutrunsLinkAndItsNeighborsMeetDeadline(t *testing.T) {
	runParallelCluster(t, Options{}, func(_ *testing.T, c *Cluster) {
		names, source := createVMs(c, 3), c.ListHosts()[0]
		for _, name := range names {
			moveVM(c, name, source)
		}
		setWorkload(c, subjectVM, HotWorkload)
		c.RequireNoError(source.Revoke(3 * time.Second))
		waitUntilReleased(c, 3*time.Second, source)
		c.SetWorkload(subjectVM, IdleWorkload)
		c.WaitUntilConverged()
	})
}

// holdPostcopy starts a migration whose source answers page faults but pushes no pages.
func holdPostcopy(c *Cluster) (source, target *Host, result <-chan error) {
	createVMs(c, 1)
	hosts := getVMHosts(c, subjectVM)
	target = getAPIHost(c, hosts.voters...)
	source = getAPIHost(c, append(hosts.replicas, target)...)
	moveVM(c, subjectVM, source)
	setWorkload(c, subjectVM, HotWorkload)
	source.SetFailpoint(failpoint.Postcopy, &failpoint.Rule{})
	migrated := make(chan error, 1)
	go func() { migrated <- source.MigrateVM(subjectVM, target) }()
	waitUntilOutgoing(c, source, func(status *supervisor.MigrationStatus) bool { return status.Held })
	c.SetWorkload(subjectVM, IdleWorkload)
	return source, target, migrated
}

// The source resumed after a failed post-copy
// (https://github.com/cloud-hypervisor/cloud-hypervisor/pull/8890).
func TestLossOfEitherEndInPostcopyIsReportedAsRestart(t *testing.T) {
	for index, cause := range []vmrecord.Cause{vmrecord.CausePostcopyFailure, vmrecord.CauseHostFailure} {
		t.Run(string(cause), func(t *testing.T) {
			runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
				source, target, result := holdPostcopy(c)
				[]*Host{source, target}[index].Crash()
				waitUntilBootCount(c, subjectVM, 2, restartLimit)
				waitUntilEvent(c, subjectVM, vmrecord.EventRestarted, cause)
				if <-result == nil {
					t.Error("MigrateVM succeeded although the VM restarted")
				}
				restoreCluster(c)
			})
		})
	}
}

// A network break in post-copy crashed a recoverable VM (https://github.com/kubevirt/kubevirt/issues/15924).
func TestPostcopyResumesAfterLinkBreak(t *testing.T) {
	runParallelCluster(t, Options{}, func(_ *testing.T, c *Cluster) {
		source, target, result := holdPostcopy(c)
		c.BlockLink(source, target)
		source.SetFailpoint(failpoint.Postcopy, nil)
		time.Sleep(8 * time.Second)
		c.Heal()
		c.RequireNoError(<-result)
		c.WaitUntilConverged()
		requireBootCount(c, subjectVM, 1)
	})
}

// A second hop omitted pages that were dirtied before the first
// (https://github.com/oxidecomputer/propolis/issues/232), and a first move had a long network gap
// (https://github.com/kubeovn/kube-ovn/issues/5343).
func TestRoundTripWithAbortedAttemptKeepsMemoryAndShortPauses(t *testing.T) {
	runParallelCluster(t, Options{Workload: BusyWorkload}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		first := getVMHosts(c, subjectVM).owner
		others := listOtherHosts(c, first)
		moveVM(c, subjectVM, others[0])
		result := make(chan error, 1)
		go func() { result <- first.MigrateVM(subjectVM, others[1]) }()
		waitUntilOutgoing(c, others[0], func(status *supervisor.MigrationStatus) bool { return status.SentBytes > DefaultMemoryBytes/2 })
		c.KillGuests(subjectVM, others[1])
		if err := <-result; !errors.Is(err, supervisor.ErrAborted) {
			t.Errorf("migration returned %v, expected %v", err, supervisor.ErrAborted)
		}
		moveVM(c, subjectVM, others[1])
		moveVM(c, subjectVM, first)
		c.WaitUntilConverged()
		requireBootCount(c, subjectVM, 1)
		requireShortPacketGaps(c, 50*time.Millisecond, subjectVM)
	})
}

func TestGuestThatDoesNotPauseKeepsRunningOnItsSource(t *testing.T) {
	runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		source := getVMHosts(c, subjectVM).owner
		target := getAPIHost(c, source)
		c.SetPauseIgnored(subjectVM, true)
		if err := source.MigrateVM(subjectVM, target); !errors.Is(err, supervisor.ErrAborted) {
			t.Errorf("migration returned %v, expected %v", err, supervisor.ErrAborted)
		}
		c.SetPauseIgnored(subjectVM, false)
		c.WaitUntilConverged()
		moveVM(c, subjectVM, target)
		requireBootCount(c, subjectVM, 1)
	})
}

// requireShortPacketGaps compares virtual time, which no load on the machine affects.
func requireShortPacketGaps(c *Cluster, limit time.Duration, names ...string) {
	c.t.Helper()
	for _, name := range names {
		if gap := c.GetVMStats(name).MaxPacketGap; gap > limit {
			c.t.Errorf("no packet of VM %s passed for %v, expected at most %v", name, gap, limit)
		}
	}
}

// Pauses grew when VMs moved together (https://github.com/vatesfr/xen-orchestra/issues/6065), and
// notices waited in a queue (https://github.com/aws/karpenter-provider-aws/issues/5400).
// EVAC_SIMULATION_HOST_COUNT scales the fleet; a third of it is revoked.
func TestWaveStartsOnAllHostsAtOnceAndKeepsPausesShort(t *testing.T) {
	options := Options{HostCount: getSetting(t, "EVAC_SIMULATION_HOST_COUNT", 6), Workload: Workload{Interval: 40 * time.Millisecond, DirtyPageCount: 1}}
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		wave := slices.DeleteFunc(c.ListHosts(), func(host *Host) bool { return host.Zone != "zone-0" })
		names := createVMs(c, 2*len(wave))
		var moves sync.WaitGroup
		for index, name := range names {
			if host := wave[index/2]; getVMHosts(c, name).owner != host {
				moves.Go(func() { _ = host.MigrateVM(name, host) }) // A failure shows as a host that sends nothing.
			}
		}
		moves.Wait()
		for _, host := range wave {
			c.RequireNoError(host.Revoke(testNotice))
		}
		time.Sleep(50 * time.Millisecond)
		for _, host := range wave {
			migrations := host.GetNode().Controller.GetStatus(hostcontrol.StatusRequest{}).Migrations
			if !slices.ContainsFunc(migrations, func(migration hostcontrol.Migration) bool { return migration.SentBytes > 0 }) {
				t.Errorf("%s has sent no page 50 ms after its notice: %+v", host.Name, migrations)
			}
		}
		waitUntilReleased(c, testNotice, wave...)
		for _, host := range wave {
			host.EraseData()
		}
		c.WaitUntilConverged()
		requireShortPacketGaps(c, 2*options.Workload.Interval+50*time.Millisecond, names...)
	})
}

// fullHostOptions gives each of four hosts room for one new VM and one displaced VM.
var fullHostOptions = Options{HostCount: 4, MemoryBytes: 2 * DefaultMemoryBytes}

// All VMs were sent to one target, which ran out of memory
// (https://github.com/adminsyspro/proxcenter-ui/issues/338), and a drain retried without end or
// explanation when no target fitted (https://github.com/harvester/harvester/issues/10698).
func TestSourcesRacingForLastRoomReportShortageAndMoveWhenRoomAppears(t *testing.T) {
	runParallelCluster(t, fullHostOptions, func(t *testing.T, c *Cluster) {
		names, sources := createVMs(c, 4), c.ListHosts()[1:]
		for _, host := range sources {
			c.RequireNoError(host.Revoke(time.Minute))
		}
		time.Sleep(3 * time.Second)
		waitingCount := 0
		for _, name := range names {
			if slices.Contains(sources, getVMHosts(c, name).owner) {
				waitingCount++
				waitUntilEvent(c, name, vmrecord.EventCapacityNeeded, "")
			}
		}
		if waitingCount != 2 {
			t.Errorf("%d VMs wait, expected 2", waitingCount)
		}
		c.AddHost()
		c.AddHost()
		waitUntilReleased(c, testNotice, sources...)
		c.WaitUntilConverged()
	})
}

func TestVMWithoutRoomWaitsVisiblyAndStartsWhenRoomAppears(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 4, MemoryBytes: DefaultMemoryBytes * 3 / 2}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 4)
		getVMHosts(c, subjectVM).owner.Crash()
		time.Sleep(restartLimit)
		waitUntilState(c, subjectVM, evacv1.VMState_VM_STATE_PENDING, "memory", time.Second)
		waitUntilEvent(c, subjectVM, vmrecord.EventCapacityNeeded, "")
		c.RequireNoError(getAPIHost(c).StopVM("vm-1"))
		waitUntilBootCount(c, subjectVM, 2, restartLimit)
		c.WaitUntilConverged()
	})
}

func TestConcurrentCreatesFillButNeverExceedCapacity(t *testing.T) {
	for resource, options := range map[string]Options{"memory": fullHostOptions, "disk": {HostCount: 3, DiskBytes: 5 * DefaultDiskBytes}} {
		t.Run(resource, func(t *testing.T) {
			runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
				var createdCount atomic.Int32
				var calls sync.WaitGroup
				for index := range 9 {
					calls.Go(func() {
						err := c.ListHosts()[index%options.HostCount].CreateVM(&evacv1.VMSpec{Name: fmt.Sprintf("vm-%d", index)})
						if err == nil {
							createdCount.Add(1)
						} else if !errors.Is(err, placement.ErrNoCapacity) || !strings.Contains(err.Error(), resource) {
							t.Errorf("create returned %q, expected a shortage of %s", err, resource)
						}
					})
				}
				calls.Wait()
				if count := createdCount.Load(); count != 4 {
					t.Errorf("%d VMs were created, expected 4", count)
				}
				c.WaitUntilConverged()
			})
		})
	}
}

// A host was gone long before the deadline that its notice gave
// (https://github.com/aws/aws-node-termination-handler/issues/1022).
func TestLateRepeatedOrBrokenNoticeLosesNoWrite(t *testing.T) {
	runParallelCluster(t, Options{ConfigureNode: disableStandby}, func(_ *testing.T, c *Cluster) {
		eraseHostsUnderNotice(c)
		requireBootCount(c, subjectVM, 4)
	})
}

// With a standby copy, the VM can leave the last host before that is erased.
func TestLateRepeatedOrBrokenNoticeLosesNoWriteWithStandby(t *testing.T) {
	runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
		eraseHostsUnderNotice(c)
		if count := c.GetVMStats(subjectVM).BootCount; count != 3 && count != 4 {
			t.Errorf("VM %s has booted %d times, expected 3 or 4", subjectVM, count)
		}
	})
}

// eraseHostsUnderNotice erases three owners of subjectVM in turn, each 60 ms after its notices.
func eraseHostsUnderNotice(c *Cluster) {
	createVMs(c, 2)
	for _, notices := range [][]time.Duration{{50 * time.Millisecond}, {time.Minute, 2 * time.Minute, 60 * time.Millisecond}, {time.Minute}} {
		host := getVMHosts(c, subjectVM).leader
		moveVM(c, subjectVM, host)
		setWorkload(c, subjectVM, BusyWorkload)
		host.AllowRestarts()
		for _, notice := range notices {
			c.RequireNoError(host.Revoke(notice))
		}
		time.Sleep(60 * time.Millisecond)
		host.EraseData()
		c.SetWorkload(subjectVM, IdleWorkload)
		restoreCluster(c)
	}
}

// A controller removed the live disk engine on a just-rebooted migration target
// (https://github.com/longhorn/longhorn/issues/13109).
func TestMigrationToRejoinedHostDuringRebuildFailsNoWrite(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 3, LinkBytesPerSecond: 1e6}, func(t *testing.T, c *Cluster) {
		c.RequireNoError(getAPIHost(c).CreateVM(&evacv1.VMSpec{Name: subjectVM, DiskBytes: 1 << 20}))
		c.WaitUntilConverged()
		setWorkload(c, subjectVM, BusyWorkload)
		time.Sleep(2 * time.Second)
		c.SetWorkload(subjectVM, IdleWorkload)
		owner := getVMHosts(c, subjectVM).owner
		target := getAPIHost(c, owner)
		target.EraseData()
		target.Start()
		for start := time.Now(); len(target.GetNode().Disks.GetUsage().Replicas) == 0; time.Sleep(time.Millisecond) {
			if time.Since(start) > restartLimit {
				t.Fatalf("no rebuild began on %s", target.Name)
			}
		}
		c.RequireNoError(owner.MigrateVM(subjectVM, target))
		c.WaitUntilConverged()
		if stats := c.GetVMStats(subjectVM); stats.BootCount != 1 || stats.FailedWriteCount != 0 {
			t.Errorf("statistics are %+v, expected one boot and no failed write", stats)
		}
	})
}

func TestCrashOfGroupLeaderBeforeCutoverDoesNotStretchPause(t *testing.T) {
	runParallelCluster(t, Options{Workload: BusyWorkload, ConfigureNode: disableStandby}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		leader := getVMHosts(c, subjectVM).leader
		if getVMHosts(c, subjectVM).owner == leader {
			moveVM(c, subjectVM, listOtherHosts(c, leader)[0])
		}
		source := getVMHosts(c, subjectVM).owner
		result := make(chan error, 1)
		go func() { result <- source.MigrateVM(subjectVM, listOtherHosts(c, source, leader)[0]) }()
		waitUntilOutgoing(c, source, func(status *supervisor.MigrationStatus) bool { return status.SentBytes > 0 })
		leader.Crash()
		c.RequireNoError(<-result)
		requireShortPacketGaps(c, 50*time.Millisecond, subjectVM)
		c.WaitUntilConverged()
	})
}

// Every round trip to a VM's group takes over 20 ms here, and the resulting preemptions must not block
// each other. A latency that rises later resembles a queue at the local link.
func TestHostIsEvacuatedOverSlowNetwork(t *testing.T) {
	setHighLatency := func(c *Cluster) { c.network.SetLatency(11*time.Millisecond, 12*time.Millisecond) }
	for name, isSlowAtStart := range map[string]bool{"from the start": true, "from the notice": false} {
		t.Run(name, func(t *testing.T) {
			configureNode := func(host *Host, config *agent.NodeConfig) {
				if disableStandby(host, config); isSlowAtStart {
					setHighLatency(host.cluster)
				}
			}
			runParallelCluster(t, Options{ConfigureNode: configureNode}, func(_ *testing.T, c *Cluster) {
				names := createVMs(c, 3)
				source := getVMHosts(c, subjectVM).owner
				for _, name := range names {
					if getVMHosts(c, name).owner != source {
						moveVM(c, name, source)
					}
				}
				setHighLatency(c)
				c.RequireNoError(source.Revoke(testNotice))
				waitUntilReleased(c, testNotice, source)
				source.EraseData()
				restoreCluster(c)
				for _, name := range names {
					requireBootCount(c, name, 1)
				}
			})
		})
	}
}
