package process_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"evac/internal/vm/driver"
	"evac/internal/vm/driver/process"
	"evac/internal/vm/driver/process/processtest"
	"evac/internal/vm/guest/protocol"
)

// The guest's copies of the driver's constants must be equal to them.
var _ = [1]struct{}{}[(driver.MTU^protocol.MTU)|(driver.BlockSize^protocol.BlockSize)]

// logPauseLatency measures Pause, and Resume in the same process until the reply to a command.
func logPauseLatency(t testing.TB, vm *testVM, c *client) {
	var pauses, resumes []time.Duration
	for range 100 {
		start := time.Now()
		deviceState := vm.pauseGuest()
		paused := time.Now()
		requireNoError(t, vm.instance.Resume(t.Context(), deviceState))
		vm.switchInstance(vm.instance)
		c.expectReply(t, "+PONG", "PING")
		pauses, resumes = append(pauses, paused.Sub(start)), append(resumes, time.Since(paused))
		time.Sleep(time.Millisecond)
	}
	slices.Sort(pauses)
	slices.Sort(resumes)
	t.Logf("Pause p50 %v, p99 %v; Resume until a reply p50 %v, p99 %v", pauses[50], pauses[98], resumes[50], resumes[98])
}

func TestPausedGuestWritesNoMemory(t *testing.T) {
	t.Parallel()
	vm := startVM(t, 16<<20, 0, map[string]string{"dirty_rate": "100GiB/s"})
	c := vm.connectClient()
	c.waitUntilFilled(t)
	logPauseLatency(t, vm, c)
	deviceState := vm.pauseGuest()
	before := vm.hashMemoryFrom(0)
	vm.switchInstance(vm.instance) // The driver holds input for a paused guest.
	requireNoError(t, c.sendCommand("VM.VERIFY"))
	vm.instance.SetThrottle(0.9)
	time.Sleep(200 * time.Millisecond)
	if vm.hashMemoryFrom(0) != before {
		t.Error("memory changed during the pause")
	}
	requireNoError(t, vm.instance.Resume(t.Context(), deviceState))
	if reply := c.readReply(); reply != "+OK" {
		t.Errorf("VM.VERIFY returned %q", reply)
	}
}

func TestStartDoesNotAccessMemory(t *testing.T) {
	t.Parallel()
	vm := startVM(t, 4<<20, 0, nil)
	instance := vm.startInstance(createMemory(t, vm.config.MemoryBytes))
	time.Sleep(100 * time.Millisecond)
	var status unix.Stat_t
	requireNoError(t, unix.Fstat(int(vm.config.Memory.Fd()), &status))
	if status.Blocks != 0 {
		t.Errorf("memfd has %d blocks before Boot", status.Blocks)
	}
	commandLine, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", instance.GetMapping().PID))
	if err != nil || !bytes.Contains(commandLine, []byte("\x00--name\x00vm-0\x00--epoch\x002\x00")) {
		t.Errorf("command line is %q (%v)", commandLine, err)
	}
}

