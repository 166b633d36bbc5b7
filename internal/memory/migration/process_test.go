package migration

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"evac/internal/base/ids"
	"evac/internal/memory"
	"evac/internal/memory/memorytest"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
	"evac/internal/network/transport/simnet"
)

func TestMain(m *testing.M) {
	memorytest.RunIfGuest()
	goleak.VerifyTestMain(m)
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// breakableNetwork is the loopback network with a way to close the dialed connections.
type breakableNetwork struct {
	transport.SystemNetwork
	mu          sync.Mutex
	connections []net.Conn
}

func (n *breakableNetwork) Dial(ctx context.Context, address netip.AddrPort) (net.Conn, error) {
	connection, err := n.SystemNetwork.Dial(ctx, address)
	if err == nil {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.connections = append(n.connections, connection)
	}
	return connection, err
}

func (n *breakableNetwork) closeConnections() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, connection := range n.connections {
		_ = connection.Close()
	}
	n.connections = nil
}

// processCluster is three hosts on loopback and one guest that moves between them.
type processCluster struct {
	t       testing.TB
	ctx     context.Context
	network *breakableNetwork
	engines map[ids.HostID]*Engine
	epoch   ids.Epoch

	host       ids.HostID
	guest      *memorytest.Guest
	workload   memorytest.Workload
	writeCount uint64
}

func startProcessCluster(t testing.TB, linkRate int64, options Options) *processCluster {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	c := &processCluster{t: t, ctx: ctx, network: &breakableNetwork{}, engines: map[ids.HostID]*Engine{}, host: 1}
	authority := simnet.New(1).GetAuthority()
	addresses := map[ids.HostID]netip.AddrPort{}
	for host := ids.HostID(1); host <= 3; host++ {
		scheduler := linksched.New(linkRate)
		t.Cleanup(scheduler.Close)
		hostTransport, err := transport.New(transport.Config{
			Host: host, Address: netip.MustParseAddrPort("127.0.0.1:0"), Network: c.network, Authority: authority, Scheduler: scheduler,
			Resolve: func(peer ids.HostID) (netip.AddrPort, bool) { address, ok := addresses[peer]; return address, ok },
		})
		requireSuccess(t, err)
		t.Cleanup(func() { hostTransport.Close() })
		addresses[host] = hostTransport.GetAddress()
		c.engines[host] = NewEngine(Config{Transport: hostTransport, Logger: slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug})), Options: options})
	}
	return c
}

func (c *processCluster) bootGuest(sizeBytes int64, filledPageCount int, workload memorytest.Workload) {
	c.guest, c.workload = memorytest.StartGuest(c.t, sizeBytes), workload
	c.writeCount = c.guest.Fill(filledPageCount, 1)
	c.guest.Run(workload)
}

func (c *processCluster) verifyGuest() {
	c.writeCount += c.guest.Pause()
	c.guest.Verify(c.writeCount)
}

type processAttempt struct {
	*processCluster
	target      ids.HostID
	sourceGuest *memorytest.Guest
	targetGuest *memorytest.Guest
	sender      *Sender
	receiver    *Receiver
}

func (c *processCluster) startAttempt(target ids.HostID) *processAttempt {
	return c.startAttemptInto(memorytest.StartGuest(c.t, c.guest.Region.GetSize()), target, SenderOptions{})
}

func (c *processCluster) startAttemptInto(targetGuest *memorytest.Guest, target ids.HostID, options SenderOptions) *processAttempt {
	c.epoch++
	key := Key{VM: 7, Epoch: c.epoch}
	a := &processAttempt{processCluster: c, target: target, sourceGuest: c.guest, targetGuest: targetGuest}
	a.receiver = c.engines[target].Receive(key, a.targetGuest.Region)
	a.sender = c.engines[c.host].NewSender(key, target, c.guest.Region, options)
	c.t.Cleanup(a.closeTransfer)
	return a
}

func (a *processAttempt) closeTransfer() {
	a.sender.Close()
	a.receiver.Close()
}

func (a *processAttempt) handOff() Handoff {
	a.writeCount += a.sourceGuest.Pause()
	deviceState := fmt.Append(nil, a.writeCount)
	requireSuccess(a.t, a.sender.Finalize(a.ctx, deviceState))
	handoff, err := a.receiver.WaitUntilResumable(a.ctx)
	requireSuccess(a.t, err)
	if !bytes.Equal(handoff.DeviceState, deviceState) {
		a.t.Fatalf("device state is %q, expected %q", handoff.DeviceState, deviceState)
	}
	return handoff
}

func (a *processAttempt) resumeOnTarget() {
	a.receiver.Activate()
	a.host, a.guest = a.target, a.targetGuest
	a.guest.Run(a.workload)
}

func (a *processAttempt) waitUntilComplete() {
	requireSuccess(a.t, a.receiver.WaitUntilComplete(a.ctx))
	requireSuccess(a.t, a.sender.WaitUntilComplete(a.ctx))
	a.closeTransfer()
}

// precopyPartially sends at least byteCount unless pre-copy ends first.
func (a *processAttempt) precopyPartially(byteCount int64) {
	for a.sender.GetProgress().SentBytes < byteCount {
		ctx, cancel := context.WithTimeout(a.ctx, 20*time.Millisecond)
		err := a.sender.Precopy(ctx)
		cancel()
		if requireSuccess(a.t, a.ctx.Err()); err == nil {
			return
		}
	}
}

