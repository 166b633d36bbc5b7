package blockstore

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/failpoint"
	"evac/internal/base/ids"
	"evac/internal/base/removal"
	"evac/internal/base/retry"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/checkpointer"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
	"evac/internal/format/wire"
	"evac/internal/network/transport"
)

// Errors of a Store and its devices.
var (
	// ErrStaleEpoch reports that a later owner or device has attached the disk.
	ErrStaleEpoch = diskrecord.ErrStaleEpoch
	// ErrDiskLost reports that no current copy is left, or that the disk has been deleted.
	ErrDiskLost = wire.NewError("blockstore.disk_lost", "disk is lost")
	// ErrDiskExists reports that CreateDisk was called for a disk that has been used.
	ErrDiskExists = wire.NewError("blockstore.disk_exists", "disk already exists")
	// ErrNoCapacity reports that a host has too little unreserved disk capacity.
	ErrNoCapacity = replicastore.ErrNoCapacity
	// ErrCorrupt reports that a block fails its checksum on every complete replica.
	ErrCorrupt = wire.NewError("blockstore.corrupt", "block checksum mismatch")
	// ErrInvalidArgument reports an invalid size, offset or host list.
	ErrInvalidArgument = replicastore.ErrInvalidArgument
	// ErrClosed reports that the Device or its Store has been closed.
	ErrClosed = errors.New("block device is closed")
)

const (
	// groupTimeout bounds one read of, or proposal to, a disk group. It exceeds the time that
	// multiraft needs to report ErrGroupUnknown.
	groupTimeout = 3 * time.Second
	// callTimeout bounds a control request to a replica. It exceeds the replica's stall timeout.
	callTimeout = 3 * time.Second
)

// Config configures a Store.
type Config struct {
	FS        vfs.FS
	Directory string
	// WitnessPath is a file outside Directory for the progress of the replicas. If it is empty, only the
	// comparison of replicas detects a rollback.
	WitnessPath string
	// CapacityBytes bounds the sum of the full sizes of all replicas and of all reservations.
	CapacityBytes int64
	// ReserveFraction is the part of CapacityBytes that only replicas of existing disks may use.
	ReserveFraction float64
	Removals        removal.Gate
	Transport       *transport.Transport
	Groups          *multiraft.Node
	Liveness        *liveness.Monitor
	Members         membership.Directory
	Logger          *slog.Logger
	// RankHosts returns usable hosts, best first, for one more replica of a disk. It may return none.
	RankHosts func(context.Context, placement.DiskRequest) []ids.HostID
	// GetObjectStore, if set, returns the store for checkpoints, or nil while there is none.
	GetObjectStore func() *objectstore.Store
	// ReadVM returns the committed record of a disk's VM. If it is nil, no disk has imports.
	ReadVM func(context.Context, ids.VMID) (vmrecord.Record, error)
	// CheckpointInterval is the time after which even a short tail is uploaded. Zero selects a minute.
	CheckpointInterval time.Duration
	// JournalSegmentBytes is the amount of journal between table commits. Zero selects 32 MiB.
	JournalSegmentBytes int64
	// ScrubInterval is the time between the starts of two passes of the scrub. Zero selects 6 hours.
	ScrubInterval time.Duration
	// ReportDamage, if set, is called when a replica has damaged extents, at most once per
	// damageReportInterval and disk.
	ReportDamage func(ctx context.Context, disk ids.VMID, extentCount int64)
	// Failpoints is nil unless failpoints are enabled.
	Failpoints *failpoint.Set
}

