package standby

import (
	"context"
	"math/bits"
	"sync"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/memory"
)

const (
	// toleratedSyncLatency is above the sync latency of an idle network disk.
	toleratedSyncLatency = 20 * time.Millisecond
	// A load yields only to syncs that approach the stall which a revocation may cause. The source sends
	// the pages that a slowed load does not reach.
	loadSyncLatency = 100 * time.Millisecond
	maxReadDelay    = 100 * time.Millisecond
)

// pageStore holds the pages of one copy in its file, and in memory while the copy is resident.
type pageStore struct {
	file *pageFile
	// fileMu serializes the writes to file, and the reads that fill memory. It is acquired before mu.
	fileMu sync.Mutex

	// mu is held during every access to the resident region, and never during file I/O.
	mu       sync.RWMutex
	resident *residency
	// inFile holds the pages whose latest upload is in file.
	inFile *memory.Bitmap
	// lost, unless it is nil, holds the pages that an eviction has discarded and of which the owner is unaware.
	lost *memory.Bitmap
	// pin changes only while fileMu is held too.
	pin pin
}

func addSelection(set *memory.Bitmap, pages selection) {
	for mask := pages.mask; mask != 0; mask &= mask - 1 {
		set.Add(pages.block*blockPages + uint32(bits.TrailingZeros64(mask)))
	}
}

func removeSelection(set *memory.Bitmap, pages selection) {
	for mask := pages.mask & set.GetWord(pages.block); mask != 0; mask &= mask - 1 {
		set.Remove(pages.block*blockPages + uint32(bits.TrailingZeros64(mask)))
	}
}

// getRegionLocked returns nil unless the store may access a resident region.
func (s *pageStore) getRegionLocked() *memory.Region {
	if s.resident == nil {
		return nil
	}
	return s.resident.region
}

// readPages returns the contents of pages in a part of buffer, which is from newBlockBuffer. A page that
// was never stored is zero, and a lost one may be old.
func (s *pageStore) readPages(pages selection, buffer []byte) ([]byte, error) {
	if pages.mask == 0 {
		return nil, nil
	}
	if health := s.getPin().health; health != nil {
		return health.readPages(s.file, pages, buffer)
	}
	if err := s.promoteBlock(pages.block, buffer); err != nil {
		return nil, err
	}
	s.mu.RLock()
	if region := s.getRegionLocked(); region != nil {
		defer s.mu.RUnlock()
		return readRegion(region, pages, buffer)
	}
	s.mu.RUnlock()
	return s.file.readPages(pages, buffer)
}

// readPatchBases is readPages for pages that are about to be stored again by way of the returned image. contents and
// buffer are from newBlockBuffer.
func (s *pageStore) readPatchBases(pages selection, contents, buffer []byte) ([]byte, blockImage, error) {
	s.mu.RLock()
	hasRegion := s.getRegionLocked() != nil
	s.mu.RUnlock()
	if hasRegion || !pages.isWrittenWhole() {
		contents, err := s.readPages(pages, contents)
		return contents, blockImage{buffer: buffer}, err
	}
	s.fileMu.Lock()
	defer s.fileMu.Unlock()
	image, err := s.file.readImage(pages, contents, buffer)
	return contents[:pages.getSizeBytes()], image, err
}

// readRegion needs no system call, because a resident region keeps its page tables.
func readRegion(region *memory.Region, pages selection, buffer []byte) ([]byte, error) {
	err := region.VisitPages(pages.appendPages(make([]uint32, 0, blockPages)), func(index int, content []byte) {
		copy(buffer[index*memory.PageSize:], content)
	})
	return buffer[:pages.getSizeBytes()], err
}

// storeInMemory returns false if the pages belong in the file.
func (s *pageStore) storeInMemory(pages selection, contents []byte) (bool, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pin.isSet() {
		return true, errOtherWriter
	}
	if s.lost != nil {
		removeSelection(s.lost, pages)
	}
	region := s.getRegionLocked()
	if region == nil {
		return false, nil
	}
	removeSelection(s.inFile, pages)
	addSelection(s.resident.pages, pages)
	return true, region.InstallPages(pages.appendPages(make([]uint32, 0, blockPages)), contents)
}

func (s *pageStore) storeInFile(writer vmrecord.SavedCopy, pages selection, contents []byte, image blockImage) error {
	s.fileMu.Lock()
	defer s.fileMu.Unlock()
	if !s.pin.admitsWriter(writer) {
		return errOtherWriter
	}
	if err := s.file.writePages(pages, contents, image); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	addSelection(s.inFile, pages)
	if s.resident != nil {
		removeSelection(s.resident.pages, pages)
	}
	return nil
}

// storePages stores whole pages by way of image, which does not overlap contents. It drops the copy if the
// disk fails or is full.
func (m *Manager) storePages(held *heldCopy, pages selection, contents []byte, image blockImage) error {
	if err := m.waitForUploadTurn(held); err != nil {
		return err
	}
	if err := m.memoryThrottle.delayBlock(m.ctx, m.computeSendDelay); err != nil {
		return err
	}
	if isStored, err := held.storeInMemory(pages, contents); isStored {
		return err
	}
	if err := m.waitForDisk(m.storeThrottle, toleratedSyncLatency); err != nil {
		return err
	}
	m.writeSlots <- struct{}{}
	err := held.storeInFile(vmrecord.SavedCopy{}, pages, contents, image)
	<-m.writeSlots
	if err != nil {
		m.dropCopy(held.ID, err.Error())
		return err
	}
	m.recordFileWrite(held, pages)
	return nil
}

func (m *Manager) waitForMigrations() error {
	for m.isYielding() {
		if err := workqueue.Sleep(m.ctx, quietDelay/4); err != nil {
			return err
		}
	}
	return nil
}

// waitForDisk delays one block by as much as the syncs of the disk replicas exceed toleratedLatency. The
// copies' own writes are no measure, because a write cache absorbs them at the expense of the next sync.
func (m *Manager) waitForDisk(queue throttle, toleratedLatency time.Duration) error {
	return queue.delayBlock(m.ctx, func() time.Duration { return m.config.Disks.GetSyncLatency() - toleratedLatency })
}

// loadPages is readPages for a load, whose deep queue of reads can starve the syncs of the disk replicas.
func (m *Manager) loadPages(ctx context.Context, held *heldCopy, pages selection, buffer []byte) ([]byte, error) {
	if held.isResident() {
		return held.readPages(pages, buffer)
	}
	m.fileReadCount.Add(1)
	defer m.fileReadCount.Add(-1)
	if delay := m.config.Disks.GetSyncLatency() - loadSyncLatency; delay > 0 {
		if err := workqueue.Sleep(ctx, min(delay, maxReadDelay)); err != nil {
			return nil, err
		}
	}
	return held.readPages(pages, buffer)
}
