package planner

import (
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/units"
	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/cluster/placement"
)

const (
	// answerTimeout is the time for which an unanswered launch counts as supply.
	answerTimeout = 15 * time.Second
	// reportTimeout is the time for which a joined instance counts as supply before its agent's first report.
	reportTimeout = 30 * time.Second
	// RefusalRetention is the time for which a refused creation counts as demand, and a new host as the answer to it.
	RefusalRetention = time.Minute
)

// balance is the state of all pools while a plan is made. Each planned action updates it.
type balance struct {
	Input
	plan Plan
	// hostsByInstance has the reports of the pools' hosts.
	hostsByInstance map[string]Host
	// demand includes the refused creations, and required also the headroom.
	demand, required Resources
	// joined is the supply of the hosts that answer, and pending that of the launches.
	joined, pending Resources
	// shortage is what lacks a host whatever the sums say, and recent the supply that may already be the answer to it.
	shortage, recent Resources
	hasUnplacedVM    bool
	sizes            sizeRange
	// largeBytes replaces shortage for each VM that only some instance types hold, and recentFreeBytes has recent by host.
	largeBytes, recentFreeBytes []int64
	// oversized covers the VMs without a host that no instance type holds.
	oversized Resources
	// openCount counts the hosts that take VMs and the launched instances.
	openCount int
	// holderCount and pendingHolderCount count the hosts and the launched instances that have room for a replica of any disk.
	holderCount, pendingHolderCount int
	// pendingHosts has each instance to come.
	pendingHosts []pendingHost
	// isDrained has the instances that a pool drains.
	isDrained map[string]bool
	// diskIndexes locates each element of Disks, whose sizes add up to totalDiskBytes.
	diskIndexes    map[ids.VMID]int
	totalDiskBytes int64
	// currentExcessTimes caches those of the joined hosts, and riskHostCounts the results of countHostsForDiskRisk.
	// A launch or a drain resets what it outdates.
	currentExcessTimes map[ids.VMID]time.Duration
	riskHostCounts     map[*pool]int
}

// pendingHost is an instance that has not joined yet.
type pendingHost struct {
	pool      *pool
	zone      string
	diskBytes int64
}

// pool is one pool's part of a balance.
type pool struct {
	*balance
	spec   hostpool.Spec
	status hostpool.Status
	// unit is the usable capacity of the preferred offering, or zero if the provider has listed none.
	unit Resources
	// unitDiskBytes is the whole disk capacity of that offering.
	unitDiskBytes int64
	instances     []hostpool.Instance
	launches      []hostpool.Launch
	// staying has the joined instances that count as supply. pendingCount counts the instances to come.
	staying      []hostpool.Instance
	pendingCount int
	// cordoned has the joined instances that an operator has cordoned, which only the pool's deletion drains.
	cordoned []hostpool.Instance
	// zoneCounts counts both by zone.
	zoneCounts map[string]int
	drainCount int
	// incompatibleTypes holds the instance types to whose hosts the pool's guests cannot move.
	incompatibleTypes map[string]bool
	// plannedCount and plannedOnDemandCount count the instances of this plan's launches.
	plannedCount, plannedOnDemandCount int
}

// MakePlan does not modify input.
func MakePlan(input Input) Plan {
	b := &balance{Input: input, hostsByInstance: map[string]Host{}, isDrained: map[string]bool{}, riskHostCounts: map[*pool]int{}}
	b.indexDisks()
	b.plan.Statuses, b.plan.SurplusSince = map[string]hostpool.Status{}, map[string]time.Time{}
	pools := make([]*pool, len(input.Specs))
	for index, spec := range input.Specs {
		pools[index] = b.newPool(spec)
	}
	b.addHosts()
	b.computeRequirement(pools)
	for _, step := range []func(*pool){
		(*pool).addInstances, (*pool).reviewDrains, (*pool).launchForLargeVMs, (*pool).launchDeficit, (*pool).launchReplacements, (*pool).launchForDiskRisk, (*pool).startDrains,
	} {
		for _, p := range pools {
			step(p)
		}
	}
	for _, p := range pools {
		b.plan.Statuses[p.spec.Name] = p.finishStatus()
	}
	return b.plan
}

func (b *balance) newPool(spec hostpool.Spec) *pool {
	p := &pool{balance: b, spec: spec, instances: b.Records.ListInstances(spec.Name), launches: b.Records.ListLaunches(spec.Name), zoneCounts: map[string]int{}}
	p.comparePlatforms()
	if offerings := p.listOfferings(spec.Lifecycles[0], p.isIncompatible); len(offerings) > 0 {
		capacity := p.getOfferedCapacity(offerings[0])
		p.unit, p.unitDiskBytes = p.getUsable(capacity), capacity.DiskBytes
	}
	return p
}

