package transport_test

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"evac/internal/base/ids"
	"evac/internal/network/linksched"
	"evac/internal/network/pki"
	"evac/internal/network/transport"
)

// namespace is an anonymous network namespace that ends with its thread.
type namespace struct {
	threadID int
	tasks    chan func()
}

func newNamespace(tb testing.TB) *namespace {
	n := &namespace{tasks: make(chan func())}
	started := make(chan error)
	go func() {
		runtime.LockOSThread()
		n.threadID = unix.Gettid()
		started <- unix.Unshare(unix.CLONE_NEWNET)
		for task := range n.tasks {
			task()
		}
	}()
	tb.Cleanup(func() { close(n.tasks) })
	if err := <-started; err != nil {
		tb.Skipf("cannot create a network namespace: %v", err)
	}
	return n
}

func (n *namespace) runTask(task func()) {
	done := make(chan struct{})
	n.tasks <- func() { task(); close(done) }
	<-done
}

func (n *namespace) runScript(tb testing.TB, format string, arguments ...any) {
	var output []byte
	var err error
	n.runTask(func() { output, err = exec.Command("sh", "-ec", fmt.Sprintf(format, arguments...)).CombinedOutput() })
	if err != nil {
		tb.Fatalf("configure namespace: %v: %s", err, output)
	}
}

func (n *namespace) Listen(address netip.AddrPort) (listener net.Listener, err error) {
	n.runTask(func() { listener, err = transport.SystemNetwork{}.Listen(address) })
	return listener, err
}

func (n *namespace) Dial(ctx context.Context, address netip.AddrPort) (conn net.Conn, err error) {
	n.runTask(func() { conn, err = transport.SystemNetwork{}.Dial(ctx, address) })
	return conn, err
}

func (n *namespace) ListenPacket(address netip.AddrPort) (conn net.PacketConn, err error) {
	n.runTask(func() { conn, err = transport.SystemNetwork{}.ListenPacket(address) })
	return conn, err
}

// testbed is a bridge with hosts 1 to 6, whose links HTB limits in both directions.
type testbed struct {
	tb         testing.TB
	bridge     *namespace
	namespaces [7]*namespace
	hosts      [7]*transport.Transport
}

func newTestbed(tb testing.TB, linkRate, configuredRate int64) *testbed {
	if _, err := exec.LookPath("tc"); err != nil {
		tb.Skip("iproute2 is not installed")
	}
	bed := &testbed{tb: tb, bridge: newNamespace(tb)}
	bed.bridge.runScript(tb, "ip link add bridge0 up type bridge")
	authority, err := pki.CreateAuthority(pki.Settings{})
	requireError(tb, err, nil)
	resolve := func(host ids.HostID) (netip.AddrPort, bool) {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(host)}), 7400), true
	}
	for host := 1; host < len(bed.hosts); host++ {
		n := newNamespace(tb)
		bed.namespaces[host] = n
		bed.bridge.runScript(tb, "ip link add port%d up master bridge0 type veth peer name eth0 netns %d; tc qdisc add dev port%[1]d root handle 1: htb default 1", host, n.threadID)
		n.runScript(tb, "ip address add 10.0.0.%d/24 dev eth0; ip link set eth0 up; tc qdisc add dev eth0 root handle 1: htb default 1", host)
		bed.setLinkRate(host, linkRate)
		address, _ := resolve(ids.HostID(host))
		scheduler := linksched.New(configuredRate)
		tb.Cleanup(scheduler.Close)
		bed.hosts[host], err = transport.New(transport.Config{
			Host: ids.HostID(host), Address: address, Network: n, Authority: authority, Scheduler: scheduler, Resolve: resolve,
		})
		requireError(tb, err, nil)
		tb.Cleanup(func() { bed.hosts[host].Close() })
		echoMethod.Handle(bed.hosts[host], handleEcho)
	}
	for _, from := range bed.hosts[1:] {
		for _, to := range bed.hosts[1:] {
			_, err := echoMethod.Call(tb.Context(), from, to.GetHost(), nil)
			requireError(tb, err, nil)
		}
	}
	return bed
}

func (bed *testbed) setLinkRate(host int, rate int64) {
	const script = "tc class replace dev %s parent 1: classid 1:1 htb rate %dbps burst %d cburst %[3]d quantum 65536"
	bed.bridge.runScript(bed.tb, script, fmt.Sprint("port", host), rate, max(rate/1000, 3000))
	bed.namespaces[host].runScript(bed.tb, script, "eth0", rate, max(rate/1000, 3000))
}

