package planner

import (
	"cmp"
	"slices"

	"evac/internal/base/units"
	"evac/internal/cluster/catalog/hostpool"
)

// This file launches for the VMs that some instance type cannot hold, for which a sum of capacities proves nothing.

// sizeRange describes the capacities of the instance types that the pools may launch.
type sizeRange struct {
	smallestBytes int64
	largest       Resources
}

func findSizeRange(pools []*pool) (sizes sizeRange) {
	for _, p := range pools {
		for _, offered := range p.Offerings[p.spec.Name] {
			if capacity := p.getOfferedCapacity(offered.Offering); !p.spec.IsDeleting && p.spec.Allows(offered.Lifecycle) {
				sizes.smallestBytes = min(cmp.Or(sizes.smallestBytes, capacity.MemoryBytes), capacity.MemoryBytes)
				sizes.largest.MemoryBytes = max(sizes.largest.MemoryBytes, capacity.MemoryBytes)
				sizes.largest.DiskBytes = max(sizes.largest.DiskBytes, p.unitDiskBytes) // The launches for disks prefer that type.
			}
		}
	}
	return sizes
}

// addLargeVM takes the capacity that a VM without a host needs. It reports false if every instance type has that.
func (b *balance) addLargeVM(needed Resources) (isLarge bool) {
	if !b.sizes.largest.covers(needed) {
		b.oversized = b.oversized.selectLarger(needed)
	} else if isLarge = needed.MemoryBytes > b.sizes.smallestBytes; isLarge {
		b.largeBytes = append(b.largeBytes, needed.MemoryBytes)
	}
	return isLarge || !b.sizes.largest.covers(needed)
}

// addHostlessVMs adds the VMs that wait for memory. reserveRatio is the hosts' evacuation reserve per byte that new VMs may use.
func (b *balance) addHostlessVMs(reserveRatio float64) {
	var mostFreeBytes int64
	for _, host := range b.Hosts {
		if host.Condition == Ready {
			mostFreeBytes = max(mostFreeBytes, host.Capacity.MemoryBytes-host.Used.MemoryBytes)
		}
		smallBytes := host.UnplacedBytes
		for _, memoryBytes := range host.Unplaced {
			if b.addLargeVM(Resources{MemoryBytes: memoryBytes}) {
				smallBytes -= memoryBytes
			}
		}
		b.shortage.MemoryBytes, b.hasUnplacedVM = b.shortage.MemoryBytes+max(smallBytes, 0), b.hasUnplacedVM || host.UnplacedBytes > 0
		for _, vm := range host.Refused {
			needed := vm.Add(vm.scale(reserveRatio), 1)
			vm = vm.withAllReplicas()
			if !b.addLargeVM(needed) {
				b.shortage = b.shortage.Add(vm, 1)
			}
			if b.sizes.largest.covers(needed) {
				b.demand = b.demand.Add(vm, 1)
			}
		}
	}
	for _, memoryBytes := range b.WaitingBytes {
		if memoryBytes > mostFreeBytes && b.addLargeVM(Resources{MemoryBytes: memoryBytes}) {
			b.hasUnplacedVM = true
		}
	}
	slices.SortFunc(b.largeBytes, func(first, second int64) int { return cmp.Compare(second, first) })
}

// listUnhousedBytes returns, in descending order, the elements of largeBytes for which no recent or coming host has room.
func (b *balance) listUnhousedBytes() (unhoused []int64) {
	freeBytes := slices.Clone(b.recentFreeBytes)
	for _, memoryBytes := range b.largeBytes {
		if index := slices.IndexFunc(freeBytes, func(free int64) bool { return free >= memoryBytes }); index >= 0 {
			freeBytes[index] -= memoryBytes
		} else {
			unhoused = append(unhoused, memoryBytes)
		}
	}
	return unhoused
}

// launchForLargeVMs offers only the types that hold a VM, so that spot hosts of a smaller type do not prevent its fallback.
func (p *pool) launchForLargeVMs() {
	if p.spec.IsDeleting {
		return
	}
	if p.oversized != (Resources{}) {
		p.explainAction("Launch nothing for VMs that need hosts with up to %s of memory and %s of disk space, which no instance type has.",
			units.FormatBytes(p.oversized.MemoryBytes), units.FormatBytes(p.oversized.DiskBytes))
	}
	for _, memoryBytes := range slices.Compact(p.listUnhousedBytes()) {
		isTooSmall := func(offering hostpool.Offering) bool { return p.getOfferedCapacity(offering).MemoryBytes < memoryBytes }
		if len(p.listOfferings(hostpool.Spot, isTooSmall))+len(p.listOfferings(hostpool.OnDemand, isTooSmall)) == 0 {
			continue // Another pool has the type.
		}
		p.launchMissingHosts(isTooSmall, func() int {
			return len(slices.DeleteFunc(p.listUnhousedBytes(), func(other int64) bool { return other != memoryBytes }))
		})
	}
}
