package problems

import (
	"slices"
	"time"

	"evac/internal/network/pki"
	"evac/internal/operator/clusterstate"
)

// maxTokenWarningTime is the earliest warning before a join token expires. A shorter one is reported for
// the last quarter of its lifetime.
const maxTokenWarningTime = 7 * 24 * time.Hour

// checkAccess finds what keeps hosts from being replaced.
func (f *finder) checkAccess() {
	if len(f.Hosts) > 0 && !slices.ContainsFunc(f.Hosts, func(host clusterstate.Host) bool { return host.IsReachable && !host.Member.LacksSigningKeys }) {
		f.addProblem(KindNoSigningNode, SubjectCluster, "", "no node with the signing keys answers, so no host can join, no token or credentials can be "+
			"issued and no key rotated; VMs, evacuations, failovers and revocations continue, and an agent can restart while another one runs")
	} else if len(f.Hosts) > 0 && !slices.ContainsFunc(f.Hosts, func(host clusterstate.Host) bool { return host.IsReachable && host.Member.CanIssueTokens() }) {
		f.addProblem(KindNoSigningNode, SubjectCluster, "", "every signing node that answers has missed the last key rotation, so no token or credentials can be "+
			"issued and no key rotated; start one that has run since then, or see evac keys reset")
	}
	var latest pki.Token
	for _, token := range f.Tokens {
		isBetter := latest.ID == 0 || latest.IsKeyRetired && !token.IsKeyRetired || latest.IsKeyRetired == token.IsKeyRetired && token.ExpiryTime.After(latest.ExpiryTime)
		if token.Role.IsJoin() && token.RevokeTime.IsZero() && isBetter {
			latest = token
		}
	}
	switch {
	case latest.ID == 0 || !slices.ContainsFunc(f.Hosts, func(host clusterstate.Host) bool { return !host.Member.OnDemand }):
	case latest.IsKeyRetired:
		f.addProblem(KindJoinTokenExpiring, SubjectCluster, "", "the key of the last join token, %s, is retired, so no spot host can be replaced", latest.ID)
	case latest.ExpiryTime.Sub(f.Time) < min(maxTokenWarningTime, latest.ExpiryTime.Sub(latest.CreateTime)/4):
		f.addProblem(KindJoinTokenExpiring, SubjectCluster, "", "no spot host can be replaced after %s, when the last join token, %s, expires",
			latest.ExpiryTime.Format(time.RFC3339), latest.ID)
	}
}
