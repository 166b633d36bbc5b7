package testbed

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	touchChunkBytes = 64 << 20
	// retainedPageInterval leaves an allocated page in almost every physical block of 2 MiB.
	retainedPageInterval = 128
)

// TouchMemory writes to sizeBytes of memory, but to no more than three quarters of what is free.
// On a virtual machine the first use of a page is up to 8 times slower than later ones, which would
// distort a timed run. A kernel with free page reporting makes a free block of 2 MiB untouched
// again within seconds, so one page in retainedPageInterval stays allocated until Close. It may be
// called once.
func (l *Local) TouchMemory(ctx context.Context, sizeBytes int64) error {
	var system unix.Sysinfo_t
	if err := unix.Sysinfo(&system); err != nil {
		return err
	}
	sizeBytes = min(sizeBytes, int64(system.Freeram)*int64(system.Unit)/4*3) / touchChunkBytes * touchChunkBytes
	if sizeBytes <= 0 {
		return nil
	}
	memory, err := unix.Mmap(-1, 0, int(sizeBytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return fmt.Errorf("map %d bytes: %w", sizeBytes, err)
	}
	// A huge page is not freed in part. The call fails only if the kernel has no huge pages.
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE)
	err = processChunks(ctx, memory, func(chunk []byte) error { return unix.Madvise(chunk, unix.MADV_POPULATE_WRITE) })
	if err == nil {
		err = processChunks(ctx, memory, freeUnretainedPages)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("touch %d bytes: %w", sizeBytes, err), unix.Munmap(memory))
	}
	l.touchedMemory = memory
	return nil
}

func processChunks(ctx context.Context, memory []byte, process func(chunk []byte) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for offset := 0; offset < len(memory) && ctx.Err() == nil; offset += touchChunkBytes {
		group.Go(func() error { return process(memory[offset : offset+touchChunkBytes]) })
	}
	return errors.Join(group.Wait(), ctx.Err())
}

func freeUnretainedPages(chunk []byte) error {
	pageBytes := os.Getpagesize()
	for offset := 0; offset < len(chunk); offset += retainedPageInterval * pageBytes {
		if err := unix.Madvise(chunk[offset+pageBytes:offset+retainedPageInterval*pageBytes], unix.MADV_DONTNEED); err != nil {
			return err
		}
	}
	return nil
}
