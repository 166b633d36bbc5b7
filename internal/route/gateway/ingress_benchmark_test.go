package gateway

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/route/firewall"
)

// BenchmarkIngressRules alternates between no rules and 100 rules on each of 500 VMs that echo small UDP packets. Only
// the last rule admits them, and they are checked in both directions. Run it with -benchtime 1x.
func BenchmarkIngressRules(b *testing.B) {
	c := startCluster(b)
	var texts []string
	for index := range 99 {
		texts = append(texts, fmt.Sprintf("udp/%d-%d from 10.%d.0.0/24", 1+index%7, 10+index, 100+index))
	}
	rules, err := vmrecord.ParseIngress(append(texts, "udp/7 from "+clientAddress.String()))
	c.requireSuccess(err)
	var guards [benchmarkVMCount]firewall.Firewall
	for index := range guards {
		vm := ids.VMID(1 + index)
		c.createAddress(vm)
		guards[index].Flows = make(firewall.FlowTable, firewall.FlowTableWordCount)
		startGuardedEchoGuest(c.agents[index%len(c.agents)].openPort(vm, 2), &guards[index])
	}
	c.runGatewayCommand(pinCommand(2, getExecutablePath()))
	c.pinLoad(2)
	c.waitUntilStats("all routes are leased", 0, func(stats Stats) bool { return stats.RouteCount == benchmarkVMCount })
	var rates [2][]float64
	for round := range 20 {
		for index := range guards {
			if guards[index].SetRules(nil); round%2 == 1 {
				guards[index].SetRules(firewall.CompileRules(rules, func([]vmrecord.Label) []netip.Addr { return nil }))
			}
		}
		rates[round%2] = append(rates[round%2], c.measureEchoRate(3, smallPayloadSize, 1))
	}
	b.Logf("packets per second without rules %.0f, with rules %.0f", rates[0], rates[1])
	for index, unit := range []string{"median-packets/s", "median-packets/s-with-rules"} {
		b.ReportMetric(slices.Sorted(slices.Values(rates[index]))[len(rates[index])/2], unit)
	}
}
