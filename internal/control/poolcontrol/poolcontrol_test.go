package poolcontrol

import (
	"reflect"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/cluster/hoststate"
	"evac/internal/control/hostcontrol"
	"evac/internal/control/poolcontrol/planner"
)

func TestAbsenceFromListingEndsOnlyOldSilentInstances(t *testing.T) {
	const answeringHost = 7
	now, records := time.Unix(1e9, 0), hostpool.NewRecords()
	old := now.Add(-hostpool.ConsistencyDelay - time.Second)
	for id, instance := range map[string]hostpool.Instance{
		"answering": {LaunchTime: old, Host: answeringHost}, "gone": {LaunchTime: old}, "listed": {LaunchTime: old}, "young": {LaunchTime: now.Add(-time.Minute)},
	} {
		instance.ID, instance.Pool, instance.State = id, "main", hostpool.StateJoined
		records.Instances[id] = instance
	}
	listing := compareListing(records, "main", []hostpool.Sighting{{ID: "listed"}, {ID: "new"}, {ID: "former", IsTerminated: true}}, now,
		func(host ids.HostID) bool { return host == answeringHost })
	if expected := []hostpool.Sighting{{ID: "new"}, {ID: "gone", IsTerminated: true}}; !reflect.DeepEqual(listing.Instances, expected) {
		t.Errorf("the differences are %+v, expected %+v", listing.Instances, expected)
	}
}

func TestClassifyHost(t *testing.T) {
	now := time.Unix(1e9, 0)
	for expected, test := range map[planner.Condition]struct {
		own       hostcontrol.State
		departure hoststate.Departure
	}{
		planner.Ready:       {},
		planner.Recommended: {own: hostcontrol.State{Cordoned: true, IsLastResort: true}},
		planner.Cordoned:    {own: hostcontrol.State{Cordoned: true}},
		planner.Unhealthy:   {departure: hoststate.AdvisoryDrain},
		planner.Draining:    {hostcontrol.State{Draining: true, Cordoned: true}, hoststate.Draining},
		planner.Exiting:     {hostcontrol.State{Draining: true}, hoststate.Exiting},
		planner.Revoked:     {hostcontrol.State{Draining: true, Deadline: now.Add(time.Second)}, hoststate.Terminating},
		planner.Overdue:     {hostcontrol.State{Deadline: now.Add(-time.Second)}, hoststate.Terminating},
	} {
		if actual := classifyHost(test.own, hoststate.State{Departure: test.departure}, now); actual != expected {
			t.Errorf("%+v has the condition %d, expected %d", test, actual, expected)
		}
	}
}
