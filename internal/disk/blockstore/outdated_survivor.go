package blockstore

import (
	"context"
	"maps"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
	"evac/internal/format/wire"
)

// The record from which a forced recovery continues may be older than the copies on other hosts. See journal/recovery/outdated-survivor.md.

// BuildRecoveryCommands returns the commands that precede a new generation of the group of disk. They carry the progress
// of the replicas on all agents, so that no device can attach to an older one.
func (s *Store) BuildRecoveryCommands(ctx context.Context, disk ids.VMID) [][]byte {
	commands := [][]byte{wire.Encode(diskrecord.SuspendCheckpoints(time.Now()))}
	statuses := s.fetchStatuses(ctx, disk, membership.ListAgents(s.config.Members))
	ordered := maps.Clone(statuses)
	maps.DeleteFunc(ordered, func(_ ids.HostID, status replicastore.Status) bool { return hasForkedHistory(status, statuses) })
	for host, status := range ordered {
		if isWholeCopy(status) {
			commands = append(commands, wire.Encode(diskrecord.ReportCopy(host, status.Fence, status.Progress)))
		}
	}
	if command, ok := s.buildAdoptionCommand(ctx, disk, statuses); ok {
		commands = append(commands, wire.Encode(command))
	}
	return append(commands, wire.Encode(diskrecord.ReportAcknowledged(getCommittedStamp(ordered))))
}

// FetchLargestSize returns the largest size of a replica of disk on any agent, or zero.
func (s *Store) FetchLargestSize(ctx context.Context, disk ids.VMID) int64 {
	return getLargestSize(0, s.fetchStatuses(ctx, disk, membership.ListAgents(s.config.Members)))
}

// findLaterReplica returns an adoptable copy that is ahead of the recorded replicas, unless one of those is trusted.
func (s *Store) findLaterReplica(ctx context.Context, disk ids.VMID, record diskrecord.Record, result survey) (ids.HostID, bool) {
	if len(result.trusted) > 0 || len(result.current) == 0 {
		return 0, false
	}
	host, ok := s.findAdoptableReplica(ctx, disk, record, replicastore.GetNextStamp(result.latest))
	if !ok {
		return 0, false
	}
	status, hasAnswered := s.fetchStatuses(ctx, disk, []ids.HostID{host})[host]
	return host, hasAnswered && !hasForkedHistory(status, result.statuses)
}

// hasForkedHistory reports whether status and one of others each have an acknowledged batch that is not on the other's
// chain, as after independent recoveries. Their stamps then do not tell which is later.
func hasForkedHistory(status replicastore.Status, others map[ids.HostID]replicastore.Status) bool {
	for _, other := range others {
		if common, isRelated := status.FindCommonStamp(other.Lineage, other.Progress); isRelated && common.IsBefore(status.Acknowledged) && common.IsBefore(other.Acknowledged) {
			return true
		}
	}
	return false
}

// trustAndAdoptReplica verifies the copy on host first. Beside an outdated member, it would otherwise be invalid for predating its addition.
func (s *Store) trustAndAdoptReplica(ctx context.Context, disk ids.VMID, record diskrecord.Record, host ids.HostID) error {
	status, err := callHost(ctx, s, sealMethod, host, sealRequest{Disk: disk})
	if err == nil && !isWholeCopy(status) {
		return diskrecord.ErrVersionMismatch // A resync has begun since the choice of host.
	}
	if err == nil {
		_, err = callHost(ctx, s, verifyMethod, host, verifyRequest{Disk: disk, Generation: status.Generation, Version: record.GetVersion()})
	}
	if err != nil {
		return err
	}
	return s.adoptReplica(ctx, disk, record, host)
}
