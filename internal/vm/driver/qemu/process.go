package qemu

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"evac/internal/vm/driver/child"
)

const processName = "QEMU"

// startProcess returns QEMU with a userfaultfd that belongs to its address space.
func (d *qemuDriver) startProcess(command *exec.Cmd, isStreamTarget bool) (process *child.Process, userfaultfd *os.File, err error) {
	command.Env = []string{}
	// In its own session, QEMU gets neither the terminal's SIGINT, on which the agent drains, nor the SIGHUP that the
	// kernel sends to a stopped process group when its parent in the same session ends.
	command.SysProcAttr = &syscall.SysProcAttr{Ptrace: true, Setsid: true}
	var groups []uint32
	if device := new(unix.Stat_t); d.Accelerator == AcceleratorKVM && unix.Stat(kvmPath, device) == nil && device.Gid != 0 {
		groups = append(groups, device.Gid)
	}
	process, err = child.Start(command, d.User, func(pid int) (err error) {
		if userfaultfd, err = createUserfaultfd(pid); err == nil && d.User != nil {
			err = switchUser(pid, *d.User, groups, selectCapabilities(isStreamTarget))
		}
		if err == nil {
			err = os.NewSyscallError("PTRACE_DETACH", unix.PtraceDetach(pid))
		}
		return err
	})
	if err != nil {
		userfaultfd.Close()
	}
	return process, userfaultfd, err
}

// createUserfaultfd makes a tracee that has just executed its program create a userfaultfd, and takes
// a copy of it. The descriptor also handles faults in system calls, which QEMU makes
// on guest memory.
func createUserfaultfd(pid int) (*os.File, error) {
	if err := waitForTrap(pid); err != nil {
		return nil, err
	}
	descriptor, err := injectSyscall(pid, unix.SYS_USERFAULTFD, uint64(unix.O_CLOEXEC))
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
	return os.NewFile(uintptr(duplicate), "userfaultfd"), nil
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
func findMapping(pid int, file *os.File, sizeBytes int64) (uintptr, error) {
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return 0, os.NewSyscallError("fstat", err)
	}
	mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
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
