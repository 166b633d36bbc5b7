package multiraft

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"evac/internal/format/wire"
)

// A normal log entry is empty, or a type (1 byte), a request ID (8 bytes) and a command. A new
// format gets a new type, and a replica that meets an unknown type halts.
const (
	entryCommand = 1
	entryDestroy = 2

	entryHeaderBytes = 9
	// retainedEntryCount applied entries stay in memory so that a slow follower needs no snapshot.
	retainedEntryCount = 64
)

func encodeEntry(entryType byte, requestID uint64, command []byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{entryType}, requestID), command...)
}

// advanceState runs r until it waits for a message, a write or a tick.
func (r *replica) advanceState() {
	for r.isRunning() {
		r.processReady()
		r.advanceVerification()
		if !r.isActive() {
			return
		}
		r.processRequests()
		if r.isLeader() {
			r.advanceMembership()
			r.transferLeadershipIfNeeded()
		}
		if !r.raw.HasReady() {
			return
		}
	}
}

// processReady makes r.storage, r.leaderID and r.leadership current.
func (r *replica) processReady() {
	for r.isRunning() && r.raw.HasReady() {
		ready := r.raw.Ready()
		r.observeLeader()
		for _, state := range ready.ReadStates {
			r.confirmRead(binary.BigEndian.Uint64(state.RequestCtx), state.Index)
		}
		for _, m := range ready.Messages {
			switch m.GetType() {
			case pb.MsgStorageAppend:
				r.persistAppend(m, ready.MustSync)
			case pb.MsgStorageApply:
				r.applyEntries(m)
			case pb.MsgPreVote:
				r.awaitElectionSteps(m.GetTerm(), preVoteStepCount)
				r.sendRaftMessage(m)
			case pb.MsgVote:
				r.awaitVotes(m.GetTerm())
				// A candidate must not win a term that it could forget in a crash.
				r.deliverAfterWrite([]*pb.Message{m})
			case pb.MsgSnap:
				// The follower rejects the next append if the snapshot is lost.
				r.sendRaftMessage(m)
				r.raw.ReportSnapshot(m.GetTo(), raft.SnapshotFinish)
			default:
				r.sendRaftMessage(m)
			}
		}
	}
}

func (r *replica) persistAppend(m *pb.Message, mustSync bool) {
	w, s := r.node.pending, &r.storage
	if m.GetTerm() != 0 {
		s.replicaRecord.Term, s.Vote, s.Commit = m.GetTerm(), m.GetVote(), m.GetCommit()
	}
	if !raft.IsEmptySnap(m.GetSnapshot()) {
		received, err := decodeSnapshot(m.GetSnapshot().GetData())
		if err != nil {
			panic(err) // decodeBatch has decoded the same bytes.
		}
		s.tree, s.entries, s.compacted, s.Applied = newItemTree(received.Items), nil, received.Position, received.Position
		r.setConfiguration(received.Config)
		w.replaceReplica(r.group, s.replicaRecord, received.Items)
	}
	if entries := m.GetEntries(); len(entries) > 0 {
		previousLastIndex := s.getLastPosition().Index
		s.appendEntries(entries)
		for _, entry := range entries {
			w.setValue(encodeEntryKey(r.group, entry.GetIndex()), encodeProto(entry))
		}
		for index := s.getLastPosition().Index + 1; index <= previousLastIndex; index++ {
			w.deleteKey(encodeEntryKey(r.group, index))
		}
	}
	if m.GetTerm() != 0 {
		w.setReplicaRecord(r.group, s.replicaRecord)
	}
	w.mustSync = w.mustSync || mustSync
	r.deliverAfterWrite(m.GetResponses())
}

func (r *replica) deliverAfterWrite(messages []*pb.Message) {
	if len(messages) == 0 {
		return
	}
	r.node.runAfterWrite(func() {
		r.runGuarded(func() {
			for _, m := range messages {
				switch {
				case !r.isRunning():
				case m.GetTo() != r.id:
					r.sendRaftMessage(m)
				case !isVoteResponse(m) || r.canSupportCandidate(r.storage.getLastPosition()):
					r.stepMessage(m)
				}
			}
		})
	})
}

// stepMessage ignores the error of Step, which means that Raft dropped the message.
func (r *replica) stepMessage(m *pb.Message) { _ = r.raw.Step(m) }

