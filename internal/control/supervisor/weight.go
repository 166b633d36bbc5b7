package supervisor

import (
	"context"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/control/lifecycle"
	"evac/internal/vm/driver/cpuweight"
)

// catchUpDuration is how long a guest keeps its weight after a migration, to serve the requests that have queued.
const catchUpDuration = time.Second

// selectWeightClass returns the class of a guest in state.
func selectWeightClass(state lifecycle.State) cpuweight.Class {
	if state.Incoming.Step != "" || state.Outgoing.Step != "" {
		return cpuweight.ClassMigrating
	}
	return cpuweight.ClassStationary
}

// startWeighting gives the guest a scheduling group, and keeps its weight in step with the instance's state.
func (i *instance) startWeighting() {
	if i.GuestWeights == nil {
		return
	}
	group, err := i.GuestWeights.AddGuest(i.guest.GetMapping().PID)
	if err != nil {
		i.logger.Warn("the guest has no scheduling weight of its own", "error", err)
		return
	}
	i.weightGroup = group
	cpuCount, _ := i.getRecord().Spec.GetCPUs()
	i.watchers.Go(func() {
		followWeightClass(i.ctx, i.weightChanged, func() cpuweight.Class { return selectWeightClass(i.getState()) }, func(class cpuweight.Class) {
			if err := group.SetWeight(cpuweight.ComputeWeight(class, cpuCount)); err != nil {
				i.logger.Debug("setting the guest's scheduling weight failed", "error", err)
			}
		})
	})
}

// followWeightClass passes the result of getClass to applyClass after each notification, until ctx ends.
// It delays the end of cpuweight.ClassMigrating by catchUpDuration.
func followWeightClass(ctx context.Context, changed workqueue.Signal, getClass func() cpuweight.Class, applyClass func(cpuweight.Class)) {
	applied := cpuweight.ClassStationary
	for delay, isActive := time.Duration(0), true; isActive; isActive = changed.Wait(ctx, delay) {
		class := getClass()
		if delay == 0 && applied == cpuweight.ClassMigrating && class != applied {
			delay = catchUpDuration
			continue
		}
		delay, applied = 0, class
		applyClass(class)
	}
}
