package blockstore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/ids"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement"
	"evac/internal/network/transport/simnet"
)

const benchmarkSizeBytes = 100 << 30

// startBenchmarkStores returns three stores on the real file system, joined by an in-memory
// network without latency, that hold testDisk.
func startBenchmarkStores(b *testing.B) []*Store {
	network, members, directory := simnet.New(1), membership.NewStatic(), b.TempDir()
	network.SetLatency(0, 0)
	b.Cleanup(network.Close)
	var hosts []ids.HostID
	var stores []*Store
	for _, name := range []string{"a", "b", "c"} {
		host, err := multiraft.LoadHostID(vfs.Default, filepath.Join(directory, name, "groups"))
		requireNoError(b, err)
		hosts = append(hosts, host)
		endpoint, err := network.NewTransport(host)
		requireNoError(b, err)
		monitor := liveness.New(endpoint, ids.New[ids.Incarnation]())
		b.Cleanup(monitor.Close)
		groups, err := multiraft.Open(multiraft.Config{
			FS: vfs.Default, Directory: filepath.Join(directory, name, "groups"), Transport: endpoint, Liveness: monitor,
			Machines: map[ids.GroupKind]multiraft.Machine{ids.KindDisk: diskrecord.Type.GetMachine()}, Logger: newTestLogger(host),
		})
		requireNoError(b, err)
		store, err := Open(Config{
			FS: vfs.Default, Directory: filepath.Join(directory, name, "disks"), CapacityBytes: benchmarkSizeBytes,
			Transport: endpoint, Groups: groups, Liveness: monitor, Members: members.Join(membership.Member{ID: host}),
			RankHosts: func(context.Context, placement.DiskRequest) []ids.HostID { return hosts },
		})
		requireNoError(b, err)
		b.Cleanup(func() { requireNoError(b, errors.Join(store.Close(), groups.Close())) })
		stores = append(stores, store)
	}
	requireNoError(b, stores[0].CreateDisk(b.Context(), testDisk, benchmarkSizeBytes, hosts))
	return stores
}

// measureOperations runs b.N operations on concurrency goroutines and reports rate and latency.
func measureOperations(b *testing.B, concurrency int, operation func(iteration int64) error) {
	latencies := make([]time.Duration, b.N)
	var next atomic.Int64
	var workers sync.WaitGroup
	b.ResetTimer()
	for range concurrency {
		workers.Go(func() {
			for iteration := next.Add(1); iteration <= int64(b.N); iteration = next.Add(1) {
				start := time.Now()
				if err := operation(iteration); err != nil {
					b.Error(err)
					return
				}
				latencies[iteration-1] = time.Since(start)
			}
		})
	}
	workers.Wait()
	b.StopTimer()
	slices.Sort(latencies)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "ops/s")
	b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-µs")
}

// BenchmarkLocalSync is the lower bound of a write: one block overwritten in place and synced.
func BenchmarkLocalSync(b *testing.B) {
	file, err := os.Create(filepath.Join(b.TempDir(), "block"))
	requireNoError(b, err)
	defer file.Close()
	data := makeBlock(1)
	measureOperations(b, 1, func(int64) error {
		_, err := file.WriteAt(data, 0)
		return errors.Join(err, syscall.Fdatasync(int(file.Fd())))
	})
}

func BenchmarkRandomWrite(b *testing.B) {
	device, data := startBenchmarkStores(b)[0].Attach(testDisk, benchmarkSizeBytes, 1), makeBlock(1)
	requireNoError(b, device.WaitUntilReady(b.Context()))
	for _, concurrency := range []int{1, 32, 256} {
		b.Run(fmt.Sprint("concurrency=", concurrency), func(b *testing.B) {
			measureOperations(b, concurrency, func(int64) error {
				return device.WriteAt(b.Context(), data, rand.Int64N(1<<16)*blockSize)
			})
		})
	}
}

func BenchmarkAttach(b *testing.B) {
	stores := startBenchmarkStores(b)
	measureOperations(b, 1, func(iteration int64) error {
		device := stores[iteration%3].Attach(testDisk, benchmarkSizeBytes, ids.Epoch(iteration))
		defer device.Close()
		return device.WaitUntilReady(b.Context())
	})
}
