package blockstore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// This file restores a disk that has no trusted replica. See journal/replica-set-durability.md.

// maxDetachAttemptCount bounds the proposals of recordFinalStamp.
const maxDetachAttemptCount = 5

// mergeMethod trusts the called host's rebuilding replica, and reports whether it has a merge source.
var mergeMethod = transport.Method[ids.VMID, bool]{Name: "disk.v2.merge", Class: linksched.ClassControl}

// fetchStatuses returns the status of the replica of disk on each of hosts that has one and answers.
func (s *Store) fetchStatuses(ctx context.Context, disk ids.VMID, hosts []ids.HostID) map[ids.HostID]replicastore.Status {
	return fetchResponses(ctx, s, sealMethod, hosts, sealRequest{Disk: disk})
}

// findMergeSource returns a removed replica that holds every acknowledged block which the local
// rebuilding replica, whose status is local, has not received in a batch.
func (s *Store) findMergeSource(ctx context.Context, disk ids.VMID, record diskrecord.Record, local replicastore.Status,
) (host ids.HostID, status replicastore.Status, ok bool) {
	worker := s.getWorker(disk)
	if worker == nil || !record.HasReplica(s.host) {
		return 0, status, false
	}
	tail := worker.getTail(record, local)
	for candidate, candidateStatus := range s.fetchStatuses(ctx, disk, record.FormerHosts) {
		if tail.canMergeWith(candidateStatus) && (!ok || isBetterCopy(candidateStatus, status)) {
			host, status, ok = candidate, candidateStatus, true
		}
	}
	if ok {
		s.config.Logger.Warn("merging a removed disk replica with the later batches", "disk", disk, "source", host, "source_progress", status.Progress)
	}
	return host, status, ok
}

// replicaTail describes the batches that a rebuilding replica has received.
type replicaTail struct {
	record diskrecord.Record
	member diskrecord.Replica
	status replicastore.Status
	// preparedProgress is nil if the host has restarted since the replica was added.
	preparedProgress *diskrecord.Stamp
}

func (w *replicaWorker) getTail(record diskrecord.Record, status replicastore.Status) replicaTail {
	member, _ := record.GetReplica(w.store.host)
	w.mu.Lock()
	defer w.mu.Unlock()
	return replicaTail{record: record, member: member, status: status, preparedProgress: w.preparedProgress}
}

func (t replicaTail) canMergeWith(source replicastore.Status) bool {
	local, acknowledged := t.status, t.record.Acknowledged
	if !isWholeCopy(source) {
		return false
	}
	if t.preparedProgress != nil && *t.preparedProgress == local.Progress {
		// No batch has arrived, so none has been acknowledged since the writer recorded TailBase.
		return !t.member.TailBase.IsZero() && !source.Progress.IsBefore(acknowledged) && !source.Progress.IsBefore(local.Progress)
	}
	mayBeRolledBack := t.preparedProgress == nil && !local.Verified && !t.record.IsAcknowledgedFinal()
	if mayBeRolledBack || local.Progress.IsBefore(acknowledged) || source.Progress.IsBefore(local.Base) {
		return false
	}
	// A takeover may have discarded the source's last batches, unless a batch of the same writer
	// that is on the surviving chain follows them.
	return replicastore.IsSameWriter(source.Progress, local.Progress) ||
		slices.ContainsFunc(append(local.WriterEnds[:], local.Base, local.First, acknowledged), func(survivor diskrecord.Stamp) bool {
			return replicastore.IsSameWriter(source.Progress, survivor) && !survivor.IsBefore(source.Progress)
		})
}

func (s *Store) handleMerge(ctx context.Context, _ ids.HostID, disk ids.VMID) (bool, error) {
	record, err := s.readRecord(ctx, disk)
	if err != nil {
		return false, err
	}
	status, err := s.handleSeal(ctx, s.host, sealRequest{Disk: disk})
	if err != nil {
		return false, err
	}
	status.Verified = true
	if _, _, ok := s.findMergeSource(ctx, disk, record, status); !ok {
		return false, nil
	}
	_, err = s.handleVerify(ctx, s.host, verifyRequest{Disk: disk, Generation: status.Generation})
	return err == nil, err
}

