package migration

import (
	"testing"
	"time"

	"evac/internal/memory"
)

func TestDecideAction(t *testing.T) {
	// The link carries 100,000 pages per second, so 1,000 pages fit the pause.
	for name, test := range map[string]struct {
		observation
		expected action
	}{
		"cold pages of a hot guest":      {observation{remainingCount: 80_000, dirtyRate: 2e5, roundIndex: 1}, actionContinue},
		"working set of a hot guest":     {observation{remainingCount: 40_000, dirtyRate: 2e5, invalidationRate: 2e4, wastedCount: 1500}, actionPostcopy},
		"converging":                     {observation{remainingCount: 40_000, dirtyRate: 3e4, invalidationRate: 2e4, wastedCount: 1500}, actionContinue},
		"converging too late":            {observation{remainingCount: 40_000, dirtyRate: 3e4, invalidationRate: 2e4, wastedCount: 1500, timeLeft: time.Second}, actionPostcopy},
		"throttled and briefly late":     {observation{remainingCount: 40_000, dirtyRate: 3e4, invalidationRate: 2e4, wastedCount: 1500, timeLeft: time.Second, strategy: StrategyThrottle}, actionContinue},
		"throttled and late for long":    {observation{remainingCount: 40_000, dirtyRate: 3e4, invalidationRate: 2e4, wastedCount: 1500, timeLeft: time.Second, strategy: StrategyThrottle, lateDuration: time.Second / 10}, actionPostcopy},
		"too much waste":                 {observation{remainingCount: 40_000, wastedCount: 9000}, actionPostcopy},
		"much waste, nearly converged":   {observation{remainingCount: 8000, dirtyRate: 2e4, wastedCount: 9000}, actionContinue},
		"nearly converged, but late":     {observation{remainingCount: 8000, dirtyRate: 2e4, wastedCount: 9000, timeLeft: time.Second}, actionPostcopy},
		"nearly converged for too long":  {observation{remainingCount: 8000, dirtyRate: 2e4, wastedCount: 60_000}, actionPostcopy},
		"much waste, small but hot":      {observation{remainingCount: 8000, dirtyRate: 5e4, wastedCount: 9000}, actionPostcopy},
		"small and shrinking":            {observation{remainingCount: 500, isDrained: true, roundIndex: 3, roundCount: 2000}, actionContinue},
		"small and stalled":              {observation{remainingCount: 500, isDrained: true, roundIndex: 3, roundCount: 520}, actionPause},
		"large and stalled":              {observation{remainingCount: 5000, isDrained: true, roundIndex: 3, roundCount: 5200}, actionPostcopy},
		"negligible":                     {observation{remainingCount: 100, isDrained: true, roundIndex: 1, roundCount: 100_000}, actionPause},
		"unacknowledged":                 {observation{remainingCount: 100, roundIndex: 1}, actionContinue},
		"early, before the working set":  {observation{remainingCount: 40_000, busyWorkingSetCount: 30_000, strategy: StrategyEarlyPostcopy}, actionContinue},
		"early, at the working set":      {observation{remainingCount: 30_000, busyWorkingSetCount: 30_000, strategy: StrategyEarlyPostcopy}, actionPostcopy},
		"early, but small":               {observation{remainingCount: 500, busyWorkingSetCount: 30_000, strategy: StrategyEarlyPostcopy}, actionContinue},
		"early, with much waste":         {observation{remainingCount: 40_000, wastedCount: 9000, strategy: StrategyEarlyPostcopy}, actionPostcopy},
		"at the working set with time":   {observation{remainingCount: 30_000, busyWorkingSetCount: 30_000}, actionContinue},
		"throttle":                       {observation{remainingCount: 40_000, dirtyRate: 2e5, invalidationRate: 2e4, wastedCount: 1500, strategy: StrategyThrottle}, actionThrottle},
		"throttle after much waste":      {observation{remainingCount: 40_000, dirtyRate: 5e4, wastedCount: 9000, strategy: StrategyThrottle}, actionThrottle},
		"throttled enough":               {observation{remainingCount: 40_000, dirtyRate: 2e4, wastedCount: 9000, strategy: StrategyThrottle}, actionContinue},
		"stalled in a drain":             {observation{remainingCount: 3000, isDrained: true, roundIndex: 3, roundCount: 3100, strategy: StrategyThrottle}, actionThrottle},
		"brief post-copy under a notice": {observation{remainingCount: 3000, isDrained: true, roundIndex: 3, roundCount: 3100, strategy: StrategyThrottle, timeLeft: time.Minute}, actionPostcopy},
		"throttle exhausted":             {observation{remainingCount: 5000, isDrained: true, roundIndex: 3, roundCount: 5200, strategy: StrategyThrottle, throttle: maxThrottle}, actionPostcopy},
	} {
		test.linkRate, test.nonZeroCount = 100_000*memory.PageSize, 100_000
		if actual := decideAction(test.observation); actual != test.expected {
			t.Errorf("%s: action is %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestLatenessCountsOnlyWithTheFirstClaimOnTheLink(t *testing.T) {
	var timer latenessTimer
	startTime := time.Now()
	for index, step := range []struct {
		isLate   bool
		rank     int
		expected time.Duration
	}{{true, 1, 0}, {true, 1, time.Second}, {true, 2, 0}, {true, 1, time.Second}, {false, 1, 0}} {
		if actual := timer.updateDuration(step.isLate, step.rank, startTime.Add(time.Duration(index)*time.Second)); actual != step.expected {
			t.Errorf("step %d, %+v: the duration is %v", index, step, actual)
		}
	}
}

func TestRoundThatMeasuresPatchesIsLimitedByTheSizeOfTheGuest(t *testing.T) {
	for nonZeroCount, expected := range map[int]bool{500: false, 5000: true} {
		state := observation{linkRate: 1e6, nonZeroCount: nonZeroCount, roundIndex: 1}
		if actual := state.shouldFinishRound(80); actual != expected || !state.shouldFinishRound(minPausePages) || state.shouldFinishRound(200) {
			t.Errorf("%d pages: shouldFinishRound(80) is %t, expected %t; or it is wrong for %d or 200 pages", nonZeroCount, actual, expected, minPausePages)
		}
	}
}

func TestFaultQueueLimitsWritersAndServesLightThreadAtOnce(t *testing.T) {
	const lightThread, writerCount = 99, 8
	queue := faultQueue{shared: &sharedBucket{}}
	for thread := range uint32(writerCount) {
		queue.pending = append(queue.pending, memory.Fault{Thread: thread})
	}
	start := time.Now()
	servedCount, nextRequestTime := 0, start.Add(time.Second)
	for now := start; now.Sub(start) < 10*time.Second; {
		isRequested := !now.Before(nextRequestTime)
		if isRequested {
			queue.pending, nextRequestTime = append(queue.pending, memory.Fault{Thread: lightThread}), now.Add(10*time.Millisecond)
		}
		fault, delay, ok := queue.takeFault(now, simulatedLinkRate)
		if isRequested && (!ok || fault.Thread != lightThread) {
			t.Fatalf("light thread was not served at %v", now.Sub(start))
		}
		if now = now.Add(delay); ok {
			servedCount++
			if fault.Thread != lightThread {
				queue.pending = append(queue.pending, fault)
			}
		}
	}
	if share := float64(servedCount) * memory.PageSize / 10 / simulatedLinkRate; share < 0.45 || share > 0.9 {
		t.Fatalf("faults used %.2f of the link", share)
	}
}

func TestSharedWindowLimitsFlowsDownToTheirReserve(t *testing.T) {
	sizes := computeTuning(3125e6, 0, 0)
	if !sizes.hasWindowSpace(reservedWindowFrames-1, 0, 2*sizes.sharedWindowPages) {
		t.Error("a flow below its reserve is blocked")
	}
	if !sizes.hasWindowSpace(sizes.windowFrames-1, 2*sizes.sharedWindowPages, 2*sizes.sharedWindowPages) {
		t.Error("a sole sender does not have its whole window")
	}
	if sizes.hasWindowSpace(reservedWindowFrames, 0, sizes.sharedWindowPages) || !sizes.hasWindowSpace(reservedWindowFrames, 0, sizes.sharedWindowPages-1) {
		t.Errorf("the limit for all senders is not %d pages", sizes.sharedWindowPages)
	}
}
