package replicastore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"evac/internal/base/ids"
	"evac/internal/base/removal"
	"evac/internal/format/wire"
)

// recovery builds the replicas and the journal that succeed a start or an I/O error. Content that
// fails validation becomes damaged blocks or an Orphan. So does a lost sector; any other I/O error fails the recovery.
type recovery struct {
	*Engine
	// directory is on an overlayFS if next is read-only.
	directory directory
	next      *journal
	replicas  map[fileID]*Replica
	// isManifestLost reports that all replicas have become orphans.
	isManifestLost bool
}

// recoverState replays the journal, commits the tables and installs new replicas and a journal. If
// writeErr is not nil, it writes no file, and the changes of the new replicas fail with writeErr.
func (e *Engine) recoverState(writeErr error) error {
	_ = e.directoryLock.Acquire(context.Background(), 1) // It fails only if the context ends.
	defer e.directoryLock.Release(1)
	next := &journal{
		position: journalPosition{Salt: ids.New[uint64]()}, segmentBytes: e.config.SegmentBytes, syncs: &e.syncs, isReadOnly: writeErr != nil,
		wake: make(chan struct{}, 1), completions: new(sync.WaitGroup), commitEnded: make(chan struct{}),
		commitTables: func(start journalPosition) error {
			return e.commitTables(e.listManifestReplicas(), manifest{Start: start})
		},
	}
	close(next.commitEnded)
	r := &recovery{Engine: e, directory: e.directory, next: next, replicas: make(map[fileID]*Replica)}
	if next.isReadOnly {
		r.directory.fs = overlayFS{e.directory.fs, next}
	}
	var orphans []Orphan
	err := r.recoverReplicas()
	if err == nil {
		orphans, err = e.directory.findOrphans(r.replicas)
	}
	if err == nil {
		err = r.preserveOrphanRecords(orphans)
	}
	if err != nil {
		for _, replica := range r.replicas {
			replica.closeFiles(err)
		}
		return errors.Join(err, next.closeFiles())
	}
	for _, orphan := range orphans {
		e.config.Logger.Error("keeping replica files that the manifest does not name", "disk", orphan.Disk, "files", orphan.Names, "bytes", orphan.StoredBytes)
	}
	if next.stop(writeErr); writeErr == nil {
		e.unrecordedDeletions = nil
		_ = removal.DeletionMarkers.RemoveFiles(e.directory.fs, e.directory.path) // The manifest no longer names their replicas.
	}
	for _, replica := range r.replicas {
		replica.releaseFormerImage()
	}
	r.installReplicas(orphans)
	return nil
}

