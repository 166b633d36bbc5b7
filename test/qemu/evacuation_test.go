//go:build cluster

package qemu

import (
	"bytes"
	"cmp"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/test/sandboxtest"
)

// redisGuest is a VM under redis-benchmark, the dirtier and a client that counts its acknowledged writes.
type redisGuest struct {
	t       testing.TB
	vm      *evacv1.VM
	dirtier *lineClient
	writer  *lineClient
	// The keys from 0 to acknowledgedCount-1 have been acknowledged.
	acknowledgedCount atomic.Int64
	// failures receives the end of the writer and of redis-benchmark.
	failures chan error
}

func connectRedis(t testing.TB, address string) *lineClient {
	t.Helper()
	redis := connectClient(t, address, redisPort)
	waitUntil(t, "Redis has loaded its data", func() error {
		reply, err := redis.exchangeLine("PING")
		return cmp.Or(err, expect(reply == "+PONG", "it answers %s", reply))
	})
	return redis
}

func (f *fixture) startRedisGuests(count int, load workload, flags ...string) []*redisGuest {
	var guests []*redisGuest
	for index := range count {
		guests = append(guests, &redisGuest{t: f.t, vm: f.createGuest(fmt.Sprint("redis-", index), "", flags...), failures: make(chan error, 2)})
	}
	for _, g := range guests {
		g.dirtier, g.writer = startWorkload(f.t, g.vm.Address, load), connectRedis(f.t, g.vm.Address)
		go func() { g.failures <- g.writeKeys() }()
		// redis-benchmark exits when one of its connections breaks.
		benchmark := exec.CommandContext(f.t.Context(), "redis-benchmark", "-h", g.vm.Address, "-c", "10", "-t", "incr", "-n", "1000000000", "--csv")
		go func() {
			output, err := benchmark.CombinedOutput()
			g.failures <- fmt.Errorf("redis-benchmark ended with %w: %s", err, output)
		}()
	}
	for _, g := range guests {
		g.requireProgress()
	}
	return guests
}

func (g *redisGuest) writeKeys() error {
	for index := 0; ; index++ {
		if reply, err := g.writer.exchangeLine("SET key-%d value-%[1]d", index); reply != "+OK" {
			return fmt.Errorf("write %d got %q: %w", index, reply, err)
		}
		g.acknowledgedCount.Add(1)
	}
}

// requireProgress waits until both clients have had more writes acknowledged on their first connections.
func (g *redisGuest) requireProgress() {
	g.t.Helper()
	redis, expectedCount := connectRedis(g.t, g.vm.Address), g.acknowledgedCount.Load()+50
	defer redis.connection.Close()
	counterValues := map[string]bool{}
	waitUntil(g.t, "Redis acknowledges writes", func() error {
		if len(g.failures) > 0 {
			g.t.Fatalf("VM %s: %v", g.vm.Spec.Name, <-g.failures)
		}
		value, err := redis.exchangeLine("GET counter:__rand_int__")
		requireNoError(g.t, err)
		counterValues[value] = true
		return expect(len(counterValues) > 3 && g.acknowledgedCount.Load() > expectedCount, "the counter is %s after %d writes", value, g.acknowledgedCount.Load())
	})
}

func (g *redisGuest) requireAcknowledgedKeys() {
	g.t.Helper()
	redis, count := connectRedis(g.t, g.vm.Address), g.acknowledgedCount.Load()
	const countMatches = "local n = 0 for i = 0, ARGV[1] - 1 do if redis.call('GET', 'key-' .. i) == 'value-' .. i then n = n + 1 end end return n"
	redis.requireReply(fmt.Sprint(":", count), "EVAL %q 0 %d", countMatches, count)
	g.t.Logf("VM %s has all %d acknowledged writes", g.vm.Spec.Name, count)
}

func (f *fixture) requireLiveMigration(g *redisGuest) {
	f.t.Helper()
	vm := f.waitForVM(g.vm.Spec.Name, "runs", isRunning)
	if vm.BootId != g.vm.BootId || vm.Host == sourceHost {
		f.t.Fatalf("VM is %v, expected boot %s on another host", vm, g.vm.BootId)
	}
	g.requireProgress()
	g.dirtier.requireReply("ok", "verify")
	g.requireAcknowledgedKeys()
}

func TestRevocationKeepsRedisClientsConnected(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		f := startFixture(t, gigabit, true)
		guests := f.startRedisGuests(3, workload{filled: 96, workingSet: 16, perSecond: 4})
		_, err := f.api.RevokeHost(t.Context(), &evacv1.RevokeHostRequest{Name: sourceHost, Notice: durationpb.New(2 * time.Minute)})
		requireNoError(t, err)
		waitUntil(t, "the host is released", func() error {
			host := f.getHost(sourceHost).GetHost()
			return expect(host.GetReleased(), "it is %v", host)
		})
		requireNoError(t, f.testbed.Crash(sourceHost))
		for _, g := range guests {
			f.requireLiveMigration(g)
		}
	})
}

