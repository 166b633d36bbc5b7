package apiserver

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/placement"
)

// shardTimeout is how long GetStatus waits for a catalog shard before it counts it as unavailable.
const shardTimeout = 3 * time.Second

type shardReport struct {
	isAvailable bool
	voters      []ids.HostID
	entries     []catalog.Entry
}

func (s *Server) fetchShard(ctx context.Context, shard catalog.Shard) shardReport {
	ctx, cancel := context.WithTimeout(ctx, shardTimeout)
	defer cancel()
	info, err := s.Groups.GetGroupInfo(ctx, shard.GetGroup())
	if err != nil {
		return shardReport{}
	}
	entries, err := s.Catalog.ListShardEntries(ctx, shard)
	return shardReport{isAvailable: err == nil, voters: info.Voters, entries: entries}
}

// fleetHealth says which agents can be relied on.
type fleetHealth struct {
	// staying holds the reachable agents that are not leaving.
	staying map[ids.HostID]membership.Member
	// openCount counts those that also accept new replicas.
	openCount int
}

func (h fleetHealth) isShort(hosts []ids.HostID, targetCount int) bool {
	healthyCount := len(slices.DeleteFunc(slices.Clone(hosts), func(host ids.HostID) bool { return h.staying[host].ID == 0 }))
	return healthyCount < min(targetCount, h.openCount)
}

// GetStatus implements the API call of the same name.
func (s *Server) GetStatus(ctx context.Context, _ *evacv1.GetStatusRequest) (*evacv1.GetStatusResponse, error) {
	var shards [catalog.ShardCount]shardReport
	var reads sync.WaitGroup
	for shard := range catalog.Shard(catalog.ShardCount) {
		reads.Go(func() { shards[shard] = s.fetchShard(ctx, shard) })
	}
	reports, err := s.getFleet(ctx)
	reads.Wait()
	if err != nil {
		return nil, err
	}
	status := &evacv1.GetStatusResponse{
		ClusterId: s.Authority.GetClusterID(), CatalogShardCount: catalog.ShardCount,
		HostCounts: map[string]int32{}, VmCounts: map[string]int32{}, QuarantinedReplicaCounts: map[string]int32{},
		Versions: s.describeVersions(reports),
	}
	health := addHosts(status, reports)
	for _, shard := range shards {
		if !shard.isAvailable {
			continue
		}
		status.AvailableCatalogShardCount++
		if health.isShort(shard.voters, catalog.VoterCount) {
			status.DegradedCatalogShardCount++
		}
		for _, entry := range shard.entries {
			s.addVM(status, entry.Summary, health)
		}
	}
	slices.Sort(status.DegradedDisks)
	slices.Sort(status.AtRiskDisks)
	slices.Sort(status.ConflictedVms)
	slices.Sort(status.DegradedGroups)
	status.ColocatedAntiAffinityGroups = listColocatedGroups(shards[:])
	return status, nil
}

func formatState(state, prefix string) string {
	return strings.ToLower(strings.TrimPrefix(state, prefix))
}

func addHosts(status *evacv1.GetStatusResponse, reports []hostReport) fleetHealth {
	health := fleetHealth{staying: map[ids.HostID]membership.Member{}}
	for _, report := range reports {
		state := getHostState(report)
		if report.member.Role == membership.RoleGateway {
			if report.isReachable {
				status.GatewayCount++
			}
			continue
		}
		status.HostCounts[formatState(state.String(), "HOST_STATE_")]++
		if count := report.status.QuarantinedReplicaCount; count > 0 {
			status.QuarantinedReplicaCounts[report.member.Name] = int32(count)
		}
		status.HostConditions = append(status.HostConditions, convertConditions(report)...)
		load := report.status.Load
		status.MemoryBytes += load.Memory.CapacityBytes
		status.MemoryUsedBytes += load.Memory.UsedBytes
		status.DiskBytes += load.DiskBytes
		status.DiskUsedBytes += load.DiskUsedBytes
		if state == evacv1.HostState_HOST_STATE_READY {
			health.openCount++
		}
		if state == evacv1.HostState_HOST_STATE_READY || state == evacv1.HostState_HOST_STATE_CORDONED || state == evacv1.HostState_HOST_STATE_DEGRADED && !report.member.Leaving {
			health.staying[report.member.ID] = report.member
		}
	}
	return health
}

func (s *Server) addVM(status *evacv1.GetStatusResponse, summary catalog.Summary, health fleetHealth) {
	name, completeHosts := summary.Record.Spec.Name, summary.ListCompleteHosts()
	status.VmCounts[formatState(getVMState(summary).String(), "VM_STATE_")]++
	if summary.Record.Conflict != "" {
		status.ConflictedVms = append(status.ConflictedVms, name)
	}
	if health.isShort(completeHosts, placement.DiskReplicaCount) {
		status.DegradedDisks = append(status.DegradedDisks, name)
	}
	if groupSize, _ := s.Provisioner.GetGroupSize(); !summary.GroupsConverged || health.isShort(summary.Voters, groupSize) {
		status.DegradedGroups = append(status.DegradedGroups, name)
	}
	if !slices.ContainsFunc(completeHosts, func(host ids.HostID) bool { return health.staying[host].OnDemand }) {
		status.SpotOnlyDiskCount++
		spotHosts := slices.DeleteFunc(slices.Clone(completeHosts), func(host ids.HostID) bool {
			member, _ := s.Members.GetMember(host)
			return member.OnDemand // It is leaving or does not answer.
		})
		if _, isAtRisk := placement.AssessDiskRisk(s.Members, spotHosts, summary.Record.Spec.DiskBytes); isAtRisk {
			status.AtRiskDisks = append(status.AtRiskDisks, name)
		}
	}
}
