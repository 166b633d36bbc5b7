package apiserver

import (
	"errors"

	"connectrpc.com/connect"

	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/placement"
)

// isSlowerThanOthers reports whether this agent is slow while a healthy one could serve the client.
func (s *Server) isSlowerThanOthers() bool {
	return s.IsSlow() && hoststate.IsAnyGossiped(s.Members, hoststate.State.IsPreferred)
}

// attributeTimeout replaces an error that rests on unanswered calls, if this agent's slowness explains those. The
// original would blame healthy hosts, or report a shortage because their free capacity is unknown.
func (s *Server) attributeTimeout(err error) error {
	restsOnCalls := connect.CodeOf(err) == connect.CodeUnavailable || errors.Is(err, placement.ErrNoCapacity)
	if !restsOnCalls || !s.isSlowerThanOthers() {
		return err
	}
	s.Logger.Warn("a call has failed on a slow agent", "error", err)
	return newError(connect.CodeUnavailable, "agent %s is too slow to complete the call, and a change may have taken effect; use another agent",
		membership.GetName(s.Members, s.Transport.GetHost()))
}
