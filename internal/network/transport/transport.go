package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/format/version"
	"evac/internal/format/wire"
	"evac/internal/network/datagram"
	"evac/internal/network/linksched"
	"evac/internal/network/pki"
)

// Errors of calls and streams. They survive encoding, so a handler that returns the error of a
// nested call passes its class on.
var (
	// ErrUnreachable means that no connection could be opened, or that the host is starting. No handler has run.
	ErrUnreachable = wire.NewError("transport.unreachable", "host is unreachable")
	// ErrConnectionLost means that the connection failed. The handler may have run.
	ErrConnectionLost = wire.NewError("transport.connection-lost", "connection lost")
	// ErrUnknownMethod means that the peer has no handler of that name.
	ErrUnknownMethod = wire.NewError("transport.unknown-method", "unknown method")
	// ErrOverloaded means that the peer rejected the call before it ran the handler.
	ErrOverloaded = wire.NewError("transport.overloaded", "too many concurrent calls")
	// ErrTooLarge means that a request or response exceeds MaxPayloadBytes.
	ErrTooLarge = wire.NewError("transport.too-large", "payload is too large")
	// ErrClosed means that the Transport is closed.
	ErrClosed = wire.NewError("transport.closed", "transport is closed")
)

// maxLearnedAddresses limits the addresses that are remembered from inbound traffic.
const maxLearnedAddresses = 4096

// Config configures a Transport. Host, Address and Authority are required.
type Config struct {
	Host ids.HostID
	// Address is the TCP and UDP address to listen on. Port 0 selects a free port.
	Address netip.AddrPort
	// Network defaults to a SystemNetwork that connects from Address.
	Network   Network
	Authority *pki.Authority
	// Scheduler defaults to an unpaced scheduler. The Transport does not close it.
	Scheduler *linksched.Scheduler
	// Versions defaults to a new tracker of version.Supported.
	Versions *version.Tracker
	// Resolve returns the address of a peer. It must not block. If it does not know the peer, the
	// address that the peer announced last is used.
	Resolve func(ids.HostID) (netip.AddrPort, bool)
	// IsStarting is the initial value of SetStarting.
	IsStarting bool
	Logger     *slog.Logger
}

// Transport connects one host to its peers. All methods are safe for concurrent use.
type Transport struct {
	config          Config
	tlsConfig       *tls.Config
	listener        net.Listener
	packetConn      net.PacketConn
	sealer          *datagram.Sealer
	opener          *datagram.Opener
	startTime       time.Time
	fullPacketBytes int

	ctx        context.Context // ends on Close
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	callHandlers    registry[callHandler]
	messageHandlers registry[func(ids.HostID, []byte)]
	streamHandlers  registry[func(ids.HostID, *Stream)]
	datagramHandler registry[func(ids.HostID, []byte)]
	localMessages   *frameQueue
	receiveBudget   receiveBudget
	handlers        handlerLoad
	admissions      admissionLog
	isStarting      atomic.Bool
	congestion      atomic.Pointer[Congestion]
	// routes.mu precedes mu in the lock order.
	routes routeTable

	mu               sync.RWMutex
	closed           bool
	connections      map[connectionKey]*clientConnection
	learnedAddresses map[ids.HostID]netip.AddrPort
	segmentLimits
}

// registry maps names to handlers.
type registry[Handler any] struct{ handlers sync.Map }

func (r *registry[Handler]) setHandler(name string, handler Handler) {
	if len(name) > maxNameBytes {
		panic(fmt.Sprintf("handler name %q exceeds %d bytes", name, maxNameBytes))
	}
	r.handlers.Store(name, handler)
}

func (r *registry[Handler]) getHandler(name string) (Handler, bool) {
	value, _ := r.handlers.Load(name)
	handler, ok := value.(Handler)
	return handler, ok
}

// SetStarting says whether handlers are still being registered. A request without one then gets ErrUnreachable.
func (t *Transport) SetStarting(isStarting bool) { t.isStarting.Store(isStarting) }

func (t *Transport) newStartingError() error {
	return fmt.Errorf("%w: host %s is still starting", ErrUnreachable, t.config.Host)
}

