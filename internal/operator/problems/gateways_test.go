package problems_test

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"evac/internal/cluster/catalog"
	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/cluster/membership"
	"evac/internal/operator/clusterstate"
	"evac/internal/operator/problems"
	"evac/internal/route/gateway"
	"evac/internal/route/gateway/poolclaim"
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

func TestPoolsWithoutAGatewayAndFailingHooksAreProblems(t *testing.T) {
	pools, _ := addresspool.SplitPrefix(netip.MustParsePrefix("10.200.0.0/24"), "a")
	for _, test := range []struct {
		status          poolclaim.Status
		kind            problems.Kind
		expectedSubject string
	}{
		{poolclaim.Status{Served: pools.MergeRanges()}, problems.KindPoolWithoutGateway, ""},
		{poolclaim.Status{Served: pools[:2].MergeRanges()}, problems.KindPoolWithoutGateway, "10.200.0.128/26"},
		{poolclaim.Status{}, problems.KindPoolHookFailing, ""},
		{poolclaim.Status{HookFailure: "access denied"}, problems.KindPoolHookFailing, "gateway-0"},
	} {
		if problem := findGatewayProblem(clusterstate.Snapshot{AddressPools: pools}, gateway.Stats{Pools: test.status}, test.kind); problem.Subject != test.expectedSubject {
			t.Errorf("the status %+v gives %+v, expected the subject %q", test.status, problem, test.expectedSubject)
		}
	}
}

func TestDegradedGatewayIsAProblem(t *testing.T) {
	for reason, expected := range map[string]string{"its link is down": "gateway-0", "": ""} {
		if problem := findGatewayProblem(clusterstate.Snapshot{}, gateway.Stats{Pools: poolclaim.Status{Degradation: reason}}, problems.KindGatewayDegraded); problem.Subject != expected {
			t.Errorf("with the degradation %q, the problem has the subject %q, expected %q", reason, problem.Subject, expected)
		}
	}
}

func TestVMWithoutItsPublicAddressIsAProblem(t *testing.T) {
	pools, _ := addresspool.SplitPrefix(netip.MustParsePrefix("10.200.0.0/26"), "a")
	pools[0].PublicAddress, pools[0].GatewayAddress = netip.MustParseAddr("203.0.113.7"), netip.MustParseAddr("203.0.113.7")
	for address, expected := range map[string]string{"10.200.0.5": "", "10.200.1.5": "lobby"} {
		snapshot, entry := clusterstate.Snapshot{AddressPools: pools}, catalog.Entry{State: catalog.EntryActive}
		entry.Record.Spec.Name, entry.Record.Spec.HasOutboundNAT, entry.Record.Address = "lobby", true, netip.MustParseAddr(address)
		snapshot.Shards[0].Entries = []catalog.Entry{entry}
		if problem := findGatewayProblem(snapshot, gateway.Stats{}, problems.KindVMWithoutEndpoint); problem.Subject != expected {
			t.Errorf("at address %s, the problem has the subject %q, expected %q", address, problem.Subject, expected)
		}
	}
}
