package memory

import (
	"context"
	"fmt"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"evac/internal/base/bufferpool"
)

// ReadPages copies pages to data. It requests missing pages on behalf of thread, and waits for
// them. A page that the guest writes concurrently may be torn; the next scan reports it.
func (r *Region) ReadPages(ctx context.Context, pages []uint32, data []byte, thread uint32) error {
	if err := r.validatePages(pages); err != nil {
		return err
	}
	if err := r.waitUntilPresent(ctx, pages, thread); err != nil {
		return err
	}
	var copied uint64
	if len(pages) <= MaxBatchPages {
		r.viewMapping(func(mapping []byte) {
			copied = r.getPopulatedMask(pages)
			for mask := copied; mask != 0; mask &= mask - 1 {
				index := bits.TrailingZeros64(mask)
				copy(data[index*PageSize:][:PageSize], getPage(mapping, pages[index]))
			}
		})
	}
	for start, length := range iterateRuns(pages) {
		if bits.TrailingZeros64(^(copied >> start)) >= length {
			continue
		}
		if err := r.backend.readRun(pages[start], data[start*PageSize:(start+length)*PageSize]); err != nil {
			return fmt.Errorf("read %d pages at page %d: %w", length, pages[start], err)
		}
	}
	return nil
}

func getPage(mapping []byte, page uint32) []byte { return mapping[int64(page)*PageSize:][:PageSize] }

// HashPages returns the hashes of what ReadPages would return for the pages of span, in ascending order.
// It copies no page that is mapped.
func (r *Region) HashPages(ctx context.Context, span Span, seed uint64, thread uint32) ([]uint64, error) {
	if err := span.Validate(r.pageCount); err != nil {
		return nil, err
	}
	r.mu.Lock()
	populated := slices.Clone(r.populated.words[span.FirstWord:][:len(span.Masks)])
	hasMissingPages := r.incoming.missing != nil && r.incoming.missing.GetCount() > 0
	r.mu.Unlock()
	hashes, pages := make([]uint64, 0, span.CountPages()), make([]uint32, 0, WordPages)
	buffer := bufferpool.Acquire(WordPages * PageSize)
	defer buffer.Release()
	for offset, mask := range span.Masks {
		pages = AppendWordPages(pages[:0], span.FirstWord+uint32(offset), mask)
		isMapped := !hasMissingPages && mask&^populated[offset] == 0 && r.viewMapping(func(mapping []byte) {
			for _, page := range pages {
				hashes = append(hashes, xxh3.HashSeed(getPage(mapping, page), seed))
			}
		})
		if isMapped {
			continue
		}
		if err := r.ReadPages(ctx, pages, buffer.Bytes, thread); err != nil {
			return nil, err
		}
		for index := range uint32(len(pages)) {
			hashes = append(hashes, xxh3.HashSeed(getPage(buffer.Bytes, index), seed))
		}
	}
	return hashes, nil
}
