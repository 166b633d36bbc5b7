package runtimetune

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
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

// gcSetting mirrors the runtime's GC percent. It is zero unless LimitHeapGrowth controls that.
var gcSetting struct {
	sync.Mutex
	percent int
}

// LimitHeapGrowth sizes the garbage between collections by the memory that a collection scans,
// instead of by the live heap. Bitmaps and buffers have no pointers and cost a collection nothing,
// but by default each of their bytes allows one more of garbage. It does nothing if GOGC is set.
func LimitHeapGrowth() {
	if os.Getenv("GOGC") == "" {
		updateGCPercent(struct{}{})
	}
}

// DeferCollection lets a small heap grow to unlimitedHeapBytes before the next collection. It precedes a burst of
// work on many threads, during which stopping the world takes as long as the slowest of them waits for a processor.
func DeferCollection() {
	gcSetting.Lock()
	defer gcSetting.Unlock()
	liveBytes, _ := readHeapSizes()
	if percent := int(100*unlimitedHeapBytes/max(liveBytes, minHeapGrowthBytes)) - 100; gcSetting.percent != 0 && percent > gcSetting.percent {
		gcSetting.percent = percent
		debug.SetGCPercent(percent)
	}
}

func readHeapSizes() (liveBytes, scannedBytes uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64(), samples[1].Value.Uint64()
}

// updateGCPercent runs again after each collection.
func updateGCPercent(struct{}) {
	gcSetting.Lock()
	defer gcSetting.Unlock()
	if percent := computeGCPercent(readHeapSizes()); percent != gcSetting.percent {
		gcSetting.percent = percent
		debug.SetGCPercent(percent)
	}
	// An object with a pointer is never batched with others, so the next collection frees it.
	runtime.AddCleanup(new(*byte), updateGCPercent, struct{}{})
}

func computeGCPercent(liveBytes, scannedBytes uint64) int {
	percent := 100 * max(scannedBytes, minHeapGrowthBytes, unlimitedHeapBytes-min(liveBytes, unlimitedHeapBytes)) / max(liveBytes, 1)
	return int(min(percent/gcPercentStep*gcPercentStep+gcPercentStep, defaultGCPercent))
}
