package multiraft

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// snapshot is the complete applied state of a group.
type snapshot struct {
	Position logPosition   `cbor:"1,keyasint"`
	Config   configuration `cbor:"2,keyasint"`
	Items    []item        `cbor:"3,keyasint"`
}

func (s snapshot) validateFields() error {
	if s.Position.Index < max(initialIndex, s.Config.Position.Index) || s.Position.Term == 0 {
		return fmt.Errorf("snapshot position %v is invalid for configuration %v", s.Position, s.Config.Position)
	}
	return s.Config.validateFields()
}

func (s snapshot) newReplicaRecord(id uint64) replicaRecord {
	return replicaRecord{ID: id, Term: s.Position.Term, Commit: s.Position.Index, Applied: s.Position, Config: s.Config}
}

func (s snapshot) getMetadata() *pb.SnapshotMetadata {
	return &pb.SnapshotMetadata{Index: new(s.Position.Index), Term: new(s.Position.Term), ConfState: s.Config.getConfState()}
}

// replicaStorage is the in-memory copy of a replica's log and state, and implements raft.Storage.
// It includes changes that are queued for writing. Applied entries exist only here, not on disk.
type replicaStorage struct {
	replicaRecord
	tree *itemTree
	// compacted is the position before entries[0].
	compacted logPosition
	entries   []*pb.Entry
	// snapshotBytes is the size of the last result of Snapshot.
	snapshotBytes int
}

func getEntryPosition(entry *pb.Entry) logPosition {
	return logPosition{Term: entry.GetTerm(), Index: entry.GetIndex()}
}

func (s *replicaStorage) getLastPosition() logPosition {
	if len(s.entries) == 0 {
		return s.compacted
	}
	return getEntryPosition(s.entries[len(s.entries)-1])
}

func (s *replicaStorage) getUnappliedEntries() []*pb.Entry {
	return s.entries[s.Applied.Index-s.compacted.Index:]
}

// appendEntries replaces the suffix of the log that starts at entries[0].
func (s *replicaStorage) appendEntries(entries []*pb.Entry) {
	if keepCount := int(entries[0].GetIndex() - s.compacted.Index - 1); keepCount < len(s.entries) {
		s.entries = slices.Clone(s.entries[:keepCount])
	}
	s.entries = append(s.entries, entries...)
}

// truncateLog discards all but the last keepCount applied entries.
func (s *replicaStorage) truncateLog(keepCount int) {
	if dropCount := int(s.Applied.Index-s.compacted.Index) - keepCount; dropCount > 0 {
		s.compacted = getEntryPosition(s.entries[dropCount-1])
		s.entries = append([]*pb.Entry(nil), s.entries[dropCount:]...)
	}
}

func (s *replicaStorage) createSnapshot() snapshot {
	return snapshot{Position: s.Applied, Config: s.Config, Items: listItems(s.tree)}
}

func (s *replicaStorage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(s.replicaRecord.Term), Vote: new(s.Vote), Commit: new(s.Commit)}, s.Config.getConfState(), nil
}

func (s *replicaStorage) Entries(low, high, maxBytes uint64) ([]*pb.Entry, error) {
	if low <= s.compacted.Index {
		return nil, raft.ErrCompacted
	}
	if high > s.getLastPosition().Index+1 {
		return nil, raft.ErrUnavailable
	}
	entries := s.entries[low-s.compacted.Index-1 : high-s.compacted.Index-1]
	var totalBytes uint64
	for index, entry := range entries {
		if totalBytes += uint64(len(entry.GetData())); index > 0 && totalBytes > maxBytes {
			return slices.Clip(entries[:index]), nil
		}
	}
	return slices.Clip(entries), nil
}

func (s *replicaStorage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.compacted.Index:
		return 0, raft.ErrCompacted
	case index == s.compacted.Index:
		return s.compacted.Term, nil
	case index > s.getLastPosition().Index:
		return 0, raft.ErrUnavailable
	}
	return s.entries[index-s.compacted.Index-1].GetTerm(), nil
}

func (s *replicaStorage) LastIndex() (uint64, error)  { return s.getLastPosition().Index, nil }
func (s *replicaStorage) FirstIndex() (uint64, error) { return s.compacted.Index + 1, nil }

// Snapshot returns the current state, so the snapshot always names the newest learners.
func (s *replicaStorage) Snapshot() (*pb.Snapshot, error) {
	current := s.createSnapshot()
	data := encodeSnapshot(current)
	s.snapshotBytes = len(data)
	return &pb.Snapshot{Data: data, Metadata: current.getMetadata()}, nil
}
