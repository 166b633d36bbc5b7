package memory_test

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"evac/internal/memory"
)

func TestBitmapMatchesReferenceSet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pageCount := rapid.Uint32Range(1, 700).Draw(t, "pageCount")
		drawPages := rapid.SliceOf(rapid.Uint32Range(0, pageCount-1))
		bitmap, reference := memory.NewBitmap(pageCount), map[uint32]bool{}
		for range 4 {
			other, commonCount := memory.NewBitmap(pageCount), 0
			for _, page := range drawPages.Draw(t, "pages") {
				if !other.Contains(page) && reference[page] {
					commonCount++
				}
				other.Add(page)
			}
			if actual := bitmap.CountCommon(other); actual != commonCount {
				t.Fatalf("CountCommon is %d, expected %d", actual, commonCount)
			}
			if rapid.Bool().Draw(t, "add") {
				bitmap.AddAll(other)
				for page := range other.IterateAll() {
					reference[page] = true
				}
			} else {
				bitmap.RemoveAll(other)
				maps.DeleteFunc(reference, func(page uint32, _ bool) bool { return other.Contains(page) })
			}
		}
		decoded, err := memory.DecodeBitmap(bitmap.Encode(), pageCount)
		if err != nil || decoded.GetCount() != len(reference) || bitmap.GetCount() != len(reference) {
			t.Fatalf("decoding failed with %v, or a count differs from %d", err, len(reference))
		}
		first, end := rapid.Uint32Range(0, pageCount).Draw(t, "first"), rapid.Uint32Range(0, pageCount).Draw(t, "end")
		expected := slices.DeleteFunc(slices.Sorted(maps.Keys(reference)), func(page uint32) bool { return page < first || page >= end })
		if actual := slices.Collect(decoded.IterateRange(first, end)); !slices.Equal(actual, expected) {
			t.Fatalf("range is %v, expected %v", actual, expected)
		}
	})
}

func FuzzDecodeBitmap(f *testing.F) {
	f.Add([]byte{1, 0, 5, 90})
	f.Add(append([]byte{2}, bytes.Repeat([]byte{0xff}, 16)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		bitmap, err := memory.DecodeBitmap(data, 100)
		if err == nil && len(slices.Collect(bitmap.IterateAll())) != bitmap.GetCount() {
			t.Fatalf("bitmap counts %d pages, but some are out of range", bitmap.GetCount())
		}
	})
}

func FuzzImportHistory(f *testing.F) {
	region := memory.NewSimulatedRegion(16 * memory.PageSize)
	defer region.Close()
	f.Add(region.ExportHistory())
	f.Fuzz(func(t *testing.T, data []byte) {
		if region.ImportHistory(data) != nil {
			return
		}
		if profile := region.GetProfile(); profile.WorkingSetBytes > region.GetSize() || !(profile.DirtyBytesPerSecond >= 0) {
			t.Fatalf("profile %+v is invalid", profile)
		}
	})
}

func TestNewRegionRejectsInvalidSize(t *testing.T) {
	for _, size := range []int64{-4096, 0, 4097, memory.MaxSizeBytes + 4096} {
		if _, err := memory.NewRegion("test", size); err == nil {
			t.Errorf("size %d was accepted", size)
		}
	}
}

func TestHistoryRanksPagesDecaysAndTransfers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, target := memory.NewSimulatedRegion(64*memory.PageSize), memory.NewSimulatedRegion(64*memory.PageSize)
		defer source.Close()
		defer target.Close()
		requireSuccess(t, source.WriteAsGuest(0, bytes.Repeat([]byte{1}, 32*memory.PageSize)))
		time.Sleep(time.Second / 2)
		for second := range 32 {
			time.Sleep(time.Second)
			for page, period := range map[int64]int{20: 1, 10: 4, 5: 16} {
				if second%period == 0 {
					requireSuccess(t, source.WriteAsGuest(page*memory.PageSize, []byte{2}))
				}
			}
		}
		profile := source.GetProfile()
		if profile.NonZeroBytes != 32*memory.PageSize || profile.WorkingSetBytes != 3*memory.PageSize ||
			profile.DirtyBytesPerSecond < memory.PageSize || profile.CompressionRatio > 0.1 {
			t.Fatalf("profile is %+v", profile)
		}
		requireSuccess(t, target.ImportHistory(source.ExportHistory()))
		candidates := memory.NewBitmap(64)
		source.NewTracker().Collect(candidates)
		requirePages(t, slices.Collect(target.SelectMostWritten(candidates, 1).IterateAll()), 20)
		requirePages(t, slices.Collect(target.SelectMostWritten(candidates, 2).IterateAll()), 10, 20)
		time.Sleep(10 * time.Minute)
		if workingSetBytes := target.GetProfile().WorkingSetBytes; workingSetBytes != 0 {
			t.Fatalf("working set of an idle guest has %d bytes", workingSetBytes)
		}
		rewritten, _ := target.SelectPages(candidates, 0, memory.ScoreRange{Min: 1, Max: 1}, make([]uint32, 0, 64))
		requirePages(t, rewritten, 5, 10, 20)
	})
}

func TestMissingPageBlocksAndIsInstalledOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		region := memory.NewSimulatedRegion(4 * memory.PageSize)
		defer region.Close()
		missing := memory.NewBitmap(4)
		missing.Add(1)
		missing.Add(2)
		region.SetMissing(missing)
		requests := make(chan memory.Fault, 8)
		requireSuccess(t, region.ArmFaults(func(fault memory.Fault) { requests <- fault }))
		results := make(chan error, 3)
		for _, offset := range []int64{memory.PageSize, memory.PageSize + 1, 2 * memory.PageSize} {
			go func() { results <- region.WriteAsGuest(offset, []byte{9}) }()
		}
		synctest.Wait()
		if len(requests) != 2 || len(results) != 0 {
			t.Fatalf("%d requests and %d completed writes, expected 2 and 0", len(requests), len(results))
		}
		content := bytes.Repeat([]byte{7}, memory.PageSize)
		requireSuccess(t, region.InstallPages([]uint32{1}, content))
		requireSuccess(t, errors.Join(<-results, <-results))
		requireSuccess(t, region.InstallPages([]uint32{1}, content))
		actual := make([]byte, 3)
		requireSuccess(t, region.ReadAsGuest(memory.PageSize, actual))
		if !bytes.Equal(actual, []byte{9, 9, 7}) {
			t.Fatalf("page starts with %v, expected [9 9 7]", actual)
		}
		requireSuccess(t, region.Close())
		if err := <-results; !errors.Is(err, memory.ErrClosed) {
			t.Fatalf("write to a missing page returned %v, expected ErrClosed", err)
		}
	})
}
