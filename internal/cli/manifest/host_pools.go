package manifest

import (
	"go.yaml.in/yaml/v3"
	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/yamlfile"
	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/operator/apiserver"
)

func parseHostPools(parser *yamlfile.Parser, list yamlfile.Value) (pools []*evacv1.HostPoolSpec) {
	if list.IsNull() {
		parser.RecordError(list.Node.Line, "host_pools has no value; write [] for no pools")
	}
	firstLines := map[string]int{}
	parser.ParseList(list, hostpool.MaxPoolCount, func(item yamlfile.Value) {
		pool := ParseHostPool(parser, item)
		if line, isRepeated := firstLines[pool.Name]; isRepeated {
			parser.RecordError(item.Node.Line, "host pool %q is repeated; it first appears on line %d", pool.Name, line)
		}
		firstLines[pool.Name], pools = item.Node.Line, append(pools, pool)
	})
	return pools
}

// ParseHostPool parses one entry of host_pools.
func ParseHostPool(parser *yamlfile.Parser, item yamlfile.Value) *evacv1.HostPoolSpec {
	spec := &evacv1.HostPoolSpec{}
	setCount := func(target **int32, minimum, maximum int) func(yamlfile.Value) {
		return func(v yamlfile.Value) { *target = new(int32(parser.ParseInteger(v, minimum, maximum))) }
	}
	setDuration := func(target **durationpb.Duration) func(yamlfile.Value) {
		return func(v yamlfile.Value) { *target = durationpb.New(parser.ParseDuration(v)) }
	}
	parseSection := func(setters yamlfile.Setters, requiredKeys ...string) func(yamlfile.Value) {
		return func(v yamlfile.Value) { parser.ParseMapping(v, setters, requiredKeys...) }
	}
	parser.ParseMapping(item, yamlfile.Setters{
		"name":           func(v yamlfile.Value) { spec.Name = parseName(parser, v) },
		"provider":       func(v yamlfile.Value) { spec.Provider = parseName(parser, v) },
		"options":        func(v yamlfile.Value) { spec.Options = parseProviderOptions(parser, v) },
		"instance_types": func(v yamlfile.Value) { spec.InstanceTypes = parseTexts(parser, v) },
		"prices":         func(v yamlfile.Value) { spec.Prices = parseInstancePrices(parser, v) },
		"capacity": func(list yamlfile.Value) {
			parser.ParseList(list, 2, func(v yamlfile.Value) {
				spec.Capacity = append(spec.Capacity, string(yamlfile.ParseChoice(parser, v, hostpool.Spot, hostpool.OnDemand)))
			})
			if len(spec.Capacity) == 0 {
				parser.RecordError(list.Node.Line, "capacity is empty, expected spot, on-demand or both")
			}
		},
		"headroom": parseSection(yamlfile.Setters{"wave_hosts": setCount(&spec.WaveHosts, 0, hostpool.MaxHostCount)}),
		"limits": parseSection(yamlfile.Setters{
			"max_hosts":           func(v yamlfile.Value) { spec.MaxHosts = int32(parser.ParseInteger(v, 1, hostpool.MaxHostCount)) },
			"min_hosts":           setCount(&spec.MinHosts, 0, hostpool.MaxHostCount),
			"max_on_demand_hosts": setCount(&spec.MaxOnDemandHosts, 0, hostpool.MaxHostCount),
			"launch_burst":        setCount(&spec.LaunchBurst, 1, hostpool.MaxHostCount),
			"launches_per_hour":   setCount(&spec.LaunchesPerHour, 1, hostpool.MaxLaunchesPerHour),
			"max_drains":          setCount(&spec.MaxDrains, 1, hostpool.MaxHostCount),
		}, "max_hosts"),
		"timing": parseSection(yamlfile.Setters{
			"fallback_after": setDuration(&spec.FallbackAfter), "return_to_spot_after": setDuration(&spec.ReturnToSpotAfter),
			"consolidate_after": setDuration(&spec.ConsolidateAfter), "join_timeout": setDuration(&spec.JoinTimeout), "skip_failed_for": setDuration(&spec.SkipFailedFor),
		}),
	}, "name", "provider", "instance_types", "limits")
	if _, err := apiserver.ParseHostPoolSpec(spec); err != nil {
		parser.RecordError(item.Node.Line, "%v", err)
	}
	return spec
}

// parseProviderOptions writes the key a of the nested mapping subnets as subnets.a.
func parseProviderOptions(parser *yamlfile.Parser, mapping yamlfile.Value) map[string]string {
	options := map[string]string{}
	addOption := func(prefix string, entry yamlfile.Value) {
		if _, isRepeated := options[prefix+entry.Key]; isRepeated {
			parser.RecordError(entry.Node.Line, "option %q is repeated", prefix+entry.Key)
		}
		options[prefix+entry.Key] = parser.ParseText(entry)
	}
	for _, entry := range parser.ListEntries(mapping) {
		if entry.Node.Kind != yaml.MappingNode {
			addOption("", entry)
			continue
		}
		for _, nested := range parser.ListEntries(entry) {
			addOption(entry.Key+".", nested)
		}
	}
	return options
}

func parseInstancePrices(parser *yamlfile.Parser, mapping yamlfile.Value) map[string]*evacv1.InstancePrice {
	prices, dollars := map[string]*evacv1.InstancePrice{}, yamlfile.NewRealQuantity(0, hostpool.MaxDollarsPerHour)
	for _, entry := range parser.ListEntries(mapping) {
		price := &evacv1.InstancePrice{}
		parser.ParseMapping(entry, yamlfile.Setters{
			"spot":      func(v yamlfile.Value) { price.Spot = parser.ParseNumber(v, dollars) },
			"on_demand": func(v yamlfile.Value) { price.OnDemand = parser.ParseNumber(v, dollars) },
		}, "spot", "on_demand")
		prices[entry.Key] = price
	}
	return prices
}
