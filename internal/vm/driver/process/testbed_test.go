package process_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"evac/internal/base/ids"
	"evac/internal/vm/driver"
	"evac/internal/vm/driver/process"
	"evac/internal/vm/driver/process/processtest"
)

const (
	testBootID    = ids.BootID(0x0123456789abcdef)
	testDiskBytes = 16 << 20
	testTimeout   = 50 * time.Second
	pageSize      = 4096
)

var subnetCount atomic.Uint32

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}

// testVM is a guest behind a TUN device. Like the overlay, it holds input during a migration.
type testVM struct {
	t         testing.TB
	config    driver.Config
	disk      *memoryDisk
	tun       *os.File
	address   string
	resumedAt time.Time

	// lossRate is the probability of each of loss, duplication and delay, per packet and direction.
	lossRate           float64
	lastIdentification atomic.Uint32

	mutex    sync.Mutex
	instance driver.Instance
	isHeld   bool
	held     [][]byte
}

func startVM(t testing.TB, memoryBytes int64, lossRate float64, options map[string]string) *testVM {
	subnet := byte(subnetCount.Add(1))
	vm := &testVM{t: t, lossRate: lossRate, disk: &memoryDisk{data: make([]byte, testDiskBytes)}}
	vm.config = driver.Config{
		Name: "vm-0", HostName: "host-a", Address: netip.AddrFrom4([4]byte{10, 200, subnet, 2}),
		MemoryBytes: memoryBytes, Disk: vm.disk, DiskBytes: testDiskBytes, SendPackets: vm.sendPackets, Options: options,
	}
	vm.address = netip.AddrPortFrom(vm.config.Address, 6379).String()
	vm.tun = processtest.CreateTUN(t, subnet)
	vm.instance = vm.startInstance(createMemory(t, memoryBytes))
	requireNoError(t, vm.instance.Boot(t.Context(), testBootID))
	go func() {
		for buffer := make([]byte, driver.MTU); ; {
			size, err := vm.tun.Read(buffer)
			if err != nil {
				return
			}
			vm.impairPacket(buffer[:size], vm.deliverPacket)
		}
	}()
	return vm
}

func createMemory(t testing.TB, size int64) *os.File {
	descriptor, err := unix.MemfdCreate("evac-test", unix.MFD_CLOEXEC)
	requireNoError(t, err)
	memory := os.NewFile(uintptr(descriptor), "memory")
	t.Cleanup(func() { memory.Close() })
	requireNoError(t, memory.Truncate(size))
	return memory
}

func (vm *testVM) startInstance(memory *os.File) driver.Instance {
	vm.config.Memory = memory
	vm.config.Epoch++
	instance, err := process.New(processtest.GetGuestPath()).Start(vm.t.Context(), vm.config)
	requireNoError(vm.t, err)
	vm.t.Cleanup(func() {
		if err := instance.Err(); err != nil && vm.t.Failed() {
			vm.t.Logf("instance ended: %v", err)
		}
		instance.Close()
	})
	return instance
}

func (vm *testVM) impairPacket(packet []byte, deliver func([]byte)) {
	if rand.Float64() < vm.lossRate {
		return
	}
	if rand.Float64() < vm.lossRate {
		deliver(packet)
	}
	if rand.Float64() < vm.lossRate {
		delayed := bytes.Clone(packet)
		time.AfterFunc(rand.N(5*time.Millisecond), func() { deliver(delayed) })
		return
	}
	deliver(packet)
}

func (vm *testVM) sendPackets(packets [][]byte) func() {
	for _, packet := range packets {
		vm.lastIdentification.Store(uint32(packet[4])<<8 | uint32(packet[5]))
		vm.impairPacket(packet, func(packet []byte) { _, _ = vm.tun.Write(packet) }) // It fails after cleanup.
	}
	return nil
}

func (vm *testVM) deliverPacket(packet []byte) {
	vm.mutex.Lock()
	defer vm.mutex.Unlock()
	if vm.isHeld {
		vm.held = append(vm.held, bytes.Clone(packet))
	} else {
		vm.instance.DeliverPackets([][]byte{packet})
	}
}

func (vm *testVM) pauseGuest() (deviceState []byte) {
	vm.mutex.Lock()
	vm.isHeld = true
	vm.mutex.Unlock()
	deviceState, err := vm.instance.Pause(vm.t.Context())
	requireNoError(vm.t, err)
	return deviceState
}

// switchInstance sends held and later input to instance.
func (vm *testVM) switchInstance(instance driver.Instance) {
	vm.mutex.Lock()
	defer vm.mutex.Unlock()
	instance.DeliverPackets(vm.held)
	vm.instance, vm.isHeld, vm.held = instance, false, nil
}

// accessMemory calls use with a mapping of memory. Unlike a copy on the heap, a mapping is not
// instrumented by the race detector, which needs seconds for 16 MiB on a loaded machine.
func (vm *testVM) accessMemory(memory *os.File, use func(image []byte)) {
	image, err := unix.Mmap(int(memory.Fd()), 0, int(vm.config.MemoryBytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
	requireNoError(vm.t, err)
	use(image)
	requireNoError(vm.t, unix.Munmap(image))
}

func (vm *testVM) hashMemoryFrom(offset int) (hash uint64) {
	vm.accessMemory(vm.config.Memory, func(image []byte) { hash = xxh3.Hash(image[offset:]) })
	return hash
}

// migrateGuest continues in a new process on a copy of the memory, which modify may change.
func (vm *testVM) migrateGuest(modify func(image []byte)) {
	deviceState := vm.pauseGuest()
	memory := createMemory(vm.t, vm.config.MemoryBytes)
	vm.accessMemory(memory, func(image []byte) {
		_, err := vm.config.Memory.ReadAt(image, 0)
		requireNoError(vm.t, err)
		if modify != nil {
			modify(image)
		}
	})
	requireNoError(vm.t, vm.instance.Close())
	requireNoError(vm.t, vm.config.Memory.Close())
	target := vm.startInstance(memory)
	vm.resumedAt = time.Now()
	requireNoError(vm.t, target.Resume(vm.t.Context(), deviceState))
	vm.switchInstance(target)
}

// runDuringMigrations migrates the guest, and pauses it without migrating, until work returns.
func (vm *testVM) runDuringMigrations(work func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	for {
		vm.migrateGuest(nil)
		time.Sleep(10 * time.Millisecond)
		requireNoError(vm.t, vm.instance.Resume(vm.t.Context(), vm.pauseGuest()))
		vm.switchInstance(vm.instance)
		select {
		case <-done:
			return
		case <-time.After(100 * time.Millisecond):
		}
	}
}

// memoryDisk is a BlockDevice whose requests wait while isBlocked is set.
type memoryDisk struct {
	isBlocked    atomic.Bool
	isLost       atomic.Bool
	requestCount atomic.Int64
	mutex        sync.Mutex
	data         []byte
}

func (d *memoryDisk) ReadAt(ctx context.Context, data []byte, offset int64) error {
	return d.copyData(ctx, data, d.data[offset:])
}

func (d *memoryDisk) WriteAt(ctx context.Context, data []byte, offset int64) error {
	return d.copyData(ctx, d.data[offset:], data)
}

func (d *memoryDisk) DiscardRange(ctx context.Context, offset, length int64) error {
	return d.WriteAt(ctx, make([]byte, length), offset)
}

func (d *memoryDisk) copyData(ctx context.Context, target, source []byte) error {
	d.requestCount.Add(1)
	for d.isBlocked.Load() && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	if ctx.Err() != nil || d.isLost.Load() {
		return os.ErrClosed
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	copy(target, source)
	return nil
}
