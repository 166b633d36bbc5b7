// Package provider defines how a pool controller reaches a cloud, and the JSON protocol of providers in other processes.
//
// # Protocol
//
// With NAME=exec:PROGRAM, the controller runs the program for each call, for at most a minute. It writes one JSON object to
// its standard input, and reads one from its standard output. NAME=unix:SOCKET exchanges the same objects over one
// connection per call. Every request has method, and pool with tags, options and instance_types. The methods are:
//   - list_offerings returns offerings. Each has instance_type, zone, lifecycle, and the agent's memory_bytes and
//     disk_bytes.
//   - launch_instances gets launch, with token, count, offerings, join_token and seeds. It returns instances, and failures
//     for the rest of count.
//   - list_instances returns all instances that have the pool's tags. The list may be 5 minutes old.
//   - terminate_instance gets instance_id, and returns {} also if that instance is gone already.
//
// An instance has id, launch, instance_type, zone, lifecycle, address and, for a while after its end, "terminated": true. A
// failure has a message, an optional offering, and a kind: no_capacity, quota, throttled or invalid.
//
// The program must give each instance the pool's tags, and report the request's token as its launch. A repeated token must
// launch nothing new, and return the same instances. An exit status other than 0, or a response with error, means that the
// outcome is unknown, and the call is repeated. With "throttled": true beside the error, no other launch replaces it meanwhile.
package provider

import (
	"context"
	"errors"
	"net/netip"

	"evac/internal/cluster/catalog/hostpool"
)

// The keys of the tags of every instance.
const (
	TagCluster = "evac-cluster"
	TagPool    = "evac-pool"
	TagLaunch  = "evac-launch"
)

// ErrThrottled marks an unknown outcome whose cause is a limit on all calls of the cloud's API.
var ErrThrottled = errors.New("the provider throttles its API")

// Provider launches and terminates instances. Its methods are safe for concurrent use.
type Provider interface {
	// ListOfferings returns the offerings of the pool's instance types, whether or not they have capacity now.
	ListOfferings(ctx context.Context, pool Pool) ([]Offering, error)
	// LaunchInstances is idempotent in request.Token, and may launch fewer than request.Count. An error means an unknown outcome.
	LaunchInstances(ctx context.Context, pool Pool, request LaunchRequest) (LaunchResult, error)
	// ListInstances returns the instances that have all of the pool's tags. It may be outdated by hostpool.ConsistencyDelay.
	ListInstances(ctx context.Context, pool Pool) ([]Instance, error)
	// TerminateInstance is idempotent. It must not terminate an instance that lacks the pool's tags.
	TerminateInstance(ctx context.Context, pool Pool, id string) error
}

// Pool is the part of a pool's spec that concerns its provider.
type Pool struct {
	// Tags has TagCluster and TagPool.
	Tags          map[string]string `json:"tags"`
	Options       map[string]string `json:"options,omitempty"`
	InstanceTypes []string          `json:"instance_types,omitempty"`
}

// Offering has the capacities that the agent of such an instance is expected to have.
type Offering struct {
	hostpool.Offering
	MemoryBytes int64 `json:"memory_bytes"`
	DiskBytes   int64 `json:"disk_bytes"`
}

// LaunchRequest is equal in every repetition of a launch.
type LaunchRequest struct {
	// Token is the idempotency token, and the value of each instance's TagLaunch.
	Token string `json:"token"`
	Count int    `json:"count"`
	// Offerings is in order of preference. They have one zone and one lifecycle.
	Offerings []hostpool.Offering `json:"offerings"`
	// JoinToken and Seeds are the content of the agent's --token-file and its --join.
	JoinToken string   `json:"join_token"`
	Seeds     []string `json:"seeds"`
}

// LaunchResult is the final outcome of a launch.
type LaunchResult struct {
	Instances []Instance         `json:"instances,omitempty"`
	Failures  []hostpool.Failure `json:"failures,omitempty"`
}

// Instance is one machine.
type Instance struct {
	ID string `json:"id"`
	// Launch is the value of TagLaunch.
	Launch string `json:"launch"`
	hostpool.Offering
	// Address is that of the agent's --listen. It may be missing at first, and the host cannot join without it.
	Address      netip.Addr `json:"address,omitzero"`
	IsTerminated bool       `json:"terminated,omitempty"`
}
