package metrics_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/agent"
	"evac/internal/control/poolcontrol/provider"
	"evac/internal/operator/apiserver"
	"evac/internal/operator/metrics"
	"evac/internal/operator/webhook"
	"evac/internal/route/gateway"
	"evac/internal/route/overlay/tunnel"
	"evac/internal/testing/alerttest"
	"evac/internal/testing/simulation"
)

func sendRequest(server *metrics.Server, path, client string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
	request.RemoteAddr = client
	server.GetHandler().ServeHTTP(response, request)
	return response
}

func querySource(source metrics.Source, path string) *httptest.ResponseRecorder {
	server := metrics.NewServer(false)
	server.SetSource(source)
	return sendRequest(server, path, "127.0.0.1:1")
}

func TestEndpointsWithoutSource(t *testing.T) {
	for _, test := range []struct {
		enablePprof    bool
		path, client   string
		expectedStatus int
	}{
		{false, "/healthz", "192.0.2.1:1", http.StatusOK},
		{false, "/metrics", "192.0.2.1:1", http.StatusOK},
		{false, "/readyz", "192.0.2.1:1", http.StatusServiceUnavailable},
		{false, "/debug/pprof/heap", "127.0.0.1:1", http.StatusNotFound},
		{true, "/debug/pprof/heap", "192.0.2.1:1", http.StatusForbidden},
		{true, "/debug/pprof/profile", "192.0.2.1:1", http.StatusForbidden},
		{true, "/debug/pprof/heap", "[::1]:1", http.StatusOK},
	} {
		if response := sendRequest(metrics.NewServer(test.enablePprof), test.path, test.client); response.Code != test.expectedStatus {
			t.Errorf("%+v: status %d", test, response.Code)
		}
	}
}

// waitUntilSumsEqual sums each series over the running hosts.
func waitUntilSumsEqual(c *simulation.Cluster, expected map[string]float64) {
	c.WaitUntil(30*time.Second, func() error {
		time.Sleep(time.Second) // Scrapes are costly in real time.
		sums := map[string]float64{}
		for _, host := range c.ListRunningHosts() {
			for line := range strings.Lines(querySource(host.GetNode().Metrics, "/metrics").Body.String()) {
				series, text, _ := strings.Cut(strings.TrimSpace(line), " ")
				if value, err := strconv.ParseFloat(text, 64); err == nil {
					sums[series] += value
				}
			}
		}
		for series, value := range expected {
			if sum, ok := sums[series]; !ok || sum != value {
				return fmt.Errorf("the sum of %s is %v (present: %t), expected %v", series, sum, ok, value)
			}
		}
		return nil
	})
}

func TestAgentMetricsFollowTheCluster(t *testing.T) {
	simulation.RunCluster(t, simulation.Options{Seed: 1, HostCount: 5}, func(t *testing.T, c *simulation.Cluster) {
		host := c.ListHosts()[0]
		c.RequireNoError(host.CreateVM(&evacv1.VMSpec{Name: "lobby"}))
		c.WaitUntilConverged()
		c.RequireNoError(host.MigrateVM("lobby", nil))
		waitUntilSumsEqual(c, map[string]float64{
			`evac_vms{state="running"}`: 1, "evac_guests": 1, "evac_memory_used_bytes": simulation.DefaultMemoryBytes, "evac_disk_replicas": 3,
			"evac_migration_pause_seconds_count": 1, `evac_migrations_total{result="aborted"}`: 0,
			`evac_vm_memory_bytes{vm="lobby"}`: simulation.DefaultMemoryBytes, `evac_vm_restart_required{vm="lobby"}`: 0,
			"evac_catalog_shards_led": 16, "evac_disks_short_of_copies": 0, "evac_raft_leaderless_replicas": 0,
		})
		owner := c.ListGuestHosts("lobby")[0]
		owner.Crash()
		waitUntilSumsEqual(c, map[string]float64{`evac_vms_recently_restarted{cause="host_failure"}`: 1})
		owner.Start()
		c.WaitUntilConverged()

		vm, err := host.GetVM("lobby")
		c.RequireNoError(err)
		holder := c.FindHost(vm.DiskReplicas[0].Host)
		if response := querySource(holder.GetNode().Metrics, "/readyz"); response.Code != http.StatusOK {
			t.Errorf("a healthy agent is not ready: %s", response.Body)
		}
		for _, other := range c.ListHosts() {
			other.SetReplicasStalled(true)
			defer other.SetReplicasStalled(false)
		}
		c.RequireNoError(holder.Revoke(time.Hour))
		waitUntilSumsEqual(c, map[string]float64{`evac_host_condition{condition="revoked"}`: 1, "evac_disks_short_of_copies": 1, "evac_disks_at_last_copy": 0})
		if response := querySource(holder.GetNode().Metrics, "/readyz"); response.Code != http.StatusServiceUnavailable {
			t.Errorf("an agent under notice answers /readyz with status %d", response.Code)
		}
		for _, other := range c.ListHosts() {
			c.RequireNoError(other.Revoke(time.Hour))
		}
		waitUntilSumsEqual(c, map[string]float64{"evac_disks_at_last_copy": 1})
	})
}

