//go:build cluster

package qemu

import (
	"errors"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/vm/driver"
	"evac/test/sandboxtest"
)

const (
	reloadWatchdog = "outw 0x660 1"
	// startWatchdog clears the chipset's NO_REBOOT bit and sets a timeout of 3.6 s, as Linux's iTCO_wdt would.
	startWatchdog = "devmem 0xfed1f410 32 0 && outw 0x672 3 && outw 0x668 0 && " + reloadWatchdog
)

// requireRestart calls injectFault, and waits until Redis answers after a restart with the event that pattern matches.
func (f *fixture) requireRestart(pattern string, injectFault func()) {
	f.t.Helper()
	previous := f.waitForVM("db", "runs", isRunning)
	connectRedis(f.t, previous.Address)
	injectFault()
	faultTime := time.Now()
	f.waitForVM("db", "has restarted", func(vm *evacv1.VM) bool { return isRunning(vm) && vm.BootId != previous.BootId })
	restartDelay := time.Since(faultTime)
	connectRedis(f.t, previous.Address)
	f.t.Logf("%s: restarted after %v, answered after %v", pattern, restartDelay, time.Since(faultTime))
	waitUntil(f.t, "an event names the cause", func() error {
		events := f.runEvac(0, "events", "--type", "evicted")
		return expect(regexp.MustCompile(pattern).MatchString(events), "the events are\n%s", events)
	})
}

func TestPanicIsDetectedWithAndWithoutDriver(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		f := startFixture(t, gigabit, false)
		f.createGuest("db", "panic=0")
		// Only pvpanic can report a panic that ends in a reboot.
		f.requireRestart("guest_panic.*sysrq triggered crash", func() { f.typeLine("db", "sysctl kernel.panic=-1; echo c >/proc/sysrq-trigger") })
		f.requireRestart("(?s)(guest_panic.*sysrq triggered crash.*){2}", func() { f.typeLine("db", "rmmod pvpanic_mmio && echo c >/proc/sysrq-trigger") })
	})
}

func TestExpiredWatchdogAndFrozenQEMUCauseRestarts(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		f := startFixture(t, gigabit, false)
		f.createGuest("db", "")
		f.requireRestart("guest_watchdog.*3.6s", func() { f.typeLine("db", startWatchdog) })
		f.requireRestart("guest_unresponsive", func() {
			instances := f.getHost(f.waitForVM("db", "runs", isRunning).Host).GetDetail().GetInstances()
			requireNoError(t, expect(len(instances) == 1 && instances[0].Pid > 0, "the instances are %v, expected one with a process", instances))
			requireNoError(t, syscall.Kill(int(instances[0].Pid), syscall.SIGSTOP))
		})
	})
}

func TestProbesPassAcrossMigrationUntilServiceFails(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		f := startFixture(t, gigabit, false)
		vm := f.createGuest("db", "", "--probe-port", "80", "--probe-http-path", "/health")
		f.typeLine("db", "head -c 9000 /bin/busybox >/tmp/health; httpd -f -vv -h /tmp &")
		f.runEvac(0, "vm", "migrate", "db")
		f.waitForConsole("db", `(?s)(response:200.*){4}`)
		f.waitForVM("db", "has its first boot", func(current *evacv1.VM) bool { return current.BootId == vm.BootId })
		f.requireRestart("probe_failure.*HTTP status 404", func() { f.typeLine("db", "rm /tmp/health") })

		f.runEvac(0, "vm", "update", "db", "--probe-port", redisPort, "--probe-http-path", "", "--probe-start-timeout", "2m")
		f.requireRestart("probe_failure.*6379.*refused", func() { f.typeLine("db", "sleep 3; killall redis-server") })
	})
}

func TestLateWatchdogReloadAndPrintedPanicAreNoFailures(t *testing.T) {
	m := bootMachine(t, "agent")
	checker := m.guest.(driver.HealthChecker)
	typeLine := func(line string) { requireNoError(t, m.guest.(driver.Console).WriteConsole([]byte(line+"\n"))) }
	waitForExpiry := func(expected bool) {
		waitUntil(t, "the watchdog changes its state", func() error {
			err := checker.CheckHealth(t.Context())
			_, hasExpired := errors.AsType[*driver.WatchdogError](err)
			return expect(hasExpired == expected, "CheckHealth returns %v", err)
		})
	}
	typeLine(startWatchdog)
	waitForExpiry(true)
	typeLine("while sleep 0.5; do " + reloadWatchdog + "; done &")
	waitForExpiry(false)
	typeLine("kill $!")
	waitForExpiry(true)
	typeLine(`outw 0x668 0x800; echo "---[ end Kernel panic - not syncing: log $((6 * 7)) ]---"; sleep 1000`)
	m.waitForConsole("log 42 ]---")
	requireNoError(t, checker.CheckHealth(t.Context()))
}

func TestFailureThatPrecedesAnAgentRestartIsDetected(t *testing.T) {
	for pattern, test := range map[string]struct {
		line  string
		delay time.Duration
	}{
		// The watchdog expires after 9.6 s, and the agent acts after another 9.6 s.
		"guest_watchdog":               {strings.Replace(startWatchdog, "0x672 3", "0x672 8", 1), 13 * time.Second},
		"guest_panic.*sysrq triggered": {"rmmod pvpanic_mmio && echo c >/proc/sysrq-trigger", time.Second},
	} {
		t.Run(pattern[:11], func(t *testing.T) {
			sandboxtest.RunTest(t, func() {
				f := startFixture(t, gigabit, false)
				vm := f.createGuest("db", "panic=0", "--failover-timeout", "1m")
				f.requireRestart(pattern, func() {
					f.typeLine("db", test.line)
					time.Sleep(test.delay)
					f.restartAgents(vm.Host)
				})
			})
		})
	}
}
