package disklog

import "math/bits"

// checkLimit reports whether the writer may commit entry, which all members have. If it may not, it raises its limit.
func (m *model) checkLimit(s, next *state, writerIndex int, entry stamp, emit emitFunc) bool {
	w := &s.writers[writerIndex]
	if isLimited := w.isLimited || w.isLimitProposed && m.mutation != ignoreProposedLimit; !isLimited || entry <= w.limit {
		return true
	}
	if int(s.record.attachedWriter) == writerIndex || m.mutation == raiseLimitAfterAttachment {
		*next = *s
		next.writers[writerIndex].limit = entry
		emit(next, describeStep("the record raises the commit limit of writer %d to %d", writerIndex, int(entry)))
	}
	return false
}

// spendLimit reports whether a log of the given members may get a commit limit.
func (s *state) spendLimit(members int) bool {
	if s.budget.limits == 0 || bits.OnesCount(uint(members)) < 2 {
		return false
	}
	s.budget.limits--
	return true
}

// getMembers returns the members in the record, as a bit mask.
func (s *state) getMembers() (members int) {
	for index := range s.hosts {
		if s.hosts[index].recordIncarnation != 0 {
			members |= 1 << index
		}
	}
	return members
}

// isTrusted reports whether h knows of every committed entry: it is a member that has not restarted, or has all up to the commit limit.
func (m *model) isTrusted(s *state, h *host) bool {
	hasReachedLimit := s.findHead(h) >= s.writers[s.record.logWriter].limit || m.mutation == trustMemberBeforeLimit
	return h.incarnation == h.recordIncarnation || s.record.isLimited && hasReachedLimit
}
