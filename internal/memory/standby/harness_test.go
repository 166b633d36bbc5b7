package standby

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/placement"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicaserver"
	"evac/internal/memory"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
	"evac/internal/network/transport/simnet"
)

const (
	testLinkRate  = 4_000_000
	testPageCount = 1000
	testSizeBytes = testPageCount * memory.PageSize
	testDirectory = "/standby"
	// fillDuration covers the start delay, a maintenance interval and one first fill.
	fillDuration = 12 * time.Second
)

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// testDisk is a Disk whose capacity is 20 guests.
type testDisk struct{ usedBytes, demandedBytes, syncLatency, usageCallCount atomic.Int64 }

func (d *testDisk) GetSyncLatency() time.Duration { return time.Duration(d.syncLatency.Load()) }

func (d *testDisk) GetDemandSignal() workqueue.Signal { return nil }

func (d *testDisk) GetUsage() replicaserver.Usage {
	d.usageCallCount.Add(1)
	return replicaserver.Usage{CapacityBytes: 20 * testSizeBytes, UsedBytes: d.usedBytes.Load(), DemandedBytes: d.demandedBytes.Load()}
}

func (d *testDisk) ReserveSpace(sizeBytes int64) (func(), error) {
	d.usedBytes.Add(sizeBytes)
	return func() { d.usedBytes.Add(-sizeBytes) }, nil
}

func (d *testDisk) RestoreReservation(sizeBytes int64) (func(), error) {
	return d.ReserveSpace(sizeBytes)
}

type testHost struct {
	*Manager
	id     ids.HostID
	engine *migration.Engine
	link   *linksched.Scheduler
	fs     *vfs.MemFS
	disk   testDisk
	// liveness is nil without clusterShape.detectsWaves.
	liveness *liveness.Monitor
	// isDiskFailing fails reads and writes of files.
	isDiskFailing atomic.Bool
	// blockReadTime is how long each read of a file occupies the disk.
	blockReadTime atomic.Int64
}

// testCluster has hosts 1 to n, assigned to three zones in turn.
type testCluster struct {
	t          *testing.T
	options    Options
	network    *simnet.Network
	members    *membership.Static
	hosts      map[ids.HostID]*testHost
	guestCount uint64
	clusterShape
}

// clusterShape holds what differs between clusters.
type clusterShape struct {
	hostCount      ids.HostID
	linkRate       int64
	expectedNotice time.Duration
	// heapWriteInterval, unless it is zero, gives each guest the writes of writeHeap.
	heapWriteInterval time.Duration
	// busyFraction is the part of each host's CPU time that is not idle.
	busyFraction float64
	detectsWaves bool
	// getObjectStore may be nil.
	getObjectStore func(*testHost) *objectstore.Store
}

// runCluster keeps every copy in its file.
func runCluster(t *testing.T, hostCount ids.HostID, options Options, test func(*testing.T, *testCluster)) {
	options.FilesOnly = true
	runResidentCluster(t, hostCount, options, test)
}

func runResidentCluster(t *testing.T, hostCount ids.HostID, options Options, test func(*testing.T, *testCluster)) {
	runShapedCluster(t, clusterShape{hostCount: hostCount, linkRate: testLinkRate}, options, test)
}

func runShapedCluster(t *testing.T, shape clusterShape, options Options, test func(*testing.T, *testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{t: t, clusterShape: shape, options: options, network: simnet.New(1), members: membership.NewStatic(), hosts: map[ids.HostID]*testHost{}}
		t.Cleanup(c.network.Close)
		for id := range shape.hostCount {
			c.startHost(id+1, vfs.NewCrashableMem())
		}
		test(t, c)
	})
}

func (c *testCluster) startHost(id ids.HostID, fs *vfs.MemFS) {
	host := &testHost{id: id, fs: fs, link: linksched.New(c.linkRate)}
	host.link.SetIdleMeter(func() float64 { return 1 - c.busyFraction })
	c.t.Cleanup(host.link.Close)
	peers, err := c.network.NewPacedTransport(id, host.link)
	requireSuccess(c.t, err)
	readQueue := newThrottle()
	injectFailure := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			_ = readQueue.delayBlock(context.Background(), func() time.Duration { return time.Duration(host.blockReadTime.Load()) })
		}
		if host.isDiskFailing.Load() && (operation.Kind == errorfs.OpFileReadAt || operation.Kind == errorfs.OpFileWriteAt) {
			return errors.New("injected disk failure")
		}
		return nil
	})
	host.engine = migration.NewEngine(migration.Config{Transport: peers})
	var store *objectstore.Store
	if c.getObjectStore != nil {
		store = c.getObjectStore(host)
	}
	members := c.members.Join(membership.Member{
		ID: id, Name: fmt.Sprint(id), Zone: fmt.Sprint(id % 3), MemoryBytes: 10 * testSizeBytes, LinkBytesPerSecond: c.linkRate, ExpectedNotice: c.expectedNotice,
	})
	host.Manager, err = Start(Config{
		Members: members, Waves: c.startWaveDetector(host, peers, members),
		GetObjectStore: func() *objectstore.Store { return store },
		Options:        c.options, FS: errorfs.Wrap(fs, injectFailure), Directory: testDirectory, Transport: peers, Disks: &host.disk,
		Ledger: placement.NewLedger(10*testSizeBytes, 0), Logger: slog.New(slog.DiscardHandler),
		NewRegion: func(_ string, sizeBytes int64) (*memory.Region, error) {
			return memory.NewSimulatedRegion(sizeBytes), nil
		},
	})
	requireSuccess(c.t, err)
	c.t.Cleanup(host.Close)
	c.hosts[id] = host
}

