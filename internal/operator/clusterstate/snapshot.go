package clusterstate

import (
	"errors"
	"iter"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/placement"
	"evac/internal/network/pki"
)

// Snapshot is the cluster as the agent named Observer saw it from Time on. It had all Shards at CatalogReadTime.
type Snapshot struct {
	Observer              string
	Time, CatalogReadTime time.Time
	Members               membership.Directory
	GroupSize             int
	Hosts                 []Host
	Shards                [catalog.ShardCount]Shard
	Outages               map[ids.VMID]Outage
	Tokens                []pki.Token
	AddressPools          addresspool.Set
	HostPools             hostpool.Overview
	// MissingVMs are those that a recovery has reported, and no operator has dismissed. Some may be listed again.
	MissingVMs catalog.MissingVMs
	// HasObjectStore and IsDiskRiskAccepted are the settings that the observer knows.
	HasObjectStore, IsDiskRiskAccepted bool
	// HasSilentAgent is set if an agent that gossip lists, and that other hosts may thus reach, missed a call.
	HasSilentAgent bool
	// ReadyCount counts the agents that accept new VMs and replicas without restriction.
	ReadyCount int

	stayingCount int
	hostsByID    map[ids.HostID]*Host
	diskRisks    *DiskRisks
}

// SetHosts sets Hosts and what follows from them. It may be called once.
func (s *Snapshot) SetHosts(hosts []Host) {
	s.Hosts, s.hostsByID = hosts, make(map[ids.HostID]*Host, len(hosts))
	for index, host := range hosts {
		if s.hostsByID[host.Member.ID] = &hosts[index]; host.IsStaying() && !host.Status.Cordoned && !host.Status.Load.Host.IsDegraded {
			s.ReadyCount++
		}
		if host.IsStaying() {
			s.stayingCount++
		}
		if host.Member.Role == membership.RoleAgent && host.Member.Alive && !host.IsReachable {
			s.HasSilentAgent = true
		}
	}
}

// ListVMs yields the entries of the catalog shards that are available or only have a late leader. Nothing updates those of the
// other shards, so it yields only the ones that have an outage.
func (s *Snapshot) ListVMs() iter.Seq[*catalog.Summary] {
	return func(yield func(*catalog.Summary) bool) {
		for _, shard := range s.Shards {
			isUpdated := shard.Err == nil || errors.Is(shard.Err, ErrLateLeader)
			for index := range shard.Entries {
				if vm := &shard.Entries[index].Summary; (isUpdated || s.Outages[vm.Record.ID].Reason != "") && !yield(vm) {
					return
				}
			}
		}
	}
}

// SelectStaying returns those of hosts that answer and are not leaving.
func (s *Snapshot) SelectStaying(hosts []ids.HostID) []*membership.Member {
	members := make([]*membership.Member, 0, len(hosts))
	for _, id := range hosts {
		if host := s.hostsByID[id]; host != nil && host.IsStaying() {
			members = append(members, &host.Member)
		}
	}
	return members
}

// CountStaying returns the length of SelectStaying.
func (s *Snapshot) CountStaying(hosts []ids.HostID) (count int) {
	for _, id := range hosts {
		if host := s.hostsByID[id]; host != nil && host.IsStaying() {
			count++
		}
	}
	return count
}

// SelectSilent returns those of hosts that do not answer.
func (s *Snapshot) SelectSilent(hosts []ids.HostID) []ids.HostID {
	return slices.DeleteFunc(slices.Clone(hosts), func(id ids.HostID) bool { return s.hostsByID[id] != nil && s.hostsByID[id].IsReachable })
}

// isShort reports whether fewer of hosts are staying than both targetCount and the size of the fleet allow. Three or
// four ready hosts are a complete fleet with smaller groups. Fewer are not, so they lower no target.
func (s *Snapshot) isShort(hosts []ids.HostID, targetCount int) bool {
	fleetSize := s.ReadyCount
	if fleetSize < placement.DiskReplicaCount {
		fleetSize = max(s.stayingCount, placement.DiskReplicaCount)
	}
	return s.CountStaying(hosts) < min(targetCount, fleetSize)
}

// isVoterChangeDue reports whether voters are too few, or include silent hosts that raise the quorum.
func (s *Snapshot) isVoterChangeDue(voters []ids.HostID, targetCount int) bool {
	answeringCount := len(voters) - len(s.SelectSilent(voters))
	return s.isShort(voters, targetCount) || len(voters)/2 > answeringCount/2
}

// IsDiskDegraded reports whether a repair of the VM's disk is due.
func (s *Snapshot) IsDiskDegraded(vm *catalog.Summary) bool {
	return s.isShort(vm.ListFullHosts(), placement.DiskReplicaCount)
}

// AreGroupsDegraded reports whether a change of the VM's voters is due or in progress.
func (s *Snapshot) AreGroupsDegraded(vm *catalog.Summary) bool {
	return !vm.GroupsConverged || s.isVoterChangeDue(vm.Voters, s.GroupSize)
}

// IsShardDegraded reports whether shard is available and a change of its voters is due.
func (s *Snapshot) IsShardDegraded(shard Shard) bool {
	return shard.Err == nil && s.isVoterChangeDue(shard.Voters, catalog.VoterCount)
}

// ListColocatedGroups returns, for each anti-affinity group that has two VMs on one host, that host's name.
func (s *Snapshot) ListColocatedGroups() map[string]string {
	type groupOnHost struct {
		group string
		host  ids.HostID
	}
	seen, colocated := map[groupOnHost]bool{}, map[string]string{}
	for vm := range s.ListVMs() {
		key := groupOnHost{vm.Record.Spec.AntiAffinityGroup, vm.Record.Owner.Host}
		if key.group != "" && key.host != 0 && seen[key] {
			colocated[key.group] = vm.Record.Owner.Name
		}
		seen[key] = true
	}
	return colocated
}
