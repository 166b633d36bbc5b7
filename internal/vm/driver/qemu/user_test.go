//go:build amd64

package qemu

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"evac/internal/vm/driver"
)

// The calls run in a child of the test, with invalid arguments, for which the kernel itself returns no EPERM.
func TestStreamTargetCreatesUserfaultfdButCannotTrace(t *testing.T) {
	if err := driver.CheckUserPrivileges(); err != nil {
		t.Skip(err)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	command := exec.Command("true")
	command.SysProcAttr = &syscall.SysProcAttr{Ptrace: true}
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = command.Process.Kill(), command.Wait() }()
	pid := command.Process.Pid
	if err := errors.Join(waitForTrap(pid), switchUser(pid, driver.User{UID: 65534, GID: 65534}, nil, selectCapabilities(true))); err != nil {
		t.Fatal(err)
	}
	if _, err := injectSyscall(pid, unix.SYS_USERFAULTFD, uint64(unix.O_CLOEXEC)); err != nil {
		t.Errorf("userfaultfd: %v", err)
	}
	const invalid = ^uint64(0)
	for _, number := range []uint64{unix.SYS_PTRACE, unix.SYS_PROCESS_VM_READV, unix.SYS_PROCESS_VM_WRITEV, unix.SYS_PIDFD_GETFD} {
		if _, err := injectSyscall(pid, number, invalid, invalid, invalid); !errors.Is(err, unix.EPERM) {
			t.Errorf("system call %d has error %v, expected EPERM", number, err)
		}
	}
	for _, name := range []string{"mem", "environ", "fd"} {
		path := fmt.Appendf(nil, "/proc/%d/%s\x00", os.Getpid(), name)
		if _, err := injectSyscall(pid, unix.SYS_OPEN, path, uint64(unix.O_RDONLY)); !errors.Is(err, unix.EACCES) {
			t.Errorf("opening the test's %s has error %v, expected EACCES", name, err)
		}
	}
}
