package disklog

const ignoreEntryMark mutation = "ignore-entry-mark"

// listRestoreSteps replaces only the volume of a host, by an empty one or one without the last entry. Its marks remain, so any number of
// hosts may do that beside the one rollback.
func (m *model) listRestoreSteps(s, next *state, hostIndex int, emit emitFunc) {
	if s.budget.restores == 0 {
		return
	}
	*next = *s
	h := &next.hosts[hostIndex]
	next.budget.restores--
	next.destructiveFaultCount++
	h.incarnation, h.fence = h.incarnation+1, 0
	if h.pending != 0 {
		h.pending &^= h.pending.getHighest().toSet()
		emit(next, describeStep("host %d restarts with a volume that lacks its last entry", hostIndex))
	}
	h.storage = storage{marked: h.marked}
	emit(next, describeStep("host %d restarts with an empty volume", hostIndex))
}

// findMarkedHead returns the last consecutive entry that the marks of h name if its volume ends earlier, and otherwise zero.
func (m *model) findMarkedHead(s *state, h *host) stamp {
	if head := s.findHead(&host{storage: storage{pending: h.marked}}); head > s.findHead(h) && m.mutation != ignoreEntryMark {
		return head
	}
	return 0
}

// countUnreachedAnswers counts the members that have answered writerIndex, and whose marks name an entry after head.
func (m *model) countUnreachedAnswers(s *state, writerIndex int, head stamp) (count int) {
	for index := range m.hostCount {
		if head < s.hosts[index].views[writerIndex].markedHead {
			count++
		}
	}
	return count
}
