// Package standby keeps the cold pages of each guest on another host, so that only the
// other pages cross the owner's link after a notice.
//
// # Roles
//
// The owner of a VM has a Copy with one to three replicas (layout.go). Each knows the pages that are current
// on its holder, and uploads the others in linksched.ClassStandby. The first upload of a page is limited only
// by idle link, processor and disk time. Later ones are patches, and share a budget that follows the host's
// expected notice (deadline.go), least written pages first.
//
// The holder stores a copy as one sparse, encrypted file with page n at offset n*4096, bypassing the
// page cache. It reserves the VM's memory size on its disk. It removes the file when the owner asks,
// when the owner has not renewed it for leaseDuration, when the disk is nearly full, and when its
// agent starts. While the ledger has room, the copy is also resident: uploads go to a memory.Region
// without a guest, and reach the file later (writeback.go).
//
// A target that has the copy resident adopts it: the guest is started on that Region, and the
// migration engine verifies and patches it. Otherwise the source has a Delegation and the target a
// Load. The source hashes each page in its own memory and sends the hash. The target reads the page
// from its own disk or from the holder, installs it and compares the hash. It inherits the replicas.
//
// A suspension turns one copy into a saved state. The owner has a Save, which lets the holder verify its file, sends the
// pages that differ, and seals the copy with a manifest of their hashes (saved_copy.go). LoadSavedState checks every
// block against that manifest, whose digest is in the VM's record. A Replication gives another host a copy, and saved_space.go
// ranks the copies on a full disk.
//
// # Invariants
//
//   - A guest reads a standby page only if its hash equals that of the source's page, read after
//     the migration's dirty tracking began. Regions, files, holders and page sets are hints:
//     an error in any of them costs time only. Nothing is synced, and only a saved state survives a restart of the agent.
//   - The migration engine sends every page that the target has not confirmed.
//   - A Region owns its memfd and its page bitmaps, and has one owner at a time: a held copy or a
//     GuestMemory. It returns to the copy only after its guest has ended without a commit. A memfd
//     never passes from one VM to another.
//
// The owner's state is four bits per page and replica: 2 MiB for 16 GiB. block.go has the message formats.
//
// # Policy
//
// The constants of deadline.go, holder.go, store.go and writeback.go have the thresholds. On-demand hosts refresh only
// within the fixed budget. Placement prefers hosts with spare refresh rate, and a migration passes all copies to the new
// owner.
//
//   - A VM gets two copies in its own zone if it changes faster than its share of the cross-zone budget and the host's
//     projection is heading past half of its notice. That needs three hosts in the zone. The copy in the other zone then
//     gets only leftover budget, also for the fill of its replacement, and serves a VM whose other standby hosts are revoked
//     too.
//   - A VM gets one copy in its own zone if a full copy of the host fits half of the notice but the first copy is more than
//     half stale, or if it runs in its home zone and the notice is long enough to keep it there.
//   - A resident copy counts at its VM's full size. VMs with a larger share of their own host's memory become resident
//     first. After an eviction the owner uploads the pages that had not reached the file, and the copy returns to memory
//     when some is free. A guest that would fill the host before the kernel has freed the evicted copies is slowed to the
//     rate of that.
//   - The owner and the standby host of a resident copy each keep 2 MiB of page tables per GiB for hashing.
//   - A copy that is not resident is read and rewritten in blocks of 256 KiB, once per sweep of the refresh.
//   - The first or second replica of a disk that does not fit beside the copies counts as used space at once; a third does
//     not.
//   - A standby host under notice accepts no new copies, and serves the existing ones with the link time that its own VMs
//     leave. Projections do not count on that. Owners that are not leaving choose another host within renewInterval.
//   - Uploads slow down while either host lacks CPU time. A first fill slows down once less than a quarter of the owner's
//     CPU time is idle, to an eighth of the link at none.
//   - If the survivors of a wave lack memory for all VMs of their zone, those with a nearly current copy in another zone go
//     there. A prefetch by a host without a copy uses all copies that are about equally current, and starts first.
//   - The objects that carry pages between zones are encrypted under keys that are never stored. The standby host deletes
//     them.
//
// Without an object store, or while it fails, an agent may send twice its memory to other zones when it starts, and then
// its daily budget. A target accepts at most about 3 GB/s of one VM's prefetch. If a standby host lacks the memory to run
// the VM, all pages cross the link of a third host; the projection does not foresee that the VMs of other revoked hosts may
// take that memory first. Resident copies can be swapped out unencrypted, like guest memory.
package standby

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"evac/internal/base/ids"
	"evac/internal/base/removal"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/placement"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicaserver"
	"evac/internal/memory"
	"evac/internal/memory/bulkbudget"
	"evac/internal/memory/migration"
	"evac/internal/network/transport"
)

