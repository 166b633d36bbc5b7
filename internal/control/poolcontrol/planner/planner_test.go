package planner

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/control/poolcontrol/provider"
)

const gibibyte = 1 << 30

var (
	testZones    = []string{"a", "b", "c"}
	hostCapacity = Resources{4 * gibibyte, 100 * gibibyte}
)

// fleet is an Input with the means to change it.
type fleet struct {
	Input
	lastID int
}

// newFleet has six spot hosts i-1 to i-6 for 16 VMs of 1 GiB and a wave of two hosts, which is exactly enough.
func newFleet() *fleet {
	spec := hostpool.NewSpec(12)
	spec.Name, spec.Provider, spec.InstanceTypes, spec.WaveHostCount = "main", "local", []string{"small"}, 2
	f := &fleet{Input: Input{Now: time.Unix(1e9, 0), Specs: hostpool.Set{spec}, Records: hostpool.NewRecords(), IsDemandComplete: true}}
	f.Records.Ledgers["main"], f.Offerings = hostpool.Ledger{IsListed: true}, map[string][]provider.Offering{}
	for _, zone := range testZones {
		for _, lifecycle := range spec.Lifecycles {
			offering := provider.Offering{Offering: newOffering(zone, lifecycle), MemoryBytes: hostCapacity.MemoryBytes, DiskBytes: hostCapacity.DiskBytes}
			f.Offerings["main"] = append(f.Offerings["main"], offering)
		}
	}
	for index := range 6 {
		f.addHost(testZones[index%3], hostpool.Spot)
	}
	f.setVMCount(16)
	return f
}

func newOffering(zone string, lifecycle hostpool.Lifecycle) hostpool.Offering {
	return hostpool.Offering{InstanceType: "small", Zone: zone, Lifecycle: lifecycle}
}

func (f *fleet) setVMCount(count int) {
	f.Demand = Demand{Resources{int64(count) * gibibyte, int64(count) * 3 * gibibyte}, count, gibibyte, gibibyte, gibibyte}
}

func (f *fleet) newInstanceID() string {
	f.lastID++
	return fmt.Sprint("i-", f.lastID)
}

// addHost adds a host that joined an hour ago.
func (f *fleet) addHost(zone string, lifecycle hostpool.Lifecycle) {
	id, launchTime := f.newInstanceID(), f.Now.Add(-time.Hour)
	f.Records.Instances[id] = hostpool.Instance{
		ID: id, Pool: "main", Offering: newOffering(zone, lifecycle), State: hostpool.StateJoined, Host: ids.HostID(f.lastID), LaunchTime: launchTime, StateTime: launchTime,
	}
	f.Hosts = append(f.Hosts, Host{ID: ids.HostID(f.lastID), Instance: id, Capacity: hostCapacity})
}

func (f *fleet) updateInstance(id string, update func(*hostpool.Instance)) {
	instance := f.Records.Instances[id]
	update(&instance)
	f.Records.Instances[id] = instance
}

// addFailure records that spot launches in zones failed age ago.
func (f *fleet) addFailure(age time.Duration, kind hostpool.FailureKind, zones ...string) {
	for _, zone := range zones {
		id, failureTime := hostpool.LaunchID(len(f.Records.Launches)+1), f.Now.Add(-age)
		f.Records.Launches[id] = hostpool.Launch{
			ID: id, Pool: "main", Count: 1, Offerings: []hostpool.Offering{newOffering(zone, hostpool.Spot)}, Time: failureTime, EndTime: failureTime, Failures: []hostpool.Failure{{Kind: kind}},
		}
	}
}

func (f *fleet) addPendingLaunch(age time.Duration) {
	id := hostpool.LaunchID(len(f.Records.Launches) + 1)
	f.Records.Launches[id] = hostpool.Launch{ID: id, Pool: "main", Count: 1, Offerings: []hostpool.Offering{newOffering("a", hostpool.Spot)}, Time: f.Now.Add(-age), JoinDeadline: f.Now.Add(5*time.Minute - age)}
}

