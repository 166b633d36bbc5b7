package simulation

import (
	"fmt"
	"time"

	evacv1 "evac/api/evac/v1"
)

// createPrioritizedVMs fills the hosts of drawSuspensionOptions as far as they admit new VMs.
func createPrioritizedVMs(c *Cluster) {
	random := c.NewRandom(1 << 38)
	for index := range len(c.ListHosts()) {
		c.RequireNoError(getAPIHost(c).CreateVM(&evacv1.VMSpec{Name: fmt.Sprint("vm-", index), Priority: random.Int32N(3)}))
	}
	c.WaitUntilConverged()
}

func drawSuspensionOptions(seed uint64, groupSize int) Options {
	options := fullFleetOptions
	options.Seed, options.GroupSize, options.HostCount = seed, groupSize, 6
	return options
}

// planSuspensions revokes a host of a full fleet, and replaces it at any time, while other faults meet the suspensions.
func (e *episode) planSuspensions() []string {
	host, notice := e.drawHost(), testNotice+e.drawDuration(maxOutage)
	replacementDelay := e.drawDuration(notice + maxOutage)
	e.addAction(func() {
		e.revokeHost(host, notice)
		time.Sleep(notice)
		e.waitUntilLossIsAllowed(host)
		host.Terminate()
	})
	e.addAction(func() {
		time.Sleep(replacementDelay)
		e.AddHostInZone(host.Zone)
	})
	plannedCount, plans := len(e.actions), []string{"Suspensions"}
	for range e.random.IntN(4) {
		plans = append(plans, e.drawPlan(e.planAgentKills, e.planNetworkFault, e.planStopAndStart, e.planUpdates, e.planMigration, e.planGuestExit))
	}
	// The faults would otherwise precede the suspensions, which begin in the last third of the notice.
	delay := notice/2 + e.drawDuration(notice/2)
	for index, action := range e.actions[plannedCount:] {
		e.actions[plannedCount+index] = func() {
			time.Sleep(delay)
			action()
		}
	}
	return plans
}
