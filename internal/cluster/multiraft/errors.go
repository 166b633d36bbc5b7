package multiraft

import (
	"errors"

	"evac/internal/format/wire"
)

var (
	// ErrGroupNotFound means that the group was destroyed.
	ErrGroupNotFound = wire.NewError("multiraft.group-not-found", "group was destroyed")
	// ErrGroupUnknown means that every host named by the hints and by Config.Locate answered, and
	// none has a replica or a tombstone. It does not prove that the group does not exist.
	ErrGroupUnknown = wire.NewError("multiraft.group-unknown", "no known host has the group")
	// ErrGroupExists is returned by RecreateGroup for a group that still has a replica.
	ErrGroupExists = wire.NewError("multiraft.group-exists", "group has a replica")
	// ErrFenced means that the caller acted for a generation that a forced recovery has ended.
	ErrFenced = wire.NewError("multiraft.fenced", "generation was ended by a forced recovery")
	// ErrForeignStore means that a store belongs to another cluster.
	ErrForeignStore = wire.NewError("multiraft.foreign-store", "store belongs to another cluster")
	// ErrSuperseded is returned by SetMembers after a later call has named other hosts.
	ErrSuperseded = wire.NewError("multiraft.superseded", "membership change was superseded")
	// ErrHasQuorum is returned by ForceRecover for a group that is available.
	ErrHasQuorum = wire.NewError("multiraft.has-quorum", "group has a quorum")
	// ErrMemberSilent refuses a recovery that would discard the replica of a host that may be running.
	ErrMemberSilent = wire.NewError("multiraft.member-silent", "a live member does not answer")
	// ErrInvalidRequest means that an argument is malformed or exceeds a limit.
	ErrInvalidRequest = wire.NewError("multiraft.invalid-request", "invalid request")
	// ErrClosed means that the node has stopped.
	ErrClosed = wire.NewError("multiraft.closed", "consensus node is closed")
)

// rejectionError wraps an error that a Machine returned.
type rejectionError struct{ error }

func (e rejectionError) Unwrap() error { return e.error }

// IsRejected reports whether err was returned by the group's Machine. After any other error the
// outcome of a proposal is unknown. A command that was delivered twice can be rejected because
// its first delivery succeeded.
func IsRejected(err error) bool {
	_, ok := errors.AsType[rejectionError](err)
	return ok
}