// getOfferedCapacity prefers the capacity that a host of the same type has reported to the provider's estimate.
func (p *pool) getOfferedCapacity(offering hostpool.Offering) Resources {
	for _, host := range p.Hosts {
		if instance := p.Records.Instances[host.Instance]; instance.Pool == p.spec.Name && instance.Offering.InstanceType == offering.InstanceType {
			return host.Capacity
		}
	}
	for _, offered := range p.Offerings[p.spec.Name] {
		if offered.InstanceType == offering.InstanceType {
			return Resources{offered.MemoryBytes, offered.DiskBytes}
		}
	}
	return Resources{}
}

// getSupply returns what host contributes if its pool does not drain it.
func (b *balance) getSupply(host Host) Resources {
	switch host.Condition {
	case Ready, Recommended:
		return b.getUsable(host.Capacity)
	case Cordoned:
		return host.Used
	}
	return Resources{}
}

// countHolders returns 1 if supply can hold a replica of any disk, and otherwise 0.
func (b *balance) countHolders(supply Resources) int {
	if supply.DiskBytes >= max(1, b.Demand.LargestDiskBytes) {
		return 1
	}
	return 0
}

func (b *balance) getRequiredHolderCount() int {
	if b.Demand.LargestDiskBytes == 0 {
		return 0
	}
	return placement.DiskReplicaCount
}

// addJoined adds the supply of host if factor is 1, and removes it if factor is -1.
func (b *balance) addJoined(host Host, factor int) {
	b.joined = b.joined.Add(b.getSupply(host), factor)
	b.holderCount += factor * b.countHolders(b.getSupply(host))
	// A small controller takes no VM.
	if host.Condition <= Recommended && b.getSupply(host).MemoryBytes > 0 {
		b.openCount += factor
	}
}

// addHosts leaves the supply of the pools' hosts to addInstances.
func (b *balance) addHosts() {
	for _, host := range b.Hosts {
		if instance, hasRecord := b.Records.Instances[host.Instance]; hasRecord {
			b.hostsByInstance[host.Instance], b.isDrained[host.Instance] = host, instance.State == hostpool.StateDraining
		} else {
			b.addJoined(host, 1)
		}
	}
}

func (b *balance) computeRequirement(pools []*pool) {
	var wave, used Resources
	for _, p := range pools {
		if !p.spec.IsDeleting {
			wave = wave.selectLarger(Resources{}.Add(p.unit, p.spec.WaveHostCount))
		}
	}
	var capacityBytes, reserveBytes int64
	b.demand = b.Demand.Resources
	for _, host := range b.Hosts {
		used, capacityBytes, reserveBytes = used.Add(host.Used, 1), capacityBytes+host.Capacity.MemoryBytes, reserveBytes+host.ReserveBytes
	}
	reserveRatio := float64(reserveBytes) / float64(max(capacityBytes-reserveBytes, 1))
	b.sizes = findSizeRange(pools)
	if b.addHostlessVMs(reserveRatio); !b.IsDemandComplete {
		b.demand = b.demand.selectLarger(used)
	}
	b.required = b.demand.Add(wave.selectLarger(b.demand.scale(reserveRatio)), 1)
}

// countHostsForGroups returns how many more hosts the largest anti-affinity group needs. It is negative for a surplus.
func (p *pool) countHostsForGroups() int {
	if p.LargestGroupSize < 2 {
		return -p.openCount
	} else if p.spec.IsDeleting { // It has no headroom.
		return p.LargestGroupSize - p.openCount
	}
	return p.LargestGroupSize + p.spec.WaveHostCount - p.openCount
}

func (p *pool) addPending(offering hostpool.Offering, count int) {
	capacity := p.getOfferedCapacity(offering)
	supply := p.getUsable(capacity)
	p.pendingHosts = append(p.pendingHosts, slices.Repeat([]pendingHost{{p, offering.Zone, capacity.DiskBytes}}, count)...)
	p.pending, p.recent = p.pending.Add(supply, count), p.recent.Add(supply, count)
	p.pendingCount, p.pendingHolderCount = p.pendingCount+count, p.pendingHolderCount+count*p.countHolders(supply)
	p.zoneCounts[offering.Zone] += count
	clear(p.riskHostCounts)
	p.openCount, p.recentFreeBytes = p.openCount+count, append(p.recentFreeBytes, slices.Repeat([]int64{capacity.MemoryBytes}, count)...)
}

func (p *pool) addTransition(transition hostpool.Transition) {
	p.plan.Changes = append(p.plan.Changes, hostpool.Change{Transition: &transition})
}

func (p *pool) explainAction(format string, arguments ...any) {
	p.status.Explanation = append(p.status.Explanation, fmt.Sprintf(format, arguments...))
}

// isAwaited reports whether a pending launch counts as supply.
func (p *pool) isAwaited(launch hostpool.Launch) bool {
	return p.Now.Sub(launch.Time) < answerTimeout || p.ThrottledLaunches[launch.ID] && launch.MayRepeat(p.Now)
}

func (p *pool) addInstances() {
	for _, launch := range p.launches {
		if count := launch.CountPending(); count > 0 && p.isAwaited(launch) {
			p.addPending(launch.Offerings[0], count)
		}
	}
	for _, instance := range p.instances {
		if host, isReporting := p.hostsByInstance[instance.ID]; instance.State.MayTerminate() {
			continue
		} else if isReporting {
			p.addReportingInstance(instance, host)
		} else {
			p.addUnheardInstance(instance)
		}
	}
}