// logInterval logs the goodput of each group and the latency of calls from host 1 to host 6.
func (bed *testbed) logInterval(label string, duration time.Duration, groups ...[]*transfer) {
	for _, measured := range slices.Concat(groups...) {
		measured.receivedBytes.Store(0)
	}
	var latencies []time.Duration
	startTime := time.Now()
	for ; time.Since(startTime) < duration; time.Sleep(2 * time.Millisecond) {
		callTime := time.Now()
		_, err := echoMethod.Call(bed.tb.Context(), bed.hosts[1], 6, nil)
		requireError(bed.tb, err, nil)
		latencies = append(latencies, time.Since(callTime).Round(10*time.Microsecond))
	}
	goodputs := make([]float64, len(groups))
	for index, group := range groups {
		for _, measured := range group {
			goodputs[index] += float64(measured.receivedBytes.Load()) * 8e-6 / time.Since(startTime).Seconds()
		}
	}
	slices.Sort(latencies)
	bed.tb.Logf("%s: goodput %.1f Mbit/s, call p50 %s, p99 %s, estimated rate %.1f Mbit/s", label, goodputs,
		latencies[len(latencies)/2], latencies[len(latencies)*99/100], float64(bed.hosts[1].GetScheduler().GetRate())*8e-6)
}

func (bed *testbed) startTransfers(class linksched.Class, pairs ...[2]int) (transfers []*transfer) {
	for _, pair := range pairs {
		for range 2 {
			transfers = append(transfers, startTransfer(bed.tb, bed.hosts[pair[0]], bed.hosts[pair[1]], class, 0))
		}
	}
	return transfers
}

var linkShapes = map[string][][2]int{"fan-out": {{1, 2}, {1, 3}, {1, 4}, {1, 5}}, "fan-in": {{2, 1}, {3, 1}, {4, 1}, {5, 1}}}

// The link benchmarks need CAP_SYS_ADMIN, run for a fixed time and log their results.
func BenchmarkSaturatedLink(b *testing.B) {
	for _, rates := range [][2]int64{{3e6, 3e6}, {12.5e6, 0}, {12.5e6, 12.5e6}, {3125e6, 3125e6}} {
		for shape, pairs := range linkShapes {
			b.Run(fmt.Sprintf("%s/link=%d/configured=%d", shape, rates[0], rates[1]), func(b *testing.B) {
				bed := newTestbed(b, rates[0], rates[1])
				migration := bed.startTransfers(linksched.ClassMigration, pairs[:3]...)
				repair := bed.startTransfers(linksched.ClassRepair, pairs[3])
				time.Sleep(300 * time.Millisecond)
				bed.logInterval("migration, repair", 2*time.Second, migration, repair)
			})
		}
	}
}

func BenchmarkCollapsingLink(b *testing.B) {
	const linkRate = 25e6
	for shape, pairs := range linkShapes {
		b.Run(shape, func(b *testing.B) {
			bed := newTestbed(b, linkRate, linkRate)
			transfers := bed.startTransfers(linksched.ClassMigration, pairs...)
			for _, rate := range []int64{linkRate / 10, linkRate} {
				bed.setLinkRate(1, rate)
				for _, duration := range []time.Duration{time.Second, time.Second, 2 * time.Second} {
					bed.logInterval(fmt.Sprint("link ", rate), duration, transfers)
				}
			}
		})
	}
	b.Run("slow-peer", func(b *testing.B) {
		bed := newTestbed(b, linkRate, linkRate)
		transfers := bed.startTransfers(linksched.ClassMigration, [2]int{1, 2})
		bed.setLinkRate(2, linkRate/10)
		bed.logInterval("slow peer", 2*time.Second, transfers)
	})
}

func TestCallFailsWhenPeerStopsAcknowledging(t *testing.T) {
	bed := newTestbed(t, 1e8, 1e8)
	bed.bridge.runScript(t, "ip link set port2 nomaster")
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	startTime := time.Now()
	_, err := echoMethod.Call(ctx, bed.hosts[1], 2, nil)
	requireError(t, err, transport.ErrConnectionLost)
	t.Logf("failed after %s: %v", time.Since(startTime), err)
	bed.bridge.runScript(t, "ip link set port2 master bridge0")
	_, err = echoMethod.Call(ctx, bed.hosts[1], 2, nil)
	requireError(t, err, nil)
}
