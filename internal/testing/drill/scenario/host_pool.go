package scenario

import (
	"slices"
	"time"

	"evac/internal/base/yamlfile"
	"evac/internal/cluster/catalog/hostpool"
)

// The names of the pool of a local cluster, of its provider and of its only instance type.
const (
	PoolName         = "main"
	PoolProvider     = "local"
	PoolInstanceType = "local"
)

// The actions that need a HostPool.
const (
	// ActionEmptySpot fails all spot launches.
	ActionEmptySpot Action = "empty_spot"
	// ActionCrashController crashes the leading controller between the effect and the response of its next launch.
	ActionCrashController Action = "crash_controller"
)

var poolActions = []Action{ActionEmptySpot, ActionCrashController}

// HostPool describes a pool and its cloud. The on-demand hosts are its controllers, and their zones its zones.
type HostPool struct {
	// Group has the sizes of each instance at production scale, and Host, in a Plan, the scaled ones.
	Group HostGroup
	Host  Host
	Spec  hostpool.Spec
	// These are the fields of local.Faults.
	LaunchDelay, ListDelay, MeanSpotLifetime, Notice time.Duration
	LostResponseFraction, FailedBootFraction         float64
}

// NewPoolSpec returns the defaults of the pool of a local cluster.
func NewPoolSpec(maxHostCount int) hostpool.Spec {
	spec := hostpool.NewSpec(maxHostCount)
	spec.Name, spec.Provider, spec.InstanceTypes = PoolName, PoolProvider, []string{PoolInstanceType}
	spec.Limits.LaunchesPerHour = hostpool.MaxLaunchesPerHour
	return spec
}

func (p *parser) parseHostPool(mapping yamlfile.Value) *HostPool {
	pool := &HostPool{Group: newDefaultHostGroup(mapping.Node.Line), Notice: 2 * time.Minute}
	// The defaults of the other limits depend on max_hosts.
	for _, entry := range p.ListEntries(mapping) {
		if entry.Key == "max_hosts" {
			pool.Spec = NewPoolSpec(p.ParseInteger(entry, 1, MaxHostCount))
		}
	}
	fields, limits, timing := p.getHostSetters(&pool.Group), &pool.Spec.Limits, &pool.Spec.Timing
	for _, key := range []string{"zone", "count", "lifecycle"} {
		delete(fields, key)
	}
	for key, target := range map[string]*int{
		"max_hosts": &limits.MaxHosts, "min_hosts": &limits.MinHosts, "max_on_demand_hosts": &limits.MaxOnDemandHosts, "wave_hosts": &pool.Spec.WaveHostCount,
	} {
		fields[key] = func(v yamlfile.Value) { *target = p.ParseInteger(v, 0, MaxHostCount) }
	}
	for key, target := range map[string]*time.Duration{
		"fallback_after": &timing.FallbackAfter, "return_to_spot_after": &timing.ReturnToSpotAfter, "consolidate_after": &timing.ConsolidateAfter,
		"join_timeout": &timing.JoinTimeout, "skip_failed_for": &timing.SkipFailedFor,
		"launch_delay": &pool.LaunchDelay, "list_delay": &pool.ListDelay, "spot_lifetime": &pool.MeanSpotLifetime,
	} {
		fields[key] = func(v yamlfile.Value) { *target = p.parseDuration(v) }
	}
	for key, target := range map[string]*float64{"lost_responses": &pool.LostResponseFraction, "failed_boots": &pool.FailedBootFraction} {
		fields[key] = func(v yamlfile.Value) { *target = p.ParseNumber(v, yamlfile.NewRealQuantity(0, 0.9)) }
	}
	fields["notice"] = func(v yamlfile.Value) { pool.Notice = p.parsePositiveDuration(v) }
	p.ParseMapping(mapping, fields, "max_hosts")
	if err := pool.Spec.Validate(); err != nil {
		p.RecordError(mapping.Node.Line, "%v", err)
	}
	return pool
}

// resolveHostPool returns nil for a scenario without a pool.
func (r *resolver) resolveHostPool() *HostPool {
	if r.scenario.HostPool == nil {
		for _, event := range r.scenario.Events {
			if slices.Contains(poolActions, event.Action) {
				r.RecordError(event.Line, "%s needs the key host_pool", event.Action)
			}
		}
		return nil
	}
	pool := *r.scenario.HostPool
	if !slices.ContainsFunc(r.scenario.Hosts, func(group HostGroup) bool { return group.OnDemand && group.Count > 0 }) {
		r.RecordError(pool.Group.Line, "host_pool needs hosts with lifecycle: on-demand, which are its controllers")
	}
	pool.Host = r.scaleHost(pool.Group)
	return &pool
}
