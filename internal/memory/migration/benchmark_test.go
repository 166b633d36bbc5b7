package migration

import (
	"math/rand/v2"
	"testing"
	"time"

	"evac/internal/base/runtimetune"
	"evac/internal/memory"
	"evac/internal/memory/memorytest"
)

const benchmarkLinkRate = 25e9 / 8

// processBenchmark describes a guest of incompressible pages, and the target's copy of it.
type processBenchmark struct {
	name           string
	sizeBytes      int64
	pagesPerSecond int
	// The target has no copy if staleFraction is 0. A stale page differs in two ranges of staleBytes.
	staleFraction float64
	staleBytes    int
	options       Options
}

// BenchmarkMigrateProcess moves a running guest over loopback at up to 25 Gbit/s. It needs twice the
// guest's memory; run it with -benchtime=3x. The CPU time is that of both hosts, without the guests.
func BenchmarkMigrateProcess(b *testing.B) {
	for _, benchmark := range []processBenchmark{
		{"2GiB/empty/default", 2 << 30, 5000, 0, 0, Options{}},
		{"2GiB/empty/flows=4", 2 << 30, 5000, 0, 0, Options{FlowCount: 4}},
		{"2GiB/empty/flows=8", 2 << 30, 5000, 0, 0, Options{FlowCount: 8}},
		{"2GiB/empty/flows=16", 2 << 30, 5000, 0, 0, Options{FlowCount: 16}},
		{"2GiB/copy/whole", 2 << 30, 5000, 0.15, memory.PageSize, Options{}},
		{"2GiB/copy/partial", 2 << 30, 5000, 0.6, 288, Options{}},
		{"2GiB/copy/unpatched", 2 << 30, 5000, 0.6, 288, Options{DisablePatches: true}},
		{"2GiB/pread/whole", 2 << 30, 5000, 0.15, memory.PageSize, Options{DisableReadMapping: true}},
		{"2GiB/pread/partial", 2 << 30, 5000, 0.6, 288, Options{DisableReadMapping: true}},
		{"8GiB/empty", 8 << 30, 38_400, 0, 0, Options{}},
		{"8GiB/copy/whole", 8 << 30, 38_400, 0.1, memory.PageSize, Options{}},
		{"8GiB/copy/partial", 8 << 30, 20_000, 0.5, 288, Options{}},
		{"16GiB/calm", 16 << 30, 38_400, 0, 0, Options{}},
		{"16GiB/hot", 16 << 30, 1_000_000, 0, 0, Options{}},
		{"16GiB/copy", 16 << 30, 38_400, 0.15, memory.PageSize, Options{}},
	} {
		b.Run(benchmark.name, benchmark.measureMigrations)
	}
}

// fillStaleCopy returns the pages that it has left current.
func (p processBenchmark) fillStaleCopy(b *testing.B, source, target *memory.Region) *memory.Bitmap {
	getCurrentPages, stale := copyRegion(b, source, target), memory.NewBitmap(source.GetPageCount())
	content, random := make([]byte, p.staleBytes), rand.NewChaCha8([32]byte{})
	_, _ = random.Read(content)
	for page := range source.GetPageCount() {
		if rand.Float64() < p.staleFraction {
			stale.Add(page)
			for range 2 {
				_, err := target.GetFile().WriteAt(content, int64(page)*memory.PageSize+rand.Int64N(int64(memory.PageSize-p.staleBytes+1)))
				requireSuccess(b, err)
			}
		}
	}
	current := getCurrentPages()
	current.RemoveAll(stale)
	return current
}

func (p processBenchmark) measureMigrations(b *testing.B) {
	const stride = 7
	cluster, pageCount := startProcessCluster(b, benchmarkLinkRate, p.options), int(p.sizeBytes/memory.PageSize)
	cluster.bootGuest(p.sizeBytes, pageCount, memorytest.Workload{ThreadCount: 4, PageCount: pageCount / stride, Stride: stride, PagesPerSecond: p.pagesPerSecond})
	b.SetBytes(p.sizeBytes)
	var maxPause, cpuTime time.Duration
	var sentBytes int64
	for b.Loop() {
		b.StopTimer()
		target, options := memorytest.StartGuest(b, p.sizeBytes), SenderOptions{}
		if p.staleFraction > 0 {
			options.DelegatedPages = p.fillStaleCopy(b, cluster.guest.Region, target.Region)
			if !p.options.DisableReadMapping {
				b.Cleanup(cluster.guest.Region.MapForReading())
				cluster.guest.Region.PopulateReadMapping(b.Context())
			}
		}
		b.StartTimer()
		cpuTime -= runtimetune.GetProcessorTime()
		attempt := cluster.startAttemptInto(target, cluster.host%3+1, options)
		requireSuccess(b, attempt.sender.Precopy(cluster.ctx))
		pauseStart := time.Now()
		attempt.handOff()
		attempt.resumeOnTarget()
		maxPause = max(maxPause, time.Since(pauseStart))
		attempt.waitUntilComplete()
		b.StopTimer()
		cpuTime += runtimetune.GetProcessorTime()
		sentBytes += attempt.sender.GetProgress().SentBytes
		attempt.sourceGuest.Close()
		b.StartTimer()
	}
	totalBytes := float64(p.sizeBytes) * float64(b.N)
	b.ReportMetric(maxPause.Seconds()*1000, "max-pause-ms")
	b.ReportMetric(cpuTime.Seconds()/totalBytes*1e9, "CPU-s/GB")
	b.ReportMetric(float64(sentBytes)/totalBytes, "sent/size")
	cluster.verifyGuest()
}
