// Package racetest makes testing/synctest usable under the race detector. Import it for its side
// effect, and only from test files that have the build constraint "race".
//
// In Go 1.26 the timers of a synctest bubble share one race detector context, and the detector
// crashes when two threads run such timers at once. It still detects races with one thread.
package racetest

import "runtime"

func init() { runtime.GOMAXPROCS(1) }
