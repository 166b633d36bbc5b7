package replicastore

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"evac/internal/base/ids"
	"evac/internal/base/removal"
)

// Replica is the local copy of one disk. It is safe for concurrent use. After a deletion or an
// I/O error its methods fail, and Engine.GetReplica returns its successor, if any.
//
// No mutex is held during a sync. The lock order is submitMu, mu, and then any one of the others.
type Replica struct {
	engine   *Engine
	journal  *journal
	identity replicaIdentity
	// creation is nil if the replica was loaded. files is set when it has been applied.
	creation *change
	files    *replicaFiles
	slots    slotAllocator
	health   extentHealth
	// copy is set once, by the first record of a Copy or by its element of the manifest.
	copy atomic.Pointer[Copy]

	// sizeBytes changes under mu, after table.
	sizeBytes atomic.Int64

	// needsSalvage repeats state.NeedsSalvage for callers that must not wait for a write.
	needsSalvage atomic.Bool
	isInManifest atomic.Bool
	// describedNumber is the record number in the index file's description. Only table commits change it.
	describedNumber uint64
	// err is set once, under usersMu. users counts the goroutines that use files.
	err        atomic.Pointer[error]
	usersMu    sync.Mutex
	users      sync.WaitGroup
	closeGuard sync.Once

	// submitMu orders the validation of changes, so a fence and a write cannot interleave.
	submitMu sync.Mutex
	// submitted is the status after lastChange, which may not be durable yet.
	submitted       Status
	submittedNumber uint64
	lastChange      *change

	queueMu sync.Mutex
	// durableChanges wait to be applied. A goroutine works on the first of them.
	durableChanges []*change

	// mu guards the remaining fields, which reflect only durable changes, and the writes in place.
	// claimedSlotCount counts the results of claimSlot that have no slot yet.
	claimedSlotCount atomic.Int64

	mu           stateMutex
	state        State
	recordNumber uint64
	// recordedBytes is the GrownBytes of the applied records.
	recordedBytes int64
	table         table
	// pages has the entry pages that are about to change or are not yet stored.
	pages        map[int64]*cachedPage
	retiredSlots []retiredSlot
	pin          *Pin
	undo         undoLog
	tail         tailMeter
}

// cachedPage is an entry page in memory.
type cachedPage struct {
	content *page
	isDirty bool
	// isFrozen makes content immutable, because a table commit writes it, or a pin or the undo log refers to it.
	isFrozen bool
}

func (e *Engine) newReplica(journal *journal, identity replicaIdentity, state State) *Replica {
	r := &Replica{
		engine: e, journal: journal, identity: identity, state: state,
		slots: slotAllocator{files: make([]slotSet, identity.DataFileCount)}, pages: make(map[int64]*cachedPage),
	}
	r.mu.replica = r
	r.sizeBytes.Store(identity.SizeBytes)
	r.table.growTable(r.GetExtentCount())
	r.submitted = Status{State: state}
	return r
}

// GetDisk returns the ID of the disk.
func (r *Replica) GetDisk() ids.VMID { return r.identity.Disk }

// GetSizeBytes returns the size of the disk.
func (r *Replica) GetSizeBytes() int64 { return r.sizeBytes.Load() }

// GetExtentCount returns the number of extents of the disk.
func (r *Replica) GetExtentCount() int64 { return countExtents(r.getBlockCount()) }

func (r *Replica) getBlockCount() int64 { return r.GetSizeBytes() / BlockSize }

// getExtentBounds returns the indexes of the first block of extent and of the block after its last.
func (r *Replica) getExtentBounds(extent int64) (first, end int64) {
	return extent * ExtentBlockCount, min((extent+1)*ExtentBlockCount, r.getBlockCount())
}

func (r *Replica) validateExtent(extent int64) error {
	if !isRangeValid(extent, 1, r.GetExtentCount()) {
		return fmt.Errorf("extent %d is not from 0 up to %d: %w", extent, r.GetExtentCount(), ErrInvalidArgument)
	}
	return nil
}

// GetStatus returns the status after the durable changes.
func (r *Replica) GetStatus() (Status, error) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.getStatusLocked(), r.getError()
}

func (r *Replica) getStatusLocked() Status {
	return Status{
		State:      r.state,
		IsReadOnly: r.journal.isReadOnly, DamagedExtentCount: r.GetDamagedExtentCount(), AbsentExtentCount: r.table.absentExtentCount,
	}
}

// Delete deletes the replica if authorize, which sees the status after all earlier changes, returns
// a permit for it.
func (r *Replica) Delete(ctx context.Context, authorize func(Status) (removal.Permit, error)) error {
	deletion := newChange(record{Deleted: &r.identity})
	prepare := func(status *Status) (_ bool, err error) {
		if deletion.permit, err = authorize(*status); err != nil {
			return false, err
		}
		kind := removal.KindDiskReplica
		if deletion.permit.GetSubject().Kind == removal.KindQuarantinedReplica {
			kind = removal.KindQuarantinedReplica
		}
		return true, deletion.permit.ValidateFor(kind, r.GetDisk().GetGroup(ids.KindDisk))
	}
	if r.journal.isReadOnly {
		return r.deleteWithoutRecord(ctx, deletion, prepare)
	}
	return r.commitChange(ctx, deletion, prepare)
}

func (r *Replica) getError() error {
	if err := r.err.Load(); err != nil {
		return *err
	}
	return nil
}

// setError makes all later operations fail. It keeps the first cause.
func (r *Replica) setError(cause error) {
	r.usersMu.Lock()
	defer r.usersMu.Unlock()
	r.err.CompareAndSwap(nil, &cause)
}

// acquireFiles keeps the files open until r.users.Done. The caller must not wait for the journal meanwhile.
func (r *Replica) acquireFiles() error {
	r.usersMu.Lock()
	defer r.usersMu.Unlock()
	err := r.getError()
	if err == nil {
		r.users.Add(1)
	}
	return err
}

func (r *Replica) openFiles(d directory) (err error) {
	r.files, err = d.openReplicaFiles(r.identity.FileID, r.GetDisk(), r.identity.DataFileCount, int(countChunks(countExtents(r.identity.SizeBytes/BlockSize))))
	return err
}

// closeFiles makes all later operations fail with cause, and returns when no file is in use.
func (r *Replica) closeFiles(cause error) {
	r.setError(cause)
	r.users.Wait()
	r.closeGuard.Do(func() {
		if r.files != nil {
			r.files.closeFiles()
		}
	})
}

// describeStorageFailure returns nil if cause is nil.
func (r *Replica) describeStorageFailure(cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("disk %s: %w: %w", r.GetDisk(), ErrStorageFailed, cause)
}
