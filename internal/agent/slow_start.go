package agent

import (
	"context"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/liveness"
)

const (
	// slowStartDelay exceeds the time in which a start fails for a bad setup, so that its repetitions prevent no failover.
	slowStartDelay = 500 * time.Millisecond
	// maxSlowStartDuration bounds the pause of the guests beside a stalled volume. It is below keeper.OrphanTimeout.
	maxSlowStartDuration = 30 * time.Second
)

// coverSlowStart sends heartbeats while the agent recovers its files, which can outlast the failover timeout of the guests that
// it will adopt. The caller calls finish once, when the start has ended; monitor then runs if isStarted is set.
func coverSlowStart(monitor *liveness.Monitor, hasOrphans bool) (finish func(isStarted bool)) {
	var hasBegun, hasExpired bool
	stop := startTask(context.Background(), func(ctx context.Context) {
		if hasBegun = hasOrphans && workqueue.SleepWhileActive(ctx, slowStartDelay); !hasBegun {
			return
		}
		monitor.Start()
		if hasExpired = workqueue.SleepWhileActive(ctx, maxSlowStartDuration); hasExpired {
			monitor.SetSuspended(true)
		}
	})
	return func(isStarted bool) {
		switch stop(); {
		case isStarted && !hasBegun:
			monitor.Start()
		case isStarted && hasExpired:
			monitor.SetSuspended(false)
		}
	}
}
