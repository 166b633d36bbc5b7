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
	// minBurstGrowthBytes exceeds the pooled buffers of a migration. With less, their reallocation after one
	// collection starts the next.
	minBurstGrowthBytes = 48 << 20
	// unlimitedHeapBytes is the heap size below which the default growth is not reduced.
	unlimitedHeapBytes = 144 << 20
	defaultGCPercent   = 100
	// gcPercentStep keeps the setting stable, because each change stops the world.
	gcPercentStep = 2
)

var gcSetting struct {
	sync.Mutex
	// percent mirrors the runtime's setting. It is zero unless LimitHeapGrowth controls that.
	percent    int
	burstCount int
}

// LimitHeapGrowth sizes the garbage between collections by the memory that a collection scans,
// instead of by the live heap. Bitmaps and buffers have no pointers and cost a collection nothing,
// but by default each of their bytes allows one more of garbage. It does nothing if GOGC is set.
func LimitHeapGrowth() {
	if os.Getenv("GOGC") == "" {
		updateGCPercent(struct{}{})
	}
}

// DeferCollections makes collections rarer until the first one after release. It covers a burst of work on many
// threads, during which stopping the world takes as long as the slowest of them waits for a processor.
func DeferCollections() (release func()) {
	gcSetting.Lock()
	defer gcSetting.Unlock()
	if gcSetting.burstCount++; gcSetting.percent != 0 && gcSetting.burstCount == 1 {
		applyGCPercentLocked()
	}
	return sync.OnceFunc(func() {
		gcSetting.Lock()
		defer gcSetting.Unlock()
		gcSetting.burstCount--
	})
}

// updateGCPercent runs again after each collection.
func updateGCPercent(struct{}) {
	gcSetting.Lock()
	defer gcSetting.Unlock()
	applyGCPercentLocked()
	// An object with a pointer is never batched with others, so the next collection frees it.
	runtime.AddCleanup(new(*byte), updateGCPercent, struct{}{})
}

func applyGCPercentLocked() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
	metrics.Read(samples)
	if percent := computeGCPercent(samples[0].Value.Uint64(), samples[1].Value.Uint64(), gcSetting.burstCount > 0); percent != gcSetting.percent {
		gcSetting.percent = percent
		debug.SetGCPercent(percent)
	}
}

func computeGCPercent(liveBytes, scannedBytes uint64, isBurst bool) int {
	growthBytes := max(scannedBytes, minHeapGrowthBytes, unlimitedHeapBytes-min(liveBytes, unlimitedHeapBytes))
	maxPercent := uint64(defaultGCPercent)
	if isBurst {
		growthBytes, maxPercent = max(growthBytes, minBurstGrowthBytes), 100*unlimitedHeapBytes/minHeapGrowthBytes
	}
	percent := 100 * growthBytes / max(liveBytes, 1)
	return int(min(percent/gcPercentStep*gcPercentStep+gcPercentStep, maxPercent))
}
