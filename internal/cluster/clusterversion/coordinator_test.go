package clusterversion

import (
	"testing"
	"time"

	"evac/internal/cluster/membership"
	"evac/internal/format/version"
)

func TestPlanRaisesOnlyWhatEveryMemberHasSupportedForTheWindow(t *testing.T) {
	now := time.Unix(1_000_000, 0)
	windowEnd := now.Add(DefaultDowngradeWindow)
	pending, due := State{2, 3, now.Add(time.Second)}, State{2, 3, now}
	for name, test := range map[string]struct {
		state       State
		maxVersions []version.Number
		canRaise    bool
		expected    State
	}{
		"data of version 1":          {State{}, []version.Number{3, 3}, true, State{Current: 2}},
		"converted members":          {State{Current: 1}, []version.Number{3, 3}, false, State{Current: 2}},
		"one old member":             {State{Current: 2}, []version.Number{3, 2, 3}, true, State{Current: 2}},
		"last member upgraded":       {State{Current: 2}, []version.Number{3, 4}, true, State{2, 3, windowEnd}},
		"within the window":          {pending, []version.Number{3, 3}, true, pending},
		"end of the window":          {due, []version.Number{3, 3}, true, State{Current: 3}},
		"new leader":                 {due, []version.Number{3}, false, due},
		"downgrade":                  {due, []version.Number{3, 2}, true, State{Current: 2}},
		"partial downgrade":          {State{2, 4, now}, []version.Number{4, 3}, true, State{2, 3, windowEnd}},
		"second upgrade in a window": {due, []version.Number{4, 4}, true, State{Current: 3}},
		"old member after the raise": {State{Current: 3}, []version.Number{3, 2}, true, State{Current: 3}},
	} {
		var members []membership.Member
		for _, maxVersion := range test.maxVersions {
			members = append(members, membership.Member{Versions: version.Range{Min: 2, Max: maxVersion}})
		}
		if actual := (Coordinator{}).planUpgrade(test.state, members, now, test.canRaise); actual != test.expected {
			t.Errorf("%s: the next state is %+v, expected %+v", name, actual, test.expected)
		}
	}
}
