package reconciler

import (
	"slices"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
)

func TestLongestLivedLeavingHostsVote(t *testing.T) {
	revoked := []leavingVoter{{host: 1, lifetime: time.Minute}, {host: 2, lifetime: 3 * time.Minute}, {host: 3, lifetime: 2 * time.Minute}, {host: 4, lifetime: time.Minute}}
	draining := leavingVoter{host: 9, lifetime: hoststate.DrainLifetime, isNew: true}
	for name, test := range map[string]struct {
		candidates   []leavingVoter
		stayingCount int
		expected     []ids.HostID
	}{
		"three stay":                  {revoked, 3, nil},
		"one stays":                   {revoked, 1, []ids.HostID{2, 3}},
		"none stays":                  {revoked, 0, []ids.HostID{2, 3, 1, 4}},
		"a new host":                  {append(slices.Clip(revoked), draining), 0, []ids.HostID{9, 2, 3}},
		"a suspect host":              {append(slices.Clip(revoked), leavingVoter{host: 5, lifetime: time.Hour, isSuspect: true}), 2, []ids.HostID{2}},
		"a renounced vote":            {[]leavingVoter{{host: 1, lifetime: hoststate.DrainLifetime, renouncesVote: true}}, 2, nil},
		"a renounced vote beside one": {[]leavingVoter{{host: 1, lifetime: hoststate.DrainLifetime, renouncesVote: true}}, 1, []ids.HostID{1}},
		"a deadline is near":          {[]leavingVoter{{host: 1, lifetime: voteReleaseMargin}, draining}, 0, []ids.HostID{9}},
	} {
		if actual := selectLeavingVoters(test.candidates, test.stayingCount); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: hosts %v vote, expected %v", name, actual, test.expected)
		}
	}
}
