package replicastore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"evac/internal/base/durable"
	"evac/internal/base/ids"
)

const (
	defaultSegmentBytes = 32 << 20
	// stallTimeout is the time for which a caller waits for a change.
	stallTimeout = 2 * time.Second
	// failureTimeout is the age of a change or a sync from which a timeout no longer reports ErrStorageSlow.
	failureTimeout = 20 * time.Second
	// recoveryInterval is the time between replays after an I/O error.
	recoveryInterval = 5 * time.Second
)

var errClosed = errors.New("replica store is closed")

// Config configures an Engine.
type Config struct {
	FS        vfs.FS
	Directory string
	// CapacityBytes bounds the sum of the full sizes of all replicas and of all reservations.
	CapacityBytes int64
	// SegmentBytes is the amount of journal between table commits. Zero selects 32 MiB, or less on a small volume.
	SegmentBytes int64
	Logger       *slog.Logger
	// OnDamage is called when a replica finds a damaged extent. It must neither block nor call the Engine.
	OnDamage func()
	// OnHole is called like OnDamage when a copy without holes opens one.
	OnHole func()
}

// Engine is the set of replicas in one directory. It is safe for concurrent use.
type Engine struct {
	config     Config
	directory  directory
	cancel     context.CancelFunc
	done       chan struct{}
	syncs      syncTimer
	copyWrites copyWriteLimiter
	// spareFraction is a result of divideHeadroom.
	spareFraction float64
	// damagedExtentCount counts the extents in which damage has been found.
	damagedExtentCount atomic.Int64
	// commitPhase counts the starts and the ends of table commits, so it is odd during one.
	commitPhase atomic.Uint64

	// directoryLock is held by a replay and by a change that bypasses the journal. It guards
	// unrecordedDeletions, which has the replicas that were deleted since the engine became read-only.
	directoryLock       *semaphore.Weighted
	unrecordedDeletions []replicaIdentity

	mu            sync.Mutex
	journal       *journal
	replicas      map[ids.VMID]*Replica
	orphans       []Orphan
	reservedBytes int64
	// adoptedOrphan waits for the table commit that names it.
	adoptedOrphan *Replica
}

// Open creates or recovers the directory. The engine is read-only if an existing one cannot be written.
func Open(config Config) (*Engine, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	e := &Engine{config: config, directory: directory{config.FS, config.Directory}, done: make(chan struct{}), directoryLock: semaphore.NewWeighted(1)}
	e.copyWrites.running = make(chan struct{}, maxCopyWriteCount)
	if err := durable.CreateDirectory(config.FS, config.Directory); err != nil {
		return nil, fmt.Errorf("create replica directory %s: %w", config.Directory, err)
	}
	volume, _ := config.FS.GetDiskUsage(config.Directory) // After an error the size is zero.
	segmentBytes, spareFraction := divideHeadroom(config.CapacityBytes, int64(volume.TotalBytes))
	e.config.SegmentBytes, e.spareFraction = cmp.Or(config.SegmentBytes, segmentBytes), spareFraction
	if err := e.recoverState(nil); err != nil && (!isWriteFailure(err) || e.recoverState(err) != nil) {
		return nil, fmt.Errorf("recover replica directory %s: %w", config.Directory, err)
	}
	var ctx context.Context
	ctx, e.cancel = context.WithCancel(context.Background())
	go e.run(ctx)
	return e, nil
}

// Close fails the pending changes and closes all files.
func (e *Engine) Close() {
	e.cancel()
	<-e.done
}

func (e *Engine) run(ctx context.Context) {
	defer close(e.done)
	defer func() { closeReplicas(e.ListReplicas()) }()
	for {
		current := e.journal // Only this goroutine replaces it.
		unregister := context.AfterFunc(ctx, func() { current.stop(errClosed) })
		err := current.run()
		unregister()
		for err != nil {
			if ctx.Err() != nil {
				return
			}
			e.config.Logger.Error("replica storage failed", "directory", e.config.Directory, "error", err)
			if !e.journal.isReadOnly {
				closeReplicas(e.ListReplicas())
				if err := e.recoverState(err); err != nil {
					e.config.Logger.Error("replica storage is unreadable", "directory", e.config.Directory, "error", err)
				}
			}
			select {
			case <-ctx.Done():
			case <-time.After(recoveryInterval):
				err = e.recoverState(nil)
			}
		}
	}
}

