package workload

import (
	"unsafe"

	"evac/internal/vm/guest/arena"
)

// pageVersion identifies the data of one page.
type pageVersion struct {
	// writeCount is 0 only for a page that was never written. It wraps around to 1.
	writeCount uint32
	// checksum is 0 if the last write replaced the whole page, and otherwise its computeChecksum.
	checksum uint32
}

func (p *page) getBytes() *[arena.PageSize]byte { return (*[arena.PageSize]byte)(unsafe.Pointer(p)) }

// sumWords returns an even number that depends on the values and indexes of the words in [first, end).
func (p *page) sumWords(first, end uint64) (sum uint32) {
	for index := first; index < end; index++ {
		sum += uint32(mixWord(p[index] + (index+1)*generatorIncrement))
	}
	return 2 * sum
}

// computeChecksum returns an odd number.
func (p *page) computeChecksum() uint32 { return p.sumWords(0, wordsPerPage) + 1 }

// writeDrawnRange changes a range of the page whose size is drawn from the load's write sizes.
func (w *worker) writeDrawnRange(rank uint64) {
	load, random := &w.plan.options.Load, &w.progress.writeGenerator
	size := uint64(load.MinimumWriteBytes)
	if load.MaximumWriteBytes > load.MinimumWriteBytes {
		size += random.generateWord() % uint64(load.MaximumWriteBytes-load.MinimumWriteBytes+1)
	}
	if size == arena.PageSize || w.versions[rank].writeCount == 0 {
		w.writePage(rank)
		return
	}
	start := random.generateWord() % (arena.PageSize - size + 1)
	w.writeRange(rank, start, start+size)
}

func (w *worker) writePage(rank uint64) {
	index, version := w.plan.content.order.permuteIndex(rank), w.versions[rank]
	target, isIntact := &w.pages[index], true
	if version.checksum != 0 {
		isIntact = target.computeChecksum() == version.checksum
	} else if version.writeCount > 0 {
		isIntact = target[0] == w.plan.content.getFirstWord(rank, uint64(version.writeCount))
	}
	if !isIntact {
		w.recordFailure(failureOverwritten, w.getPageNumber(index))
	}
	w.plan.content.generatePage(target, rank, w.countWrite(rank))
	w.versions[rank].checksum = 0
}

// writeRange replaces the bytes in [start, end) of a page that was written before. The checksum
// changes by as much as that of the page, so an earlier corruption remains detectable.
func (w *worker) writeRange(rank, start, end uint64) {
	target, version := &w.pages[w.plan.content.order.permuteIndex(rank)], &w.versions[rank]
	if version.checksum == 0 {
		w.plan.content.generatePage(&w.expected, rank, uint64(version.writeCount))
		version.checksum = w.expected.computeChecksum()
	}
	w.plan.content.generatePage(&w.expected, rank, w.countWrite(rank))
	firstWord, endWord := start/8, (end+7)/8
	version.checksum -= target.sumWords(firstWord, endWord)
	copy(target.getBytes()[start:end], w.expected.getBytes()[start:])
	version.checksum += target.sumWords(firstWord, endWord)
}

// countWrite returns the new write count of rank.
func (w *worker) countWrite(rank uint64) uint64 {
	version := &w.versions[rank]
	increment := max(version.writeCount+1, 1) - version.writeCount
	version.writeCount += increment
	w.progress.versionTotal += increment
	if rank < w.progress.verifiedCount {
		w.progress.verifiedVersionTotal += increment
	}
	return uint64(version.writeCount)
}
