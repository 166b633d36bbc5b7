package hostpool

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
)

var (
	spotOffering     = Offering{"small", "a", Spot}
	onDemandOffering = Offering{"small", "a", OnDemand}
	instanceAddress  = netip.MustParseAddr("10.0.0.1")
)

func newTestSpec() Spec {
	spec := NewSpec(6)
	spec.Name, spec.Provider, spec.InstanceTypes = "main", "local", []string{"small"}
	spec.Limits.MaxOnDemandHosts, spec.Limits.LaunchBurst, spec.Limits.LaunchesPerHour = 2, 4, 60
	return spec
}

func newTestMachine() *Machine {
	return &Machine{Records: NewRecords(), Specs: Set{newTestSpec()}, Now: time.Unix(1e9, 0)}
}

func newLaunch(id LaunchID, count int, offering Offering) Change {
	return Change{Launch: &Launch{ID: id, Pool: "main", Count: count, Offerings: []Offering{offering}}}
}

func newListing(sightings ...Sighting) Change {
	return Change{Listing: &Listing{Pool: "main", Instances: sightings}}
}

func newTransition(state InstanceState, host ids.HostID) Change {
	return Change{Transition: &Transition{Instance: "i-1", State: state, Host: host}}
}

func TestChangesReachExpectedState(t *testing.T) {
	sighting := Sighting{ID: "i-1", Launch: 1, Offering: spotOffering, Address: instanceAddress}
	launched := []Change{newListing(), newLaunch(1, 1, spotOffering), {Outcome: &Outcome{Launch: 1, Instances: []Sighting{sighting}}}}
	join := Change{Join: &Join{Launch: 1, Address: instanceAddress, Host: 7}}
	extend := func(changes ...Change) []Change { return slices.Concat(launched, changes) }
	for name, test := range map[string]struct {
		changes       []Change
		expectedErr   error
		expectedState InstanceState
	}{
		"launch before a listing":        {[]Change{newLaunch(1, 1, spotOffering)}, ErrConflict, ""},
		"launch of another type":         {[]Change{newListing(), newLaunch(1, 1, Offering{"huge", "a", Spot})}, ErrConflict, ""},
		"lost response":                  {[]Change{newListing(), newLaunch(1, 1, spotOffering), newListing(sighting)}, nil, StateLaunched},
		"instance without a launch":      {[]Change{newListing(sighting)}, nil, StateUnknown},
		"abandoning an unknown instance": {[]Change{newListing(sighting), newTransition(StateAbandoned, 0)}, ErrConflict, StateUnknown},
		"join of an unknown instance":    {[]Change{newListing(sighting), join}, nil, StateJoined},
		"join from another address":      {extend(Change{Join: &Join{Launch: 1, Address: instanceAddress.Next()}}), ErrNotFound, StateLaunched},
		"join after the timeout":         {extend(newTransition(StateAbandoned, 0), join), ErrJoinRefused, StateAbandoned},
		"timeout after the join":         {extend(join, newTransition(StateAbandoned, 0)), ErrConflict, StateJoined},
		"termination without evidence":   {extend(join, newTransition(StateTerminated, 0)), ErrConflict, StateJoined},
		"retirement of a former host":    {extend(join, newTransition(StateRetired, 8)), ErrConflict, StateJoined},
		"retirement":                     {extend(join, newTransition(StateRetired, 7), newTransition(StateTerminated, 0)), nil, StateTerminated},
		"outdated listing":               {extend(newListing(Sighting{ID: "i-1", IsTerminated: true}), newListing(sighting)), nil, StateTerminated},
	} {
		machine := newTestMachine()
		var err error
		for _, change := range test.changes {
			if err != nil {
				t.Fatalf("%s: a change before the last has failed: %v", name, err)
			}
			err = machine.ApplyChange(change)
		}
		if state := machine.Instances["i-1"].State; !errors.Is(err, test.expectedErr) || state != test.expectedState {
			t.Errorf("%s: got state %q and error %v, expected %q and %v", name, state, err, test.expectedState, test.expectedErr)
		}
	}
}

