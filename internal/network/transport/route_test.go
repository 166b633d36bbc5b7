package transport

import (
	"testing"

	"evac/internal/base/ids"
)

func TestRouteFollowsTheRounds(t *testing.T) {
	rounds := map[rune]routeRound{
		'd': {hasDirectReply: true}, '-': {}, '7': {relays: []ids.HostID{7}}, '8': {relays: []ids.HostID{8}},
		'b': {relays: []ids.HostID{8, 7}}, 'a': {hasDirectReply: true, relays: []ids.HostID{7}},
	}
	for history, expected := range map[string]ids.HostID{
		"": 0, "--------": 0, "777": 0, "7777": 7, "--7777": 7, "aaaaaaaa": 0, "777d777": 0, "777-777": 0,
		"7777b": 7, "7777-8": 8, "7777----": 7, "7777-----": 0, "7777aaa": 7, "7777aaaa": 0, "7777ddd7ddd": 7,
	} {
		var state routeState
		for _, name := range history {
			state = state.applyRound(rounds[name])
		}
		if relay := state.getConnectionRelay(); relay != expected {
			t.Errorf("after the rounds %q connections use relay %d, expected %d", history, relay, expected)
		}
	}
}
