package runtimetune

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// minHeapGrowthBytes is the garbage that may accumulate however cheap a collection is.
	minHeapGrowthBytes = 8 << 20
	// unlimitedHeapBytes is the heap size below which the default growth is not reduced.
	unlimitedHeapBytes = 144 << 20
	defaultGCPercent   = 100
	// gcPercentStep keeps the setting stable, because each change stops the world.
	gcPercentStep = 2
)

// LimitHeapGrowth sizes the garbage between collections by the memory that a collection scans,
// instead of by the live heap. Bitmaps and buffers have no pointers and cost a collection nothing,
// but by default each of their bytes allows one more of garbage. It does nothing if GOGC is set.
func LimitHeapGrowth() {
	if os.Getenv("GOGC") == "" {
		updateGCPercent(defaultGCPercent)
	}
}

// updateGCPercent runs again after each collection.
func updateGCPercent(currentPercent int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
	metrics.Read(samples)
	percent := computeGCPercent(samples[0].Value.Uint64(), samples[1].Value.Uint64())
	if percent != currentPercent {
		debug.SetGCPercent(percent)
	}
	// An object with a pointer is never batched with others, so the next collection frees it.
	runtime.AddCleanup(new(*byte), updateGCPercent, percent)
}

func computeGCPercent(liveBytes, scannedBytes uint64) int {
	percent := 100 * max(scannedBytes, minHeapGrowthBytes, unlimitedHeapBytes-min(liveBytes, unlimitedHeapBytes)) / max(liveBytes, 1)
	return int(min(percent/gcPercentStep*gcPercentStep+gcPercentStep, defaultGCPercent))
}
