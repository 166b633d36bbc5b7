// Package simulation runs whole clusters of real agents under testing/synctest, and checks the
// system's guarantees while a test injects faults.
//
// Each host is an agent.StartNode with an in-memory network and a file system that loses unsynced
// data in a crash. The guests, the overlay's packet path and gossip are simulated. Route leases,
// disk replication, consensus, migration and the control plane are the product's code.
//
// These invariants are checked continuously:
//   - A boot ID has at most one running guest, and every page of it holds its last write.
//   - A paused guest continues at most once, and never after a later boot of its VM.
//   - A block never returns a value older than one that was acknowledged or read.
//   - No packet or disk request of an epoch succeeds after one of a higher epoch has.
//   - A VM restarts only if a fault affected a host that had one of its guests.
//   - Two VMs never run under one name or address, except for the fenced guest of a deleted one.
//   - No removal takes an acknowledged write or a group of a VM that was not deleted; see stored_data.go.
//   - No host holds more memory or disk than its capacity.
//
// Cluster.WaitUntilConverged checks the rest: see convergence.go.
//
// A seed fixes the faults and the network's latencies. The build of scripts/build-replayable-simulation also
// fixes the identifiers and the order of goroutines. A failed test writes the log of all hosts to its
// artifact directory (go test -artifacts).
package simulation

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/agent"
	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/placement"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/format/version"
	"evac/internal/network/transport/simnet"
)

// The sizes of a VM whose spec leaves them zero.
const (
	DefaultMemoryBytes = 1 << 20
	DefaultDiskBytes   = 64 << 10
)

// maxViolationCount bounds the failures that one cluster reports.
const maxViolationCount = 5

// Options describes a cluster. Zero fields select the defaults in parentheses.
type Options struct {
	// ClusterVersion is the initial one. Zero selects the latest.
	ClusterVersion version.Number

	Seed uint64
	// HostCount (6) hosts are assigned to ZoneCount (3) zones round-robin.
	HostCount, ZoneCount int
	// GroupSize (5) is the initial number of voters of each VM, disk and address group.
	GroupSize int
	// HasObjectStore gives the cluster a bucket, which receives a checkpoint of a written disk every checkpointInterval.
	HasObjectStore bool
	// AllowWaitingVMs lets a VM for which no host has room count as converged.
	AllowWaitingVMs bool
	// GatewayCount (2) gateways all receive every packet.
	GatewayCount int
	// HasGatewayZones assigns the gateways to the zones round-robin.
	HasGatewayZones bool
	// MemoryBytes (8 MiB), DiskBytes (2 MiB) and LinkBytesPerSecond (8 MB/s) are per host.
	MemoryBytes, DiskBytes, LinkBytesPerSecond int64
	// Workload (IdleWorkload) is the initial workload of each VM.
	Workload Workload
	// BlockStride (1) is the distance between the disk blocks that a guest reads and writes.
	BlockStride int
	// LogLevel is the lowest level that the log keeps (debug).
	LogLevel slog.Leveler
	// ConfigureMember and ConfigureNode may change a host's configuration before each start.
	ConfigureMember func(*membership.Member)
	ConfigureNode   func(*Host, *agent.NodeConfig)
}

func (o Options) applyDefaults() Options {
	o.ClusterVersion = cmp.Or(o.ClusterVersion, version.Supported.Max)
	o.HostCount, o.ZoneCount, o.GatewayCount = cmp.Or(o.HostCount, 6), cmp.Or(o.ZoneCount, 3), cmp.Or(o.GatewayCount, 2)
	o.MemoryBytes, o.DiskBytes = cmp.Or(o.MemoryBytes, 8<<20), cmp.Or(o.DiskBytes, 2<<20)
	o.LinkBytesPerSecond, o.Workload = cmp.Or(o.LinkBytesPerSecond, 8e6), cmp.Or(o.Workload, IdleWorkload)
	o.GroupSize, o.BlockStride = cmp.Or(o.GroupSize, placement.DefaultGroupSize), cmp.Or(o.BlockStride, 1)
	o.LogLevel = cmp.Or[slog.Leveler](o.LogLevel, slog.LevelDebug)
	return o
}

// Cluster is safe for concurrent use. Methods that can fail the test fatally say so, and must be
// called from the test's goroutine.
type Cluster struct {
	t        *testing.T
	options  Options
	network  *simnet.Network
	members  *membership.Static
	gateways []*gateway
	oracle   *oracle
	bucket   *objectstoretest.Bucket
	log      logBuffer
	logger   *slog.Logger
	// tasks holds every goroutine of the harness. They end after closed is closed.
	tasks             sync.WaitGroup
	closed            chan struct{}
	violationCount    atomic.Int32
	stepCount         atomic.Int64
	groupSize         atomic.Int32
	areRelaysDisabled atomic.Bool
	trigger           atomic.Pointer[Trigger]
	// interceptViolation, if set, takes the violations that a test has planted.
	interceptViolation atomic.Pointer[func(message string)]

	mu    sync.Mutex
	hosts []*Host
	// addedHostCount includes the terminated hosts.
	addedHostCount int
	// blocked and isolated mirror the state of network, for the simulated packet path.
	blocked  map[[2]ids.HostID]bool
	isolated map[ids.HostID]bool
	// partitionSides holds the separated nodes of each Partition since the last Heal.
	partitionSides [][]ids.HostID
	// expectations holds what the results of API calls prove about each VM name.
	expectations map[string]expectation
}

