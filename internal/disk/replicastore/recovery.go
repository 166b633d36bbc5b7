package replicastore

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
)

// recoverState replays the journal, writes a checkpoint and installs new replicas and a journal.
func (e *Engine) recoverState() (err error) {
	replicas := make(map[uint64]*Replica)
	next := &journal{
		salt:            ids.New[uint64](),
		segmentBytes:    e.config.SegmentBytes,
		syncs:           &e.syncs,
		wake:            make(chan struct{}, 1),
		completions:     new(sync.WaitGroup),
		checkpointEnded: make(chan struct{}),
	}
	close(next.checkpointEnded)
	next.writeCheckpoint = func(segment uint64) error { return e.writeCheckpoint(e.ListReplicas(), next.salt, segment) }
	defer func() {
		if err == nil {
			return
		}
		for _, replica := range replicas {
			replica.closeFile(err)
		}
		for _, file := range next.files {
			if file != nil {
				err = errors.Join(err, file.Close())
			}
		}
	}()

	stored, err := e.readManifest()
	if err != nil {
		return err
	}
	for index := range next.files {
		if next.files[index], err = e.directory.openFile(getJournalName(uint64(index))); err != nil {
			return err
		}
		// A killed process leaves unsynced records, which must be durable before they are applied.
		if err := next.files[index].SyncData(); err != nil {
			return err
		}
	}
	for _, description := range stored.Replicas {
		if err := e.loadReplica(replicas, next, description); err != nil {
			return err
		}
	}
	for _, segment := range []uint64{stored.Segment, stored.Segment + 1} {
		length, err := e.replaySegment(replicas, next, segment, stored.Salt)
		if err != nil {
			return fmt.Errorf("replay journal segment %d: %w", segment, err)
		}
		// Only a full segment has a successor. After a damaged frame, later records would give a
		// replica a progress that its blocks do not have; without them it is merely behind its peers.
		if length < stored.SegmentBytes {
			break
		}
	}
	if err := e.writeCheckpoint(slices.Collect(maps.Values(replicas)), next.salt, next.segment); err != nil {
		return err
	}
	if err := e.removeUnreferencedFiles(replicas); err != nil {
		return err
	}

	e.mu.Lock()
	defer e.mu.Unlock()
	e.journal = next
	e.replicas = make(map[ids.VMID]*Replica, len(replicas))
	for _, replica := range replicas {
		e.replicas[replica.disk] = replica
	}
	return nil
}

// readManifest fails if replica files exist without a valid manifest. They cannot be used, but may be
// the last copies, so only the operator removes them.
func (e *Engine) readManifest() (stored manifest, err error) {
	data, err := e.directory.readFile(manifestName)
	switch {
	case err == nil:
		stored, err = decodeManifest(data)
	case errors.Is(err, fs.ErrNotExist):
		// The first manifest is durable before the first replica is created.
		names, listErr := e.directory.fs.List(e.directory.path)
		if listErr != nil || !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, replicaNamePrefix) }) {
			return stored, listErr
		}
	default:
		return stored, err
	}
	if err != nil {
		return stored, fmt.Errorf("%w; if the disks have copies on other hosts, remove this directory and restart", err)
	}
	return stored, nil
}

// loadReplica opens a replica of the manifest, unless its file is missing or truncated.
func (e *Engine) loadReplica(replicas map[uint64]*Replica, journal *journal, description manifestReplica) error {
	name := getReplicaName(description.FileID)
	info, err := e.directory.fs.Stat(e.directory.getPath(name))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil // The replica was deleted after the checkpoint.
	case err != nil:
		return err
	case info.Size() < description.Length:
		e.config.Logger.Error("discarding truncated replica file", "disk", description.Disk,
			"length", info.Size(), "expected_length", description.Length)
		return nil
	}
	file, err := e.directory.openFile(name)
	if err != nil {
		return err
	}
	replica := e.newReplica(journal, description.FileID, description.Disk, description.SizeBytes)
	replica.blocks = blockFile{file: file, allocated: description.Allocated, length: description.Length}
	replica.status.State, replica.tail = description.State, description.Tail
	replicas[description.FileID] = replica
	return nil
}

// replaySegment returns the length of the valid frames.
func (e *Engine) replaySegment(replicas map[uint64]*Replica, journal *journal, segment, salt uint64) (length int64, err error) {
	data, err := e.directory.readFile(getJournalName(segment))
	if err != nil {
		return 0, err
	}
	for _, payload := range splitFrames(data, salt+segment) {
		length += int64(frameHeaderSize + len(payload))
		change, err := wire.Decode[mutation](payload)
		if err != nil {
			return 0, err
		}
		replica := replicas[change.FileID]
		if replica == nil {
			if change.Kind != mutationCreate {
				continue // A later record deletes the replica.
			}
			replica = e.newReplica(journal, change.FileID, change.Disk, change.SizeBytes)
			replicas[change.FileID] = replica
		}
		if err := validateBlocks(change.Blocks, replica.sizeBytes); err != nil {
			return 0, err
		}
		if err := replica.applyMutation(change, nil); err != nil {
			return 0, err
		}
		if change.Kind == mutationDelete {
			delete(replicas, change.FileID)
		}
	}
	return length, nil
}

// writeCheckpoint requires that every record before segment has been applied to replicas.
func (e *Engine) writeCheckpoint(replicas []*Replica, salt, segment uint64) error {
	content := manifest{Salt: salt, Segment: segment, SegmentBytes: e.config.SegmentBytes}
	for _, replica := range replicas {
		description, exists, err := replica.syncFile()
		if err != nil {
			return fmt.Errorf("sync replica of disk %s: %w", replica.disk, err)
		}
		if exists {
			content.Replicas = append(content.Replicas, description)
		}
	}
	if err := e.directory.replaceFile(manifestName, encodeManifest(content)); err != nil {
		return fmt.Errorf("write manifest: %w", err)
	}
	return nil
}

func (e *Engine) removeUnreferencedFiles(replicas map[uint64]*Replica) error {
	names, err := e.directory.fs.List(e.directory.path)
	if err != nil {
		return err
	}
	isReferenced := make(map[string]bool, len(replicas))
	for fileID := range replicas {
		isReferenced[getReplicaName(fileID)] = true
	}
	for _, name := range names {
		if strings.HasPrefix(name, replicaNamePrefix) && !isReferenced[name] {
			if err := e.directory.removeFile(name); err != nil {
				return err
			}
		}
	}
	return nil
}
