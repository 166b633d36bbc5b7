package testbed

import (
	"context"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// TouchMemory writes to sizeBytes of memory, but to no more than three quarters of what is free,
// and releases it. On a virtual machine the first use of a page is up to 8 times slower than later
// ones, which would distort a timed run.
func TouchMemory(ctx context.Context, sizeBytes int64) error {
	const chunkBytes = 64 << 20
	var system unix.Sysinfo_t
	if err := unix.Sysinfo(&system); err != nil {
		return err
	}
	sizeBytes = min(sizeBytes, int64(system.Freeram)*int64(system.Unit)/4*3) / chunkBytes * chunkBytes
	if sizeBytes <= 0 {
		return nil
	}
	memory, err := unix.Mmap(-1, 0, int(sizeBytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return fmt.Errorf("map %d bytes: %w", sizeBytes, err)
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for offset := int64(0); offset < sizeBytes && ctx.Err() == nil; offset += chunkBytes {
		group.Go(func() error { return unix.Madvise(memory[offset:offset+chunkBytes], unix.MADV_POPULATE_WRITE) })
	}
	if err := group.Wait(); err != nil {
		_ = unix.Munmap(memory)
		return fmt.Errorf("populate %d bytes: %w", sizeBytes, err)
	}
	return unix.Munmap(memory)
}