func (c *testCluster) startWaveDetector(host *testHost, peers *transport.Transport, members membership.Directory) *hoststate.WaveDetector {
	if !c.detectsWaves {
		return nil
	}
	host.liveness = liveness.New(peers, 1)
	c.t.Cleanup(host.liveness.Close)
	for id := range c.hostCount {
		host.liveness.Watch(id + 1)
	}
	detector, stop := hoststate.StartWaveDetector(hoststate.View{Members: members, Liveness: host.liveness})
	c.t.Cleanup(stop)
	return detector
}

// selectOtherHost returns the lowest host that is not excluded.
func (c *testCluster) selectOtherHost(excluded ...*testHost) *testHost {
	for id := ids.HostID(1); ; id++ {
		isExcluded := false
		for _, host := range excluded {
			isExcluded = isExcluded || host.id == id
		}
		if !isExcluded {
			return c.hosts[id]
		}
	}
}

func (h *testHost) startLeaving() {
	h.config.Members.UpdateLocal(func(member *membership.Member) { member.Leaving = true })
	h.SetLeaving(true)
}

// provideMemory allocates the memory of a guest as the supervisor does. release is idempotent.
func (h *testHost) provideMemory(t *testing.T, vm ids.VMID, canAdopt bool) (guestMemory *GuestMemory, release func()) {
	releaseAllocation, err := h.config.Ledger.Acquire(placement.Demand{VM: vm, MemoryBytes: testSizeBytes})
	requireSuccess(t, err)
	guestMemory, err = h.ProvideMemory(t.Context(), MemoryRequest{VM: vm, SizeBytes: testSizeBytes, CanAdopt: canAdopt})
	requireSuccess(t, err)
	release = sync.OnceFunc(func() {
		guestMemory.Release()
		releaseAllocation()
	})
	t.Cleanup(release)
	return guestMemory, release
}

func (h *testHost) listFiles(t *testing.T) []string {
	names, err := h.fs.List(testDirectory)
	requireSuccess(t, err)
	return names
}

// testGuest rewrites a tenth of its pages at random and keeps a reference copy of its memory.
type testGuest struct {
	*testCluster
	vm        ids.VMID
	epoch     ids.Epoch
	host      *testHost
	region    *memory.Region
	copy      *Copy
	reference []byte
	random    *rand.Rand
	stop      context.CancelFunc
	writer    sync.WaitGroup
	// releaseMemory is nil until the first move.
	releaseMemory func()
}

func (c *testCluster) bootGuest(host ids.HostID) *testGuest {
	c.guestCount++
	g := &testGuest{
		testCluster: c, vm: ids.VMID(c.guestCount), host: c.hosts[host], region: c.createRegion(),
		reference: make([]byte, testSizeBytes), random: rand.New(rand.NewPCG(c.guestCount, 0)),
	}
	for page := range testPageCount {
		if page%16 != 1 {
			requireSuccess(c.t, g.writePage(page))
		}
	}
	g.trackMemory(nil)
	g.resumeGuest()
	c.t.Cleanup(func() {
		g.copy.Close(false)
		_ = g.region.Close()
		g.pauseGuest()
	})
	return g
}

func (c *testCluster) createRegion() *memory.Region {
	region := memory.NewSimulatedRegion(testSizeBytes)
	c.t.Cleanup(func() { _ = region.Close() })
	return region
}

func (g *testGuest) trackMemory(load *Load) {
	publishHolder := func(context.Context, ids.HostID) error { return nil }
	g.copy = g.host.TrackGuest(Guest{VM: g.vm, Name: g.vm.String(), Region: g.region, PublishHolder: publishHolder}, load)
}

// writePage makes every fourth page compressible.
func (g *testGuest) writePage(page int) error {
	content := g.reference[page*memory.PageSize:][:memory.PageSize]
	for offset := 0; offset < len(content) && (page%4 != 0 || offset < len(content)/3); offset += 8 {
		binary.LittleEndian.PutUint64(content[offset:], g.random.Uint64())
	}
	return g.region.WriteAsGuest(int64(page)*memory.PageSize, content)
}

