package gateway

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"evac/internal/testing/knownbug"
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

func isEnteringWrite(thread, length int) bool {
	var entry syscallEntry
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_GET_SYSCALL_INFO, uintptr(thread), unsafe.Sizeof(entry), uintptr(unsafe.Pointer(&entry)), 0, 0)
	return errno == 0 && entry.operation == unix.PTRACE_SYSCALL_INFO_ENTRY && entry.number == unix.SYS_WRITE && entry.arguments[2] == uint64(length)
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
// at the entry of each write of length bytes.
func traceWrites(process, length int, traced chan<- error, whileStopped func()) {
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
		if isEnteringWrite(thread, length) {
			whileStopped()
		}
		_ = unix.PtraceSyscall(thread, int(signal)) // It fails for a thread that has ended.
	}
}

func TestGatewayThatStopsBeforeItsWritePassesNoOldPacket(t *testing.T) {
	const payloadSize = 123
	c := startCluster(t)
	child := exec.Command(getExecutablePath())
	c.runGatewayCommand(child)
	client, source := c.startMarkerClient()
	packet := client.buildMarker(1, payloadSize)
	traced, stopped, resumed := make(chan error), make(chan struct{}), make(chan struct{})
	go traceWrites(child.Process.Pid, len(packet), traced, func() {
		close(stopped)
		select {
		case <-resumed:
		case <-t.Context().Done():
		}
	})
	c.requireSuccess(<-traced)
	source.SendPackets([][]byte{packet})
	select {
	case <-stopped:
	case <-time.After(testTimeout):
		t.Fatal("the gateway has not begun to write the packet")
	}
	c.pauseSource(source, func() {})
	target := c.agents[1].openPort(1, 2)
	startEchoGuest(target)
	close(resumed)
	client.sendMarker(target, 2)
	var marker [1]byte
	c.requireSuccess(client.connection.SetReadDeadline(time.Now().Add(testTimeout)))
	_, err := client.connection.Read(marker[:])
	c.requireSuccess(err)
	knownbug.ExpectFailure(t, "stop-before-packet-write", func(t testing.TB) {
		if marker[0] != 2 {
			t.Errorf("received marker %d, expected the target's marker 2", marker[0])
		}
	})
}
