package metrics_test

import (
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/fstest"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/agent"
	"evac/internal/base/failpoint"
	"evac/internal/operator/apiserver"
	"evac/internal/operator/metrics"
	"evac/internal/operator/webhook"
	"evac/internal/route/gateway"
	"evac/internal/testing/alerttest"
	"evac/internal/testing/simulation"
)

const (
	rulePath = "../../../packaging/prometheus/alerts.yaml"
	vmName   = "lobby"
)

// monitoredCluster has one VM, and records its own metrics.
type monitoredCluster struct {
	*simulation.Cluster
	recording *alerttest.Recording
	owner     *simulation.Host
	// others holds all hosts but owner.
	others, holders []*simulation.Host
}

func recordCluster(t *testing.T, options simulation.Options, interval time.Duration, run func(*monitoredCluster)) *alerttest.Recording {
	recording := &alerttest.Recording{RulePath: rulePath, Interval: interval}
	simulation.RunCluster(t, options, func(_ *testing.T, cluster *simulation.Cluster) {
		c := &monitoredCluster{Cluster: cluster, recording: recording}
		c.RequireNoError(c.ListHosts()[0].CreateVM(&evacv1.VMSpec{Name: vmName}))
		c.WaitUntilConverged()
		vm, err := c.ListHosts()[0].GetVM(vmName)
		c.RequireNoError(err)
		c.owner = c.FindHost(vm.Host)
		c.others = slices.DeleteFunc(c.ListHosts(), func(host *simulation.Host) bool { return host == c.owner })
		for _, replica := range vm.DiskReplicas {
			c.holders = append(c.holders, c.FindHost(replica.Host))
		}
		c.scrapeNodes(2, time.Second)
		run(c)
	})
	return recording
}

func (c *monitoredCluster) scrapeNodes(scrapeCount int, interval time.Duration) {
	for range scrapeCount {
		pages, nextScrape := map[string]string{}, time.After(interval)
		for index, stats := range c.ListGatewayStats() {
			pages[fmt.Sprint("gateway-", index)] = querySource(metrics.Gateway{GetStats: func() gateway.Stats { return stats }}, "/metrics").Body.String()
		}
		var mu sync.Mutex
		var scrapes sync.WaitGroup
		for _, host := range c.ListRunningHosts() {
			scrapes.Go(func() {
				page := querySource(host.GetNode().Metrics, "/metrics").Body.String()
				mu.Lock()
				defer mu.Unlock()
				pages[host.Name] = page
			})
		}
		scrapes.Wait()
		c.recording.AddScrape(pages)
		<-nextScrape
	}
}

func (c *monitoredCluster) crashHosts(hosts []*simulation.Host) {
	for _, host := range hosts {
		host.Crash()
	}
}

