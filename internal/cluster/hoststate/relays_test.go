package hoststate

import (
	"slices"
	"testing"

	"evac/internal/base/ids"
)

func TestRelaysAlternateBetweenZonesAndEndWithImpairedHosts(t *testing.T) {
	candidates := []relayCandidate{{1, "c", true}, {2, "a", false}, {3, "a", false}, {4, "b", false}, {5, "c", false}, {6, "c", false}}
	if hosts, expected := orderRelays(candidates, "a", "b"), []ids.HostID{5, 2, 4, 6, 3, 1}; !slices.Equal(hosts, expected) {
		t.Errorf("the order is %v, expected %v", hosts, expected)
	}
}
