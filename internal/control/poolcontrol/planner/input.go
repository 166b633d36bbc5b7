// Package planner decides what the controller of the host pools does next. MakePlan is a pure function.
//
// For memory and for disk space, deficit = demand + headroom - supply. All pools share that balance, and launch in order of name.
//
//   - Demand is all VMs and the refused creations.
//   - Headroom is the capacity of the largest wave of any pool, and at least the hosts' evacuation reserve.
//   - Supply is the launches in flight and the hosts that answer and stay, also those of no pool.
//
// Beside the sums, each disk needs three copies on the hosts that stay. Those that fit on none are launched for, and no
// host is drained whose copies do not fit on the others (copies.go). A VM without a host needs one of a type that holds it
// (large_vms.go), and each VM of an anti-affinity group a host of its own, also after a wave. A disk at risk gets hosts only in the
// zones in which they reduce that risk (risk_launches.go).
//
// A deficit is launched at once: as spot in the zones with the fewest hosts, and otherwise on demand. A host that should
// go, because of a recommendation or because it is an old on-demand one, is replaced by spot only. No drain starts
// unless the joined hosts cover demand and headroom without the drained one.
//
// # Further rules
//
//   - A host that is silent for 6 s is no supply. A zone without a host gets a spot host if another zone has two.
//   - On-demand launches begin at once, without fallback_after, if a VM fits nowhere.
//   - The replacement of a host with a recommendation has another type or zone.
//   - An instance type to whose hosts the pool's guests cannot move is replaced, and launched only as a last resort (platform.go).
//   - A surplus drains an on-demand host, or else the emptiest host of the fullest zone.
//   - The controller ends its own drain if the host is needed again, or after 30 minutes.
//   - After three instances in a row have not joined, it launches one at a time until one does.
package planner

import (
	"net/netip"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/cluster/placement/diskrisk"
	"evac/internal/control/poolcontrol/provider"
)

// Resources is an amount of guest memory and of space for disk replicas.
type Resources struct {
	MemoryBytes int64 `cbor:"1,keyasint,omitempty"`
	DiskBytes   int64 `cbor:"2,keyasint,omitempty"`
}

// Add returns r + factor*other.
func (r Resources) Add(other Resources, factor int) Resources {
	return Resources{r.MemoryBytes + other.MemoryBytes*int64(factor), r.DiskBytes + other.DiskBytes*int64(factor)}
}

func (r Resources) selectLarger(other Resources) Resources {
	return Resources{max(r.MemoryBytes, other.MemoryBytes), max(r.DiskBytes, other.DiskBytes)}
}

func (r Resources) scale(factor float64) Resources {
	return Resources{int64(float64(r.MemoryBytes) * factor), int64(float64(r.DiskBytes) * factor)}
}

// withAllReplicas takes the size of one VM.
func (r Resources) withAllReplicas() Resources {
	return Resources{r.MemoryBytes, r.DiskBytes * placement.DiskReplicaCount}
}

func (r Resources) covers(other Resources) bool { return r.selectLarger(other) == r }

// countUnits returns how many times unit is needed to cover r. It is negative for a surplus of a whole unit.
func (r Resources) countUnits(unit Resources) int {
	divideUp := func(amount, size int64) int {
		if size = max(size, 1); amount > 0 {
			amount += size - 1
		}
		return int(amount / size)
	}
	return max(divideUp(r.MemoryBytes, unit.MemoryBytes), divideUp(r.DiskBytes, unit.DiskBytes))
}

// Condition summarizes the state of a host.
type Condition uint8

// The values are part of the wire format.
const (
	Ready Condition = iota
	// Recommended hosts have their cloud's advice to leave.
	Recommended
	// Cordoned hosts keep what they have.
	Cordoned
	// Unhealthy hosts are being emptied because of their health.
	Unhealthy
	Draining
	// Exiting hosts are expected back.
	Exiting
	Revoked
	// Overdue hosts still run after the deadline of their notice.
	Overdue
)

