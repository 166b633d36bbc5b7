package checker

import (
	"net/netip"
	"testing"
	"time"

	"evac/internal/testing/drill/history"
)

// newStolenRun gives each node its own machine. That of stolenNode loses a fifth of its CPU time. The VM's pool moves from
// gateway-0, whose machine has the clients, to gateway-1 before the migration, and to gateway-2 after it.
func newStolenRun(stolenNode string) *testRun {
	r := newProfiledRun()
	for index, node := range []string{"gateway-0", "gateway-1", "gateway-2", "a", "b", "c"} {
		r.Add(history.Machine{Index: index, Nodes: []string{node}})
		for second := range 20 {
			sample := history.MachineSample{Time: convertSeconds(float64(second)), MachineIndex: index, Clock: time.Duration(second) * time.Second}
			if sample.IdleTime = 4 * sample.Clock; node == stolenNode {
				sample.StolenTime = sample.Clock
			}
			r.Add(sample)
		}
	}
	for index, gateway := range []string{"gateway-0", "gateway-1", "gateway-2"} {
		r.Add(history.PoolRoute{Time: convertSeconds(float64(5*index - 5)), Destination: netip.MustParsePrefix("10.200.0.0/26"), Gateway: gateway})
	}
	return r
}

func TestUndisturbedPauseOmitsMovesWithStolenCPUTime(t *testing.T) {
	for stolenNode, expectedCount := range map[string]int{"a": 0, "b": 0, "gateway-1": 0, "gateway-0": 0, "c": 1, "gateway-2": 1} {
		result := newStolenRun(stolenNode).checkHistory()
		if count := result.Profile.UndisturbedPause.Count; count != expectedCount || result.PauseMS.Count != 1 {
			t.Errorf("stolenNode %s: %d of %d pauses are undisturbed, expected %d of 1", stolenNode, count, result.PauseMS.Count, expectedCount)
		}
	}
}

func TestPauseProfileNamesTheStepOfTheLongestGap(t *testing.T) {
	for expectedStep, gapStart := range map[string]float64{phaseCutover: 10, phasePrecopy: 1.4, "after": 3.4} {
		r := newStolenRun("a")
		for index := range r.requests {
			if request := &r.requests[index]; request.Ended > convertSeconds(gapStart) && request.Ended < convertSeconds(gapStart+0.3) {
				request.Ended = convertSeconds(gapStart + 0.3)
			}
		}
		pause := r.checkHistory().Profile.Pauses[0]
		if pause.Step != expectedStep || pause.Kind != "notice" || pause.Gateway.Name != "gateway-1" || pause.CutoverMS != 50 || pause.Source.StolenInGap != 0.2 {
			t.Errorf("the pause is %+v, expected step %s", pause, expectedStep)
		}
	}
}
