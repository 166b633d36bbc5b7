package consensus

import (
	"fmt"
	"hash/maphash"
	"slices"
)

// searchResult describes an exhaustive search unless it has a violation.
type searchResult struct {
	stateCount int
	violation  string
	trace      []string
}

// successors collects the successors of one state.
type successors struct {
	current        *state
	next           state
	states         []state
	labels         []string
	includesLabels bool
}

// copyState returns a copy of the expanded state, which is valid until the next call.
func (s *successors) copyState() *state {
	s.next = *s.current
	return &s.next
}

// addStep records the latest result of copyState as a successor.
func (s *successors) addStep(format string, arguments ...uint8) {
	s.states = append(s.states, s.next)
	if s.includesLabels {
		values := make([]any, len(arguments))
		for index, argument := range arguments {
			values[index] = argument
		}
		s.labels = append(s.labels, fmt.Sprintf(format, values...))
	}
}

func (s *successors) expandState(m *model, current *state) {
	s.current, s.states, s.labels = current, s.states[:0], s.labels[:0]
	m.addSteps(current, s)
}

var fingerprintSeed = maphash.MakeSeed()

// computeFingerprint normalizes s. Only fingerprints are stored, so a search of n states omits one
// with a probability of about n*n / 2^65.
func (m *model) computeFingerprint(s *state) uint64 {
	m.normalizeState(s)
	return maphash.Comparable(fingerprintSeed, *s)
}

// searchStates visits every reachable state, or stops at a violation with a shortest trace.
func (m *model) searchStates() searchResult {
	frontier := []state{m.createInitialState()}
	initial := m.computeFingerprint(&frontier[0])
	parents := map[uint64]uint64{initial: initial}
	var out successors
	for len(frontier) > 0 {
		var nextFrontier []state
		for index := range frontier {
			parent := maphash.Comparable(fingerprintSeed, frontier[index])
			out.expandState(m, &frontier[index])
			for stepIndex := range out.states {
				next := &out.states[stepIndex]
				fingerprint := m.computeFingerprint(next)
				if _, isVisited := parents[fingerprint]; isVisited {
					continue
				}
				parents[fingerprint], nextFrontier = parent, append(nextFrontier, *next)
				if violation := m.findViolation(next); violation != "" {
					return searchResult{len(parents), violation, m.buildTrace(parents, fingerprint)}
				}
			}
		}
		frontier = nextFrontier
	}
	return searchResult{stateCount: len(parents)}
}

// buildTrace replays the path to the state last without normalization, so that names are stable.
func (m *model) buildTrace(parents map[uint64]uint64, last uint64) (trace []string) {
	var path []uint64
	for ; parents[last] != last; last = parents[last] {
		path = append(path, last)
	}
	current, out := m.createInitialState(), successors{includesLabels: true}
	for _, fingerprint := range slices.Backward(path) {
		out.expandState(m, &current)
		index := slices.IndexFunc(out.states, func(next state) bool { return m.computeFingerprint(&next) == fingerprint })
		if index < 0 {
			return append(trace, "(truncated: normalizeState is not canonical for the next state)")
		}
		current, trace = out.states[index], append(trace, out.labels[index])
	}
	return trace
}