// alertCases holds the real condition of each alert. Prometheus takes each scrape to last a minute.
var alertCases = []struct {
	alerts    []string
	hostCount int
	configure func(*simulation.Host, *agent.NodeConfig)
	run       func(*monitoredCluster)
}{
	{[]string{"EvacDeadlineAtRisk", "EvacVMsRestarted"}, 4, nil, func(c *monitoredCluster) {
		c.owner.AllowRestarts()
		c.owner.SetFailpoint(failpoint.Precopy, &failpoint.Rule{MaxHold: time.Minute})
		c.RequireNoError(c.owner.Revoke(690 * time.Millisecond))
		c.scrapeNodes(4, time.Second)
	}},
	{[]string{"EvacCapacityNeeded", "EvacVMsPending", "EvacProblem"}, 4, nil, func(c *monitoredCluster) {
		for _, host := range c.others {
			_, err := simulation.CallAPI(host, (*apiserver.Server).CordonHost, &evacv1.CordonHostRequest{Name: host.Name, Cordoned: true})
			c.RequireNoError(err)
		}
		c.owner.AllowRestarts()
		c.RequireNoError(c.owner.Revoke(3 * time.Second))
		c.scrapeNodes(10, time.Second)
	}},
	{[]string{"EvacDiskLost", "EvacGroupsWithoutLeader"}, 5, nil, func(c *monitoredCluster) {
		c.crashHosts(c.holders)
		time.Sleep(7 * time.Second)
		c.scrapeNodes(3, time.Second)
		waitUntilSumsEqual(c.Cluster, map[string]float64{"evac_disks_lost": 1, `evac_vms{state="pending"}`: 1, `evac_vms{state="running"}`: 0})
	}},
	{[]string{"EvacDisksAtLastCopy", "EvacDisksShortOfCopies"}, 3, nil, func(c *monitoredCluster) {
		for _, host := range c.others {
			c.RequireNoError(host.Revoke(time.Hour))
		}
		c.scrapeNodes(20, time.Second)
	}},
	{[]string{"EvacNoGateway", "EvacGatewayRoutesMissing"}, 3, nil, func(c *monitoredCluster) {
		c.IsolateGateways()
		c.scrapeNodes(9, time.Second)
	}},
	{[]string{"EvacCriticalProblem"}, 3, nil, func(c *monitoredCluster) {
		for _, host := range c.holders {
			host.SetReplicasStalled(true)
		}
		c.scrapeNodes(12, time.Second)
	}},
	{[]string{"EvacProblemsUnknown"}, 3, nil, func(c *monitoredCluster) {
		c.crashHosts(c.ListHosts())
		c.scrapeNodes(3, time.Second)
	}},
	{[]string{"EvacNegativeSlack", "EvacWebhookFailing"}, 3, func(_ *simulation.Host, config *agent.NodeConfig) {
		config.ExpectedNotice = 10 * time.Millisecond
		config.Webhook = &webhook.Config{URL: "http://receiver.test/absent", Transport: http.NewFileTransportFS(fstest.MapFS{})}
	}, func(c *monitoredCluster) { c.scrapeNodes(12, 15*time.Second) }},
	{[]string{"EvacDiskDamaged"}, 3, nil, func(c *monitoredCluster) {
		time.Sleep(time.Minute) // The guest writes every block.
		c.RequireNoError(c.owner.StopVM(vmName))
		for index, host := range slices.Repeat(c.holders, 8) {
			host.DamageReplicas(c.NewRandom(uint64(index)), host.CopyData())
		}
		time.Sleep(time.Minute) // The scrub finds the damage.
		c.scrapeNodes(17, time.Second)
	}},
	{[]string{"EvacLongPauses"}, 4, nil, func(c *monitoredCluster) {
		c.owner.SetFailpoint(failpoint.Cutover, &failpoint.Rule{MaxHold: 400 * time.Millisecond})
		c.RequireNoError(c.owner.MigrateVM(vmName, nil))
		c.scrapeNodes(7, time.Second)
	}},
	{[]string{"EvacSlowCommits"}, 3, nil, func(c *monitoredCluster) {
		vm, err := c.owner.GetVM(vmName)
		for ; err == nil && vm.Spec.Priority < 13; c.scrapeNodes(1, time.Second) {
			for _, host := range c.ListHosts() {
				host.SetDiskStalled(true)
				time.AfterFunc(600*time.Millisecond, func() { host.SetDiskStalled(false) })
			}
			vm.Spec.Priority++
			_, err = simulation.CallAPI(c.owner, (*apiserver.Server).UpdateVM, &evacv1.UpdateVMRequest{Spec: vm.Spec})
		}
		c.RequireNoError(err)
	}},
	{[]string{"EvacStaleOwner"}, 5, nil, func(c *monitoredCluster) {
		c.owner.SetFailpoint(failpoint.StaleInstance, &failpoint.Rule{MaxHold: time.Minute})
		c.owner.Isolate()
		time.Sleep(10 * time.Second)
		c.Heal()
		c.scrapeNodes(9, time.Second)
	}},
}

func TestAlertsFireInTheirConditions(t *testing.T) {
	for _, test := range alertCases {
		t.Run(test.alerts[0], func(t *testing.T) {
			t.Parallel()
			options := simulation.Options{Seed: 1, HostCount: test.hostCount, ConfigureNode: test.configure}
			recordCluster(t, options, time.Minute, test.run).RequireAlerts(t, "", test.alerts...)
		})
	}
}

func TestEveryAlertHasACondition(t *testing.T) {
	// The simulation has no fence socket, so that alert is tested with real processes.
	covered := readFile(t, "../../../test/cluster/problems_test.go")
	for _, test := range alertCases {
		covered += fmt.Sprintf("%q", test.alerts)
	}
	for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(readFile(t, rulePath), -1) {
		if !strings.Contains(covered, `"`+match[1]+`"`) {
			t.Errorf("no test makes alert %s fire", match[1])
		}
	}
}

func TestOrdinaryRevocationsFireNoAlert(t *testing.T) {
	t.Parallel()
	recordCluster(t, simulation.Options{Seed: 1, HostCount: 8}, time.Second, func(c *monitoredCluster) {
		for range 2 {
			owner := c.ListGuestHosts(vmName)[0]
			c.RequireNoError(owner.Revoke(10 * time.Second))
			c.scrapeNodes(8, 100*time.Microsecond) // The reservation is in progress.
			c.scrapeNodes(10, time.Second)
			owner.Crash()
			c.scrapeNodes(20, time.Second)
		}
	}).RequireAlerts(t, `alertname=~".+"`)
}

func TestPartitionedAgentFiresNoCriticalAlert(t *testing.T) {
	t.Parallel()
	recordCluster(t, simulation.Options{Seed: 1}, time.Minute, func(c *monitoredCluster) {
		c.others[0].IsolateBriefly()
		c.scrapeNodes(12, time.Second)
	}).RequireAlerts(t, `severity="critical"`, "EvacProblem")
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}
