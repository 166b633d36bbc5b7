package hostcontrol

import "testing"

func TestOnlyDrainedHostOfThreeRenouncesVotes(t *testing.T) {
	for name, test := range map[string]struct {
		status            Status
		stayingAgentCount int
		expected          bool
	}{
		"one of three":       {Status{isFreeOfData: true}, 2, true},
		"one of two":         {Status{isFreeOfData: true}, 1, false},
		"a successor exists": {Status{isFreeOfData: true}, 3, false},
		"it still has data":  {Status{}, 2, false},
		"it is revoked":      {Status{isFreeOfData: true, Revoked: true}, 2, false},
	} {
		if actual := shouldRenounceVotes(test.status, test.stayingAgentCount); actual != test.expected {
			t.Errorf("%s: the result is %t, expected %t", name, actual, test.expected)
		}
	}
}
