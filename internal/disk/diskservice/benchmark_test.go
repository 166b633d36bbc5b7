package diskservice_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/base/runtimetune"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement"
	"evac/internal/disk/diskclient"
	"evac/internal/disk/diskservice"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/network/linksched"
	"evac/internal/network/pki"
	"evac/internal/network/transport"
)

// The benchmarks run three services in one process, joined by encrypted connections over loopback TCP. Their files are
// under TMPDIR, so all of them share one device. docs/performance.md has the commands.

const (
	benchmarkDisk      ids.VMID = 0xd15c
	benchmarkSizeBytes          = 100 << 30
	// randomWriteBytes is the part of the disk that random writes go to.
	randomWriteBytes = 1 << 30
)

var (
	rebuildGibibytes = flag.Int64("rebuild-gib", 1, "data in the disk of the rebuild benchmarks, in GiB")
	targetDirectory  = flag.String("target-directory", "", "directory for the replicas of the host that receives the rebuilds, instead of TMPDIR")
	linkGigabits     = flag.Float64("link-gbit", 0, "link rate of the benchmarks in Gbit/s, or 0 for no pacing")
)

type benchmarkCluster struct {
	b        *testing.B
	hosts    []ids.HostID
	services []*diskservice.Service
	groups   []*multiraft.Node
	// allowsRebuilds lets the controllers add replicas.
	allowsRebuilds atomic.Bool
	// objects is the object store of all hosts, or nil.
	objects atomic.Pointer[objectstore.Store]
}

func startBenchmarkCluster(b *testing.B) *benchmarkCluster {
	c, members, directory := &benchmarkCluster{b: b}, membership.NewStatic(), b.TempDir()
	authority, err := pki.CreateAuthority(pki.Settings{})
	requireNoError(b, err)
	logger := slog.New(slog.DiscardHandler)
	var addresses sync.Map
	for _, name := range []string{"a", "b", "c"} {
		host, err := multiraft.LoadHostID(vfs.Default, filepath.Join(directory, name, "groups"))
		requireNoError(b, err)
		scheduler := linksched.New(int64(*linkGigabits * 1e9 / 8))
		b.Cleanup(scheduler.Close)
		endpoint, err := transport.New(transport.Config{
			Host: host, Address: netip.MustParseAddrPort("127.0.0.1:0"), Authority: authority, Scheduler: scheduler,
			Resolve: func(peer ids.HostID) (netip.AddrPort, bool) {
				stored, _ := addresses.Load(peer)
				address, ok := stored.(netip.AddrPort)
				return address, ok
			},
		})
		requireNoError(b, err)
		b.Cleanup(func() { endpoint.Close() })
		addresses.Store(host, endpoint.GetAddress())
		monitor := liveness.New(endpoint, ids.New[ids.Incarnation]())
		b.Cleanup(monitor.Close)
		groups, err := multiraft.Open(multiraft.Config{
			FS: vfs.Default, Directory: filepath.Join(directory, name, "groups"), Transport: endpoint, Liveness: monitor,
			Machines: map[ids.GroupKind]multiraft.Machine{ids.KindDisk: diskrecord.Type.GetMachine()}, Logger: logger,
		})
		requireNoError(b, err)
		diskDirectory := filepath.Join(directory, name, "disks")
		if name == "c" && *targetDirectory != "" {
			diskDirectory = filepath.Join(*targetDirectory, "evac-benchmark-"+host.String())
			b.Cleanup(func() { requireNoError(b, os.RemoveAll(diskDirectory)) })
		}
		service, err := diskservice.Open(diskservice.Config{
			FS: vfs.Default, Directory: diskDirectory, CapacityBytes: 64 * benchmarkSizeBytes, Logger: logger,
			Transport: endpoint, Groups: groups, Liveness: monitor, Members: members.Join(membership.Member{ID: host, Role: membership.RoleAgent}),
			GetObjectStore: c.objects.Load, WitnessPath: filepath.Join(directory, name, "groups", "progress"),
			RankHosts: func(_ context.Context, request placement.DiskRequest) []ids.HostID {
				if c.allowsRebuilds.Load() {
					return slices.DeleteFunc(slices.Clone(c.hosts), func(host ids.HostID) bool { return slices.Contains(request.Keep, host) })
				}
				return nil
			},
		})
		requireNoError(b, err)
		b.Cleanup(func() {
			service.Close()
			requireNoError(b, groups.Close())
		})
		c.hosts, c.services, c.groups = append(c.hosts, host), append(c.services, service), append(c.groups, groups)
	}
	return c
}