const (
	testSizeBytes = 32 << 20
	testPageCount = testSizeBytes / memory.PageSize
	testLinkRate  = 50e6
)

var (
	calmWorkload = memorytest.Workload{ThreadCount: 1, PageCount: 8, Stride: 997, PagesPerSecond: 2000}
	// hotWorkload also writes to pages that are holes at boot.
	hotWorkload = memorytest.Workload{ThreadCount: 4, PageCount: testPageCount / 2, Stride: 2, PagesPerSecond: 100_000}
)

func requireEqualMemory(t *testing.T, source, target *memory.Region) {
	t.Helper()
	var contents [2][]byte
	for index, region := range []*memory.Region{source, target} {
		contents[index] = make([]byte, region.GetSize())
		_, err := region.GetFile().ReadAt(contents[index], 0)
		requireSuccess(t, err)
	}
	if !bytes.Equal(contents[0], contents[1]) {
		t.Fatal("source and target memory differ")
	}
}

func TestPrecopyCopiesProcessMemoryExactly(t *testing.T) {
	cluster := startProcessCluster(t, testLinkRate, Options{FlowCount: 4})
	cluster.bootGuest(testSizeBytes, testPageCount/2, calmWorkload)
	attempt := cluster.startAttempt(2)
	requireSuccess(t, attempt.sender.Precopy(cluster.ctx))
	requireSuccess(t, attempt.receiver.WaitUntilPrecopyEnding(cluster.ctx))
	if attempt.handOff().Postcopy {
		t.Error("a guest with 8 dirty pages needed post-copy")
	}
	attempt.waitUntilComplete()
	requireEqualMemory(t, attempt.sourceGuest.Region, attempt.targetGuest.Region)
	attempt.resumeOnTarget()
	cluster.verifyGuest()
}

func TestPostcopyServesProcessFaultsWithoutBackgroundPush(t *testing.T) {
	cluster := startProcessCluster(t, testLinkRate, Options{})
	cluster.bootGuest(testSizeBytes, testPageCount/2, hotWorkload)
	attempt := cluster.startAttempt(2)
	attempt.sender.HoldPostcopy(true)
	attempt.precopyPartially(testSizeBytes / 8)
	if !attempt.handOff().Postcopy {
		t.Fatal("a partial pre-copy did not lead to post-copy")
	}
	attempt.sourceGuest.Kill()
	attempt.resumeOnTarget()
	cluster.verifyGuest()
	attempt.waitUntilComplete()
	if attempt.sender.GetProgress().FaultCount == 0 {
		t.Error("no page was requested on demand")
	}
}

func TestProcessSurvivesRoundTripWithAbortsAndLinkBreaks(t *testing.T) {
	cluster := startProcessCluster(t, testLinkRate, Options{FlowCount: 3})
	cluster.bootGuest(testSizeBytes, testPageCount/2, hotWorkload)
	ctx, cancel := context.WithCancel(cluster.ctx)
	var breaker sync.WaitGroup
	breaker.Go(func() {
		// The interval grows, so that the transfer also progresses on a loaded machine.
		for interval := 50 * time.Millisecond; ctx.Err() == nil; interval += 10 * time.Millisecond {
			time.Sleep(interval)
			cluster.network.closeConnections()
		}
	})
	defer breaker.Wait()
	defer cancel()
	var attempts []*processAttempt
	for index, target := range []ids.HostID{2, 3, 1} {
		aborted := cluster.startAttempt(target)
		aborted.precopyPartially(testSizeBytes / 16)
		if index%2 == 0 {
			aborted.handOff()
			aborted.closeTransfer()
			cluster.guest.Run(cluster.workload)
		}
		aborted.closeTransfer()
		// The previous hop may still be in post-copy.
		attempt := cluster.startAttempt(target)
		requireSuccess(t, attempt.sender.Precopy(cluster.ctx))
		attempt.handOff()
		attempt.resumeOnTarget()
		attempts = append(attempts, attempt)
	}
	reconnectCount := 0
	for _, attempt := range attempts {
		attempt.waitUntilComplete()
		reconnectCount += attempt.sender.GetProgress().ReconnectCount
	}
	if reconnectCount == 0 {
		t.Error("no session was interrupted")
	}
	cluster.verifyGuest()
}

func TestFinalizeFailsAfterSourceProcessExits(t *testing.T) {
	cluster := startProcessCluster(t, 0, Options{})
	cluster.bootGuest(testSizeBytes, testPageCount/2, calmWorkload)
	attempt := cluster.startAttempt(2)
	requireSuccess(t, attempt.sender.Precopy(cluster.ctx))
	cluster.guest.Kill()
	// The address space can outlive the process briefly. Until then scans are still complete.
	for cluster.guest.Region.Scan() == nil {
		requireSuccess(t, cluster.ctx.Err())
		time.Sleep(time.Millisecond)
	}
	if attempt.sender.Finalize(cluster.ctx, nil) == nil {
		t.Fatal("Finalize succeeded although the last writes of the guest are unknown")
	}
}
