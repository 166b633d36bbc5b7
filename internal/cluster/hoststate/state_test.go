package hoststate

import (
	"testing"
	"time"

	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
)

var testTime = time.Unix(1_000_000, 0)

// sources is one combination of the flags of gossip and heartbeats.
type sources struct {
	member membership.Member
	status liveness.Status
}

// listSources returns every combination that hosts can publish, with gossip and heartbeats of any two moments.
func listSources() (combinations []sources) {
	statuses := []liveness.Status{
		{}, {Incarnation: 1}, {Incarnation: 1, Leaving: true},
		{Incarnation: 1, Leaving: true, Deadline: testTime}, {Incarnation: 1, Leaving: true, Deadline: testTime, HasDrainTimeout: true},
	}
	for bits := range 1 << 8 {
		isSet := func(index int) bool { return bits>>index&1 != 0 }
		member := membership.Member{
			Role: membership.Role(bits & 1), Alive: isSet(1), Leaving: isSet(2), Cordoned: isSet(3), LastResort: isSet(4),
			Conditions: membership.ConditionSet(bits >> 5 & 1), IsDrainAdvisory: isSet(6), IsUnfitVoter: isSet(7),
		}
		if member.IsDrainAdvisory && !member.Leaving {
			continue
		}
		for _, status := range statuses {
			for reachability := range Failed + 1 {
				status.Suspect, status.Failed = reachability >= Suspect, reachability == Failed
				combinations = append(combinations, sources{member, status})
			}
		}
	}
	return combinations
}

func (s sources) isUsableByGossip() bool {
	return s.member.Role == membership.RoleAgent && s.member.Alive && !s.member.Leaving && !s.member.Cordoned
}

func (s sources) isLeavingByLatestSource() bool {
	return s.status.Leaving || s.status.Incarnation == 0 && s.member.Leaving
}

// heartbeatsOverrideGossip reports whether the heartbeats show a failure, or another departure than gossip.
func (s sources) heartbeatsOverrideGossip() bool {
	return s.status.Failed || s.isLeavingByLatestSource() != s.member.Leaving || s.member.IsDrainAdvisory && !s.status.Deadline.IsZero()
}

// TestPredicatesMatchFlagFormulas compares each predicate with its formula over the raw flags. A formula that reads
// only gossip applies unless the heartbeats override it; TestMergePrefersHeartbeats has those cases.
func TestPredicatesMatchFlagFormulas(t *testing.T) {
	for _, row := range []struct {
		name            string
		predicate       func(State) bool
		formula         func(sources) bool
		readsOnlyGossip bool
	}{
		{"CanHoldReplica", State.CanHoldReplica, sources.isUsableByGossip, true},
		{"IsPreferred", State.IsPreferred, func(s sources) bool { return s.isUsableByGossip() && !s.member.LastResort }, true},
		{"CanVote", State.CanVote, func(s sources) bool { return s.isUsableByGossip() && !s.member.IsUnfitVoter }, true},
		{"CanHostVM", State.CanHostVM, func(s sources) bool {
			s.member.Leaving = s.member.Leaving && !s.member.IsDrainAdvisory
			return s.isUsableByGossip()
		}, true},
		{"IsStayingAgent", State.IsStayingAgent, func(s sources) bool {
			s.member.Cordoned = false
			return s.isUsableByGossip()
		}, true},
		{"WillEnd", State.WillEnd, func(s sources) bool {
			return s.isLeavingByLatestSource() && (!s.member.IsDrainAdvisory || !s.status.Deadline.IsZero())
		}, false},
		{"IsLeaving", State.IsLeaving, sources.isLeavingByLatestSource, false},
		{"IsStable", State.IsStable, func(s sources) bool { return !s.isLeavingByLatestSource() && !s.status.Failed }, false},
		{"HasDeadline", State.HasDeadline, func(s sources) bool { return !s.status.Deadline.IsZero() }, false},
		{"IsSuspect", State.IsSuspect, func(s sources) bool { return s.status.Suspect }, false},
		{"IsDegraded", State.IsDegraded, func(s sources) bool { return s.member.Conditions != 0 }, false},
	} {
		for _, s := range listSources() {
			state := Merge(s.member, s.status)
			if row.readsOnlyGossip && s.heartbeatsOverrideGossip() {
				state = FromGossip(s.member)
			}
			if actual, expected := row.predicate(state), row.formula(s); actual != expected {
				t.Fatalf("%s of %+v is %t, expected %t", row.name, s, actual, expected)
			}
		}
	}
}

func TestMergePrefersHeartbeats(t *testing.T) {
	staying, leaving := membership.Member{Alive: true}, membership.Member{Alive: true, Leaving: true}
	advisory := membership.Member{Alive: true, Leaving: true, IsDrainAdvisory: true}
	for name, row := range map[string]struct {
		sources
		canHostVM, canHoldReplica bool
	}{
		"notice before its gossip":     {sources{staying, liveness.Status{Incarnation: 1, Leaving: true, Deadline: testTime}}, false, false},
		"uncordon before its gossip":   {sources{leaving, liveness.Status{Incarnation: 1}}, true, true},
		"watch without a heartbeat":    {sources{leaving, liveness.Status{}}, false, false},
		"crash before its gossip":      {sources{staying, liveness.Status{Suspect: true, Failed: true}}, false, false},
		"advisory drain":               {sources{advisory, liveness.Status{Incarnation: 1, Leaving: true}}, true, false},
		"notice during advisory drain": {sources{advisory, liveness.Status{Incarnation: 1, Leaving: true, Deadline: testTime}}, false, false},
	} {
		state := Merge(row.member, row.status)
		if state.CanHostVM() != row.canHostVM || state.CanHoldReplica() != row.canHoldReplica || state.CanVote() != row.canHoldReplica {
			t.Errorf("%s: state %+v, expected CanHostVM %t, and CanHoldReplica and CanVote %t", name, state, row.canHostVM, row.canHoldReplica)
		}
	}
}

func TestOutlastsOrdersHostsByRemainingLifetime(t *testing.T) {
	terminate := func(notice time.Duration) State { return State{Departure: Terminating, Deadline: testTime.Add(notice)} }
	// The states of one rank differ by at most the margin.
	ranks := [][]State{
		{{Reachability: Failed}, terminate(-time.Minute), terminate(time.Second)},
		{terminate(30 * time.Second), terminate(31 * time.Second)},
		{terminate(24 * time.Hour)},
		{{Departure: Draining}, {Departure: AdvisoryDrain}},
		{{}, {Reachability: Suspect}, {isCordoned: true}},
	}
	for rank, states := range ranks {
		for otherRank, others := range ranks {
			for _, state := range states {
				for _, other := range others {
					if actual := state.Outlasts(other, time.Second, testTime); actual != (rank > otherRank) {
						t.Errorf("%+v outlasts %+v: %t, expected %t", state, other, actual, !actual)
					}
				}
			}
		}
	}
}

func TestReportCarriesStateAcrossClocks(t *testing.T) {
	const clockOffset = time.Hour
	for _, s := range listSources() {
		expected := Merge(s.member, s.status)
		if !expected.IsRunningAgent() || expected.IsSuspect() {
			continue
		}
		actual := FromReport(expected.BuildReport(testTime.Add(-time.Minute)), testTime.Add(clockOffset-time.Minute))
		if expected.HasDeadline() {
			expected.Deadline = expected.Deadline.Add(clockOffset)
		}
		if actual != expected {
			t.Fatalf("the report yields %+v, expected %+v", actual, expected)
		}
	}
}
