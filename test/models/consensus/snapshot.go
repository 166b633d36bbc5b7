package consensus

// Snapshots add three things to a log that is never compacted. Any member can create a missing replica
// from one. A rollback can return a host to before its replica existed. And a voter can learn a
// committed configuration that no log of its reporters shows, from a snapshot or a tombstone.

func (v *voter) hasReplica() bool { return v.phase != uncreated && v.phase != lost }

func (s *state) isCommitted(position uint8) bool {
	for _, last := range s.committed {
		if s.containsEntry(last, position) {
			return true
		}
	}
	return false
}

// addSnapshotSteps creates the voter's replica at any committed position, however old.
func (m *model) addSnapshotSteps(s *state, out *successors, index uint8) {
	for position := range entriesPerTerm * (m.maxTerm + 1) {
		if !s.isCommitted(position) {
			continue
		}
		n := &out.copyState().voters[index]
		n.term, n.last = position/entriesPerTerm, position
		if n.phase == uncreated || m.trustsSnapshot {
			n.phase = verified
		} else {
			n.phase = readingTerms
		}
		out.addStep("%c is created from a snapshot at entry %d", getName(index), position)
	}
}

func addReplicaLossStep(out *successors, index uint8) {
	next := out.copyState()
	next.rollBackVoter(index, 0, 0)
	next.voters[index].phase = lost
	out.addStep("%c restarts, rolled back to before its replica existed", getName(index))
}
