package consensus

// Violations.
const (
	twoLeaders     = "two leaders in one term"
	lostEntry      = "a leader lacks a committed entry"
	termRegression = "a verified voter is below a term that it once had"
	noRecovery     = "no leader can be elected"
)

func (m *model) findViolation(s *state) string {
	if s.hasTwoLeaders {
		return twoLeaders
	}
	for term, position := range s.committed {
		for _, last := range s.leaderLast[term+1:] {
			if last != 0 && !s.containsEntry(last, position) {
				return lostEntry
			}
		}
		for index := range m.getVoterCount() {
			if m.predictsElection && !s.containsEntry(s.voters[index].last, position) && m.mayWinElection(s, index) {
				return lostEntry
			}
		}
	}
	// This lemma of the implemented rule justifies omitting vote requests from a candidate's earlier boot.
	for index := range s.voters {
		if v := &s.voters[index]; v.phase == verified && v.term < v.forgottenTerm && m.variant == (variant{}) && !m.hasMembershipChange() && !m.hasCopy {
			return termRegression
		}
	}
	if m.checksRecovery && !m.canRecover(*s) {
		return noRecovery
	}
	return ""
}

// hasVotes reports whether a candidate wins a term that is higher than every other.
func (m *model) hasVotes(s *state, candidateIndex, configuration uint8) bool {
	var votes uint8
	for index := range m.getVoterCount() {
		if s.voters[index].phase == verified && m.canSupportLog(s, index, s.voters[candidateIndex].last) {
			votes |= 1 << index
		}
	}
	return hasMember(votes, candidateIndex) && m.isVoter(candidateIndex, configuration) && m.isQuorum(votes, configuration)
}

// mayWinElection is hasVotes for any configuration that the candidate may have applied.
func (m *model) mayWinElection(s *state, candidateIndex uint8) bool {
	lowest, highest := s.getAppliedRange(s.voters[candidateIndex].last)
	return m.hasVotes(s, candidateIndex, lowest) || m.hasVotes(s, candidateIndex, highest)
}

// canRecover reports whether, without further faults or a bound on terms, the live voters can
// finish their verification and elect a leader. Candidates catch up with terms as in plain Raft.
func (m *model) canRecover(s state) bool {
	for range 2 {
		for index := range m.getVoterCount() {
			if v := &s.voters[index]; v.phase != dead && (v.phase != verified || v.reporters != 0) {
				if v.phase == readingTerms {
					v.fenceTerm = s.highestSentTerm + 1
				}
				m.collectReports(&s, index, m.listAvailableReporters(&s, index))
			}
		}
	}
	for index := range m.getVoterCount() {
		if configuration, _ := s.getAppliedRange(s.voters[index].last); m.hasVotes(&s, index, configuration) {
			return true
		}
	}
	return false
}
