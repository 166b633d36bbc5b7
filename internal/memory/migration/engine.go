// Package migration copies the memory of a running guest to another host.
//
// # Phases
//
// Pre-copy sends pages in rounds, least written first, while the guest runs. It ends when the
// remainder fits the pause, or when a pure function of the measured rates finds that further
// rounds would mostly be wasted. With the guest paused, the source sends a handoff: the device
// state, the set of missing pages, and the subset that is required before the guest may resume.
// If the two sets differ, the migration is a post-copy: the source pushes the other pages, most
// written first, and answers page faults.
//
// In every phase but a page fault, a page of which the target has an older version can travel as a
// patch (sendpatch.go). That includes the pages with which the target's region was filled beforehand.
//
// # Connections
//
// A session is one control stream, bulk flows in ClassMigration, and urgent flows in
// ClassControl, all opened before the pause. Urgent flows carry only hashes (verification.go), the last
// small rounds and the required pages, so those never wait behind bulk data. Acknowledgements, page faults and
// their replies use the control stream. Any error, or a silent control stream, ends the session,
// and the source opens the next one. The bytes of all streams are counted under ClassMigration.
// A session can run through a third host (path.go). protocol.go has the message formats.
//
// # Invariants
//
//   - At most one copy of a page is in flight before the handoff, and the target discards frames
//     of a session once it has seen a later one. An old copy thus never overwrites a newer one.
//   - A page is missing unless a copy that was read after its last write has been acknowledged.
//   - The target trusts nothing that it stored before the migration: by the handoff each such page
//     has been replaced, has matched a hash from the source, is missing, or is cleared.
//   - A patched page is stored only if it has the hash of the source's page.
//   - After the handoff, the target installs only frames that were read after the pause, and
//     only into missing pages.
//   - A Sender and a Receiver bind to each other by random identifiers on first contact, so
//     neither continues with a replacement that lacks the other's state. resume.go has the exception.
//
// The package does not decide ownership: the caller commits or aborts the migration.
//
// A zero page takes 4 bytes or none, and a resident standby page that is probably current takes its 8-byte hash. The source
// samples the savings of patches, and sends none for a guest that rewrites whole pages.
//
// After a post-copy, a VM occupies its full memory size on the target, including its zero pages.
//
// If a partition keeps most voters of the VM's group from reaching the target, the guest stays on its source.
package migration

import (
	"log/slog"
	"sync"
	"sync/atomic"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
	"evac/internal/memory/bulkbudget"
	"evac/internal/network/transport"
)

// maxClosedReceivers limits how many outcomes of closed receivers an Engine remembers.
const maxClosedReceivers = 1024

var (
	// ErrClosed is returned by the methods of a closed Sender or Receiver.
	ErrClosed = wire.NewError("migration.closed", "migration is closed")
	// ErrRejected means that the target has no matching Receiver and will not get one.
	ErrRejected = wire.NewError("migration.rejected", "target rejected the migration")

	errUnknownKey   = wire.NewError("migration.unknown_key", "target has no receiver for the migration")
	errStaleSession = wire.NewError("migration.stale_session", "a later session has started")
)

// Key identifies one migration attempt. Epoch is the epoch of the target instance.
type Key struct {
	VM    ids.VMID  `cbor:"1,keyasint"`
	Epoch ids.Epoch `cbor:"2,keyasint"`
}

// Options are switches of the source for measuring each optimization alone. The zero value is the
// best configuration; journal/migration/migration-engine.md has the gain of each.
type Options struct {
	// FlowCount is the number of bulk flows, at most 16. Zero derives it from the link rate.
	FlowCount int
	// DisableStableFirst sends pages in address order.
	DisableStableFirst bool
	// DisableZeroSkipping sends every page with its content.
	DisableZeroSkipping bool
	// DisableCompression never compresses pages.
	DisableCompression bool
	// DisablePatches sends changed pages whole; journal/migration/page-deltas.md has the gain of patches.
	DisablePatches bool
	// DisableReadMapping uses system calls to read pages also when most of them are only verified.
	DisableReadMapping bool
	// DisableEagerPages starts post-copy without the most recently written pages.
	DisableEagerPages bool
	// DisableFaultFairness answers page faults in arrival order, without a rate limit.
	DisableFaultFairness bool
	// DisableHistoryTransfer does not send the write history to the target.
	DisableHistoryTransfer bool
	// DisableReclaiming waits for delegated pages even while the link is idle.
	DisableReclaiming bool
	// DisableUrgentClass opens the urgent flows in ClassMigration.
	DisableUrgentClass bool
}

// Config holds the dependencies of an Engine.
type Config struct {
	Transport *transport.Transport
	Logger    *slog.Logger
	Options   Options
	// BulkBudget is shared with the standby loads.
	BulkBudget *bulkbudget.Budget
}

// Engine creates the senders and receivers of one host. It has no goroutines of its own.
type Engine struct {
	transport  *transport.Transport
	logger     *slog.Logger
	options    Options
	bulkBudget *bulkbudget.Budget
	// faultBudget limits the fault traffic of all senders together.
	faultBudget sharedBucket
	// inFlightPageCount is the sum of chargedPageCount over the frames in flight of all senders.
	inFlightPageCount atomic.Int64

	mu        sync.Mutex
	receivers map[Key]*Receiver
	// outcomes tells a source that missed the last message of a closed Receiver how it ended.
	outcomes     map[Key]receiverOutcome
	outcomeOrder []Key
}

type receiverOutcome struct {
	senderID   uint64
	isComplete bool
}

// NewEngine registers the stream handler. A Transport can have only one Engine.
func NewEngine(config Config) *Engine {
	e := &Engine{
		transport:  config.Transport,
		logger:     config.Logger,
		options:    config.Options,
		bulkBudget: config.BulkBudget,
		receivers:  map[Key]*Receiver{},
		outcomes:   map[Key]receiverOutcome{},
	}
	if e.logger == nil {
		e.logger = slog.New(slog.DiscardHandler)
	}
	e.transport.HandleStream(streamName, e.handleStream)
	e.transport.HandleStream(relayStreamName, e.handleRelay)
	e.transport.HandleStream(probeStreamName, handleProbe)
	return e
}

// getLinkRate returns the link rate in bytes per second.
func (e *Engine) getLinkRate() int64 {
	if scheduler := e.transport.GetScheduler(); scheduler != nil {
		if rate := scheduler.GetRate(); rate > 0 {
			return rate
		}
	}
	return unpacedLinkRate
}

func (e *Engine) removeReceiver(receiver *Receiver, outcome receiverOutcome) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.receivers[receiver.key] != receiver {
		return
	}
	delete(e.receivers, receiver.key)
	e.outcomes[receiver.key] = outcome
	e.outcomeOrder = append(e.outcomeOrder, receiver.key)
	if len(e.outcomeOrder) > maxClosedReceivers {
		delete(e.outcomes, e.outcomeOrder[0])
		e.outcomeOrder = e.outcomeOrder[1:]
	}
}

// closeOnce closes event. The caller must hold the mutex that guards it.
func closeOnce(event chan struct{}) {
	if !isClosed(event) {
		close(event)
	}
}

func isClosed(event chan struct{}) bool {
	select {
	case <-event:
		return true
	default:
		return false
	}
}
