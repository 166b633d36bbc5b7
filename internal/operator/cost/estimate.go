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

// The drill cost-fleet has measured these, on hosts with measuredMemoryGB of guests.
// journal/performance/cost-of-the-fleet.md has the runs.
const (
	measuredMemoryGB = 185

	// writeOverheadRatio is the bytes between zones per written byte, beside the data of the two remote replicas.
	writeOverheadRatio = 0.36
	// These are per VM and day.
	controlGB, checkpointRequestDollars = 0.22, 0.061
	// A standby copy in another zone costs these per host and day, and the next per revocation.
	remoteStandbyGB, remoteStandbyRequestDollars = 11, 0.41
	remoteLoadGB                                 = 86
	// moveRatio is the bytes of a move without a standby copy, per byte of memory.
	moveRatio = 0.74
)

// These are calculated for a host with referenceDataGB on the disks of its VMs, and defaultRevocationCount revocations a day.
const (
	referenceDataGB, defaultRevocationCount = 818, 3

	repairGB = 5
	// dataRequestDollars is for the requests whose number follows the bytes: uploads, the fetches of rebuilds, and scrubs.
	dataRequestDollars = 0.88
	// storedRatio is the peak of the object store's size over the disks' data.
	storedRatio = 1.9
)

// These are assumptions.
const (
	// overlapRatio is the host time for which a host and its replacement both run.
	overlapRatio = 0.03
	// awayRatio is the time that a VM with a home zone runs outside it. displacedRatio of the revocations make it leave and return.
	awayRatio, displacedRatio = 0.05, 0.1
	// Without address pools, crossingRatio of the packets and of the moves cross zones.
	crossingRatio = 2.0 / 3
)

// VMGroup describes Count equal VMs.
type VMGroup struct {
	Count                  int
	MemoryBytes, DiskBytes int64
	// DiskUsedFraction of each disk has data.
	DiskUsedFraction float64
	// TrafficBytesPerSecond counts both directions.
	WriteBytesPerSecond, TrafficBytesPerSecond float64
	// WriteCompressionRatio is the size of the written data over its compressed size, and at least 1.
	WriteCompressionRatio float64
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
	// ReserveFraction is the agents' --evacuation-reserve.
	ReserveFraction float64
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
	return int(math.Ceil(max(count+float64(f.WaveHostCount), count/(1-f.ReserveFraction))))
}

// EstimateFleet needs a fleet with a VM, whose VMs each fit on a host.
func EstimateFleet(f Fleet) Estimate {
	var result Estimate
	var vmCount, memoryBytes, diskBytes, dataBytes, replicationRate, trafficRate float64
	for _, group := range f.VMs {
		count := float64(group.Count)
		vmCount, memoryBytes, diskBytes = vmCount+count, memoryBytes+count*float64(group.MemoryBytes), diskBytes+count*float64(group.DiskBytes)
		dataBytes += count * float64(group.DiskBytes) * group.DiskUsedFraction
		replicationRate += count * group.WriteBytesPerSecond * ((placement.DiskReplicaCount-1)/group.WriteCompressionRatio + writeOverheadRatio)
		trafficRate += count * group.TrafficBytesPerSecond
		result.BaselineDollarsPerDay += count * f.Prices.PriceBaselineVM(group.OnDemandDollarsPerHour*(1-f.BaselineDiscount), group.DiskBytes)
	}
	// Half of a VM is left over on a full host, and a standby copy takes a VM's memory size on a disk.
	byMemory := f.countHosts(memoryBytes, float64(f.HostMemoryBytes)-memoryBytes/vmCount/2)
	standbyCount := 1.0
	if f.HasAddressPools && !f.HasLocalStandby {
		standbyCount = 2 // One is in the home zone.
	}
	byDisk := f.countHosts(placement.DiskReplicaCount*diskBytes+standbyCount*memoryBytes, float64(f.HostDiskBytes))
	if result.HostCount, result.LimitedBy = max(byMemory, byDisk, placement.DiskReplicaCount), "memory"; byDisk > byMemory {
		result.LimitedBy = "disk"
	}
	addItem := func(item string, dollars float64) {
		result.Items, result.DollarsPerDay = append(result.Items, Item{item, dollars}), result.DollarsPerDay+dollars
	}
	hostCount, perGB := float64(result.HostCount), f.Prices.CrossZonePerGB
	memoryGB, dataGB := memoryBytes/bytesPerGB, dataBytes/bytesPerGB
	hopRatio, crossingMoveCount := crossingRatio, crossingRatio
	if f.HasAddressPools {
		hopRatio, crossingMoveCount = awayRatio, 2*displacedRatio
	}
	hostPrice := f.OnDemandFraction*f.OnDemandDollarsPerHour + (1-f.OnDemandFraction)*f.SpotDollarsPerHour
	addItem("hosts", hostCount*hostPrice*hoursPerDay*(1+overlapRatio))
	addItem("volumes of hosts", hostCount*f.Prices.PriceVolume(f.HostVolumeBytes))
	addItem("gateways and controllers",
		hoursPerDay*(float64(f.Gateways.Count)*(f.Gateways.DollarsPerHour+f.Prices.AddressPerHour)+float64(f.Controllers.Count)*f.Controllers.DollarsPerHour))
	addItem("replicated writes", replicationRate*secondsPerDay/bytesPerGB*perGB)
	addItem("gateway hop", trafficRate*secondsPerDay/bytesPerGB*hopRatio*perGB)
	addItem("control traffic", vmCount*controlGB*perGB)
	addItem("moves and repair", (memoryGB*moveRatio*crossingMoveCount+dataGB/referenceDataGB*repairGB/defaultRevocationCount)*f.RevocationsPerDay*perGB)
	if !f.HasLocalStandby {
		addItem("standby in other zones", memoryGB/measuredMemoryGB*((remoteStandbyGB+remoteLoadGB*f.RevocationsPerDay)*perGB+remoteStandbyRequestDollars))
	}
	addItem("object store", vmCount*checkpointRequestDollars+dataGB/referenceDataGB*dataRequestDollars+dataGB*storedRatio*f.Prices.StoragePerGBMonth/DaysPerMonth)
	return result
}
