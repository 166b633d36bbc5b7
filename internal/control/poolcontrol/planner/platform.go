package planner

import (
	"cmp"
	"fmt"
	"slices"

	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/cluster/ownership/vmrecord"
)

// platformGroup holds the hosts of a pool between which guests can move.
type platformGroup struct {
	platform      vmrecord.Platform
	instances     []hostpool.Instance
	guestCPUCount int
}

// groupByPlatform omits the hosts that report no platform. The first group is the pool's: the one whose guests have the most
// CPUs, and then the largest.
func (p *pool) groupByPlatform() (groups []platformGroup) {
	for _, host := range p.Hosts {
		instance := p.Records.Instances[host.Instance]
		if instance.Pool != p.spec.Name || host.Platform == (vmrecord.Platform{}) {
			continue
		}
		index := slices.IndexFunc(groups, func(group platformGroup) bool { return group.platform.CanRunOn(host.Platform) })
		if index < 0 {
			index, groups = len(groups), append(groups, platformGroup{platform: host.Platform})
		}
		groups[index].instances = append(groups[index].instances, instance)
		groups[index].guestCPUCount += host.GuestCPUCount
	}
	slices.SortStableFunc(groups, func(a, b platformGroup) int {
		return cmp.Or(cmp.Compare(b.guestCPUCount, a.guestCPUCount), cmp.Compare(len(b.instances), len(a.instances)))
	})
	return groups
}

// comparePlatforms sets incompatibleTypes and the status. A type is incompatible if one of its hosts has another platform
// than the pool, or was drained for that reason and still has a record. It is not while another of its hosts has the pool's
// platform, as after a change of the image, because no launch could choose between the two.
func (p *pool) comparePlatforms() {
	groups := p.groupByPlatform()
	if len(groups) == 0 {
		return
	}
	if len(groups) > 1 {
		other := groups[1].instances[0]
		p.status.PlatformMismatch = fmt.Sprintf("its hosts have %d platforms: guests under %v cannot move to %s of type %s, which has %v",
			len(groups), groups[0].platform, other.ID, other.Offering.InstanceType, groups[1].platform)
	}
	// Without a listed type of the pool's platform, the operator is changing the platform.
	if !slices.ContainsFunc(groups[0].instances, func(instance hostpool.Instance) bool {
		return slices.Contains(p.spec.InstanceTypes, instance.Offering.InstanceType)
	}) {
		return
	}
	p.incompatibleTypes = map[string]bool{}
	for _, instance := range p.Records.Instances {
		if instance.Pool == p.spec.Name && instance.DrainReason == hostpool.ReasonPlatform {
			p.incompatibleTypes[instance.Offering.InstanceType] = true
		}
	}
	for _, group := range groups[1:] {
		for _, instance := range group.instances {
			p.incompatibleTypes[instance.Offering.InstanceType] = true
		}
	}
	for _, instance := range groups[0].instances {
		delete(p.incompatibleTypes, instance.Offering.InstanceType)
	}
}

func (p *pool) isIncompatible(offering hostpool.Offering) bool {
	return p.incompatibleTypes[offering.InstanceType]
}
