package firewall

import (
	"encoding/binary"
	"math"
	"net/netip"
	"slices"

	"evac/internal/cluster/ownership/vmrecord"
)

// RuleSet is immutable. A lookup takes two binary searches, whatever the rules: one finds the rules that have
// the port, and the other those that have the source.
type RuleSet struct{ ports, sources intervalIndex }

// interval belongs to the rule with ruleIndex, and excludes end.
type interval struct {
	start, end uint64
	ruleIndex  int
}

// intervalIndex has a bitmap of rules, of wordCount words, for the keys from each start until the next.
type intervalIndex struct {
	starts, bitmaps []uint64
	wordCount       int
}

// CompileRules calls findAddresses for the VMs that have all labels of a rule.
func CompileRules(rules []vmrecord.IngressRule, findAddresses func([]vmrecord.Label) []netip.Addr) *RuleSet {
	var ports, sources []interval
	for index, rule := range rules {
		ports = append(ports, interval{getPortKey(rule.IsUDP, rule.FirstPort), getPortKey(rule.IsUDP, rule.LastPort) + 1, index})
		addSource := func(address netip.Addr, bits int) {
			start := uint64(binary.BigEndian.Uint32(address.AsSlice()))
			sources = append(sources, interval{start, start + 1<<(32-bits), index})
		}
		for _, prefix := range rule.Ranges {
			addSource(prefix.Addr(), prefix.Bits())
		}
		if len(rule.Labels) > 0 {
			for _, address := range findAddresses(rule.Labels) {
				addSource(address, 32)
			}
		} else if len(rule.Ranges) == 0 {
			addSource(netip.IPv4Unspecified(), 0)
		}
	}
	return &RuleSet{buildIndex(ports, len(rules)), buildIndex(sources, len(rules))}
}

func getPortKey(isUDP bool, port uint16) uint64 {
	if isUDP {
		return math.MaxUint16 + 1 + uint64(port)
	}
	return uint64(port)
}

func buildIndex(intervals []interval, ruleCount int) intervalIndex {
	x := intervalIndex{starts: []uint64{0}, wordCount: (ruleCount + 63) / 64}
	for _, added := range intervals {
		x.starts = append(x.starts, added.start, added.end)
	}
	slices.Sort(x.starts)
	x.starts = slices.Clone(slices.Compact(x.starts))
	x.bitmaps = make([]uint64, len(x.starts)*x.wordCount)
	for _, added := range intervals {
		for index, _ := slices.BinarySearch(x.starts, added.start); x.starts[index] < added.end; index++ {
			x.bitmaps[index*x.wordCount+added.ruleIndex/64] |= 1 << (added.ruleIndex % 64)
		}
	}
	return x
}

func (x *intervalIndex) findRules(key uint64) []uint64 {
	nextIndex, _ := slices.BinarySearch(x.starts, key+1)
	return x.bitmaps[(nextIndex-1)*x.wordCount : nextIndex*x.wordCount]
}

func (r *RuleSet) admitsSource(isUDP bool, port uint16, source uint32) bool {
	sourceRules := r.sources.findRules(uint64(source))
	for index, word := range r.ports.findRules(getPortKey(isUDP, port)) {
		if word&sourceRules[index] != 0 {
			return true
		}
	}
	return false
}
