//go:build race

package liveness

import (
	"runtime"
	"testing"
)

// In Go 1.26 the timers of a synctest bubble share one race detector context, and the detector
// crashes when two threads run such timers at once. It still detects races with one thread.
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(1)
	m.Run()
}
