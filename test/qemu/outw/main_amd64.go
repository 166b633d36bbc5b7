// Command outw writes the 16-bit VALUE to the I/O port PORT. It runs in the test guest, whose kernel has no
// driver for the watchdog.
package main

import (
	"errors"
	"os"
	"runtime"
	"strconv"
	"syscall"
)

func writePort(port, value uint16)

func main() {
	runtime.LockOSThread() // The permission of Ioperm belongs to one thread.
	if len(os.Args) != 3 {
		panic("usage: outw PORT VALUE")
	}
	port, portErr := strconv.ParseUint(os.Args[1], 0, 16)
	value, valueErr := strconv.ParseUint(os.Args[2], 0, 16)
	if err := errors.Join(portErr, valueErr, syscall.Ioperm(int(port), 2, 1)); err != nil {
		panic(err)
	}
	writePort(uint16(port), uint16(value))
}
