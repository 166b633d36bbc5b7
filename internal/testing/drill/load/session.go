package load

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/testing/drill/history"
)

const (
	// dialTimeout ends a dial before the kernel's first SYN retransmission, whose backoff would
	// delay reconnection.
	dialTimeout = 900 * time.Millisecond
	// probeDialTimeout lets a probe reach a guest whose round trip exceeds dialTimeout.
	probeDialTimeout  = 8 * time.Second
	probeStartTimeout = time.Second
	requestBatchSize  = 512
	// sessionIndexBits is the width of the session's index in a connection ID.
	sessionIndexBits = 12
)

var errProbeStopped = errors.New("the probe has stopped without a reply")

// guestState is what a session knows about the latest instance of its VM.
type guestState struct {
	bootID history.BootID
	epoch  uint64
	// epochSeen is the time of the first reply under epoch.
	epochSeen history.Time
	// lastSample is the time of the last reply to VM.INFO.
	lastSample history.Time
	lastProbe  history.Time
	filled     bool
}

// session is one worker's share of the load on one VM.
//
// Lock order: pool.mu, connection.mu, session.mu.
type session struct {
	worker *worker
	// The fields of vm other than Load, and role, seed and index, never change.
	vm    VM
	role  sessionRole
	seed  uint64
	index int

	// Each context is a child of the one before it. The session ends in the opposite order:
	// the load, then dialing, then monitoring.
	monitorContext, dialContext, loadContext context.Context
	stopMonitor, stopDialing, stopLoad       context.CancelFunc
	monitorGoroutines, loadGoroutines        sync.WaitGroup

	monitorPool, commandPool, loadPool *pool
	disk                               *diskClient // nil unless role is rolePrimary
	monitorWakeup                      workqueue.Signal
	// ready is closed when the load has started, or when setupError is set.
	ready      chan struct{}
	setupError error

	mu   sync.Mutex
	spec sessionSpec
	// specChanged is closed and replaced when spec changes.
	specChanged                  chan struct{}
	probingStarted, probingEnded history.Time
	guest                        guestState
	connections                  map[*connection]struct{}
	connectionCount              uint64
	requests                     []history.Request
	reportedMessages             map[string]bool
}

func startSession(ctx context.Context, w *worker, spec sessionSpec) *session {
	s := &session{
		worker: w, vm: spec.VM, role: spec.Role, seed: spec.Seed, index: spec.Index, spec: spec,
		monitorWakeup: workqueue.NewSignal(), ready: make(chan struct{}), specChanged: make(chan struct{}),
		connections: map[*connection]struct{}{}, reportedMessages: map[string]bool{},
	}
	s.monitorContext, s.stopMonitor = context.WithCancel(ctx)
	s.dialContext, s.stopDialing = context.WithCancel(s.monitorContext)
	s.loadContext, s.stopLoad = context.WithCancel(s.dialContext)
	s.monitorPool, s.commandPool, s.loadPool = newPool(s), newPool(s), newPool(s)
	if s.role == rolePrimary {
		s.disk = newDiskClient(s)
	}
	context.AfterFunc(s.monitorContext, s.abortConnections)
	s.monitorGoroutines.Go(s.monitorGuest)
	if s.role == roleProbe {
		close(s.ready)
		s.loadGoroutines.Go(s.runProbe)
	} else {
		s.loadGoroutines.Go(s.startLoad)
	}
	return s
}

// startLoad prepares the guest and starts the goroutines that send load.
func (s *session) startLoad() {
	defer close(s.ready)
	if s.setupError = s.prepareGuest(); s.setupError != nil {
		s.reportError(s.setupError)
		return
	}
	s.loadGoroutines.Go(s.runRequests)
	s.loadGoroutines.Go(s.runChurn)
	s.loadGoroutines.Go(s.checkAfterMoves)
	if s.role == rolePrimary {
		s.loadGoroutines.Go(s.disk.runOperations)
		s.loadGoroutines.Go(s.applyWorkloads)
	}
}

func (s *session) prepareGuest() error {
	if !waitUntil(s.loadContext, func() bool { return s.getGuest().filled }) {
		if s.getGuest().lastSample == 0 {
			return errors.New("the guest never answered VM.INFO")
		}
		return errors.New("the guest never reported that its memory is filled")
	}
	if s.role == rolePrimary {
		s.commandPool.resizePool(1)
		if err := s.disk.seedDisk(s.loadContext); err != nil {
			return fmt.Errorf("seed the disk: %w", err)
		}
	}
	spec, _ := s.getSpec()
	s.loadPool.resizePool(spec.getConnectionCount())
	if !waitUntil(s.loadContext, s.loadPool.isFull) {
		return fmt.Errorf("fewer than %d connections could be opened", spec.getConnectionCount())
	}
	return nil
}

// waitUntilReady waits for the start of the load, or for a reply on a probe that is switched on.
func (s *session) waitUntilReady() error {
	<-s.ready
	if spec, _ := s.getSpec(); s.role == roleProbe && spec.Probing {
		ctx, cancel := context.WithTimeout(s.loadContext, probeStartTimeout)
		defer cancel()
		_ = s.waitForProbeReply(ctx) // A probe without a reply keeps running.
	}
	return s.setupError
}

// waitForProbeReply returns errProbeStopped if the probe is switched off or ctx ends before a reply.
func (s *session) waitForProbeReply(ctx context.Context) error {
	var hasReply bool
	waitUntil(ctx, func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		hasReply = s.spec.Probing && s.guest.lastProbe > s.probingStarted
		return hasReply || !s.spec.Probing
	})
	if !hasReply {
		return errProbeStopped
	}
	return nil
}

