package testbed

import (
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestTouchMemoryRetainsOnePagePerInterval(t *testing.T) {
	var local Local
	if err := local.TouchMemory(t.Context(), touchChunkBytes); err != nil {
		t.Fatal(err)
	}
	memory := local.touchedMemory
	if len(memory) != touchChunkBytes {
		t.Fatalf("mapping has %d bytes, expected %d", len(memory), touchChunkBytes)
	}
	defer func() { _ = unix.Munmap(memory) }()
	residency := make([]byte, len(memory)/os.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&memory[0])), uintptr(len(memory)), uintptr(unsafe.Pointer(&residency[0]))); errno != 0 {
		t.Fatal(errno)
	}
	for page, flags := range residency {
		if isResident := flags&1 != 0; isResident != (page%retainedPageInterval == 0) {
			t.Fatalf("page %d is resident: %t", page, isResident)
		}
	}
}