// Usage describes the capacity and the counters of a Store.
type Usage struct {
	// UsedBytes counts every replica at its full size, and every reservation.
	CapacityBytes, UsedBytes int64
	// DemandedBytes is the size of the replicas that reservations have lately kept from this host.
	DemandedBytes int64
	// Replicas lists the disks with files on this host, in ascending order. It omits unneeded files that the storage fails to delete.
	Replicas []ids.VMID
	// Quarantined has the disk of each copy that is kept but not served: no record or no manifest names
	// it, or it has lost journal records.
	Quarantined []ids.VMID
	// WriteError is set while the replicas are read-only.
	WriteError error
	// StaleWritesRejected counts the block writes of superseded owners that replicas rejected.
	StaleWritesRejected int64
	// CorruptBlocksRepaired counts the blocks that were restored from another replica.
	CorruptBlocksRepaired int64
	// DamagedExtents is the number of extents that wait for a repair, and DamagedExtentsFound counts
	// all in which a read, a scrub or a comparison with a peer has found damage.
	DamagedExtents, DamagedExtentsFound int64
	// CopiedBytes counts the block data that rebuilds received.
	CopiedBytes int64
}

// Store is the disk service of one host. It is safe for concurrent use.
type Store struct {
	controllerSlots    retry.StepSlots
	relocationSearches retry.Budget

	*checkpointer.Client
	node   diskpeers.Node
	config Config
	host   ids.HostID
	engine *replicastore.Engine
	// isReturning is set by ExpectReturn.
	isReturning atomic.Bool
	// demanded is notified by recordDemand.
	demanded workqueue.Signal

	ctx           context.Context
	cancel        context.CancelFunc
	goroutines    sync.WaitGroup
	subscriptions []func()

	incomingCopies, outgoingCopies *copyrank.Limiter
	slowness                       slownessMeter
	admission                      admission
	announcedDisks                 placement.DiskAnnouncements

	damage      damageMonitor
	witness     progressWitness
	checkpoints checkpointScheduler

	staleWriteCount, repairedBlockCount, copiedBytes atomic.Int64

	// mu guards the maps, and orders the start of goroutines before the wait in Close.
	mu          sync.Mutex
	devices     map[*Device]struct{}
	workers     map[ids.VMID]*replicaWorker
	controllers map[ids.VMID]*controller
}

