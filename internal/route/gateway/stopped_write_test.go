package gateway

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"evac/internal/route/overlay"
)

// syscallEntry is struct ptrace_syscall_info at the entry of a system call.
type syscallEntry struct {
	operation uint8
	_         [23]byte
	number    uint64
	arguments [6]uint64
}

func callPtrace(request, thread int, address, data uintptr) unix.Errno {
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(thread), address, data, 0, 0)
	return errno
}

func isEnteringSyscall(thread int, isMatch func(syscallEntry) bool) bool {
	var entry syscallEntry
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_GET_SYSCALL_INFO, uintptr(thread), unsafe.Sizeof(entry), uintptr(unsafe.Pointer(&entry)), 0, 0)
	return errno == 0 && entry.operation == unix.PTRACE_SYSCALL_INFO_ENTRY && isMatch(entry)
}

// seizeThreads repeats its listing until it finds no new thread. Later ones are traced from their creation.
func seizeThreads(process int) error {
	for isSeized, hasNew := map[int]bool{}, true; hasNew; {
		tasks, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", process))
		if err != nil {
			return err
		}
		hasNew = false
		for _, task := range tasks {
			thread, _ := strconv.Atoi(task.Name())
			if isSeized[thread] {
				continue
			}
			isSeized[thread], hasNew = true, true
			// The seizure fails for a thread that a traced one has created.
			seizeErrno := callPtrace(unix.PTRACE_SEIZE, thread, 0, unix.PTRACE_O_TRACESYSGOOD|unix.PTRACE_O_TRACECLONE)
			if errno := callPtrace(unix.PTRACE_INTERRUPT, thread, 0, 0); errno != 0 {
				return fmt.Errorf("trace thread %d: %w", thread, errors.Join(seizeErrno, errno))
			}
		}
	}
	return nil
}

// traceWrites reports to traced when it traces process, and returns when that has ended. It calls whileStopped
// at the entry of each system call for which isMatch is true.
func traceWrites(process int, isMatch func(syscallEntry) bool, traced chan<- error, whileStopped func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	traced <- seizeThreads(process)
	for {
		var status unix.WaitStatus
		thread, err := unix.Wait4(-1, &status, unix.WALL|unix.WNOTHREAD, nil)
		if errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil || thread == process && !status.Stopped() {
			return
		}
		signal := status.StopSignal()
		if signal&^0x80 == unix.SIGTRAP {
			signal = 0
		}
		if isEnteringSyscall(thread, isMatch) {
			whileStopped()
		}
		_ = unix.PtraceSyscall(thread, int(signal)) // It fails for a thread that has ended.
	}
}

// stopGatewayAtSyscall sends packet, and returns when process enters the first system call for which isMatch is true.
// That thread is stopped until resume is called.
func (c *testCluster) stopGatewayAtSyscall(process int, source *overlay.Port, packet []byte, isMatch func(syscallEntry) bool) (resume func()) {
	traced, stopped, resumed := make(chan error), make(chan struct{}), make(chan struct{})
	go traceWrites(process, isMatch, traced, sync.OnceFunc(func() {
		close(stopped)
		select {
		case <-resumed:
		case <-c.Context().Done():
		}
	}))
	c.requireSuccess(<-traced)
	source.SendPackets([][]byte{packet})
	select {
	case <-stopped:
	case <-time.After(testTimeout):
		c.Fatal("the gateway has not begun to write the packet")
	}
	return func() { close(resumed) }
}

// skipWithoutBPF probes the machine with a trivial program, so that a defect of the expiry filter still fails the test.
func skipWithoutBPF(t *testing.T) {
	const loopbackIndex = 1
	linkFD, err := attachIngressProgram(loopbackIndex, []bpfInstruction{{opcode: unix.BPF_ALU64 | unix.BPF_MOV, immediate: -1}, {opcode: unix.BPF_JMP | unix.BPF_EXIT}})
	if err != nil {
		t.Skipf("needs BPF programs at a device's ingress: %v", err)
	}
	_ = unix.Close(linkFD)
	for _, capability := range []uintptr{unix.CAP_BPF, unix.CAP_SETPCAP} {
		if isPresent, _ := unix.PrctlRetInt(unix.PR_CAPBSET_READ, capability, 0, 0, 0); isPresent != 1 {
			t.Skip("needs CAP_BPF and CAP_SETPCAP")
		}
	}
	if offsets, _ := os.ReadFile("/proc/self/timens_offsets"); bytes.ContainsAny(offsets, "123456789") {
		t.Skipf("needs the kernel's clocks, but the time namespace has the offsets %q", offsets)
	}
}