// createDisk returns a device on the first host for a new disk whose first dataBytes are written.
func (c *benchmarkCluster) createDisk(disk ids.VMID, replicaCount int, dataBytes int64) *diskclient.Device {
	requireNoError(c.b, c.services[0].CreateDisk(c.b.Context(), disk, benchmarkSizeBytes, c.hosts[:replicaCount]))
	device, data := c.services[0].Attach(disk, benchmarkSizeBytes, 1), makeRandomData(1<<20)
	requireNoError(c.b, device.WaitUntilReady(c.b.Context()))
	var writes errgroup.Group
	writes.SetLimit(16)
	for offset := int64(0); offset < dataBytes; offset += int64(len(data)) {
		writes.Go(func() error { return device.WriteAt(c.b.Context(), data, offset) })
	}
	requireNoError(c.b, writes.Wait())
	return device
}

func requireNoError(b *testing.B, err error) {
	if b.Helper(); err != nil {
		b.Fatal(err)
	}
}

func makeRandomData(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It never fails.
	return data
}

// rebuildThirdReplica returns the time from the addition of a replica to disk until it is complete.
func (c *benchmarkCluster) rebuildThirdReplica(disk ids.VMID, onStart func()) time.Duration {
	c.allowsRebuilds.Store(true)
	defer c.allowsRebuilds.Store(false)
	var start time.Time
	for ; ; time.Sleep(time.Millisecond) {
		record, _, _ := diskrecord.Type.GetLocal(c.groups[0], disk)
		if len(record.Replicas) == len(c.hosts) && start.IsZero() {
			start = time.Now()
			onStart()
		}
		if len(record.ListCompleteHosts()) == len(c.hosts) {
			return time.Since(start)
		}
	}
}

func getPercentile(latencies []time.Duration, percent int) float64 {
	slices.Sort(latencies)
	return float64(latencies[len(latencies)*percent/100].Microseconds())
}

// measureOperations runs b.N operations on concurrency goroutines and reports rate and latency.
func measureOperations(b *testing.B, concurrency int, operation func(iteration int64) error) {
	latencies := make([]time.Duration, b.N)
	var next atomic.Int64
	var workers sync.WaitGroup
	b.ReportAllocs()
	b.ResetTimer()
	processorTime := runtimetune.GetProcessorTime()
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
	b.ReportMetric(float64((runtimetune.GetProcessorTime()-processorTime).Microseconds())/float64(b.N), "CPU-µs/op")
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "ops/s")
	b.ReportMetric(getPercentile(latencies, 50), "p50-µs")
	b.ReportMetric(getPercentile(latencies, 99), "p99-µs")
}

// BenchmarkLocalSync is the lower bound of a write: one block overwritten in place and synced.
func BenchmarkLocalSync(b *testing.B) {
	file, err := os.Create(filepath.Join(b.TempDir(), "block"))
	requireNoError(b, err)
	defer file.Close()
	data := makeRandomData(blockSize)
	measureOperations(b, 1, func(int64) error {
		_, err := file.WriteAt(data, 0)
		return errors.Join(err, syscall.Fdatasync(int(file.Fd())))
	})
}

