package qemu

import (
	"errors"

	"golang.org/x/sys/unix"
)

// injectSyscall executes one system call in a stopped tracee, and restores its code and registers.
// After an error the tracee must be killed.
func injectSyscall(pid int, number, argument uint64) (int, error) {
	var original, result unix.PtraceRegs
	if err := unix.PtraceGetRegs(pid, &original); err != nil {
		return 0, err
	}
	address, syscallInstruction, originalCode := uintptr(original.Rip), []byte{0x0f, 0x05}, make([]byte, 2)
	if _, err := unix.PtracePeekText(pid, address, originalCode); err != nil {
		return 0, err
	}
	modified := original
	modified.Rax, modified.Rdi = number, argument
	_, err := unix.PtracePokeText(pid, address, syscallInstruction)
	if err := errors.Join(err, unix.PtraceSetRegs(pid, &modified)); err != nil {
		return 0, err
	}
	if err := unix.PtraceSingleStep(pid); err != nil {
		return 0, err
	}
	if err := waitForTrap(pid); err != nil {
		return 0, err
	}
	_, err = unix.PtracePokeText(pid, address, originalCode)
	if err := errors.Join(err, unix.PtraceGetRegs(pid, &result), unix.PtraceSetRegs(pid, &original)); err != nil {
		return 0, err
	}
	if value := int(result.Rax); value < 0 {
		return 0, unix.Errno(-value)
	}
	return int(result.Rax), nil
}