// findHandler reads isStarting first, because the start may end after the lookup.
func findHandler[Handler any](t *Transport, handlers *registry[Handler], name string) (handler Handler, err error) {
	isStarting := t.isStarting.Load()
	handler, found := handlers.getHandler(name)
	if !found && isStarting {
		err = t.newStartingError()
	} else if !found {
		err = fmt.Errorf("%w %q on host %s", ErrUnknownMethod, name, t.config.Host)
	}
	return handler, err
}

// New listens on config.Address.
func New(config Config) (*Transport, error) {
	if config.Host == 0 || config.Authority == nil || !config.Address.IsValid() {
		return nil, fmt.Errorf("transport of host %s at %s: Host, Address and Authority are required", config.Host, config.Address)
	}
	if config.Network == nil {
		config.Network = SystemNetwork{Source: config.Address.Addr()}
	}
	if config.Scheduler == nil {
		config.Scheduler = linksched.New(0)
	}
	if config.Versions == nil {
		config.Versions = version.NewTracker(version.Supported)
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	keys := config.Authority.GetKeyring("transport datagram")
	t := &Transport{
		config:           config,
		startTime:        time.Now(),
		tlsConfig:        config.Authority.GetListenerTLSConfig(config.Host),
		sealer:           datagram.NewSealer(keys, config.Host),
		opener:           datagram.NewOpener(keys, config.Host),
		localMessages:    newFrameQueue(),
		connections:      map[connectionKey]*clientConnection{},
		learnedAddresses: map[ids.HostID]netip.AddrPort{},
		routes:           newRouteTable(),
		fullPacketBytes:  findFullPacketBytes(config),
		segmentLimits:    segmentLimits{limitedPeers: map[ids.HostID]bool{}},
	}
	t.congestion.Store(&Congestion{DelayFactor: 1})
	t.SetStarting(config.IsStarting)
	if err := t.openSockets(); err != nil {
		return nil, err
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.serveAdmissions()
	PingMethod.Handle(t, t.handlePing)
	t.goroutines.Go(t.acceptConnections)
	t.goroutines.Go(t.receiveDatagrams)
	t.goroutines.Go(t.sendProbes)
	t.goroutines.Go(t.deliverLocalMessages)
	return t, nil
}

func (t *Transport) openSockets() (err error) {
	if t.listener, err = t.config.Network.Listen(t.config.Address); err != nil {
		return err
	}
	if address, ok := t.listener.Addr().(*net.TCPAddr); ok {
		t.config.Address = netip.AddrPortFrom(t.config.Address.Addr(), uint16(address.Port))
	}
	if t.packetConn, err = t.config.Network.ListenPacket(t.config.Address); err != nil {
		t.listener.Close()
	}
	return err
}

// GetHost returns the local host.
func (t *Transport) GetHost() ids.HostID { return t.config.Host }

// GetAddress returns the address that the Transport listens on.
func (t *Transport) GetAddress() netip.AddrPort { return t.config.Address }

// GetScheduler returns the link scheduler. It is never nil.
func (t *Transport) GetScheduler() *linksched.Scheduler { return t.config.Scheduler }

// Close fails all calls and streams, cancels the contexts of call handlers and waits for the
// Transport's own goroutines. It does not wait for call and stream handlers to return.
func (t *Transport) Close() error {
	t.mu.Lock()
	wasClosed := t.closed
	t.closed = true
	t.mu.Unlock()
	var err error
	if !wasClosed {
		t.cancel()
		err = errors.Join(t.listener.Close(), t.packetConn.Close())
	}
	t.goroutines.Wait()
	return err
}

// startGoroutine runs function in a goroutine that Close waits for, unless t is closed.
func (t *Transport) startGoroutine(function func()) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if !t.closed {
		t.goroutines.Go(function)
	}
	return !t.closed
}

func (t *Transport) resolveAddress(host ids.HostID) (netip.AddrPort, bool) {
	if t.config.Resolve != nil {
		if address, ok := t.config.Resolve(host); ok {
			return address, true
		}
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	address, ok := t.learnedAddresses[host]
	return address, ok
}

func (t *Transport) learnAddress(host ids.HostID, address netip.AddrPort) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, known := t.learnedAddresses[host]; !known && len(t.learnedAddresses) >= maxLearnedAddresses {
		for evicted := range t.learnedAddresses {
			delete(t.learnedAddresses, evicted)
			break
		}
	}
	t.learnedAddresses[host] = address
}
