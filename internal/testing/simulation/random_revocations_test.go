package simulation

import (
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/control/evacuation"
)

const (
	releasePollInterval = 500 * time.Millisecond
	// waveNotice leaves 30 s after the last other fault of an episode has ended.
	waveNotice = maxWindow + maxOutage + 30*time.Second
)

// revokeHost permits restarts only from the time at which the host stops its remaining guests, and only of the VMs that still depend on it.
func (e *episode) revokeHost(host *Host, notice time.Duration) {
	e.tasks.Go(func() {
		if p := host.process.Load(); e.sleepUnlessClosed(notice-evacuation.StopMargin-time.Millisecond) && p != nil && p.ctx.Err() == nil {
			host.AllowRestarts()
			for _, instance := range p.node.Supervisor.ListInstances() {
				e.AllowRestart(instance.Record.Spec.Name) // The source of a post-copy has no guest.
			}
		}
	})
	if err := host.Revoke(notice); err != nil {
		e.reportViolation("revoke %s: %v", host.Name, err)
	}
}

// planRevocation gives hosts of one zone a notice that may be too short, which makes its end a crash.
func (e *episode) planRevocation() {
	hosts := e.listZoneHosts(e.drawHost().Zone)
	for _, host := range hosts[:1+e.random.IntN(len(hosts))] {
		notice, outage := e.drawOutage(), e.drawOutage()
		e.addAction(func() {
			e.revokeHost(host, notice)
			time.Sleep(notice)
			e.waitUntilLossIsAllowed(host)
			host.EraseData()
			time.Sleep(outage)
			host.Start()
		})
	}
}

func (e *episode) waitUntilLossIsAllowed(host *Host) {
	for start := time.Now(); (!host.IsRunning() || !isReleased(host)) && !e.claimLoss(host.GetID()) && time.Since(start) < ConvergenceTimeout; {
		time.Sleep(releasePollInterval)
	}
}

// claimLoss keeps the fault budget: it refuses a second unrepaired loss for one disk, and the loss of half
// of a group's voters to several losses. It grants the first loss of an episode whatever the agents have done.
// A small fleet keeps a voter that an earlier episode has erased, which counts as a loss too.
func (e *episode) claimLoss(id ids.HostID) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	countEarlierLosses := func(members []ids.HostID) (count int) {
		for _, lost := range e.lostIDs {
			if slices.Contains(members, lost) && slices.Contains(members, id) {
				count++
			}
		}
		return count
	}
	processes := e.takeSnapshot().processes
	for _, p := range processes {
		for _, info := range p.node.Groups.ListLocalGroups() {
			for _, voters := range [][]ids.HostID{info.Voters, info.OutgoingVoters} {
				remaining := slices.DeleteFunc(slices.Clone(voters), func(voter ids.HostID) bool {
					return voter == id || processes[voter] == nil || slices.Contains(e.lostIDs, voter)
				})
				if countEarlierLosses(voters) > 0 && 2*len(remaining) <= len(voters) {
					return false
				}
			}
			if disk, _, _ := diskrecord.Type.GetLocal(p.node.Groups, ids.VMID(info.Group.Key)); countEarlierLosses(append(disk.ListCompleteHosts(), disk.FormerHosts...)) > 0 {
				return false
			}
		}
	}
	e.lostIDs = append(e.lostIDs, id)
	return true
}

// planWave gives most or all hosts a long notice. Each is terminated at its release or its deadline, and has a
// late replacement. The other hosts may drain meanwhile. planLastCopies has the waves without free capacity.
func (e *episode) planWave() {
	hosts := e.drawHostOrder()
	revokedCount := len(hosts) - e.random.IntN((len(hosts)+1)/2)
	minDelay, maxDelay := time.Duration(0), maxOutage
	switch variant, hasSurvivor := e.random.IntN(5), revokedCount < len(hosts); {
	case variant == 0:
		e.planDamageOfRunningHost()
	case variant == 1 && hasSurvivor && e.options.DiskBytes >= nameCount*DefaultDiskBytes:
		// The survivors have room for every disk, so the replacements may come after the deadline.
		minDelay, maxDelay = waveNotice-maxWindow, waveNotice+maxOutage
	case variant == 2 && hasSurvivor:
		for _, host := range hosts[revokedCount:] {
			e.addAction(func() { e.drainAndTerminate(host) })
			delay := e.drawDuration(maxOutage)
			e.addAction(func() {
				time.Sleep(delay)
				e.AddHostInZone(host.Zone)
			})
		}
	case hasSurvivor:
		crashed, delay, outage := hosts[revokedCount], e.drawDuration(maxOutage/2), e.drawDuration(maxOutage/2)
		e.addAction(func() {
			time.Sleep(delay)
			crashed.Terminate()
			time.Sleep(outage)
			e.AddHostInZone(crashed.Zone)
		})
	}
	for _, host := range hosts[:revokedCount] {
		e.addAction(func() { e.revokeAndTerminate(host, waveNotice) })
		delay := minDelay + e.drawDuration(maxDelay-minDelay)
		e.addAction(func() {
			time.Sleep(delay)
			e.AddHostInZone(host.Zone)
		})
	}
}

func (e *episode) revokeAndTerminate(host *Host, notice time.Duration) {
	deadline := time.Now().Add(notice)
	e.revokeHost(host, notice)
	for time.Now().Before(deadline) && !isReleased(host) {
		time.Sleep(min(releasePollInterval, time.Until(deadline)))
	}
	e.Logf("terminate %s, released: %t", host.Name, isReleased(host))
	host.Terminate()
}

// drainAndTerminate terminates host at the moment of its release.
func (e *episode) drainAndTerminate(host *Host) {
	e.Logf("drain %s", host.Name)
	for start := time.Now(); !isReleased(host); time.Sleep(releasePollInterval) {
		drainHost(host) // The end of a cordon also ends a drain.
		if time.Since(start) > ConvergenceTimeout {
			e.reportViolation("the draining host %s is not released after %v", host.Name, ConvergenceTimeout)
			return
		}
	}
	host.Terminate()
}