// The defaults of Options. The bytes between zones cost $3.65 at $0.02 per GB.
const (
	DefaultRefreshBudget        = 0.01
	DefaultCrossZoneBytesPerDay = 170 << 30
)

const (
	// bytesPerWorker is the rate, in bytes per second, that one worker of a load is expected to
	// sustain while it waits for a disk and a holder in turn.
	bytesPerWorker = 128e6
	minWorkerCount = 3
	maxWorkerCount = 24

	maxConcurrentWrites = 2
	// quietDelay bridges the gaps between the migrations of one evacuation.
	quietDelay = 2 * time.Second
)

var errClosed = errors.New("standby manager is closed")

// Options are the operator's choices.
type Options struct {
	// Disabled hosts neither make nor hold copies, but still load them as a migration's target.
	Disabled bool
	// RefreshBudget is the fraction of the link for refresh while the expected notice requires less.
	RefreshBudget float64
	// CrossZoneBytesPerDay limits the refresh of replicas in other zones, whatever the notice requires. The
	// fills that do not pass through an object store have the same limit, after those of fillBurstFactor.
	CrossZoneBytesPerDay int64
	// SameZone makes no replica in another zone, which saves its fill: $2.30 per 150 GB of guests. It is off
	// because a wave may then take every replica of a guest. Turn it on where notices are independent or long
	// enough for a full copy; see journal/migration/standby-holders.md.
	SameZone bool
	// SingleZoneReplica halves the refresh's traffic, processor time and disk writes. It is off because a
	// wave then leaves a third of the guests only their cold replicas. Turn it on where notices are
	// independent; see journal/migration/standby-holders.md.
	SingleZoneReplica bool
	// FilesOnly keeps the held copies out of memory. It is off because a load from a file takes several times
	// as long as an adoption. Turn it on where other programs use the memory that guests leave idle; see
	// journal/migration/resident-standby.md.
	FilesOnly bool
}

// Disk is the disk that copies share with disk replicas; see replicaserver.Server.
type Disk interface {
	GetSyncLatency() time.Duration
	GetUsage() replicaserver.Usage
	GetDemandSignal() workqueue.Signal
	ReserveSpace(sizeBytes int64) (release func(), err error)
	RestoreReservation(sizeBytes int64) (release func(), err error)
}

// Config holds the dependencies of a Manager.
type Config struct {
	Options
	FS        vfs.FS
	Directory string
	Transport *transport.Transport
	Members   membership.Directory
	Ledger    *placement.Ledger
	NewRegion func(name string, sizeBytes int64) (*memory.Region, error)
	Disks     Disk
	// Keeper is nil if saved states end with the agent.
	Keeper Keeper
	// Removals authorizes the end of each sealed copy.
	Removals removal.Gate
	// BulkBudget is shared with the migration engine.
	BulkBudget *bulkbudget.Budget
	// GetObjectStore may be nil, and returns nil while the cluster has no store.
	GetObjectStore func() *objectstore.Store
	// GetAddressPools must not block. It is nil if no VM has a home zone.
	GetAddressPools func() addresspool.Set
	Waves           *hoststate.WaveDetector
	Logger          *slog.Logger
}

