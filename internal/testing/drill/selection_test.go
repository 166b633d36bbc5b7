package drill

import (
	"slices"
	"testing"

	evacv1 "evac/api/evac/v1"
	"evac/internal/testing/drill/scenario"
)

// newTestRunner returns a runner without a cluster. Host a-1 is under notice and b-1 has crashed.
func newTestRunner() *runner {
	return &runner{nodes: []*node{
		{name: "a-0", zone: "a", isRunning: true},
		{name: "a-1", zone: "a", isRunning: true, notice: &notice{}},
		{name: "a-2", zone: "a", isGone: true},
		{name: "b-0", zone: "b", isRunning: true},
		{name: "b-1", zone: "b"},
		{name: "c-0", zone: "c", isRunning: true},
		{name: "gateway-0", isGateway: true, isRunning: true},
	}}
}

func newTestStep(seed uint64, action scenario.Action, selector scenario.Selector) *step {
	return newSteps(&scenario.Plan{Seed: seed, Steps: []scenario.Step{{Event: scenario.Event{Action: action, Hosts: selector}}}})[0]
}

func TestCandidatesDependOnActionAndSelector(t *testing.T) {
	for _, test := range []struct {
		action   scenario.Action
		selector scenario.Selector
		expected []string
	}{
		{scenario.ActionCrash, scenario.Selector{Role: scenario.RoleAny}, []string{"a-0", "a-1", "b-0", "c-0"}},
		{scenario.ActionCrash, scenario.Selector{Role: scenario.RoleGateway}, []string{"gateway-0"}},
		{scenario.ActionRevoke, scenario.Selector{Role: scenario.RoleAny, Zone: "a"}, []string{"a-0"}},
		{scenario.ActionRestart, scenario.Selector{Role: scenario.RoleAny}, []string{"b-1"}},
		{scenario.ActionRestart, scenario.Selector{Role: scenario.RoleAny, Zone: "a"}, []string{"a-0", "a-1"}},
	} {
		candidates, err := newTestRunner().listCandidates(t.Context(), newTestStep(1, test.action, test.selector))
		if err != nil || !slices.Equal(getNames(candidates), test.expected) {
			t.Errorf("%s %+v: got %q and error %v, expected %q", test.action, test.selector, getNames(candidates), err, test.expected)
		}
	}
}

func TestPickNodesFollowsTheSeed(t *testing.T) {
	nodes := newTestRunner().nodes
	distinctPicks := map[string]bool{}
	for seed := range uint64(20) {
		pickName := func() string {
			return pickNodes(newTestStep(seed, scenario.ActionCrash, scenario.Selector{Count: 1}), nodes, nil)[0].name
		}
		first, second := pickName(), pickName()
		if distinctPicks[first] = true; first != second {
			t.Fatalf("seed %d picked %s and then %s", seed, first, second)
		}
	}
	if len(distinctPicks) < 3 {
		t.Errorf("20 seeds picked only %v", distinctPicks)
	}
}

func TestWaiterPicksOneNewTargetPerMigration(t *testing.T) {
	r := newTestRunner()
	waiter := &phaseWaiter{step: newTestStep(1, scenario.ActionRevoke, scenario.Selector{Role: scenario.RoleMigrationTarget, Count: 2})}
	for _, test := range []struct {
		target                 string
		isTriggered, isRemoved bool
	}{{"a-1", false, false}, {"b-0", true, false}, {"b-0", false, false}, {"c-0", true, true}} {
		_, isTriggered := r.matchWaiterLocked(waiter, &evacv1.Migration{Source: "a-0", Target: test.target})
		if isTriggered != test.isTriggered || waiter.isRemoved != test.isRemoved {
			t.Fatalf("got triggered %t and removed %t, expected %+v", isTriggered, waiter.isRemoved, test)
		}
	}
	if picked := getNames(waiter.step.picked); !slices.Equal(picked, []string{"b-0", "c-0"}) {
		t.Errorf("picked %q", picked)
	}
}

func TestWaiterWithKnownHostsIgnoresOtherMigrations(t *testing.T) {
	r := newTestRunner()
	waiter := &phaseWaiter{step: newTestStep(1, scenario.ActionCrash, scenario.Selector{Role: scenario.RoleAny}), candidates: r.nodes[:1]}
	if _, isTriggered := r.matchWaiterLocked(waiter, &evacv1.Migration{Vm: "x-0", Source: "a-1", Target: "b-0"}); isTriggered {
		t.Error("a migration between other hosts triggered the step")
	}
	if nodes, _ := r.matchWaiterLocked(waiter, &evacv1.Migration{Vm: "x-0", Source: "a-1", Target: "a-0"}); len(nodes) != 1 {
		t.Errorf("a migration to the selected host picked %q", getNames(nodes))
	}
}

func TestShortPhaseTriggersOnlyWhileHeld(t *testing.T) {
	const linkBytesPerSecond = 1000
	for _, test := range []struct {
		phase            scenario.Phase
		remainingBytes   int64
		isHeld, expected bool
	}{
		{scenario.PhasePrecopy, 1000, false, true}, {scenario.PhasePrecopy, 10, false, false},
		{scenario.PhaseCutover, 1000, false, false}, {scenario.PhaseCutover, 0, true, true},
	} {
		migration := &evacv1.Migration{Phase: migrationPhases[test.phase], RemainingBytes: test.remainingBytes, Held: test.isHeld}
		if isInPhase(migration, test.phase, linkBytesPerSecond) != test.expected || isInPhase(migration, scenario.PhasePostcopy, linkBytesPerSecond) {
			t.Errorf("wrong result for %+v", test)
		}
	}
}