func (g *testGuest) resumeGuest() {
	ctx, cancel := context.WithCancel(context.Background())
	g.stop = cancel
	g.writer.Go(func() {
		if g.heapWriteInterval != 0 {
			g.writeHeap(ctx)
			return
		}
		for ctx.Err() == nil && g.writePage(10*g.random.IntN(testPageCount/10)) == nil {
			time.Sleep(20 * time.Millisecond)
		}
	})
}

func (g *testGuest) pauseGuest() {
	g.stop()
	g.writer.Wait()
}

func (g *testGuest) verifyMemory() {
	g.t.Helper()
	g.pauseGuest()
	defer g.resumeGuest()
	content := make([]byte, testSizeBytes)
	requireSuccess(g.t, g.region.ReadAsGuest(0, content))
	for page := range testPageCount {
		if !bytes.Equal(content[page*memory.PageSize:][:memory.PageSize], g.reference[page*memory.PageSize:][:memory.PageSize]) {
			g.t.Fatalf("page %d differs from its last write", page)
		}
	}
}

// waitUntilFilled returns the holder when it has the cold pages.
func (g *testGuest) waitUntilFilled() *testHost {
	g.t.Helper()
	for start := time.Now(); g.copy.GetStatus().CurrentBytes < testSizeBytes*82/100; time.Sleep(time.Second) {
		if time.Since(start) > 4*fillDuration {
			g.t.Fatalf("status is %+v after %v", g.copy.GetStatus(), time.Since(start))
		}
	}
	time.Sleep(time.Second)
	return g.hosts[g.copy.GetStatus().Holder]
}

// testAttempt is one migration attempt whose load has begun.
type testAttempt struct {
	*testGuest
	target        *testHost
	memory        *GuestMemory
	releaseTarget func()
	targetRegion  *memory.Region
	receiver      *migration.Receiver
	load          *Load
	delegation    *Delegation
	sender        *migration.Sender
}

func (g *testGuest) startAttempt(target *testHost) *testAttempt {
	g.epoch++
	key := migration.Key{VM: g.vm, Epoch: g.epoch}
	a := &testAttempt{testGuest: g, target: target}
	a.memory, a.releaseTarget = target.provideMemory(g.t, g.vm, true)
	a.targetRegion, a.delegation = a.memory.Region, g.copy.DelegatePages(target.id, DelegationOptions{IsAdopted: a.memory.IsAdopted})
	a.receiver = target.engine.Receive(key, a.targetRegion)
	a.load = target.AcceptLoad(key, a.targetRegion, a.receiver)
	a.sender = g.host.engine.NewSender(key, target.id, g.region, migration.SenderOptions{DelegatedPages: a.delegation.GetPages()})
	a.delegation.StartLoad(key, a.sender)
	return a
}

func (a *testAttempt) closeAttempt() {
	a.sender.Close()
	a.delegation.Close()
	a.load.Close()
	a.receiver.Close()
	if a.host != a.target {
		a.releaseTarget()
	}
}

func (a *testAttempt) waitUntilLoaded() {
	for a.sender.HasDelegatedPages() {
		time.Sleep(time.Millisecond)
	}
}

// finishAttempt verifies the memory on the target, and returns the fraction that the source sent.
func (a *testAttempt) finishAttempt() float64 {
	a.t.Helper()
	ctx, cancel := context.WithTimeout(a.t.Context(), time.Minute)
	defer cancel()
	requireSuccess(a.t, a.sender.Precopy(ctx))
	a.pauseGuest()
	requireSuccess(a.t, a.sender.Finalize(ctx, nil))
	_, err := a.receiver.WaitUntilResumable(ctx)
	requireSuccess(a.t, err)
	a.receiver.Activate()
	sourceCopy, sourceRegion := a.copy, a.region
	a.host, a.region = a.target, a.targetRegion
	a.target.KeepMemory(a.memory)
	a.trackMemory(a.load)
	trackedCopy := a.copy
	a.t.Cleanup(func() { trackedCopy.Close(false) })
	a.resumeGuest()
	requireSuccess(a.t, a.sender.WaitUntilComplete(ctx))
	a.closeAttempt()
	sourceCopy.Close(true)
	requireSuccess(a.t, sourceRegion.Close())
	if a.releaseMemory != nil {
		a.releaseMemory()
	}
	a.releaseMemory = a.releaseTarget
	a.verifyMemory()
	return float64(a.sender.GetProgress().SentBytes) / testSizeBytes
}

// migrateGuest lets the load end first, as a queued migration does.
func (g *testGuest) migrateGuest(target *testHost) float64 {
	g.t.Helper()
	attempt := g.startAttempt(target)
	attempt.waitUntilLoaded()
	return attempt.finishAttempt()
}

// getStoredBytes returns the total length of the held files.
func (h *testHost) getStoredBytes(t *testing.T) (sizeBytes int64) {
	for _, name := range h.listFiles(t) {
		info, err := h.fs.Stat(h.fs.PathJoin(testDirectory, name))
		requireSuccess(t, err)
		sizeBytes += info.Size()
	}
	return sizeBytes
}