// Manager is the owner, holder and target roles of one host. It is safe for concurrent use.
type Manager struct {
	config Config
	ctx    context.Context
	cancel context.CancelFunc
	// tasks is added to under mu while ctx is live.
	tasks sync.WaitGroup
	// writeSlots bounds the writes to held files that a sync of a disk replica can queue behind.
	writeSlots chan struct{}
	// choiceSlot serializes the choices of holders, so that each sees the earlier ones.
	choiceSlot     chan struct{}
	pinsChanged    workqueue.Signal
	probe          readProbe
	regions        regionSet
	crossZoneBytes atomic.Int64
	// probeDebtBytes counts the probes in other zones that no interval has paid for yet. They come in bursts.
	probeDebtBytes atomic.Int64
	fillLimiter    *rate.Limiter
	// dependsOnCopies is the verdict of the latest deadlineModel.
	dependsOnCopies atomic.Bool
	// firstFillTime is when a guest without a filled replica last uploaded a block, in Unix nanoseconds.
	firstFillTime atomic.Int64
	// fileReadCount counts the reads of files that loads have in progress.
	fileReadCount atomic.Int32

	sendThrottle, fillThrottle, memoryThrottle, storeThrottle throttle

	mu        sync.Mutex
	isLeaving bool
	copies    map[*Copy]struct{}
	held      map[copyID]*heldCopy
	// removingBytes counts the dropped copies whose space is still reserved.
	removingBytes int64
	// saveDemandTime is when a saved state last waited for space, and shortageTime when the caches did not suffice for it.
	saveDemandTime, shortageTime time.Time
	// removals holds the dropped copies whose removal has not started, oldest first.
	removals         []pendingRemoval
	isRemoverRunning bool
	// migrationCount counts the loads and fetch streams, and quietTime follows the last one's end.
	migrationCount int
	quietTime      time.Time
	loads          map[migration.Key]*Load
}

// copyID identifies one file on one holder. It is random and never reused.
type copyID uint64

// location says where a copy is. The zero value means that there is none.
type location struct {
	Holder ids.HostID `cbor:"1,keyasint"`
	ID     copyID     `cbor:"2,keyasint"`
}

// Start removes the files of earlier runs, except the saved states, and registers the handlers with the transport.
func Start(config Config) (*Manager, error) {
	if err := config.FS.MkdirAll(config.Directory, 0o700); err != nil {
		return nil, err
	}
	m := &Manager{
		config: config, fillLimiter: newFillLimiter(config), pinsChanged: workqueue.NewSignal(),
		writeSlots: make(chan struct{}, maxConcurrentWrites), choiceSlot: make(chan struct{}, 1),
		sendThrottle: newThrottle(), fillThrottle: newThrottle(), memoryThrottle: newThrottle(), storeThrottle: newThrottle(),
		copies: map[*Copy]struct{}{}, held: map[copyID]*heldCopy{}, loads: map[migration.Key]*Load{},
	}
	if err := m.restoreKeptCopies(); err != nil {
		return nil, err
	}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	offerMethod.Handle(config.Transport, m.handleOffer)
	createMethod.Handle(config.Transport, m.handleCreate)
	renewMethod.Handle(config.Transport, m.handleRenew)
	removeMethod.Handle(config.Transport, m.handleRemove)
	handoverMethod.Handle(config.Transport, m.handleHandover)
	pinMethod.Handle(config.Transport, m.handlePin)
	sealMethod.Handle(config.Transport, m.handleSeal)
	checkMethod.Handle(config.Transport, m.handleCheck)
	verifyMethod.Handle(config.Transport, m.handleVerify)
	manifestMethod.Handle(config.Transport, m.handleManifest)
	m.handleStream(uploadStream, m.serveUpload)
	m.handleStream(fetchStream, m.serveFetch)
	m.handleStream(verifyStream, m.serveVerification)
	m.handleStream(lossStream, m.serveLosses)
	if !config.Disabled {
		m.startTask(m.runWriteback)
		m.startTask(m.runMaintenance)
		m.startTask(m.runEvictions)
		if config.Waves != nil {
			m.startTask(m.runCatchUps)
		}
	}
	return m, nil
}