func (s *session) updateSpec(spec sessionSpec) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.spec.Probing && !spec.Probing {
		s.probingEnded = history.Now()
	} else if !s.spec.Probing && spec.Probing {
		s.probingStarted = history.Now()
	}
	s.spec = spec
	close(s.specChanged)
	s.specChanged = make(chan struct{})
	s.monitorWakeup.Notify()
}

// getSpec returns the spec and a channel that is closed when it changes.
func (s *session) getSpec() (sessionSpec, <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.spec, s.specChanged
}

func (s *session) getGuest() guestState {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.guest
}

// isProbing reports whether the VM's probe is running.
func (s *session) isProbing() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.spec.Probing || s.probingEnded != 0 && history.Now().Sub(s.probingEnded) < probeStopDelay
}

// newRandom returns the random source of one of the session's goroutines.
func (s *session) newRandom(stream uint64) *rand.Rand {
	return rand.New(rand.NewPCG(s.seed, stream<<sessionIndexBits|uint64(s.index)))
}

func (s *session) getCheckPayload() []byte {
	offset := rand.IntN(maxPayloadBytes)
	return s.worker.payloadBytes[offset : offset+8]
}

func (s *session) dialGuest(ctx context.Context, timeout time.Duration) (*net.TCPConn, error) {
	// Keep-alives are off, so that an idle connection carries no packets.
	dialer := net.Dialer{Timeout: timeout, KeepAlive: -1}
	socket, err := dialer.DialContext(ctx, "tcp4", s.vm.Address.String())
	if err != nil {
		if isLocalResourceError(err) {
			s.reportError(err)
		}
		return nil, err
	}
	return socket.(*net.TCPConn), nil
}

// openConnection returns nil if the dial fails.
func (s *session) openConnection() *connection {
	opened, timeout := history.Now(), dialTimeout
	if s.role == roleProbe {
		timeout = probeDialTimeout
	}
	socket, err := s.dialGuest(s.dialContext, timeout)
	if err != nil {
		return nil
	}
	raw, _ := socket.SyscallConn() // It fails only for a nil connection.
	return &connection{session: s, socket: socket, raw: raw, retired: make(chan struct{}), record: history.Connection{VM: s.vm.Name, Opened: opened}}
}

// startConnection registers c and asks for the guest's identity. If the session has stopped
// opening connections, it closes c and returns false.
func (s *session) startConnection(c *connection) bool {
	s.mu.Lock()
	accepted := s.dialContext.Err() == nil
	if accepted {
		s.connectionCount++
		c.record.ID = s.connectionCount<<sessionIndexBits | uint64(s.index)
		s.connections[c] = struct{}{}
	}
	s.mu.Unlock()
	if !accepted {
		_ = c.socket.Close() // Nothing was sent.
		return false
	}
	c.sendCheck()
	go c.readReplies()
	return true
}

func (s *session) removeConnection(c *connection, record history.Connection) {
	s.worker.appendRecord(record)
	if record.End == history.EndBroken {
		s.monitorWakeup.Notify()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.connections, c)
}

func (s *session) listConnections() []*connection {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.connections))
}

func (s *session) abortConnections() {
	for _, c := range s.listConnections() {
		_ = c.socket.Close() // The reader records the connection.
	}
}

func (s *session) recordRequest(request history.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.requests = append(s.requests, request); len(s.requests) >= requestBatchSize {
		s.flushRequestsLocked()
	}
	if request.Outcome == history.OutcomeReplied && request.BootID != 0 {
		s.observeGuestLocked(request.BootID, request.Epoch, request.Ended)
		if request.Kind == history.KindProbe {
			s.guest.lastProbe = request.Ended
		}
	}
}

func (s *session) flushRequestsLocked() {
	if len(s.requests) > 0 {
		s.worker.appendRecord(history.NewRequestBatch(s.vm.Name, s.requests))
		s.requests = s.requests[:0]
	}
}

// observeGuestLocked notes a reply. After a new boot, the old connections are replaced at once, and
// each is sent a request, which the new guest must answer with a reset.
func (s *session) observeGuestLocked(bootID history.BootID, epoch uint64, now history.Time) {
	if epoch < s.guest.epoch || epoch == s.guest.epoch && bootID == s.guest.bootID {
		return
	}
	if s.guest.bootID != 0 && bootID != s.guest.bootID {
		go s.visitConnections(s.monitorContext, func(c *connection) {
			if connectionBootID, _, _ := c.getState(); connectionBootID != bootID {
				c.retireConnection()
			}
		})
	}
	s.guest.bootID, s.guest.epoch, s.guest.epochSeen = bootID, epoch, now
	s.monitorWakeup.Notify()
}

// visitConnections calls visit for each connection, at most 5,000 times per second.
func (s *session) visitConnections(ctx context.Context, visit func(*connection)) {
	for index, c := range s.listConnections() {
		if index%50 == 49 && !workqueue.SleepWhileActive(ctx, 10*time.Millisecond) {
			return
		}
		visit(c)
	}
}

// reportError records each distinct error once.
func (s *session) reportError(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if message := err.Error(); !s.reportedMessages[message] && len(s.reportedMessages) < 16 {
		s.reportedMessages[message] = true
		s.worker.appendRecord(history.LoadError{Time: history.Now(), VM: s.vm.Name, Message: message})
	}
}
