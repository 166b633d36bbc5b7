package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/liveness"
	"evac/internal/control/health"
	"evac/internal/network/transport/simnet"
)

var (
	starvedProcess = simnet.Slowdown{StallPeriod: 1050 * time.Millisecond}
	lossyLink      = simnet.Slowdown{LossFraction: 0.3}
)

// planSlowHost starves a host, or loses or delays its packets, and may delay its syncs too. It permits restarts, because
// other faults of the episode can silence the host's few messages.
func (e *episode) planSlowHost() {
	host, duration, syncDelay := e.drawHost(), e.drawDuration(2*maxOutage), drawElement(e, []time.Duration{0, e.drawDuration(time.Second)})
	slowdown := drawElement(e, []simnet.Slowdown{
		{StallPeriod: e.drawDuration(3 * time.Second)}, {LossFraction: e.random.Float64() / 2}, {DatagramDelay: e.drawDuration(8 * time.Second)},
	})
	e.addAction(func() {
		host.AllowRestarts()
		host.SetSlowdown(slowdown)
		host.SetStorageFault(StorageFault{SyncDelay: syncDelay})
		time.Sleep(duration)
		host.SetSlowdown(simnet.Slowdown{})
		host.SetStorageFault(StorageFault{})
	})
}

func countLogLines(c *Cluster, host *Host, message string) (count int) {
	for line := range strings.Lines(string(c.log.copyBytes())) {
		if strings.Contains(line, message) && slices.Contains(strings.Fields(line), "host="+host.Name) {
			count++
		}
	}
	return count
}

func waitUntilSlow(c *Cluster, host *Host, timeout time.Duration) {
	c.t.Helper()
	c.WaitUntil(timeout, func() error {
		if conditions := host.GetNode().Health.ListConditions(); !slices.ContainsFunc(conditions, func(condition health.Condition) bool { return condition.Kind == health.KindHostSlow }) {
			return fmt.Errorf("%s has the conditions %v, expected host_slow", host.Name, conditions)
		}
		return nil
	})
}

func TestSlowHostGetsNoNewWorkAndItsVMsLeaveLive(t *testing.T) {
	t.Parallel()
	for name, slowdown := range map[string]simnet.Slowdown{"starved": starvedProcess, "lossy": lossyLink} {
		t.Run(name, func(t *testing.T) {
			runParallelCluster(t, Options{HostCount: 7, GroupSize: 5}, func(t *testing.T, c *Cluster) {
				host, names := createVMsOnOpenHost(c)
				host.SetSlowdown(slowdown)
				waitUntilSlow(c, host, detectionLimit)
				// The first seconds of a loss cannot be told from the failure of one peer.
				const removalMessage = "removed unresponsive disk replicas"
				observer, earlyRemovalCount := getAPIHost(c, host), countLogLines(c, host, removalMessage)
				c.WaitUntil(20*time.Second, func() error {
					if count := host.GetNode().Groups.GetStats().LeaderCount; count > 0 {
						return fmt.Errorf("the slow host leads %d groups, expected 0", count)
					}
					return checkCondition(c, observer, host, health.KindHostSlow)
				})
				for index := range 4 {
					name := fmt.Sprint("new-", index)
					c.RequireNoError(observer.CreateVM(&evacv1.VMSpec{Name: name}))
					vm, err := observer.GetVM(name)
					c.RequireNoError(err)
					if vm.Host == host.Name || slices.ContainsFunc(vm.DiskReplicas, func(replica *evacv1.DiskReplica) bool { return replica.Host == host.Name }) {
						t.Errorf("VM %s is on %s with the replicas %v, expected neither on the slow host", name, vm.Host, vm.DiskReplicas)
					}
				}
				waitUntilServed(c, names, time.Now().Add(3*time.Minute), listOtherHosts(c, host)...)
				if count := countLogLines(c, host, removalMessage) - earlyRemovalCount; count > 0 {
					t.Errorf("the slow writer has removed healthy replicas %d times, expected 0", count)
				}
				c.Heal()
				waitUntilHealthy(c)
				c.WaitUntilConverged()
				for _, name := range names {
					requireBootCount(c, name, 1)
				}
			})
		})
	}
}

func TestNoVMMovesAndCreationsSucceedWhileAllHostsAreSlow(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
		createVMs(c, 3)
		faultTime := time.Now()
		for _, host := range c.ListHosts() {
			host.SetSlowdown(simnet.Slowdown{LossFraction: 0.2})
		}
		for _, host := range c.ListHosts() {
			waitUntilSlow(c, host, 30*time.Second)
		}
		time.Sleep(90 * time.Second)
		c.RequireNoError(getAPIHost(c).CreateVM(&evacv1.VMSpec{Name: "new"}))
		c.Heal()
		waitUntilHealthy(c)
		if count := countEventsSince(c, faultTime, "migrated", "evicted"); count > 0 {
			t.Errorf("%d VMs were moved or evicted, expected 0", count)
		}
	})
}

func TestNoVMRestartsAndCreationsSucceedAfterAnOverloadOfAllLinks(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5, HostCount: 9}, func(t *testing.T, c *Cluster) {
		names := createVMs(c, 18)
		faultTime := time.Now()
		// The links keep their packet limit, so that the agents' own traffic can prolong the overload.
		for _, queueDelay := range []time.Duration{time.Second, 0} {
			for _, host := range c.ListHosts() {
				host.SetSlowdown(simnet.Slowdown{PacketsPerSecond: 300, MinQueueDelay: queueDelay})
			}
			time.Sleep(20 * time.Second)
		}
		for _, host := range c.ListHosts() {
			if congestion := host.process.Load().node.Health.Transport.GetCongestion(); congestion.IsCongested() {
				t.Errorf("%s has %+v 20 s after the overload, expected no congestion", host.Name, congestion)
			}
		}
		c.RequireNoError(getAPIHost(c).CreateVM(&evacv1.VMSpec{Name: "new"}))
		c.Heal()
		waitUntilHealthy(c)
		if count := countEventsSince(c, faultTime, "migrated", "evicted"); count > 0 {
			t.Errorf("%d VMs were moved or evicted, expected 0", count)
		}
		for _, name := range names {
			requireBootCount(c, name, 1)
		}
	})
}

