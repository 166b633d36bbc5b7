package evacuation

import (
	"errors"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/placement"
	"evac/internal/control/supervisor"
)

var errTargetDegraded = errors.New("the target is degraded")

// listUnacceptableHosts returns the degraded hosts if the guests may also stay here. Without a notice or
// a requested drain, a move to such a host gains nothing, and that host would send the guest back.
func (e *Evacuator) listUnacceptableHosts() []ids.HostID {
	if local, _ := e.Placer.Members.GetMember(e.Transport.GetHost()); local.Leaving && !local.IsDrainAdvisory {
		return nil
	}
	return e.listDegradedHosts()
}

func (e *Evacuator) listDegradedHosts() (hosts []ids.HostID) {
	for _, member := range e.Placer.Members.ListMembers() {
		if member.IsDegraded() {
			hosts = append(hosts, member.ID)
		}
	}
	return hosts
}

// leaveDegradedTarget is replaceTarget, unless no host is better.
func (e *Evacuator) leaveDegradedTarget(instance supervisor.InstanceStatus) {
	if slices.ContainsFunc(e.Placer.Members.ListMembers(), placement.IsPreferred) {
		e.replaceTarget(instance, errTargetDegraded, e.listDegradedHosts()...)
	}
}

// hasTimeToRestart reports whether the plan can spare restartCost. A VM that reaches a degraded host keeps its memory.
func (e *Evacuator) hasTimeToRestart(restartCost time.Duration) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.linkDeadline.IsZero() || time.Until(e.linkDeadline) > restartCost
}
