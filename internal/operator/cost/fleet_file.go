package cost

import (
	"evac/internal/base/units"
	"evac/internal/base/yamlfile"
	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/cluster/placement"
)

const (
	maxGroupCount       = 1000
	maxCount            = 1000000
	maxSizeBytes        = 1 << 50
	maxRate             = 1e12
	maxReserveFraction  = 0.9
	maxCompressionRatio = 100
)

type fleetParser struct{ yamlfile.Parser }

// ParseFleet parses the file of evac cost estimate. file names it in errors.
func ParseFleet(file string, data []byte) (Fleet, error) {
	p := &fleetParser{yamlfile.Parser{File: file}}
	f := Fleet{WaveHostCount: 1, OnDemandFraction: 0.05, ReserveFraction: placement.DefaultReserveFraction, RevocationsPerDay: defaultRevocationCount, HasAddressPools: true, Prices: DefaultPrices}
	root := p.ParseDocument(data, "the fleet")
	var lines []int
	p.ParseMapping(root, yamlfile.Setters{
		"vms": func(list yamlfile.Value) {
			p.ParseList(list, maxGroupCount, func(item yamlfile.Value) {
				f.VMs, lines = append(f.VMs, p.parseVMGroup(item)), append(lines, item.Node.Line)
			})
		},
		"host": p.setSection(yamlfile.Setters{
			"memory": p.setSize(&f.HostMemoryBytes, 1), "disk": p.setSize(&f.HostDiskBytes, 1), "volume": p.setSize(&f.HostVolumeBytes, 0),
			"spot_price": p.setPrice(&f.SpotDollarsPerHour), "on_demand_price": p.setPrice(&f.OnDemandDollarsPerHour),
		}, "memory", "disk", "spot_price", "on_demand_price"),
		"gateways":            p.setMachines(&f.Gateways),
		"controllers":         p.setMachines(&f.Controllers),
		"wave_hosts":          p.setCount(&f.WaveHostCount, 0),
		"evacuation_reserve":  p.setNumber(&f.ReserveFraction, maxReserveFraction),
		"on_demand_fraction":  p.setNumber(&f.OnDemandFraction, 1),
		"revocations_per_day": p.setNumber(&f.RevocationsPerDay, 100),
		"baseline_discount":   p.setNumber(&f.BaselineDiscount, 1),
		"address_pools":       func(v yamlfile.Value) { f.HasAddressPools = p.ParseBoolean(v) },
		"standby_same_zone":   func(v yamlfile.Value) { f.HasLocalStandby = p.ParseBoolean(v) },
		"prices": p.setSection(yamlfile.Setters{
			"cross_zone": p.setPrice(&f.Prices.CrossZonePerGB), "storage": p.setPrice(&f.Prices.StoragePerGBMonth),
			"volume": p.setPrice(&f.Prices.VolumePerGBMonth), "address": p.setPrice(&f.Prices.AddressPerHour),
		}),
	}, "vms", "host", "gateways", "controllers")
	for index, group := range f.VMs {
		if group.MemoryBytes > f.HostMemoryBytes || group.DiskBytes > f.HostDiskBytes {
			p.RecordError(lines[index], "the VM does not fit on a host with %s of memory and %s of disk", units.FormatBytes(f.HostMemoryBytes), units.FormatBytes(f.HostDiskBytes))
		}
	}
	if p.Err == nil && len(f.VMs) == 0 {
		p.RecordError(root.Node.Line, "vms is empty, expected at least one entry")
	}
	return f, p.Err
}

func (p *fleetParser) parseVMGroup(item yamlfile.Value) VMGroup {
	group := VMGroup{DiskUsedFraction: 0.6, WriteCompressionRatio: 1}
	// The load is required, because it decides whether evac saves anything.
	p.ParseMapping(item, yamlfile.Setters{
		"count": p.setCount(&group.Count, 1), "memory": p.setSize(&group.MemoryBytes, 1), "disk": p.setSize(&group.DiskBytes, 1),
		"disk_used": p.setNumber(&group.DiskUsedFraction, 1), "on_demand_price": p.setPrice(&group.OnDemandDollarsPerHour),
		"disk_writes": p.setRate(&group.WriteBytesPerSecond), "traffic": p.setRate(&group.TrafficBytesPerSecond),
		"write_compression": func(v yamlfile.Value) {
			group.WriteCompressionRatio = p.ParseNumber(v, yamlfile.NewRealQuantity(1, maxCompressionRatio))
		},
	}, "count", "memory", "disk", "disk_writes", "traffic", "on_demand_price")
	return group
}

func (p *fleetParser) setSection(setters yamlfile.Setters, requiredKeys ...string) func(yamlfile.Value) {
	return func(v yamlfile.Value) { p.ParseMapping(v, setters, requiredKeys...) }
}

func (p *fleetParser) setMachines(target *MachineGroup) func(yamlfile.Value) {
	return p.setSection(yamlfile.Setters{"count": p.setCount(&target.Count, 0), "price": p.setPrice(&target.DollarsPerHour)}, "count", "price")
}

func (p *fleetParser) setCount(target *int, minimum int) func(yamlfile.Value) {
	return func(v yamlfile.Value) { *target = p.ParseInteger(v, minimum, maxCount) }
}

func (p *fleetParser) setSize(target *int64, minimum float64) func(yamlfile.Value) {
	return func(v yamlfile.Value) {
		*target = int64(p.ParseNumber(v, yamlfile.NewSizeWithUnitQuantity(minimum, maxSizeBytes)))
	}
}

func (p *fleetParser) setNumber(target *float64, maximum float64) func(yamlfile.Value) {
	return func(v yamlfile.Value) { *target = p.ParseNumber(v, yamlfile.NewRealQuantity(0, maximum)) }
}

func (p *fleetParser) setPrice(target *float64) func(yamlfile.Value) {
	return p.setNumber(target, hostpool.MaxDollarsPerHour)
}

func (p *fleetParser) setRate(target *float64) func(yamlfile.Value) {
	return func(v yamlfile.Value) {
		if *target = p.ParseNumber(v, yamlfile.NewRateQuantity(0)); *target > maxRate {
			p.RecordError(v.Node.Line, "%s is %.40q, expected at most 1TB/s", v.Key, v.Node.Value)
		}
	}
}
