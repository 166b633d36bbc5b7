package replicaserver

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"evac/internal/base/failpoint"
	"evac/internal/base/ids"
	"evac/internal/base/removal"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement"
	"evac/internal/disk/checkpointer"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/repair"
	"evac/internal/disk/replicastore"
)

// Config configures a Server.
type Config struct {
	Node      diskpeers.Node
	FS        vfs.FS
	Directory string
	// HighWaterMarkPath, unless it is empty, is the prefix of the files outside Directory that expose a rollback of the latter.
	HighWaterMarkPath string
	// HighWaterMarkFS has those files. Nil selects FS.
	HighWaterMarkFS vfs.FS
	// CapacityBytes bounds the sum of the full sizes of all replicas and of all reservations.
	CapacityBytes int64
	// ReserveFraction is the part of CapacityBytes that only replicas of existing disks may use.
	ReserveFraction float64
	Removals        removal.Gate
	// JournalSegmentBytes is the amount of journal between table commits. Zero selects 32 MiB.
	JournalSegmentBytes int64
	// ScrubInterval is the time between the starts of two passes of the scrub. Zero selects 6 hours.
	ScrubInterval time.Duration
	// GetObjectStore, if set, returns the store for checkpoints, or nil while there is none.
	GetObjectStore func() *objectstore.Store
	// CheckpointInterval is checkpointer.Config.Interval.
	CheckpointInterval time.Duration
	// RankHosts, if set, returns usable hosts, best first, for the rescue of a disk without a majority.
	RankHosts func(context.Context, placement.DiskRequest) []ids.HostID
	// Failpoints is nil unless failpoints are enabled.
	Failpoints *failpoint.Set
	// ReportDamage, if set, is called when a replica has damaged extents, at most once per damageReportInterval and disk.
	ReportDamage func(ctx context.Context, disk ids.VMID, extentCount int64)
	// Salvaged, if set, is notified when an orphan has become a replica.
	Salvaged workqueue.Signal
}

// Usage describes the capacity and the counters of a Server.
type Usage struct {
	// UsedBytes counts every replica at its full size, and every reservation.
	CapacityBytes, UsedBytes int64
	// DemandedBytes is the size of the replicas that reservations have lately kept from this host, and UrgentDemandedBytes that
	// of those among them that may displace a saved state, less the third copies that yield first.
	DemandedBytes, UrgentDemandedBytes int64
	// Replicas lists the disks with files on this host, in ascending order. It omits unneeded files that the storage fails to delete.
	Replicas []ids.VMID
	// Quarantined has the disk of each copy that is kept although no record or no manifest names it.
	Quarantined []ids.VMID
	// WriteError is set while the replicas are read-only.
	WriteError error
	// StaleWritesRejected counts the block writes of superseded writers that replicas rejected.
	StaleWritesRejected int64
	// CorruptBlocksRepaired counts the blocks that were restored from another copy.
	CorruptBlocksRepaired int64
	// DamagedExtents is the number of extents that wait for a repair, and DamagedExtentsFound counts all in which a
	// read or a scrub has found damage.
	DamagedExtents, DamagedExtentsFound int64
	// CopiedBytes counts the block data that fills received.
	CopiedBytes int64
}

// Server serves the replicas of one host. It is safe for concurrent use.
type Server struct {
	*capacity
	engine       *replicastore.Engine
	replicas     *replicaSet
	requests     *requestHandler
	stop         func()
	initialMarks markTable
}

// replicaSet has the trackers of a host, and what they share.
type replicaSet struct {
	config        Config
	host          ids.HostID
	engine        *replicastore.Engine
	receiver      *repair.Receiver
	capacity      *capacity
	marks         *highWaterMarks
	ctx           context.Context
	announcements placement.DiskAnnouncements

	storageBackoff storageBackoff
	// isReturning is set by ExpectReturn.
	isReturning atomic.Bool
	// isReleased is set by SetReleased.
	isReleased atomic.Bool
	// outdatedExtentCount counts the extents that a comparison with another replica has repaired.
	outdatedExtentCount atomic.Int64
	damageScrubs        *semaphore.Weighted

	checkpointClient *checkpointer.Client
	scheduler        *checkpointer.Scheduler

	// mu guards trackers, and orders the start of goroutines before the wait for them.
	mu         sync.Mutex
	trackers   map[ids.VMID]*tracker
	goroutines sync.WaitGroup
}

