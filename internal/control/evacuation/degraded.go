package evacuation

import (
	"errors"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
)

var errTargetDegraded = errors.New("the target is degraded")

// listUnacceptableHosts returns the degraded hosts if the guests may also stay here. Without a notice or
// a requested drain, a move to such a host gains nothing, and that host would send the guest back.
func (e *Evacuator) listUnacceptableHosts() []ids.HostID {
	if hoststate.GetGossipedState(e.Placer.Members, e.Transport.GetHost()).WillEnd() {
		return nil
	}
	return e.listDegradedHosts()
}

func (e *Evacuator) listDegradedHosts() (hosts []ids.HostID) {
	for _, member := range hoststate.ListGossipedMembers(e.Placer.Members, hoststate.State.IsDegraded) {
		hosts = append(hosts, member.ID)
	}
	return hosts
}