func describePlan(plan Plan) string {
	var actions []string
	for _, change := range plan.Changes {
		switch {
		case change.Launch != nil:
			actions = append(actions, fmt.Sprintf("launch %d %s %s", change.Launch.Count, change.Launch.Offerings[0].Lifecycle, change.Launch.Offerings[0].Zone))
		case change.Join != nil:
			actions = append(actions, "join "+change.Join.Instance)
		default:
			actions = append(actions, strings.TrimSpace(fmt.Sprintf("%s %s %s", change.Transition.State, change.Transition.Instance, change.Transition.Reason)))
		}
	}
	for index, instances := range [][]hostpool.Instance{plan.Drains, plan.Resumptions, plan.Retirements} {
		for _, instance := range instances {
			actions = append(actions, []string{"drain ", "resume ", "retire "}[index]+instance.ID)
		}
	}
	if status := plan.Statuses["main"]; status.Shortage != "" {
		actions = append(actions, "short")
	} else if len(status.SilentInstances) > 0 {
		actions = append(actions, "silent "+strings.Join(status.SilentInstances, " "))
	}
	return strings.Join(actions, "; ")
}

func TestPlan(t *testing.T) {
	revoke := func(indexes ...int) func(*fleet) {
		return func(f *fleet) {
			for _, index := range indexes {
				f.Hosts[index].Condition = Revoked
			}
		}
	}
	fail := func(age time.Duration, zones ...string) func(*fleet) {
		return func(f *fleet) { f.addFailure(age, hostpool.FailureNoCapacity, zones...) }
	}
	setState := func(state hostpool.InstanceState, age time.Duration) func(*fleet) {
		return func(f *fleet) {
			f.updateInstance("i-1", func(i *hostpool.Instance) {
				if i.State, i.LaunchTime = state, f.Now.Add(-age); state == hostpool.StateDraining {
					i.DrainTime = i.LaunchTime
				}
			})
		}
	}
	silence := func(f *fleet) { f.Hosts = f.Hosts[1:] }
	addSpot := func(f *fleet) { f.addHost("a", hostpool.Spot) }
	recommend := func(f *fleet) { f.Hosts[0].Condition = Recommended }
	drain := func(f *fleet) { f.Hosts[0].Condition = Draining }
	makeOnDemand := func(f *fleet) {
		f.updateInstance("i-2", func(i *hostpool.Instance) { i.Offering.Lifecycle = hostpool.OnDemand })
	}
	ageSurplus := func(f *fleet) { f.SurplusSince = map[string]time.Time{"main": f.Now.Add(-10 * time.Minute)} }
	type steps = []func(*fleet)
	for name, test := range map[string]struct {
		steps    steps
		expected string
	}{
		"enough hosts":                  {nil, ""},
		"notice":                        {steps{revoke(1)}, "launch 1 spot b"},
		"wave in one zone":              {steps{revoke(2, 5)}, "launch 2 spot c"},
		"notice during a surplus":       {steps{addSpot, revoke(1)}, ""},
		"growth":                        {steps{func(f *fleet) { f.setVMCount(25) }}, "launch 1 spot a; launch 1 spot b; launch 1 spot c"},
		"disks grow":                    {steps{func(f *fleet) { f.Demand.DiskBytes = 401 * gibibyte }}, "launch 1 spot a"},
		"memory that no VM can use":     {steps{func(f *fleet) { f.Demand = Demand{Resources{15 * gibibyte, 0}, 5, 3 * gibibyte, 3 * gibibyte, 0} }}, "launch 1 spot a"},
		"refused creation":              {steps{addSpot, func(f *fleet) { f.Hosts[0].Refused = []Resources{{gibibyte, 1}} }}, "launch 1 spot b"},
		"refusal that fits no host":     {steps{func(f *fleet) { f.Hosts[0].Refused = []Resources{{5 * gibibyte, 1}} }}, ""},
		"host of no pool":               {steps{revoke(1), func(f *fleet) { f.Hosts = append(f.Hosts, Host{ID: 99, Capacity: hostCapacity}) }}, ""},
		"min_hosts":                     {steps{func(f *fleet) { f.Specs[0].Limits.MinHosts = 7 }}, "launch 1 spot a"},
		"max_hosts":                     {steps{revoke(0, 1), func(f *fleet) { f.Specs[0].Limits.MaxHosts = 7 }}, "launch 1 spot a; short"},
		"pause":                         {steps{revoke(0), func(f *fleet) { f.Specs[0].IsPaused = true }}, "short"},
		"launch in flight":              {steps{revoke(0), func(f *fleet) { f.addPendingLaunch(time.Second) }}, ""},
		"launch without an answer":      {steps{revoke(0), func(f *fleet) { f.addPendingLaunch(answerTimeout) }}, "launch 1 spot a"},
		"throttled":                     {steps{revoke(0), func(f *fleet) { f.addFailure(time.Second, hostpool.FailureThrottled, "a") }}, "short"},
		"spot is empty in the zone":     {steps{revoke(0), fail(time.Second, "a")}, "launch 1 spot b"},
		"spot has just failed":          {steps{revoke(0), fail(time.Second, testZones...)}, "short"},
		"spot is retried":               {steps{revoke(0), fail(6*time.Second, testZones...)}, "launch 1 spot a"},
		"fallback after the delay":      {steps{revoke(0), fail(15*time.Second, testZones...), fail(time.Second, "a")}, "launch 1 on-demand a"},
		"fallback for an unplaced VM":   {steps{revoke(0), fail(0, testZones...), func(f *fleet) { f.Hosts[0].UnplacedBytes = gibibyte }}, "launch 1 on-demand a"},
		"fallback is not allowed":       {steps{revoke(0), fail(time.Minute, testZones...), func(f *fleet) { f.Specs[0].Limits.MaxOnDemandHosts = 0 }}, "launch 1 spot a"},
		"recommendation":                {steps{recommend}, "launch 1 spot b"},
		"recommendation without spot":   {steps{recommend, fail(time.Minute, testZones...)}, ""},
		"recommendation after the join": {steps{recommend, addSpot}, "draining i-1 recommendation"},
		"recommended replacement": {steps{recommend, setState(hostpool.StateJoined, time.Minute), func(f *fleet) {
			f.updateInstance("i-1", func(i *hostpool.Instance) { i.LaunchReason = hostpool.ReasonRecommendation })
		}}, ""},
		"return to spot":              {steps{makeOnDemand}, "launch 1 spot b"},
		"return before the join":      {steps{makeOnDemand, func(f *fleet) { f.addPendingLaunch(0) }}, ""},
		"return after the join":       {steps{makeOnDemand, addSpot}, "draining i-2 return_to_spot"},
		"recent surplus":              {steps{addSpot}, ""},
		"lasting surplus":             {steps{addSpot, ageSurplus, func(f *fleet) { f.Hosts[0].Used.MemoryBytes = 1 }}, "draining i-4 surplus"},
		"surplus with unknown demand": {steps{addSpot, ageSurplus, func(f *fleet) { f.IsDemandComplete = false }}, ""},
		"max_drains":                  {steps{ageSurplus, func(f *fleet) { f.setVMCount(1) }}, "draining i-1 surplus; draining i-2 surplus"},
		"committed drain":             {steps{addSpot, setState(hostpool.StateDraining, 0)}, "drain i-1"},
		"deficit during a drain":      {steps{drain, setState(hostpool.StateDraining, 0)}, "resume i-1"},
		"drain that takes too long":   {steps{addSpot, drain, setState(hostpool.StateDraining, drainTimeout)}, "resume i-1"},
		"operator's drain":            {steps{drain}, "launch 1 spot a"},
		"released host":               {steps{addSpot, drain, func(f *fleet) { f.Hosts[0].IsReleased = true }}, "retire i-1"},
		"released host with a notice": {steps{addSpot, revoke(0), func(f *fleet) { f.Hosts[0].IsReleased = true }}, ""},
		"unhealthy host":              {steps{addSpot, func(f *fleet) { f.Hosts[0].Condition = Unhealthy }}, "draining i-1 unhealthy"},
		"silent host":                 {steps{silence}, "launch 1 spot a; silent i-1"},
		"unknown instance":            {steps{addSpot, silence, setState(hostpool.StateUnknown, time.Hour)}, "silent i-1"},
		"unknown instance reports":    {steps{setState(hostpool.StateUnknown, 0)}, "join i-1"},
		"instance boots":              {steps{silence, setState(hostpool.StateLaunched, time.Minute)}, ""},
		"join timeout":                {steps{silence, setState(hostpool.StateLaunched, 5*time.Minute)}, "abandoned i-1; launch 1 spot a"},
		"joins keep failing": {steps{revoke(0, 1), func(f *fleet) {
			f.Records.Ledgers["main"] = hostpool.Ledger{IsListed: true, FailedJoinCount: 3}
		}}, "launch 1 spot a; short"},
		"empty zone": {steps{addSpot, addSpot, revoke(2, 5)}, "launch 1 spot c"},
		"deletion keeps three replicas": {steps{func(f *fleet) { f.Specs[0].IsDeleting, f.Specs[0].Limits.MaxDrains = true, 6; f.setVMCount(1) }},
			"draining i-1 deletion; draining i-2 deletion; draining i-3 deletion"},
		"deletion": {steps{func(f *fleet) { f.Specs[0].IsDeleting = true }}, "draining i-1 deletion; draining i-2 deletion"},
		"deletion of a cordoned host": {steps{func(f *fleet) {
			f.Specs[0].IsDeleting, f.Specs[0].Limits.MaxDrains, f.Hosts[0].Condition = true, 1, Cordoned
		}}, "draining i-1 deletion"},
		"deletion of the last, cordoned host": {steps{func(f *fleet) {
			f.Specs[0].IsDeleting, f.Hosts, f.Hosts[0].Condition, f.Demand = true, f.Hosts[:1], Cordoned, Demand{}
			f.Records.Instances = map[string]hostpool.Instance{"i-1": f.Records.Instances["i-1"]}
		}}, "draining i-1 deletion"},
		"deletion lacks hosts for a cordoned one": {steps{func(f *fleet) {
			f.Specs[0].IsDeleting = true
			for index := range f.Hosts {
				f.Hosts[index].Condition, f.Hosts[index].Used = Cordoned, hostCapacity
			}
			f.setVMCount(24)
		}}, "short"},
		"deletion lacks hosts": {steps{func(f *fleet) { f.Specs[0].IsDeleting = true; f.setVMCount(21) }}, "short"},
	} {
		f := newFleet()
		for _, step := range test.steps {
			step(f)
		}
		if actual := describePlan(MakePlan(f.Input)); actual != test.expected {
			t.Errorf("%s: the plan is %q, expected %q", name, actual, test.expected)
		}
	}
}

