// Package membership discovers the nodes of a cluster by gossip (hashicorp/memberlist).
//
// Gossip takes 10 s or more to report a crash, so its view is a hint for placement and address
// resolution; package liveness detects failures. Messages are encrypted with the keyring of the
// cluster's authority and use TCP and UDP on the node's port plus GossipPortOffset.
//
// Every process start gossips under its own name with a generation number. A higher generation
// with the same ID or address supersedes the older entry at once. An agent takes the name of a reachable
// one only after it has found that the other does not run. The last known members are
// cached in the data directory, so a restarted node resolves and rejoins them without its seeds.
package membership

import (
	"net/netip"
	"time"

	"evac/internal/base/ids"
	"evac/internal/format/version"
)

// Role is the type of a node.
type Role uint8

// The values are part of the disk and wire formats.
const (
	RoleAgent Role = iota
	RoleGateway
)

func (r Role) String() string {
	if r == RoleGateway {
		return "gateway"
	}
	return "agent"
}

// Member describes one node. Integer keys keep its encoding at about 70 bytes. Only package hoststate reads
// the flags for drains, cordons and health.
type Member struct {
	ID                 ids.HostID     `cbor:"1,keyasint"`
	Name               string         `cbor:"2,keyasint,omitempty"`
	Zone               string         `cbor:"3,keyasint,omitempty"`
	Role               Role           `cbor:"4,keyasint,omitempty"`
	OnDemand           bool           `cbor:"5,keyasint,omitempty"`
	Address            netip.AddrPort `cbor:"6,keyasint"`
	MemoryBytes        int64          `cbor:"7,keyasint,omitempty"`
	DiskBytes          int64          `cbor:"8,keyasint,omitempty"`
	LinkBytesPerSecond int64          `cbor:"9,keyasint,omitempty"`
	// CatalogShards has one bit for each catalog shard of which the node holds a replica.
	CatalogShards uint32 `cbor:"10,keyasint,omitempty"`
	Leaving       bool   `cbor:"11,keyasint,omitempty"`
	Cordoned      bool   `cbor:"12,keyasint,omitempty"`
	// FenceDigest identifies the forced recoveries that the node knows of.
	FenceDigest uint64 `cbor:"27,keyasint,omitempty"`
	// CatalogGeneration is the newest generation of any catalog shard that the node has heard of.
	CatalogGeneration uint32 `cbor:"28,keyasint,omitempty"`
	// Release names the node's binary. Versions holds the cluster versions that it supports.
	Release  string        `cbor:"30,keyasint,omitempty"`
	Versions version.Range `cbor:"31,keyasint,omitzero"`
	// ClusterVersion is the latest committed version that the node has heard of, or zero.
	ClusterVersion version.Number `cbor:"32,keyasint,omitempty"`
	// LacksSigningKeys is set on a spot host that has left the cluster's keys to the stable nodes.
	LacksSigningKeys bool `cbor:"80,keyasint,omitempty"`
	// LacksNewestKey is set on a signing node that has missed a rotation. It admits hosts, but issues no token.
	LacksNewestKey bool `cbor:"81,keyasint,omitempty"`
	// HasTakenName is set once the agent has found that the earlier agents with its name no longer run.
	HasTakenName bool `cbor:"73,keyasint,omitempty"`
	// Alive is the view of gossip.
	Alive bool `cbor:"13,keyasint,omitempty"`
	// LastResort is an advisory cordon: the host accepts work, but gets only what no other host can take.
	LastResort bool `cbor:"20,keyasint,omitempty"`
	// ExpectedNotice is the time that the agent expects between a revocation notice and its deadline.
	ExpectedNotice time.Duration `cbor:"25,keyasint,omitempty"`
	// LacksNoticeSource is true for a spot agent whose operator has not said where its notices come from.
	LacksNoticeSource bool `cbor:"26,keyasint,omitempty"`
	// UnpolledCloud names the cloud of an agent that LacksNoticeSource, if its firmware identifies one.
	UnpolledCloud string `cbor:"90,keyasint,omitempty"`
	// Conditions holds the faults for which the host is avoided. Such a host is also a LastResort.
	Conditions ConditionSet `cbor:"70,keyasint,omitempty"`
	// IsDrainAdvisory is set if the host is Leaving only because of Conditions. It still takes a VM that has no other host.
	IsDrainAdvisory bool `cbor:"71,keyasint,omitempty"`
	// IsUnfitVoter is set while Conditions keep the host from storing Raft entries or from vouching for routes.
	IsUnfitVoter bool `cbor:"72,keyasint,omitempty"`
	// RenouncesVotes is set on a Leaving host that nothing but its groups needs, and that may then be turned off at any moment.
	RenouncesVotes bool `cbor:"74,keyasint,omitempty"`
}

// ConditionSet has one bit for each health.Kind.
type ConditionSet uint32

// VolumeConditions are those with which a host can store no new disk replica: its storage has failed or stalled, or that of its replicas is full.
const VolumeConditions ConditionSet = 1<<6 | 1<<7 | 1<<8

// Directory is one node's view of the cluster.
type Directory interface {
	// GetMember also returns members that died within the last 24 hours.
	GetMember(ids.HostID) (Member, bool)
	// ListMembers returns the alive members, including the local one, in order of ID. The caller
	// must not modify the slice.
	ListMembers() []Member
	// ListDeadMembers returns the members that died within maxAge, in order of ID. Some may still run, because gossip uses no relays.
	ListDeadMembers(maxAge time.Duration) []Member
	// ListRefusedMembers returns the running nodes that are not alive because they do not support the
	// cluster version.
	ListRefusedMembers() []Member
	// UpdateLocal changes the local member and spreads the change in the background. The
	// function must not change ID, Name, Zone or Address, or call the Directory.
	UpdateLocal(func(*Member))
}

// CanIssueTokens reports whether the node has the signing key of the cluster's newest key.
func (m Member) CanIssueTokens() bool { return !m.LacksSigningKeys && !m.LacksNewestKey }
