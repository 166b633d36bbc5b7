package load

import (
	"os"
	"testing"
	"time"

	"evac/internal/testing/drill/checker"
)

// BenchmarkLargestVM reports the cost of 20,000 connections and 20,000 requests per second. An
// iteration is one second of load; the workers' CPU time includes opening and closing.
func BenchmarkLargestVM(b *testing.B) {
	// As in a drill. With the default range, the kernel's search for a free port dominates.
	requireNoError(b, os.WriteFile("/proc/sys/net/ipv4/ip_local_port_range", []byte("1024 65535"), 0o600))
	f := startFixture(b, 512<<20, Load{
		Connections: 20000, ConnectionChurn: 0.01, RequestRate: 20000, RequestSkew: 1, PayloadMinBytes: 64, PayloadMaxBytes: 512, DiskWriteRate: 100,
	})
	requireNoError(b, f.generator.StartProbes(b.Context(), testVMName))
	for b.Loop() {
		time.Sleep(time.Second)
	}
	h, result := f.finishRun()
	requireViolations(b, result)
	f.generator.Close()
	var cpuTime time.Duration
	for _, worker := range f.generator.workers {
		cpuTime += worker.process.ProcessState.UserTime() + worker.process.ProcessState.SystemTime()
	}
	info, err := os.Stat(f.historyPath)
	requireNoError(b, err)
	start := time.Now()
	requestCount := float64(checker.Check(h).Counts.Requests)
	b.ReportMetric(float64(time.Since(start))/requestCount, "check-ns/request")
	b.ReportMetric(float64(cpuTime.Microseconds())/requestCount, "cpu-us/request")
	b.ReportMetric(float64(info.Size())/requestCount, "history-B/request")
	b.ReportMetric(requestCount, "requests")
}