// Open recovers the replicas in config.Directory and starts to serve and repair them.
func Open(config Config) (*Store, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	damageFound := workqueue.NewSignal()
	engine, err := replicastore.Open(replicastore.Config{
		FS: config.FS, Directory: config.Directory, CapacityBytes: config.CapacityBytes,
		SegmentBytes: config.JournalSegmentBytes, Logger: config.Logger, OnDamage: damageFound.Notify,
	})
	if err != nil {
		return nil, err
	}
	s := &Store{
		demanded: workqueue.NewSignal(),
		config:   config, host: config.Transport.GetHost(), engine: engine,
		incomingCopies: copyrank.NewIncomingLimiter(), outgoingCopies: copyrank.NewOutgoingLimiter(),
		damage:      damageMonitor{scrubLock: make(chan struct{}, 1)},
		devices:     make(map[*Device]struct{}),
		workers:     make(map[ids.VMID]*replicaWorker),
		controllers: make(map[ids.VMID]*controller),

		controllerSlots: retry.NewStepSlots(), relocationSearches: retry.NewBudget(relocationSearchesPerSecond, relocationSearchBurstCount),
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.node = diskpeers.Node{Transport: config.Transport, Groups: config.Groups, Hosts: s.getHostView(), Logger: config.Logger}
	s.Client, s.admission.demands = checkpointer.NewClient(s.node, config.GetObjectStore), map[ids.VMID]*pendingReplica{}
	s.startWitness()
	s.startCheckpointScheduler()
	s.goroutines.Go(s.runScrub)
	s.goroutines.Go(func() { s.dispatchDamage(damageFound) })
	s.goroutines.Go(s.runOrphanCollection)
	s.registerHandlers()
	s.registerReplicaSetHandlers()
	s.subscriptions = []func(){
		config.Groups.OnChange(ids.KindDisk, s.handleGroupChange),
		config.Liveness.Subscribe(s.handleLivenessChange),
	}
	for _, replica := range engine.ListReplicas() {
		s.startWorker(replica.GetDisk())
	}
	for _, info := range config.Groups.ListLocalGroups() {
		if info.Group.Kind == ids.KindDisk {
			s.handleGroupChange(info.Group)
		}
	}
	return s, nil
}

// Close closes all devices and stops all goroutines.
func (s *Store) Close() error {
	for _, unsubscribe := range s.subscriptions {
		unsubscribe()
	}
	s.mu.Lock()
	s.cancel()
	s.mu.Unlock()
	s.goroutines.Wait()
	s.engine.Close()
	return nil
}

// GetUsage returns the current usage.
func (s *Store) GetUsage() Usage {
	usage := Usage{
		CapacityBytes:         s.config.CapacityBytes,
		UsedBytes:             s.engine.GetUsedBytes(),
		DemandedBytes:         s.sumDemandedBytes(),
		StaleWritesRejected:   s.staleWriteCount.Load(),
		CorruptBlocksRepaired: s.repairedBlockCount.Load(),
		Quarantined:           s.listQuarantinedDisks(),
		WriteError:            s.engine.GetWriteError(),
		DamagedExtentsFound:   s.engine.GetDetectedDamageCount() + s.damage.outdatedExtentCount.Load(),
		CopiedBytes:           s.copiedBytes.Load(),
	}
	for _, replica := range s.engine.ListReplicas() {
		if worker := s.getWorker(replica.GetDisk()); worker == nil || !worker.isUndeletable.Load() {
			usage.Replicas = append(usage.Replicas, replica.GetDisk())
		}
		usage.DamagedExtents += replica.GetDamagedExtentCount()
	}
	return usage
}

// ExpectReturn makes the host keep the files of removed replicas although it is leaving, so that it
// needs only a delta resync after a restart.
func (s *Store) ExpectReturn() { s.isReturning.Store(true) }

// GetSyncLatency returns how long the local replicas currently wait for a sync.
func (s *Store) GetSyncLatency() time.Duration { return s.engine.GetSyncLatency() }

// startGoroutineLocked runs function unless the store is closed. The caller must hold s.mu.
func (s *Store) startGoroutineLocked(function func()) bool {
	if s.ctx.Err() != nil {
		return false
	}
	s.goroutines.Go(function)
	return true
}

func (s *Store) handleGroupChange(group ids.GroupID) {
	disk := ids.VMID(group.Key)
	record, info, exists := diskrecord.Type.GetLocal(s.config.Groups, disk)
	if exists {
		s.distributeRecord(disk, record)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if worker := s.workers[disk]; worker != nil && !exists {
		worker.wake.Notify()
	}
	if existing := s.controllers[disk]; existing != nil {
		existing.wake.Notify()
	} else if exists && info.IsLeader {
		started := newController(s, disk)
		if s.startGoroutineLocked(started.run) {
			s.controllers[disk] = started
		}
	}
}

// distributeRecord passes a committed, possibly outdated record to the local users of disk.
func (s *Store) distributeRecord(disk ids.VMID, record diskrecord.Record) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for device := range s.devices {
		if device.disk == disk {
			device.adoptRecord(record)
			if record.Lost {
				device.requestRound() // An idle device would neither fail nor record its final stamp.
			}
		}
	}
	if worker := s.workers[disk]; worker != nil {
		worker.adoptRecord(record)
	}
}

func (s *Store) handleLivenessChange(host ids.HostID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for device := range s.devices {
		device.changed.Notify()
		record, _ := device.getState()
		if !record.HasReplica(host) {
			continue
		}
		if holders := slices.DeleteFunc(record.ListCompleteHosts(), s.isSuspect); len(holders) == 1 {
			s.startGoroutineLocked(func() { device.verifyLastHolder(holders[0]) })
		}
	}
	for _, controller := range s.controllers {
		if controller.watches.hasHost(host) {
			controller.wake.Notify()
		}
	}
	for _, worker := range s.workers {
		if host == s.host || worker.watches.hasHost(host) {
			worker.wake.Notify()
		}
	}
}

// readRecord performs a linearizable read of the record of disk.
func (s *Store) readRecord(ctx context.Context, disk ids.VMID) (diskrecord.Record, error) {
	return s.node.ReadAnyRecord(ctx, disk)
}

func (s *Store) proposeCommand(ctx context.Context, disk ids.VMID, command diskrecord.Command) (diskrecord.Record, error) {
	return s.node.ProposeToAnyRecord(ctx, disk, command)
}