// runRound executes one plan against the real state machine, and a cloud in which hosts join and drain within the round.
func (f *fleet) runRound(t *rapid.T, isSpotEmpty bool) (actionCount int) {
	plan := MakePlan(f.Input)
	machine := hostpool.Machine{Records: f.Records, Specs: f.Specs, Now: f.Now}
	commit := func(change hostpool.Change) {
		if err := machine.ApplyChange(change); err != nil {
			t.Fatalf("the catalog refuses a part of the plan %q: %v", describePlan(plan), err)
		}
	}
	hasDrain := false
	for _, change := range plan.Changes {
		if hasDrain = hasDrain || change.Transition != nil && change.Transition.State == hostpool.StateDraining; change.Launch != nil {
			change.Launch.ID = hostpool.LaunchID(len(f.Records.Launches) + 1)
		}
		commit(change)
	}
	if stayingCount := f.countStaying(); hasDrain && stayingCount < f.countRequired() {
		t.Fatalf("the plan %q leaves %d hosts, expected %d", describePlan(plan), stayingCount, f.countRequired())
	}
	for _, launch := range f.Records.ListLaunches("main") {
		outcome := hostpool.Outcome{Launch: launch.ID}
		for range launch.CountPending() {
			if !isSpotEmpty || launch.Offerings[0].Lifecycle != hostpool.Spot {
				id := f.newInstanceID()
				outcome.Instances = append(outcome.Instances, hostpool.Sighting{ID: id, Offering: launch.Offerings[0]})
				f.Hosts = append(f.Hosts, Host{ID: ids.HostID(f.lastID), Instance: id, Capacity: hostCapacity})
			}
		}
		commit(hostpool.Change{Outcome: &outcome})
	}
	findHost := func(id string) *Host {
		return &f.Hosts[slices.IndexFunc(f.Hosts, func(host Host) bool { return host.Instance == id })]
	}
	for _, instance := range plan.Drains {
		findHost(instance.ID).Condition, findHost(instance.ID).IsReleased = Draining, true
	}
	for _, instance := range plan.Resumptions {
		commit(hostpool.Change{Transition: &hostpool.Transition{Instance: instance.ID, State: hostpool.StateJoined}})
	}
	for _, instance := range plan.Retirements {
		if !findHost(instance.ID).IsReleased {
			t.Fatalf("the plan retires %s, which is not released", instance.ID)
		}
		findHost(instance.ID).Condition = Revoked
	}
	f.Hosts = slices.DeleteFunc(f.Hosts, func(host Host) bool {
		if host.Condition == Revoked {
			commit(hostpool.Change{Listing: &hostpool.Listing{Pool: "main", Instances: []hostpool.Sighting{{ID: host.Instance, IsTerminated: true}}}})
		}
		return host.Condition == Revoked
	})
	f.SurplusSince, f.Now = plan.SurplusSince, f.Now.Add(time.Minute)
	return len(plan.Changes) + len(plan.Drains) + len(plan.Resumptions) + len(plan.Retirements)
}

