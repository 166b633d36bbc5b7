package memory

import "testing"

// delayedBackend runs beforeCleanMapping before it maps a page as clean, which erases the page's
// written bit as the kernel does for a page that it has swapped out.
type delayedBackend struct {
	*simulatedBackend
	beforeCleanMapping func()
}

func (b *delayedBackend) mapRun(first, _ uint32, clean bool) error {
	if clean {
		b.beforeCleanMapping()
		b.written.Remove(first)
	}
	return nil
}

func TestWriteSurvivesDelayedCleanMapping(t *testing.T) {
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	backend := &delayedBackend{simulatedBackend: &simulatedBackend{pages: make([]*[PageSize]byte, 1), written: NewBitmap(1)}}
	region, missing := newRegion(backend, PageSize), NewBitmap(1)
	defer region.Close()
	missing.Add(0)
	region.SetMissing(missing)
	requireSuccess(region.ArmFaults(func(Fault) {}))
	tracker := region.NewTracker()
	isReported := func() bool {
		dirty := NewBitmap(1)
		requireSuccess(region.Scan())
		tracker.Collect(dirty)
		return dirty.Contains(0)
	}
	backend.beforeCleanMapping = func() {
		region.handleFault(Fault{Page: 0})
		isReported()
		requireSuccess(backend.write(0, []byte{1}, true))
	}
	requireSuccess(region.InstallPages([]uint32{0}, make([]byte, PageSize)))
	if first, second := isReported(), isReported(); !first || second {
		t.Fatalf("the two scans after the write report the page: %t and %t, expected only the first", first, second)
	}
}
