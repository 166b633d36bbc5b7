package problems_test

import (
	"slices"
	"testing"
	"time"

	"evac/internal/cluster/membership"
	"evac/internal/operator/clusterstate"
	"evac/internal/operator/problems"
)

func TestCloudHostWithoutANoticeSourceIsAProblem(t *testing.T) {
	for cloud, expected := range map[string]bool{"AWS": true, "": false} {
		member := membership.Member{ID: 1, Name: "host-1", Role: membership.RoleAgent, LacksNoticeSource: true, UnpolledCloud: cloud}
		snapshot := clusterstate.Snapshot{Time: time.Now(), Members: membership.NewStatic().Join(member), Hosts: []clusterstate.Host{{Member: member, IsReachable: true}}}
		actual := slices.ContainsFunc(problems.ListProblems(&snapshot), func(problem problems.Problem) bool { return problem.Kind == problems.KindNoticeSourceMissing })
		if actual != expected {
			t.Errorf("with cloud %q the problem is reported: %v, expected %v", cloud, actual, expected)
		}
	}
}