// Open recovers the replicas in config.Directory, and starts to serve and fill them.
func Open(config Config) (*Server, error) {
	lacking := workqueue.NewSignal()
	engine, err := replicastore.Open(replicastore.Config{
		FS: config.FS, Directory: config.Directory, CapacityBytes: config.CapacityBytes, SegmentBytes: config.JournalSegmentBytes,
		Logger: config.Node.Logger, OnDamage: lacking.Notify, OnHole: lacking.Notify,
	})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	replicas := &replicaSet{
		config: config, host: config.Node.Transport.GetHost(), engine: engine, receiver: repair.NewReceiver(config.Node),
		damageScrubs: semaphore.NewWeighted(1), ctx: ctx, trackers: make(map[ids.VMID]*tracker), checkpointClient: checkpointer.NewClient(config.Node, config.GetObjectStore),
	}
	replicas.scheduler, replicas.marks = replicas.newCheckpointScheduler(), loadHighWaterMarks(config, engine)
	replicas.capacity = newCapacity(replicas)
	initialMarks := maps.Clone(replicas.marks.table)
	replicas.mu.Lock()
	for _, loaded := range engine.ListCopies() {
		replicas.startTrackerLocked(loaded.GetDisk())
	}
	replicas.mu.Unlock()
	s := &Server{capacity: replicas.capacity, engine: engine, replicas: replicas, requests: &requestHandler{replicas: replicas}, initialMarks: initialMarks}
	s.stop = func() {
		replicas.mu.Lock()
		cancel()
		replicas.mu.Unlock()
		replicas.goroutines.Wait()
	}
	replicas.goroutines.Go(func() { replicas.wakeFillers(lacking) })
	replicas.goroutines.Go(func() { replicas.marks.runSaves(ctx) })
	replicas.goroutines.Go(replicas.runScrub)
	replicas.goroutines.Go(replicas.runOrphanCollection)
	replicas.goroutines.Go(replicas.runCheckpoints)
	if config.RankHosts != nil {
		replicas.goroutines.Go(replicas.runRescues)
	}
	repair.ServeFills(ctx, config.Node, engine)
	repair.ServeVerifications(config.Node, replicas.checkpointClient.GetObjectStore)
	s.requests.registerHandlers()
	s.registerAdmissionHandlers()
	return s, nil
}

// Close stops all goroutines and closes the files.
func (s *Server) Close() {
	s.stop()
	s.engine.Close()
}

// ObserveRecord takes a committed, possibly outdated record. It does not block.
func (s *Server) ObserveRecord(disk ids.VMID, record diskrecord.Record) {
	if t := s.replicas.getTracker(disk); t != nil {
		t.observeRecord(record)
	}
}

// ExpectReturn makes the host keep the files of the replicas that leave their records although it is leaving, so that they
// need only the missed writes after its restart.
func (s *Server) ExpectReturn() { s.replicas.isReturning.Store(true) }

// SetReleased says whether the host has been released since it began to leave; see diskprotocol.Status.IsReleased.
func (s *Server) SetReleased(isReleased bool) { s.replicas.isReleased.Store(isReleased) }

// GetSyncLatency returns how long the local replicas currently wait for a sync.
func (s *Server) GetSyncLatency() time.Duration { return s.engine.GetSyncLatency() }

// GetCheckpointUsage describes the part that the host has in checkpoints.
func (s *Server) GetCheckpointUsage() checkpointer.Usage {
	return s.replicas.scheduler.GetUsage(s.replicas.listReplicaStates())
}

// GetUsage returns the current usage.
func (s *Server) GetUsage() Usage {
	demandedBytes, urgentBytes := s.sumDemandedBytes()
	usage := Usage{
		CapacityBytes: s.replicas.config.CapacityBytes, UsedBytes: s.engine.GetUsedBytes(),
		DemandedBytes: demandedBytes, UrgentDemandedBytes: urgentBytes,
		Quarantined: s.engine.ListUnservedDisks(), WriteError: s.engine.GetWriteError(), StaleWritesRejected: s.requests.staleWriteCount.Load(),
		CorruptBlocksRepaired: s.replicas.receiver.GetRepairedBlockCount(), CopiedBytes: s.replicas.receiver.GetReceivedBytes(),
		DamagedExtentsFound: s.engine.GetDetectedDamageCount() + s.replicas.outdatedExtentCount.Load(),
	}
	for _, replica := range s.engine.ListReplicas() {
		t := s.replicas.getTracker(replica.GetDisk())
		if t == nil || !t.isUndeletable.Load() {
			usage.Replicas = append(usage.Replicas, replica.GetDisk())
		}
		if t == nil || t.isQuarantined.Load() && !t.isUndeletable.Load() {
			usage.Quarantined = append(usage.Quarantined, replica.GetDisk())
		}
		usage.DamagedExtents += replica.GetDamagedExtentCount()
	}
	usage.Quarantined = slices.Compact(slices.Sorted(slices.Values(usage.Quarantined)))
	return usage
}

func (r *replicaSet) getTracker(disk ids.VMID) *tracker {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.trackers[disk]
}

func (r *replicaSet) listTrackers() []*tracker {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Collect(maps.Values(r.trackers))
}

// wakeFillers passes the engine's signal of a hole or of damage on to the fill loops, which check their copies.
func (r *replicaSet) wakeFillers(lacking workqueue.Signal) {
	for lacking.Wait(r.ctx, 0) {
		for _, t := range r.listTrackers() {
			t.fillWake.Notify()
		}
	}
}

func (r *replicaSet) getLifetime(host ids.HostID) time.Duration {
	return r.config.Node.Hosts.GetState(host).GetRemainingLifetime(time.Now())
}
