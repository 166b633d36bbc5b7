package metrics

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/operator/clusterstate"
	"evac/internal/operator/problems"
)

// recentRestartWindow is how long a restart counts in evac_vms_recently_restarted.
const recentRestartWindow = 10 * time.Minute

// stateLabels holds the label of evac_vms for each state that is counted.
var stateLabels = map[evacv1.VMState]string{
	evacv1.VMState_VM_STATE_PENDING: "pending", evacv1.VMState_VM_STATE_STARTING: "starting", evacv1.VMState_VM_STATE_SUSPENDED: "suspended",
	evacv1.VMState_VM_STATE_RUNNING: "running", evacv1.VMState_VM_STATE_MIGRATING: "running",
	evacv1.VMState_VM_STATE_STOPPING: "stopped", evacv1.VMState_VM_STATE_STOPPED: "stopped",
}

// groupCounts is one agent's share of the cluster's VMs and disks: those whose groups it leads and, on the
// coordinator of the problems, those whose groups have no leader.
type groupCounts struct {
	vms                                                         map[string]int
	restarts                                                    map[vmrecord.Cause]int
	shortDisks, singleCopyDisks, laggingDiskReplicas, lostDisks int
	ledCatalogShards, leaderlessRaftReplicas                    int
}

func (c *groupCounts) addVM(record vmrecord.Record, outageReason string) {
	if label, isCounted := stateLabels[clusterstate.GetVMState(&catalog.Summary{Record: record}, clusterstate.Outage{Reason: outageReason})]; isCounted {
		c.vms[label]++
		if cause, isRecent := findRecentRestart(record); isRecent {
			c.restarts[cause]++
		}
	}
}

func (c *groupCounts) addDisk(isLost bool, copyCount int) {
	if isLost {
		c.lostDisks++
	} else if copyCount < placement.DiskReplicaCount {
		if c.shortDisks++; copyCount <= 1 {
			c.singleCopyDisks++
		}
	}
}

func (c *groupCounts) addLeaderlessGroups(snapshot *clusterstate.Snapshot) {
	for _, shard := range snapshot.Shards {
		for index := range shard.Entries {
			vm := &shard.Entries[index]
			outage := snapshot.Outages[vm.Record.ID]
			if slices.Contains(outage.LeaderlessGroups, ids.KindVM) {
				c.addVM(vm.Record, outage.Reason)
			}
			if slices.Contains(outage.LeaderlessGroups, ids.KindDisk) {
				c.addDisk(vm.DiskLost || outage.IsDiskGone, snapshot.CountStaying(vm.ListCompleteHosts()))
			}
		}
	}
}

func (a Agent) countLedGroups() *groupCounts {
	counts := &groupCounts{vms: map[string]int{}, restarts: map[vmrecord.Cause]int{}}
	for _, label := range stateLabels {
		counts.vms[label] = 0
	}
	for _, info := range a.Host.Groups.ListLocalGroups() {
		switch vm := ids.VMID(info.Group.Key); {
		case info.Leader == 0:
			counts.leaderlessRaftReplicas++
		case !info.IsLeader:
		case info.Group.Kind == ids.KindCatalog:
			counts.ledCatalogShards++
		case info.Group.Kind == ids.KindVM:
			if record, _, exists := vmrecord.Type.GetLocal(a.Host.Groups, vm); exists {
				counts.addVM(record, "")
			}
		case info.Group.Kind == ids.KindDisk:
			if record, _, exists := diskrecord.Type.GetLocal(a.Host.Groups, vm); exists && !record.Deleted {
				counts.laggingDiskReplicas += len(record.ListLaggingHosts())
				counts.addDisk(record.Lost, len(slices.DeleteFunc(record.ListCompleteHosts(), func(host ids.HostID) bool {
					return !hoststate.GetGossipedState(a.Host.Members, host).IsStayingAgent()
				})))
			}
		}
	}
	return counts
}

// collectCluster sends the metrics that describe the cluster instead of this host.
func (a Agent) collectCluster(samples chan<- prometheus.Metric) {
	summary, snapshot, err := a.Problems.GetSummary(context.Background())
	if err == nil {
		sendGauge(samples, "evac_problems_age_seconds", "Age of evac_problems. Both are absent while the list cannot be obtained.", summary.Age.Seconds())
		for _, definition := range problems.Definitions {
			sendGauge(samples, "evac_problems", "Problems of the whole cluster, as in evac status.", summary.Counts[definition.Kind],
				"kind", string(definition.Kind), "severity", string(definition.Severity))
		}
	}
	counts := a.countLedGroups()
	if snapshot != nil {
		counts.addLeaderlessGroups(snapshot)
	}
	for state, count := range counts.vms {
		sendGauge(samples, "evac_vms", "This agent's share of the cluster's VMs.", count, "state", state)
	}
	for cause, count := range counts.restarts {
		sendGauge(samples, "evac_vms_recently_restarted", "Of those VMs, the ones that lost their memory within 10 minutes.", count, "cause", string(cause))
	}
	sendGauge(samples, "evac_disks_short_of_copies", "This agent's share of the disks with too few complete replicas on hosts that are not leaving.", counts.shortDisks)
	sendGauge(samples, "evac_disks_at_last_copy", "Of those disks, the ones with at most one such replica.", counts.singleCopyDisks)
	sendGauge(samples, "evac_disk_replicas_lagging", "This agent's share of the disk replicas that cannot keep up with the writes.", counts.laggingDiskReplicas)
	sendGauge(samples, "evac_disks_lost", "This agent's share of the disks without a current replica.", counts.lostDisks)
	sendGauge(samples, "evac_catalog_shards_led", "Catalog shards that this agent leads.", counts.ledCatalogShards)
	sendGauge(samples, "evac_raft_leaderless_replicas", "Local replicas that know no leader.", counts.leaderlessRaftReplicas)
}

func findRecentRestart(record vmrecord.Record) (vmrecord.Cause, bool) {
	for _, event := range slices.Backward(record.Events) {
		if event.Type == vmrecord.EventRestarted {
			return event.Cause, time.Since(event.Time) < recentRestartWindow
		}
	}
	return "", false
}