// stopGatewayBeforeDeviceWrite starts a cluster whose gateway is about to write marker 1 of source to its device.
func stopGatewayBeforeDeviceWrite(t *testing.T) (client markerClient, source *overlay.Port, resume func()) {
	const payloadSize = 123
	c := startCluster(t)
	skipWithoutBPF(t)
	// These are the capabilities of evac-gateway.service, with which the BPF verifier is stricter than for root.
	child := exec.Command("setpriv", "--bounding-set", "-all,+net_admin,+net_bind_service,+bpf", getExecutablePath())
	c.runGatewayCommand(child)
	client, source = c.startMarkerClient()
	packet := client.buildMarker(1, payloadSize)
	return client, source, c.stopGatewayAtSyscall(child.Process.Pid, source, packet, func(entry syscallEntry) bool {
		if entry.number != unix.SYS_WRITE || entry.arguments[2] < uint64(len(packet)) {
			return false
		}
		path, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", child.Process.Pid, entry.arguments[0]))
		return path == tunControlPath
	})
}

func TestGatewayThatStopsBeforeItsWritePassesNoOldPacket(t *testing.T) {
	client, source, resume := stopGatewayBeforeDeviceWrite(t)
	client.pauseSource(source, func() {})
	target := client.agents[1].openPort(1, 2)
	startEchoGuest(target)
	resume()
	client.sendMarker(target, 2)
	client.requireMarker(2)
}

func TestGatewayThatStopsBeforeItsWritePassesPacketOfCurrentOwnerOnce(t *testing.T) {
	client, source, resume := stopGatewayBeforeDeviceWrite(t)
	time.Sleep(time.Second) // The permit expires.
	resume()
	client.sendMarker(source, 2)
	client.requireMarker(1)
	client.requireMarker(2)
}

// readProcessWord returns zero if address is not mapped.
func readProcessWord(process int, address uint64) uint64 {
	var word [8]byte
	_, _ = unix.ProcessVMReadv(process, []unix.Iovec{{Base: &word[0], Len: 8}}, []unix.RemoteIovec{{Base: uintptr(address), Len: 8}}, 0)
	return binary.NativeEndian.Uint64(word[:])
}

// moveVMWhileGatewayIsStoppedBeforeSend starts a cluster whose gateway is about to send marker 1 from VM 1 to VM 2, and
// moves VM 1 to target. markers gets the input of receiver, the port of VM 2.
func moveVMWhileGatewayIsStoppedBeforeSend(t *testing.T) (c *testCluster, target, receiver *overlay.Port, markers chan byte, resume func()) {
	const paddingSize = 1000
	c = startCluster(t)
	child := exec.Command(getExecutablePath())
	c.runGatewayCommand(child)
	_, source := c.startMarkerClient()
	markers = make(chan byte, 1<<16)
	receiver = c.agents[2].openPort(2, 1)
	deliverMarkers(receiver, markers)
	c.createAddress(2)
	c.waitUntilStats("VM 2 has a route", 0, func(stats Stats) bool { return stats.RouteCount == 2 })
	process, packet := child.Process.Pid, append(buildPacket(getVMAddress(1), getVMAddress(2), 1), make([]byte, paddingSize)...)
	resume = c.stopGatewayAtSyscall(process, source, packet, func(entry syscallEntry) bool {
		if entry.number != unix.SYS_SENDMMSG {
			return false
		}
		const headerSize = unix.SizeofMsghdr + 8 // struct mmsghdr
		for index := range entry.arguments[2] {
			vector := readProcessWord(process, entry.arguments[1]+index*headerSize+uint64(unsafe.Offsetof(unix.Msghdr{}.Iov)))
			if readProcessWord(process, vector+uint64(unsafe.Offsetof(unix.Iovec{}.Len))) > paddingSize {
				return true
			}
		}
		return false
	})
	c.pauseSource(source, func() {})
	target = c.agents[1].openPort(1, 2)
	startEchoGuest(target)
	return c, target, receiver, markers, resume
}

