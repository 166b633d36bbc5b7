package hostpool

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"evac/internal/base/ids"
)

// Offering is one instance type in one zone with one lifecycle. The JSON names are those of the exec provider.
type Offering struct {
	InstanceType string    `cbor:"1,keyasint,omitempty" json:"instance_type"`
	Zone         string    `cbor:"2,keyasint,omitempty" json:"zone"`
	Lifecycle    Lifecycle `cbor:"3,keyasint,omitempty" json:"lifecycle"`
}

func (o Offering) String() string {
	return string(o.Lifecycle) + " " + o.InstanceType + " in " + o.Zone
}

// FailureKind says why a launch has fewer instances than requested.
type FailureKind string

// The kinds of failures.
const (
	FailureNoCapacity FailureKind = "no_capacity"
	FailureQuota      FailureKind = "quota"
	FailureThrottled  FailureKind = "throttled"
	FailureInvalid    FailureKind = "invalid"
	// FailureNoAnswer ends a launch whose join token has expired before the provider answered.
	FailureNoAnswer FailureKind = "no_answer"
)

// Failure applies to all offerings of its launch if Offering is zero.
type Failure struct {
	Kind     FailureKind `cbor:"1,keyasint,omitempty" json:"kind"`
	Offering Offering    `cbor:"2,keyasint,omitzero" json:"offering,omitzero"`
	Message  string      `cbor:"3,keyasint,omitempty" json:"message,omitempty"`
}

// Reason says why a host is launched or drained.
type Reason string

// The reasons.
const (
	ReasonDeficit        Reason = "deficit"
	ReasonRecommendation Reason = "recommendation"
	ReasonReturnToSpot   Reason = "return_to_spot"
	ReasonPlatform       Reason = "platform"
	ReasonEmptyZone      Reason = "empty_zone"
	ReasonDiskRisk       Reason = "disk_risk"
	ReasonUnhealthy      Reason = "unhealthy"
	ReasonSurplus        Reason = "surplus"
	ReasonDeletion       Reason = "deletion"
)

// LaunchID is random, and is the idempotency token of the provider's call.
type LaunchID uint64

// Launch holds everything from which the provider's request is built, so that each retry is the same request.
type Launch struct {
	ID     LaunchID `cbor:"1,keyasint,omitempty"`
	Pool   string   `cbor:"2,keyasint,omitempty"`
	Reason Reason   `cbor:"3,keyasint,omitempty"`
	Count  int      `cbor:"4,keyasint,omitempty"`
	// Offerings is not empty. They have one zone and one lifecycle.
	Offerings []Offering `cbor:"5,keyasint,omitempty"`
	// Seeds holds the addresses through which the instances join.
	Seeds   []string          `cbor:"6,keyasint,omitempty"`
	Options map[string]string `cbor:"7,keyasint,omitempty"`
	Time    time.Time         `cbor:"8,keyasint,omitzero"`
	// JoinDeadline is the expiry of the join token.
	JoinDeadline time.Time `cbor:"9,keyasint,omitzero"`
	// EndTime is zero until the outcome is known.
	EndTime     time.Time `cbor:"10,keyasint,omitzero"`
	InstanceIDs []string  `cbor:"11,keyasint,omitempty"`
	Failures    []Failure `cbor:"12,keyasint,omitempty"`
}

// IsPending reports whether the provider has not answered yet.
func (l Launch) IsPending() bool { return l.EndTime.IsZero() }

// MayRepeat reports whether instances that were launched at now would have a third of the join timeout left.
func (l Launch) MayRepeat(now time.Time) bool {
	return l.JoinDeadline.Sub(now) >= l.JoinDeadline.Sub(l.Time)/3
}

// CountPending returns the number of instances that may exist without a record.
func (l Launch) CountPending() int {
	if !l.IsPending() {
		return 0
	}
	return max(0, l.Count-len(l.InstanceIDs))
}

// InstanceState is described in the package comment.
type InstanceState string

// The states.
const (
	StateLaunched InstanceState = "launched"
	// StateUnknown is an instance with the pool's tags that may have joined without a record of it.
	StateUnknown   InstanceState = "unknown"
	StateJoined    InstanceState = "joined"
	StateDraining  InstanceState = "draining"
	StateRetired   InstanceState = "retired"
	StateAbandoned InstanceState = "abandoned"
	// StateCondemned is an instance whose termination an operator has forced.
	StateCondemned  InstanceState = "condemned"
	StateTerminated InstanceState = "terminated"
)

// MayTerminate reports whether the state is evidence that permits a termination.
func (s InstanceState) MayTerminate() bool {
	return s == StateRetired || s == StateAbandoned || s == StateCondemned
}

// IsMember reports whether the instance has joined and has not been given up.
func (s InstanceState) IsMember() bool { return s == StateJoined || s == StateDraining }

// Sighting is an instance as its provider describes it.
type Sighting struct {
	ID       string   `cbor:"1,keyasint,omitempty"`
	Launch   LaunchID `cbor:"2,keyasint,omitempty"`
	Offering Offering `cbor:"3,keyasint,omitzero"`
	// Address is invalid until the provider knows it.
	Address      netip.Addr `cbor:"4,keyasint,omitzero"`
	IsTerminated bool       `cbor:"5,keyasint,omitempty"`
}

