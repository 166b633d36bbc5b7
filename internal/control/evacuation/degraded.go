package evacuation

import (
	"errors"

	"evac/internal/base/ids"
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
