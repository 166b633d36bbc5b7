package blockstore

import (
	"context"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
	"evac/internal/format/wire"
)

// The record from which a forced recovery continues may be older than the copies on other hosts. See journal/recovery/outdated-survivor.md.

// buildCopyReports returns the commands that give a new generation of a disk's group the progress of the whole copies in
// statuses, so that no device can attach to an older one.
func buildCopyReports(statuses map[ids.HostID]replicastore.Status) (commands [][]byte) {
	for host, status := range statuses {
		if isWholeCopy(status) && !hasForkedHistory(status, statuses) {
			commands = append(commands, wire.Encode(diskrecord.ReportCopy(host, status.Fence, status.Progress)))
		}
	}
	return commands
}

// findLaterReplica returns an adoptable copy in statuses that is ahead of the recorded replicas.
func findLaterReplica(record diskrecord.Record, result survey, statuses map[ids.HostID]replicastore.Status) (ids.HostID, bool) {
	host, ok := findAdoptableReplica(record, statuses, replicastore.GetNextStamp(result.latest))
	return host, ok && len(result.current) > 0 && !hasForkedHistory(statuses[host], result.statuses)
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
	return s.adoptReplica(ctx, disk, record, host, status)
}
