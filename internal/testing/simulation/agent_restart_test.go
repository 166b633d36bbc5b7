package simulation

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/failpoint"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
)

const agentRestartDelay = time.Second

func restartAgents(outage time.Duration, hosts ...*Host) {
	for _, host := range hosts {
		host.KillAgent()
	}
	time.Sleep(outage)
	var starts sync.WaitGroup
	for _, host := range hosts {
		starts.Go(host.Start)
	}
	starts.Wait()
}

// planAgentKills permits restarts only after a long outage.
func (e *episode) planAgentKills() {
	hosts, outage := e.ListHosts(), e.drawDuration(agentRestartDelay)
	if e.drawOneIn(2) {
		hosts = []*Host{e.drawHost(), e.drawHost()}
	}
	isLong := e.drawOneIn(3)
	if isLong {
		outage = e.drawOutage()
	}
	e.addAction(func() {
		for _, host := range hosts {
			if isLong {
				host.AllowRestarts()
			}
		}
		restartAgents(outage, hosts...)
	})
	e.planMigration()
}

func TestPostcopySurvivesRepeatedRestartsOfAllAgents(t *testing.T) {
	runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
		createVMs(c, 3)
		setWorkload(c, subjectVM, HotWorkload)
		source := getVMHosts(c, subjectVM).owner
		target := getAPIHost(c, source)
		source.SetFailpoint(failpoint.Postcopy, &failpoint.Rule{MaxHold: time.Minute})
		c.tasks.Go(func() { _ = target.MigrateVM(subjectVM, target) }) // The call loses its agent.
		c.WaitUntil(time.Minute, func() error {
			if hosts := c.ListGuestHosts(subjectVM); len(hosts) != 1 || hosts[0] != target {
				return errors.New("the guest does not run on the target")
			}
			return nil
		})
		// The later kills interrupt the adoption at different steps.
		for _, uptime := range []time.Duration{0, 300 * time.Millisecond, 1500 * time.Millisecond} {
			restartAgents(agentRestartDelay/2, c.ListHosts()...)
			time.Sleep(uptime)
		}
		c.SetWorkload(subjectVM, IdleWorkload)
		restoreCluster(c)
		requireBootCount(c, subjectVM, 1)
		if owner := getVMHosts(c, subjectVM).owner; owner != target {
			t.Fatalf("%s owns the VM, expected %s", owner.Name, target.Name)
		}
	})
}

func TestOrphanOfAbsentAgentIsFencedAndFreed(t *testing.T) {
	runParallelCluster(t, Options{}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		owner := getVMHosts(c, subjectVM).owner
		owner.AllowRestarts()
		owner.KillAgent()
		waitUntilBootCount(c, subjectVM, 2, outageDuration)
		owner.Start()
		restoreCluster(c)
		requireBootCount(c, subjectVM, 2)
	})
}

func TestAgentThatKeepsCrashingLosesItsGuests(t *testing.T) {
	runParallelCluster(t, Options{}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		owner := getVMHosts(c, subjectVM).owner
		for index := range 10 {
			if index == 5 {
				requireBootCount(c, subjectVM, 1)
				c.AllowRestart(subjectVM)
			}
			restartAgents(agentRestartDelay/2, owner)
			time.Sleep(time.Second)
		}
		requireBootCount(c, subjectVM, 2)
	})
}

// The goroutines of a killed agent still run in the simulation, and see their guests end. The owner leads the VM's
// group here, so it appends a release of the epoch to its own log without the network. Its successor must not find that.
func TestKilledAgentCannotReleaseEpochOfItsOrphan(t *testing.T) {
	runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		owner := getVMHosts(c, subjectVM).leader
		moveVM(c, subjectVM, owner)
		if hosts := getVMHosts(c, subjectVM); hosts.owner != owner || hosts.leader != owner {
			t.Fatalf("the owner is %s and the leader %s, expected %s for both", hosts.owner.Name, hosts.leader.Name, owner.Name)
		}
		owner.stopProcessLocked(owner.process.Swap(nil), 100, func(p *process, captureFiles func()) {
			c.oracle.recordAgentKill(p, captureFiles)
			time.Sleep(time.Millisecond) // The killed agent runs until it blocks.
		})
		// Without another leader in the meantime, the owner's log is the longest.
		restartAgents(agentRestartDelay/2, c.ListHosts()...)
		restoreCluster(c)
		requireBootCount(c, subjectVM, 1)
	})
}

func TestAgentAdoptsTwoMembersOfOneAntiAffinityGroup(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3}, func(_ *testing.T, c *Cluster) {
		owner, names := c.ListHosts()[0], []string{"first", "second"}
		// The keeper has the group with which a guest started.
		for _, name := range names {
			createVMsOn(c, owner, &evacv1.VMSpec{Name: name, AntiAffinityGroup: "lobby"})
			updateVMSpec(c, name, func(spec *evacv1.VMSpec) { spec.AntiAffinityGroup = name })
			time.Sleep(time.Second)
		}
		restartAgents(agentRestartDelay/2, owner)
		time.Sleep(restartLimit)
		for _, name := range names {
			requireBootCount(c, name, 1)
		}
	})
}

func TestGuestThatNoLongerFitsItsHostRestartsWithTheTrueCause(t *testing.T) {
	var isShrunk atomic.Bool
	options := Options{GroupSize: 3, ConfigureMember: func(member *membership.Member) {
		if isShrunk.Load() {
			member.MemoryBytes = DefaultMemoryBytes / 2
		}
	}}
	runParallelCluster(t, options, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		c.AllowRestart(subjectVM)
		isShrunk.Store(true)
		restartAgents(agentRestartDelay/2, getVMHosts(c, subjectVM).owner)
		waitUntilEvent(c, subjectVM, vmrecord.EventRestarted, vmrecord.CauseAgentRestart)
	})
}

func TestPostcopyAwaitsItsSourceForTheFailoverTimeout(t *testing.T) {
	const timeout = 30 * time.Second
	for outage, bootCount := range map[time.Duration]int{timeout / 2: 1, timeout + restartLimit: 2} {
		t.Run(outage.String(), func(t *testing.T) {
			runParallelCluster(t, Options{GroupSize: 5}, func(_ *testing.T, c *Cluster) {
				source, _, result := holdPostcopy(c)
				updateVMSpec(c, subjectVM, func(spec *evacv1.VMSpec) { spec.FailoverTimeout = durationpb.New(timeout) })
				time.Sleep(time.Second)
				c.AllowRestart(subjectVM)
				source.KillAgent()
				<-result
				time.Sleep(outage)
				requireBootCount(c, subjectVM, bootCount)
				restoreCluster(c)
				requireBootCount(c, subjectVM, bootCount)
			})
		})
	}
}
