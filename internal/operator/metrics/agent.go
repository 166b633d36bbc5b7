package metrics

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"evac/internal/cluster/catalog"
	"evac/internal/control/hostcontrol"
	"evac/internal/control/poolcontrol"
	"evac/internal/network/linksched"
	"evac/internal/operator/cost"
	"evac/internal/operator/problems"
	"evac/internal/operator/webhook"
	"evac/internal/route/overlay"
)

const (
	// An agent is ready if one of probeShardCount catalog shards answers, so that the outage of a
	// single shard makes no agent unready.
	probeShardCount = 3
	probeTimeout    = 300 * time.Millisecond
)

// Agent is the Source of an agent.
type Agent struct {
	Host       *hostcontrol.Controller
	Migrations *Migrations
	Problems   *problems.Summarizer
	Meter      *cost.Meter
	// Overlay, Webhook and Pools may be nil.
	Pools   *poolcontrol.Controller
	Overlay *overlay.Endpoint
	Webhook *webhook.Sender
}

// CheckReady implements Source.
func (a Agent) CheckReady(ctx context.Context) (err error) {
	if a.Host.GetState().IsLeaving() {
		return errors.New("the host is draining or under notice")
	}
	for offset := range catalog.Shard(probeShardCount) {
		shard := (catalog.GetShard(a.Host.Name) + offset) % catalog.ShardCount
		probeCtx, cancel := context.WithTimeout(ctx, probeTimeout)
		_, err = a.Host.Groups.GetGroupInfo(probeCtx, shard.GetGroup())
		cancel()
		if err == nil {
			return nil
		}
	}
	return fmt.Errorf("the catalog does not answer: %w", err)
}

// Collect implements Source.
func (a Agent) Collect(samples chan<- prometheus.Metric) {
	a.collectHost(samples)
	a.collectVMs(samples)
	a.collectCounters(samples)
	a.collectTraffic(samples)
	a.collectRaft(samples)
	a.collectCluster(samples)
	collectHostPools(samples, a.Pools.GetOverview())
	a.Migrations.collectSamples(samples)
}

func (a Agent) collectHost(samples chan<- prometheus.Metric) {
	var request hostcontrol.StatusRequest
	if a.Host.GetState().Deadline.IsZero() {
		request.Notice = a.Host.ExpectedNotice
	}
	status := a.Host.GetStatus(request)
	var unplacedBytes int64
	for _, memoryBytes := range status.UnplacedVMs {
		unplacedBytes += memoryBytes
	}
	member, _ := a.Host.Members.GetMember(a.Host.Transport.GetHost())
	lifecycle, load := "spot", status.Load
	if member.OnDemand {
		lifecycle = "on-demand"
	}
	sendGauge(samples, "evac_host_info", "Constant 1.", 1, "host", member.Name, "zone", member.Zone, "lifecycle", lifecycle)
	for condition, isSet := range map[string]bool{
		"cordoned": status.Cordoned, "draining": status.Draining, "revoked": status.Revoked, "released": status.Released, "degraded": load.Host.IsDegraded,
	} {
		sendFlag(samples, "evac_host_condition", "1 if the condition holds.", isSet, "condition", condition)
	}
	for _, condition := range status.Conditions {
		sendGauge(samples, "evac_host_fault", "1 for each thing that the host cannot do.", 1, "kind", condition.Kind.String(), "response", condition.Severity.String())
	}
	if status.Revoked {
		sendGauge(samples, "evac_host_deadline_seconds", "Time until the revocation deadline. Absent without a notice.", status.TimeToDeadline.Seconds())
	}
	sendGauge(samples, "evac_evacuation_projected_seconds", "Time that moving all guests would take.", status.ProjectedTime.Seconds())
	sendGauge(samples, "evac_evacuation_slack_seconds", "The remaining notice, or else the expected one, minus the projected time.", status.Slack.Seconds())
	sendGauge(samples, "evac_evacuation_vms_at_risk", "Guests that would not be moved within that notice.", len(status.VMsAtRisk))
	sendGauge(samples, "evac_evacuation_vms_to_suspend", "Those of the guests at risk that would be suspended instead of restarted.", len(status.SelectSuspendable(status.VMsAtRisk)))
	sendGauge(samples, "evac_saved_states", "Suspended VMs whose memory the host stores.", len(status.SavedStates))
	sendGauge(samples, "evac_evacuation_unplaced_bytes", "Memory of guests that must leave and fit on no other host.", unplacedBytes)
	sendGauge(samples, "evac_guests", "Guest processes, including paused and arriving ones.", status.VMCount)
	sendGauge(samples, "evac_memory_capacity_bytes", "Memory for guests.", load.Memory.CapacityBytes)
	sendGauge(samples, "evac_memory_used_bytes", "Memory of guests and reservations.", load.Memory.UsedBytes)
	sendGauge(samples, "evac_memory_standby_bytes", "Otherwise idle memory that holds standby copies.", load.Memory.CachedBytes)
	sendGauge(samples, "evac_memory_reserve_bytes", "Memory that only displaced VMs may use.", load.Memory.ReserveBytes)
	sendGauge(samples, "evac_cpu_capacity", "Virtual CPUs that new VMs may fill.", load.Memory.CPU.Capacity)
	sendGauge(samples, "evac_cpu_used", "Virtual CPUs of guests and reservations.", load.Memory.CPU.UsedCount)
	sendGauge(samples, "evac_disk_capacity_bytes", "Space for disk replicas and standby files.", load.DiskBytes)
	sendGauge(samples, "evac_disk_used_bytes", "Replicas at their full size, and standby files.", load.DiskUsedBytes)
	sendGauge(samples, "evac_disk_replicas", "Disk replicas on this host.", status.DiskReplicaCount)
	sendGauge(samples, "evac_disk_replicas_quarantined", "Disk replicas on this host that are kept but not served.", status.QuarantinedReplicaCount)
	sendGauge(samples, "evac_link_rate_bytes_per_second", "Measured rate of the link.", load.LinkBytesPerSecond)
	migrationCounts := map[string]int{"incoming": 0, "outgoing": 0}
	for _, migration := range status.Migrations {
		if migration.Source.Host == member.ID {
			migrationCounts["outgoing"]++
		} else {
			migrationCounts["incoming"]++
		}
	}
	for direction, count := range migrationCounts {
		sendGauge(samples, "evac_migrations_in_flight", "Running migrations.", count, "direction", direction)
	}
}

