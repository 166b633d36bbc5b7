package evacuation

import (
	"fmt"
	"time"

	"evac/internal/cluster/membership"
	"evac/internal/cluster/placement"
	"evac/internal/control/supervisor"
)

// targetLoadInterval is the period at which the targets of pre-copies are asked about urgent disk copies.
const targetLoadInterval = time.Second

// reviewTargetLoads moves pre-copies away from targets whose link an urgent disk copy has taken since
// they were chosen. reviewLeadTransfer sees only one transfer, and only once that has pages queued.
func (e *Evacuator) reviewTargetLoads(instances []supervisor.InstanceStatus) {
	if time.Since(e.targetLoadTime) < targetLoadInterval {
		return
	}
	e.targetLoadTime = time.Now()
	for _, instance := range instances {
		outgoing := instance.Outgoing
		// Rank 0 outside the queue belongs to a migration that an operator has requested.
		if outgoing == nil || outgoing.Phase > supervisor.PhasePrecopy || outgoing.Held || outgoing.Rank == 0 && !outgoing.Queued {
			continue
		}
		e.group.Go(func() {
			restartCost := EstimateDuration(outgoing.SentBytes, e.Link.GetAverageRate()) + retargetCost + targetLoadInterval
			for _, target := range e.Placer.FetchLoads(e.ctx, []membership.Member{{ID: outgoing.Target.Host}}, func(placement.Candidate) bool { return false }) {
				if copyTime := target.Load.UrgentCopyTime; copyTime > restartCost {
					e.replaceTarget(instance, fmt.Errorf("host %s receives an urgent disk copy for %v", outgoing.Target.Name, copyTime.Round(time.Second)))
				} else if target.Load.IsDegraded && e.hasTimeToRestart(restartCost) {
					e.leaveDegradedTarget(instance)
				}
			}
		})
	}
}