func TestStoppedGuestDoesNotBlockDriver(t *testing.T) {
	t.Parallel()
	vm := startVM(t, 4<<20, 0, nil)
	c := vm.connectClient()
	c.expectReply(t, ":1", "INCR", "a")
	pid := vm.instance.GetMapping().PID
	requireNoError(t, unix.Kill(pid, unix.SIGSTOP))
	requireNoError(t, unix.Waitid(unix.P_PID, pid, nil, unix.WSTOPPED, nil))
	for packets := [][]byte{make([]byte, driver.MTU)}; len(packets) <= 1<<15; packets = append(packets, packets...) {
		vm.instance.DeliverPackets(packets)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := vm.instance.Pause(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("Pause returned %v, expected a timeout", err)
	}
	ctx, cancel = context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	checker := vm.instance.(driver.HealthChecker)
	if err := checker.CheckHealth(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("CheckHealth returned %v, expected a timeout", err)
	}
	requireNoError(t, unix.Kill(pid, unix.SIGCONT))
	requireNoError(t, checker.CheckHealth(t.Context()))
	c.expectReply(t, ":2", "INCR", "a")
	vm.migrateGuest(nil)
	c.expectReply(t, ":3", "INCR", "a")
}

func TestResumeRejectsMemoryOfAnotherPause(t *testing.T) {
	t.Parallel()
	vm := startVM(t, 4<<20, 0, nil)
	deviceState := vm.pauseGuest()
	target := vm.startInstance(createMemory(t, vm.config.MemoryBytes))
	if err := target.Resume(t.Context(), deviceState[1:]); err == nil {
		t.Error("Resume accepted a truncated device state")
	}
	requireNoError(t, target.Resume(t.Context(), deviceState))
	<-target.Done()
	if err := target.Err(); !strings.Contains(err.Error(), "memory is from pause") {
		t.Errorf("Err returned %v", err)
	}
}

// TestBlockedWorkerDoesNotBlockNetwork leaves the last page missing, so the worker's access to it
// never completes.
func TestBlockedWorkerDoesNotBlockNetwork(t *testing.T) {
	t.Parallel()
	const ioctlAPI, ioctlRegister, apiVersion, modeMissing = 0xc018aa3f, 0xc020aa00, 0xaa, 1
	vm := startVM(t, 4<<20, 0, map[string]string{"zero": "1"})
	verifier, c, mapping := vm.connectClient(), vm.connectClient(), vm.instance.GetMapping()
	descriptor := mapping.Userfaultfd.Fd()
	for _, call := range []struct {
		request  uintptr
		argument [4]uint64
	}{
		{ioctlAPI, [4]uint64{apiVersion}},
		{ioctlRegister, [4]uint64{uint64(mapping.Address) + 4<<20 - pageSize, pageSize, modeMissing}},
	} {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, descriptor, call.request, uintptr(unsafe.Pointer(&call.argument))); errno != 0 {
			t.Fatalf("ioctl %#x: %v", call.request, errno)
		}
	}
	requireNoError(t, verifier.sendCommand("VM.VERIFY"))
	waitUntil(t, "the worker faults", func() bool {
		size, _ := unix.Read(int(descriptor), make([]byte, 32))
		return size > 0
	})
	requireNoError(t, mapping.Userfaultfd.Close()) // The guest's own reference keeps the access blocked.
	for index := range 2000 {
		c.expectReply(t, fmt.Sprintf(":%d", index+1), "INCR", "a")
		c.expectReply(t, "+OK", "VM.WORKLOAD", "dirty_skew", "1")
	}
	verifier.timeout = 50 * time.Millisecond
	if reply := verifier.readReply(); !strings.Contains(reply, "timeout") {
		t.Errorf("VM.VERIFY returned %q while a page was missing", reply)
	}
}

// runAgentProcess starts a guest, stops it so that it cannot see its socket close, and prints its PID.
func runAgentProcess() error {
	instance, err := process.New(processtest.GetGuestPath()).Start(context.Background(), driver.Config{
		Address: netip.MustParseAddr("10.200.0.2"), Memory: os.NewFile(3, "memory"), MemoryBytes: 1 << 20,
	})
	if err != nil {
		return err
	}
	if err := unix.Kill(instance.GetMapping().PID, unix.SIGSTOP); err != nil {
		return err
	}
	fmt.Println(instance.GetMapping().PID)
	<-instance.Done()
	return instance.Err()
}

func TestGuestDiesWithAgent(t *testing.T) {
	t.Parallel()
	agent := createSubprocess(t, "agent")
	agent.ExtraFiles = []*os.File{createMemory(t, 1<<20)}
	output, err := agent.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, agent.Start())
	var pid int
	_, err = fmt.Fscanln(bufio.NewReader(output), &pid)
	requireNoError(t, err)
	requireNoError(t, agent.Process.Signal(syscall.SIGKILL))
	_ = agent.Wait() // It reports the signal.
	waitUntil(t, "the guest has exited", func() bool {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
		return err != nil || bytes.Contains(status, []byte(") Z "))
	})
}

func TestStartReportsGuestThatExits(t *testing.T) {
	t.Parallel()
	_, err := process.New("/bin/false").Start(t.Context(), driver.Config{
		Address: netip.MustParseAddr("10.200.0.2"), Memory: createMemory(t, 1<<20), MemoryBytes: 1 << 20,
	})
	if err == nil || !strings.Contains(err.Error(), "exit status 1") {
		t.Errorf("Start returned %v, expected the exit status", err)
	}
}
