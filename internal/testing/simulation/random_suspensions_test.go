package simulation

import (
	"fmt"
	"maps"
	"slices"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/operator/apiserver"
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

// planHolderFaults revokes a host of a full fleet, and aims one fault or command at a saved state after the deadline. No such
// fault excuses a restart, unless it hits the last copy.
func (e *episode) planHolderFaults() []string {
	host, notice, delay := e.drawHost(), testNotice+e.drawDuration(maxOutage), e.drawDuration(10*time.Second)
	secondNotice, hasEarlyCapacity := testNotice+e.drawDuration(maxOutage), e.drawOneIn(2)
	replaceHost := func(replaced *Host, notice time.Duration) {
		e.revokeHost(replaced, notice)
		time.Sleep(notice)
		e.waitUntilLossIsAllowed(replaced)
		replaced.Terminate()
	}
	faults := map[string]func(holder *Host, name string){
		"HolderReboot": func(holder *Host, _ string) {
			holder.Crash()
			time.Sleep(delay)
			holder.Start()
		},
		"HolderAgentKill": func(holder *Host, _ string) {
			holder.KillAgent()
			time.Sleep(agentRestartDelay)
			holder.Start()
		},
		"HolderNotice": func(holder *Host, _ string) {
			replaceHost(holder, secondNotice)
			e.AddHostInZone(holder.Zone)
		},
		"NoticeToResumingHost": func(*Host, string) {
			added := e.AddHostInZone(host.Zone)
			time.Sleep(time.Second + delay/5)
			replaceHost(added, secondNotice)
		},
		"Restart": func(holder *Host, name string) {
			e.AllowRestart(name)
			_, _ = CallAPI(holder, (*apiserver.Server).RestartVM, &evacv1.RestartVMRequest{Name: name}) // It needs capacity.
		},
	}
	faultName := drawElement(e, slices.Sorted(maps.Keys(faults)))
	e.addAction(func() {
		replaceHost(host, notice)
		if time.Sleep(delay); hasEarlyCapacity {
			e.AddHostInZone(host.Zone)
		} else {
			defer e.AddHostInZone(host.Zone)
		}
		for _, holder := range e.ListRunningHosts() {
			if pinned := holder.GetNode().Standby.ListPinnedCopies(); len(pinned) > 0 {
				faults[faultName](holder, pinned[0].Name)
				return
			}
		}
	})
	return []string{faultName}
}
