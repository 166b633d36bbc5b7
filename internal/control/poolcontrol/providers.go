package poolcontrol

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/control/poolcontrol/provider"
)

const (
	providerTimeout    = time.Minute
	providerRetryDelay = 2 * time.Second
	offeringInterval   = 5 * time.Minute
	// listInterval is the period of listings. While a join may be waiting for one, it is providerRetryDelay.
	listInterval = 10 * time.Second
	// failureReportDelay hides a failure that a retry repairs.
	failureReportDelay = 10 * time.Second
	maxFailureCount    = 8
)

// providerView is what a term knows about the provider of one pool.
type providerView struct {
	// offerings answers the request offeringKey, at offeringTime.
	offerings    []provider.Offering
	offeringKey  string
	offeringTime time.Time
	// listTime is the start of the latest listing that succeeded.
	listTime time.Time
	// failures is keyed by method.
	failures map[string]providerFailure
}

type providerFailure struct {
	err                 error
	firstTime, lastTime time.Time
}

func (v *providerView) recordOutcome(method string, err error) {
	if err == nil {
		delete(v.failures, method)
	} else {
		v.failures[method] = providerFailure{err, cmp.Or(v.failures[method].firstTime, time.Now()), time.Now()}
	}
}

func (t *term) getViewLocked(pool string) *providerView {
	if t.pools[pool] == nil {
		t.pools[pool] = &providerView{failures: map[string]providerFailure{}}
	}
	return t.pools[pool]
}

func (t *term) getProviderFailure(pool string) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	failures := t.getViewLocked(pool).failures
	for _, method := range slices.Sorted(maps.Keys(failures)) {
		// A call that is no longer made cannot succeed.
		if failure := failures[method]; failure.lastTime.Sub(failure.firstTime) >= failureReportDelay && time.Since(failure.lastTime) < 2*providerTimeout {
			return fmt.Sprintf("%s fails: %v", method, failure.err)
		}
	}
	return ""
}

// providerCall makes one call, and returns what the catalog should learn from it.
type providerCall func(context.Context, provider.Provider, provider.Pool) (*hostpool.Change, error)

