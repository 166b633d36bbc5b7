package qemu

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"evac/internal/vm/driver"
)

const maxStderrBytes = 1024

// process is a running QEMU.
type process struct {
	command *exec.Cmd
	// userfaultfd belongs to the address space of QEMU.
	userfaultfd *os.File
	stderr      suffixWriter
	exited      chan struct{}
}

// startProcess starts command from a thread that lives until the process has exited. The kernel
// sends Pdeathsig when the parent thread ends, and accepts ptrace requests only from it.
func startProcess(command *exec.Cmd) (*process, error) {
	p := &process{command: command, exited: make(chan struct{})}
	command.Env, command.Stderr, command.WaitDelay = []string{}, &p.stderr, time.Second
	// In its own process group, QEMU does not get the terminal's SIGINT, on which the agent drains.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Ptrace: true, Setpgid: true}
	started := make(chan error)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer close(p.exited)
		err := command.Start()
		if err != nil {
			started <- err
			return
		}
		_ = driver.LowerPriority(command.Process.Pid) // The guest also works at the agent's priority.
		if p.userfaultfd, err = createUserfaultfd(command.Process.Pid); err != nil {
			p.sendSignal(syscall.SIGKILL)
		}
		started <- err
		_ = command.Wait() // waitForExit reports ProcessState.
	}()
	return p, <-started
}

func (p *process) sendSignal(signal syscall.Signal) {
	_ = p.command.Process.Signal(signal) // It fails only if the process has exited.
}

// waitForExit returns the exit status and the end of the standard error output.
func (p *process) waitForExit() error {
	<-p.exited
	if output := bytes.TrimSpace(p.stderr.data); len(output) > 0 {
		return fmt.Errorf("QEMU ended with %s: %q", p.command.ProcessState, output)
	}
	return fmt.Errorf("QEMU ended with %s", p.command.ProcessState)
}

// createUserfaultfd makes a tracee that has just executed its program create a userfaultfd, takes
// a copy of it and detaches. The descriptor also handles faults in system calls, which QEMU makes
// on guest memory.
func createUserfaultfd(pid int) (*os.File, error) {
	if err := waitForTrap(pid); err != nil {
		return nil, err
	}
	descriptor, err := injectSyscall(pid, unix.SYS_USERFAULTFD, unix.O_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create a userfaultfd in QEMU, which needs CAP_SYS_PTRACE or vm.unprivileged_userfaultfd=1: %w", err)
	}
	pidfd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return nil, os.NewSyscallError("pidfd_open", err)
	}
	defer unix.Close(pidfd)
	duplicate, err := unix.PidfdGetfd(pidfd, descriptor, 0)
	if err != nil {
		return nil, os.NewSyscallError("pidfd_getfd", err)
	}
	userfaultfd := os.NewFile(uintptr(duplicate), "userfaultfd")
	if err := unix.PtraceDetach(pid); err != nil {
		return nil, errors.Join(os.NewSyscallError("PTRACE_DETACH", err), userfaultfd.Close())
	}
	return userfaultfd, nil
}

func waitForTrap(pid int) error {
	for {
		var status unix.WaitStatus
		_, err := unix.Wait4(pid, &status, 0, nil)
		switch {
		case errors.Is(err, unix.EINTR):
		case err != nil:
			return os.NewSyscallError("wait4", err)
		case status.StopSignal() != unix.SIGTRAP:
			return fmt.Errorf("traced process %d has wait status %#x, expected a stop by SIGTRAP", pid, uint32(status))
		default:
			return nil
		}
	}
}

// findMapping returns the address at which the process has mapped all of file.
func (p *process) findMapping(file *os.File, sizeBytes int64) (uintptr, error) {
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return 0, os.NewSyscallError("fstat", err)
	}
	mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", p.command.Process.Pid))
	if err != nil {
		return 0, err
	}
	for line := range strings.Lines(string(mappings)) {
		var start, end, offset, inode uint64
		var major, minor uint32
		_, err := fmt.Sscanf(line, "%x-%x rw-s %x %x:%x %d", &start, &end, &offset, &major, &minor, &inode)
		if err == nil && inode == status.Ino && unix.Mkdev(major, minor) == status.Dev && end-start == uint64(sizeBytes) {
			return uintptr(start), nil
		}
	}
	return 0, fmt.Errorf("QEMU has no shared mapping of the %d bytes of guest memory", sizeBytes)
}

// suffixWriter keeps the last maxStderrBytes bytes.
type suffixWriter struct{ data []byte }

func (w *suffixWriter) Write(data []byte) (int, error) {
	w.data = append(w.data, data...)
	w.data = w.data[max(0, len(w.data)-maxStderrBytes):]
	return len(data), nil
}

// createSocketPair returns the agent's end and QEMU's end.
func createSocketPair(socketType int) (*net.UnixConn, *os.File, error) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, socketType|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	local, remote := os.NewFile(uintptr(descriptors[0]), "agent"), os.NewFile(uintptr(descriptors[1]), "qemu")
	defer local.Close()
	connection, err := net.FileConn(local)
	if err != nil {
		return nil, nil, errors.Join(err, remote.Close())
	}
	return connection.(*net.UnixConn), remote, nil
}