// A controller proposes anything, while a model cloud executes what is committed. The catalog may return to an earlier state.
func TestArbitraryChangesKeepLimitsAndJoinedInstances(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m, limits, start := newTestMachine(), newTestSpec().Limits, newTestMachine().Now
		running, hasJoined, outcomes := map[string]Sighting{}, map[string]bool{}, map[LaunchID]Outcome{}
		earlier, createdCount, wasRebuilt, lastID := wire.Encode(m.Records), 0, false, LaunchID(0)
		apply := func(change Change) bool {
			before := wire.Encode(m.Records)
			if m.ApplyChange(change) != nil {
				if !bytes.Equal(before, wire.Encode(m.Records)) {
					t.Fatalf("the refused change %+v had an effect", change)
				}
				return false
			}
			after := wire.Encode(m.Records)
			if _ = m.ApplyChange(change); !bytes.Equal(after, wire.Encode(m.Records)) {
				t.Fatalf("the repetition of %+v had an effect", change)
			}
			return true
		}
		drawInstance := func(t *rapid.T) string {
			return fmt.Sprint("i-", rapid.IntRange(max(0, createdCount-5), createdCount).Draw(t, "instance"))
		}
		t.Repeat(map[string]func(*rapid.T){
			"wait": func(t *rapid.T) {
				m.Now = m.Now.Add(time.Duration(rapid.IntRange(1, 700).Draw(t, "seconds")) * time.Second)
				m.PruneHistory()
			},
			"launch": func(t *rapid.T) {
				lastID++
				count, offering := rapid.IntRange(-1, 5).Draw(t, "count"), rapid.SampledFrom([]Offering{spotOffering, onDemandOffering}).Draw(t, "offering")
				if !apply(newLaunch(lastID, count, offering)) {
					return
				}
				outcome := Outcome{Launch: lastID}
				for range rapid.IntRange(0, count).Draw(t, "launched") {
					createdCount++
					sighting := Sighting{ID: fmt.Sprint("i-", createdCount), Launch: lastID, Offering: offering}
					running[sighting.ID], outcome.Instances = sighting, append(outcome.Instances, sighting)
				}
				outcomes[lastID] = outcome
			},
			"answer": func(t *rapid.T) {
				if outcome, exists := outcomes[LaunchID(rapid.IntRange(0, int(lastID)).Draw(t, "launch"))]; exists {
					apply(Change{Outcome: &outcome})
				}
			},
			"list": func(*rapid.T) {
				listing := newListing()
				for _, id := range slices.Sorted(maps.Keys(running)) {
					listing.Listing.Instances = append(listing.Listing.Instances, running[id])
				}
				apply(listing)
			},
			"join": func(t *rapid.T) {
				if id := drawInstance(t); apply(Change{Join: &Join{Instance: id, Host: 7}}) {
					hasJoined[id] = true
				}
			},
			"change state": func(t *rapid.T) {
				id, state := drawInstance(t), rapid.SampledFrom([]InstanceState{StateAbandoned, StateTerminated, StateDraining, StateJoined, StateLaunched, StateRetired}).Draw(t, "state")
				if apply(Change{Transition: &Transition{Instance: id, State: state}}) && state == StateTerminated {
					delete(running, id)
				}
			},
			"copy": func(*rapid.T) { earlier = wire.Encode(m.Records) },
			"rebuild": func(*rapid.T) {
				m.Records, _ = wire.Decode[Records](earlier)
				m.ForgetJoinEvidence()
				wasRebuilt = true
			},
			"": func(t *rapid.T) {
				onDemandCount := 0
				for id, sighting := range running {
					if hasJoined[id] && m.Instances[id].State.MayTerminate() {
						t.Fatalf("instance %s has joined, and is %s without a retirement", id, m.Instances[id].State)
					} else if sighting.Offering.Lifecycle == OnDemand {
						onDemandCount++
					}
				}
				if len(running) > limits.MaxHosts || onDemandCount > limits.MaxOnDemandHosts {
					t.Fatalf("%d instances run, %d on demand; the limits are %+v", len(running), onDemandCount, limits)
				}
				if allowed := limits.LaunchBurst + int(m.Now.Sub(start)/limits.getLaunchInterval()); createdCount > allowed && !wasRebuilt {
					t.Fatalf("%d instances were launched, expected at most %d", createdCount, allowed)
				}
			},
		})
	})
}

func TestValidateNamesInvalidField(t *testing.T) {
	for expected, change := range map[string]func(*Spec){
		"max_hosts is 0":         func(s *Spec) { s.Limits.MaxHosts = 0 },
		"min_hosts is 7":         func(s *Spec) { s.Limits.MinHosts = 7 },
		"wave_hosts is 6":        func(s *Spec) { s.WaveHostCount = 6 },
		"launches_per_hour is 0": func(s *Spec) { s.Limits.LaunchesPerHour = 0 },
		"join_timeout is 1s":     func(s *Spec) { s.Timing.JoinTimeout = time.Second },
		`repeats "small"`:        func(s *Spec) { s.InstanceTypes = []string{"small", "small"} },
		`capacity has "metal"`:   func(s *Spec) { s.Lifecycles = []Lifecycle{"metal"} },
		"only on-demand":         func(s *Spec) { s.Lifecycles, s.Limits.MaxOnDemandHosts = []Lifecycle{OnDemand}, 0 },
		`prices has "large"`:     func(s *Spec) { s.Prices = map[string]Price{"large": {}} },
		"printable text":         func(s *Spec) { s.Options = map[string]string{"region": "a\nb"} },
	} {
		spec := newTestSpec()
		if change(&spec); !errors.Is(spec.Validate(), ErrInvalid) || !strings.Contains(spec.Validate().Error(), expected) {
			t.Errorf("got %v, expected an error with %q", spec.Validate(), expected)
		}
	}
}

func TestPoolKeepsItsProviderAndRegion(t *testing.T) {
	newSpec := func(provider, region, template string) Spec {
		return Spec{Name: "main", Provider: provider, Options: map[string]string{"region": region, "template": template}}
	}
	pools := Set{newSpec("cloud", "east", "1")}
	for _, changed := range []Spec{newSpec("other", "east", "1"), newSpec("cloud", "west", "1")} {
		if _, err := pools.PutSpec(changed); !errors.Is(err, ErrConflict) {
			t.Errorf("the change to %+v returned %v, expected ErrConflict", changed, err)
		}
	}
	if updated, err := pools.PutSpec(newSpec("cloud", "east", "2")); err != nil || updated[0].Options["template"] != "2" {
		t.Errorf("the change of another option returned %+v and %v", updated, err)
	}
}
