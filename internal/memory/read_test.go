package memory

import (
	"bytes"
	"encoding/binary"
	"os"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"
	"pgregory.net/rapid"
)

func TestHashPagesEqualsHashesOfContentsAndAllocatesNoHole(t *testing.T) {
	const pageCount = 3*WordPages + 5
	rapid.Check(t, func(t *rapid.T) {
		region, err := NewRegion("test", pageCount*PageSize)
		if err != nil {
			t.Fatal(err)
		}
		defer region.Close()
		contents, selected := make([]byte, pageCount*PageSize), NewBitmap(pageCount)
		holes := rapid.SliceOfN(rapid.Uint32Range(0, pageCount-1), 0, 3).Draw(t, "holes")
		for page := range uint32(pageCount) {
			if !slices.Contains(holes, page) {
				copy(getPage(contents, page), bytes.Repeat([]byte{byte(page), 1}, PageSize/2))
				if err := region.InstallPages([]uint32{page}, getPage(contents, page)); err != nil {
					t.Fatal(err)
				}
			}
		}
		allocatedBytes := region.GetAllocatedBytes()
		switch rapid.SampledFrom([]string{"none", "read", "write", "inherited"}).Draw(t, "mapping") {
		case "read":
			defer region.MapForReading()()
			region.PopulateReadMapping(t.Context())
		case "write":
			region.KeepPageTables()
		case "inherited":
			region.KeepPageTables()
			if region.backend.finishWrites(); !region.viewMapping(func([]byte) {}) {
				t.Fatal("the region has lost its mapping")
			}
		}
		for _, page := range rapid.SliceOfN(rapid.Uint32Range(0, pageCount-1), 1, 100).Draw(t, "pages") {
			selected.Add(page)
		}
		var expected, actual []uint64
		for page := range selected.IterateAll() {
			expected = append(expected, xxh3.HashSeed(getPage(contents, page), 7))
		}
		for selected.GetCount() > 0 {
			hashes, err := region.HashPages(t.Context(), selected.TakeSpan(0, 2), 7, 0)
			if actual = append(actual, hashes...); err != nil {
				t.Fatal(err)
			}
		}
		if !slices.Equal(actual, expected) || region.GetAllocatedBytes() != allocatedBytes {
			t.Fatalf("got the hashes %x with %d allocated bytes, expected %x with %d", actual, region.GetAllocatedBytes(), expected, allocatedBytes)
		}
	})
}

func TestSpanOutsideTheRegionIsInvalid(t *testing.T) {
	for _, span := range []Span{{}, {1, []uint64{1 << 6}}, {1, []uint64{1, 0}}, {1<<32 - 1, []uint64{1, 1}}} {
		if span.Validate(WordPages+6) == nil {
			t.Errorf("span %+v is valid in a region of %d pages", span, WordPages+6)
		}
	}
}

// countMappedPages returns the number of page table entries that mapping has.
func countMappedPages(t *testing.T, mapping []byte) (pageCount int) {
	pagemap, err := os.Open("/proc/self/pagemap")
	if err != nil {
		t.Fatal(err)
	}
	defer pagemap.Close()
	entries := make([]byte, len(mapping)/PageSize*8)
	if _, err := pagemap.ReadAt(entries, int64(getAddress(mapping)/PageSize*8)); err != nil {
		t.Fatal(err)
	}
	for entry := range slices.Chunk(entries, 8) {
		pageCount += int(binary.NativeEndian.Uint64(entry) >> 63)
	}
	return pageCount
}

func TestReadMappingIsPopulatedUntilItsRelease(t *testing.T) {
	region, err := NewRegion("test", 4*WordPages*PageSize)
	if err != nil {
		t.Fatal(err)
	}
	defer region.Close()
	pages := []uint32{0, 70, 255}
	if err := region.InstallPages(pages, make([]byte, len(pages)*PageSize)); err != nil {
		t.Fatal(err)
	}
	release, mappedCount := region.MapForReading(), 0
	region.PopulateReadMapping(t.Context())
	if region.viewMapping(func(mapping []byte) { mappedCount = countMappedPages(t, mapping) }); mappedCount != len(pages) {
		t.Errorf("%d pages are mapped, expected %d", mappedCount, len(pages))
	}
	if release(); region.viewMapping(func([]byte) {}) {
		t.Error("the mapping has outlived its last user")
	}
}
