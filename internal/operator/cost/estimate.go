package cost

import (
	"math"

	"evac/internal/cluster/placement"
)

const (
	bytesPerGB    = 1e9
	hoursPerDay   = 24
	secondsPerDay = 86400
	// DaysPerMonth converts monthly prices.
	DaysPerMonth = 30
)

// The drill cost has measured these for a host with measuredMemoryGB of guests and measuredDataGB on their disks, at
// measuredRevocationCount revocations a day. journal/performance/earlier-figures.md has the runs.
const (
	measuredMemoryGB, measuredDataGB, measuredRevocationCount = 138, 818, 3

	migrationGB, migrationWithPoolsGB = 112, 32
	standbyGB, standbyWithPoolsGB     = 42, 56
	repairGB                          = 5
	// These are dollars for the requests of the standby refresh, and for all other requests.
	standbyRequestDollars, diskRequestDollars = 2.30, 0.97
	// storedRatio is the peak of the object store's size over the disks' data.
	storedRatio = 1.9
	// writeRatio is the bytes between zones per written byte: two replicas, with their framing.
	writeRatio = 2.22
)

// These are assumptions.
const (
	// overlapRatio is the host time for which a host and its replacement both run.
	overlapRatio = 0.03
	// awayRatio is the time that a VM with a home zone runs outside it. Without address pools, hopRatio of its packets cross zones.
	awayRatio, hopRatio = 0.05, 2.0 / 3
)

// VMGroup describes Count equal VMs.
type VMGroup struct {
	Count                  int
	MemoryBytes, DiskBytes int64
	// DiskUsedFraction of each disk has data.
	DiskUsedFraction float64
	// TrafficBytesPerSecond counts both directions.
	WriteBytesPerSecond, TrafficBytesPerSecond float64
	// OnDemandDollarsPerHour is the price of the instance that would replace one VM, without its disk.
	OnDemandDollarsPerHour float64
}

// MachineGroup describes Count on-demand machines.
type MachineGroup struct {
	Count          int
	DollarsPerHour float64
}

// Fleet is the input of an estimate.
type Fleet struct {
	VMs []VMGroup
	// The next fields describe one host. HostVolumeBytes is the part of its storage that the instance's price does not include.
	HostMemoryBytes, HostDiskBytes, HostVolumeBytes int64
	SpotDollarsPerHour, OnDemandDollarsPerHour      float64
	WaveHostCount                                   int
	// OnDemandFraction of the host time is on demand.
	OnDemandFraction, RevocationsPerDay float64
	HasAddressPools, HasLocalStandby    bool
	Gateways, Controllers               MachineGroup
	Prices                              UnitPrices
	// BaselineDiscount is that of a commitment to the baseline's instances.
	BaselineDiscount float64
}

// UnitPrices are in dollars.
type UnitPrices struct{ CrossZonePerGB, StoragePerGBMonth, VolumePerGBMonth, AddressPerHour float64 }

// DefaultPrices holds list prices of AWS in us-east-1.
var DefaultPrices = UnitPrices{CrossZonePerGB: 0.02, StoragePerGBMonth: 0.023, VolumePerGBMonth: 0.08, AddressPerHour: 0.005}

// PriceVolume returns the dollars per day of a network volume.
func (p UnitPrices) PriceVolume(sizeBytes int64) float64 {
	return float64(sizeBytes) / (1 << 30) * p.VolumePerGBMonth / DaysPerMonth
}

// PriceBaselineVM returns the dollars per day of an on-demand instance with a volume and a public address.
func (p UnitPrices) PriceBaselineVM(instanceDollarsPerHour float64, diskBytes int64) float64 {
	return (instanceDollarsPerHour+p.AddressPerHour)*hoursPerDay + p.PriceVolume(diskBytes)
}

// Item is one part of an Estimate.
type Item struct {
	Item          string  `json:"item"`
	DollarsPerDay float64 `json:"dollars_per_day"`
}

