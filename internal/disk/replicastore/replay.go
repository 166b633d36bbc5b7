package replicastore

import (
	"fmt"

	"evac/internal/base/ids"
)

// journalLog is the content of the journal from the start that the manifest names.
type journalLog struct {
	start   journalPosition
	records map[fileID][]*record
	deleted map[fileID]*replicaIdentity
	// lastCreated has the latest replica that the journal creates for each disk.
	lastCreated map[ids.VMID]fileID
	// hasLostFrames reports that a frame which had been synced is missing.
	hasLostFrames bool
	// hasInvalidFrame has the replicas that a frame with a wrong checksum appears to name.
	hasInvalidFrame map[fileID]bool
	// missingFrameCount counts the frame numbers before the last valid frame that have no valid frame.
	missingFrameCount int
	// hasFrameAfterLoss has the replicas with a valid frame after the last of those numbers.
	hasFrameAfterLoss map[fileID]bool
	// endsWithInvalidFrame has the replicas whose last frame is invalid and precedes a valid one.
	endsWithInvalidFrame map[fileID]bool
	// files has the content of the two segments.
	files [2][]byte
}

func (r *recovery) readJournal(start journalPosition) (*journalLog, error) {
	log := &journalLog{
		start: start, records: map[fileID][]*record{}, deleted: map[fileID]*replicaIdentity{},
		lastCreated: map[ids.VMID]fileID{}, hasInvalidFrame: map[fileID]bool{},
	}
	var frames []frame
	for index := range uint64(len(log.files)) {
		var err error
		if log.files[index], err = r.directory.readJournalFile(getJournalName(start.Segment + index)); err != nil {
			return nil, err
		}
		frames = append(frames, splitFrames(log.files[index], start.Salt+start.Segment+index)...)
	}
	log.hasLostFrames = hasLostFrames(frames, start.FrameCount)
	log.locateMissingFrames(frames)
	for _, f := range frames {
		if f.isInvalid {
			log.hasInvalidFrame[f.fileID] = true
			continue
		}
		decoded, err := decodeRecord(f.payload)
		if err != nil {
			return nil, fmt.Errorf("journal frame %d: %w", f.number, err)
		}
		log.records[f.fileID] = append(log.records[f.fileID], decoded)
		if decoded.Deleted != nil {
			log.deleted[f.fileID] = decoded.Deleted
		} else if decoded.Created != nil {
			log.lastCreated[decoded.Created.Disk] = f.fileID
		}
	}
	return log, nil
}

func (l *journalLog) locateMissingFrames(frames []frame) {
	l.hasFrameAfterLoss, l.endsWithInvalidFrame = map[fileID]bool{}, map[fileID]bool{}
	for len(frames) > 0 && frames[len(frames)-1].isInvalid {
		frames = frames[:len(frames)-1]
	}
	nextNumber := l.start.FrameCount
	for _, f := range frames {
		if l.endsWithInvalidFrame[f.fileID] = f.isInvalid; f.isInvalid || f.number < nextNumber {
			continue
		}
		if f.number > nextNumber {
			l.missingFrameCount += int(f.number - nextNumber)
			clear(l.hasFrameAfterLoss)
		}
		l.hasFrameAfterLoss[f.fileID], nextNumber = true, f.number+1
	}
}

// hasUnattributedLoss reports whether a lost frame is neither named by its header nor missing between two records of one of
// replicas, which have not been replayed. It may then be the last record of any replica.
func (l *journalLog) hasUnattributedLoss(replicas map[fileID]*Replica) bool {
	attributedCount := 0
	for id, replica := range replicas {
		if l.endsWithInvalidFrame[id] {
			attributedCount++
		}
		number := replica.recordNumber
		for _, next := range l.records[id] {
			if next.Number > number {
				attributedCount, number = attributedCount+int(next.Number-number-1), next.Number
			}
		}
	}
	return l.hasLostFrames && attributedCount != l.missingFrameCount
}

