package qemu

import (
	"encoding/binary"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"evac/internal/vm/driver"
)

// selectCapabilities returns what QEMU keeps. With migration=qemu it creates a userfaultfd of its own for a post-copy.
func selectCapabilities(isStreamed bool) uint32 {
	if setting, _ := os.ReadFile("/proc/sys/vm/unprivileged_userfaultfd"); isStreamed && string(setting) != "1\n" {
		return 1 << unix.CAP_SYS_PTRACE
	}
	return 0
}

// switchUser gives a tracee that has just executed its program the identity of user, groups and a mask of capabilities.
// QEMU's own option for that acts too late for its seccomp filter, and the userfaultfd needs the agent's privileges.
func switchUser(pid int, user driver.User, groups []uint32, capabilities uint32) error {
	groupList, _ := binary.Append(nil, binary.NativeEndian, groups) // A slice of integers always encodes.
	capabilityHeader := binary.NativeEndian.AppendUint64(nil, unix.LINUX_CAPABILITY_VERSION_3)
	capabilitySets, _ := binary.Append(nil, binary.NativeEndian, [2]unix.CapUserData{{Effective: capabilities, Permitted: capabilities}})
	for _, call := range []struct {
		name      string
		number    uint64
		arguments []any
	}{
		{"prctl", unix.SYS_PRCTL, []any{uint64(unix.PR_SET_KEEPCAPS), uint64(1)}},
		{"setgroups", unix.SYS_SETGROUPS, []any{uint64(len(groups)), groupList}},
		{"setgid", unix.SYS_SETGID, []any{uint64(user.GID)}},
		{"setuid", unix.SYS_SETUID, []any{uint64(user.UID)}},
		{"capset", unix.SYS_CAPSET, []any{capabilityHeader, capabilitySets}},
		{"prctl", unix.SYS_PRCTL, []any{uint64(unix.PR_SET_DUMPABLE), uint64(0)}},
	} {
		if _, err := injectSyscall(pid, call.number, call.arguments...); err != nil {
			return fmt.Errorf("switch QEMU to user %d: %s: %w", user.UID, call.name, err)
		}
	}
	return nil
}