func BenchmarkRandomWrite(b *testing.B) {
	device, data := startBenchmarkCluster(b).createDisk(benchmarkDisk, 3, randomWriteBytes), makeRandomData(blockSize)
	for _, depth := range []int{1, 32, 256} {
		b.Run(fmt.Sprint("depth=", depth), func(b *testing.B) {
			measureOperations(b, depth, func(int64) error {
				return device.WriteAt(b.Context(), data, rand.Int64N(randomWriteBytes/blockSize)*blockSize)
			})
		})
	}
}

// BenchmarkManyDisks has one random write in flight on each of 32 disks, which share randomWriteBytes.
func BenchmarkManyDisks(b *testing.B) { measureManyDisks(b, 3) }

// BenchmarkManyDisksOfTwoReplicas adds a raise of the commit limit to each write of BenchmarkManyDisks.
func BenchmarkManyDisksOfTwoReplicas(b *testing.B) { measureManyDisks(b, 2) }

func measureManyDisks(b *testing.B, replicaCount int) {
	const diskCount = 32
	c, data := startBenchmarkCluster(b), makeRandomData(blockSize)
	idleDisks := make(chan func(context.Context, []byte, int64) error, diskCount)
	for disk := range ids.VMID(diskCount) {
		idleDisks <- c.createDisk(disk+1, replicaCount, randomWriteBytes/diskCount).WriteAt
	}
	b.Run("depth=1", func(b *testing.B) {
		measureOperations(b, diskCount, func(int64) error {
			writeAt := <-idleDisks
			defer func() { idleDisks <- writeAt }()
			return writeAt(b.Context(), data, rand.Int64N(randomWriteBytes/diskCount/blockSize)*blockSize)
		})
	})
}

// BenchmarkSequentialWrite writes blocks that were never written, with 16 requests in flight like QEMU.
func BenchmarkSequentialWrite(b *testing.B) {
	for _, requestBytes := range []int64{128 << 10, 1 << 20} {
		b.Run(fmt.Sprintf("request=%dKiB", requestBytes>>10), func(b *testing.B) {
			device, data := startBenchmarkCluster(b).createDisk(benchmarkDisk, 3, 0), makeRandomData(int(requestBytes))
			b.SetBytes(requestBytes)
			measureOperations(b, 16, func(iteration int64) error {
				return device.WriteAt(b.Context(), data, (iteration-1)*requestBytes%benchmarkSizeBytes)
			})
		})
	}
}

// BenchmarkRebuild counts the processor time of both sources and of the target.
func BenchmarkRebuild(b *testing.B) {
	c, dataBytes := startBenchmarkCluster(b), *rebuildGibibytes<<30
	var duration time.Duration
	processorSeconds := 0.0
	for disk := range ids.VMID(b.N) {
		device := c.createDisk(disk+1, 2, dataBytes)
		duration += c.rebuildThirdReplica(disk+1, func() { processorSeconds -= runtimetune.GetProcessorTime().Seconds() })
		processorSeconds += runtimetune.GetProcessorTime().Seconds()
		device.Close()
		requireNoError(b, c.services[0].DeleteDisk(b.Context(), disk+1))
	}
	gigabytes := float64(int64(b.N)*dataBytes) / 1e9
	b.ReportMetric(float64(duration)/float64(b.N), "ns/op")
	b.ReportMetric(gigabytes/duration.Seconds(), "GB/s")
	b.ReportMetric(processorSeconds/gigabytes, "CPU-s/GB")
}

