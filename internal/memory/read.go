package memory

import (
	"context"
	"fmt"
	"math/bits"
)

// ReadPages copies pages to data. It requests missing pages on behalf of thread, and waits for
// them. A page that the guest writes concurrently may be torn; the next scan reports it.
func (r *Region) ReadPages(ctx context.Context, pages []uint32, data []byte, thread uint32) error {
	_, err := r.readUnmappedPages(ctx, pages, data, thread, func(index int, content []byte) { copy(data[index*PageSize:][:PageSize], content) })
	return err
}

// ViewPages is ReadPages for up to MaxBatchPages pages that copies only those without a read mapping to buffer.
// It calls visit once for each page, in any order. content may change during the call, and visit must neither
// retain nor change it, nor call the Region.
func (r *Region) ViewPages(ctx context.Context, pages []uint32, buffer []byte, thread uint32, visit func(index int, content []byte)) error {
	if err := r.validateBatch(pages); err != nil {
		return err
	}
	mapped, err := r.readUnmappedPages(ctx, pages, buffer, thread, visit)
	for index := 0; index < len(pages) && err == nil; index++ {
		if mapped&(1<<index) == 0 {
			visit(index, buffer[index*PageSize:][:PageSize])
		}
	}
	return err
}

// readUnmappedPages passes the mapped pages to visit and returns their mask. It copies the others to data.
func (r *Region) readUnmappedPages(ctx context.Context, pages []uint32, data []byte, thread uint32, visit func(index int, content []byte)) (uint64, error) {
	if err := r.validatePages(pages); err != nil {
		return 0, err
	}
	if err := r.waitUntilPresent(ctx, pages, thread); err != nil {
		return 0, err
	}
	mapped := r.viewMappedPages(pages, visit)
	for start, length := range iterateRuns(pages) {
		if bits.TrailingZeros64(^(mapped >> start)) >= length {
			continue
		}
		if err := r.backend.readRun(pages[start], data[start*PageSize:(start+length)*PageSize]); err != nil {
			return 0, fmt.Errorf("read %d pages at page %d: %w", length, pages[start], err)
		}
	}
	return mapped, nil
}