// The guest writes faster than the link carries, so its disk and network buffers fault too.
func TestPostcopyKeepsHotGuestIntact(t *testing.T) {
	runForEachMover(t, func(t *testing.T, flag string) {
		f := startFixture(t, gigabit/8, false)
		g := f.startRedisGuests(1, workload{filled: 64, workingSet: 64, perSecond: 200}, flag)[0]
		f.runEvac(0, "vm", "migrate", g.vm.Spec.Name)
		f.requireLiveMigration(g)
		waitUntil(t, "an event reports the post-copy", func() error {
			events := strings.TrimSpace(f.runEvac(0, "events", "--vm", g.vm.Spec.Name))
			return expect(strings.Contains(events[strings.LastIndexByte(events, '\n'):], "post-copy"), "the events are\n%s", events)
		})
	})
}

// The target crashes while the guest is paused, so the guest continues on its source and moves later.
func TestAbortedCutoverResumesGuest(t *testing.T) {
	runForEachMover(t, func(t *testing.T, flag string) {
		const targetHost = "b-1"
		f := startFixture(t, gigabit, false)
		g := f.startRedisGuests(1, workload{filled: 32, workingSet: 8, perSecond: 1}, flag)[0]
		_, err := f.cluster.GetClient(sourceHost).SetFailpoint(t.Context(), &evacv1.SetFailpointRequest{
			Name: "cutover", Armed: true, TargetHosts: []string{targetHost}, MaxHold: durationpb.New(waitTimeout),
		})
		requireNoError(t, err)
		migrate := f.newCommand("vm", "migrate", g.vm.Spec.Name, "--to", targetHost)
		requireNoError(t, migrate.Start())
		waitUntil(t, "the cutover is held", func() error {
			migrations := f.getHost(sourceHost).GetHost().GetMigrations()
			return expect(len(migrations) == 1 && migrations[0].Held, "the migrations are %v", migrations)
		})
		requireNoError(t, f.testbed.Crash(targetHost))
		if err := migrate.Wait(); migrate.ProcessState.ExitCode() != exitConflict {
			t.Fatalf("the migration ended with %v, expected an abort", err)
		}
		g.requireProgress()
		f.runEvac(0, "vm", "migrate", g.vm.Spec.Name, "--to", "c-1")
		f.requireLiveMigration(g)
	})
}

// runForEachMover passes body the flag of evac vm create that selects who moves memory.
func runForEachMover(t *testing.T, body func(t *testing.T, flag string)) {
	t.Parallel()
	for _, mover := range []string{"agent", "qemu"} {
		t.Run(mover, func(t *testing.T) { sandboxtest.RunTest(t, func() { body(t, "--option=migration="+mover) }) })
	}
}

func TestCrashKeepsAcknowledgedRedisWrites(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		f := startFixture(t, gigabit, false)
		guests := f.startRedisGuests(3, workload{filled: 1})
		requireNoError(t, f.testbed.Crash(sourceHost))
		for _, g := range guests {
			f.waitUntilRestarted(g.vm)
			if status := f.waitForConsole(g.vm.Spec.Name, `e2fsck exit status (\d+)\s`); status != "0" {
				t.Fatalf("e2fsck failed after the journal replay:\n%s", f.runEvac(0, "vm", "console", g.vm.Spec.Name, "--log"))
			}
			g.requireAcknowledgedKeys()
		}
	})
}

