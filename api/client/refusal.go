package client

import (
	"errors"

	"connectrpc.com/connect"
)

// The HTTP headers of the API.
const (
	// HeaderRefusal holds the Refusal of a call that has had no effect.
	HeaderRefusal = "Evac-Refusal"
	// HeaderCanFailOver tells an agent that the client has other agents to try.
	HeaderCanFailOver = "Evac-Can-Fail-Over"
	// HeaderStallID identifies the stall of the agent behind a RefusalDelayed. A request that
	// carries it was provably sent after that stall.
	HeaderStallID = "Evac-Stall-Id"
)

// Refusal says why an agent did not execute a call.
type Refusal string

const (
	// RefusalOutdated means that the VM has changed since the client read it.
	RefusalOutdated Refusal = "outdated"
	// RefusalDelayed means that the request may have been sent long before it arrived.
	RefusalDelayed Refusal = "delayed"
	// RefusalIsolated means that the agent is cut off from the cluster, or too slow for the call. It needs HeaderCanFailOver.
	RefusalIsolated Refusal = "isolated"
	// RefusalNotStopped means that RestoreSnapshot has found no obstacle but that the VM is not stopped.
	RefusalNotStopped Refusal = "not-stopped"
)

// GetRefusal returns the Refusal of err, or "" if it has none.
func GetRefusal(err error) Refusal { return Refusal(getErrorHeader(err, HeaderRefusal)) }

func getErrorHeader(err error, name string) string {
	if apiError, ok := errors.AsType[*connect.Error](err); ok {
		return apiError.Meta().Get(name)
	}
	return ""
}
