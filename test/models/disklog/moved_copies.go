package disklog

const countNonmemberAsEvidence mutation = "count-nonmember-as-evidence"

// listMovedCopySteps lets the files of a host, which may be a member, return under a host ID that the record does not list.
// The record has lost that host, and the copy is deleted on evidence of its own. A salvageable orphan is the same case.
func (m *model) listMovedCopySteps(s, next *state, hostIndex int, emit emitFunc) {
	if s.budget.moves == 0 || m.countReplacingCopies(s, hostIndex) < 2 {
		return
	}
	*next = *s
	next.budget.moves--
	next.destructiveFaultCount++
	next.eraseHost(hostIndex)
	next.hosts[hostIndex].isLost = true
	next.hasDeletedLastCopy = m.canProveCurrentValue(s) && !m.canProveCurrentValue(next)
	emit(next, describeStep("the files of host %d return under another ID, and are deleted", hostIndex))
}

// hasLaterWrites reports whether h has those of required that follow the log's start, or has been sent every committed one.
func (m *model) hasLaterWrites(s *state, h *host, required stampSet) bool {
	if s.record.isClosed || h.recordIncarnation == h.incarnation || m.mutation == countNonmemberAsEvidence {
		required &= makeInterval(0, h.applied)
	}
	return (h.coverage | s.checkpoint.coverage).hasAll(required &^ makeInterval(0, s.record.start))
}