func TestFrozenInstanceCanNeitherWriteNorSend(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		f := startFixture(t, gigabit, false)
		icmp, err := net.ListenPacket("ip4:icmp", "10.101.0.1")
		requireNoError(t, err)
		var pingCount atomic.Int64
		go func() {
			for buffer := make([]byte, 1500); ; {
				length, _, err := icmp.ReadFrom(buffer)
				if err != nil {
					return
				}
				if bytes.HasPrefix(buffer[:length], []byte{8, 0}) {
					pingCount.Add(1)
				}
			}
		}()
		old := f.createGuest("frozen", "guest_disk=none")
		const writeBlock = "dd of=/dev/vda bs=4k conv=sync oflag=direct status=none"
		f.typeLine("frozen", "ping -q -i 0.1 10.101.0.1 & while :; do echo old | "+writeBlock+" && echo written-$((1+1)); sleep 0.1; done")
		f.waitForConsole("frozen", `(written-2)`)
		waitUntil(t, "the guest sends", func() error { return expect(pingCount.Load() > 0, "no ping has arrived") })
		// The agent would otherwise kill the old guest before it meets the fences.
		_, err = f.cluster.GetClient(sourceHost).SetFailpoint(t.Context(), &evacv1.SetFailpointRequest{Name: "stale-instance", Armed: true, MaxHold: durationpb.New(waitTimeout)})
		requireNoError(t, err)

		resume, err := f.testbed.Pause(sourceHost)
		requireNoError(t, err)
		f.waitUntilRestarted(old)
		f.typeLine("frozen", "echo new | "+writeBlock+" && echo written-$((1+2))")
		f.waitForConsole("frozen", `(written-3)`)
		pingCount.Store(0)
		requireNoError(t, resume())
		waitUntil(t, "the old guest has met both fences", func() error {
			var writeCount int64
			for _, host := range []string{"a-1", "b-1", "c-1", "d-1"} {
				writeCount += f.getHost(host).GetDetail().GetStaleWritesRejected()
			}
			packetCount := f.getHost(gatewayName).GetDetail().GetStalePacketsRejected()
			return expect(writeCount > 0 && packetCount >= 20, "%d writes and %d packets were rejected", writeCount, packetCount)
		})
		f.typeLine("frozen", "echo block-$(dd if=/dev/vda bs=4k count=1 iflag=direct status=none | head -c 3)")
		if content := f.waitForConsole("frozen", `block-([a-z]{3})`); content != "new" || pingCount.Load() > 0 {
			t.Fatalf("the block contains %q and %d pings arrived, expected \"new\" and none", content, pingCount.Load())
		}
	})
}

func TestGuestThatPowersOffDuringItsMigrationStaysStopped(t *testing.T) {
	runForEachMover(t, func(t *testing.T, flag string) {
		f := startFixture(t, gigabit/8, false)
		vm := f.createGuest("db", "guest_disk=none", flag)
		dirtier := startWorkload(t, vm.Address, workload{filled: 64, workingSet: 64, perSecond: 200})
		// QEMU's own stream fails in the pre-copy, and the agent's page installs in the post-copy.
		isStreamed := strings.HasSuffix(flag, "=qemu")
		holdPostcopy := func(isArmed bool) {
			_, err := f.cluster.GetClient(sourceHost).SetFailpoint(t.Context(), &evacv1.SetFailpointRequest{Name: "postcopy", Armed: isArmed, MaxHold: durationpb.New(waitTimeout)})
			requireNoError(t, err)
		}
		holdPostcopy(!isStreamed)
		var output bytes.Buffer
		migrate := f.newCommand("vm", "migrate", "db")
		migrate.Stdout, migrate.Stderr = &output, &output
		requireNoError(t, migrate.Start())
		waitUntil(t, "the migration has reached its phase", func() error {
			migrations := f.getHost(sourceHost).GetHost().GetMigrations()
			return expect(len(migrations) == 1 && (migrations[0].Held || isStreamed && migrations[0].SentBytes > 0), "the migrations are %v", migrations)
		})
		// The remaining pages then take about 30 s, and an idle guest needs few of them to power off.
		_, err := f.testbed.SetLink([]string{sourceHost}, gigabit/64)
		requireNoError(t, err)
		dirtier.requireReply("ok", "dirty 0 0")
		f.typeLine("db", "poweroff --help; echo typed-$((1+1)); read line; poweroff -f")
		f.waitForConsole("db", `(typed-2)`)
		holdPostcopy(false)
		_, err = f.api.WriteConsole(t.Context(), &evacv1.WriteConsoleRequest{Name: "db", Input: []byte("\n")})
		requireNoError(t, err)
		if migrate.Wait() == nil {
			t.Fatalf("the migration ended before the power-off:\n%s", &output)
		}
		f.waitForVM("db", "is stopped", func(vm *evacv1.VM) bool { return vm.State == evacv1.VMState_VM_STATE_STOPPED })
	})
}

func TestStreamedGuestIsNoLargerAfterItsMigration(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		f := startFixture(t, gigabit, false)
		connectRedis(t, f.createGuest("db", "", "--option=migration=qemu", "--memory", "1GiB").Address)
		f.runEvac(0, "vm", "migrate", "db")
		request := &evacv1.PlanEvacuationRequest{Hosts: []string{f.waitForVM("db", "runs", isRunning).Host}, Notice: durationpb.New(time.Minute)}
		// The target counts its pages only after the command has returned.
		for end := time.Now().Add(15 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
			plan, err := f.api.PlanEvacuation(t.Context(), request)
			requireNoError(t, err)
			if byteCount := plan.Hosts[0].TransferBytes; byteCount < 32<<20 || byteCount > 512<<20 {
				t.Fatalf("the plan sends %d bytes of a guest that uses about 150 MiB", byteCount)
			}
		}
	})
}
