package process_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// sumThreadValues adds the number that follows prefix in the given /proc file of each thread.
func sumThreadValues(b *testing.B, pid int, file, prefix string) (sum float64, threadCount int) {
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/%s", pid, file))
	requireNoError(b, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		requireNoError(b, err)
		_, rest, _ := strings.Cut(string(data), prefix)
		var value float64
		_, err = fmt.Sscan(rest, &value)
		requireNoError(b, err)
		sum += value
	}
	return sum, len(paths)
}

// BenchmarkWorkload reports the cost of a guest without requests. Run it with -benchtime 3x.
func BenchmarkWorkload(b *testing.B) {
	for _, test := range []struct {
		memoryBytes int64
		dirtyRate   string
	}{{16 << 20, "0"}, {16 << 20, "160KiB/s"}, {256 << 20, "40MB/s"}, {2 << 30, "100GiB/s"}} {
		b.Run(test.dirtyRate, func(b *testing.B) {
			start := time.Now()
			vm := startVM(b, test.memoryBytes, 0, nil)
			c, pid := vm.connectClient(), vm.instance.GetMapping().PID
			c.waitUntilFilled(b)
			fillRate := float64(c.getInfoNumber(b, "nonzero_bytes")) / time.Since(start).Seconds()
			c.expectReply(b, "+OK", "VM.WORKLOAD", "dirty_rate", test.dirtyRate)
			cpuBefore, _ := sumThreadValues(b, pid, "schedstat", "")
			switchesBefore, _ := sumThreadValues(b, pid, "status", "\nvoluntary_ctxt_switches:")
			for b.Loop() {
				time.Sleep(time.Second)
			}
			seconds := b.Elapsed().Seconds()
			cpu, _ := sumThreadValues(b, pid, "schedstat", "")
			switches, _ := sumThreadValues(b, pid, "status", "\nvoluntary_ctxt_switches:")
			anonymousKiB, threadCount := sumThreadValues(b, pid, "status", "RssAnon:")
			b.ReportMetric(fillRate/1e6, "fill-MB/s")
			b.ReportMetric(float64(c.getInfoNumber(b, "page_writes"))*pageSize/seconds/1e6, "dirty-MB/s")
			b.ReportMetric((cpu-cpuBefore)/1e7/seconds, "%CPU")
			b.ReportMetric((switches-switchesBefore)/seconds, "switches/s")
			b.ReportMetric(anonymousKiB/float64(threadCount), "anonymous-KiB")
			b.ReportMetric(float64(threadCount), "threads")
		})
	}
}

// BenchmarkRoundTrip also reports the guest's private memory, which must not grow with b.N.
func BenchmarkRoundTrip(b *testing.B) {
	vm := startVM(b, 16<<20, 0, map[string]string{"dirty_rate": "1MiB/s"})
	c := vm.connectClient()
	for b.Loop() {
		c.expectReply(b, "+OK", "DISK.WRITE", "1", "value")
		c.expectReply(b, "+PONG", "PING")
	}
	anonymousKiB, threadCount := sumThreadValues(b, vm.instance.GetMapping().PID, "status", "RssAnon:")
	b.ReportMetric(anonymousKiB/float64(threadCount), "anonymous-KiB")
	b.ReportMetric(float64(threadCount), "threads")
}
