package hostpool

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
)

const (
	// ConsistencyDelay is the longest time for which a listing may be outdated.
	ConsistencyDelay = 5 * time.Minute
	// terminatedRetention keeps an outdated listing from bringing an instance back.
	terminatedRetention = 2 * ConsistencyDelay
	// incompatibleRetention applies instead after a drain for ReasonPlatform. The planner avoids the instance's type for that long.
	incompatibleRetention = 24 * time.Hour
	// maxEndedLaunchCount bounds the history of each pool.
	maxEndedLaunchCount = 128
)

// ErrJoinRefused is final: the instance is about to be terminated, and must not take work.
var ErrJoinRefused = wire.NewError("hostpool.join_refused", "the host pool refuses this host")

// Change has exactly one field set. Repeating a change has no further effect.
type Change struct {
	// Launch has the fields up to Seeds.
	Launch     *Launch     `cbor:"1,keyasint,omitempty"`
	Outcome    *Outcome    `cbor:"2,keyasint,omitempty"`
	Listing    *Listing    `cbor:"3,keyasint,omitempty"`
	Join       *Join       `cbor:"4,keyasint,omitempty"`
	Transition *Transition `cbor:"5,keyasint,omitempty"`
}

// Outcome is the provider's answer to a launch.
type Outcome struct {
	Launch    LaunchID   `cbor:"1,keyasint,omitempty"`
	Instances []Sighting `cbor:"2,keyasint,omitempty"`
	Failures  []Failure  `cbor:"3,keyasint,omitempty"`
}

// Listing has the instances of a complete listing that differ from their records.
type Listing struct {
	Pool      string     `cbor:"1,keyasint,omitempty"`
	Instances []Sighting `cbor:"2,keyasint,omitempty"`
	// DistrustsTags gives StateUnknown to each new instance that may be a copy of a host. It is false only in the logs of format version 4.
	DistrustsTags bool `cbor:"3,keyasint,omitempty"`
}

// Join names its instance by Instance, or else by Launch and Address.
type Join struct {
	Instance string     `cbor:"1,keyasint,omitempty"`
	Launch   LaunchID   `cbor:"2,keyasint,omitempty"`
	Address  netip.Addr `cbor:"3,keyasint,omitzero"`
	Host     ids.HostID `cbor:"4,keyasint,omitempty"`
	HostName string     `cbor:"5,keyasint,omitempty"`
}

// Transition changes the state of an instance.
type Transition struct {
	Instance string        `cbor:"1,keyasint,omitempty"`
	State    InstanceState `cbor:"2,keyasint,omitempty"`
	// Host is the agent that has confirmed StateRetired.
	Host ids.HostID `cbor:"3,keyasint,omitempty"`
	// Reason is that of StateDraining.
	Reason Reason `cbor:"4,keyasint,omitempty"`
}

// formerStates holds the states from which a Transition reaches each state.
var formerStates = map[InstanceState][]InstanceState{
	StateUnknown:    {StateLaunched},
	StateDraining:   {StateJoined},
	StateJoined:     {StateDraining},
	StateRetired:    {StateJoined, StateDraining},
	StateAbandoned:  {StateLaunched},
	StateCondemned:  {StateLaunched, StateUnknown, StateJoined, StateDraining, StateRetired, StateAbandoned},
	StateTerminated: {StateRetired, StateAbandoned, StateCondemned},
}

// NeedsLease reports whether only the leading controller may make the change.
func (c Change) NeedsLease() bool {
	return c.Join == nil && (c.Transition == nil || c.Transition.State != StateCondemned)
}

// Machine applies the changes of one command to Records.
type Machine struct {
	Records
	Specs Set
	Now   time.Time
	// Events describes the changes so far.
	Events []vmrecord.Event
}

