package replicastore

import (
	"errors"
	"fmt"
	"maps"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/removal"
)

// commitConcurrency bounds the replicas that a table commit syncs at a time.
const commitConcurrency = 2

// tableSnapshot is the state of a replica after one record, and the writes that store it.
type tableSnapshot struct {
	description  manifestReplica
	writes       []pageWrite
	retiredSlots []retiredSlot
	undo         undoLog
}

type pageWrite struct {
	file    *storageFile
	offset  int64
	content *page
}

// commitTables stores replicas under content, whose start precedes every record that has not been
// applied. Calls must not overlap.
func (e *Engine) commitTables(replicas []*Replica, content manifest) error {
	e.commitPhase.Add(1)
	defer e.commitPhase.Add(1)
	snapshots := make([]*tableSnapshot, len(replicas))
	var commits errgroup.Group
	commits.SetLimit(commitConcurrency)
	for index, replica := range replicas {
		commits.Go(func() (err error) {
			if snapshots[index], err = replica.storeTable(); err != nil && !errors.Is(err, ErrNotFound) {
				return fmt.Errorf("store table of disk %s: %w", replica.GetDisk(), err)
			}
			return nil
		})
	}
	if err := commits.Wait(); err != nil {
		return err
	}
	for _, snapshot := range snapshots {
		if snapshot != nil {
			content.Replicas = append(content.Replicas, snapshot.description)
		}
	}
	if err := e.directory.storePendingEntries(content); err != nil {
		return fmt.Errorf("write pending entries: %w", err)
	}
	if err := e.directory.replaceFile(manifestName, encodeManifest(content)); err != nil {
		return fmt.Errorf("write manifest: %w", err)
	}
	for index, snapshot := range snapshots {
		if snapshot != nil {
			replicas[index].finishCommit(snapshot.retiredSlots)
		}
	}
	return nil
}

// storeTable makes the applied changes durable outside the journal, without overwriting a page or a
// chunk that the manifest refers to. It returns nil if the creation has not been applied.
func (r *Replica) storeTable() (*tableSnapshot, error) {
	if err := r.acquireFiles(); err != nil {
		return nil, err
	}
	defer r.users.Done()
	snapshot, err := r.takeSnapshot()
	if snapshot == nil {
		return nil, err
	}
	for _, write := range snapshot.writes {
		write.file.allocateRange(write.offset, BlockSize)
		if err := write.file.writeRange(write.content[:], write.offset); err != nil {
			return nil, err
		}
	}
	for _, file := range r.files.all {
		length, err := file.getLength()
		if err != nil {
			return nil, err
		}
		snapshot.description.FileLengths = append(snapshot.description.FileLengths, length)
	}
	if number := snapshot.description.RecordNumber; number != r.describedNumber || len(snapshot.writes) > 0 {
		if err := r.files.writeDescription(snapshot.description); err != nil {
			return nil, err
		}
		r.describedNumber = number
	}
	snapshot.description.Undo = snapshot.undo.encryptBatches(r.files)
	snapshot.description.Copy.encryptPending(r.files)
	// Concurrent writebacks of scattered blocks contend for the device's queue, and delay the journal's syncs.
	for _, file := range r.files.listFiles() {
		if err := file.syncWrites(); err != nil {
			return nil, err
		}
	}
	return snapshot, nil
}

func (r *Replica) takeSnapshot() (*tableSnapshot, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.getError(); err != nil || r.recordNumber == 0 {
		return nil, err
	}
	snapshot := &tableSnapshot{description: manifestReplica{Identity: r.identity, State: r.state, RecordNumber: r.recordNumber, GrownBytes: r.recordedBytes}, retiredSlots: r.retiredSlots}
	snapshot.undo, r.retiredSlots = r.undo, nil
	snapshot.description.Copy = r.copy.Load().takeSnapshotLocked()
	for extent, cached := range r.pages {
		if cached.isDirty {
			value := r.table.getRow(extent)
			cached.isDirty, cached.isFrozen, value.IsAlternate = false, true, !value.IsAlternate
			r.table.setRow(extent, value)
			file, offset := r.files.locatePage(value)
			snapshot.writes = append(snapshot.writes, pageWrite{file, offset, cached.content})
		}
	}
	snapshot.description.Parity = r.table.computeParity()
	for _, c := range r.table.chunks {
		if c == nil {
			continue
		}
		if c.isDirty {
			content := c.encodeRows()
			c.isDirty, c.reference.IsAlternate, c.reference.Digest = false, !c.reference.IsAlternate, computeDigest(content)
			file, offset := r.files.locateChunk(c.reference)
			snapshot.writes = append(snapshot.writes, pageWrite{file, offset, content})
		}
		snapshot.description.Chunks = append(snapshot.description.Chunks, c.reference)
	}
	return snapshot, nil
}

// finishCommit releases what only the previous manifest needed.
func (r *Replica) finishCommit(retiredSlots []retiredSlot) {
	r.isInManifest.Store(true)
	var punchedSlots []slotID
	for _, retired := range retiredSlots {
		if retired.returnsSpace {
			punchedSlots = append(punchedSlots, retired.slot)
		} else {
			r.slots.freeSlot(retired.slot)
		}
	}
	if len(punchedSlots) > 0 {
		go r.punchSlots(punchedSlots)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.pages, func(_ int64, cached *cachedPage) bool { return !cached.isDirty })
}

// punchSlots returns the space of slots to the file system, and frees them. For a whole disk that takes
// up to a minute, and a table commit that waited for it would block the writes of every replica.
func (r *Replica) punchSlots(slots []slotID) {
	for _, slot := range slots {
		if r.acquireFiles() != nil {
			return
		}
		file, offset := r.files.locateSlot(slot)
		_ = removal.ReleaseUnusedRange(file.File, offset, slotBytes) // The space is reused in any case.
		r.slots.freeSlot(slot)
		r.users.Done()
	}
}
