package apiserver

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
	"evac/internal/operator/clusterstate"
	"evac/internal/operator/problems"
)

// maxListedProblemCount bounds the problems of one kind in a response. A wave has thousands.
const maxListedProblemCount = 100

// slowSurveyTime leaves a client that expects an answer within 1 s the time to receive it.
const slowSurveyTime = 900 * time.Millisecond

// GetStatus implements the API call of the same name.
func (s *Server) GetStatus(ctx context.Context, _ *evacv1.GetStatusRequest) (*evacv1.GetStatusResponse, error) {
	snapshot, err := s.Cluster.CollectSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	collectionEnd, status := time.Now(), summarizeSnapshot(snapshot)
	s.logSlowSurvey("GetStatus", snapshot.Time, snapshot.CatalogReadTime, collectionEnd)
	status.ClusterId, status.Versions = s.Authority.GetClusterID(), s.describeVersions(snapshot.Hosts)
	return status, nil
}

// logSlowSurvey takes the times at which a call that ends now began, had read the catalog, and had the answers of the hosts.
func (s *Server) logSlowSurvey(call string, startTime, catalogEnd, hostsEnd time.Time) {
	if time.Since(startTime) > slowSurveyTime {
		s.Logger.Info("a survey was slow", "call", call, "catalog", catalogEnd.Sub(startTime), "hosts", hostsEnd.Sub(catalogEnd), "computation", time.Since(hostsEnd))
	}
}

func summarizeSnapshot(snapshot *clusterstate.Snapshot) *evacv1.GetStatusResponse {
	status := &evacv1.GetStatusResponse{
		CatalogShardCount: catalog.ShardCount,
		HostCounts:        map[string]int32{}, VmCounts: map[string]int32{}, QuarantinedReplicaCounts: map[string]int32{}, ProblemCounts: map[string]int32{},
		ColocatedAntiAffinityGroups: slices.Sorted(maps.Keys(snapshot.ListColocatedGroups())),
	}
	for _, host := range snapshot.Hosts {
		addHost(status, host)
	}
	for _, shard := range snapshot.Shards {
		if shard.Err == nil {
			status.AvailableCatalogShardCount++
		}
		if snapshot.IsShardDegraded(shard) {
			status.DegradedCatalogShardCount++
		}
	}
	risks := snapshot.AssessExposedDisks()
	status.SingleCopyRiskDiskCount = int32(len(risks.ShortOfSecondCopy))
	for vm := range snapshot.ListVMs() {
		addVM(status, snapshot, vm)
		if risks.ShortOfFirstCopy[vm.Record.ID].IsAtRisk() {
			status.AtRiskDisks = append(status.AtRiskDisks, vm.Record.Spec.Name)
		}
	}
	for _, names := range [][]string{status.DegradedDisks, status.AtRiskDisks, status.ConflictedVms, status.DegradedGroups} {
		slices.Sort(names)
	}
	for _, problem := range problems.ListProblems(snapshot) {
		kind := string(problem.Kind)
		if status.ProblemCounts[kind]++; status.ProblemCounts[kind] <= maxListedProblemCount {
			status.Problems = append(status.Problems, &evacv1.Problem{
				Kind: kind, Severity: string(problem.Severity), SubjectType: string(problem.SubjectType),
				Subject: problem.Subject, Cause: problem.Cause, Remedy: problem.Remedy,
			})
		}
	}
	return status
}

func formatState(state, prefix string) string {
	return strings.ToLower(strings.TrimPrefix(state, prefix))
}

func addHost(status *evacv1.GetStatusResponse, host clusterstate.Host) {
	if host.Member.Role == membership.RoleGateway {
		if host.IsReachable {
			status.GatewayCount++
		}
		return
	}
	status.HostCounts[formatState(getHostState(host).String(), "HOST_STATE_")]++
	if count := host.Status.QuarantinedReplicaCount; count > 0 {
		status.QuarantinedReplicaCounts[host.Member.Name] = int32(count)
	}
	if host.Member.LacksNoticeSource && host.IsReachable {
		status.HostsWithoutNoticeSource = append(status.HostsWithoutNoticeSource, host.Member.Name)
	}
	status.HostConditions = append(status.HostConditions, convertConditions(host)...)
	load := host.Status.Load
	status.MemoryBytes += load.Memory.CapacityBytes
	status.MemoryUsedBytes += load.Memory.UsedBytes
	status.DiskBytes += load.DiskBytes
	status.DiskUsedBytes += load.DiskUsedBytes
}

func addVM(status *evacv1.GetStatusResponse, snapshot *clusterstate.Snapshot, vm *catalog.Summary) {
	name, completeHosts := vm.Record.Spec.Name, vm.ListCompleteHosts()
	status.VmCounts[formatState(clusterstate.GetVMState(vm, snapshot.Outages[vm.Record.ID]).String(), "VM_STATE_")]++
	if vm.Record.Conflict != "" {
		status.ConflictedVms = append(status.ConflictedVms, name)
	}
	if snapshot.IsDiskDegraded(vm) {
		status.DegradedDisks = append(status.DegradedDisks, name)
	}
	if snapshot.AreGroupsDegraded(vm) {
		status.DegradedGroups = append(status.DegradedGroups, name)
	}
	if !slices.ContainsFunc(snapshot.SelectStaying(completeHosts), func(member *membership.Member) bool { return member.OnDemand }) {
		status.SpotOnlyDiskCount++
	}
}
