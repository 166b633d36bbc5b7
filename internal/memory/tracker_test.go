package memory

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestScansBackOffOnlyWhileGuestIsIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		region := NewSimulatedRegion(1 << 30)
		defer region.Close()
		// countScans writes writeCount pages every 100 ms for one minute.
		countScans := func(writeCount int64) int {
			scanTimes := map[time.Time]bool{}
			for range 600 {
				for page := range writeCount {
					if err := region.WriteAsGuest(page*PageSize, []byte{1}); err != nil {
						t.Fatal(err)
					}
				}
				time.Sleep(100 * time.Millisecond)
				region.mu.Lock()
				scanTimes[region.history.lastScanTime] = true
				region.mu.Unlock()
			}
			return len(scanTimes)
		}
		if count := countScans(1); count > 15 {
			t.Errorf("an idle guest had %d scans in one minute, expected at most 15", count)
		}
		if count := countScans(128); count < 50 {
			t.Errorf("a guest that became busy had %d scans in one minute, expected at least 50", count)
		}
	})
}
