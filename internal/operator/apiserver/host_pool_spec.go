package apiserver

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/catalog/hostpool"
)

// pairPoolCounts returns each optional number of message with its field in spec.
func pairPoolCounts(message *evacv1.HostPoolSpec, spec *hostpool.Spec) map[**int32]*int {
	limits := &spec.Limits
	return map[**int32]*int{
		&message.WaveHosts: &spec.WaveHostCount, &message.MinHosts: &limits.MinHosts, &message.MaxOnDemandHosts: &limits.MaxOnDemandHosts,
		&message.LaunchBurst: &limits.LaunchBurst, &message.LaunchesPerHour: &limits.LaunchesPerHour, &message.MaxDrains: &limits.MaxDrains,
	}
}

func pairPoolDurations(message *evacv1.HostPoolSpec, timing *hostpool.Timing) map[**durationpb.Duration]*time.Duration {
	return map[**durationpb.Duration]*time.Duration{
		&message.FallbackAfter: &timing.FallbackAfter, &message.ReturnToSpotAfter: &timing.ReturnToSpotAfter,
		&message.ConsolidateAfter: &timing.ConsolidateAfter, &message.JoinTimeout: &timing.JoinTimeout, &message.SkipFailedFor: &timing.SkipFailedFor,
	}
}

// ParseHostPoolSpec applies the defaults, and validates the result.
func ParseHostPoolSpec(message *evacv1.HostPoolSpec) (hostpool.Spec, error) {
	if message == nil {
		return hostpool.Spec{}, fmt.Errorf("%w: spec is missing", hostpool.ErrInvalid)
	}
	spec := hostpool.NewSpec(int(message.MaxHosts))
	spec.Name, spec.Provider, spec.Options, spec.InstanceTypes = message.Name, message.Provider, message.Options, message.InstanceTypes
	if len(message.Capacity) > 0 {
		spec.Lifecycles = nil
	}
	for _, lifecycle := range message.Capacity {
		spec.Lifecycles = append(spec.Lifecycles, hostpool.Lifecycle(lifecycle))
	}
	for source, target := range pairPoolCounts(message, &spec) {
		if *source != nil {
			*target = int(**source)
		}
	}
	for source, target := range pairPoolDurations(message, &spec.Timing) {
		if *source != nil {
			*target = (*source).AsDuration()
		}
	}
	spec.Prices = map[string]hostpool.Price{}
	for instanceType, price := range message.Prices {
		spec.Prices[instanceType] = hostpool.Price{Spot: price.GetSpot(), OnDemand: price.GetOnDemand()}
	}
	return spec, spec.Validate()
}

// ConvertHostPoolSpec sets every field.
func ConvertHostPoolSpec(spec hostpool.Spec) *evacv1.HostPoolSpec {
	message := &evacv1.HostPoolSpec{
		Name: spec.Name, Provider: spec.Provider, Options: spec.Options, InstanceTypes: spec.InstanceTypes,
		MaxHosts: int32(spec.Limits.MaxHosts), Prices: map[string]*evacv1.InstancePrice{},
	}
	for _, lifecycle := range spec.Lifecycles {
		message.Capacity = append(message.Capacity, string(lifecycle))
	}
	for target, source := range pairPoolCounts(message, &spec) {
		*target = new(int32(*source))
	}
	for target, source := range pairPoolDurations(message, &spec.Timing) {
		*target = durationpb.New(*source)
	}
	for instanceType, price := range spec.Prices {
		message.Prices[instanceType] = &evacv1.InstancePrice{Spot: price.Spot, OnDemand: price.OnDemand}
	}
	return message
}
