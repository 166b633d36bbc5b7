package apiserver

import (
	"cmp"
	"strings"

	"evac/internal/vm/driver"
	"evac/internal/vm/driver/qemu"
)

// ParseDriverName returns the name of a driver as a spec stores it.
func ParseDriverName(text string) string { return cmp.Or(strings.ToLower(text), defaultDriver) }

// RoundUpSizes returns the smallest sizes that the named driver supports and that are at least the requested ones.
func RoundUpSizes(driverName string, memoryBytes, diskBytes int64) (roundedMemoryBytes, roundedDiskBytes int64) {
	if driverName == qemu.Name {
		memoryBytes = roundUp(memoryBytes, qemu.MemoryAlignment)
	}
	return roundUpToBlock(memoryBytes), roundUpToBlock(diskBytes)
}

func roundUpToBlock(byteCount int64) int64 { return roundUp(byteCount, driver.BlockSize) }

func roundUp(byteCount, unitBytes int64) int64 {
	return (byteCount + unitBytes - 1) / unitBytes * unitBytes
}