func TestRulesAndDocumentationMatchTheExportedMetrics(t *testing.T) {
	exposition := querySource(metrics.Gateway{GetStats: func() gateway.Stats {
		return gateway.Stats{DatagramKinds: tunnel.DatagramCounts{Sent: map[string]int64{"packet": 1}}}
	}}, "/metrics").Body.String()
	simulation.RunCluster(t, simulation.Options{Seed: 1, HostCount: 3, ConfigureNode: func(_ *simulation.Host, config *agent.NodeConfig) {
		config.Webhook = &webhook.Config{URL: "http://receiver.test/", Transport: http.NewFileTransportFS(os.DirFS(t.TempDir()))}
		config.PoolProviders = map[string]provider.Provider{"other": nil}
	}}, func(_ *testing.T, c *simulation.Cluster) {
		host := c.ListHosts()[0]
		pool := &evacv1.HostPoolSpec{Name: "main", Provider: "absent", InstanceTypes: []string{"small"}, MaxHosts: 5}
		_, err := simulation.CallAPI(host, (*apiserver.Server).PutHostPool, &evacv1.PutHostPoolRequest{Pool: pool})
		c.RequireNoError(err)
		waitUntilSumsEqual(c, map[string]float64{`evac_host_pool_max_hosts{pool="main"}`: 5, `evac_host_pool_ready_hosts{pool="main"}`: 0})
		for _, other := range c.ListHosts() {
			exposition += querySource(other.GetNode().Metrics, "/metrics").Body.String()
		}
		c.RequireNoError(host.Revoke(time.Hour))
		exposition += querySource(host.GetNode().Metrics, "/metrics").Body.String()
	})
	exposition += "evac_vms_recently_restarted evac_host_fault" // They have no series in a healthy cluster.
	findNames := func(text string) map[string]bool {
		names := map[string]bool{}
		for _, match := range regexp.MustCompile(`\b(evac_[a-z_]+?)(_bucket|_sum|_count)?\b`).FindAllStringSubmatch(text, -1) {
			names[match[1]] = true
		}
		return names
	}
	exported := findNames(exposition)
	for path, isComplete := range map[string]bool{"../../../docs/monitoring.md": true, rulePath: false, grafanaPath: false} {
		mentioned := findNames(readFile(t, path))
		for name := range mentioned {
			if !exported[name] {
				t.Errorf("%s names %s, which is not exported", path, name)
			}
		}
		for name := range exported {
			if isComplete && !mentioned[name] {
				t.Errorf("%s omits %s", path, name)
			}
		}
	}
}

func TestAlertRulesPassPromtool(t *testing.T) {
	alerttest.RunPromtool(t, "test", "rules", "../../../packaging/prometheus/alerts_test.yaml")
}