// startPacedWrites starts writeCount random writes every millisecond, whatever the latency of the others.
func startPacedWrites(b *testing.B, device *diskclient.Device, writeCount int) (stopWrites func() []time.Duration) {
	var (
		mu        sync.Mutex
		latencies []time.Duration
		writes    errgroup.Group
		isStopped atomic.Bool
	)
	data := makeRandomData(64 << 20) // A frame of a checkpoint must not repeat a block.
	writes.Go(func() error {
		for ticks := time.Tick(time.Millisecond); !isStopped.Load(); <-ticks {
			start := time.Now()
			for range writeCount {
				writes.Go(func() error {
					err := device.WriteAt(b.Context(), data[rand.N(len(data)-blockSize):][:blockSize], rand.Int64N(randomWriteBytes/blockSize)*blockSize)
					mu.Lock()
					defer mu.Unlock()
					latencies = append(latencies, time.Since(start))
					return err
				})
			}
		}
		return nil
	})
	return func() []time.Duration {
		isStopped.Store(true)
		requireNoError(b, writes.Wait())
		return latencies
	}
}

// BenchmarkWriteDuringRebuild writes to a disk that has replicas on the sources and on the target of another disk's rebuild.
func BenchmarkWriteDuringRebuild(b *testing.B) {
	c, dataBytes := startBenchmarkCluster(b), *rebuildGibibytes<<30
	written := c.createDisk(benchmarkDisk, 3, randomWriteBytes)
	var quiet, loaded []time.Duration
	var duration time.Duration
	for disk := range ids.VMID(b.N) {
		rebuilt := c.createDisk(disk+1, 2, dataBytes)
		stopWrites := startPacedWrites(b, written, 1)
		time.Sleep(3 * time.Second)
		quiet = append(quiet, stopWrites()...)
		duration += c.rebuildThirdReplica(disk+1, func() { stopWrites = startPacedWrites(b, written, 1) })
		loaded = append(loaded, stopWrites()...)
		rebuilt.Close()
		requireNoError(b, c.services[0].DeleteDisk(b.Context(), disk+1))
	}
	b.ReportMetric(float64(duration)/float64(b.N), "ns/op")
	b.ReportMetric(float64(int64(b.N)*dataBytes)/1e9/duration.Seconds(), "GB/s")
	b.ReportMetric(getPercentile(quiet, 99), "quiet-p99-µs")
	b.ReportMetric(getPercentile(loaded, 99), "p99-µs")
}

// BenchmarkWriteDuringCheckpoints writes 5,000 blocks per second for a minute, with and without a bucket in the same process.
func BenchmarkWriteDuringCheckpoints(b *testing.B) {
	for _, hasStore := range []bool{false, true} {
		b.Run(fmt.Sprint("store=", hasStore), func(b *testing.B) {
			c, bucket, peakBytes := startBenchmarkCluster(b), objectstoretest.NewBucket(), int64(0)
			device := c.createDisk(benchmarkDisk, 3, randomWriteBytes)
			if hasStore {
				c.objects.Store(bucket.OpenStore(nil))
				for c.services[0].GetCheckpointUsage().TailBytes > 0 {
					time.Sleep(100 * time.Millisecond)
				}
			}
			stopWrites := startPacedWrites(b, device, 5)
			for range 600 * b.N {
				storedBytes := int64(0)
				for _, object := range bucket.ListObjects() {
					storedBytes += object.SizeBytes
				}
				peakBytes = max(peakBytes, storedBytes)
				time.Sleep(100 * time.Millisecond)
			}
			latencies := stopWrites()
			b.ReportMetric(float64(len(latencies))/float64(60*b.N), "writes/s")
			b.ReportMetric(getPercentile(latencies, 50), "p50-µs")
			b.ReportMetric(getPercentile(latencies, 99), "p99-µs")
			b.ReportMetric(float64(peakBytes)/randomWriteBytes, "peak-bucket/live")
		})
	}
}

func BenchmarkAttach(b *testing.B) {
	c := startBenchmarkCluster(b)
	c.createDisk(benchmarkDisk, 3, 0).Close()
	measureOperations(b, 1, func(iteration int64) error {
		device := c.services[iteration%3].Attach(benchmarkDisk, benchmarkSizeBytes, ids.Epoch(1+iteration))
		defer device.Close()
		return device.WaitUntilReady(b.Context())
	})
}
