//go:build race

package memory_test

import "runtime"

// The timers of a synctest bubble share one race detector context, and the Go 1.26 runtime
// crashes if two threads run them at once.
func init() {
	runtime.GOMAXPROCS(1)
}
