//go:build cluster

package qemu

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/testing/drill/scenario"
	"evac/internal/testing/drill/testbed"
	"evac/internal/testing/knownbug"
	"evac/test/sandboxtest"
)

var allHosts = []string{"a-1", "b-1", "c-1", apiHost}

// killAgents returns a function that starts them again.
func (f *fixture) killAgents(hosts ...string) (restart func() error) {
	restart, err := f.testbed.InjectFault(hosts, testbed.PartialFault{Action: scenario.ActionKillAgent})
	requireNoError(f.t, err)
	return restart
}

func (f *fixture) restartAgents(hosts ...string) {
	restart := f.killAgents(hosts...)
	time.Sleep(scenario.AgentRestartDelay / 2)
	requireNoError(f.t, restart())
}

// requireSameBoot returns the VM when it runs and no migration is in progress.
func (f *fixture) requireSameBoot(g *redisGuest) *evacv1.VM {
	f.t.Helper()
	g.requireProgress()
	waitUntil(f.t, "one host has a guest", func() error {
		guestCount := 0
		for _, name := range allHosts {
			response, err := f.cluster.GetClient(name).GetHost(f.t.Context(), &evacv1.GetHostRequest{})
			if err != nil {
				return err
			}
			guestCount += len(response.GetDetail().GetInstances()) + len(response.GetHost().GetMigrations())
		}
		return expect(guestCount == 1, "there are %d guests and migrations", guestCount)
	})
	vm := f.waitForVM(g.vm.Spec.Name, "runs", isRunning)
	if vm.BootId != g.vm.BootId {
		f.t.Fatalf("VM is %v, expected boot %s", vm, g.vm.BootId)
	}
	g.dirtier.requireReply("ok", "verify")
	return vm
}

// startHeldMigration returns the target of a migration from source that the failpoint holds.
func (f *fixture) startHeldMigration(vm, source, failpoint string) string {
	target := map[string]string{"a-1": "b-1", "b-1": "c-1", "c-1": "a-1"}[source]
	_, err := f.cluster.GetClient(source).SetFailpoint(f.t.Context(), &evacv1.SetFailpointRequest{Name: failpoint, Armed: true, MaxHold: durationpb.New(2 * time.Second)})
	requireNoError(f.t, err)
	migrate := f.newCommand("vm", "migrate", vm, "--to", target)
	requireNoError(f.t, migrate.Start())
	go func() { _ = migrate.Wait() }() // The command may lose its agent.
	waitUntil(f.t, "the migration is held", func() error {
		migrations := f.getHost(source).GetHost().GetMigrations()
		return expect(len(migrations) == 1 && migrations[0].Held, "the migrations are %v", migrations)
	})
	return target
}

// The guest writes faster than the link carries, so each migration that commits is a post-copy.
func TestGuestOutlivesItsAgentsInEachPhase(t *testing.T) {
	t.Parallel()
	for _, killedAgents := range []string{"source", "target", "all"} {
		t.Run(killedAgents, func(t *testing.T) {
			sandboxtest.RunTest(t, func() {
				f := startFixture(t, gigabit/2, false)
				g := f.startRedisGuests(1, workload{filled: 64, workingSet: 64, perSecond: 200})[0]
				source := sourceHost
				for _, phase := range []string{"precopy", "cutover", "postcopy"} {
					target := f.startHeldMigration(g.vm.Spec.Name, source, phase)
					f.restartAgents(map[string][]string{"source": {source}, "target": {target}, "all": allHosts}[killedAgents]...)
					if source = f.requireSameBoot(g).Host; phase == "postcopy" && source != target {
						t.Fatalf("the VM is on %s after a committed post-copy to %s", source, target)
					}
				}
				// The memory of a former post-copy target still faults, and its next migration needs dirty tracking.
				f.restartAgents(allHosts...)
				f.requireSameBoot(g)
				f.runEvac(0, "vm", "migrate", g.vm.Spec.Name)
				f.requireSameBoot(g)
				g.requireAcknowledgedKeys()
			})
		})
	}
}