// ApplyChange changes nothing if it returns an error.
func (m *Machine) ApplyChange(change Change) error {
	switch {
	case change.Launch != nil:
		return m.addLaunch(*change.Launch)
	case change.Outcome != nil:
		return m.endLaunch(*change.Outcome)
	case change.Listing != nil:
		return m.applyListing(*change.Listing)
	case change.Join != nil:
		return m.joinInstance(*change.Join)
	case change.Transition != nil:
		return m.applyTransition(*change.Transition)
	}
	return fmt.Errorf("the change of a host pool has no known operation: %w", wire.ErrUnknownFormat)
}

func (m *Machine) addEvent(eventType vmrecord.EventType, host, format string, arguments ...any) {
	m.Events = append(m.Events, vmrecord.Event{Time: m.Now, Type: eventType, Host: host, Message: fmt.Sprintf(format, arguments...)})
}

func (m *Machine) updateLedger(pool string, update func(*Ledger)) {
	ledger := m.Ledgers[pool]
	update(&ledger)
	m.Ledgers[pool] = ledger
}

// chargeLaunches takes count tokens from the bucket of spec. A negative count returns them.
func (m *Machine) chargeLaunches(spec Spec, count int) {
	m.updateLedger(spec.Name, func(ledger *Ledger) {
		if ledger.LaunchDebt = max(0, ledger.getDebt(m.Now)+time.Duration(count)*spec.Limits.getLaunchInterval()); m.Now.After(ledger.DebtTime) {
			ledger.DebtTime = m.Now
		}
	})
}

func (m *Machine) addLaunch(request Launch) error {
	if _, exists := m.Launches[request.ID]; exists {
		return nil
	}
	spec, err := m.Specs.FindSpec(request.Pool)
	if err != nil {
		return err
	}
	isForeign := func(offering Offering) bool {
		return offering.Lifecycle != request.Offerings[0].Lifecycle || !slices.Contains(spec.InstanceTypes, offering.InstanceType)
	}
	if request.ID == 0 || len(request.Offerings) == 0 || slices.ContainsFunc(request.Offerings, isForeign) {
		return fmt.Errorf("%w: a launch of host pool %s needs an ID, and offerings of the pool with one lifecycle", ErrConflict, spec.Name)
	}
	if room, limit := m.GetLaunchRoom(spec, request.Offerings[0].Lifecycle, m.Now); request.Count < 1 || request.Count > room {
		return fmt.Errorf("%w: host pool %s may launch %d instances, not %d, before %s", ErrConflict, spec.Name, room, request.Count, limit)
	}
	m.chargeLaunches(spec, request.Count)
	m.Launches[request.ID] = Launch{
		ID: request.ID, Pool: spec.Name, Reason: request.Reason, Count: request.Count, Offerings: request.Offerings, Seeds: request.Seeds,
		Options: spec.Options, Time: m.Now, JoinDeadline: m.Now.Add(spec.Timing.JoinTimeout),
	}
	return nil
}

func (m *Machine) endLaunch(outcome Outcome) error {
	launch, exists := m.Launches[outcome.Launch]
	if !exists {
		return fmt.Errorf("launch %s: %w", outcome.Launch, ErrNotFound)
	} else if !launch.IsPending() {
		return nil
	}
	for _, sighting := range outcome.Instances {
		sighting.Launch = launch.ID
		m.recordSighting(launch.Pool, sighting, false)
	}
	launch = m.Launches[launch.ID]
	if missingCount := launch.CountPending(); missingCount > 0 {
		if launch.Failures = outcome.Failures; len(launch.Failures) == 0 {
			launch.Failures = []Failure{{Kind: FailureNoCapacity, Message: "the provider gave no reason"}}
		}
		first := launch.Failures[0]
		if spec, err := m.Specs.FindSpec(launch.Pool); err == nil && first.Kind != FailureNoAnswer {
			m.chargeLaunches(spec, -missingCount)
		}
		m.updateLedger(launch.Pool, func(ledger *Ledger) { ledger.FailedLaunchTotal++ })
		m.addEvent(vmrecord.EventHostLaunchFailed, "", "pool %s got %d of %d instances of %s: %s: %s",
			launch.Pool, len(launch.InstanceIDs), launch.Count, cmp.Or(first.Offering, launch.Offerings[0]), first.Kind, first.Message)
	}
	launch.EndTime = m.Now
	m.Launches[launch.ID] = launch
	return nil
}

