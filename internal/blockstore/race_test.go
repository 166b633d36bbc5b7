//go:build race

package blockstore

import (
	"runtime"
	"testing"
)

// In Go 1.26 the timers of a synctest bubble share one race detector context, and the detector
// crashes when two threads run such timers at once. It still detects races with one thread.
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(1)
	*seedCount = 2 // One seed takes several seconds. The flag still overrides this default.
	m.Run()
}
