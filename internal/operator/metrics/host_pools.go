package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"evac/internal/cluster/catalog/hostpool"
)

// collectHostPools sends nothing if overview is nil, as on every agent but the leading controller.
func collectHostPools(samples chan<- prometheus.Metric, overview *hostpool.Overview) {
	if overview == nil {
		return
	}
	for _, spec := range overview.Specs {
		pool, status, ledger := spec.Name, overview.Statuses[spec.Name], overview.Records.Ledgers[spec.Name]
		sendGauge(samples, "evac_host_pool_planned_hosts", "Hosts that the demand and the headroom need.", status.PlannedHostCount, "pool", pool)
		sendGauge(samples, "evac_host_pool_ready_hosts", "Hosts that answer and stay.", status.ReadyHostCount, "pool", pool)
		sendGauge(samples, "evac_host_pool_max_hosts", "The limit max_hosts.", spec.Limits.MaxHosts, "pool", pool)
		hostCount, onDemandCount := overview.Records.CountHosts(pool)
		for lifecycle, count := range map[hostpool.Lifecycle]int{hostpool.Spot: hostCount - onDemandCount, hostpool.OnDemand: onDemandCount} {
			sendGauge(samples, "evac_host_pool_instances", "Instances that count against the limits.", count, "pool", pool, "lifecycle", string(lifecycle))
		}
		sendCounter(samples, "evac_host_pool_launched_instances_total", "Instances that were launched.", ledger.LaunchedTotal, "pool", pool)
		sendCounter(samples, "evac_host_pool_failed_launches_total", "Launches that got fewer instances than requested.", ledger.FailedLaunchTotal, "pool", pool)
		sendCounter(samples, "evac_host_pool_terminated_instances_total", "Instances that were terminated or reclaimed.", ledger.TerminatedTotal, "pool", pool)
	}
}
