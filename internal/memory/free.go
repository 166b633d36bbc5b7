package memory

import "golang.org/x/sys/unix"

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
