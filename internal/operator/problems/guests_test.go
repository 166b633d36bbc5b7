package problems_test

import (
	"slices"
	"testing"
	"time"

	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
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

func TestOnlyACloudHostThatEmulatesAGuestIsAProblem(t *testing.T) {
	for _, test := range []struct {
		isInCloud   bool
		accelerator string
		cpuCount    int
		expected    bool
	}{{true, "tcg", 1, true}, {false, "tcg", 1, false}, {true, "kvm", 1, false}, {true, "tcg", 0, false}} {
		member, status := membership.Member{ID: 1, Name: "host-1", Role: membership.RoleAgent}, hostcontrol.Status{IsInCloud: test.isInCloud}
		status.Load.Memory.CPU = placement.CPULoad{UsedCount: test.cpuCount, Host: &vmrecord.HostPlatform{Platform: vmrecord.Platform{Accelerator: test.accelerator}}}
		snapshot := clusterstate.Snapshot{Time: time.Now(), Members: membership.NewStatic().Join(member), Hosts: []clusterstate.Host{{Member: member, IsReachable: true, Status: status}}}
		actual := slices.ContainsFunc(problems.ListProblems(&snapshot), func(problem problems.Problem) bool { return problem.Kind == problems.KindGuestsEmulated })
		if actual != test.expected {
			t.Errorf("%+v: the problem is reported: %v", test, actual)
		}
	}
}
