package memory_test

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"evac/internal/memory"
	"evac/internal/memory/memorytest"
)

func TestMain(m *testing.M) {
	memorytest.RunIfGuest()
	m.Run()
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func collectPages(t testing.TB, region *memory.Region, tracker *memory.Tracker) []uint32 {
	t.Helper()
	requireSuccess(t, region.Scan())
	dirty := memory.NewBitmap(region.GetPageCount())
	tracker.Collect(dirty)
	return slices.Collect(dirty.IterateAll())
}

func requirePages(t testing.TB, actual []uint32, expected ...uint32) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Fatalf("pages are %v, expected %v", actual, expected)
	}
}

func listMultiples(count, stride int) []uint32 {
	pages := make([]uint32, count)
	for index := range pages {
		pages[index] = uint32(index * stride)
	}
	return pages
}

func TestTrackersReportExactlyTheWrittenPages(t *testing.T) {
	for _, hasSecondaryMMU := range []bool{false, true} {
		// The region is large enough for a parallel scan, with more ranges than one scan vector holds.
		checkTrackers(t, memorytest.StartGuestWithMMU(t, 2<<30+3*memory.PageSize, hasSecondaryMMU))
	}
}

func TestSeparateProtectionLosesNoConcurrentWrite(t *testing.T) {
	const pageCount = 2048
	source, target := memorytest.StartGuestWithMMU(t, pageCount*memory.PageSize, true), memorytest.StartGuest(t, pageCount*memory.PageSize)
	tracker, contents := source.Region.NewTracker(), make([]byte, memory.MaxBatchPages*memory.PageSize)
	copyWrittenPages := func() {
		for pages := range slices.Chunk(collectPages(t, source.Region, tracker), memory.MaxBatchPages) {
			requireSuccess(t, source.Region.ReadPages(t.Context(), pages, contents, 0))
			requireSuccess(t, target.Region.InstallPages(pages, contents[:len(pages)*memory.PageSize]))
		}
	}
	var writeCount uint64
	for range 10 {
		source.Run(memorytest.Workload{ThreadCount: 2, PageCount: pageCount / 2, Stride: 2, PagesPerSecond: 100_000})
		for range 5 {
			copyWrittenPages()
		}
		writeCount += source.Pause()
		copyWrittenPages()
		target.Verify(writeCount)
	}
}

func TestZeroPagesNeedNoFaultHandlerAfterPostcopy(t *testing.T) {
	const pageCount = 200
	guest := memorytest.StartGuest(t, pageCount*memory.PageSize)
	guest.Region.SetMissing(memory.NewBitmap(pageCount))
	requireSuccess(t, guest.Region.ArmFaults(func(memory.Fault) {}))
	tracker := guest.Region.NewTracker()
	writeCount := guest.Fill(3, 50)
	guest.Region.Activate()
	for deadline := time.Now().Add(30 * time.Second); countStoredBytes(t, guest.Region) < guest.Region.GetSize(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("only %d bytes have storage", countStoredBytes(t, guest.Region))
		}
	}
	guest.Verify(writeCount + guest.Fill(2, 7))
	// The guest may have faulted on the last page while that was being mapped.
	requirePages(t, slices.DeleteFunc(collectPages(t, guest.Region, tracker), func(page uint32) bool { return page == pageCount-1 }), 0, 7, 50, 100)
}

func countStoredBytes(t *testing.T, region *memory.Region) int64 {
	info, err := region.GetFile().Stat()
	requireSuccess(t, err)
	return info.Sys().(*syscall.Stat_t).Blocks * 512
}

func checkTrackers(t *testing.T, guest *memorytest.Guest) {
	region := guest.Region
	first := region.NewTracker()
	requirePages(t, collectPages(t, region, first))
	guest.Fill(4097, 128)
	requirePages(t, collectPages(t, region, first), listMultiples(4097, 128)...)
	second := region.NewTracker()
	requirePages(t, collectPages(t, region, second), listMultiples(4097, 128)...)
	guest.Fill(3, 5)
	requirePages(t, collectPages(t, region, first), 0, 5, 10)
	requirePages(t, collectPages(t, region, first))
	requirePages(t, collectPages(t, region, second), 0, 5, 10)
	// A write after an aborted pause must be reported although it raises no fault.
	guest.Fill(2, 9)
	requireSuccess(t, region.ScanPaused())
	dirty := memory.NewBitmap(region.GetPageCount())
	first.Collect(dirty)
	requirePages(t, slices.Collect(dirty.IterateAll()), 0, 9)
	guest.Fill(2, 9)
	requirePages(t, collectPages(t, region, first), 0, 9)
}