func TestHostWithAlwaysLateReplicasIsDrained(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(_ *testing.T, c *Cluster) {
		name := createVMs(c, 1)[0]
		hosts := getVMHosts(c, name)
		slowHost := slices.DeleteFunc(hosts.replicas, func(host *Host) bool { return host == hosts.owner })[0]
		slowHost.SetStorageFault(StorageFault{SyncDelay: 400 * time.Millisecond})
		waitUntilSlow(c, slowHost, 40*time.Second)
		c.WaitUntil(90*time.Second, func() error {
			if slices.Contains(getVMHosts(c, name).replicas, slowHost) {
				return fmt.Errorf("%s still has a replica of VM %s", slowHost.Name, name)
			}
			return nil
		})
		requireBootCount(c, name, 1)
	})
}

// Most syncs of the host are fast, so replicalag.Detector finds no lag there.
func TestHostWhoseReplicasKeepLeavingTheirLogsGetsNoNewOnes(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5, Workload: BusyWorkload}, func(_ *testing.T, c *Cluster) {
		name := createVMs(c, 1)[0]
		hosts := getVMHosts(c, name)
		slowHost := slices.DeleteFunc(hosts.replicas, func(host *Host) bool { return host == hosts.owner })[0]
		delaySyncs := func() {
			slowHost.SetStorageFault(StorageFault{AreReplicasStalled: true})
			time.Sleep(1300 * time.Millisecond)
			slowHost.SetStorageFault(StorageFault{})
			time.Sleep(6 * time.Second)
		}
		delaySyncs()
		if conditions := slowHost.GetNode().Health.ListConditions(); len(conditions) > 0 {
			c.t.Fatalf("%s has the conditions %v after one delay", slowHost.Name, conditions)
		}
		for range 3 {
			delaySyncs()
		}
		waitUntilSlow(c, slowHost, time.Second)
		for index := range 3 {
			added := fmt.Sprint("added-", index)
			c.RequireNoError(getAPIHost(c).CreateVM(&evacv1.VMSpec{Name: added}))
			if slices.Contains(getVMHosts(c, added).replicas, slowHost) {
				c.t.Errorf("%s has received a replica of VM %s", slowHost.Name, added)
			}
		}
		requireBootCount(c, name, 1)
	})
}

func TestOwnerWithDelayedHeartbeatsKeepsServing(t *testing.T) {
	runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
		host, names := createVMsOnOpenHost(c)
		host.SetSlowdown(simnet.Slowdown{DatagramDelay: time.Minute})
		time.Sleep(12 * time.Second)
		c.Heal()
		c.WaitUntilConverged()
		for _, name := range names {
			if stats := c.GetVMStats(name); stats.BootCount != 1 || stats.MaxPacketGap > time.Second {
				t.Errorf("VM %s has %+v, expected one boot and no gap above 1s", name, stats)
			}
		}
	})
}

func TestStarvedOwnerKeepsItsVMsThroughLongStallsButNotThroughACrash(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(_ *testing.T, c *Cluster) {
		host, names := createVMsOnOpenHost(c)
		host.SetSlowdown(starvedProcess)
		waitUntilSlow(c, host, detectionLimit)
		host.SetSlowdown(simnet.Slowdown{StallPeriod: 10 * time.Second})
		time.Sleep(14 * time.Second)
		requireBootCount(c, names[0], 1)
		host.Crash()
		waitUntilBootCount(c, names[0], 2, 5*time.Second)
		restoreCluster(c)
	})
}

func TestSignsOfLifePostponeRestartOnlyWhileTheyLast(t *testing.T) {
	t.Parallel()
	const crashDelay = 8 * time.Second
	for name, test := range map[string]struct {
		crashes            bool
		minDelay, maxDelay time.Duration
	}{
		"lasting delay":      {false, liveness.FailureTimeout + liveness.MaxLifeExtension, 21 * time.Second},
		"crash during delay": {true, crashDelay, crashDelay + 5*time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
				// An owner that leads the VM's groups needs no heartbeats to keep serving.
				names := createVMs(c, 1)
				host := getAPIHost(c, getVMHosts(c, names[0]).voters...)
				moveVM(c, names[0], host)
				c.WaitUntilConverged()
				faultTime := time.Now()
				host.AllowRestarts()
				host.SetSlowdown(simnet.Slowdown{DatagramDelay: time.Minute})
				if time.Sleep(crashDelay); test.crashes {
					host.Crash()
				}
				waitUntilBootCount(c, names[0], 2, time.Until(faultTime.Add(test.maxDelay)))
				if delay := time.Since(faultTime); delay < test.minDelay {
					t.Errorf("the VM has restarted after %v, expected at least %v", delay, test.minDelay)
				}
				restoreCluster(c)
			})
		})
	}
}

func TestIntermittentGatewayStartsOneEvacuation(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
		host, _ := createVMsOnOpenHost(c)
		for range 5 {
			cutFromGateways(c, c.gateways[:1], host)
			time.Sleep(7 * time.Second)
			c.Heal()
			time.Sleep(time.Second)
		}
		if count := countLogLines(c, host, "gateway_unreachable:evacuated"); count != 1 {
			t.Errorf("the host has started %d evacuations, expected 1", count)
		}
	})
}
