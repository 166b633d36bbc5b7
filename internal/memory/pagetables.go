package memory

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	// pageTableSpanBytes is the address range that one page table of 4 KiB maps.
	pageTableSpanBytes = 512 * PageSize
	// maxPageTableCount is the number of page tables at which a mapping's entries are dropped.
	maxPageTableCount = 256
	// maxSolePageTableCount applies while no other mapping is written, and covers 16 GiB. Dropping
	// entries slows a transfer at 25 Gbit/s by 6% or more (journal/performance/performance-tuning.md).
	maxSolePageTableCount = 16<<30/pageTableSpanBytes + maxPageTableCount
	// unmapChunkTables bounds the time for which one call holds the agent's address space lock.
	unmapChunkTables = 8
)

// activeMappingCount counts the mappings of this process between their first write and takeUsedTables.
var activeMappingCount atomic.Int32

// pageTableSet bounds the page tables of a shared mapping, which would grow to 2 MiB per GiB.
// Dropping entries keeps the pages, so it is safe during writes. The kernel frees the emptied
// tables from Linux 6.14 on, and otherwise when the mapping is removed.
type pageTableSet struct {
	mapping []byte
	// skewBytes is the offset of mapping in the span of its first table.
	skewBytes   int
	isUnlimited atomic.Bool

	mu       sync.Mutex
	used     *Bitmap
	isActive bool
	// releaseCount counts the results of recordWrite that releaseTables has not finished.
	releaseCount int
}

func newPageTableSet(mapping []byte) *pageTableSet {
	used := NewBitmap(uint32(len(mapping)/pageTableSpanBytes + 2))
	return &pageTableSet{mapping: mapping, skewBytes: int(getAddress(mapping) % pageTableSpanBytes), used: used}
}

// recordWrite returns nil, or at the limit the tables that the caller must pass to releaseTables.
// isBehind is set if an earlier release has not finished.
func (p *pageTableSet) recordWrite(offset, length int) (due *Bitmap, isBehind bool) {
	if p.isUnlimited.Load() {
		return nil, false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.isActive {
		p.isActive = true
		activeMappingCount.Add(1)
	}
	for table := (p.skewBytes + offset) / pageTableSpanBytes; table*pageTableSpanBytes < p.skewBytes+offset+length; table++ {
		p.used.Add(uint32(table))
	}
	if count := p.used.GetCount(); count < maxPageTableCount || count < maxSolePageTableCount && activeMappingCount.Load() == 1 {
		return nil, false
	}
	due, p.used = p.used, NewBitmap(p.used.pageCount)
	p.releaseCount++
	return due, p.releaseCount > 1
}

func (p *pageTableSet) releaseTables(due *Bitmap) {
	p.dropEntries(due)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.releaseCount--
}

// removeLimit keeps all tables until removeMapping. Several passes over scattered pages would each map
// all of them again.
func (p *pageTableSet) removeLimit() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.used.setRange(0, uint32((p.skewBytes+len(p.mapping)+pageTableSpanBytes-1)/pageTableSpanBytes))
	p.used.updateCount()
	p.isUnlimited.Store(true)
}

// removeMapping first drops the entries of all recorded writes, in short steps.
func (p *pageTableSet) removeMapping() {
	p.dropEntries(p.takeUsedTables())
	_ = unix.Munmap(p.mapping)
}

// takeUsedTables follows the last write.
func (p *pageTableSet) takeUsedTables() *Bitmap {
	p.mu.Lock()
	defer p.mu.Unlock()
	due := p.used
	if p.isActive {
		activeMappingCount.Add(-1)
	}
	p.used, p.isActive = NewBitmap(due.pageCount), false
	p.isUnlimited.Store(false)
	return due
}

// dropEntries ignores errors, because the calls cannot fail on a range that mmap returned.
func (p *pageTableSet) dropEntries(tables *Bitmap) {
	end := -p.skewBytes
	for table := range tables.IterateAll() {
		if start := int(table)*pageTableSpanBytes - p.skewBytes; start >= end {
			end = min(start+unmapChunkTables*pageTableSpanBytes, len(p.mapping))
			_ = unix.Madvise(p.mapping[max(start, 0):end], unix.MADV_DONTNEED)
		}
	}
}