// RunCluster calls test in a synctest bubble with a converged cluster that has no VMs.
func RunCluster(t *testing.T, options Options, test func(*testing.T, *Cluster)) {
	options = options.applyDefaults()
	synctest.Test(t, func(t *testing.T) {
		c := &Cluster{
			t: t, options: options, network: simnet.NewWithGroupSize(options.Seed, options.GroupSize), members: membership.NewStatic(),
			closed: make(chan struct{}), blocked: map[[2]ids.HostID]bool{}, isolated: map[ids.HostID]bool{},
			expectations: map[string]expectation{}, bucket: objectstoretest.NewBucket(),
		}
		c.logger = slog.New(slog.NewTextHandler(&c.log, &slog.HandlerOptions{Level: c.options.LogLevel, ReplaceAttr: shortenTime}))
		c.oracle = newOracle(c)
		c.groupSize.Store(int32(options.GroupSize))
		defer c.closeCluster()
		for range c.options.GatewayCount {
			c.gateways = append(c.gateways, c.startGateway())
		}
		for range c.options.HostCount {
			c.AddHost()
		}
		c.tasks.Go(c.monitorDiskCapacity)
		if c.WaitUntilConverged(); options.HasObjectStore {
			c.addObjectStore()
		}
		test(t, c)
	})
}

func (c *Cluster) closeCluster() {
	c.Logf("closing the cluster")
	if c.t.Failed() {
		c.saveLog()
	}
	if os.Getenv("EVAC_SIMULATION_REPLAY") != "" {
		c.t.Logf("log digest %x", c.log.computeDigest())
	}
	close(c.closed)
	for _, host := range c.ListHosts() {
		host.Crash()
	}
	for _, g := range c.gateways {
		g.stopRelay()
		g.client.Close()
	}
	c.tasks.Wait()
	c.network.Close()
	// The clock stops when the bubble's first goroutine returns, and handlers may still be waiting.
	time.Sleep(time.Minute)
}

// ListHosts returns all hosts, including those that are down.
func (c *Cluster) ListHosts() []*Host {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.hosts)
}

// ListRunningHosts returns the hosts that are up.
func (c *Cluster) ListRunningHosts() []*Host {
	return slices.DeleteFunc(c.ListHosts(), func(host *Host) bool { return !host.IsRunning() })
}

// FindHost returns the host with the given name, or nil.
func (c *Cluster) FindHost(name string) *Host {
	for _, host := range c.ListHosts() {
		if host.Name == name {
			return host
		}
	}
	return nil
}

// NewRandom returns a generator that depends only on the cluster's seed and on stream.
func (c *Cluster) NewRandom(stream uint64) *rand.Rand {
	return rand.New(rand.NewPCG(c.options.Seed, stream))
}

// Logf adds a line to the cluster's log.
func (c *Cluster) Logf(format string, arguments ...any) {
	c.logger.Warn("SIMULATION " + fmt.Sprintf(format, arguments...))
}

func (c *Cluster) reportViolation(format string, arguments ...any) {
	c.Logf("VIOLATION "+format, arguments...)
	if intercept := c.interceptViolation.Load(); intercept != nil {
		(*intercept)(fmt.Sprintf(format, arguments...))
	} else if c.violationCount.Add(1) <= maxViolationCount {
		c.t.Errorf("seed %d at %s: %s", c.options.Seed, formatTime(time.Now()), fmt.Sprintf(format, arguments...))
	}
}

// RequireNoError fails the test fatally if err is not nil.
func (c *Cluster) RequireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatalf("seed %d at %s: %v", c.options.Seed, formatTime(time.Now()), err)
	}
}

// WaitUntil polls check until it returns nil, and fails the test fatally after timeout.
func (c *Cluster) WaitUntil(timeout time.Duration, check func() error) {
	c.t.Helper()
	deadline := time.Now().Add(timeout)
	for interval := 10 * time.Millisecond; ; interval = min(2*interval, timeout/50) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			c.RequireNoError(fmt.Errorf("after a timeout of %v: %w", timeout, err))
		}
		time.Sleep(interval)
	}
}

// sleepUnlessClosed returns false if the cluster closes within duration.
func (c *Cluster) sleepUnlessClosed(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-c.closed:
		return false
	}
}

type logBuffer struct {
	mu     sync.Mutex
	buffer bytes.Buffer
}

func (b *logBuffer) Write(data []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.buffer.Write(data)
}

func (b *logBuffer) copyBytes() []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	return bytes.Clone(b.buffer.Bytes())
}

func (b *logBuffer) computeDigest() [sha256.Size]byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	return sha256.Sum256(b.buffer.Bytes())
}

func (c *Cluster) saveLog() {
	c.logState()
	path := filepath.Join(c.t.ArtifactDir(), "cluster.log")
	if err := os.WriteFile(path, c.log.copyBytes(), 0o600); err != nil {
		c.t.Errorf("save the log: %v", err)
	}
	c.t.Logf("seed %d; with -artifacts the log is kept in %s", c.options.Seed, path)
}

func formatTime(instant time.Time) string { return instant.UTC().Format("15:04:05.0000") }

func shortenTime(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Value.Kind() == slog.KindTime {
		attribute.Value = slog.StringValue(formatTime(attribute.Value.Time()))
	}
	return attribute
}
