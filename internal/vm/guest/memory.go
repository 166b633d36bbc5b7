package guest

import (
	"encoding/binary"
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"

	"evac/internal/vm/guest/protocol"
)

const userfaultfdUserModeOnly = 1

// mapMemory maps the inherited memfd without accessing it, and sends the Hello with a userfaultfd
// that stays open until the process ends.
func mapMemory(memoryBytes int64) ([]byte, error) {
	memory, err := unix.Mmap(protocol.MemoryDescriptor, 0, int(memoryBytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes of guest memory: %w", memoryBytes, err)
	}
	descriptor, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC|userfaultfdUserModeOnly, 0, 0)
	if errno != 0 {
		return nil, fmt.Errorf("create a user-mode-only userfaultfd: %w", errno)
	}
	hello, err := binary.Append(nil, binary.LittleEndian,
		protocol.Hello{Version: protocol.Version, MemoryAddress: uint64(uintptr(unsafe.Pointer(&memory[0])))})
	if err == nil {
		err = unix.Sendmsg(protocol.SocketDescriptor, hello, unix.UnixRights(int(descriptor)), nil, 0)
	}
	if err != nil {
		return nil, fmt.Errorf("send hello to the driver: %w", err)
	}
	return memory, nil
}
