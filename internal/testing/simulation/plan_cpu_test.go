package simulation

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/agent"
)

func TestPlanNamesTheVMsOfAHostWithoutCPUTime(t *testing.T) {
	var microcores atomic.Int64
	options := Options{GroupSize: 3, HostCount: 4, ConfigureNode: func(_ *Host, config *agent.NodeConfig) {
		config.MeasureCPURate = func() float64 { return float64(microcores.Load()) / 1e6 }
	}}
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		source := c.ListHosts()[0]
		createVMsOn(c, source, &evacv1.VMSpec{Name: subjectVM, MemoryBytes: DefaultMemoryBytes})
		setCordoned(c, false, c.ListHosts()...)
		for rate, expected := range map[int64][]string{1e6: nil, 1: {subjectVM}} {
			microcores.Store(rate)
			time.Sleep(10 * time.Second)
			plan, err := getAPIHost(c).GetNode().API.PlanEvacuation(t.Context(), &evacv1.PlanEvacuationRequest{Hosts: []string{source.Name}, Notice: durationpb.New(30 * time.Second)})
			c.RequireNoError(err)
			if row := plan.Hosts[0]; !slices.Equal(row.VmsAtRisk, expected) || (row.Slack.AsDuration() < 0) != (expected != nil) {
				t.Errorf("with %d millionths of a CPU the plan is %v, expected %q at risk", rate, row, expected)
			}
		}
	})
}
