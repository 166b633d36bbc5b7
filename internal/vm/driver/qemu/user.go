package qemu

import (
	"encoding/binary"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"evac/internal/vm/driver"
)

// tracingCalls are the system calls with which CAP_SYS_PTRACE reaches the memory or the descriptors of another user's
// process. The files in /proc that do so also need that process's user ID.
var tracingCalls = []uint32{
	unix.SYS_PTRACE, unix.SYS_PROCESS_VM_READV, unix.SYS_PROCESS_VM_WRITEV, unix.SYS_PIDFD_GETFD,
	unix.SYS_PERF_EVENT_OPEN, unix.SYS_PROCESS_MADVISE, unix.SYS_KCMP,
}

// selectCapabilities returns what QEMU keeps. The target of a stream creates a userfaultfd of its own for a post-copy.
func selectCapabilities(isStreamTarget bool) uint32 {
	if setting, _ := os.ReadFile("/proc/sys/vm/unprivileged_userfaultfd"); isStreamTarget && string(setting) != "1\n" {
		return 1 << unix.CAP_SYS_PTRACE
	}
	return 0
}

// buildTracingFilter returns a seccomp program that fails tracingCalls, and all calls of the i386 and x32 ABIs, with EPERM.
func buildTracingFilter() []unix.SockFilter {
	const numberOffset, architectureOffset, x32Bit = 0, 4, 1 << 30
	const load, jumpIfEqual = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	deny := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)}
	filter := []unix.SockFilter{
		{Code: load, K: architectureOffset}, {Code: jumpIfEqual, K: unix.AUDIT_ARCH_X86_64, Jt: 1}, deny,
		{Code: load, K: numberOffset}, {Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: x32Bit, Jf: 1}, deny,
	}
	for _, number := range tracingCalls {
		filter = append(filter, unix.SockFilter{Code: jumpIfEqual, K: number, Jf: 1}, deny)
	}
	return append(filter, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW})
}

// encodeNative takes only values of a fixed size, which always encode.
func encodeNative(value any) []byte {
	data, _ := binary.Append(nil, binary.NativeEndian, value)
	return data
}

// switchUser gives a tracee that has just executed its program the identity of user, groups and a mask of capabilities,
// and denies it tracingCalls. QEMU's own option for the user acts too late for its seccomp filter, and the userfaultfd
// needs the agent's privileges.
func switchUser(pid int, user driver.User, groups []uint32, capabilities uint32) error {
	capabilitySets := [2]unix.CapUserData{{Effective: capabilities, Permitted: capabilities}}
	for _, call := range []struct {
		name      string
		number    uint64
		arguments []any
	}{
		{"prctl", unix.SYS_PRCTL, []any{uint64(unix.PR_SET_KEEPCAPS), uint64(1)}},
		{"setgroups", unix.SYS_SETGROUPS, []any{uint64(len(groups)), encodeNative(groups)}},
		{"setgid", unix.SYS_SETGID, []any{uint64(user.GID)}},
		{"setuid", unix.SYS_SETUID, []any{uint64(user.UID)}},
		{"capset", unix.SYS_CAPSET, []any{encodeNative(uint64(unix.LINUX_CAPABILITY_VERSION_3)), encodeNative(capabilitySets)}},
		{"prctl", unix.SYS_PRCTL, []any{uint64(unix.PR_SET_DUMPABLE), uint64(0)}},
		{"prctl", unix.SYS_PRCTL, []any{uint64(unix.PR_SET_NO_NEW_PRIVS), uint64(1)}},
		{"seccomp", unix.SYS_SECCOMP, []any{uint64(unix.SECCOMP_SET_MODE_FILTER), uint64(0), buildTracingFilter()}},
	} {
		if _, err := injectSyscall(pid, call.number, call.arguments...); err != nil {
			return fmt.Errorf("switch QEMU to user %d: %s: %w", user.UID, call.name, err)
		}
	}
	return nil
}
