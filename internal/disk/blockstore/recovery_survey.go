package blockstore

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskcopy"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// This file describes the replicas of a disk to package recovery.

// requiredHostTimeout bounds the wait for a host whose copy the plan of a recovery rests on.
const requiredHostTimeout = 15 * time.Second

var describeMethod = transport.Method[ids.VMID, hostDescription]{Name: "disk.describe", Class: linksched.ClassControl}

// hostDescription is what one agent has of a disk.
type hostDescription struct {
	// Status is nil without a replica, and Record without a replica of the disk's group.
	Status         *replicastore.Status `cbor:"1,keyasint,omitempty"`
	Record         *diskrecord.Record   `cbor:"2,keyasint,omitempty"`
	NeedsSalvage   bool                 `cbor:"3,keyasint,omitempty"`
	HasObjectStore bool                 `cbor:"4,keyasint,omitempty"`
}

func (s *Store) handleDescribe(ctx context.Context, _ ids.HostID, disk ids.VMID) (hostDescription, error) {
	description := hostDescription{NeedsSalvage: slices.Contains(s.engine.ListUnservedDisks(), disk), HasObjectStore: s.HasObjectStore()}
	if record, _, hasGroup := diskrecord.Type.GetLocal(s.config.Groups, disk); hasGroup {
		description.Record = &record
	}
	status, err := s.handleSeal(ctx, s.host, sealRequest{Disk: disk})
	if err == nil {
		description.Status = &status
	} else if !errors.Is(err, replicastore.ErrNotFound) && !description.NeedsSalvage {
		return description, err
	}
	return description, nil
}

// SurveyCopies implements recovery.Disks.
func (s *Store) SurveyCopies(ctx context.Context, disk ids.VMID, agents []ids.HostID) (survey diskcopy.Survey) {
	record, err := s.readRecord(ctx, disk)
	isCommitted, statuses := err == nil, map[ids.HostID]replicastore.Status{}
	descriptions := fetchResponses(ctx, s, describeMethod, agents, disk)
	for _, host := range agents {
		description, hasAnswered := descriptions[host]
		if !hasAnswered {
			survey.SilentHosts = append(survey.SilentHosts, host)
		}
		if description.NeedsSalvage {
			survey.SalvageHosts = append(survey.SalvageHosts, host)
		}
		if description.Status != nil {
			statuses[host] = *description.Status
		}
		if local := description.Record; local != nil && !isCommitted && local.IsLaterThan(record) {
			record = *local
		}
		survey.HasObjectStore = survey.HasObjectStore || description.HasObjectStore
	}
	survey.HasRecord, survey.Checkpoints = record.SetVersion > 0, record.Checkpoints
	survey.Epoch, survey.Acknowledged = max(record.Epoch, record.Recovery.Epoch), record.Acknowledged
	survey.IsUsable = isCommitted && !record.Lost && len(s.surveyReplicas(ctx, disk, record, diskrecord.Version{}).trusted) > 0
	for _, host := range slices.Sorted(maps.Keys(statuses)) {
		if status := statuses[host]; !status.Rebuilding || isWritten(status) {
			report := describeReplica(host, status)
			report.IsForked = slices.Contains(record.ForkedHosts, host)
			report.IsStale = survey.HasRecord && isStaleReplica(record, statuses, host)
			survey.Replicas = append(survey.Replicas, report)
		}
	}
	return survey
}

// describeReplica omits what only the record knows.
func describeReplica(host ids.HostID, status replicastore.Status) diskcopy.Report {
	report := diskcopy.Report{
		Host: host, Lineage: status.Lineage, Last: status.Progress, FenceEpoch: status.Fence.Epoch,
		Acknowledged: replicastore.GetLaterStamp(status.Acknowledged, status.Witness.Acknowledged),
		SizeBytes:    status.SizeBytes, IsImporting: status.Lineage.IsImporting, NeedsCheckpoint: status.AbsentExtentCount > 0, IsUnreadable: status.HasLostRecords,
	}
	if status.HasUnfilledGap() {
		report.Holes = []diskcopy.Hole{{After: status.GetWholeProgress(), Through: status.Base}}
	}
	return report
}

// isStaleReplica reports whether writes may have bypassed the replica on host, and no member of record has those writes.
// record may be older than statuses.
func isStaleReplica(record diskrecord.Record, statuses map[ids.HostID]replicastore.Status, host ids.HostID) bool {
	status := statuses[host]
	member, isMember := record.GetReplica(host)
	hasJoinedSince := status.Fence.SetVersion > record.SetVersion && !record.HasRemovalSince(status.Fence)
	switch {
	case member.Complete:
		return false
	case !status.Rebuilding && (isMember || hasJoinedSince || isAdoptable(record, host, status)):
		return false
	}
	for _, tailHost := range listRebuildingHosts(record) {
		tailMember, _ := record.GetReplica(tailHost)
		tailStatus, hasAnswered := statuses[tailHost]
		tailStatus.Verified = tailStatus.Verified || !isFormerCopy(tailMember, tailStatus)
		if tailHost == host && tailStatus.Verified || hasAnswered && (replicaTail{record: record, member: tailMember, status: tailStatus}).canMergeWith(host, status) {
			return false
		}
	}
	return true
}

// isFormerCopy reports whether writes may have bypassed the replica of member, because it has neither an unfilled gap nor joined the chain.
func isFormerCopy(member diskrecord.Replica, status replicastore.Status) bool {
	return status.Rebuilding && !status.HasUnfilledGap() && !status.IsFollowingChain && !member.HoldsTail
}

// fetchAgentStatuses returns the status of the replica of disk on each agent that has one and answers. It returns
// a *diskcopy.SilenceError unless each of requiredHosts answers within requiredHostTimeout.
func (s *Store) fetchAgentStatuses(ctx context.Context, disk ids.VMID, requiredHosts []ids.HostID) (map[ids.HostID]replicastore.Status, error) {
	statuses := map[ids.HostID]replicastore.Status{}
	hosts := slices.Concat(requiredHosts, subtractHosts(membership.ListAgents(s.config.Members), requiredHosts...))
	for start := time.Now(); ; hosts = requiredHosts {
		for host, description := range fetchResponses(ctx, s, describeMethod, hosts, disk) {
			if requiredHosts = subtractHosts(requiredHosts, host); description.Status != nil {
				statuses[host] = *description.Status
			}
		}
		switch {
		case len(requiredHosts) == 0:
			return statuses, nil
		case time.Since(start) >= requiredHostTimeout:
			return nil, &diskcopy.SilenceError{Hosts: requiredHosts}
		}
		if err := workqueue.Sleep(ctx, mergePollInterval); err != nil {
			return nil, err
		}
	}
}
