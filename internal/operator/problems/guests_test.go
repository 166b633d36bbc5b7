package problems_test

import (
	"testing"
	"time"

	"evac/internal/cluster/membership"
	"evac/internal/control/hostcontrol"
	"evac/internal/operator/clusterstate"
	"evac/internal/operator/problems"
)

func TestUnreadyGuestHasOneProblem(t *testing.T) {
	member := membership.Member{ID: 1, Name: "host-1", Role: membership.RoleAgent}
	status := hostcontrol.Status{UnreadyGuests: []hostcontrol.UnreadyGuest{{VM: "a", BootFailure: "boot", UnpassedProbe: "probe"}, {VM: "b", UnpassedProbe: "probe"}}}
	snapshot := clusterstate.Snapshot{Time: time.Now(), Members: membership.NewStatic().Join(member), Hosts: []clusterstate.Host{{Member: member, IsReachable: true, Status: status}}}
	actual := ""
	for _, problem := range problems.ListProblems(&snapshot) {
		if problem.SubjectType == problems.SubjectVM {
			actual += string(problem.Kind) + " " + problem.Subject + " " + problem.Cause + ";"
		}
	}
	if expected := "vm_not_booted a boot;probe_not_passed b probe;"; actual != expected {
		t.Errorf("the problems are %q, expected %q", actual, expected)
	}
}