func deliverMarkers(port *overlay.Port, markers chan<- byte) {
	port.Deliver(func(packets [][]byte) {
		for _, packet := range packets {
			markers <- packet[27]
		}
	})
}

func TestVMReceivesNoOldPacketAfterOneOfItsSuccessor(t *testing.T) {
	requireOrderOfEpochs(t, false)
}

func TestMovedVMReceivesNoOldPacketAfterOneOfItsSuccessor(t *testing.T) {
	requireOrderOfEpochs(t, true)
}

func requireOrderOfEpochs(t *testing.T, movesReceiver bool) {
	c, target, receiver, markers, resume := moveVMWhileGatewayIsStoppedBeforeSend(t)
	c.setOwner(1, c.agents[1], 2)
	sendUntilReceived := func(expected byte) {
		c.waitUntil(fmt.Sprint("VM 2 receives marker ", expected), func() bool {
			target.SendPackets([][]byte{buildPacket(getVMAddress(1), getVMAddress(2), expected)})
			for len(markers) > 0 {
				if marker := <-markers; marker == 1 {
					t.Fatal("VM 2 received the source's marker 1 after the target's marker 2")
				} else if marker == expected {
					return true
				}
			}
			return false
		})
	}
	stopSecondGateway := c.startGateway(1)
	sendUntilReceived(2)
	stopSecondGateway()
	if movesReceiver {
		deliverMarkers(c.agents[0].openPort(2, 2), markers)
		c.requireSuccess(receiver.Forward(t.Context(), c.agents[0].id, 2))
	}
	resume()
	sendUntilReceived(3) // It follows marker 1 through the first gateway.
}

// The late packet equals one that the network has delayed. It arrives once, and before any of the successor.
func TestGatewayThatStopsBeforeItsSendKeepsTheOrderOfEpochs(t *testing.T) {
	c, target, _, markers, resume := moveVMWhileGatewayIsStoppedBeforeSend(t)
	resume()
	for _, marker := range []byte{2, 3} {
		target.SendPackets([][]byte{buildPacket(getVMAddress(1), getVMAddress(2), marker)})
	}
	var received []byte
	c.waitUntil("marker 3 arrives", func() bool {
		for len(markers) > 0 {
			received = append(received, <-markers)
		}
		return bytes.Contains(received, []byte{3})
	})
	if !bytes.Equal(bytes.TrimPrefix(received, []byte{1}), []byte{2, 3}) {
		t.Errorf("received the markers %v, expected the target's 2 and 3 after at most the source's 1", received)
	}
}

func TestGatewayReportsWhetherItHasItsExpiryFilter(t *testing.T) {
	for capabilities, hasFilter := range map[string]bool{"-all,+net_admin,+net_bind_service,+bpf": true, "-all,+net_admin,+net_bind_service": false} {
		t.Run(capabilities, func(t *testing.T) {
			c := startCluster(t)
			skipWithoutBPF(t)
			c.runGatewayCommand(exec.Command("setpriv", "--bounding-set", capabilities, getExecutablePath()))
			if stats, err := c.getStats(0); err != nil || (stats.ExpiryFilterFailure == "") != hasFilter {
				t.Errorf("the gateway reports the failure %q and the error %v, expected a filter: %t", stats.ExpiryFilterFailure, err, hasFilter)
			}
		})
	}
}

func TestGatewayWithoutItsExpiryFilterRefusesToStart(t *testing.T) {
	c, directory := startCluster(t), t.TempDir()
	skipWithoutBPF(t)
	c.requireSuccess(c.authority.Save(vfs.Default, directory))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	child := exec.CommandContext(ctx, "setpriv", "--bounding-set", "-all,+net_admin,+net_bind_service", getExecutablePath())
	child.Env = append(os.Environ(), authorityVariable+"="+directory, requiresFilterVariable+"=1")
	if output, err := child.CombinedOutput(); !bytes.Contains(output, []byte("needs CAP_BPF")) || ctx.Err() != nil {
		t.Errorf("the gateway has ended with %v and the output %q, expected a refusal that names CAP_BPF", err, output)
	}
}
