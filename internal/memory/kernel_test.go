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
	// The region is large enough for a parallel scan, with more ranges than one scan vector holds.
	guest := memorytest.StartGuest(t, 2<<30+3*memory.PageSize)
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
}

func TestReadPagesDoesNotAllocateHoles(t *testing.T) {
	region := memorytest.StartGuest(t, 1<<20).Region
	requireSuccess(t, region.ReadPages(t.Context(), listMultiples(256, 1), make([]byte, 1<<20), 0))
	requireSuccess(t, region.InstallPages(listMultiples(64, 1), nil))
	info, err := region.GetFile().Stat()
	requireSuccess(t, err)
	if blockCount := info.Sys().(*syscall.Stat_t).Blocks; blockCount != 0 {
		t.Fatalf("memfd has %d blocks, expected 0", blockCount)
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
	guest := memorytest.StartGuest(b, 16<<30)
	guest.Region.NewTracker()
	for b.Loop() {
		b.StopTimer()
		guest.Fill(1000, 4001)
		b.StartTimer()
		requireSuccess(b, guest.Region.Scan())
	}
}
