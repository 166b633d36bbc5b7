//go:build cluster

package qemu

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/testing/drill/testbed"
	"evac/test/sandboxtest"
)

const (
	benchmarkMemoryMiB = 1024
	probeInterval      = 5 * time.Millisecond
	// settleTime is how long the client runs before and after a migration.
	settleTime = 2 * time.Second
	// historyTime lets the workload write its whole working set, before any system moves the guest.
	historyTime = 16 * time.Second
)

var benchmarkLoads = map[string]workload{
	"calm": {filled: 800, workingSet: 154, perSecond: 10},
	"hot":  {filled: 800, workingSet: 512, perSecond: 240},
}

// subject is a guest on a system under test.
type subject struct {
	address string
	// waitUntilPrepared, if set, runs before the measurement.
	waitUntilPrepared func()
	// migrate returns when the source is no longer needed, or false if the system gave up.
	migrate      func() (pause time.Duration, isFinished bool)
	getSentBytes func() int64
	// finish, if set, frees what a further migration does not need.
	finish func()
}

func getSentBytes(b *testing.B, local *testbed.Local, nodeName string) int64 {
	counters, err := local.GetLinkCounters(nodeName)
	requireNoError(b, err)
	return counters.SentBytes
}

// BenchmarkMigration moves one guest over a link of 1 Gbit/s, once per run. Use
// scripts/benchmark-qemu, which alternates the systems.
func BenchmarkMigration(b *testing.B) {
	for loadName, load := range benchmarkLoads {
		for systemName, start := range map[string]func(*testing.B) subject{
			"qemu-default": func(b *testing.B) subject { return startPlainQEMU(b, 2, plainSettings{}) },
			"qemu-tuned":   func(b *testing.B) subject { return startPlainQEMU(b, 2, tunedSettings[loadName]) },
			"evac":         func(b *testing.B) subject { return startEvac(b, 2, false) },
			"evac-stream":  func(b *testing.B) subject { return startEvac(b, 2, false, "--option=migration=qemu") },
			"evac-standby": func(b *testing.B) subject { return startEvac(b, 2, true) },
		} {
			b.Run(loadName+"/"+systemName, func(b *testing.B) { measureInSandbox(b, func() { measureMigration(b, start(b), load) }) })
		}
	}
}

// measureInSandbox reports the metrics of measure.
func measureInSandbox(b *testing.B, measure func()) {
	b.ReportMetric(0, "ns/op")
	if sandboxtest.IsInSandbox() {
		measure()
		return
	}
	output := sandboxtest.RunBenchmark(b)
	for _, match := range regexp.MustCompile(`\t *([\d.]+) (\S+)`).FindAllStringSubmatch(output, -1) {
		value, _ := strconv.ParseFloat(match[1], 64) // The pattern admits only numbers.
		b.ReportMetric(value, match[2])
	}
}

func startEvac(b *testing.B, cpuCount int, hasStandby bool, flags ...string) subject {
	f := startFixture(b, gigabit, hasStandby)
	vm := f.createGuest("guest", "guest_disk=none", append(flags, "--memory", fmt.Sprint(benchmarkMemoryMiB, "MiB"), "--option", fmt.Sprint("cpus=", cpuCount))...)
	request := &evacv1.MigrateVMRequest{Name: "guest"}
	s := subject{address: vm.Address, getSentBytes: func() int64 { return getSentBytes(b, f.testbed, sourceHost) }}
	s.migrate = func() (time.Duration, bool) {
		response, err := f.api.MigrateVM(b.Context(), request)
		requireNoError(b, err)
		return response.Pause.AsDuration(), true
	}
	if hasStandby {
		s.waitUntilPrepared = func() {
			waitUntil(b, "the first upload of standby pages has ended", func() error {
				before := s.getSentBytes()
				time.Sleep(3 * time.Second)
				uploadedBytes := s.getSentBytes() - before
				return expect(uploadedBytes < gigabit/10, "%d bytes were sent in 3 s", uploadedBytes)
			})
			request.TargetHost = f.waitForVM("guest", "has a standby holder", func(vm *evacv1.VM) bool { return vm.StandbyHolder != "" }).StandbyHolder
		}
	}
	return s
}

// measureGap exchanges lines until ctx ends, and returns the longest time between two replies.
func measureGap(ctx context.Context, client *lineClient) (gap time.Duration, err error) {
	for lastReplyTime := time.Now(); ctx.Err() == nil; time.Sleep(probeInterval) {
		if reply, err := client.exchangeLine("ping"); reply != "ping" {
			return 0, cmp.Or(err, fmt.Errorf("the reply is %q", reply))
		}
		gap, lastReplyTime = max(gap, time.Since(lastReplyTime)), time.Now()
	}
	return gap, nil
}

func readWrittenBytes(b *testing.B, dirtier *lineClient) float64 {
	reply, err := dirtier.exchangeLine("status")
	requireNoError(b, err)
	writtenBytes, err := strconv.ParseFloat(reply[strings.IndexByte(reply, ' ')+1:], 64)
	requireNoError(b, err)
	return writtenBytes
}

func measureMigration(b *testing.B, s subject, load workload) {
	dirtier, client := startWorkload(b, s.address, load), connectClient(b, s.address, dirtierPort)
	time.Sleep(historyTime)
	if s.waitUntilPrepared != nil {
		s.waitUntilPrepared()
	}
	idleCtx, cancelIdle := context.WithTimeout(b.Context(), settleTime)
	defer cancelIdle()
	idleGap, err := measureGap(idleCtx, client)
	requireNoError(b, err)

	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	var gap time.Duration
	measured := make(chan error)
	go func() {
		var err error
		gap, err = measureGap(ctx, client)
		measured <- err
	}()
	writtenBytes, sentBytes, start := readWrittenBytes(b, dirtier), s.getSentBytes(), time.Now()
	pause, isFinished := s.migrate()
	duration, sentBytes := time.Since(start), s.getSentBytes()-sentBytes
	writeRate := (readWrittenBytes(b, dirtier) - writtenBytes) / time.Since(start).Seconds()
	time.AfterFunc(settleTime, cancel)
	requireNoError(b, <-measured)
	dirtier.requireReply("ok", "verify")

	b.ReportMetric(float64(sentBytes>>20), "wire-MiB")
	b.ReportMetric(writeRate/(1<<20), "guest-MiB/s")
	if !isFinished {
		b.ReportMetric(duration.Seconds(), "unfinished-s")
		return
	}
	b.ReportMetric(duration.Seconds(), "total-s")
	b.ReportMetric(pause.Seconds()*1000, "pause-ms")
	b.ReportMetric(gap.Seconds()*1000, "gap-ms")
	b.ReportMetric(idleGap.Seconds()*1000, "idle-gap-ms")
}
