package standby

import (
	"flag"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"evac/internal/cluster/placement"
	"evac/internal/memory"
)

var evictedGiB = flag.Int64("evicted-gib", 2, "size of the host, the copy and the guest in BenchmarkCreateThatEvictsCopy")

// newKernelManager returns a Manager without a network or files.
func newKernelManager(t testing.TB, capacityBytes int64) *Manager {
	config := Config{Ledger: placement.NewLedger(capacityBytes, 0), NewRegion: memory.NewRegion, Logger: slog.Default()}
	return &Manager{config: config, ctx: t.Context(), held: map[copyID]*heldCopy{}}
}

func (m *Manager) createForeignGuest(t testing.TB, sizeBytes int64) *GuestMemory {
	_, err := m.config.Ledger.Acquire(placement.Demand{VM: foreignVM, MemoryBytes: sizeBytes})
	requireSuccess(t, err)
	guestMemory, err := m.ProvideMemory(m.ctx, MemoryRequest{VM: foreignVM, SizeBytes: sizeBytes})
	requireSuccess(t, err)
	return guestMemory
}

// fillRegion allocates the first blockCount blocks on eight threads.
func fillRegion(t testing.TB, region *memory.Region, blockCount uint32) {
	const threadCount = 8
	var threads sync.WaitGroup
	for index := range uint32(threadCount) {
		threads.Go(func() {
			contents := make([]byte, blockBytes)
			for block := index * blockCount / threadCount; block < (index+1)*blockCount/threadCount; block++ {
				if err := region.InstallPages(selection{block: block, mask: ^uint64(0)}.appendPages(nil), contents); err != nil {
					t.Error(err)
				}
			}
		})
	}
	threads.Wait()
}

func TestGuestIsHeldOnlyWhileEvictedCopyFillsHost(t *testing.T) {
	const blockCount, capacityBytes = 8, pacingMarginBytes + 12*blockBytes
	m := newKernelManager(t, capacityBytes)
	cache := m.config.Ledger.AcquireCache(1, blockCount*blockBytes, 1)
	evicted, err := m.createRegion("evicted", blockCount*blockBytes)
	requireSuccess(t, err)
	fillRegion(t, evicted, blockCount)
	guestMemory := m.createForeignGuest(t, capacityBytes)
	defer guestMemory.Release()
	allocatedAtChange := make(chan int64, 2)
	m.tasks.Go(func() {
		m.PaceAllocation(m.ctx, func() func() {
			allocatedAtChange <- m.regions.sumAllocatedBytes()
			return func() { allocatedAtChange <- m.regions.sumAllocatedBytes() }
		})
	})
	time.Sleep(4 * memoryPollInterval)
	fillRegion(t, guestMemory.Region, blockCount)
	heldBytes := <-allocatedAtChange
	evicted.Free(func(int64) {})
	if releasedBytes := <-allocatedAtChange; heldBytes <= 12*blockBytes || releasedBytes > 12*blockBytes {
		t.Errorf("the guest was held at %d allocated bytes and released at %d, expected a limit of %d", heldBytes, releasedBytes, 12*blockBytes)
	}
	cache.Release()
	m.tasks.Wait()
}

// BenchmarkCreateThatEvictsCopy fills a host with one resident copy, and replaces it by a guest that allocates
// all of its memory at once. It reports the guest's delay, and by how much both together exceeded the host.
func BenchmarkCreateThatEvictsCopy(b *testing.B) {
	sizeBytes := *evictedGiB << 30
	for _, isPaced := range []bool{false, true} {
		b.Run(fmt.Sprint("paced=", isPaced), func(b *testing.B) {
			for b.Loop() {
				m, held := newKernelManager(b, sizeBytes), &heldCopy{copyRequest: copyRequest{VM: 1, PageCount: uint32(sizeBytes / memory.PageSize)}}
				m.held[held.ID], held.inFile = held, memory.NewBitmap(held.PageCount)
				m.requestMemory(held)
				requireSuccess(b, waitUntil(m.ctx, func() bool {
					_, _, isResident := held.compareBlock(0)
					return isResident
				}))
				fillRegion(b, held.resident.region, held.PageCount/blockPages)
				start, peakBytes := time.Now(), int64(0)
				guestMemory := m.createForeignGuest(b, sizeBytes)
				b.ReportMetric(time.Since(start).Seconds(), "delay-s")
				if isPaced {
					m.tasks.Go(func() { m.PaceAllocation(m.ctx, guestMemory.Region.HoldInstalls) })
				}
				m.tasks.Go(func() { fillRegion(b, guestMemory.Region, held.PageCount/blockPages) })
				requireSuccess(b, waitUntil(m.ctx, func() bool {
					peakBytes = max(peakBytes, m.regions.sumAllocatedBytes())
					return m.config.Ledger.GetExcessBytes() == 0
				}))
				b.ReportMetric(time.Since(start).Seconds(), "free-s")
				b.ReportMetric(float64(peakBytes-sizeBytes)/(1<<30), "excess-GiB")
				m.tasks.Wait()
				guestMemory.Release()
			}
		})
	}
}
