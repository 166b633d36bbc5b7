package agent

import (
	"os"
	"runtime"
	"time"

	"evac/internal/base/runtimetune"
	"evac/internal/memory/bulkbudget"
)

const (
	// minProcessorCount serves everything but bulk transfers.
	minProcessorCount = 4
	// bytesPerProcessor is the link rate, per second, for which one more processor is added.
	bytesPerProcessor = 100_000_000
	// maxOversubscribedCount covers the bulk flows of one migration.
	maxOversubscribedCount = 16
	// cpuProbeDuration spans three default periods of a cgroup's CPU quota.
	cpuProbeDuration = 300 * time.Millisecond
)

// LimitProcessors sets GOMAXPROCS to what a link of the given rate needs, unless the environment
// sets it. Idle processors are not free: the scheduler searches them at every wake-up, and each
// garbage collection starts a worker on each. The result may exceed the cores, because a bulk flow
// keeps its processor while its thread yields the core.
func LimitProcessors(linkBytesPerSecond int64) {
	if os.Getenv("GOMAXPROCS") == "" && linkBytesPerSecond > 0 {
		runtime.GOMAXPROCS(minProcessorCount + min(int(linkBytesPerSecond/bytesPerProcessor), max(runtime.GOMAXPROCS(0), maxOversubscribedCount)))
	}
}

// countBulkSlots follows LimitProcessors.
func countBulkSlots() int {
	return bulkbudget.ComputeSlotCount(runtime.NumCPU(), runtime.GOMAXPROCS(0))
}

// measureCPURate returns the CPU seconds per second that an urgent evacuation would obtain now. That bypasses the bulk
// budget, so the probe takes half of the processors even if those exceed the CPUs.
func measureCPURate() float64 {
	return runtimetune.MeasureCPURate(max(runtime.GOMAXPROCS(0)/2, 1), cpuProbeDuration)
}
