package checker

import (
	"fmt"
	"testing"

	"evac/internal/testing/drill/history"
)

func TestFailedQueryIsOneProblem(t *testing.T) {
	for name, omitAnswer := range map[string]func(*history.FinalState){
		"listing": func(s *history.FinalState) { s.VMs, s.Unread.Listing = nil, true },
		"VM":      func(s *history.FinalState) { s.VMs, s.Unread.VMs = nil, []string{testVM, "01"} },
		"owner":   func(s *history.FinalState) { s.Hosts, s.Unread.Hosts = s.Hosts[1:], []string{"b"} },
		"holder":  func(s *history.FinalState) { s.Hosts, s.Unread.Hosts = s.Hosts[:2], []string{"d"} },
		"status":  func(s *history.FinalState) { s.Cluster.CatalogShardCount, s.Unread.Cluster = 16, true },
		"usages":  func(s *history.FinalState) { s.Usages, s.Unread.Usages = nil, true },
	} {
		state := newTestRun().Final
		state.Errors = []string{name}
		omitAnswer(state)
		if problems := ListConvergenceProblems(3, state); len(problems) != 1 {
			t.Errorf("without the answer about the %s the problems are %q, expected only the failed query", name, problems)
		}
	}
}

func TestFailedQueryHidesNoLeakOfAnotherVM(t *testing.T) {
	state := newTestRun().Final
	state.Unread.VMs, state.Hosts[1].StandbyCopies = []string{"02"}, []string{"02", "03"}
	if problems := ListConvergenceProblems(3, state); len(problems) != 1 {
		t.Errorf("the problems are %q, expected only the standby copy of VM 03", problems)
	}
}

func TestDegradedHostMayKeepReplicasAndVotes(t *testing.T) {
	state := newTestRun().Final
	state.Hosts[2].State = hostStateDegraded
	state.Hosts = append(state.Hosts, history.HostStatus{Host: "e", State: hostStateReady, DiskBytes: 1 << 30})
	state.Usages = append(state.Usages, history.HostUsage{Host: "e"})
	if problems := ListConvergenceProblems(3, state); len(problems) != 0 {
		t.Errorf("the problems are %q, expected none", problems)
	}
}

func TestReportKeepsEveryViolation(t *testing.T) {
	r := newTestRun()
	for index := range 2 * maxMessagesPerPromise {
		r.Final.Errors = append(r.Final.Errors, fmt.Sprint("timeout ", index))
	}
	for _, promise := range Check(r.History).Promises {
		if promise.Name == PromiseConvergence && len(promise.Violations) != len(r.Final.Errors) {
			t.Errorf("the report has %d violations of convergence, expected %d", len(promise.Violations), len(r.Final.Errors))
		}
	}
}
