package replicastore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
)

// A salvage is an operator's action. It makes an unverified replica of an Orphan, or of a replica that has
// lost journal records. The result is the disk as of the last record before the first missing one. Blocks
// that later records have overwritten are corrupt. See journal/recovery/replica-salvage.md.

const (
	// SalvageTimeout bounds the wait for the salvages of a host's other disks.
	SalvageTimeout     = time.Minute
	commitPollInterval = 10 * time.Millisecond
)

// NeedsSalvage reports whether the replica is rebuilding only because it has lost records.
func (s State) NeedsSalvage() bool { return s.HasLostRecords && s.First.IsZero() }

func (s State) acceptLostRecords() State {
	if s.NeedsSalvage() {
		s.Rebuilding, s.HasLostRecords = false, false
	}
	return s
}

// ListUnservedDisks returns the disk of each orphan and of each replica that needs a salvage.
func (e *Engine) ListUnservedDisks() (disks []ids.VMID) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, orphan := range e.orphans {
		disks = append(disks, orphan.Disk)
	}
	for disk, replica := range e.replicas {
		if replica.needsSalvage.Load() {
			disks = append(disks, disk)
		}
	}
	return disks
}

// SalvageReplica returns the status after the salvage of disk, or ErrNotFound if that yields no whole
// copy. If isDryRun is set, it changes nothing.
func (e *Engine) SalvageReplica(ctx context.Context, disk ids.VMID, sizeBytes int64, isDryRun bool) (Status, error) {
	unlock, err := e.lockDirectory(ctx, SalvageTimeout)
	if err != nil {
		return Status{}, err
	}
	defer unlock()
	replica, err := e.GetReplica(disk)
	if err == nil {
		return replica.acceptLostRecords(ctx, isDryRun)
	}
	if !errors.Is(err, ErrNotFound) {
		return Status{}, err
	}
	identity, status, err := e.selectOrphan(disk, sizeBytes)
	if err != nil || isDryRun {
		return status, err
	}
	return status, e.adoptOrphan(identity)
}

func (r *Replica) acceptLostRecords(ctx context.Context, isDryRun bool) (result Status, err error) {
	err = r.changeState(ctx, func(status *Status) (bool, error) {
		if !status.NeedsSalvage() {
			return false, fmt.Errorf("replica of disk %s needs no salvage: %w", r.GetDisk(), ErrNotFound)
		}
		status.State = status.acceptLostRecords()
		result = *status
		return !isDryRun, nil
	})
	return result, err
}

// visitOrphans replays each readable orphan of disk into memory, and closes it after visit. It requires e.directoryLock.
func (e *Engine) visitOrphans(disk ids.VMID, sizeBytes int64, visit func(replicaIdentity, *Replica) error) error {
	for _, orphan := range e.ListOrphans() {
		if orphan.Disk != disk {
			continue
		}
		var replica *Replica
		unused := new(journal)
		overlay := directory{overlayFS{e.directory.fs, unused}, e.directory.path}
		identity, err := overlay.findIdentity(orphan, sizeBytes)
		if err == nil {
			replica, err = e.loadOrphan(overlay, unused, identity)
		}
		if err == nil {
			err = visit(identity, replica)
			replica.closeFiles(errClosed)
		}
		if err != nil && !errors.Is(err, ErrNotFound) {
			return err
		}
	}
	return nil
}

// selectOrphan returns the most advanced whole copy among the orphans of disk.
func (e *Engine) selectOrphan(disk ids.VMID, sizeBytes int64) (selected replicaIdentity, best Status, err error) {
	var bestHead diskrecord.Stamp
	err = e.visitOrphans(disk, sizeBytes, func(identity replicaIdentity, replica *Replica) error {
		head := replica.state.Progress
		if salvaged, err := replica.getCopy(); err == nil {
			status, _ := salvaged.GetStatus() // Nothing has closed the files yet.
			head = GetLaterStamp(head, status.GetHead())
		}
		if !replica.state.Rebuilding && bestHead.IsBefore(head) {
			selected, best, bestHead = identity, Status{State: replica.state}, head
		}
		return nil
	})
	if err == nil && bestHead.IsZero() {
		err = fmt.Errorf("no orphan is a whole copy of disk %s: %w", disk, ErrNotFound)
	}
	return selected, best, err
}

func (e *Engine) loadOrphan(d directory, current *journal, identity replicaIdentity) (_ *Replica, err error) {
	records, err := d.readPreservedRecords(identity.FileID)
	pending, pendingErr := d.readPendingRecords(identity.FileID)
	if err := errors.Join(err, pendingErr, identity.validateIdentity()); err != nil {
		return nil, err
	}
	replica := e.newReplica(current, identity, State{})
	defer func() {
		if err != nil {
			replica.closeFiles(err)
		}
	}()
	if err := replica.openFiles(d); err != nil {
		return nil, err
	}
	description, err := replica.readLatestDescription()
	if err != nil {
		return nil, err
	}
	replica.state = description.State
	description.Copy.restorePendingEntries(slices.SortedStableFunc(slices.Values(slices.Concat(records, pending)), compareNumbers), description.RecordNumber)
	if err := replica.loadTable(description); err != nil {
		return nil, err
	}
	_, err = replica.replayRecords(records)
	replica.state = replica.state.acceptLostRecords()
	return replica, err
}

// adoptOrphan serves the replica only after a manifest names it, because a replay would ignore its
// records before that. It requires e.directoryLock.
func (e *Engine) adoptOrphan(identity replicaIdentity) error {
	if err := e.GetWriteError(); err != nil {
		return err
	}
	replica, err := e.loadOrphan(e.directory, e.journal, identity)
	if err != nil {
		return err
	}
	e.mu.Lock()
	e.adoptedOrphan = replica
	e.mu.Unlock()
	for e.RequestTableCommit(); err == nil && !replica.isInManifest.Load(); err = e.GetWriteError() {
		time.Sleep(commitPollInterval)
	}
	if err != nil {
		replica.closeFiles(err)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.adoptedOrphan = nil; err == nil {
		e.forgetOrphanLocked(identity.FileID)
		e.publishReplicaLocked(replica)
	}
	return err
}

// listManifestReplicas returns the replicas that a table commit stores.
func (e *Engine) listManifestReplicas() []*Replica {
	e.mu.Lock()
	defer e.mu.Unlock()
	replicas := slices.SortedFunc(maps.Values(e.replicas), compareDisks)
	if e.adoptedOrphan != nil {
		replicas = append(replicas, e.adoptedOrphan)
	}
	return replicas
}