// Host is an agent's report about itself.
type Host struct {
	ID   ids.HostID `cbor:"1,keyasint,omitempty"`
	Name string     `cbor:"2,keyasint,omitempty"`
	// Instance is empty unless a pool has launched the host.
	Instance  string    `cbor:"3,keyasint,omitempty"`
	Condition Condition `cbor:"4,keyasint,omitempty"`
	Capacity  Resources `cbor:"5,keyasint,omitzero"`
	Used      Resources `cbor:"6,keyasint,omitzero"`
	// ReserveBytes is the memory that new VMs cannot use.
	ReserveBytes int64 `cbor:"7,keyasint,omitempty"`
	// UnplacedBytes is the memory of the VMs that must leave and have no target.
	UnplacedBytes int64 `cbor:"8,keyasint,omitempty"`
	// Unplaced has the memory of each of them for which a search has failed.
	Unplaced []int64 `cbor:"30,keyasint,omitempty"`
	// Refused has the size of each VM whose creation the agent has recently refused.
	Refused []Resources `cbor:"9,keyasint,omitempty"`
	// IsReleased is set if the host is released and has no replica of any kind.
	IsReleased bool `cbor:"10,keyasint,omitempty"`
	// Platform is zero if the host has no qemu driver, or does not know it yet. GuestCPUCount is that of its QEMU guests.
	Platform      vmrecord.Platform `cbor:"11,keyasint,omitzero"`
	GuestCPUCount int               `cbor:"12,keyasint,omitempty"`
	// Replicas has the disks of which the host has a copy that can stay, also one that is being filled.
	Replicas []ids.VMID `cbor:"13,keyasint,omitempty"`
	// AvailableDiskBytes is placement.DiskLoad.GetAvailableBytes.
	AvailableDiskBytes int64 `cbor:"14,keyasint,omitempty"`
}

// Demand describes the VMs of the catalog.
type Demand struct {
	// Resources has the memory of the VMs that should run, and all replicas of all disks.
	Resources
	// RunningCount, SmallestBytes and LargestBytes describe the memory of the VMs that should run.
	RunningCount                int
	SmallestBytes, LargestBytes int64
	// LargestDiskBytes is the size of one replica.
	LargestDiskBytes int64
}

// Merge returns the demand of the VMs of both.
func (d Demand) Merge(other Demand) Demand {
	if d.RunningCount == 0 || other.RunningCount > 0 && other.SmallestBytes < d.SmallestBytes {
		d.SmallestBytes = other.SmallestBytes
	}
	d.Resources, d.RunningCount = d.Add(other.Resources, 1), d.RunningCount+other.RunningCount
	d.LargestBytes, d.LargestDiskBytes = max(d.LargestBytes, other.LargestBytes), max(d.LargestDiskBytes, other.LargestDiskBytes)
	return d
}

// getUsable subtracts the memory that is left over on a full host: exactly for VMs of one size, and otherwise half of a mean VM.
func (d Demand) getUsable(capacity Resources) Resources {
	if d.RunningCount > 0 {
		capacity.MemoryBytes = subtractRemainder(capacity.MemoryBytes, d.SmallestBytes, d.LargestBytes, d.MemoryBytes/int64(d.RunningCount))
	}
	return capacity
}

// subtractRemainder returns the part of capacityBytes that items with the given sizes can fill.
func subtractRemainder(capacityBytes, smallestBytes, largestBytes, meanBytes int64) int64 {
	switch {
	case smallestBytes <= 0:
		return capacityBytes
	case capacityBytes < smallestBytes || smallestBytes == largestBytes:
		return capacityBytes - capacityBytes%smallestBytes
	}
	return max(smallestBytes, capacityBytes-meanBytes/2)
}

// Input is everything on which a plan depends.
type Input struct {
	Now     time.Time
	Specs   hostpool.Set
	Records hostpool.Records
	// Offerings is keyed by pool.
	Offerings map[string][]provider.Offering
	// HasOutdatedOfferings has the pools whose Offerings are those of a former spec. They still size the headroom, and permit no launch.
	HasOutdatedOfferings map[string]bool
	// Hosts holds the agents that answer.
	Hosts  []Host
	Demand Demand
	// WaitingBytes has the memory of each VM of Demand that waits for a host.
	WaitingBytes []int64
	// LargestGroupSize is the number of VMs that should run in the largest anti-affinity group.
	LargestGroupSize int
	// ThrottledLaunches has the pending launches whose latest call the provider has throttled, as it would throttle another launch.
	ThrottledLaunches map[hostpool.LaunchID]bool
	// Disks has those of the VMs of Demand.
	Disks []Disk
	// RiskHosts describes the links and notices of Hosts. It is empty if the cluster is exempt from the invariants of package diskrisk.
	RiskHosts map[ids.HostID]diskrisk.Host
	// NodeAddresses has the addresses of all nodes that gossip lists.
	NodeAddresses map[netip.Addr]bool
	// IsDemandComplete is false while a catalog shard has not been read recently. No drain starts then.
	IsDemandComplete bool
	// HasLateReports is true if an element of Hosts may be outdated. No drain starts then either.
	HasLateReports bool
	// SurplusSince is that of the previous Plan.
	SurplusSince map[string]time.Time
}

// Plan is what to do now. Making a plan again after its changes are committed does not repeat them.
type Plan struct {
	// Changes are for the catalog. Their launches lack an ID and seeds.
	Changes []hostpool.Change
	// Drains, Resumptions and Retirements are calls to the hosts of these instances. The catalog learns of the last two afterwards.
	Drains, Resumptions, Retirements []hostpool.Instance
	Statuses                         map[string]hostpool.Status
	// SurplusSince has the time from which each pool has had a host too many without a break.
	SurplusSince map[string]time.Time
}
