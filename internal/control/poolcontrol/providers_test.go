package poolcontrol

import (
	"context"
	"log/slog"
	"net/netip"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/control/poolcontrol/provider"
	"evac/internal/network/pki"
)

// listingProvider has a fixed listing, and confirms each termination.
type listingProvider struct {
	provider.Provider
	instances []provider.Instance
}

func (p listingProvider) ListInstances(context.Context, provider.Pool) ([]provider.Instance, error) {
	return p.instances, nil
}

func (listingProvider) TerminateInstance(context.Context, provider.Pool, string) error { return nil }

// collectChanges returns what a term that began an hour ago would commit after its calls for the records of one pool.
func collectChanges(t *testing.T, listed []provider.Instance, call func(*term, hostpool.Spec)) []hostpool.Change {
	authority, err := pki.CreateAuthority(pki.Settings{})
	if err != nil {
		t.Fatal(err)
	}
	config := Config{Providers: map[string]provider.Provider{"fixed": listingProvider{instances: listed}}, Authority: authority, Logger: slog.New(slog.DiscardHandler)}
	subject, spec := newTerm(&Controller{Config: config}, hostpool.Lease{}), hostpool.NewSpec(3)
	subject.startTime, spec.Name, spec.Provider = time.Now().Add(-time.Hour), "main", "fixed"
	call(subject, spec)
	subject.tasks.Wait()
	return subject.results
}

func TestInstanceThatTheProviderMayNotKnowYetIsNotRecordedAsTerminated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, test := range []struct {
			instance    hostpool.Instance
			changeCount int
		}{
			{hostpool.Instance{LaunchTime: time.Now()}, 0},
			{hostpool.Instance{LaunchTime: time.Now(), Address: netip.MustParseAddr("192.0.2.1")}, 1},
			{hostpool.Instance{LaunchTime: time.Now().Add(-time.Hour)}, 1},
		} {
			changes := collectChanges(t, nil, func(subject *term, spec hostpool.Spec) { subject.terminateInstance(t.Context(), spec, test.instance) })
			if len(changes) != test.changeCount {
				t.Errorf("the termination of %+v makes %d changes, expected %d", test.instance, len(changes), test.changeCount)
			}
		}
	})
}

func TestInvalidInstanceNeitherHidesOthersNorCountsAsEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		records := hostpool.NewRecords()
		for _, id := range []string{"invalid", "ended"} {
			records.Instances[id] = hostpool.Instance{ID: id, Pool: "main", State: hostpool.StateJoined, LaunchTime: time.Now().Add(-time.Hour)}
		}
		listed := []provider.Instance{{ID: "invalid"}, {ID: "invalid-and-new"}, {ID: "ended", IsTerminated: true}}
		changes := collectChanges(t, listed, func(subject *term, spec hostpool.Spec) { subject.listInstances(t.Context(), spec, records) })
		if expected := []hostpool.Sighting{{ID: "ended", IsTerminated: true}}; len(changes) != 1 || !reflect.DeepEqual(changes[0].Listing.Instances, expected) {
			t.Errorf("the changes are %+v, expected a listing with %+v", changes, expected)
		}
	})
}
