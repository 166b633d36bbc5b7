package disklog

const ignoreSummarizedBlocks mutation = "ignore-summarized-blocks"

// listSummarySteps lets a host cover the committed entries up to a commit limit if each that writes the observed block is overwritten
// there. The record's summary names those entries. Other blocks are not observed, so the model does not wait for them.
func (m *model) listSummarySteps(s, next *state, hostIndex int, emit emitFunc) {
	h := &s.hosts[hostIndex]
	for writerIndex := range s.writers {
		missing := getWriterStamps(writerIndex) & makeInterval(0, min(s.writers[writerIndex].limit, h.applied)) &^ h.coverage
		isOverwritten := (missing&s.blockWrites).getHighest() <= h.blockStamp || m.mutation == ignoreSummarizedBlocks
		if s.budget.summaries > 0 && missing != 0 && isOverwritten {
			*next = *s
			next.budget.summaries--
			next.hosts[hostIndex].coverage |= missing
			emit(next, describeStep("host %d covers the summarized entries of writer %d", hostIndex, writerIndex))
		}
	}
}
