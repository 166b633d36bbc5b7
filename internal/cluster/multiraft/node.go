package multiraft

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"evac/internal/base/ids"
	"evac/internal/cluster/liveness"
	"evac/internal/network/transport"
)

// Config holds the dependencies of a Node.
type Config struct {
	FS vfs.FS
	// Directory contains the store, in the subdirectory "raft".
	Directory string
	// Transport must use the HostID that LoadHostID returns for Directory.
	Transport *transport.Transport
	Liveness  *liveness.Monitor
	Machines  map[ids.GroupKind]Machine
	// Locate returns hosts that may have the group. It is called when the hints fail, and may be nil.
	Locate func(ctx context.Context, group ids.GroupID) []ids.HostID
	Logger *slog.Logger
}

// Node hosts the local replicas and is a client of all groups. It is safe for concurrent use.
type Node struct {
	config Config
	host   ids.HostID
	logger *slog.Logger
	store  *store
	hints  hintCache
	views  viewRegistry
	stats  statCounters

	// lifetime ends when the node fails or is closed.
	lifetime    context.Context
	stop        context.CancelCauseFunc
	failed      chan struct{}
	goroutines  sync.WaitGroup
	unsubscribe func()
	closeOnce   sync.Once
	closeErr    error

	taskMu     sync.Mutex // Guards tasks.
	tasks      []func()
	taskSignal chan struct{}
	writeQueue chan *writeBatch

	loopState
}

// Open starts a node on the store in config.Directory.
func Open(config Config) (*Node, error) {
	if config.Transport == nil || config.Liveness == nil {
		return nil, errors.New("open consensus node: Config.Transport and Config.Liveness are required")
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	s, err := openStore(config.FS, config.Directory, config.Logger)
	if err != nil {
		return nil, err
	}
	n := &Node{
		config: config, host: config.Transport.GetHost(), logger: config.Logger, store: s,
		failed: make(chan struct{}), taskSignal: make(chan struct{}, 1), writeQueue: make(chan *writeBatch, 1),
		loopState: loopState{
			replicas: map[ids.GroupID]*replica{}, peers: map[ids.HostID]*peer{}, recoveryLocks: map[ids.GroupID]recoveryLock{},
			awake: map[*replica]struct{}{}, dirty: map[*replica]struct{}{},
			outbox: map[ids.HostID][]envelope{}, pending: &writeBatch{},
			wakeLimiter:   rate.NewLimiter(wakeRate, wakeBurst),
			changeLimiter: rate.NewLimiter(changeRate, changeBurst),
		},
	}
	contents, err := n.beginBoot()
	if err != nil {
		return nil, errors.Join(err, s.db.Close())
	}
	n.lifetime, n.stop = context.WithCancelCause(context.Background())
	n.unsubscribe = config.Liveness.Subscribe(func(host ids.HostID) {
		n.postTask(func() { n.handleLivenessChange(host) })
	})
	n.tombstones = contents.tombstones
	for host, watermarks := range contents.watermarks {
		n.getPeer(host).watermarks = watermarks
	}
	n.leaving = config.Liveness.GetStatus(n.host).Leaving
	for group, stored := range contents.replicas {
		n.startReplica(group, stored, false).publishView()
	}
	if s.host.RolledBack {
		n.reportFailure(fmt.Errorf("host %s: %w", n.host, ErrRolledBack))
	}
	config.Transport.HandleMessage(batchMessageName, n.receiveBatch)
	requestMethod.Handle(config.Transport, n.serveRequest)
	getBootMethod.Handle(config.Transport, n.serveGetBoot)
	createMethod.Handle(config.Transport, n.serveCreate)
	witnessMethod.Handle(config.Transport, n.serveWitnessed)
	purgeMethod.Handle(config.Transport, n.servePurge)
	lockMethod.Handle(config.Transport, n.serveLock)
	recoverMethod.Handle(config.Transport, n.serveRecover)
	n.goroutines.Go(n.runLoop)
	n.goroutines.Go(n.runWriter)
	return n, nil
}

// beginBoot loads the store and durably appends a new boot to the history.
func (n *Node) beginBoot() (*storeContents, error) {
	record := &n.store.host
	if record.Host != n.host {
		return nil, fmt.Errorf("directory %s belongs to host %s, but the transport has host %s", n.config.Directory, record.Host, n.host)
	}
	contents, err := n.store.loadContents()
	if err != nil {
		return nil, err
	}
	if count := len(record.Boots); count > 0 {
		record.Boots[count-1].Sequence = contents.sequence
	}
	n.durable = watermark{Boot: ids.New[bootID](), Sequence: contents.sequence}
	record.Boots = append(record.Boots, n.durable)
	return contents, n.store.saveHostRecord()
}

// Close stops the node. It leaves the transport and the liveness monitor open.
func (n *Node) Close() error {
	n.closeOnce.Do(func() {
		n.stop(ErrClosed)
		n.unsubscribe()
		n.goroutines.Wait()
		n.closeErr = n.store.db.Close()
	})
	return n.closeErr
}

// Failed is closed when the node stops by itself. The caller must still call Close.
func (n *Node) Failed() <-chan struct{} { return n.failed }

// Err returns ErrRolledBack or a storage error once Failed is closed, and nil before.
func (n *Node) Err() error {
	select {
	case <-n.failed:
		return context.Cause(n.lifetime)
	default:
		return nil
	}
}

// reportFailure stops the node. Only Open and the event loop call it.
func (n *Node) reportFailure(err error) {
	if n.lifetime.Err() != nil {
		return
	}
	n.logger.Error("consensus node failed", "error", err)
	n.withdrawViews()
	n.stop(err)
	close(n.failed)
}
