package transport

import (
	"testing"

	"evac/internal/base/ids"
)

func TestDialStateFollowsTheRounds(t *testing.T) {
	rounds := map[rune]dialRound{
		'd': {isConnected: true}, '7': {isConnected: true, relay: 7, hasReachedRelay: true}, 'r': {hasReachedRelay: true}, '-': {},
	}
	for history, expected := range map[string]struct {
		relay          ids.HostID
		isDisconnected bool
	}{
		"d": {}, "----": {}, "---r": {}, "r-": {0, true}, "rr": {0, true}, "r---": {0, true},
		"rrd": {}, "rr7": {7, false}, "7---": {7, false}, "7-d": {}, "rd-r": {},
	} {
		var state dialState
		for _, name := range history {
			state = state.applyRound(rounds[name])
		}
		if state.relay != expected.relay || state.isDisconnected != expected.isDisconnected {
			t.Errorf("after the rounds %q the state is %+v, expected %+v", history, state, expected)
		}
	}
}
