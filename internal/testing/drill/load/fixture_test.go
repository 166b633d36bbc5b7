package load

import (
	"bytes"
	"context"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"evac/internal/base/ids"
	"evac/internal/testing/drill/checker"
	"evac/internal/testing/drill/history"
	"evac/internal/vm/driver"
	"evac/internal/vm/driver/process"
	"evac/internal/vm/driver/process/processtest"
)

const (
	testVMName    = "vm-0"
	testDiskBytes = 8 << 20
	testSeedBytes = 2<<20 + 5000
)

var subnetCount atomic.Uint32

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// fixture runs a real guest behind a TUN device under real load. It plays the cluster, so that a
// test can make it misbehave.
type fixture struct {
	t           testing.TB
	config      driver.Config
	disk        *memoryDisk
	tun         *os.File
	writer      *history.Writer
	historyPath string
	generator   *Generator
	load        Load
	observer    *trafficObserver

	mu       sync.Mutex
	instance driver.Instance // nil while input is held
	held     [][]byte
	// filterOutput may change a packet of the guest. It returns false to drop the packet.
	filterOutput func(packet []byte, isRetransmission bool) bool
}

func getTestLoad() Load {
	return Load{Connections: 20, ConnectionChurn: 0.2, RequestRate: 200, RequestSkew: 3, PayloadMaxBytes: 2000, DiskWriteRate: 100}
}

func startFixture(t testing.TB, memoryBytes int64, load Load) *fixture {
	subnet := byte(subnetCount.Add(1))
	f := &fixture{t: t, load: load, disk: &memoryDisk{data: make([]byte, testDiskBytes)}, historyPath: filepath.Join(t.TempDir(), history.FileName)}
	f.observer = newTrafficObserver()
	f.config = driver.Config{
		Name: testVMName, Address: netip.AddrFrom4([4]byte{10, 200, subnet, 2}), MemoryBytes: memoryBytes, Disk: f.disk, DiskBytes: testDiskBytes,
		SendPackets: f.sendPackets, Options: map[string]string{"dirty_rate": "1MiB/s"},
	}
	f.tun = processtest.CreateTUN(t, subnet)
	f.bootGuest()
	go f.readPackets()

	var err error
	f.writer, err = history.NewWriter(f.historyPath)
	requireNoError(t, err)
	t.Cleanup(func() { _ = f.writer.Close() })
	f.generator, err = Start(t.Context(), Config{
		History: f.writer, Seed: 1, ProbeInterval: 10 * time.Millisecond, WorkerCommand: []string{"/proc/self/exe", workerArgument}, WorkerLog: os.Stderr,
	})
	requireNoError(t, err)
	t.Cleanup(f.generator.Close)
	requireNoError(t, f.generator.AddVM(t.Context(), VM{
		Name: testVMName, Address: netip.AddrPortFrom(f.config.Address, ServicePort), DiskBytes: testDiskBytes, DiskUsedBytes: testSeedBytes, Load: load,
	}))
	f.writer.Append(history.Scenario{GroupSize: 3})
	f.writer.Append(history.Phase{Time: history.Now(), Name: history.PhaseStart})
	f.waitForWrites(20)
	return f
}

func (f *fixture) readPackets() {
	for buffer := make([]byte, driver.MTU); ; {
		size, err := f.tun.Read(buffer)
		if err != nil {
			return
		}
		f.observer.observeInput(buffer[:size])
		f.mu.Lock()
		if f.instance == nil {
			f.held = append(f.held, bytes.Clone(buffer[:size]))
		} else {
			f.instance.DeliverPackets([][]byte{buffer[:size]})
		}
		f.mu.Unlock()
	}
}

func (f *fixture) sendPackets(packets [][]byte) func() {
	f.mu.Lock()
	filter := f.filterOutput
	f.mu.Unlock()
	for _, packet := range packets {
		if isRetransmission := f.observer.observeOutput(packet); filter == nil || filter(packet, isRetransmission) {
			_, _ = f.tun.Write(packet) // It fails after cleanup.
		}
	}
	return nil
}

func (f *fixture) setOutputFilter(filter func(packet []byte, isRetransmission bool) bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.filterOutput = filter
}

// switchInstance sends held and later input to next, or holds it if next is nil.
func (f *fixture) switchInstance(next driver.Instance) (previous driver.Instance) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if previous, f.instance = f.instance, next; next != nil {
		next.DeliverPackets(f.held)
		f.held = nil
	}
	return previous
}

// startInstance starts a paused guest over image, under the next epoch and on the next host.
func (f *fixture) startInstance(image []byte) driver.Instance {
	descriptor, err := unix.MemfdCreate("evac-test", unix.MFD_CLOEXEC)
	requireNoError(f.t, err)
	memory := os.NewFile(uintptr(descriptor), "memory")
	f.t.Cleanup(func() { memory.Close() })
	requireNoError(f.t, memory.Truncate(f.config.MemoryBytes))
	_, err = memory.WriteAt(image, 0)
	requireNoError(f.t, err)
	f.config.Epoch++
	f.config.Memory, f.config.HostName = memory, fmt.Sprintf("host-%d", f.config.Epoch)
	instance, err := process.New(processtest.GetGuestPath()).Start(f.t.Context(), f.config)
	requireNoError(f.t, err)
	f.t.Cleanup(func() { instance.Close() })
	return instance
}

