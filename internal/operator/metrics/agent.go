package metrics

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/control/hostcontrol"
	"evac/internal/network/linksched"
	"evac/internal/operator/webhook"
	"evac/internal/route/overlay"
)

const (
	// An agent is ready if one of probeShardCount catalog shards answers, so that the outage of a
	// single shard makes no agent unready.
	probeShardCount = 3
	probeTimeout    = 300 * time.Millisecond
	// recentRestartWindow is how long a restart counts in evac_vms_recently_restarted.
	recentRestartWindow = 10 * time.Minute
)

// Agent is the Source of an agent.
type Agent struct {
	Host       *hostcontrol.Controller
	Migrations *Migrations
	// Overlay and Webhook may be nil.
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
	a.collectCounters(samples)
	a.collectRaft(samples)
	a.collectLedGroups(samples)
	a.Migrations.collectSamples(samples)
}

func (a Agent) collectHost(samples chan<- prometheus.Metric) {
	status := a.Host.GetStatus(hostcontrol.StatusRequest{Notice: a.Host.ExpectedNotice})
	member, _ := a.Host.Members.GetMember(a.Host.Transport.GetHost())
	lifecycle, load := "spot", status.Load
	if member.OnDemand {
		lifecycle = "on-demand"
	}
	sendGauge(samples, "evac_host_info", "Constant 1.", 1, "host", member.Name, "zone", member.Zone, "lifecycle", lifecycle)
	for condition, isSet := range map[string]bool{"cordoned": status.Cordoned, "draining": status.Draining, "revoked": status.Revoked, "released": status.Released} {
		sendFlag(samples, "evac_host_condition", "1 if the condition holds.", isSet, "condition", condition)
	}
	if status.Revoked {
		sendGauge(samples, "evac_host_deadline_seconds", "Time until the revocation deadline. Absent without a notice.", status.TimeToDeadline.Seconds())
	}
	sendGauge(samples, "evac_evacuation_projected_seconds", "Time that moving all guests would take.", status.ProjectedTime.Seconds())
	sendGauge(samples, "evac_evacuation_slack_seconds", "Expected notice, or the remaining one if it is shorter, minus the projected time.", status.Slack.Seconds())
	sendGauge(samples, "evac_evacuation_vms_at_risk", "Guests that would not be moved within that notice.", len(status.VMsAtRisk))
	sendGauge(samples, "evac_evacuation_unplaced_bytes", "Memory of guests that must leave and fit on no other host.", load.UnplacedBytes)
	sendGauge(samples, "evac_guests", "Guest processes, including paused and arriving ones.", status.VMCount)
	sendGauge(samples, "evac_memory_capacity_bytes", "Memory for guests.", load.Memory.CapacityBytes)
	sendGauge(samples, "evac_memory_used_bytes", "Memory of guests and reservations.", load.Memory.UsedBytes)
	sendGauge(samples, "evac_memory_reserve_bytes", "Memory that only displaced VMs may use.", load.Memory.ReserveBytes)
	sendGauge(samples, "evac_disk_capacity_bytes", "Space for disk replicas and standby files.", load.DiskBytes)
	sendGauge(samples, "evac_disk_used_bytes", "Replicas at their full size, and standby files.", load.DiskUsedBytes)
	sendGauge(samples, "evac_disk_replicas", "Disk replicas on this host.", status.DiskReplicaCount)
	sendGauge(samples, "evac_disk_replicas_quarantined", "Disk replicas on this host that no record names.", status.QuarantinedReplicaCount)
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

// collectLedGroups counts each VM and disk on the leader of its group, so that the sum over all
// agents is the count of the cluster.
func (a Agent) collectLedGroups(samples chan<- prometheus.Metric) {
	isStaying := map[ids.HostID]bool{}
	for _, member := range a.Host.Members.ListMembers() {
		isStaying[member.ID] = member.Role == membership.RoleAgent && !member.Leaving
	}
	vmCounts := map[string]int{"pending": 0, "starting": 0, "running": 0, "stopped": 0}
	restartCounts := map[vmrecord.Cause]int{}
	var leaderlessCount, catalogCount, shortCount, singleCopyCount, lostCount int
	for _, info := range a.Host.Groups.ListLocalGroups() {
		switch vm := ids.VMID(info.Group.Key); {
		case info.Leader == 0:
			leaderlessCount++
		case !info.IsLeader:
		case info.Group.Kind == ids.KindCatalog:
			catalogCount++
		case info.Group.Kind == ids.KindVM:
			if record, _, ok := vmrecord.Type.GetLocal(a.Host.Groups, vm); ok && record.Intent != vmrecord.IntentDeleted {
				vmCounts[classifyVM(record)]++
				if cause, ok := findRecentRestart(record); ok {
					restartCounts[cause]++
				}
			}
		case info.Group.Kind == ids.KindDisk:
			record, _, ok := diskrecord.Type.GetLocal(a.Host.Groups, vm)
			copyCount := len(slices.DeleteFunc(record.ListCompleteHosts(), func(host ids.HostID) bool { return !isStaying[host] }))
			if record.Lost {
				lostCount++
			} else if ok && !record.Deleted && copyCount < placement.DiskReplicaCount {
				if shortCount++; copyCount <= 1 {
					singleCopyCount++
				}
			}
		}
	}
	for state, count := range vmCounts {
		sendGauge(samples, "evac_vms", "VMs whose group this agent leads.", count, "state", state)
	}
	for cause, count := range restartCounts {
		sendGauge(samples, "evac_vms_recently_restarted", "Of those VMs, the ones that lost their memory within 10 minutes.", count, "cause", string(cause))
	}
	sendGauge(samples, "evac_disks_short_of_copies", "Led disks with too few complete replicas on hosts that are not leaving.", shortCount)
	sendGauge(samples, "evac_disks_at_last_copy", "Of those disks, the ones with at most one such replica.", singleCopyCount)
	sendGauge(samples, "evac_disks_lost", "Led disks without a current replica.", lostCount)
	sendGauge(samples, "evac_catalog_shards_led", "Catalog shards that this agent leads.", catalogCount)
	sendGauge(samples, "evac_raft_leaderless_replicas", "Local replicas that know no leader.", leaderlessCount)
}

func classifyVM(record vmrecord.Record) string {
	switch {
	case record.Intent == vmrecord.IntentStopped:
		return "stopped"
	case !record.HasOwner():
		return "pending"
	case !record.Booted:
		return "starting"
	}
	return "running"
}

func findRecentRestart(record vmrecord.Record) (vmrecord.Cause, bool) {
	for _, event := range slices.Backward(record.Events) {
		if event.Type == vmrecord.EventRestarted {
			return event.Cause, time.Since(event.Time) < recentRestartWindow
		}
	}
	return "", false
}
