package testbed

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// memoryFilePrefix starts the path of a RAM file in /proc.
const memoryFilePrefix = "/memfd:evac-ram:"

// sumMemoryFiles returns the allocated bytes of the RAM files that a process has open.
func sumMemoryFiles(pid int) (allocatedBytes int64) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // empty if the process is gone
	isCounted := map[uint64]bool{}
	for _, path := range paths {
		if target, _ := os.Readlink(path); !strings.HasPrefix(target, memoryFilePrefix) {
			continue
		}
		// The process may have reused the descriptor for another file, which then has a link.
		var status syscall.Stat_t
		if syscall.Stat(path, &status) == nil && status.Nlink == 0 && !isCounted[status.Ino] {
			isCounted[status.Ino], allocatedBytes = true, allocatedBytes+status.Blocks*512
		}
	}
	return allocatedBytes
}
