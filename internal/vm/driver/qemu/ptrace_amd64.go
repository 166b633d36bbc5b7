package qemu

import (
	"errors"

	"golang.org/x/sys/unix"
)

// injectSyscall executes one system call in a stopped tracee, and restores its code and registers.
// Each of up to two arguments is a uint64, or a []byte that is passed by address. After an error the tracee must be killed.
func injectSyscall(pid int, number uint64, arguments ...any) (int, error) {
	var original, result unix.PtraceRegs
	if err := unix.PtraceGetRegs(pid, &original); err != nil {
		return 0, err
	}
	address, syscallInstruction, originalCode := uintptr(original.Rip), []byte{0x0f, 0x05}, make([]byte, 2)
	if _, err := unix.PtracePeekText(pid, address, originalCode); err != nil {
		return 0, err
	}
	modified := original
	modified.Rax = number
	// Nothing is stored below the stack pointer of a program that has not started.
	scratch, registers := original.Rsp, []*uint64{&modified.Rdi, &modified.Rsi}
	for index, argument := range arguments {
		switch value := argument.(type) {
		case uint64:
			*registers[index] = value
		case []byte:
			scratch = (scratch - uint64(len(value))) &^ 7
			if _, err := unix.PtracePokeData(pid, uintptr(scratch), value); err != nil {
				return 0, err
			}
			*registers[index] = scratch
		}
	}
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