func (a Agent) collectCounters(samples chan<- prometheus.Metric) {
	link, usage := a.Host.Transport.GetScheduler(), a.Host.Disks.GetUsage()
	for class := range linksched.Class(linksched.ClassCount) {
		sendCounter(samples, "evac_link_sent_bytes_total", "Wire bytes sent.", link.GetSentBytes(class), "class", class.String())
		sendCounter(samples, "evac_link_received_bytes_total", "Wire bytes received.", link.GetReceivedBytes(class), "class", class.String())
	}
	sendStaleRejections(samples, "disk_write", usage.StaleWritesRejected)
	sendGauge(samples, "evac_disk_damaged_extents", "Extents of local replicas that wait for a repair.", usage.DamagedExtents)
	sendCounter(samples, "evac_disk_damaged_extents_found_total", "Extents of local replicas in which damage was found.", usage.DamagedExtentsFound)
	sendCounter(samples, "evac_disk_corrupt_blocks_repaired_total", "Blocks that failed their checksum and were restored.", usage.CorruptBlocksRepaired)
	if a.Overlay != nil {
		stats := a.Overlay.GetStats()
		for reason, count := range map[string]int64{
			"hold_overflow": stats.HoldOverflowPackets, "unroutable": stats.UnroutablePackets, "invalid_packet": stats.InvalidPackets,
			"invalid_datagram": stats.InvalidDatagrams, "send_failure": stats.SendFailures,
		} {
			sendDroppedPackets(samples, reason, count)
		}
	}
	if a.Webhook != nil {
		stats := a.Webhook.GetStats()
		sendGauge(samples, "evac_webhook_pending_events", "Undelivered events of the catalog shards that this agent leads.", stats.PendingEventCount)
		sendCounter(samples, "evac_webhook_delivered_events_total", "Events that the receiver acknowledged.", stats.DeliveredEventCount)
		sendCounter(samples, "evac_webhook_dropped_events_total", "Events that expired before their delivery.", stats.DroppedEventCount)
		sendCounter(samples, "evac_webhook_failures_total", "Failed delivery attempts.", stats.FailureCount)
	}
}

func (a Agent) collectRaft(samples chan<- prometheus.Metric) {
	stats := a.Host.Groups.GetStats()
	sendGauge(samples, "evac_raft_replicas", "Raft replicas on this host.", stats.ReplicaCount)
	sendGauge(samples, "evac_raft_leaders", "Raft groups that this host leads.", stats.LeaderCount)
	sendGauge(samples, "evac_raft_halted_replicas", "Replicas that wait at an entry that this release cannot apply.", stats.HaltedCount)
	sendCounter(samples, "evac_raft_messages_sent_total", "Messages between replicas.", stats.MessagesSent)
	sendCounter(samples, "evac_raft_elections_total", "Elections that local replicas won.", stats.ElectionCount)
	sendCounter(samples, "evac_raft_disabled_replicas_total", "Replicas that were disabled by a broken invariant.", stats.DisabledCount)
	latency := stats.CommitLatency
	description := prometheus.NewDesc("evac_raft_commit_seconds", "Time from a proposal's arrival at the leader until it is applied.", nil, nil)
	samples <- prometheus.MustNewConstHistogram(description, latency.Count, latency.SumSeconds, latency.Buckets)
}