// installReplicas replaces the replicas of the engine, which may be read-only ones that are in use.
func (r *recovery) installReplicas(orphans []Orphan) {
	e, previousReplicas := r.Engine, r.ListReplicas()
	defer closeReplicas(previousReplicas)
	for _, previous := range previousReplicas {
		if replica := r.replicas[previous.identity.FileID]; replica != nil {
			replica.inheritState(previous)
			replica.Grow(previous.GetSizeBytes())
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.journal, e.orphans = r.next, orphans
	e.replicas = make(map[ids.VMID]*Replica, len(r.replicas))
	for _, replica := range r.replicas {
		e.publishReplicaLocked(replica)
	}
}

// publishReplicaLocked follows the replay of replica. It requires e.mu.
func (e *Engine) publishReplicaLocked(replica *Replica) {
	replica.submitted.State, replica.submittedNumber = replica.state, replica.recordNumber
	replica.needsSalvage.Store(replica.state.NeedsSalvage())
	e.replicas[replica.GetDisk()] = replica
	if e.config.OnDamage != nil && replica.health.damagedCount.Load() > 0 {
		e.config.OnDamage() // An earlier call came before the replica could be looked up.
	}
}

func (r *recovery) recoverReplicas() error {
	// The manifest of a killed process may not be durable yet, and the next commit overwrites what its predecessor names.
	if err := r.directory.syncEntries(); err != nil && !r.next.isReadOnly {
		return err
	}
	version, encoded, err := r.readManifest()
	if err != nil {
		return err
	}
	if r.next.isReadOnly && version != formatVersion {
		return fmt.Errorf("a directory of format version %d cannot be opened without writes", version)
	}
	for index := range r.next.files {
		if r.next.files[index], err = r.directory.openStorageFile(getJournalName(uint64(index))); err != nil {
			return err
		}
	}
	stored := manifest{HasPlaintextJournal: version == 1}
	switch version {
	case 1:
		err = r.migrateVersion1(encoded)
	case formatVersion:
		if stored, err = wire.Decode[manifest](encoded); err == nil {
			err = r.loadReplicas(stored)
		}
	}
	if err != nil || r.next.isReadOnly {
		return err
	}
	if err := r.preservePendingFile(); err != nil {
		return err
	}
	replicas := slices.Collect(maps.Values(r.replicas))
	if stored.HasPlaintextJournal {
		if err := r.commitTables(replicas, manifest{Start: r.next.position, HasPlaintextJournal: true}); err != nil {
			return err
		}
		if err := r.eraseVersion1Journal(); err != nil {
			return err
		}
	}
	return r.commitTables(replicas, manifest{Start: r.next.position})
}

// readManifest returns version 0 for a new directory. It fails if replica files exist without a valid
// manifest, unless an operator has confirmed its loss.
func (r *recovery) readManifest() (version uint32, encoded []byte, err error) {
	data, err := r.directory.readFile(manifestName)
	switch {
	case err == nil:
		version, encoded, err = unpackManifest(data)
	case errors.Is(err, fs.ErrNotExist):
		// The first manifest is durable before the first replica is created.
		if orphans, listErr := r.directory.findOrphans(nil); len(orphans) == 0 {
			return 0, nil, listErr
		}
		if _, statErr := r.directory.fs.Stat(r.directory.getPath(lostManifestName)); statErr == nil {
			r.isManifestLost = true
			return 0, nil, nil
		}
	default:
		return 0, nil, err
	}
	if err != nil {
		err = fmt.Errorf("%w; the files are unchanged and may be the last copies of their disks, so keep them; "+
			"to start with them quarantined, see %s in docs/disks.md", err, lostManifestName)
	}
	return version, encoded, err
}

func (r *recovery) loadReplicas(stored manifest) error {
	log, err := r.readJournal(stored.Start)
	if err != nil {
		return err
	}
	for _, deleted := range r.unrecordedDeletions {
		log.deleted[deleted.FileID] = &deleted
	}
	for id, records := range log.records {
		if created := records[0].Created; created != nil && r.directory.isMarkedDeleted(*created) {
			log.deleted[id] = created
		}
	}
	for _, description := range stored.Replicas {
		if r.directory.isMarkedDeleted(description.Identity) {
			log.deleted[description.Identity.FileID] = &description.Identity
		}
		if log.deleted[description.Identity.FileID] != nil {
			continue
		}
		replica, err := r.openReplica(description.Identity, description.State)
		if err == nil {
			err = replica.loadTable(description)
		}
		if err != nil {
			return fmt.Errorf("load replica of disk %s: %w", description.Identity.Disk, err)
		}
	}
	return r.replayJournal(log)
}

func (r *recovery) openReplica(identity replicaIdentity, state State) (*Replica, error) {
	if err := identity.validateIdentity(); err != nil {
		return nil, err
	}
	replica := r.newReplica(r.next, identity, state)
	r.replicas[identity.FileID] = replica
	return replica, replica.openFiles(r.directory)
}

// loadTable makes all extents of a chunk damaged if neither it nor its reconstruction has the digest in the manifest.
func (r *Replica) loadTable(description manifestReplica) error {
	r.recordNumber, r.describedNumber = description.RecordNumber, description.RecordNumber
	if err := r.applyGrowthLocked(description.GrownBytes); err != nil { // No other goroutine has the replica.
		return err
	}
	lostRow, content := newUniformRow(entry{Stamp: r.state.Progress, State: stateDamaged}), new(page)
	_ = r.files.index.Prefetch(0, (1+2*r.files.chunkCount)*BlockSize) // It only merges the reads.
	for _, reference := range description.Chunks {
		if !isRangeValid(reference.Index, 1, int64(len(r.table.chunks))) {
			return fmt.Errorf("table chunk %d is not from 0 up to %d: %w", reference.Index, len(r.table.chunks), ErrInvalidArgument)
		}
	}
	for _, reference := range description.Chunks {
		err := r.files.readChunk(reference, content)
		isDamaged := err == nil && computeDigest(content) != reference.Digest
		if isDamaged {
			r.reportDamage(reference.Index * chunkRowCount)
			err = r.files.reconstructChunk(description, reference, content)
		}
		if err != nil {
			return err
		}
		isLost := isDamaged && computeDigest(content) != reference.Digest
		for extent := reference.Index * chunkRowCount; extent < min((reference.Index+1)*chunkRowCount, r.GetExtentCount()); extent++ {
			if isLost {
				r.table.setRow(extent, lostRow)
			} else {
				r.table.setRow(extent, decodeRow(content, extent))
			}
		}
		// A lost chunk keeps its reference until it changes, so it is valid again if the file is restored.
		r.table.chunks[reference.Index].reference, r.table.chunks[reference.Index].isDirty = reference, isDamaged && !isLost
	}
	return errors.Join(r.loadUndoLog(description.Undo), r.loadCopy(description.Copy), r.inspectTable(description.FileLengths))
}

// inspectTable reserves the used slots, and reports the extents that are damaged or reach beyond the
// end of a file that is shorter than its element of expectedLengths.
func (r *Replica) inspectTable(expectedLengths []int64) error {
	lengths, isTruncated := make(map[*storageFile]int64), make(map[*storageFile]bool)
	for number, file := range r.files.all {
		length, err := file.getLength()
		if err != nil {
			return err
		}
		lengths[file], isTruncated[file] = length, number < len(expectedLengths) && length < expectedLengths[number]
	}
	hasUnknownSlots := false
	for extent, value := range r.table.iterateRows(0, r.GetExtentCount()) {
		isDamaged := value.State == stateDamaged
		if value.Slot == noSlot {
			hasUnknownSlots = hasUnknownSlots || isDamaged
		} else {
			r.slots.reserveSlot(value.Slot)
			dataFile, slotOffset := r.files.locateSlot(value.Slot)
			pageFile, pageOffset := r.files.locatePage(value)
			isDamaged = isDamaged || isTruncated[dataFile] && slotOffset+slotBytes > lengths[dataFile] ||
				isTruncated[pageFile] && pageOffset+BlockSize > lengths[pageFile]
		}
		if isDamaged {
			r.reportDamage(extent)
		}
	}
	// The blocks of a lost chunk are somewhere in the files, and may be the last copy.
	for number, file := range r.files.data {
		for position := uint(0); hasUnknownSlots && int64(position)*slotBytes < lengths[file]; position++ {
			r.slots.reserveSlot(newSlotID(number, position, len(r.files.data)))
		}
	}
	return nil
}
