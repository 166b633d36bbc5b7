// Package providertest checks the contract of provider.Provider.
package providertest

import (
	"maps"
	"slices"
	"testing"

	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/control/poolcontrol/provider"
)

// Subject is a provider whose listings are current.
type Subject struct {
	provider.Provider
	// Pool has no tags. It must have offerings of both lifecycles.
	Pool provider.Pool
	// SetSpotEmpty makes later spot launches fail for lack of capacity, or ends that.
	SetSpotEmpty func(bool)
	// LoseResponses makes each later launch take effect and return an error, or ends that.
	LoseResponses func(bool)
}

type checker struct {
	Subject
	t         *testing.T
	offerings []provider.Offering
}

// CheckConformance runs each rule of the contract as a subtest with a pool of its own.
func CheckConformance(t *testing.T, subject Subject) {
	for name, check := range map[string]func(checker){
		"launch": checker.checkLaunch, "lost-response": checker.checkLostResponse, "no-capacity": checker.checkNoCapacity, "termination": checker.checkTermination,
	} {
		t.Run(name, func(t *testing.T) {
			c := checker{Subject: subject, t: t}
			c.Pool.Tags = map[string]string{provider.TagCluster: "cluster-1", provider.TagPool: name}
			var err error
			c.offerings, err = c.ListOfferings(t.Context(), c.Pool)
			c.requireNoError(err)
			for _, offering := range c.offerings {
				if !slices.Contains(c.Pool.InstanceTypes, offering.InstanceType) || offering.Zone == "" || offering.MemoryBytes <= 0 || offering.DiskBytes <= 0 {
					t.Fatalf("offering %+v lacks a zone or a capacity, or is not among %v", offering, c.Pool.InstanceTypes)
				}
			}
			check(c)
		})
	}
}

func (c checker) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c checker) newRequest(lifecycle hostpool.Lifecycle, count int) provider.LaunchRequest {
	index := slices.IndexFunc(c.offerings, func(offering provider.Offering) bool { return offering.Lifecycle == lifecycle })
	if index < 0 {
		c.t.Fatalf("the offerings %+v have no %s one", c.offerings, lifecycle)
	}
	return provider.LaunchRequest{
		Token: c.Pool.Tags[provider.TagPool] + "-" + string(lifecycle), Count: count, Offerings: []hostpool.Offering{c.offerings[index].Offering},
		JoinToken: "evac-join-2.token", Seeds: []string{"192.0.2.1:7400", "192.0.2.2:7400"},
	}
}

func listIDs(instances []provider.Instance) (ids []string) {
	for _, instance := range instances {
		if !instance.IsTerminated {
			ids = append(ids, instance.ID)
		}
	}
	slices.Sort(ids)
	return ids
}

// launchAll expects every instance of request.
func (c checker) launchAll(request provider.LaunchRequest) []string {
	c.t.Helper()
	result, err := c.LaunchInstances(c.t.Context(), c.Pool, request)
	c.requireNoError(err)
	isOther := func(instance provider.Instance) bool {
		return instance.Offering != request.Offerings[0] || instance.Launch != request.Token
	}
	if len(slices.Compact(listIDs(result.Instances))) != request.Count || slices.ContainsFunc(result.Instances, isOther) {
		c.t.Fatalf("request %+v has the result %+v", request, result)
	}
	return listIDs(result.Instances)
}

func (c checker) requireListing(pool provider.Pool, expected []string) []provider.Instance {
	c.t.Helper()
	instances, err := c.ListInstances(c.t.Context(), pool)
	c.requireNoError(err)
	if actual := listIDs(instances); !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
		c.t.Fatalf("the tags %v list the instances %v, expected %v", pool.Tags, actual, expected)
	}
	return instances
}

func (c checker) replaceTag(key string) provider.Pool {
	other := c.Pool
	other.Tags = maps.Clone(other.Tags)
	other.Tags[key] = "other"
	return other
}

func (c checker) checkLaunch() {
	spot, onDemand := c.newRequest(hostpool.Spot, 40), c.newRequest(hostpool.OnDemand, 1)
	spotIDs := c.launchAll(spot)
	if repeated := c.launchAll(spot); !slices.Equal(repeated, spotIDs) {
		c.t.Fatalf("a repeated token has launched %v, expected %v", repeated, spotIDs)
	}
	for _, instance := range c.requireListing(c.Pool, slices.Concat(spotIDs, c.launchAll(onDemand))) {
		request := onDemand
		if slices.Contains(spotIDs, instance.ID) {
			request = spot
		}
		if !instance.Address.IsValid() || instance.Launch != request.Token || instance.Offering != request.Offerings[0] {
			c.t.Fatalf("instance %+v lacks an address, or does not match %+v", instance, request)
		}
	}
	c.requireListing(c.replaceTag(provider.TagCluster), nil)
	c.requireListing(c.replaceTag(provider.TagPool), nil)
}

func (c checker) checkLostResponse() {
	request := c.newRequest(hostpool.Spot, 2)
	c.LoseResponses(true)
	result, err := c.LaunchInstances(c.t.Context(), c.Pool, request)
	if c.LoseResponses(false); err == nil {
		c.t.Fatalf("a lost response has the final result %+v, expected an error", result)
	}
	c.requireListing(c.Pool, c.launchAll(request))
}

func (c checker) checkNoCapacity() {
	c.SetSpotEmpty(true)
	defer c.SetSpotEmpty(false)
	result, err := c.LaunchInstances(c.t.Context(), c.Pool, c.newRequest(hostpool.Spot, 2))
	if c.requireNoError(err); len(result.Instances) > 0 || len(result.Failures) == 0 || result.Failures[0].Kind != hostpool.FailureNoCapacity {
		c.t.Fatalf("the result is %+v, expected only a failure of the kind %s", result, hostpool.FailureNoCapacity)
	}
	c.requireListing(c.Pool, c.launchAll(c.newRequest(hostpool.OnDemand, 2)))
}

func (c checker) checkTermination() {
	ids := c.launchAll(c.newRequest(hostpool.Spot, 2))
	// A provider may refuse the call, or ignore it.
	_ = c.TerminateInstance(c.t.Context(), c.replaceTag(provider.TagCluster), ids[1])
	for range 2 {
		c.requireNoError(c.TerminateInstance(c.t.Context(), c.Pool, ids[0]))
		c.requireListing(c.Pool, ids[1:])
	}
}