func TestReadPagesDoesNotAllocateHoles(t *testing.T) {
	region := memorytest.StartGuest(t, 1<<20).Region
	requireSuccess(t, region.ReadPages(t.Context(), listMultiples(256, 1), make([]byte, 1<<20), 0))
	requireSuccess(t, region.InstallPages(listMultiples(64, 1), nil))
	requireSuccess(t, region.VisitPages(listMultiples(64, 1), func(index int, content []byte) {
		if content[0] != 0 {
			t.Errorf("page %d is not zero", index)
		}
	}))
	if storedBytes := countStoredBytes(t, region); storedBytes != 0 {
		t.Fatalf("memfd has %d bytes, expected 0", storedBytes)
	}
}

func TestScanOfExitedGuestIsCompleteOrFails(t *testing.T) {
	for delay := time.Duration(0); delay < 20*time.Millisecond; delay += time.Millisecond {
		guest := memorytest.StartGuest(t, 32<<20)
		tracker := guest.Region.NewTracker()
		guest.Fill(4096, 2)
		guest.Kill()
		time.Sleep(delay)
		err := guest.Region.Scan()
		if err == nil {
			dirty := memory.NewBitmap(guest.Region.GetPageCount())
			tracker.Collect(dirty)
			requirePages(t, slices.Collect(dirty.IterateAll()), listMultiples(4096, 2)...)
		}
		guest.Close()
	}
}

func TestFaultsReplaceStalePagesAndKeepTrackingExact(t *testing.T) {
	const pageCount = 256
	source, target := memorytest.StartGuest(t, pageCount*memory.PageSize), memorytest.StartGuest(t, pageCount*memory.PageSize)
	copyPages := func(pages []uint32) error {
		data := make([]byte, len(pages)*memory.PageSize)
		if err := source.Region.ReadPages(t.Context(), pages, data, 0); err != nil {
			return err
		}
		return target.Region.InstallPages(pages, data)
	}
	writeCount := source.Fill(64, 1)
	requireSuccess(t, copyPages(listMultiples(64, 1)))
	// Of these pages, 22 are stale on the target and 18 are holes.
	writeCount += source.Fill(40, 3)
	missing := memory.NewBitmap(pageCount)
	for _, page := range listMultiples(40, 3) {
		missing.Add(page)
	}
	target.Region.SetMissing(missing)
	requireSuccess(t, target.Region.ArmFaults(func(fault memory.Fault) {
		go func() { _ = copyPages([]uint32{fault.Page}) }()
	}))
	tracker := target.Region.NewTracker()
	if count := len(collectPages(t, target.Region, tracker)); count != 64+18 {
		t.Fatalf("a new tracker reports %d pages, expected %d", count, 64+18)
	}
	target.Verify(writeCount)
	target.Region.Activate()
	requirePages(t, collectPages(t, target.Region, tracker))
	writeCount += target.Fill(3, 100)
	requirePages(t, collectPages(t, target.Region, tracker), 0, 100, 200)
	target.Verify(writeCount)
}

// BenchmarkScan measures a scan of 16 GiB with 1,000 written pages.
func BenchmarkScan(b *testing.B) {
	for _, name := range []string{"process", "secondary-mmu", "paused"} {
		b.Run(name, func(b *testing.B) {
			guest := memorytest.StartGuestWithMMU(b, 16<<30, name == "secondary-mmu")
			guest.Region.NewTracker()
			scan := guest.Region.Scan
			if name == "paused" {
				scan = guest.Region.ScanPaused
			}
			for b.Loop() {
				b.StopTimer()
				guest.Fill(1000, 4001)
				b.StartTimer()
				requireSuccess(b, scan())
			}
		})
	}
}
