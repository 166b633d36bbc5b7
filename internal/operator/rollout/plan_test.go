package rollout

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// memberKinds has a letter for each state. Upper case is outdated.
var memberKinds = map[rune]Member{
	'R': {IsOutdated: true, ShouldRun: true, Availability: Ready},
	'D': {IsOutdated: true, ShouldRun: true, Availability: Down},
	'U': {IsOutdated: true, ShouldRun: true, Availability: Unknown},
	'S': {IsOutdated: true, Availability: Down},
	'r': {ShouldRun: true, Availability: Ready},
	'd': {ShouldRun: true, Availability: Down},
	's': {Availability: Down},
	'*': {IsUpdating: true, ShouldRun: true, Availability: Ready},
	'!': {HasFailed: true, ShouldRun: true, Availability: Ready},
}

func parseMembers(text string) (members []Member) {
	for index, letter := range text {
		member := memberKinds[letter]
		member.Name = fmt.Sprint(index)
		members = append(members, member)
	}
	return members
}

func TestComputePlan(t *testing.T) {
	for _, test := range []struct {
		members                         string
		maxUnavailable, readySurgeCount int
		evacuatingHost, expected        string
	}{
		{"RRRR", 3, 0, "", "begin 0"},
		{"*RRR", 3, 0, "", "wait"},
		{"dRRR", 3, 0, "", "begin 1"},
		{"sRRR", 3, 0, "", "begin 1"},
		{"rRRRR", 3, 0, "", "begin 1 2 3"},
		{"r*RRR", 3, 0, "", "begin 2 3"},
		{"rdRRR", 2, 0, "", "begin 2"},
		{"rdRRR", 1, 0, "", "stalled"},
		{"rRRDD", 1, 0, "", "begin 3"},
		{"rRRSD", 3, 0, "", "begin 3 4 1"},
		{"rRU", 1, 0, "", "begin 2"},
		{"rUU", 1, 0, "", "stalled"},
		{"sSSS", 2, 0, "", "begin 1 2"},
		{"RRRR", 0, 2, "", "begin 0 1"},
		{"RRRR", 0, 0, "", "stalled"},
		{"rRRR", 1, 0, "a1", "wait"},
		{"r!*R", 3, 0, "", "wait"},
		{"r!rR", 3, 0, "", "finished"},
		{"rr*", 1, 0, "", "wait"},
		{"rdr", 1, 0, "a1", "finished"},
	} {
		plan, actual := ComputePlan(Policy{MaxUnavailable: test.maxUnavailable}, Observation{parseMembers(test.members), test.readySurgeCount, test.evacuatingHost, nil}), "wait"
		switch {
		case plan.IsFinished:
			actual = "finished"
		case plan.IsStalled:
			actual = "stalled"
		case len(plan.Begin) > 0:
			actual = "begin " + strings.Join(plan.Begin, " ")
		}
		if actual != test.expected {
			t.Errorf("%+v: the plan is %q", test, actual)
		}
	}
}

func TestNoPlanTakesAServingVMBeyondTheLimit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		members := parseMembers(rapid.StringMatching(`[RRRDUSrrds*]{1,12}`).Draw(t, "members"))
		policy, surgeCount := Policy{MaxUnavailable: rapid.IntRange(0, 5).Draw(t, "limit")}, rapid.IntRange(0, 2).Draw(t, "surge")
		plan := ComputePlan(policy, Observation{Members: members, ReadySurgeCount: surgeCount})
		unavailableCount, takesServingVM := 0, false
		for _, member := range members {
			begins := slices.Contains(plan.Begin, member.Name)
			if begins && !member.IsOutdated {
				t.Fatalf("member %+v begins", member)
			} else if member.ShouldRun && (begins || member.IsUpdating || member.Availability != Ready) {
				unavailableCount++
			}
			takesServingVM = takesServingVM || begins && member.ShouldRun && member.Availability != Down
		}
		if takesServingVM && unavailableCount > policy.MaxUnavailable+surgeCount {
			t.Fatalf("the plan %+v leaves %d members unavailable", plan, unavailableCount)
		}
	})
}
