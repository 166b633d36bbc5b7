package multiraft

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"evac/internal/base/ids"
	"evac/internal/base/removal"
	"evac/internal/base/retry"
	"evac/internal/cluster/hoststate"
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
	// ListAgents returns the hosts that a restarted one asks for evidence of a rollback. It may be nil.
	ListAgents func() []ids.HostID
	// GetGenerationBound returns a generation that group may have reached on hosts that are all down. A forced
	// recovery starts a higher one. It may be nil.
	GetGenerationBound func(group ids.GroupID) Generation
	// ListFenceArchives returns the live nodes that run RunFenceArchive. It may be nil.
	ListFenceArchives func() []ids.HostID
	// KeptWords, unless it is nil, is KeptWordCount words of memory that outlive this process but not a reboot, and that no
	// backup contains. They are zero at first, and must stay valid until Close.
	KeptWords []uint64
	Removals  removal.Gate
	Logger    *slog.Logger
}

// bootID identifies one call of Open. It is random, because a counter repeats after a rollback.
type bootID uint64

// Node hosts the local replicas and is a client of all groups. It is safe for concurrent use.
type Node struct {
	config  Config
	host    ids.HostID
	cluster string
	boot    bootID
	// origin is the first of the consecutive boots, up to this one, between which the store has provably lost no write.
	origin    bootID
	keptWords keptWords
	logger    *slog.Logger
	store     *store
	fences    *fenceTable
	hints     hintCache
	views     viewRegistry
	stats     statCounters
	budgets   requestBudgets
	// probeAnswerTimes maps an ids.HostID to the time.Time of its last answer to listUnreachableHosts.
	probeAnswerTimes sync.Map
	// stallTimes maps an ids.HostID to the time.Time at which detectStalls last found it stalled.
	stallTimes sync.Map
	workLimit  *retry.WorkLimit
	// slowSyncTime is when a sync last took slowSyncDuration, or nil.
	slowSyncTime atomic.Pointer[time.Time]
	// storeFailureHook is the argument of OnStoreFailure, or nil.
	storeFailureHook atomic.Pointer[func(context.Context)]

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

// Open starts a node on the store in config.Directory. It returns ErrForeignStore, and changes no
// data, unless the store belongs to the cluster of config.Transport or to none yet.
func Open(config Config) (*Node, error) {
	if config.Transport == nil || config.Liveness == nil {
		return nil, errors.New("open consensus node: Config.Transport and Config.Liveness are required")
	}
	if wordCount := len(config.KeptWords); wordCount != 0 && wordCount != KeptWordCount {
		return nil, fmt.Errorf("open consensus node: Config.KeptWords has %d words, expected %d", wordCount, KeptWordCount)
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	s, err := openStore(config.FS, config.Directory, config.Logger)
	if err != nil {
		return nil, err
	}
	n := &Node{
		config: config, host: config.Transport.GetHost(), cluster: config.Transport.GetClusterID(),
		boot: ids.New[bootID](), keptWords: config.KeptWords, logger: config.Logger, store: s, budgets: newRequestBudgets(),
		failed: make(chan struct{}), taskSignal: make(chan struct{}, 1), writeQueue: make(chan *writeBatch, 1),
		loopState: loopState{
			replicas: map[ids.GroupID]*replica{}, peers: map[ids.HostID]*peer{}, recoveryLocks: map[ids.GroupID]recoveryLock{},
			awake: map[*replica]struct{}{}, dirty: map[*replica]struct{}{},
			outbox: map[ids.HostID][]envelope{}, pending: &writeBatch{},
			wakeLimiter:   rate.NewLimiter(wakeRate, wakeBurst),
			changeLimiter: rate.NewLimiter(changeRate, changeBurst),
		},
	}
	n.fences, n.workLimit = newFenceTable(n.boot), retry.NewWorkLimit(n.hasDelay)
	contents, err := n.loadStore()
	if err != nil {
		return nil, errors.Join(err, s.closeStore())
	}
	n.lifetime, n.stop = context.WithCancelCause(context.Background())
	n.unsubscribe = config.Liveness.Subscribe(func(host ids.HostID) {
		n.postTask(func() { n.handleLivenessChange(host) })
	})
	n.tombstones = contents.tombstones
	for host, witnessed := range contents.watermarks {
		n.getPeer(host).watermark = witnessed
	}
	for group, generation := range contents.fences {
		n.fences.insertFence(fence{group, generation}, false)
	}
	n.localState = hoststate.FromHeartbeats(config.Liveness.GetStatus(n.host))
	for group, stored := range contents.replicas {
		n.addFence(fence{group, GetGeneration(stored.ID)}) // Version 1 stored no fences.
		n.startReplica(group, stored, false).publishView()
	}
	config.Transport.HandleMessage(batchMessageName, n.receiveBatch)
	requestMethod.Handle(config.Transport, n.serveRequest)
	getBootMethod.Handle(config.Transport, n.serveGetBoot)
	createMethod.Handle(config.Transport, n.serveCreate)
	witnessMethod.Handle(config.Transport, n.serveWitness)
	fetchFencesMethod.Handle(config.Transport, n.serveFetchFences)
	addFencesMethod.Handle(config.Transport, n.mergeFences)
	purgeMethod.Handle(config.Transport, n.servePurge)
	lockMethod.Handle(config.Transport, n.serveLock)
	inspectMethod.Handle(config.Transport, n.serveInspect)
	exportMethod.Handle(config.Transport, n.serveExport)
	if n.isAskingWitnesses {
		n.goroutines.Go(func() { n.askWitnesses(contents.watermarks) })
	}
	n.goroutines.Go(n.runLoop)
	n.goroutines.Go(n.runWriter)
	return n, nil
}

func (n *Node) loadStore() (*storeContents, error) {
	if stored := n.store.host.Host; stored != n.host {
		return nil, fmt.Errorf("directory %s belongs to host %s, but the transport has host %s", n.config.Directory, stored, n.host)
	}
	contents, err := n.store.loadContents()
	if err != nil {
		return nil, err
	}
	if err := n.store.bindCluster(n.cluster); err != nil {
		return nil, err
	}
	return contents, n.beginBoot(contents.sequence)
}

// Close stops the node, within closeTimeout even if the store has failed. It leaves the transport open.
func (n *Node) Close() error {
	n.closeOnce.Do(func() {
		n.stop(ErrClosed)
		n.unsubscribe()
		n.goroutines.Wait()
		n.closeErr = n.store.closeStore()
	})
	return n.closeErr
}

// Failed is closed when the node stops by itself. The caller must still call Close.
func (n *Node) Failed() <-chan struct{} { return n.failed }

// Err returns the cause once Failed is closed, and nil before.
func (n *Node) Err() error {
	select {
	case <-n.failed:
		return context.Cause(n.lifetime)
	default:
		return nil
	}
}

// OnStoreFailure lets the node outlast a failure of its store until hook returns. Meanwhile it is a client of all groups, and its
// replicas behave as on a stalled volume: no write completes, so they neither vote nor acknowledge.
func (n *Node) OnStoreFailure(hook func(context.Context)) { n.storeFailureHook.Store(&hook) }

// handleStoreFailure runs on the writer, which ends afterwards.
func (n *Node) handleStoreFailure(err error) {
	n.keptWords.setProgress(keptProgress{})
	if hook := n.storeFailureHook.Load(); hook != nil {
		n.logger.Error("the consensus store has failed; the agent exits once its guests have left", "error", err)
		(*hook)(n.lifetime)
	}
	n.postTask(func() { n.reportFailure(err) })
}

// reportFailure stops the node and the host's heartbeats, so that a slow exit delays no failover. Only
// the event loop calls it.
func (n *Node) reportFailure(err error) {
	if n.lifetime.Err() != nil {
		return
	}
	n.logger.Error("consensus node failed", "error", err)
	n.keptWords.setProgress(keptProgress{})
	n.withdrawViews()
	n.config.Liveness.Close()
	n.stop(err)
	close(n.failed)
}
