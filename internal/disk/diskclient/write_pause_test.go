package diskclient

import (
	"testing"
	"time"

	"evac/internal/base/ids"
)

func TestWritePauseFollowsTheLatestAnswerOfEachMember(t *testing.T) {
	type answer struct {
		host  ids.HostID
		delay time.Duration
	}
	const formerMember = 9
	for name, test := range map[string]struct {
		answers  []answer
		expected bool
	}{
		"no delay":             {[]answer{{1, 0}}, false},
		"delay has ended":      {[]answer{{1, time.Second}}, false},
		"one of two members":   {[]answer{{1, time.Minute}, {2, 0}}, true},
		"withdrawn by a probe": {[]answer{{1, time.Minute}, {1, 0}}, false},
		"former member":        {[]answer{{formerMember, time.Minute}}, false},
	} {
		var pause writePause
		start := time.Unix(0, 0)
		for _, answer := range test.answers {
			pause.recordDelay(answer.host, answer.delay, start)
		}
		now := start.Add(time.Second)
		isActive := pause.isActive(now, func(host ids.HostID) bool { return host != formerMember })
		if isDue := pause.claimRefresh(now); isActive != test.expected || isDue != test.expected || pause.claimRefresh(now) {
			t.Errorf("%s: the pause is active: %t, and needs a probe: %t, expected %t and one probe", name, isActive, isDue, test.expected)
		}
	}
}
