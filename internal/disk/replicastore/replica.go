package replicastore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
)

// statBlockBytes is the unit of st_blocks.
const statBlockBytes = 512

var errStalled = fmt.Errorf("change is not durable after %v: %w", stallTimeout, ErrStorageFailed)

// Replica is the local copy of one disk. It is safe for concurrent use. After a deletion or an
// I/O error its methods fail, and Engine.GetReplica returns its successor, if any.
type Replica struct {
	engine    *Engine
	journal   *journal
	fileID    uint64
	disk      ids.VMID
	sizeBytes int64
	// changeLock is held from the validation of a change until the change has been applied, so
	// a fence and a write cannot interleave. It is a channel because it is held across a sync.
	changeLock chan struct{}

	// mu guards the remaining fields, which reflect only durable changes.
	mu     sync.RWMutex
	status Status
	// tail holds the block indexes of the last batch.
	tail   []int64
	blocks blockFile
	// isDirty is true if the file has been written since the last checkpoint.
	isDirty bool
	// isSyncing transfers the duty to close the file to the running checkpoint.
	isSyncing bool
	err       error
}

func (e *Engine) newReplica(journal *journal, fileID uint64, disk ids.VMID, sizeBytes int64) *Replica {
	return &Replica{
		engine: e, journal: journal, fileID: fileID, disk: disk, sizeBytes: sizeBytes,
		changeLock: make(chan struct{}, 1),
		status:     Status{Generation: ids.New[uint64]()},
	}
}

// GetDisk returns the ID of the disk.
func (r *Replica) GetDisk() ids.VMID { return r.disk }

// GetStatus returns the current status.
func (r *Replica) GetStatus() (Status, error) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.status, r.err
}

// GetStoredBytes returns the space that the file occupies, or its length if the file system does not tell.
func (r *Replica) GetStoredBytes() (int64, error) {
	info, err := r.engine.directory.fs.Stat(r.engine.directory.getPath(getReplicaName(r.fileID)))
	if err != nil {
		return 0, err
	}
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return stat.Blocks * statBlockBytes, nil
	}
	return info.Size(), nil
}

// Delete deletes the replica if validate, which sees the status after all earlier changes,
// returns nil.
func (r *Replica) Delete(ctx context.Context, validate func(Status) error) error {
	return r.commitChange(ctx, func(status *Status) (*mutation, error) {
		return &mutation{Kind: mutationDelete}, validate(*status)
	})
}

// commitChange calls prepare under changeLock. prepare may modify the status, and returns the
// mutation that makes the change durable, or nil if only volatile fields changed. The change may
// still take effect after a timeout or the end of ctx.
func (r *Replica) commitChange(ctx context.Context, prepare func(status *Status) (*mutation, error)) error {
	ctx, cancel := context.WithTimeoutCause(ctx, stallTimeout, errStalled)
	defer cancel()
	select {
	case r.changeLock <- struct{}{}:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	status, err := r.GetStatus()
	var change *mutation
	if err == nil {
		change, err = prepare(&status)
	}
	if err != nil || change == nil {
		if err == nil {
			r.mu.Lock()
			r.status = status
			r.mu.Unlock()
		}
		<-r.changeLock
		return err
	}
	change.FileID, change.State = r.fileID, status.State
	result, err := r.submitMutation(*change, &status)
	if err != nil {
		return err
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// submitMutation journals and applies change, and then releases changeLock.
func (r *Replica) submitMutation(change mutation, status *Status) (<-chan error, error) {
	result := make(chan error, 1)
	err := r.journal.enqueue(journalEntry{payload: wire.Encode(change), complete: func(err error) {
		if err == nil {
			if err = r.applyMutation(change, status); err != nil {
				err = fmt.Errorf("disk %s: %w: %w", r.disk, ErrStorageFailed, err)
			}
		}
		if err != nil {
			r.journal.stop(err)
			r.closeFile(err)
		}
		<-r.changeLock
		result <- err
	}})
	if err != nil {
		<-r.changeLock
	}
	return result, err
}

// applyMutation applies a durable change. status, if not nil, supplies the volatile fields.
func (r *Replica) applyMutation(change mutation, status *Status) (err error) {
	if change.Kind == mutationDelete {
		r.closeFile(fmt.Errorf("disk %s: %w", r.disk, ErrNotFound))
		if err := r.engine.directory.removeFile(getReplicaName(r.fileID)); err != nil {
			return err
		}
		r.engine.unregisterReplica(r)
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.blocks.file == nil {
		if r.blocks.file, err = r.engine.directory.openFile(getReplicaName(r.fileID)); err != nil {
			return err
		}
	}
	r.isDirty = r.isDirty || len(change.Blocks) > 0
	if err := r.blocks.writeBlocks(change.Blocks); err != nil {
		// Readers must not see the partial write.
		r.closeFileLocked(fmt.Errorf("%w: %w", ErrStorageFailed, err))
		return err
	}
	if status != nil {
		r.status = *status
	}
	r.status.State = change.State
	if change.Kind != mutationUpdate {
		r.tail = make([]int64, len(change.Blocks))
		for position, block := range change.Blocks {
			r.tail[position] = block.Index
		}
	}
	return nil
}

// closeFile makes all later operations fail with cause.
func (r *Replica) closeFile(cause error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closeFileLocked(cause)
}

func (r *Replica) closeFileLocked(cause error) {
	if r.err == nil {
		r.err = cause
	}
	if r.blocks.file != nil && !r.isSyncing {
		_ = r.blocks.file.Close() // The journal still holds whatever has not been synced.
		r.blocks.file = nil
	}
}

// syncFile makes the applied changes durable in the replica's file and describes the result.
// exists is false if the replica has been deleted or its creation has not been applied.
func (r *Replica) syncFile() (description manifestReplica, exists bool, err error) {
	r.mu.Lock()
	if r.err != nil || r.blocks.file == nil {
		defer r.mu.Unlock()
		if errors.Is(r.err, ErrNotFound) {
			return manifestReplica{}, false, nil
		}
		return manifestReplica{}, false, r.err
	}
	description = manifestReplica{
		FileID: r.fileID, Disk: r.disk, SizeBytes: r.sizeBytes, State: r.status.State, Tail: r.tail,
		Allocated: slices.Clone(r.blocks.allocated), Length: r.blocks.length,
	}
	file, isDirty := r.blocks.file, r.isDirty
	r.isDirty, r.isSyncing = false, true
	r.mu.Unlock()

	if isDirty {
		err = file.SyncData()
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	r.isSyncing = false
	if r.err != nil {
		r.closeFileLocked(r.err)
	}
	return description, true, err
}
