package problems_test

import (
	"slices"
	"strings"
	"testing"

	"evac/internal/cluster/membership"
	"evac/internal/operator/clusterstate"
	"evac/internal/operator/problems"
	"evac/internal/route/gateway"
)

// findGatewayProblem returns a problem without a subject if a snapshot with one gateway has none of kind.
func findGatewayProblem(snapshot clusterstate.Snapshot, stats gateway.Stats, kind problems.Kind) problems.Problem {
	member := membership.Member{ID: 1, Name: "gateway-0", Role: membership.RoleGateway}
	snapshot.Members, snapshot.Hosts = membership.NewStatic().Join(member), []clusterstate.Host{{Member: member, IsReachable: true, Gateway: stats}}
	listed := append(problems.ListProblems(&snapshot), problems.Problem{Definition: problems.Definition{Kind: kind}})
	return listed[slices.IndexFunc(listed, func(problem problems.Problem) bool { return problem.Kind == kind })]
}

func TestGatewayWithoutExpiryFilterIsAProblem(t *testing.T) {
	for failure, expectedSubject := range map[string]string{"": "", "operation not permitted": "gateway-0"} {
		problem := findGatewayProblem(clusterstate.Snapshot{}, gateway.Stats{ExpiryFilterFailure: failure}, problems.KindExpiryFilterMissing)
		if problem.Subject != expectedSubject || !strings.Contains(problem.Cause, failure) {
			t.Errorf("the failure %q gives %+v, expected the subject %q", failure, problem, expectedSubject)
		}
	}
}
