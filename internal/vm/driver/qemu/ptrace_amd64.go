package qemu

import (
	"errors"

	"golang.org/x/sys/unix"
)

// injectSyscall executes one system call in a stopped tracee, and restores its code and registers.
// Each of up to three arguments is a uint64, a []byte that is passed by address, or a []unix.SockFilter that is passed as
// the address of a sock_fprog. After an error the tracee must be killed.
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
	modified.Rax, modified.Rdx, modified.R10, modified.R8 = number, 0, 0, 0
	// Nothing is stored below the stack pointer of a program that has not started.
	scratch, registers := original.Rsp, []*uint64{&modified.Rdi, &modified.Rsi, &modified.Rdx}
	pushData := func(data []byte) (err error) {
		scratch = (scratch - uint64(len(data))) &^ 7
		_, err = unix.PtracePokeData(pid, uintptr(scratch), data)
		return err
	}
	for index, argument := range arguments {
		if filter, ok := argument.([]unix.SockFilter); ok {
			if err := pushData(encodeNative(filter)); err != nil {
				return 0, err
			}
			argument = encodeNative([2]uint64{uint64(len(filter)), scratch})
		}
		switch value := argument.(type) {
		case uint64:
			*registers[index] = value
		case []byte:
			if err := pushData(value); err != nil {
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
