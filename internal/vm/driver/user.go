package driver

import (
	"fmt"
	"os"
	"os/user"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// User is the identity that a guest process takes before it runs. It has no capabilities, and no process of the same
// user can trace it or read its memory.
type User struct{ UID, GID uint32 }

// LookupUser finds a user in /etc/passwd.
func LookupUser(name string) (*User, error) {
	found, err := user.Lookup(name)
	if err != nil {
		return nil, err
	}
	uid, uidErr := strconv.ParseUint(found.Uid, 10, 32)
	gid, gidErr := strconv.ParseUint(found.Gid, 10, 32)
	if uidErr != nil || gidErr != nil || uid == 0 || gid == 0 || int(uid) == os.Geteuid() {
		return nil, fmt.Errorf("user %s has user ID %s and group ID %s, expected neither root's nor those of this process", name, found.Uid, found.Gid)
	}
	return &User{UID: uint32(uid), GID: uint32(gid)}, nil
}

// CheckUserPrivileges returns why this process cannot run and track guests of another user, or nil.
func CheckUserPrivileges() error {
	const required = 1<<unix.CAP_SETUID | 1<<unix.CAP_SETGID | 1<<unix.CAP_KILL | 1<<unix.CAP_SYS_PTRACE | 1<<unix.CAP_DAC_READ_SEARCH
	var sets [2]unix.CapUserData
	if err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0]); err != nil || sets[0].Effective&required != required {
		return fmt.Errorf("user %d lacks one of CAP_SETUID, CAP_SETGID, CAP_KILL, CAP_SYS_PTRACE and CAP_DAC_READ_SEARCH", os.Geteuid())
	}
	// A kernel without user namespaces has no such file.
	if policy, _ := os.ReadFile("/proc/self/setgroups"); strings.TrimSpace(string(policy)) == "deny" {
		return fmt.Errorf("the user namespace of process %d has no other user", os.Getpid())
	}
	return nil
}
