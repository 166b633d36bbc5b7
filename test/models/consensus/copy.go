package consensus

// A copy is a second process that starts from an image of one voter, the original, while that keeps running. It has the last index
// of state.voters, and counts as the original in every quorum. voter.hasBallot stands for the ballot that verifies the copy.

// originalIndex is that of voter B.
const originalIndex = 1

func (m *model) isCopy(index uint8) bool     { return m.hasCopy && index == m.getVoterCount()-1 }
func (m *model) isOriginal(index uint8) bool { return m.hasCopy && index == originalIndex }

// getMemberIndex returns the index that the voter has in the voter sets.
func (m *model) getMemberIndex(index uint8) uint8 {
	if m.isCopy(index) {
		return originalIndex
	}
	return index
}

// convertToMembers applies getMemberIndex to a set.
func (m *model) convertToMembers(set uint8) uint8 {
	if m.hasCopy && hasMember(set, m.getVoterCount()-1) {
		set |= 1 << originalIndex
	}
	return set
}

// addCopySteps starts the copy from the initial or the current state of the original.
func (m *model) addCopySteps(s *state, out *successors) {
	if !m.hasCopy || s.hasStartedCopy || s.hasRolledBackVoter() {
		return
	}
	for _, image := range []voter{{}, s.voters[originalIndex]} {
		next := out.copyState()
		next.hasStartedCopy = true
		next.voters[m.getVoterCount()-1] = voter{term: image.term, last: image.last, phase: readingTerms, isRolledBack: true}
		out.addStep("%c starts as a copy of B with term %d and entry %d", getName(m.getVoterCount()-1), image.term, image.last)
	}
}

func (s *state) hasRolledBackVoter() bool {
	for index := range s.voters {
		if s.voters[index].isRolledBack {
			return true
		}
	}
	return false
}

// storeBallot stops the original. Any other voter forgets what it has counted.
func (m *model) storeBallot(s *state, index uint8) {
	switch v := &s.voters[index]; {
	case v.hasBallot:
	case m.isOriginal(index):
		s.removeVoter(index)
	default:
		if v.hasBallot = true; !m.keepsRoleAfterBallot {
			s.resetRole(index)
		}
		if !m.countsDisplacedReport {
			v.reporters &^= 1 << originalIndex
			v.reportedPositions[originalIndex] = 0
		}
	}
}

// deliverBallot gives the recipient the ballot of a message, if that has it, and reports whether the recipient still runs.
func (m *model) deliverBallot(s *state, hasBallot bool, recipient uint8) bool {
	if hasBallot && !m.keepsBallotAtReporters {
		m.storeBallot(s, recipient)
	}
	return s.voters[recipient].phase != dead
}

// canCountResponse delivers the response of sender, and reports whether the recipient counts it.
func (m *model) canCountResponse(s *state, sender, recipient uint8) bool {
	isDisplaced := m.isOriginal(sender) && s.voters[recipient].hasBallot || m.isOriginal(recipient) && s.voters[sender].hasBallot
	return m.deliverBallot(s, s.voters[sender].hasBallot, recipient) && s.voters[recipient].role != follower && !isDisplaced
}

// dropDisplacedReporter returns reporters without the original if they, or the voter that they answer, have the ballot.
func (m *model) dropDisplacedReporter(s *state, index, reporters uint8) uint8 {
	for other := range m.getVoterCount() {
		if hasMember(reporters|1<<index, other) && s.voters[other].hasBallot && !m.countsDisplacedReport {
			return reporters &^ (1 << originalIndex)
		}
	}
	return reporters
}
