package poolclaim

import (
	"log/slog"
	"slices"
	"time"
)

// changeTracker keeps the fields of a snapshot that depend on earlier ones. The zero value has seen none.
type changeTracker struct {
	// These hold names.
	readyGateways, stableGateways []string
	changeTime, stateChangeTime   time.Time
	isRebalancing                 map[string]bool
}

// recordSnapshot sets those fields of s.
func (t *changeTracker) recordSnapshot(s *snapshot, logger *slog.Logger) {
	var readyGateways, stableGateways []string
	for _, gateway := range s.gateways {
		if gateway.IsReady {
			readyGateways = append(readyGateways, gateway.Name)
		}
		if gateway.IsReady && gateway.isStable() {
			stableGateways = append(stableGateways, gateway.Name)
		}
	}
	hasChanged := !slices.Equal(readyGateways, t.readyGateways)
	if hasChanged {
		logger.Info("the ready gateways have changed", "ready", readyGateways, "answering_count", len(s.gateways))
		t.changeTime = s.now
	}
	if hasChanged || !slices.Equal(stableGateways, t.stableGateways) || t.isRebalancing == nil {
		t.stateChangeTime, t.isRebalancing = s.now, map[string]bool{}
	}
	t.readyGateways, t.stableGateways = readyGateways, stableGateways
	s.changeTime, s.stateChangeTime, s.isRebalancing = t.changeTime, t.stateChangeTime, t.isRebalancing
	if s.isSettled() {
		for _, zone := range s.pools.ListZones() {
			// A zone whose first moves make it almost even is finished all the same.
			t.isRebalancing[zone] = t.isRebalancing[zone] || s.isUneven(zone)
		}
	}
}
