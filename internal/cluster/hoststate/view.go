package hoststate

import (
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
)

// View reads the current states from the local node's sources. It is safe for concurrent use.
type View struct {
	Members  membership.Directory
	Liveness *liveness.Monitor
}

// GetState returns the state of any host, including the local one. Deadline and Reachability need a watch on host.
func (v View) GetState(host ids.HostID) State {
	member, _ := v.Members.GetMember(host)
	return Merge(member, v.Liveness.GetStatus(host))
}

// ListMembers returns the alive members whose states satisfy isIncluded, such as State.CanHostVM, in order of ID.
func (v View) ListMembers(isIncluded func(State) bool) (members []membership.Member) {
	for _, member := range v.Members.ListMembers() {
		if isIncluded(Merge(member, v.Liveness.GetStatus(member.ID))) {
			members = append(members, member)
		}
	}
	return members
}

// CountStayingAgents counts the members that satisfy State.IsStayingAgent by gossip, on which all hosts agree.
func (v View) CountStayingAgents() (count int) {
	for _, member := range v.Members.ListMembers() {
		if FromGossip(member).IsStayingAgent() {
			count++
		}
	}
	return count
}

// GetGossipedState is FromGossip for the member with the ID host.
func GetGossipedState(members membership.Directory, host ids.HostID) State {
	member, _ := members.GetMember(host)
	return FromGossip(member)
}

// IsAnyGossiped reports whether gossip shows an alive member whose state satisfies predicate.
func IsAnyGossiped(directory membership.Directory, predicate func(State) bool) bool {
	return slices.ContainsFunc(directory.ListMembers(), func(member membership.Member) bool { return predicate(FromGossip(member)) })
}

// ListGossipedMembers is View.ListMembers by gossip alone.
func ListGossipedMembers(directory membership.Directory, isIncluded func(State) bool) (members []membership.Member) {
	for _, member := range directory.ListMembers() {
		if isIncluded(FromGossip(member)) {
			members = append(members, member)
		}
	}
	return members
}