func TestOrphanEndsAfterItsFailover(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		f := startFixture(t, gigabit, false)
		g := f.startRedisGuests(1, workload{filled: 1})[0]
		pid := int(f.getHost(sourceHost).GetDetail().GetInstances()[0].Pid)
		restart := f.killAgents(sourceHost)
		f.waitUntilRestarted(g.vm)
		requireNoError(t, syscall.Kill(pid, 0))
		requireNoError(t, restart())
		waitUntil(t, "the orphan has ended", func() error { return expect(syscall.Kill(pid, 0) != nil, "process %d exists", pid) })
		g.requireAcknowledgedKeys()
		if log := f.runEvac(0, "events", "--vm", g.vm.Spec.Name); strings.Count(log, "restarted") != 1 {
			t.Fatalf("the events are\n%s\nexpected one restart", log)
		}
	})
}

func TestStreamedGuestOutlivesItsAgentsBeforeTheCommit(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		f := startFixture(t, gigabit, false)
		g := f.startRedisGuests(1, workload{filled: 32, workingSet: 8, perSecond: 1}, "--option=migration=qemu")[0]
		source := sourceHost
		for _, phase := range []string{"precopy", "cutover"} {
			f.startHeldMigration(g.vm.Spec.Name, source, phase)
			f.restartAgents(allHosts...)
			source = f.requireSameBoot(g).Host
		}
		f.runEvac(0, "vm", "migrate", g.vm.Spec.Name)
		f.restartAgents(allHosts...)
		f.requireSameBoot(g)
		g.requireAcknowledgedKeys()
	})
}

func TestGuestThatPowersOffWithoutAnAgentStaysStopped(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		f := startFixture(t, gigabit, false)
		f.createGuest("leaving", "guest_disk=none")
		f.typeLine("leaving", "echo typed-$((1+1)); sleep 2; poweroff -f")
		f.waitForConsole("leaving", `(typed-2)`)
		// No failover happens while all agents are down.
		restart := f.killAgents(allHosts...)
		time.Sleep(5 * time.Second) // QEMU does not exit until its devices are served.
		requireNoError(t, restart())
		f.waitForVM("leaving", "is stopped", func(vm *evacv1.VM) bool { return vm.State == evacv1.VMState_VM_STATE_STOPPED })
	})
}

// hasMigratedAfter reports whether an event shows a complete migration to an epoch above that of previous.
func (f *fixture) hasMigratedAfter(previous *evacv1.VM) bool {
	response, _ := f.api.ListEvents(f.t.Context(), &evacv1.ListEventsRequest{Vm: previous.Spec.Name}) // Callers poll.
	return slices.ContainsFunc(response.GetEvents(), func(event *evacv1.Event) bool { return event.Type == "migrated" && event.Epoch > previous.Epoch })
}

// The guest writes faster than the link carries, so each migration is a post-copy of several seconds.
func TestStreamedPostcopyOutlastsACutLinkAndEndsWithItsAgent(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		f := startFixture(t, gigabit/8, false)
		g := f.startRedisGuests(1, workload{filled: 64, workingSet: 64, perSecond: 200}, "--option=migration=qemu")[0]
		target := f.startHeldMigration(g.vm.Spec.Name, sourceHost, "postcopy")
		heal, err := f.testbed.InjectFault([]string{sourceHost}, testbed.PartialFault{Action: scenario.ActionCutPair, Peers: []string{target}})
		requireNoError(t, err)
		moved := f.requireSameBoot(g)
		if moved.Host != target {
			t.Fatalf("the VM is on %s after a committed post-copy to %s", moved.Host, target)
		}
		requireNoError(t, heal())
		f.startHeldMigration(g.vm.Spec.Name, target, "postcopy")
		f.restartAgents(target)
		vm := f.waitForVM(g.vm.Spec.Name, "runs after its migration", func(vm *evacv1.VM) bool {
			return isRunning(vm) && (vm.BootId != g.vm.BootId || f.hasMigratedAfter(moved))
		})
		knownbug.ExpectFailure(t, "agent-restart-in-streamed-postcopy", func(t testing.TB) {
			if vm.BootId != g.vm.BootId {
				t.Errorf("the VM has boot %s, expected %s", vm.BootId, g.vm.BootId)
			}
		})
	})
}
