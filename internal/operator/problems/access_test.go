package problems_test

import (
	"slices"
	"testing"
	"time"

	"evac/internal/cluster/membership"
	"evac/internal/network/pki"
	"evac/internal/operator/clusterstate"
	"evac/internal/operator/problems"
)

func TestLastJoinTokenIsReportedBeforeItExpires(t *testing.T) {
	const day = 24 * time.Hour
	now := time.Now()
	newToken := func(role pki.Role, age, remaining time.Duration) pki.Token {
		return pki.Token{ID: 1, Role: role, CreateTime: now.Add(-age), ExpiryTime: now.Add(remaining)}
	}
	expiring, fresh := newToken(pki.RoleJoinSpot, 6*day, day), newToken(pki.RoleJoinAny, day, 6*day)
	revoked, retired := fresh, fresh
	revoked.RevokeTime, retired.IsKeyRetired = now, true
	for name, test := range map[string]struct {
		tokens     []pki.Token
		isOnDemand bool
		isReported bool
	}{
		"fresh":                   {tokens: []pki.Token{expiring, fresh}},
		"last quarter":            {tokens: []pki.Token{expiring, newToken(pki.RoleAdmin, day, 90*day)}, isReported: true},
		"8 days of a year remain": {tokens: []pki.Token{newToken(pki.RoleJoinAny, 357*day, 8*day)}},
		"expired":                 {tokens: []pki.Token{newToken(pki.RoleJoinAny, 9*day, -day)}, isReported: true},
		"revoked successor":       {tokens: []pki.Token{expiring, revoked}, isReported: true},
		"all revoked":             {tokens: []pki.Token{revoked}},
		"retired key":             {tokens: []pki.Token{retired}, isReported: true},
		"successor after retired": {tokens: []pki.Token{retired, newToken(pki.RoleJoinAny, 0, day)}},
		"no spot host":            {tokens: []pki.Token{expiring}, isOnDemand: true},
	} {
		member := membership.Member{ID: 1, OnDemand: test.isOnDemand}
		snapshot := &clusterstate.Snapshot{Time: now, Members: membership.NewStatic().Join(member), Tokens: test.tokens, Hosts: []clusterstate.Host{{Member: member, IsReachable: true}}}
		isReported := slices.ContainsFunc(problems.ListProblems(snapshot), func(problem problems.Problem) bool { return problem.Kind == problems.KindJoinTokenExpiring })
		if isReported != test.isReported {
			t.Errorf("%s: the problem is reported: %t, expected %t", name, isReported, test.isReported)
		}
	}
}