// recordFinalStamp commits, in the background, the last batch of a device that has lost its disk and
// acknowledges no other. record is the device's. A single holder that returns is then checked against it.
func (s *Store) recordFinalStamp(disk ids.VMID, record diskrecord.Record, acknowledged diskrecord.Stamp) {
	writer := record.GetVersion()
	attachment := diskrecord.Stamp{Epoch: writer.Epoch, Sequence: writer.AttachCount << replicastore.WriterShift}
	if acknowledged.IsZero() || !replicastore.IsSameWriter(acknowledged, attachment) {
		return // The device did not finish its attachment.
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.startGoroutineLocked(func() {
		for range maxDetachAttemptCount {
			updated, err := s.proposeCommand(s.ctx, disk, diskrecord.Detach(record.GetVersion(), acknowledged))
			if errors.Is(err, diskrecord.ErrVersionMismatch) {
				record = updated
			}
			if err == nil || record.Detached || record.GetVersion().CompareWriter(writer) != 0 {
				return
			}
		}
	})
}

// isProvablyCurrent reports whether a replica has every acknowledged write, wherever it comes from.
func isProvablyCurrent(record diskrecord.Record, status replicastore.Status) bool {
	return record.IsAcknowledgedFinal() && isWholeCopy(status) && !status.Progress.IsBefore(record.Acknowledged)
}

func (s *Store) adoptReplica(ctx context.Context, disk ids.VMID, record diskrecord.Record, host ids.HostID) error {
	_, err := s.proposeCommand(ctx, disk, diskrecord.AdoptReplica(record.GetVersion(), host))
	if err == nil {
		s.config.Logger.Warn("adopted a disk replica that the record did not name", "disk", disk, "host", host)
	}
	return err
}

// ForceRecoverDisk is an operator action for a disk without a trusted replica. It trusts a copy that
// cannot be compared with another: a recorded one, a quarantined one, the merge of a removed and a
// rebuilding one, or a salvaged one. If its files were rolled back or damaged, acknowledged writes are
// lost. A copy that lacks a batch which is known to be acknowledged is never used.
func (s *Store) ForceRecoverDisk(ctx context.Context, disk ids.VMID) error {
	for {
		record, err := diskrecord.Type.Read(ctx, s.config.Groups, disk)
		if err != nil {
			return fmt.Errorf("read record of disk %s: %w", disk, err)
		}
		result := s.surveyReplicas(ctx, disk, record, diskrecord.Version{})
		if record.Lost && s.hasOnlyCorruptHeads(ctx, disk, record, result) {
			result.current = result.listLaggingHosts()
		}
		if len(result.current) > 0 {
			if err = s.trustReplica(ctx, disk, record, result); err == nil {
				return nil
			}
		} else if host, ok := s.findAdoptableReplica(ctx, disk, record, result.committed); ok {
			err = s.adoptReplica(ctx, disk, record, host)
		} else if s.forceMerge(ctx, disk, record, result) {
			return nil
		} else {
			err = s.salvageRecordedDisk(ctx, disk, record, result.committed)
		}
		if err != nil && !errors.Is(err, diskrecord.ErrVersionMismatch) {
			return err
		}
	}
}

// trustReplica verifies the most advanced replica. If no other one answers, it also discards the
// others, because a cluster without a second host could never replace them.
func (s *Store) trustReplica(ctx context.Context, disk ids.VMID, record diskrecord.Record, result survey) error {
	host := result.current[0]
	_, err := callHost(ctx, s, verifyMethod, host, verifyRequest{Disk: disk, Generation: result.statuses[host].Generation})
	if err == nil {
		// Otherwise an adopted replica would predate its addition after a restart.
		_, err = callHost(ctx, s, sealMethod, host, sealRequest{Disk: disk, Version: record.GetVersion()})
	}
	if others := subtractHosts(record.ListHosts(), host); err == nil && len(result.statuses) == 1 && len(others) > 0 {
		_, err = s.proposeCommand(ctx, disk, diskrecord.DiscardReplicas(record.GetVersion(), result.committed, others...))
	}
	return err
}

// findAdoptableReplica returns the most advanced whole copy that the record does not name, among those
// that were still in the set after its last removal.
func (s *Store) findAdoptableReplica(ctx context.Context, disk ids.VMID, record diskrecord.Record, committed diskrecord.Stamp) (best ids.HostID, ok bool) {
	var hosts []ids.HostID
	for _, member := range s.config.Members.ListMembers() {
		if member.Role == membership.RoleAgent && !record.HasReplica(member.ID) {
			hosts = append(hosts, member.ID)
		}
	}
	statuses := s.fetchStatuses(ctx, disk, hosts)
	for host, status := range statuses {
		if isAdoptable(record, host, status) && !status.Progress.IsBefore(committed) && isBetterCopy(status, statuses[best]) {
			best, ok = host, true
		}
	}
	return best, ok
}

// isAdoptable takes a host that record does not name.
func isAdoptable(record diskrecord.Record, host ids.HostID, status replicastore.Status) bool {
	wasMember := isWholeCopy(status) && !record.HasRemovalSince(status.Fence) && !slices.Contains(record.FormerHosts, host)
	return wasMember || isProvablyCurrent(record, status)
}

// salvageRecordedDisk salvages only copies that ForceRecoverDisk will then trust or adopt.
func (s *Store) salvageRecordedDisk(ctx context.Context, disk ids.VMID, record diskrecord.Record, committed diskrecord.Stamp) error {
	hasCopy, err := s.salvageReplicas(ctx, disk, record.SizeBytes, func(host ids.HostID, status replicastore.Status) bool {
		member, isMember := record.GetReplica(host)
		return !status.Progress.IsBefore(committed) &&
			(member.Complete && !predatesJoin(status, getJoinVersion(record, host)) || !isMember && isAdoptable(record, host, status))
	})
	if err == nil && !hasCopy {
		err = fmt.Errorf("none of the hosts %v has a current replica of disk %s: %w", record.ListCompleteHosts(), disk, ErrDiskLost)
	}
	return err
}

// forceMerge reports whether a rebuilding replica can be completed from an older whole copy.
func (s *Store) forceMerge(ctx context.Context, disk ids.VMID, record diskrecord.Record, result survey) bool {
	for _, host := range subtractHosts(record.ListHosts(), record.ListCompleteHosts()...) {
		if status, hasAnswered := result.statuses[host]; hasAnswered {
			status.Verified = true
			if result.statuses[host] = status; len(result.listOutdatedSources(record, host)) > 0 {
				_, err := callHost(ctx, s, verifyMethod, host, verifyRequest{Disk: disk, Generation: status.Generation})
				return err == nil
			}
		}
		// The host itself waits for one read and for former hosts that do not answer.
		callCtx, cancel := context.WithTimeout(ctx, groupTimeout+2*callTimeout)
		canMerge, err := mergeMethod.Call(callCtx, s.config.Transport, host, disk)
		cancel()
		if err == nil && canMerge {
			return true
		}
	}
	return false
}