// replayJournal applies the records of each replica up to the first missing one, so a damaged frame
// affects only the replica that it belongs to, if that is known.
func (r *recovery) replayJournal(log *journalLog) error {
	for index := 0; index < len(log.files) && log.hasLostFrames; index++ {
		segment := log.start.Segment + uint64(index)
		if err := r.preserveJournal(segment, log.start.Salt+segment, log.files[index]); err != nil {
			return err
		}
	}
	for id, records := range log.records {
		var err error
		switch deleted := log.deleted[id]; {
		case deleted != nil:
			if !r.next.isReadOnly {
				err = r.directory.resumeDeletion(id, deleted.Disk)
			}
		case r.replicas[id] == nil && records[0].Created != nil:
			_, err = r.openReplica(*records[0].Created, records[0].State)
		}
		if err != nil {
			return err
		}
	}
	hasUnattributedLoss := log.hasUnattributedLoss(r.replicas)
	for id, replica := range r.replicas {
		hasGap, err := replica.replayRecords(log.records[id])
		if err != nil {
			return fmt.Errorf("replay journal of disk %s: %w", replica.GetDisk(), err)
		}
		hasLostRecords, mayLackRecords := log.hasLostFrames && (hasGap || log.hasInvalidFrame[id]), hasUnattributedLoss && !log.hasFrameAfterLoss[id]
		if c := replica.copy.Load(); c != nil {
			c.reportReplay(hasLostRecords || mayLackRecords)
		} else if mayLackRecords && !hasLostRecords {
			r.config.Logger.Error("replica may have lost its last journal records", "disk", replica.GetDisk(), "progress", replica.state.Progress)
			replica.state.MayLackRecords = true
		} else if hasLostRecords || mayLackRecords {
			// The replica may lack acknowledged writes, so it must not serve before a resync.
			r.config.Logger.Error("replica has lost journal records", "disk", replica.GetDisk(), "progress", replica.state.Progress)
			replica.state.Rebuilding, replica.state.HasLostRecords = true, replica.state.HasLostRecords || !replica.state.Rebuilding
			replica.state.IsFollowingChain = false
		}
	}
	r.dropSupersededReplicas(log)
	return nil
}

// dropSupersededReplicas makes a replica an orphan if the journal has lost its deletion but has the
// creation of a successor.
func (r *recovery) dropSupersededReplicas(log *journalLog) {
	for id, replica := range r.replicas {
		if successor, exists := log.lastCreated[replica.GetDisk()]; exists && successor != id {
			replica.closeFiles(ErrNotFound)
			delete(r.replicas, id)
		}
	}
}

func (r *Replica) replayRecords(records []*record) (hasGap bool, err error) {
	// A replayed small write must not get a slot that holds the extent of a later record.
	for _, replayed := range records {
		for _, change := range replayed.Rows {
			if replayed.Number > r.recordNumber {
				r.slots.reserveSlot(change.Row.Slot)
			}
		}
	}
	for _, replayed := range records {
		switch {
		case replayed.Number <= r.recordNumber:
			continue
		case replayed.Number > r.recordNumber+1:
			// A salvage must not take the preserved records for later ones of the same numbers.
			r.recordNumber = records[len(records)-1].Number
			return true, nil
		}
		if err := replayed.validateRecord(max(r.getBlockCount(), replayed.GrownBytes/BlockSize)); err != nil {
			return false, err
		}
		skippedRows, err := r.applyRecordLocked(replayed) // No other goroutine has the replica.
		if err != nil {
			return false, err
		}
		for _, skipped := range skippedRows {
			if err := r.invalidateReplacedBlocks(skipped); err != nil {
				return false, err
			}
		}
		r.retireSlots(skippedRows)
	}
	return false, nil
}

// invalidateReplacedBlocks takes a copied row whose condition has failed in a replay. In a damaged extent
// that condition may have held before, so the blocks that the row replaced must not count as current.
func (r *Replica) invalidateReplacedBlocks(skipped rowChange) error {
	if r.table.getRow(skipped.Extent).State != stateDamaged {
		return nil
	}
	copied := extentView{extent: skipped.Extent, row: skipped.Row}
	if err := r.loadPageForChange(&copied); err != nil {
		return err
	}
	return r.modifyPageLocked(skipped.Extent, func(content *page, _ slotID) error {
		for index, end := r.getExtentBounds(skipped.Extent); index < end; index++ {
			stored, replacement := content.getEntry(index), copied.page.getEntry(index)
			isLater := skipped.Row.Stamp.IsBefore(stored.Stamp) && !stored.Stamp.IsBefore(r.state.First)
			if stored != replacement && !isLater {
				content.setEntry(index, entry{Stamp: replacement.Stamp, State: stateDamaged})
			}
		}
		return nil
	})
}