// Close stops all transfers and removes the held files, except those for the next agent. Every Copy must have been closed.
func (m *Manager) Close() {
	m.mu.Lock()
	m.cancel()
	held := slices.Collect(maps.Values(m.held))
	clear(m.held)
	m.mu.Unlock()
	for _, removed := range held {
		removed.discardPages()
	}
	m.tasks.Wait()
	for _, removed := range held {
		if removed.getPin().undoKeep != nil {
			_ = removed.file.takeFile().Close() // It was only read since the seal.
			removed.releaseSpace()
		} else {
			m.removeFile(removed)
		}
	}
}

// SetLeaving suspends uploads, because a host that is leaving needs its link for its own VMs. It serves the
// held copies with the link time that those leave, until their owners give them up.
func (m *Manager) SetLeaving(isLeaving bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.isLeaving = isLeaving
	m.pinsChanged.Notify()
}

func (m *Manager) isHostLeaving() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.isLeaving
}

// yieldToMigration suspends the uploads from and to this host until release is called. Priority
// alone is not enough: many streams of the lowest class still fill the link's queues and the disk.
func (m *Manager) yieldToMigration() (release func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.migrationCount++
	return sync.OnceFunc(func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.migrationCount, m.quietTime = m.migrationCount-1, time.Now().Add(quietDelay)
	})
}

// isYielding is true from an evacuee's reservation on, so that the uploads in flight have drained
// when its migration begins.
func (m *Manager) isYielding() bool {
	if m.config.Ledger.IsExpectingDisplacedVM() {
		return true
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.migrationCount > 0 || time.Now().Before(m.quietTime)
}

// startTask runs task in a goroutine, unless the manager is closed.
func (m *Manager) startTask(task func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ctx.Err() == nil {
		m.tasks.Go(task)
	}
}

// enterHandler makes Close wait for a call of tasks.Done. It fails if the manager is closed.
func (m *Manager) enterHandler() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ctx.Err() != nil {
		return errClosed
	}
	m.tasks.Add(1)
	return nil
}

func (m *Manager) handleStream(name string, serve func(*blockStream, streamHeader) error) {
	m.config.Transport.HandleStream(name, func(from ids.HostID, connection *transport.Stream) {
		stream := newBlockStream(m.ctx, connection)
		defer stream.close()
		if m.enterHandler() != nil {
			return
		}
		defer m.tasks.Done()
		header, err := stream.readHeader()
		if err == nil {
			err = serve(stream, header)
		}
		if !isEndOfStream(err) && m.ctx.Err() == nil {
			m.config.Logger.Debug("standby stream failed", "stream", name, "peer", from, "error", err)
		}
	})
}

// getLinkRate returns the link rate in bytes per second, or zero if the link is not paced.
func (m *Manager) getLinkRate() int64 { return m.config.Transport.GetScheduler().GetRate() }

// getWorkerCount returns the number of blocks that one load processes concurrently.
func (m *Manager) getWorkerCount() int { return computeWorkerCount(m.getLinkRate()) }

func computeWorkerCount(linkRate int64) int {
	return min(max(int(linkRate/bytesPerWorker), minWorkerCount), maxWorkerCount)
}

// EstimateMaxLoadRate returns the bytes per second of a load from a disk that is no limit, between
// hosts whose links have linkRate.
func EstimateMaxLoadRate(linkRate int64) int64 {
	return int64(computeWorkerCount(linkRate)) * bytesPerWorker
}
