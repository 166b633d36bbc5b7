package consensus

import "math/bits"

// Configuration 2k is voterSets[k], and configuration 2k+1 is the joint one of voterSets[k] and
// voterSets[k+1]. As in etcd, a configuration takes effect when its entry is applied.

func isJoint(configuration uint8) bool { return configuration%2 == 1 }

func (m *model) hasMembershipChange() bool { return len(m.voterSets) > 1 }

func (m *model) getLastConfiguration() uint8 { return uint8(2 * (len(m.voterSets) - 1)) }

func (m *model) getHalves(configuration uint8) [2]uint8 {
	return [2]uint8{m.voterSets[configuration/2], m.voterSets[(configuration+1)/2]}
}

func (m *model) getVoterCount() uint8 {
	var union uint8
	for _, set := range m.voterSets {
		union |= set
	}
	if m.hasCopy {
		return uint8(bits.Len8(union)) + 1
	}
	return uint8(bits.Len8(union))
}

// getMemberships has bit k set if the voter is in voterSets[k].
func (m *model) getMemberships(index uint8) (memberships uint8) {
	for setIndex, set := range m.voterSets {
		memberships |= set >> m.getMemberIndex(index) & 1 << setIndex
	}
	return memberships
}

func (m *model) isQuorum(set, configuration uint8) bool {
	for _, half := range m.getHalves(configuration) {
		if bits.OnesCount8(m.convertToMembers(set)&half) <= bits.OnesCount8(half)/2 {
			return false
		}
	}
	return true
}

func (m *model) isVoter(index, configuration uint8) bool {
	halves := m.getHalves(configuration)
	return hasMember(halves[0]|halves[1], m.getMemberIndex(index))
}

// areEnoughReporters reports whether reporters are a majority of each half, or all of it but the voter.
func (m *model) areEnoughReporters(index, reporters, configuration uint8) bool {
	for _, half := range m.getHalves(configuration) {
		requiredCount := min(bits.OnesCount8(half)/2+1, bits.OnesCount8(half&^(1<<m.getMemberIndex(index))))
		if m.needsOneReportFewer {
			requiredCount--
		}
		if bits.OnesCount8(m.convertToMembers(reporters)&half) < requiredCount {
			return false
		}
	}
	return true
}

func (s *state) getCommittedConfiguration() (configuration uint8) {
	for _, position := range s.committed {
		configuration = max(configuration, s.configurations[position])
	}
	return configuration
}

// getAppliedRange returns the configurations that a voter whose log ends at last may have applied. It
// has applied every configuration in its log except, possibly, the last.
func (s *state) getAppliedRange(last uint8) (lowest, highest uint8) {
	appended := s.configurations[last]
	return max(appended, 1) - 1, min(appended, s.getCommittedConfiguration())
}
