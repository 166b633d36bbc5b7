package guest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"evac/internal/vm/guest/protocol"
)

// switchUser waits for the driver's first message, and takes the identity in it.
func switchUser() error {
	message := make([]byte, 8)
	length, err := unix.Read(protocol.AdoptionDescriptor, message)
	if err != nil || length != len(message) {
		return fmt.Errorf("the driver's first message has %d bytes, expected %d: %w", length, len(message), err)
	}
	uid, gid := int(binary.LittleEndian.Uint32(message)), int(binary.LittleEndian.Uint32(message[4:]))
	if uid == 0 {
		return nil
	}
	wasRoot := os.Geteuid() == 0
	if err := errors.Join(syscall.Setgroups(nil), syscall.Setgid(gid), syscall.Setuid(uid)); err != nil {
		return fmt.Errorf("switch to user %d and group %d: %w", uid, gid, err)
	}
	// The kernel drops the capabilities only when root changes its user.
	if !wasRoot {
		header, sets := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
		if _, _, errno := syscall.AllThreadsSyscall(unix.SYS_CAPSET, uintptr(unsafe.Pointer(&header)), uintptr(unsafe.Pointer(&sets)), 0); errno != 0 {
			return os.NewSyscallError("capset", errno)
		}
	}
	return os.NewSyscallError("prctl", unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0))
}
