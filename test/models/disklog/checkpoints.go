package disklog

const removeBesideOlderCheckpoint mutation = "remove-beside-older-checkpoint"

// listCheckpointSteps lets any host extend the latest checkpoint, or merge it like another copy. A checkpoint counts for a
// deletion, and not for a trim.
func (m *model) listCheckpointSteps(s, next *state, hostIndex int, emit emitFunc) {
	h, latest := &s.hosts[hostIndex], s.checkpoint.coverage.getHighest()
	isCovered := h.coverage.hasAll(makeInterval(latest, h.applied)) || m.mutation == uploadWithHole
	hasLaterBlock := h.blockStamp > h.applied && m.mutation != uploadWithLaterBlock
	if s.budget.checkpoints > 0 && h.applied > latest && isCovered && !hasLaterBlock {
		*next = *s
		next.budget.checkpoints--
		next.checkpoint = copyMessage{makeInterval(0, h.applied), max(s.checkpoint.blockStamp, h.blockStamp)}
		emit(next, describeStep("host %d uploads a checkpoint at %d", hostIndex, int(h.applied)))
	}
	if !h.coverage.hasAll(s.checkpoint.coverage) {
		*next = *s
		fetcher := &next.hosts[hostIndex]
		if fetcher.blockStamp = max(h.blockStamp, s.checkpoint.blockStamp); m.mutation == fetchOverwritesLaterStamp {
			fetcher.blockStamp = s.checkpoint.blockStamp
		}
		fetcher.coverage |= s.checkpoint.coverage
		emit(next, describeStep("host %d merges the checkpoint", hostIndex))
	}
}

// isCheckpointExact reports whether the latest checkpoint is the disk as of its stamp.
func (s *state) isCheckpointExact() bool {
	return s.checkpoint.blockStamp == (s.committed & s.blockWrites & s.checkpoint.coverage).getHighest()
}

// hasHistory reports whether h has applied every write up to the log's start, alone or with the latest checkpoint.
func (m *model) hasHistory(s *state, h *host) bool {
	isBackedByAnyCheckpoint := m.mutation == removeBesideOlderCheckpoint && s.checkpoint.coverage != 0
	return (h.coverage | s.checkpoint.coverage).hasAll(makeInterval(0, s.record.start)) || isBackedByAnyCheckpoint
}
