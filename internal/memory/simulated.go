package memory

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"

	"evac/internal/vm/driver"
)

// simulatedBackend keeps pages on the heap and allocates them on the first write.
type simulatedBackend struct {
	mu       sync.Mutex
	pages    []*[PageSize]byte
	written  *Bitmap
	isClosed bool
}

// NewSimulatedRegion returns a Region that needs no kernel feature and no Attach. Its guest uses
// WriteAsGuest and ReadAsGuest. It panics if NewRegion would reject sizeBytes.
func NewSimulatedRegion(sizeBytes int64) *Region {
	if err := validateSize(sizeBytes); err != nil {
		panic(err)
	}
	pageCount := uint32(sizeBytes / PageSize)
	region := newRegion(&simulatedBackend{pages: make([]*[PageSize]byte, pageCount), written: NewBitmap(pageCount)}, sizeBytes)
	region.scheduleScan(minScanInterval)
	return region
}

// WriteAsGuest is a guest store to a simulated region. It blocks while a page is missing, and
// returns ErrClosed if the region is closed.
func (r *Region) WriteAsGuest(offset int64, data []byte) error {
	simulated, err := r.prepareGuestAccess(offset, len(data))
	if err != nil {
		return err
	}
	return simulated.write(offset, data, true)
}

// ReadAsGuest is the load that corresponds to WriteAsGuest.
func (r *Region) ReadAsGuest(offset int64, data []byte) error {
	simulated, err := r.prepareGuestAccess(offset, len(data))
	if err != nil {
		return err
	}
	return simulated.read(offset, data)
}

func (r *Region) prepareGuestAccess(offset int64, length int) (*simulatedBackend, error) {
	simulated, ok := r.backend.(*simulatedBackend)
	if !ok {
		return nil, errors.New("guest access by method call requires a simulated region")
	}
	if offset < 0 || offset > r.GetSize()-int64(length) {
		return nil, fmt.Errorf("access of %d bytes at offset %d is outside a region of %d bytes", length, offset, r.GetSize())
	}
	for page := offset / PageSize; page*PageSize < offset+int64(length); page++ {
		if err := r.waitUntilPresent(context.Background(), []uint32{uint32(page)}, 0); err != nil {
			return nil, err
		}
	}
	return simulated, nil
}

func (s *simulatedBackend) read(offset int64, data []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isClosed {
		return ErrClosed
	}
	for len(data) > 0 {
		content := s.pages[offset/PageSize]
		if content == nil {
			content = &zeroPage
		}
		length := copy(data, content[offset%PageSize:])
		data, offset = data[length:], offset+int64(length)
	}
	return nil
}

func (s *simulatedBackend) write(offset int64, data []byte, isGuest bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isClosed {
		return ErrClosed
	}
	for len(data) > 0 {
		page := uint32(offset / PageSize)
		if s.pages[page] == nil {
			s.pages[page] = new([PageSize]byte)
		}
		if isGuest {
			s.written.Add(page)
		}
		length := copy(s.pages[page][offset%PageSize:], data)
		data, offset = data[length:], offset+int64(length)
	}
	return nil
}

func (s *simulatedBackend) readRun(first uint32, data []byte) error {
	return s.read(int64(first)*PageSize, data)
}

func (s *simulatedBackend) writeRuns(runs iter.Seq[pageRun]) error {
	for run := range runs {
		if err := s.write(int64(run.first)*PageSize, run.data, false); err != nil {
			return err
		}
	}
	return nil
}

func (s *simulatedBackend) viewPages(view func(getContent func(page uint32) []byte)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	view(func(page uint32) []byte {
		if s.isClosed || s.pages[page] == nil {
			return zeroPage[:]
		}
		return s.pages[page][:]
	})
}

func (s *simulatedBackend) addStoredPages(stored *Bitmap) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for page, content := range s.pages {
		if content != nil {
			stored.Add(uint32(page))
		}
	}
	return nil
}

func (s *simulatedBackend) reopenPages() (backend, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isClosed {
		return nil, ErrClosed
	}
	s.isClosed = true
	return &simulatedBackend{pages: s.pages, written: NewBitmap(s.written.pageCount)}, nil
}

func (s *simulatedBackend) scanWritten(written *Bitmap, shouldProtect bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isClosed {
		return ErrClosed
	}
	written.AddAll(s.written)
	if shouldProtect {
		s.written.Clear()
	}
	return nil
}

func (s *simulatedBackend) close(released func()) {
	s.mu.Lock()
	s.isClosed, s.pages = true, nil
	s.mu.Unlock()
	released()
}

// A simulated guest has no page tables: it waits on the missing set directly.

func (*simulatedBackend) attach(driver.Mapping) error         { return nil }
func (*simulatedBackend) prepareRewrites()                    {}
func (*simulatedBackend) keepPageTables()                     {}
func (*simulatedBackend) finishWrites()                       {}
func (*simulatedBackend) armFaults(func(Fault)) error         { return nil }
func (*simulatedBackend) mapRun(uint32, uint32, bool) error   { return nil }
func (*simulatedBackend) mapHoles(uint32, uint32, bool) error { return nil }
