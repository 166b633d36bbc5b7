package disklog

const (
	recordAnswerOfUnsealedMember mutation = "record-answer-of-unsealed-member"
	countAnswerBeforeItsHead     mutation = "count-recorded-answer-before-its-head"
	takeOverWithoutMember        mutation = "take-over-without-a-member"
	keepAnswersAfterChange       mutation = "keep-recorded-answers-after-change"
)

// recordedAnswer is what the record keeps of a member: no entry after head had reached it. With isFinal it has not restarted.
type recordedAnswer struct {
	head             stamp
	isKnown, isFinal bool
}

// listAnswerSteps lets a leader record the answer of a member, and forward its pending entries to any other host.
func (m *model) listAnswerSteps(s, next *state, hostIndex int, emit emitFunc) {
	h := &s.hosts[hostIndex]
	if s.budget.answers == 0 || s.record.isClosed || h.recordIncarnation == 0 {
		return
	}
	isFinal := h.incarnation == h.recordIncarnation
	if isFinal && s.record.attachedWriter == s.record.logWriter && m.mutation != recordAnswerOfUnsealedMember {
		return
	}
	for receiverIndex := range m.hostCount {
		if !s.hosts[receiverIndex].isRunning() {
			continue
		}
		*next = *s
		next.budget.answers--
		next.hosts[hostIndex].fence = max(h.fence, s.record.attachedWriter)
		next.hosts[hostIndex].answer = recordedAnswer{head: max(s.findHead(h), m.findMarkedHead(s, h)), isKnown: true, isFinal: isFinal}
		next.hosts[receiverIndex].storeEntries(h.pending & getWriterStamps(int(s.record.logWriter)))
		m.advanceRecordVersion(next)
		emit(next, describeStep("the record keeps the answer of host %d, whose entries host %d stores", hostIndex, receiverIndex))
	}
}

// findHead returns the last consecutive entry of h.
func (s *state) findHead(h *host) stamp {
	logWriter, head := int(s.record.logWriter), max(s.record.start, h.applied)
	for h.pending.hasStamp(getSuccessor(logWriter, head)) {
		head = getSuccessor(logWriter, head)
	}
	return head
}

// countRecordedAnswers counts the members that have given writerIndex no answer that counts, and whose recorded answer head includes.
func (m *model) countRecordedAnswers(s *state, writerIndex int, head stamp) (answerCount, trustedCount int) {
	for index := range m.hostCount {
		h := &s.hosts[index]
		if !h.answer.isKnown || head < h.answer.head && m.mutation != countAnswerBeforeItsHead {
			continue
		}
		if view := h.views[writerIndex]; !view.hasAnswered || head < view.markedHead {
			answerCount++
		}
		if h.answer.isFinal {
			trustedCount++
		}
	}
	return answerCount, trustedCount
}

func (s *state) clearAnswers() {
	for index := range s.hosts {
		s.hosts[index].answer = recordedAnswer{}
	}
}