// applyEntries writes the state and the applied index in one batch. The batch needs no sync,
// because the entries are durable until it is.
func (r *replica) applyEntries(m *pb.Message) {
	w, s := r.node.pending, &r.storage
	for _, entry := range m.GetEntries() {
		if entry.GetType() == pb.EntryNormal {
			r.applyNormalEntry(entry.GetData())
		} else {
			r.applyConfigurationEntry(entry)
		}
		if r.removed {
			return
		}
		s.Applied = getEntryPosition(entry)
		w.deleteKey(encodeEntryKey(r.group, entry.GetIndex()))
		w.setReplicaRecord(r.group, s.replicaRecord)
	}
	for _, response := range m.GetResponses() {
		r.stepMessage(response)
	}
	if len(s.entries) > 2*retainedEntryCount {
		s.truncateLog(retainedEntryCount)
	}
}

func (r *replica) applyNormalEntry(data []byte) {
	switch {
	case len(data) == 0:
	case len(data) >= entryHeaderBytes && data[0] == entryCommand:
		state, result, err := r.executeCommand(r.storage.tree, data[entryHeaderBytes:])
		if err == nil && len(state.writtenKeys) > 0 {
			r.storage.tree = state.tree
			for _, key := range state.writtenKeys {
				if value := state.Get(key); value != nil {
					r.node.pending.setValue(encodeStateKey(r.group, key), value)
				} else {
					r.node.pending.deleteKey(encodeStateKey(r.group, key))
				}
			}
		}
		r.completeProposal(binary.BigEndian.Uint64(data[1:]), result, err)
	case len(data) == entryHeaderBytes && data[0] == entryDestroy:
		if r.isLeader() {
			r.node.announceRemoval(r.group, r.storage.Config.listAllHosts())
		}
		r.removeDestroyed()
	default:
		panic(haltError{fmt.Errorf("log entry of %d bytes has unknown type %d", len(data), data[0])})
	}
}

// executeCommand applies command to a copy of tree.
func (r *replica) executeCommand(tree *itemTree, command []byte) (*State, []byte, error) {
	state := &State{tree: tree.Clone(), generation: GetGeneration(r.id), writable: true}
	result, err := callMachine(r.node.config.Machines[r.group.Kind].Apply, state, command)
	if errors.Is(err, wire.ErrUnknownFormat) {
		panic(haltError{err})
	}
	return state, result, err
}

// decodeConfigurationEntry returns the configuration in the context of a ConfChangeV2 entry.
func decodeConfigurationEntry(entry *pb.Entry) (configuration, error) {
	if entry.GetType() != pb.EntryConfChangeV2 {
		return configuration{}, errors.New("entry is not a configuration change")
	}
	change := &pb.ConfChangeV2{}
	if err := proto.Unmarshal(entry.GetData(), change); err != nil {
		return configuration{}, err
	}
	config, _, err := wire.DecodeVersioned[configuration](change.GetContext())
	return config, err
}

// applyConfigurationEntry skips an invalid change, as every other replica does.
func (r *replica) applyConfigurationEntry(entry *pb.Entry) {
	if r.isLeader() {
		r.leadership.changePending = false
	}
	previous := r.storage.Config
	next, err := decodeConfigurationEntry(entry)
	if err != nil {
		panic(haltError{err})
	}
	changes, err := previous.computeChanges(next)
	if err != nil {
		r.node.logger.Warn("skipped configuration change", "group", r.group, "index", entry.GetIndex(), "error", err)
		return
	}
	next.Position = getEntryPosition(entry)
	if r.isLeader() && next.isJoint() {
		r.node.logger.Debug("changing voters", "group", r.group, "from", next.listHosts(member.isOldVoter), "to", next.listHosts(member.isNewVoter))
	}
	if r.isReleasedBy(next) {
		r.removeFormerMember(next)
		return
	}
	// ApplyConfChange can create a snapshot, which must already contain this entry.
	r.storage.Applied = next.Position
	r.setConfiguration(next)
	r.node.pending.mustSync = true
	for _, change := range changes {
		r.raw.ApplyConfChange(change)
	}
	if hosts := previous.listHosts(func(m member) bool { return next.hasRemoved(m.ID) }); len(hosts) > 0 && r.isLeader() {
		r.node.announceRemoval(r.group, hosts)
	}
}

func (r *replica) setConfiguration(config configuration) {
	if r.storage.Config = config; !r.isSoleVoter() {
		r.inquiry = nil
	}
	r.storage.Ballots = r.storage.Ballots.dropRemoved(config)
	r.node.setWatchedHosts(r, config.listAllHosts())
	r.wakeReplica()
}

func (r *replica) isSettled() bool {
	return r.isActive() && r.verification == nil && r.isVoter() &&
		!slices.ContainsFunc(r.storage.getUnappliedEntries(), func(entry *pb.Entry) bool { return len(entry.GetData()) > 0 })
}