func (t *term) startProviderCall(ctx context.Context, spec hostpool.Spec, key callKey, call providerCall) {
	t.startCall(ctx, callOptions{key, providerTimeout, providerRetryDelay}, func(ctx context.Context) (result *hostpool.Change, err error) {
		pool := provider.Pool{
			Tags:    map[string]string{provider.TagCluster: t.Authority.GetClusterID(), provider.TagPool: spec.Name},
			Options: spec.Options, InstanceTypes: spec.InstanceTypes,
		}
		if target := t.Providers[spec.Provider]; target != nil {
			result, err = call(ctx, target, pool)
		} else {
			err = fmt.Errorf("the controller has no --pool-provider %s; it has %s", spec.Provider, strings.Join(slices.Sorted(maps.Keys(t.Providers)), ", "))
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		t.getViewLocked(spec.Name).recordOutcome(key.method, err)
		return result, err
	})
}

// callProvider makes the calls that the committed records ask for.
func (t *term) callProvider(ctx context.Context, spec hostpool.Spec, records hostpool.Records) {
	t.mu.Lock()
	view := *t.getViewLocked(spec.Name)
	t.mu.Unlock()
	isListingUrgent := !records.Ledgers[spec.Name].IsListed
	for _, launch := range records.ListLaunches(spec.Name) {
		if launch.IsPending() {
			isListingUrgent = true
			t.advanceLaunch(ctx, spec, launch, view.listTime)
		}
	}
	for _, instance := range records.ListInstances(spec.Name) {
		isListingUrgent = isListingUrgent || (instance.State == hostpool.StateLaunched || instance.State.MayTerminate()) && !instance.Address.IsValid()
		if instance.State.MayTerminate() {
			t.terminateInstance(ctx, spec, instance)
		}
	}
	if key := getOfferingKey(spec); key != view.offeringKey || time.Since(view.offeringTime) >= offeringInterval {
		t.refreshOfferings(ctx, spec, key)
	}
	if isListingUrgent || time.Since(view.listTime) >= listInterval {
		t.listInstances(ctx, spec, records)
	}
}

// getOfferingKey differs between two specs for which a provider may list different offerings.
func getOfferingKey(spec hostpool.Spec) string { return fmt.Sprint(spec.InstanceTypes, spec.Options) }

func (t *term) refreshOfferings(ctx context.Context, spec hostpool.Spec, key string) {
	t.startProviderCall(ctx, spec, callKey{provider.MethodListOfferings, spec.Name}, func(ctx context.Context, target provider.Provider, pool provider.Pool) (*hostpool.Change, error) {
		offerings, err := target.ListOfferings(ctx, pool)
		for _, offering := range offerings {
			if err = cmp.Or(err, validateOffering(offering.Offering)); err == nil && min(offering.MemoryBytes, offering.DiskBytes) <= 0 {
				err = fmt.Errorf("%s has memory_bytes %d and disk_bytes %d, expected positive numbers", offering.Offering, offering.MemoryBytes, offering.DiskBytes)
			}
		}
		if err == nil {
			t.mu.Lock()
			defer t.mu.Unlock()
			view := t.getViewLocked(spec.Name)
			view.offerings, view.offeringKey, view.offeringTime = offerings, key, time.Now()
			workqueue.Notify(t.wakeSignal)
		}
		return nil, err
	})
}

// advanceLaunch repeats a pending launch while its join token leaves the time for a boot. It ends it when a later listing has had the
// chance to show its instances.
func (t *term) advanceLaunch(ctx context.Context, spec hostpool.Spec, launch hostpool.Launch, listTime time.Time) {
	hasExpired := !launch.MayRepeat(time.Now())
	if hasExpired && listTime.Before(launch.JoinDeadline.Add(hostpool.ConsistencyDelay)) {
		return
	}
	t.startProviderCall(ctx, spec, callKey{provider.MethodLaunchInstances, launch.ID.String()}, func(ctx context.Context, target provider.Provider, pool provider.Pool) (*hostpool.Change, error) {
		outcome := &hostpool.Outcome{Launch: launch.ID}
		if hasExpired {
			outcome.Failures = []hostpool.Failure{{Kind: hostpool.FailureNoAnswer, Message: "the provider has not answered within join_timeout"}}
			return &hostpool.Change{Outcome: outcome}, nil
		}
		token, err := t.Authority.SignLaunchToken(uint64(launch.ID), launch.JoinDeadline)
		if err != nil {
			return nil, err
		}
		pool.Options, pool.InstanceTypes = launch.Options, nil
		result, err := target.LaunchInstances(ctx, pool, provider.LaunchRequest{
			Token: launch.ID.String(), Count: launch.Count, Offerings: launch.Offerings, JoinToken: token, Seeds: launch.Seeds,
		})
		t.mu.Lock()
		t.throttledLaunches[launch.ID] = errors.Is(err, provider.ErrThrottled)
		t.mu.Unlock()
		if err != nil {
			return nil, err
		}
		for _, failure := range result.Failures[:min(len(result.Failures), maxFailureCount)] {
			failure.Kind, failure.Message = hostpool.FailureKind(fmt.Sprintf("%.40s", failure.Kind)), fmt.Sprintf("%.300s", failure.Message)
			if !slices.Contains(launch.Offerings, failure.Offering) {
				failure.Offering = hostpool.Offering{}
			}
			outcome.Failures = append(outcome.Failures, failure)
		}
		outcome.Instances, err = convertInstances(result.Instances)
		return &hostpool.Change{Outcome: outcome}, err
	})
}

func (t *term) terminateInstance(ctx context.Context, spec hostpool.Spec, instance hostpool.Instance) {
	t.startProviderCall(ctx, spec, callKey{provider.MethodTerminateInstance, instance.ID}, func(ctx context.Context, target provider.Provider, pool provider.Pool) (*hostpool.Change, error) {
		// A provider that has not reported the address may not know the instance yet, and takes that for its end.
		isKnown := instance.Address.IsValid() || time.Since(instance.LaunchTime) > spec.Timing.JoinTimeout+hostpool.ConsistencyDelay
		if err := target.TerminateInstance(ctx, pool, instance.ID); err != nil || !isKnown {
			return nil, err
		}
		return &hostpool.Change{Transition: &hostpool.Transition{Instance: instance.ID, State: hostpool.StateTerminated}}, nil
	})
}

func (t *term) listInstances(ctx context.Context, spec hostpool.Spec, records hostpool.Records) {
	t.startProviderCall(ctx, spec, callKey{provider.MethodListInstances, spec.Name}, func(ctx context.Context, target provider.Provider, pool provider.Pool) (*hostpool.Change, error) {
		startTime := time.Now()
		instances, err := target.ListInstances(ctx, pool)
		if err != nil {
			return nil, err
		}
		sightings, conversionErr := convertInstances(instances)
		t.mu.Lock()
		defer t.mu.Unlock()
		t.getViewLocked(spec.Name).listTime = startTime
		t.getViewLocked(spec.Name).recordOutcome("a part of "+provider.MethodListInstances, conversionErr)
		// An invalid instance is no evidence that it has ended.
		for _, instance := range instances {
			if _, hasRecord := records.Instances[instance.ID]; hasRecord && validateInstance(instance) != nil {
				sightings = append(sightings, hostpool.Sighting{ID: instance.ID})
			}
		}
		// Before its first reports, a term cannot tell which hosts answer.
		mayBeRunning := func(host ids.HostID) bool {
			return t.getReportStateLocked(host) != reportSilent || time.Since(t.startTime) < silenceTimeout
		}
		listing := compareListing(records, spec.Name, sightings, startTime, mayBeRunning)
		if len(listing.Instances) == 0 && records.Ledgers[spec.Name].IsListed {
			return nil, nil
		}
		return &hostpool.Change{Listing: &listing}, nil
	})
}

// compareListing returns the differences between records and a listing from listTime. An instance that the listing
// lacks has ended only if it is old enough to be listed, and its agent does not answer.
func compareListing(records hostpool.Records, pool string, sightings []hostpool.Sighting, listTime time.Time, mayBeRunning func(ids.HostID) bool) hostpool.Listing {
	listing, isListed := hostpool.Listing{Pool: pool, DistrustsTags: true}, map[string]bool{}
	for _, sighting := range sightings {
		if isListed[sighting.ID] = true; records.IsNews(sighting) {
			listing.Instances = append(listing.Instances, sighting)
		}
	}
	for _, instance := range records.ListInstances(pool) {
		if !isListed[instance.ID] && listTime.Sub(instance.LaunchTime) > hostpool.ConsistencyDelay && !mayBeRunning(instance.Host) {
			listing.Instances = append(listing.Instances, hostpool.Sighting{ID: instance.ID, IsTerminated: true})
		}
	}
	return listing
}

func validateOffering(offering hostpool.Offering) error {
	if offering.Lifecycle != hostpool.Spot && offering.Lifecycle != hostpool.OnDemand {
		return fmt.Errorf("lifecycle is %.40q, expected spot or on-demand", offering.Lifecycle)
	}
	return cmp.Or(hostpool.ValidateText("instance_type", offering.InstanceType), hostpool.ValidateText("zone", offering.Zone))
}

// validateInstance refuses what the catalog could not store or count.
func validateInstance(instance provider.Instance) error {
	if err := hostpool.ValidateText("id", instance.ID); err != nil || instance.IsTerminated {
		return err
	}
	return validateOffering(instance.Offering)
}

// convertInstances returns the valid instances, and the error of the first other one.
func convertInstances(instances []provider.Instance) (sightings []hostpool.Sighting, firstErr error) {
	for _, instance := range instances {
		if err := validateInstance(instance); err != nil {
			firstErr = cmp.Or(firstErr, fmt.Errorf("instance %.40q: %w", instance.ID, err))
			continue
		}
		sighting := hostpool.Sighting{ID: instance.ID, IsTerminated: instance.IsTerminated}
		if !instance.IsTerminated {
			sighting.Launch, _ = ids.Parse[hostpool.LaunchID](instance.Launch) // An instance without a launch is unknown.
			sighting.Offering, sighting.Address = instance.Offering, instance.Address.Unmap()
		}
		sightings = append(sightings, sighting)
	}
	return sightings, firstErr
}
