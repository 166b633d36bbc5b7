package memory

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// freeStepBytes takes the kernel about 16 ms to free. It serializes the steps of one memfd.
const freeStepBytes = 64 << 20

// Free closes a region that no guest maps, and returns when its memory is free. After each step it reports
// an upper bound of the bytes that are still allocated.
func (r *Region) Free(reportRemaining func(remainingBytes int64)) {
	for end := r.GetSize(); end > 0 && r.file != nil; end -= freeStepBytes {
		start := max(end-freeStepBytes, 0)
		if unix.Fallocate(int(r.file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, start, end-start) != nil {
			break // Close frees the rest.
		}
		reportRemaining(start)
	}
	_ = r.Close()
	<-r.Released()
}

// GetAllocatedBytes returns the memory that the kernel has allocated. That is zero for a simulated region.
func (r *Region) GetAllocatedBytes() int64 {
	info, err := r.file.Stat()
	if err != nil {
		return 0 // The file is nil or closed.
	}
	return info.Sys().(*syscall.Stat_t).Blocks * statBlockBytes
}

// HoldInstalls makes InstallPages wait until release is called.
func (r *Region) HoldInstalls() (release func()) {
	r.storeMu.Lock()
	return r.storeMu.Unlock
}