func (m *Machine) applyListing(listing Listing) error {
	if _, err := m.Specs.FindSpec(listing.Pool); err != nil {
		return err
	}
	for _, sighting := range listing.Instances {
		m.recordSighting(listing.Pool, sighting, listing.DistrustsTags)
	}
	m.updateLedger(listing.Pool, func(ledger *Ledger) { ledger.IsListed = true })
	return nil
}

// IsNews reports whether sighting would change the records.
func (r Records) IsNews(sighting Sighting) bool {
	instance, exists := r.Instances[sighting.ID]
	switch {
	case !exists:
		return !sighting.IsTerminated
	case instance.State == StateTerminated:
		return false
	}
	return sighting.IsTerminated || sighting.Address.IsValid() && sighting.Address != instance.Address
}

func (m *Machine) recordSighting(pool string, sighting Sighting, distrustsTags bool) {
	instance, exists := m.Instances[sighting.ID]
	if !m.IsNews(sighting) {
		return
	} else if !exists {
		instance = m.newInstance(pool, sighting, distrustsTags)
	}
	instance.Address = cmp.Or(sighting.Address, instance.Address)
	if m.Instances[instance.ID] = instance; sighting.IsTerminated {
		m.setState(instance, StateTerminated)
	}
}

// newInstance gives StateLaunched only to an instance whose launch proves that it has had no record, and so has not joined.
// Tags alone do not prove that, because the tools that restore or clone an instance copy them.
func (m *Machine) newInstance(pool string, sighting Sighting, distrustsTags bool) Instance {
	instance := Instance{ID: sighting.ID, Pool: pool, Launch: sighting.Launch, Offering: sighting.Offering, State: StateUnknown, StateTime: m.Now, LaunchTime: m.Now}
	launch, hasLaunch := m.Launches[sighting.Launch]
	isNewToLaunch := hasLaunch && launch.Pool == pool && !slices.Contains(launch.InstanceIDs, sighting.ID)
	if !isNewToLaunch || distrustsTags && launch.CountPending() == 0 {
		return instance
	}
	if instance.LaunchTime, instance.LaunchReason = launch.Time, launch.Reason; !distrustsTags || !slices.ContainsFunc(launch.InstanceIDs, m.mayHaveJoined) {
		instance.State = StateLaunched
	}
	launch.InstanceIDs = append(slices.Clip(launch.InstanceIDs), sighting.ID)
	m.Launches[launch.ID] = launch
	m.updateLedger(pool, func(ledger *Ledger) { ledger.LaunchedTotal++ })
	m.addEvent(vmrecord.EventHostLaunched, instance.ID, "pool %s launched %s because of: %s", pool, instance.Offering, launch.Reason)
	return instance
}

// mayHaveJoined is also true for an instance whose record has been pruned.
func (r Records) mayHaveJoined(id string) bool {
	state := r.Instances[id].State
	return state != StateLaunched && state != StateAbandoned
}

func (m *Machine) setState(instance Instance, state InstanceState) {
	if state == StateTerminated {
		cause := "ended at the provider"
		if instance.State.MayTerminate() {
			cause = "was " + string(instance.State) + " and is terminated"
		}
		m.updateLedger(instance.Pool, func(ledger *Ledger) { ledger.TerminatedTotal++ })
		m.addEvent(vmrecord.EventHostTerminated, cmp.Or(instance.HostName, instance.ID), "instance %s of pool %s %s", instance.ID, instance.Pool, cause)
	}
	instance.State, instance.StateTime = state, m.Now
	m.Instances[instance.ID] = instance
}

