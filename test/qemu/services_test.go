//go:build cluster

package qemu

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/route/directory"
	"evac/internal/testing/drill/testbed"
	"evac/test/sandboxtest"
)

// watchWarnings prints each response of the router.
const watchWarnings = `(v=; while :; do r=$(wget -qO- http://169.254.0.1/v1/state?after=$v); echo "$r"; v=$(echo "$r" | cut -d'"' -f4); done) &`

// runInGuest returns the first line of the output of command, or "failed".
func (f *fixture) runInGuest(name, command string) string {
	f.t.Helper()
	marker := time.Now().UnixNano()
	f.typeLine(name, fmt.Sprintf(`echo "%d$((1-1)):$( (%s || echo failed) 2>/dev/null | head -n 1):"`, marker, command))
	return strings.TrimSpace(f.waitForConsole(name, fmt.Sprintf(`%d0:([^:]*):`, marker)))
}

var dnsAddress = directory.GetServerAddress(testbed.VMNetwork)

// openFlow returns a UDP socket that no rule admits to the dirtier's echo port, but to which the guest has sent from there.
func openFlow(f *fixture, vm *evacv1.VM) net.Conn {
	flow, err := net.Dial("udp", net.JoinHostPort(vm.Address, dirtierPort))
	requireNoError(f.t, err)
	if exchangeEcho(flow) == nil {
		f.t.Fatal("the guest has answered a datagram that no rule admits")
	}
	connectClient(f.t, vm.Address, dirtierPort).requireReply("ok", "greet %s", flow.LocalAddr())
	requireEcho(f.t, flow)
	return flow
}

func exchangeEcho(flow net.Conn) error {
	message, buffer := fmt.Sprint(time.Now().UnixNano()), make([]byte, 64)
	_, err := flow.Write([]byte(message))
	for length := 0; err == nil && string(buffer[:length]) != message; {
		_ = flow.SetReadDeadline(time.Now().Add(time.Second))
		length, err = flow.Read(buffer)
	}
	return err
}

func requireEcho(t testing.TB, flow net.Conn) {
	t.Helper()
	waitUntil(t, "the guest's UDP flow is admitted", func() error { return exchangeEcho(flow) })
}

func TestIngressRulesAndNamesFollowVM(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		f := startFixture(t, gigabit, false)
		db := f.createGuest("db", "", "--ingress", "tcp/"+dirtierPort+" from 10.101.0.0/16", "--ingress", "tcp/"+redisPort+" from app=web")
		f.runEvac(0, "vm", "create", "web", "--label", "app=web", "--ingress", "none", "--driver", "qemu", "--memory", "320MiB", "--disk", "128MiB",
			"--option", "kernel=vmlinuz", "--option", "initramfs=initramfs", "--option", "append=console=ttyS0 quiet guest_disk=none")
		if f.waitForVM("web", "runs", isRunning).Host != apiHost {
			f.runEvac(0, "vm", "migrate", "web", "--to", apiHost)
		}
		pingRedis := "(echo PING; sleep 1) | timeout 5 nc db.vm.evac.internal " + redisPort + " | grep PONG"
		f.typeLine("web", fmt.Sprint("echo nameserver ", dnsAddress, " >/etc/resolv.conf"))
		requireRules := func() {
			t.Helper()
			waitUntil(t, "the labeled VM reaches Redis by name", func() error {
				reply := f.runInGuest("web", strings.Replace(pingRedis, "db.vm.evac.internal", "$(nslookup -type=a db.vm.evac.internal | awk '/^Address/ {a=$2} END {print a}')", 1))
				return expect(reply == "+PONG", "it gets %q", reply)
			})
			if connection, err := net.DialTimeout("tcp", net.JoinHostPort(db.Address, redisPort), time.Second); err == nil {
				t.Fatalf("a client has connected to %s", connection.RemoteAddr())
			}
			if reply := f.runInGuest("web", "(echo verify; sleep 1) | timeout 1 nc "+db.Address+" "+dirtierPort+" | grep ."); reply != "failed" {
				t.Fatalf("a VM outside the range got %q", reply)
			}
		}
		dirtier := startWorkload(t, db.Address, workload{filled: 1})
		requireRules()

		flow := openFlow(f, db)
		f.typeLine("db", watchWarnings)
		f.waitForConsole("db", `"state":"(running|moved)"`)

		for _, target := range []string{"b-1", "c-1"} {
			f.runEvac(0, "vm", "migrate", "db", "--to", target)
			startTime := time.Now()
			f.waitForConsole("db", `"state":"(moved)","vm":"db","host":"`+target)
			t.Logf("the guest printed its move %v after the migration", time.Since(startTime))
			dirtier.requireReply("ok", "verify")
			requireEcho(t, flow)
		}
		f.waitForConsole("db", `"state":"(move_coming)"`)
		requireRules()
		f.restartAgents("c-1")
		dirtier.requireReply("ok", "verify")
		requireEcho(t, flow)
		requireRules()

		db = f.waitForVM("db", "runs", isRunning)
		requireNoError(t, f.testbed.Crash("c-1"))
		f.waitUntilRestarted(db)
		startWorkload(t, db.Address, workload{filled: 1})
		requireRules()
		f.runEvac(0, "vm", "update", "web", "--remove-label", "app")
		waitUntil(t, "the VM without the label is refused", func() error {
			reply := f.runInGuest("web", strings.Replace(pingRedis, "db.vm.evac.internal", db.Address, 1))
			return expect(reply == "failed", "it gets %q", reply)
		})
	})
}

func TestGuestThatCannotBeSavedIsWarnedAndShutDown(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		// The guest's memory needs more than 25 s of the link.
		f := startFixture(t, gigabit/10, false)
		vm := f.createGuest("db", "", "--label", "app=db")
		startWorkload(t, vm.Address, workload{filled: 180})
		connectRedis(t, vm.Address)
		f.typeLine("db", "sed -i '2i echo hook-ran >/data/hook' /shut-down; "+watchWarnings)
		f.waitForConsole("db", `"state":"(running|moved)"`)
		noticeTime := time.Now()
		_, err := f.api.RevokeHost(t.Context(), &evacv1.RevokeHostRequest{Name: sourceHost, Notice: durationpb.New(15 * time.Second)})
		requireNoError(t, err)
		secondsLeft := f.waitForConsole("db", `"state":"restart_expected".*"seconds_left":([0-9.]+)`)
		t.Logf("the guest printed the warning %v after the notice, with %s s left", time.Since(noticeTime), secondsLeft)
		f.waitUntilRestarted(vm)
		connectRedis(t, vm.Address)
		if content := f.runInGuest("db", "cat /data/hook"); content != "hook-ran" {
			t.Fatalf("the file of the shutdown hook has %q", content)
		}
		waitUntil(t, "the events are complete", func() error {
			response, err := f.api.ListEvents(t.Context(), &evacv1.ListEventsRequest{Vm: "db"})
			var types []string
			for _, event := range response.GetEvents() {
				if event.Time.AsTime().After(noticeTime) && event.VmId == vm.Id && event.Address == vm.Address && event.Labels["app"] == "db" && event.Type != "migration_aborted" {
					types = append(types, event.Type+event.Cause)
				}
			}
			expected := []string{"move_coming", "restart_expected", "evictedmissed_deadline", "restartedmissed_deadline"}
			return cmp.Or(err, expect(slices.Equal(types, expected), "they are %v", response))
		})
	})
}