func (f *fixture) bootGuest() {
	instance := f.startInstance(nil)
	requireNoError(f.t, instance.Boot(f.t.Context(), ids.BootID(f.config.Epoch)))
	f.switchInstance(instance)
}

// migrateGuest moves the guest under a probe. modify runs during the pause and may change memory.
func (f *fixture) migrateGuest(modify func(image []byte)) {
	requireNoError(f.t, f.generator.StartProbes(f.t.Context(), testVMName))
	f.waitForProbeReplies()
	f.waitForWrites(5)
	source := f.switchInstance(nil)
	deviceState, err := source.Pause(f.t.Context())
	requireNoError(f.t, err)
	image := make([]byte, f.config.MemoryBytes)
	_, err = f.config.Memory.ReadAt(image, 0)
	requireNoError(f.t, err)
	requireNoError(f.t, source.Close())
	modify(image)
	target := f.startInstance(image)
	requireNoError(f.t, target.Resume(f.t.Context(), deviceState))
	f.switchInstance(target)
	f.waitForProbeReplies()
	f.waitForWrites(20)
	f.generator.StopProbes(testVMName)
}

// restartGuest kills the guest, drops its input for outage and boots a new one.
func (f *fixture) restartGuest(outage time.Duration, recordFault, recordEvent bool) {
	if recordFault {
		f.writer.Append(history.Fault{Time: history.Now(), Action: history.ActionCrash, Host: f.config.HostName})
	}
	requireNoError(f.t, f.instance.Close())
	time.Sleep(outage)
	f.bootGuest()
	if recordEvent {
		f.writer.Append(history.Event{Time: history.Now(), Type: "restarted", VM: testVMName, Cause: "host_failure", Epoch: uint64(f.config.Epoch)})
	}
	f.waitForWrites(20)
}

func (f *fixture) waitForCondition(description string, condition func() bool) {
	ctx, cancel := context.WithTimeout(f.t.Context(), 40*time.Second)
	defer cancel()
	if !waitUntil(ctx, condition) {
		f.t.Fatalf("timeout waiting until %s", description)
	}
}

func (f *fixture) waitForWrites(count int64) {
	expected := f.disk.writeCount.Load() + count
	f.waitForCondition(fmt.Sprintf("the disk has %d more writes", count), func() bool { return f.disk.writeCount.Load() >= expected })
}

func (f *fixture) waitForProbeReplies() {
	f.observer.clearProbeReplies()
	f.waitForCondition("the guest answers the probe", f.observer.hasProbeReplies)
}

// finishRun returns the history and the verdict.
func (f *fixture) finishRun() (*history.History, *checker.Result) {
	f.writer.Append(history.Phase{Time: history.Now(), Name: history.PhaseEnd})
	f.writer.Append(history.FinalState{Time: history.Now()})
	requireNoError(f.t, f.generator.Finish(f.t.Context()))
	requireNoError(f.t, f.writer.Close())
	h, err := history.ReadFile(f.historyPath)
	requireNoError(f.t, err)
	result := checker.Check(h)
	f.t.Logf("the guest's error is %v, and the violations are %q", f.instance.Err(), result.Violations)
	return h, result
}

// requireViolations requires one matching violation per pattern "promise: text", and no violation
// of another promise. It ignores the promises about hosts, which the fixture does not have.
func requireViolations(t testing.TB, result *checker.Result, patterns ...string) {
	t.Helper()
	allowed := map[string]bool{checker.PromiseCapacity: true, checker.PromiseConvergence: true}
	for _, pattern := range patterns {
		promise, text, _ := strings.Cut(pattern, ": ")
		allowed[promise] = true
		var found bool
		for _, violation := range result.Violations {
			found = found || strings.HasPrefix(violation, promise) && strings.Contains(violation, text)
		}
		if !found {
			t.Errorf("no violation matches %q in %q", pattern, result.Violations)
		}
	}
	for _, violation := range result.Violations {
		if promise, _, _ := strings.Cut(violation, ": "); !allowed[promise] {
			t.Errorf("unexpected violation: %s", violation)
		}
	}
}

type memoryDisk struct {
	writeCount atomic.Int64
	mu         sync.Mutex
	data       []byte
}

func (d *memoryDisk) ReadAt(_ context.Context, data []byte, offset int64) error {
	d.editData(func(disk []byte) { copy(data, disk[offset:]) })
	return nil
}

func (d *memoryDisk) DiscardRange(ctx context.Context, offset, length int64) error {
	return d.WriteAt(ctx, make([]byte, length), offset)
}

func (d *memoryDisk) WriteAt(_ context.Context, data []byte, offset int64) error {
	d.editData(func(disk []byte) { copy(disk[offset:], data) })
	d.writeCount.Add(1)
	return nil
}

func (d *memoryDisk) editData(edit func(disk []byte)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	edit(d.data)
}