func (p *pool) addUnheardInstance(instance hostpool.Instance) {
	isOverdue := instance.State == hostpool.StateLaunched && p.Now.Sub(instance.LaunchTime) >= p.spec.Timing.JoinTimeout
	switch hasNode := p.NodeAddresses[instance.Address]; {
	case isOverdue && hasNode:
		p.addTransition(hostpool.Transition{Instance: instance.ID, State: hostpool.StateUnknown})
		p.explainAction("Keep %s, which has not joined the pool, but runs a node of the cluster.", instance.ID)
	case instance.State == hostpool.StateUnknown && hasNode: // An operator who took it for silent might terminate it.
	case isOverdue:
		p.addTransition(hostpool.Transition{Instance: instance.ID, State: hostpool.StateAbandoned})
		p.explainAction("Abandon %s, which has not joined within %v.", instance.ID, p.spec.Timing.JoinTimeout)
	case instance.State == hostpool.StateLaunched, p.isStarting(instance):
		p.addPending(instance.Offering, 1)
	default:
		p.status.SilentInstances = append(p.status.SilentInstances, instance.ID)
	}
}

// isStarting reports whether the agent of instance may be between its join and its first report.
func (p *pool) isStarting(instance hostpool.Instance) bool {
	return instance.State == hostpool.StateJoined && instance.DrainTime.IsZero() && p.Now.Sub(instance.StateTime) < reportTimeout
}

func (p *pool) addReportingInstance(instance hostpool.Instance, host Host) {
	isRecorded := instance.State.IsMember() && instance.Host == host.ID
	if !isRecorded {
		p.plan.Changes = append(p.plan.Changes, hostpool.Change{Join: &hostpool.Join{Instance: instance.ID, Host: host.ID, HostName: host.Name}})
	}
	switch {
	// The cloud terminates a host with a notice itself.
	case isRecorded && host.IsReleased && (host.Condition == Draining || host.Condition == Overdue):
		p.plan.Retirements = append(p.plan.Retirements, instance)
		p.explainAction("Retire and terminate %s, which holds nothing.", instance.ID)
	case instance.State == hostpool.StateDraining:
	case host.Condition == Ready || host.Condition == Recommended:
		p.addJoined(host, 1)
		p.staying = append(p.staying, instance)
		p.zoneCounts[instance.Offering.Zone]++
		if p.Now.Sub(instance.StateTime) < RefusalRetention {
			p.recent, p.recentFreeBytes = p.recent.Add(p.getSupply(host), 1), append(p.recentFreeBytes, host.Capacity.MemoryBytes)
		}
	default:
		if p.addJoined(host, 1); host.Condition == Cordoned {
			p.cordoned = append(p.cordoned, instance)
		}
	}
}

// countMissingHosts returns the number of hosts that the pool should launch if the hosts in excluded were gone.
func (p *pool) countMissingHosts(excluded []hostpool.Instance) int {
	if p.spec.IsDeleting {
		return 0
	}
	count := p.spec.Limits.MinHosts - (len(p.staying) - len(excluded)) - p.pendingCount
	if p.unit == (Resources{}) {
		return count
	}
	if p.countHolders(p.unit) > 0 {
		count = max(count, p.getRequiredHolderCount()-(p.holderCount-len(excluded))-p.pendingHolderCount)
	}
	deficit := p.required.Add(p.joined, -1).Add(p.pending, -1)
	for _, instance := range excluded {
		deficit = deficit.Add(p.getSupply(p.hostsByInstance[instance.ID]), 1)
	}
	if p.shortage != (Resources{}) {
		deficit = deficit.selectLarger(p.shortage.Add(p.recent, -1))
	}
	count = max(count, deficit.countUnits(p.unit), p.countHostsForGroups()+len(excluded))
	if copyHostCount := p.countHostsForCopies(excluded); copyHostCount > 0 { // A negative count is a surplus.
		return max(count, copyHostCount)
	}
	return count
}

func (p *pool) finishStatus() hostpool.Status {
	status := p.status
	status.Pool, status.ReadyHostCount = p.spec.Name, len(p.staying)
	if !p.spec.IsDeleting {
		status.PlannedHostCount = max(0, len(p.staying)+p.pendingCount+p.limitSurplus(p.countMissingHosts(nil)))
	}
	describe := func(resource string, get func(Resources) int64) string {
		format := func(amount Resources) string { return units.FormatBytes(get(amount)) }
		return fmt.Sprintf("%s: VMs need %s and the headroom is %s; hosts have %s and launches add %s.",
			resource, format(p.demand), format(p.required.Add(p.demand, -1)), format(p.joined), format(p.pending))
	}
	status.Explanation = slices.Insert(status.Explanation, 0,
		describe("Memory", func(r Resources) int64 { return r.MemoryBytes }), describe("Disk", func(r Resources) int64 { return r.DiskBytes }))
	return status
}
