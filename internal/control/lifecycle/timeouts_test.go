package lifecycle

import (
	"slices"
	"testing"
	"time"
)

func TestCommonDelayExtendsTheWaitForATargetThatAnswersProbes(t *testing.T) {
	for delayFactor, expected := range map[int]time.Duration{1: stallTimeout, 2: 2 * stallTimeout, 8: maxStallFactor * stallTimeout} {
		state := State{Guest: GuestRunning}
		state.Outgoing.Step = OutgoingPreparing
		var elapsed time.Duration
		for isCanceled := false; !isCanceled && elapsed < time.Hour; elapsed += TickInterval {
			var effects []Effect
			state.Outgoing.timers.recordAnswer()
			state, effects = Step(state, Event{Kind: Tick, Observation: Observation{DelayFactor: delayFactor}})
			isCanceled = slices.ContainsFunc(effects, func(effect Effect) bool { return effect.Kind == CancelOutgoing })
		}
		if elapsed != expected {
			t.Errorf("with delay factor %d the preparation is canceled after %v, expected %v", delayFactor, elapsed, expected)
		}
	}
}
