package apiserver

import (
	"google.golang.org/protobuf/types/known/timestamppb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/clusterversion"
	"evac/internal/operator/clusterstate"
)

// describeVersions reports the cluster version, the progress of an upgrade and the hosts that need one.
func (s *Server) describeVersions(reports []clusterstate.Host) *evacv1.VersionStatus {
	state := clusterversion.GetState(s.Catalog)
	status := &evacv1.VersionStatus{ClusterVersion: uint32(state.Current), NextClusterVersion: uint32(state.Next)}
	if state.Next != 0 {
		status.RaiseTime = timestamppb.New(state.RaiseTime)
	}
	latest := state.Current
	for _, report := range reports {
		latest = max(latest, report.Member.Versions.Max)
	}
	for _, report := range reports {
		if report.Member.Alive && report.Member.Versions.Max < latest {
			status.OutdatedHosts = append(status.OutdatedHosts, report.Member.Name)
		}
		if report.Status.HaltedReplicaCount > 0 {
			status.HaltedHosts = append(status.HaltedHosts, report.Member.Name)
		}
	}
	for _, member := range s.Members.ListRefusedMembers() {
		status.RefusedHosts = append(status.RefusedHosts, member.Name)
	}
	return status
}
