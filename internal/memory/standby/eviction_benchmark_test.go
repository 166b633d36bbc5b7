package standby

import (
	"flag"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"evac/internal/cluster/placement"
	"evac/internal/memory"
)

var evictedGiB = flag.Int64("evicted-gib", 2, "size of the host, the copy and the guest in BenchmarkCreateThatEvictsCopy")

// touchMemory allocates every page of region, as a guest with threadCount threads would.
func touchMemory(b *testing.B, region *memory.Region, threadCount int) {
	mapping, err := unix.Mmap(int(region.GetFile().Fd()), 0, int(region.GetSize()), unix.PROT_WRITE, unix.MAP_SHARED)
	requireSuccess(b, err)
	var threads sync.WaitGroup
	for index := range threadCount {
		threads.Go(func() {
			for offset := len(mapping) / threadCount * index; offset < len(mapping)/threadCount*(index+1); offset += memory.PageSize {
				mapping[offset] = 1
			}
		})
	}
	threads.Wait()
	requireSuccess(b, unix.Munmap(mapping))
}

// getAllocatedBytes returns zero for a closed file.
func getAllocatedBytes(file *os.File) (allocatedBytes int64) {
	if connection, err := file.SyscallConn(); err == nil {
		_ = connection.Control(func(descriptor uintptr) {
			var status unix.Stat_t
			_ = unix.Fstat(int(descriptor), &status)
			allocatedBytes = status.Blocks * 512
		})
	}
	return allocatedBytes
}

// BenchmarkCreateThatEvictsCopy fills a host with one resident copy, and replaces it by a guest that writes
// all of its memory at once. It reports the guest's delay, and by how much both together exceeded the host.
func BenchmarkCreateThatEvictsCopy(b *testing.B) {
	sizeBytes := *evictedGiB << 30
	for _, threadCount := range []int{1, 8} {
		b.Run(fmt.Sprint("threads=", threadCount), func(b *testing.B) {
			for b.Loop() {
				ledger := placement.NewLedger(sizeBytes, 0)
				held := &heldCopy{copyRequest: copyRequest{VM: 1, PageCount: uint32(sizeBytes / memory.PageSize)}}
				held.inFile = memory.NewBitmap(held.PageCount)
				m := &Manager{config: Config{Ledger: ledger, NewRegion: memory.NewRegion, Logger: slog.Default()}, ctx: b.Context(), held: map[copyID]*heldCopy{0: held}}
				m.requestMemory(held)
				var evicted *memory.Region
				requireSuccess(b, waitUntil(m.ctx, func() bool {
					held.mu.RLock()
					defer held.mu.RUnlock()
					evicted = held.getRegionLocked()
					return evicted != nil
				}))
				touchMemory(b, evicted, 8)
				start := time.Now()
				_, err := ledger.Acquire(placement.Demand{VM: foreignVM, MemoryBytes: sizeBytes})
				requireSuccess(b, err)
				guestMemory, err := m.ProvideMemory(m.ctx, MemoryRequest{VM: foreignVM, SizeBytes: sizeBytes})
				requireSuccess(b, err)
				b.ReportMetric(time.Since(start).Seconds(), "delay-s")
				var peakBytes atomic.Int64
				m.tasks.Go(func() {
					_ = waitUntil(m.ctx, func() bool {
						peakBytes.Store(max(peakBytes.Load(), getAllocatedBytes(guestMemory.Region.GetFile())+getAllocatedBytes(evicted.GetFile())))
						return ledger.GetExcessBytes() == 0
					})
					b.ReportMetric(time.Since(start).Seconds(), "free-s")
				})
				touchMemory(b, guestMemory.Region, threadCount)
				m.tasks.Wait()
				b.ReportMetric(float64(peakBytes.Load()-sizeBytes)/(1<<30), "excess-GiB")
				guestMemory.Release()
			}
		})
	}
}
