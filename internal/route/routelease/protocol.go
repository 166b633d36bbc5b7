// Package routelease gives gateways time-limited routes from the address groups.
//
// Each gateway's Client sends a heartbeat to each agent's Voucher every 500 ms, or every 2 to 20 s if it uses
// no route of that agent (demand.go). The reply is a
// versioned delta of that agent's vouches. A vouch states the applied record and configuration of
// an address group, and exists only while the local replica is a Settled voter. The gateway's Table
// renews a route when a majority of the voters (of both halves of a joint configuration) vouch for
// the same epoch and configuration. The lease runs for LeaseDuration from the SEND time of the
// oldest heartbeat in that majority. A voucher with a new vouch nudges the gateways that need it (nudges.go).
//
// Invariant: TakeoverDelay after SetOwner(e) commits, no Table accepts an epoch below e.
//
// Proof: take a lease for an epoch below e under configuration C. Some entry after the vouched state
// is committed no later than SetOwner(e), by C or by its predecessor, and a quorum of either
// intersects every quorum of C. The replica in the intersection stopped being Settled before it
// acknowledged that entry and cannot vouch for the older state again. Its heartbeat was therefore
// sent before the commit, and the lease ends within LeaseDuration of the commit. A lease for an
// epoch of e or more raises the Table's minimum epoch. The gateway stores nothing, so a restart
// only removes leases.
//
// That replica may be two processes, one of them started from a backup. The one that acknowledged was verified by replicas that
// intersect the lease's majority, and that had changed their OriginDigest before. They no longer agree with the other process.
//
// No replica vouches for a suspended record. If SetOwner(e) is the first change after a Suspend, the
// same proof therefore lets TakeoverDelay start at the commit of the Suspend.
//
// A lease does not fence the source of a planned handoff; its permits do (package overlay, test/models/permit.pml).
// A gateway that has been frozen therefore keeps the leases that have not expired.
//
// A lease outlives the vouches that granted it. A change of owner or configuration thus has about
// 2.5 s to gather a new majority before the route has a gap.
package routelease

import (
	"net/netip"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/cluster/multiraft"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	// LeaseDuration is how long a route is valid after the send time of its heartbeats.
	LeaseDuration = 3 * time.Second
	// TakeoverDelay is LeaseDuration plus 5% for the difference between two hosts' clock rates.
	TakeoverDelay = LeaseDuration + LeaseDuration/20
	// HeartbeatInterval is the period of heartbeats from one gateway to one agent.
	HeartbeatInterval = workqueue.TickInterval

	nudgeMessage = "routelease.nudge"
)

var heartbeatMethod = transport.Method[heartbeatRequest, heartbeatReply]{
	Name: "routelease.heartbeat", Class: linksched.ClassControl,
}

// vouch is the state of one Settled replica of an address group.
type vouch struct {
	VM                     ids.VMID
	Address                netip.Addr
	Owner                  ids.HostID
	Epoch                  ids.Epoch
	Voters, OutgoingVoters []ids.HostID         // sorted
	AddressGeneration      multiraft.Generation `cbor:",omitempty"`
	ConfigIndex            uint64
	OriginDigest           uint64 `cbor:"1,keyasint,omitempty"`
}

// agreesWith reports whether v and other count towards the same majority.
func (v *vouch) agreesWith(other *vouch) bool {
	return v.Epoch == other.Epoch && v.ConfigIndex == other.ConfigIndex && v.Address == other.Address && v.AddressGeneration == other.AddressGeneration &&
		v.OriginDigest == other.OriginDigest && slices.Equal(v.Voters, other.Voters) && slices.Equal(v.OutgoingVoters, other.OutgoingVoters)
}

// cursor identifies one state of one vouchLog. The zero value matches none.
type cursor struct {
	Session uint64 `cbor:"1,keyasint"`
	Version uint64 `cbor:"2,keyasint"`
}

type heartbeatRequest struct {
	// Known is the Current of the last reply that the gateway applied.
	Known cursor             `cbor:"1,keyasint"`
	State GatewayState       `cbor:"2,keyasint,omitempty"`
	Pools addresspool.Ranges `cbor:"3,keyasint,omitempty"`
	// IdleTime is the longest time for which the gateway may send no heartbeat to this agent because it uses none of its routes.
	IdleTime time.Duration `cbor:"4,keyasint,omitempty"`
}

// heartbeatReply renews every vouch that remains after the delta is applied.
type heartbeatReply struct {
	Current cursor `cbor:"1,keyasint"`
	// IsSnapshot withdraws every vouch that is not in Updated.
	IsSnapshot bool       `cbor:"2,keyasint,omitempty"`
	Updated    []vouch    `cbor:"3,keyasint,omitempty"`
	Withdrawn  []ids.VMID `cbor:"4,keyasint,omitempty"`
}
