package standby

import (
	"math/bits"
	"slices"
	"time"

	"evac/internal/base/workqueue"
)

// One goroutine per host moves pages between resident regions and their files, one block at a time.
// Promotion reads the pages that are only in the file. Write-back saves the pages that are only in memory,
// so that the file can replace an evicted region. No upload waits for either.
const (
	writebackCheckInterval = 5 * time.Second
	// rewriteInterval is how often a block is saved again, however often its pages are refreshed.
	rewriteInterval = 5 * time.Minute
	// writebackIdleFactor is the ratio of the delay after a write to the duration of that write.
	writebackIdleFactor = 3
	// writebackSyncLatency is above the sync latency of an idle local disk.
	writebackSyncLatency = 4 * time.Millisecond
	// minNewPages is the number of pages without a version in the file for which a block is saved early.
	minNewPages = blockPages / 4
)

func (m *Manager) runWriteback() {
	for workqueue.Sleep(m.ctx, writebackCheckInterval) == nil {
		// The copy with the lowest share is evicted first.
		for _, held := range slices.Backward(m.listByShare()) {
			if err := m.synchronizeFile(held); err != nil && m.ctx.Err() == nil {
				m.dropCopy(held.ID, err.Error())
			}
		}
	}
}

// synchronizeFile makes one pass over the blocks of a copy, if it is resident.
func (m *Manager) synchronizeFile(held *heldCopy) error {
	isRewriteDue := time.Since(held.rewriteTime) >= rewriteInterval
	if isRewriteDue {
		defer func() { held.rewriteTime = time.Now() }()
	}
	var contents, buffer []byte
	for block := range held.inFile.GetWordCount() {
		unsaved, unpromoted, isResident := held.compareBlock(block)
		if !isResident {
			return nil
		}
		isSaveDue := unsaved.mask != 0 && (isRewriteDue || hasNewPages(unsaved.mask, held.file.getWrittenMask(block)))
		if !isSaveDue && unpromoted.mask == 0 {
			continue
		}
		if buffer == nil {
			contents, buffer = make([]byte, blockBytes), newBlockBuffer()
		}
		err := m.waitForMigrations()
		if err == nil {
			err = held.promoteBlock(block, buffer)
		}
		if err == nil && isSaveDue && !m.isHostLeaving() {
			err = m.writeBlockBack(held, block, contents, buffer)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func hasNewPages(unsavedMask, writtenMask uint64) bool {
	return writtenMask == 0 || bits.OnesCount64(unsavedMask&^writtenMask) >= minNewPages
}

func (m *Manager) writeBlockBack(held *heldCopy, block uint32, contents, buffer []byte) error {
	// Uploads to other files must not queue behind this longer delay.
	if err := m.waitForDisk(newThrottle(), writebackSyncLatency); err != nil {
		return err
	}
	start := time.Now()
	saved, err := held.saveBlock(block, contents, buffer)
	if err != nil {
		return err
	}
	m.recordFileWrite(held, saved)
	return workqueue.Sleep(m.ctx, min(writebackIdleFactor*time.Since(start), maxBlockDelay))
}

// compareBlock returns the pages of block that are only in memory, and those that are only in the file.
func (s *pageStore) compareBlock(block uint32) (unsaved, unpromoted selection, isResident bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.compareBlockLocked(block)
}

func (s *pageStore) compareBlockLocked(block uint32) (unsaved, unpromoted selection, isResident bool) {
	if s.getRegionLocked() == nil {
		return selection{}, selection{}, false
	}
	inMemory, inFile := s.resident.pages.GetWord(block), s.inFile.GetWord(block)
	return selection{block: block, mask: inMemory &^ inFile}, selection{block: block, mask: inFile &^ inMemory}, true
}

// saveBlock marks the pages as saved before it writes them, so that a concurrent upload unmarks them.
func (s *pageStore) saveBlock(block uint32, contents, buffer []byte) (saved selection, err error) {
	s.fileMu.Lock()
	defer s.fileMu.Unlock()
	s.mu.Lock()
	if saved, _, _ = s.compareBlockLocked(block); s.pin.manifest != nil {
		saved.mask = 0
	} else if saved.mask != 0 {
		addSelection(s.inFile, saved)
		contents, err = readRegion(s.resident.region, saved, contents)
	}
	s.mu.Unlock()
	if saved.mask == 0 || err != nil {
		return saved, err
	}
	return saved, s.file.writePages(saved, contents, blockImage{buffer: buffer})
}

// promoteBlock copies the pages of block that are only in the file to the resident region, if there is one.
func (s *pageStore) promoteBlock(block uint32, buffer []byte) error {
	for {
		if _, unpromoted, _ := s.compareBlock(block); unpromoted.mask == 0 {
			return nil
		} else if err := s.promotePages(unpromoted, buffer); err != nil {
			return err
		}
	}
}

// promotePages has no effect if an upload or an eviction has changed the block meanwhile.
func (s *pageStore) promotePages(pages selection, buffer []byte) error {
	s.fileMu.Lock()
	defer s.fileMu.Unlock()
	contents, err := s.file.readPages(pages, buffer)
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, unpromoted, _ := s.compareBlockLocked(pages.block); err != nil || unpromoted != pages {
		return err
	}
	addSelection(s.resident.pages, pages)
	return s.resident.region.InstallPages(pages.appendPages(make([]uint32, 0, blockPages)), contents)
}