// Estimate compares a fleet with one on-demand instance for each of its VMs.
type Estimate struct {
	HostCount int `json:"host_count"`
	// LimitedBy is "memory" or "disk".
	LimitedBy             string  `json:"limited_by"`
	Items                 []Item  `json:"items"`
	DollarsPerDay         float64 `json:"dollars_per_day"`
	BaselineDollarsPerDay float64 `json:"baseline_dollars_per_day"`
}

// countHosts returns the hosts that usedBytes need beside a wave, and at least beside the evacuation reserve.
func (f Fleet) countHosts(usedBytes, hostBytes float64) int {
	count := usedBytes / hostBytes
	return int(math.Ceil(max(count+float64(f.WaveHostCount), count/(1-placement.DefaultReserveFraction))))
}

// EstimateFleet needs a fleet with a VM, whose VMs each fit on a host.
func EstimateFleet(f Fleet) Estimate {
	var result Estimate
	var vmCount, memoryBytes, diskBytes, dataBytes, writeRate, trafficRate float64
	for _, group := range f.VMs {
		count := float64(group.Count)
		vmCount, memoryBytes, diskBytes = vmCount+count, memoryBytes+count*float64(group.MemoryBytes), diskBytes+count*float64(group.DiskBytes)
		dataBytes += count * float64(group.DiskBytes) * group.DiskUsedFraction
		writeRate, trafficRate = writeRate+count*group.WriteBytesPerSecond, trafficRate+count*group.TrafficBytesPerSecond
		result.BaselineDollarsPerDay += count * f.Prices.PriceBaselineVM(group.OnDemandDollarsPerHour*(1-f.BaselineDiscount), group.DiskBytes)
	}
	// Half of a VM is left over on a full host, and a standby copy takes a VM's memory size on a disk.
	byMemory := f.countHosts(memoryBytes, float64(f.HostMemoryBytes)-memoryBytes/vmCount/2)
	byDisk := f.countHosts(placement.DiskReplicaCount*diskBytes+memoryBytes, float64(f.HostDiskBytes))
	if result.HostCount, result.LimitedBy = max(byMemory, byDisk, placement.DiskReplicaCount), "memory"; byDisk > byMemory {
		result.LimitedBy = "disk"
	}
	addItem := func(item string, dollars float64) {
		result.Items, result.DollarsPerDay = append(result.Items, Item{item, dollars}), result.DollarsPerDay+dollars
	}
	hostCount, perGB := float64(result.HostCount), f.Prices.CrossZonePerGB
	memoryScale, dataScale, revocationScale := memoryBytes/bytesPerGB/measuredMemoryGB, dataBytes/bytesPerGB/measuredDataGB, f.RevocationsPerDay/measuredRevocationCount
	movedGB, refreshedGB, crossingRatio := float64(migrationGB), float64(standbyGB), hopRatio
	if f.HasAddressPools {
		movedGB, refreshedGB, crossingRatio = migrationWithPoolsGB, standbyWithPoolsGB, awayRatio
	}
	hostPrice := f.OnDemandFraction*f.OnDemandDollarsPerHour + (1-f.OnDemandFraction)*f.SpotDollarsPerHour
	addItem("hosts", hostCount*hostPrice*hoursPerDay*(1+overlapRatio))
	addItem("volumes of hosts", hostCount*f.Prices.PriceVolume(f.HostVolumeBytes))
	addItem("gateways and controllers",
		hoursPerDay*(float64(f.Gateways.Count)*(f.Gateways.DollarsPerHour+f.Prices.AddressPerHour)+float64(f.Controllers.Count)*f.Controllers.DollarsPerHour))
	addItem("replicated writes", writeRate*secondsPerDay/bytesPerGB*writeRatio*perGB)
	addItem("gateway hop", trafficRate*secondsPerDay/bytesPerGB*crossingRatio*perGB)
	addItem("moves and repair", (memoryScale*movedGB+dataScale*repairGB)*revocationScale*perGB)
	if !f.HasLocalStandby {
		addItem("standby in other zones", memoryScale*(refreshedGB*perGB+standbyRequestDollars))
	}
	addItem("object store", dataScale*diskRequestDollars+dataBytes/bytesPerGB*storedRatio*f.Prices.StoragePerGBMonth/DaysPerMonth)
	return result
}
