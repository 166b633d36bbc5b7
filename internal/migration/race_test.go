//go:build race

package migration

import "runtime"

// The timers of a synctest bubble share one race detector context, and the Go 1.26 runtime
// crashes if two threads run them at once.
func init() {
	runtime.GOMAXPROCS(1)
	isRaceBuild = true
}