// Instance is the record of one machine.
type Instance struct {
	ID       string        `cbor:"1,keyasint,omitempty"`
	Pool     string        `cbor:"2,keyasint,omitempty"`
	Launch   LaunchID      `cbor:"3,keyasint,omitempty"`
	Offering Offering      `cbor:"4,keyasint,omitzero"`
	Address  netip.Addr    `cbor:"5,keyasint,omitzero"`
	State    InstanceState `cbor:"6,keyasint,omitempty"`
	// StateTime is the time of the last change of State.
	StateTime    time.Time `cbor:"7,keyasint,omitzero"`
	LaunchTime   time.Time `cbor:"8,keyasint,omitzero"`
	LaunchReason Reason    `cbor:"9,keyasint,omitempty"`
	// Host and HostName are those of the agent that has joined last.
	Host     ids.HostID `cbor:"10,keyasint,omitempty"`
	HostName string     `cbor:"11,keyasint,omitempty"`
	// DrainTime and DrainReason describe the latest drain that the controller has started.
	DrainTime   time.Time `cbor:"12,keyasint,omitzero"`
	DrainReason Reason    `cbor:"13,keyasint,omitempty"`
}

// Ledger holds the counters of one pool.
type Ledger struct {
	// LaunchDebt is the time that the token bucket needed, at DebtTime, to become full.
	LaunchDebt time.Duration `cbor:"1,keyasint,omitempty"`
	DebtTime   time.Time     `cbor:"2,keyasint,omitzero"`
	// IsListed is set once the records include every instance of a listing. Until then the limits cannot be enforced.
	IsListed bool `cbor:"3,keyasint,omitempty"`
	// FailedJoinCount counts the abandoned instances since the last join.
	FailedJoinCount int `cbor:"4,keyasint,omitempty"`
	// The totals only increase, except in a rebuild of the catalog.
	LaunchedTotal     int64 `cbor:"5,keyasint,omitempty"`
	FailedLaunchTotal int64 `cbor:"6,keyasint,omitempty"`
	TerminatedTotal   int64 `cbor:"7,keyasint,omitempty"`
}

// Records is the state of all pools. Its maps are not nil.
type Records struct {
	Ledgers   map[string]Ledger   `cbor:"1,keyasint"`
	Launches  map[LaunchID]Launch `cbor:"2,keyasint"`
	Instances map[string]Instance `cbor:"3,keyasint"`
}

// NewRecords returns the state of a cluster without pools.
func NewRecords() Records {
	return Records{Ledgers: map[string]Ledger{}, Launches: map[LaunchID]Launch{}, Instances: map[string]Instance{}}
}

// ListInstances returns the instances of pool that are not terminated, in order of ID.
func (r Records) ListInstances(pool string) []Instance {
	instances := slices.DeleteFunc(slices.Collect(maps.Values(r.Instances)), func(instance Instance) bool {
		return instance.Pool != pool || instance.State == StateTerminated
	})
	slices.SortFunc(instances, func(a, b Instance) int { return cmp.Compare(a.ID, b.ID) })
	return instances
}

// ListLaunches returns the launches of pool, oldest first.
func (r Records) ListLaunches(pool string) []Launch {
	launches := slices.DeleteFunc(slices.Collect(maps.Values(r.Launches)), func(launch Launch) bool { return launch.Pool != pool })
	slices.SortFunc(launches, func(a, b Launch) int { return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.ID, b.ID)) })
	return launches
}

// CountHosts returns what counts against max_hosts and max_on_demand_hosts.
func (r Records) CountHosts(pool string) (hostCount, onDemandCount int) {
	addHosts := func(offering Offering, count int) {
		if hostCount += count; offering.Lifecycle == OnDemand {
			onDemandCount += count
		}
	}
	for _, instance := range r.Instances {
		if instance.Pool == pool && instance.State != StateTerminated {
			addHosts(instance.Offering, 1)
		}
	}
	for _, launch := range r.Launches {
		if launch.Pool == pool {
			addHosts(launch.Offerings[0], launch.CountPending())
		}
	}
	return hostCount, onDemandCount
}

func (l Limits) getLaunchInterval() time.Duration {
	return time.Hour / time.Duration(l.LaunchesPerHour)
}

// getDebt does not refill the bucket for a clock that is behind DebtTime.
func (l Ledger) getDebt(now time.Time) time.Duration {
	return max(0, l.LaunchDebt-max(0, now.Sub(l.DebtTime)))
}

// GetLaunchRoom returns how many instances with lifecycle the pool may launch now, and what limits that number.
func (r Records) GetLaunchRoom(spec Spec, lifecycle Lifecycle, now time.Time) (count int, limit string) {
	ledger, limits := r.Ledgers[spec.Name], spec.Limits
	switch {
	case spec.IsPaused:
		return 0, "the pool is paused"
	case spec.IsDeleting:
		return 0, "the pool is being deleted"
	case !spec.Allows(lifecycle):
		return 0, "capacity excludes " + string(lifecycle)
	case !ledger.IsListed:
		return 0, "the provider has not listed the instances yet"
	}
	hostCount, onDemandCount := r.CountHosts(spec.Name)
	count, limit = limits.MaxHosts-hostCount, "max_hosts is reached"
	if room := limits.MaxOnDemandHosts - onDemandCount; lifecycle == OnDemand && room < count {
		count, limit = room, "max_on_demand_hosts is reached"
	}
	interval := limits.getLaunchInterval()
	if room := limits.LaunchBurst - int((ledger.getDebt(now)+interval-1)/interval); room < count {
		count, limit = room, "launch_burst and launches_per_hour are reached"
	}
	return max(0, count), limit
}

// Lease names the controller whose changes the catalog accepts. It has no expiry, because clocks differ: another
// controller takes it over after it has seen no renewal for some time.
type Lease struct {
	Holder ids.HostID `cbor:"1,keyasint,omitempty"`
	// Epoch is random, so that none is repeated after a rebuild of the catalog.
	Epoch        uint64 `cbor:"2,keyasint,omitempty"`
	RenewalCount uint64 `cbor:"3,keyasint,omitempty"`
}
