package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"evac/internal/disk/objectstore"
	"evac/internal/network/linksched"
)

// collectTraffic sends the use of the object store and of the links between zones.
func (a Agent) collectTraffic(samples chan<- prometheus.Metric) {
	for _, traffic := range a.Meter.GetReading().Traffic {
		labels := []string{"purpose", string(traffic.Route.Purpose), "peer_zone", traffic.Route.PeerZone}
		sendCounter(samples, "evac_peer_sent_bytes_total", "Wire bytes sent to other nodes.", traffic.SentBytes, labels...)
		sendCounter(samples, "evac_peer_received_bytes_total", "Wire bytes of bulk transfers received from other hosts.", traffic.ReceivedBytes, labels...)
	}
	checkpoints := a.Host.Disks.GetCheckpointUsage()
	sendCounter(samples, "evac_checkpoints_total", "Checkpoints that this host committed.", checkpoints.CommittedCount)
	sendGauge(samples, "evac_checkpoint_tail_bytes", "Data of local replicas that no checkpoint has.", checkpoints.TailBytes)
	sendGauge(samples, "evac_disk_replicas_backed", "Local replicas that depend on a checkpoint.", checkpoints.BackedReplicaCount)
	sendGauge(samples, "evac_disk_absent_bytes", "Data that those replicas have yet to fetch.", checkpoints.AbsentBytes)
	statistics := a.Host.Objects.GetStatistics()
	for class := range linksched.Class(linksched.ClassCount) {
		sendCounter(samples, "evac_object_store_sent_bytes_total", "Wire bytes uploaded.", statistics.WireBytes[linksched.Egress][class], "class", class.String())
		sendCounter(samples, "evac_object_store_received_bytes_total", "Wire bytes downloaded.", statistics.WireBytes[linksched.Ingress][class], "class", class.String())
	}
	for operation, count := range statistics.RequestCounts {
		sendCounter(samples, "evac_object_store_requests_total", "Requests, including retries.", count, "operation", objectstore.Operation(operation).String())
	}
	for reason, count := range map[string]int64{"throttled": statistics.ThrottledCount, "unavailable": statistics.UnavailableCount, "damaged": statistics.DamagedCount} {
		sendCounter(samples, "evac_object_store_failures_total", "Failed requests.", count, "reason", reason)
	}
}