// FindJoiningInstance returns ErrNotFound until the provider has reported the instance and its address.
func (r Records) FindJoiningInstance(join Join) (Instance, error) {
	if join.Instance != "" {
		return r.findInstance(join.Instance)
	}
	var found Instance
	for _, id := range slices.Sorted(maps.Keys(r.Instances)) {
		instance := r.Instances[id]
		isMatch := instance.Launch == join.Launch && instance.Address == join.Address && join.Address.IsValid()
		if isMatch && (found.ID == "" || found.State == StateTerminated) {
			found = instance
		}
	}
	if found.ID == "" {
		return found, fmt.Errorf("the instance of launch %s with the address %s: %w", join.Launch, join.Address, ErrNotFound)
	}
	return found, nil
}

func (r Records) findInstance(id string) (Instance, error) {
	if instance, exists := r.Instances[id]; exists {
		return instance, nil
	}
	return Instance{}, fmt.Errorf("instance %.80q: %w", id, ErrNotFound)
}

func (m *Machine) joinInstance(join Join) error {
	instance, err := m.FindJoiningInstance(join)
	if err != nil {
		return err
	} else if instance.State.MayTerminate() || instance.State == StateTerminated {
		return fmt.Errorf("%w: instance %s is %s", ErrJoinRefused, instance.ID, instance.State)
	}
	instance.Host, instance.HostName = join.Host, join.HostName
	if m.Instances[instance.ID] = instance; !instance.State.IsMember() {
		m.updateLedger(instance.Pool, func(ledger *Ledger) { ledger.FailedJoinCount = 0 })
		m.setState(instance, StateJoined)
	}
	return nil
}

func (m *Machine) applyTransition(transition Transition) error {
	instance, err := m.findInstance(transition.Instance)
	switch {
	case err != nil || instance.State == transition.State:
		return err
	case !slices.Contains(formerStates[transition.State], instance.State):
		err = errors.New("no such transition exists")
	case transition.State == StateRetired && (transition.Host == 0 || transition.Host != instance.Host):
		err = fmt.Errorf("its host is %s, and %s has retired", instance.Host, transition.Host)
	case transition.State == StateDraining:
		instance.DrainTime, instance.DrainReason = m.Now, transition.Reason
	case transition.State == StateAbandoned:
		m.updateLedger(instance.Pool, func(ledger *Ledger) { ledger.FailedJoinCount++ })
	}
	if err != nil {
		return fmt.Errorf("%w: instance %s is %s and cannot become %s: %w", ErrConflict, instance.ID, instance.State, transition.State, err)
	}
	m.setState(instance, transition.State)
	return nil
}

// PruneHistory bounds the records. It keeps what the limits count.
func (m *Machine) PruneHistory() {
	maps.DeleteFunc(m.Instances, func(_ string, instance Instance) bool {
		retention := terminatedRetention
		if instance.DrainReason == ReasonPlatform {
			retention = incompatibleRetention
		}
		return instance.State == StateTerminated && m.Now.Sub(instance.StateTime) > retention
	})
	for pool := range m.Ledgers {
		ended := slices.DeleteFunc(m.ListLaunches(pool), Launch.IsPending)
		keptCount := maxEndedLaunchCount
		if _, err := m.Specs.FindSpec(pool); err != nil {
			keptCount = 0
			delete(m.Ledgers, pool)
		}
		for _, launch := range ended[:max(0, len(ended)-keptCount)] {
			delete(m.Launches, launch.ID)
		}
	}
}

// ForgetJoinEvidence follows a forced recovery of the catalog, which may have lost joins and launches. Afterwards no
// earlier instance can be abandoned, and nothing is launched before the next listing.
func (r Records) ForgetJoinEvidence() {
	clear(r.Launches)
	for id, instance := range r.Instances {
		if instance.State == StateLaunched || instance.State == StateAbandoned {
			instance.State = StateUnknown
			r.Instances[id] = instance
		}
	}
	for pool, ledger := range r.Ledgers {
		ledger.IsListed = false
		r.Ledgers[pool] = ledger
	}
}

func (id LaunchID) String() string { return fmt.Sprintf("%016x", uint64(id)) }