func (f *fleet) countStaying() (count int) {
	for _, host := range f.Hosts {
		if host.Condition <= Recommended && f.Records.Instances[host.Instance].State != hostpool.StateDraining {
			count++
		}
	}
	return count
}

func (f *fleet) countRequired() int {
	return max(f.Specs[0].Limits.MinHosts, (f.Demand.RunningCount+3)/4+f.Specs[0].WaveHostCount)
}

func TestFleetConvergesOnSpotAfterAnyEvents(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFleet()
		limits := &f.Specs[0].Limits
		limits.MaxOnDemandHosts, limits.LaunchBurst = rapid.IntRange(0, 12).Draw(t, "max_on_demand_hosts"), rapid.IntRange(1, 12).Draw(t, "launch_burst")
		f.Specs[0].Timing.ReturnToSpotAfter, f.Specs[0].Timing.ConsolidateAfter, limits.LaunchesPerHour = 3*time.Minute, 2*time.Minute, 60
		for range rapid.IntRange(1, 12).Draw(t, "rounds") {
			f.setVMCount(rapid.IntRange(1, 32).Draw(t, "VMs"))
			for index := range f.Hosts {
				if host := &f.Hosts[index]; host.Condition == Ready {
					host.Condition = rapid.SampledFrom([]Condition{Ready, Ready, Ready, Ready, Recommended, Revoked}).Draw(t, "condition")
				}
			}
			f.runRound(t, rapid.Bool().Draw(t, "spot is empty"))
		}
		for index := range f.Hosts {
			if f.Hosts[index].Condition == Recommended {
				f.Hosts[index].Condition = Revoked
			}
		}
		for range 40 {
			f.runRound(t, false)
		}
		hostCount, onDemandCount := f.Records.CountHosts("main")
		if actionCount := f.runRound(t, false); actionCount > 0 || hostCount != f.countRequired() || onDemandCount > 0 {
			t.Fatalf("the fleet has %d hosts, %d on demand, and %d actions; expected %d spot hosts and no action: %v",
				hostCount, onDemandCount, actionCount, f.countRequired(), f.Records.ListInstances("main"))
		}
	})
}
