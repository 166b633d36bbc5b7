package simulation

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/agent"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/hostcontrol"
	"evac/internal/memory"
	"evac/internal/memory/standby"
	"evac/internal/network/linksched"
	"evac/internal/testing/drill/scenario"
)

// TestScenarioFile runs the waves of the drill scenario in the file EVAC_SIMULATION_SCENARIO, at EVAC_SIMULATION_SCALE. Without CPU
// limits and noise, it shows what the scheduling alone achieves (journal/migration/waves-in-a-full-fleet.md).
func TestScenarioFile(t *testing.T) {
	path := os.Getenv("EVAC_SIMULATION_SCENARIO")
	if path == "" {
		t.Skip("EVAC_SIMULATION_SCENARIO is not set")
	}
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	runScenario(t, string(text), int64(getSetting(t, "EVAC_SIMULATION_SCALE", 1024)), func(run *scenarioRun) { run.saveLog() })
}

// scenarioRun applies the crashes, notices, pauses and additions of a scenario, whose hosts must be alike. It ignores other events.
type scenarioRun struct {
	*Cluster
	plan    *scenario.Plan
	victims []*Host
	faults  sync.WaitGroup
	// hostsByVM holds the last revoked host of each VM.
	hostsByVM sync.Map
}

// runScenario checks the limits of the live fractions, and then calls inspect.
func runScenario(t *testing.T, text string, scale int64, inspect func(*scenarioRun)) {
	parsed, err := scenario.Parse("scenario.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	parsed.Seed, parsed.Scale = getFirstSeed(t), scale
	plan, err := parsed.Resolve()
	if err != nil {
		t.Fatal(err)
	}
	first := plan.Hosts[0]
	options := Options{
		Seed: plan.Seed, HostCount: len(plan.Hosts), GroupSize: plan.GroupSize, GatewayCount: 3, HasGatewayZones: true, LogLevel: slog.LevelInfo,
		MemoryBytes: first.MemoryBytes, DiskBytes: first.DiskBytes, LinkBytesPerSecond: first.LinkBytesPerSecond,
		ConfigureMember: func(member *membership.Member) { member.ExpectedNotice = plan.ExpectedNotice },
		ConfigureNode: func(_ *Host, config *agent.NodeConfig) {
			config.StandbyOptions = standby.Options{RefreshBudget: standby.DefaultRefreshBudget, CrossZoneBytesPerDay: standby.DefaultCrossZoneBytesPerDay / scale}
			config.ScrubInterval = time.Hour
		},
	}
	RunCluster(t, options, func(_ *testing.T, c *Cluster) {
		run := &scenarioRun{Cluster: c, plan: plan}
		c.network.SetLatency(500*time.Microsecond, 500*time.Microsecond)
		for index := range 3 {
			c.RequireNoError(createPools(c, fmt.Sprint("zone-", index), fmt.Sprintf("10.200.%d.0/22", 4+4*index)))
		}
		run.createVMs()
		startTime := time.Now().Add(plan.Warmup)
		for _, step := range plan.Steps {
			time.Sleep(time.Until(startTime.Add(step.At)))
			run.applyStep(step)
		}
		run.faults.Wait()
		run.checkLiveFractions()
		inspect(run)
	})
}

func (r *scenarioRun) createVMs() {
	hosts := r.ListHosts()
	for batch := range slices.Chunk(r.plan.VMs, 8) {
		r.RequireNoError(workqueue.RunForEach(batch, func(vm scenario.VM) error {
			load := vm.Load
			pagesPerSecond := float64(load.DirtyBytesPerSecond) / memory.PageSize
			pageCount := int(1 + min(pagesPerSecond/5, 20))
			r.SetWorkload(vm.Name, Workload{
				Interval: time.Duration(float64(pageCount) / pagesPerSecond * float64(time.Second)), DirtyPageCount: pageCount, DiskInterval: 5 * time.Second,
				Pattern: WritePattern{WorkingSet: load.WorkingSet, DriftPerMinute: load.WorkingSetDrift, Skew: load.DirtySkew, IsPartial: load.MaxWriteBytes < memory.PageSize},
			})
			return hosts[vm.Seed%apiHostCount].CreateVM(&evacv1.VMSpec{Name: vm.Name, MemoryBytes: vm.MemoryBytes, Priority: vm.Priority, DiskBytes: 16 << 10})
		}))
	}
}

// selectHosts returns random hosts that no earlier step has selected.
func (r *scenarioRun) selectHosts(selector scenario.Selector) []*Host {
	hosts := slices.DeleteFunc(listHostsInZone(r.Cluster, convertZone(selector.Zone)), func(host *Host) bool {
		return slices.Contains(r.victims, host) || selector.Role == scenario.RoleVMOwner && len(host.GetNode().Supervisor.ListInstances()) == 0
	})
	r.NewRandom(uint64(len(r.victims))).Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	hosts = hosts[:min(cmp.Or(selector.Count, len(hosts)), len(hosts))]
	r.victims = append(r.victims, hosts...)
	return hosts
}

// convertZone maps the zones a, b and c to those of the simulation.
func convertZone(zone string) string { return fmt.Sprint("zone-", zone[0]-'a') }

func (r *scenarioRun) applyStep(step scenario.Step) {
	for _, added := range step.NewHosts {
		r.AddHostInZone(convertZone(added.Zone))
	}
	if !slices.Contains([]scenario.Action{scenario.ActionCrash, scenario.ActionPause, scenario.ActionRevoke}, step.Action) {
		return
	}
	for _, host := range r.selectHosts(step.Hosts) {
		switch step.Action {
		case scenario.ActionCrash:
			host.Crash()
		case scenario.ActionPause:
			host.IsolateBriefly()
			r.faults.Go(func() {
				time.Sleep(step.For)
				host.EndIsolation()
			})
		default:
			r.faults.Go(func() { r.revokeHost(host, step.Notice) })
		}
	}
}

// revokeHost crashes host at its deadline, and logs the course of its evacuation.
func (r *scenarioRun) revokeHost(host *Host, notice time.Duration) {
	node, startTime := host.GetNode(), time.Now()
	link, instances := node.API.Transport.GetScheduler(), node.Supervisor.ListInstances()
	startBytes, neededBytes := link.GetSentBytes(linksched.ClassMigration), int64(0)
	for _, instance := range instances {
		r.hostsByVM.Store(instance.Record.Spec.Name, host.Name)
		neededBytes += instance.Standby.EstimateWireBytes(instance.Profile, link.GetRate())
		r.Logf("%s on %s has the profile %+v and the standby status %+v", instance.Record.Spec.Name, host.Name, instance.Profile, instance.Standby)
	}
	host.AllowRestarts()
	if err := host.Revoke(notice); err != nil {
		r.t.Error(err)
	}
	var evacuationTime, releaseTime time.Duration
	for ; time.Since(startTime) < notice; time.Sleep(100 * time.Millisecond) {
		if evacuationTime == 0 && len(node.Supervisor.ListInstances()) == 0 {
			evacuationTime = time.Since(startTime)
		}
		if evacuationTime != 0 && releaseTime == 0 && node.Controller.GetStatus(hostcontrol.StatusRequest{}).Released {
			releaseTime = time.Since(startTime)
		}
	}
	capacity := linksched.ComputeCapacity(r.options.LinkBytesPerSecond)
	r.t.Logf("%s, %d VMs, notice of %v: projected link time %.1f s, used %.1f s; empty after %v, released after %v", host.Name, len(instances), notice,
		float64(neededBytes)/capacity, float64(link.GetSentBytes(linksched.ClassMigration)-startBytes)/capacity, evacuationTime, releaseTime)
	host.Crash()
}

func (r *scenarioRun) checkLiveFractions() {
	time.Sleep(5 * time.Second)
	counts, liveCounts, losses := map[string]float64{}, map[string]float64{}, []string{}
	for _, vm := range r.plan.VMs {
		host, isRevoked := r.hostsByVM.Load(vm.Name)
		if !isRevoked {
			continue
		}
		events, err := getAPIHost(r.Cluster, r.victims...).ListEvents(vm.Name)
		r.RequireNoError(err)
		counts[""]++
		counts[vm.Group]++
		if index := slices.IndexFunc(events, func(event *evacv1.Event) bool {
			return event.Type == string(vmrecord.EventSuspended) || event.Type == string(vmrecord.EventEvicted) && event.Host == host
		}); index >= 0 {
			losses = append(losses, fmt.Sprintf("%s of %s was %s", vm.Name, host, events[index].Type))
			continue
		}
		liveCounts[""]++
		liveCounts[vm.Group]++
	}
	r.t.Logf("%.0f of %.0f VMs stayed live. %s", liveCounts[""], counts[""], strings.Join(losses, "; "))
	for group, count := range counts {
		limit := r.plan.Expect.MinLiveFractionOf[group]
		if group == "" && r.plan.Expect.MinLiveFraction != nil {
			limit = *r.plan.Expect.MinLiveFraction
		}
		if liveCounts[group] < limit*count {
			r.t.Errorf("the live fraction of the group %q is %.3f, expected at least %v", group, liveCounts[group]/count, limit)
		}
	}
}