// closeReplicas takes replicas whose journal has stopped.
func closeReplicas(replicas []*Replica) {
	for _, replica := range replicas {
		replica.closeFiles(replica.journal.getError())
	}
}

// createReplica stores creation as the first record of a new replica.
func (e *Engine) createReplica(ctx context.Context, disk ids.VMID, sizeBytes int64, state State, creation record) (*Replica, error) {
	if err := ValidateSize(sizeBytes); err != nil {
		return nil, err
	}
	replica, err := e.registerReplica(disk, sizeBytes, state, creation)
	if err != nil {
		return nil, err
	}
	return replica, replica.waitUntilCreated(ctx)
}

func (e *Engine) registerReplica(disk ids.VMID, sizeBytes int64, state State, creation record) (*Replica, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if err := e.journal.getError(); err != nil {
		return nil, err
	}
	if replica := e.replicas[disk]; replica != nil {
		if replica.GetSizeBytes() != sizeBytes {
			return nil, fmt.Errorf("disk %s has size %d, not %d: %w", disk, replica.GetSizeBytes(), sizeBytes, ErrInvalidArgument)
		}
		return replica, nil
	}
	if err := e.validateCapacityLocked(sizeBytes); err != nil {
		return nil, err
	}
	identity := newReplicaIdentity(ids.New[fileID](), disk, sizeBytes)
	replica := e.newReplica(e.journal, identity, state)
	creation.Created = &identity
	replica.creation = newChange(creation)
	if err := replica.enqueueChangeLocked(replica.creation, replica.submitted); err != nil { // No other goroutine has the replica.
		return nil, err
	}
	e.replicas[disk] = replica
	return replica, nil
}

// GetReplica returns the replica of disk, ErrNotFound or ErrStorageFailed. The replica may be read-only.
func (e *Engine) GetReplica(disk ids.VMID) (*Replica, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if err := e.journal.getError(); err != nil && !e.journal.isReadOnly {
		return nil, err
	}
	if replica := e.replicas[disk]; replica != nil {
		return replica, nil
	}
	return nil, fmt.Errorf("disk %s: %w", disk, ErrNotFound)
}

// ListReplicas returns all replicas in ascending order of disk.
func (e *Engine) ListReplicas() []*Replica {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.SortedFunc(maps.Values(e.replicas), compareDisks)
}

func compareDisks(a, b *Replica) int { return cmp.Compare(a.GetDisk(), b.GetDisk()) }

func (e *Engine) unregisterReplica(replica *Replica) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.replicas[replica.GetDisk()] == replica {
		delete(e.replicas, replica.GetDisk())
	}
}

// ReserveSpace subtracts sizeBytes from the capacity until release is called.
func (e *Engine) ReserveSpace(sizeBytes int64) (release func(), err error) {
	if sizeBytes < 0 {
		return nil, fmt.Errorf("reservation of %d bytes is negative: %w", sizeBytes, ErrInvalidArgument)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if err := e.validateCapacityLocked(sizeBytes); err != nil {
		return nil, err
	}
	e.reservedBytes += sizeBytes
	return sync.OnceFunc(func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.reservedBytes -= sizeBytes
	}), nil
}

// GetReservedBytes returns the sum of all reservations.
func (e *Engine) GetReservedBytes() int64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.reservedBytes
}

// GetUsedBytes returns the sum of the full sizes of all replicas, of all reservations and of all orphans.
func (e *Engine) GetUsedBytes() int64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.getUsedBytesLocked()
}

func (e *Engine) getUsedBytesLocked() int64 {
	usedBytes := e.reservedBytes
	for _, replica := range e.replicas {
		usedBytes += replica.GetSizeBytes()
	}
	for _, orphan := range e.orphans {
		// An orphan's disk once fit. Its size may be unknown, and its files include metadata, which no replica is charged.
		usedBytes += min(orphan.StoredBytes, cmp.Or(orphan.diskSizeBytes, orphan.StoredBytes), max(e.config.CapacityBytes-usedBytes, 0))
	}
	return usedBytes
}

func (e *Engine) validateCapacityLocked(sizeBytes int64) error {
	if freeBytes := e.config.CapacityBytes - e.getUsedBytesLocked(); sizeBytes > freeBytes {
		return fmt.Errorf("%d bytes requested, %d of %d bytes free: %w", sizeBytes, max(freeBytes, 0), e.config.CapacityBytes, ErrNoCapacity)
	}
	return nil
}
